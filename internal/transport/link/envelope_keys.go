package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/transport/pki"
)

// A branch that joins lacks the fleet's secret, so it seals its envelopes under the hash of its invitation's secret, which coordinators store.
// The nonce of such an envelope begins with a hint, which tells the coordinator what key to try.

const (
	nonceBytes = 12
	// A coordinator reads the invitations at most once in rereadEvery, however many envelopes fail to open.
	rereadEvery = time.Second
)

// A hint is the start of an invitation's hash. It is no secret.
type hint [4]byte

// envelopeKeys seal one end's envelopes, and open the other's.
type envelopeKeys struct {
	ours, theirs cipher.AEAD
	// Our nonces begin with prefix.
	prefix []byte
}

func newEnvelopeKeys(secret []byte, coordinator bool) *envelopeKeys {
	key := func(sender string) cipher.AEAD {
		key, err := hkdf.Key(sha256.New, secret, nil, "treetop envelope from a "+sender, 32)
		if err != nil {
			panic(err) // the length is in range
		}
		block, err := aes.NewCipher(key)
		if err != nil {
			panic(err) // the key has 32 bytes
		}
		aead, err := cipher.NewGCM(block)
		if err != nil {
			panic(err) // the block is AES's
		}
		return aead
	}
	if coordinator {
		return &envelopeKeys{ours: key("coordinator"), theirs: key("branch")}
	}
	return &envelopeKeys{ours: key("branch"), theirs: key("coordinator")}
}

func fleetKeys(identity *pki.Identity) *envelopeKeys {
	secret := identity.Secret()
	return newEnvelopeKeys(secret[:], identity.IsCoordinator())
}

// joinKeys returns the keys of a branch that has only an invitation with that SHA-256.
func joinKeys(invitation []byte) *envelopeKeys {
	k := newEnvelopeKeys(invitation, false)
	k.prefix = invitation[:len(hint{})]
	return k
}

func (k *envelopeKeys) seal(count int, datagram []byte, least int, dial []byte) []byte {
	nonce := make([]byte, nonceBytes)
	rand.Read(nonce[copy(nonce, k.prefix):])
	plain := append(append([]byte{byte(count)}, datagram...), 1)
	return k.ours.Seal(append([]byte{typeEnvelope}, nonce...), nonce, append(plain, make([]byte, max(least-len(plain), 0))...), dial)
}

func (k *envelopeKeys) open(packet, dial []byte) (count int, datagram []byte, genuine bool) {
	if len(packet) <= 1+nonceBytes {
		return 0, nil, false
	}
	plain, err := k.theirs.Open(nil, packet[1:1+nonceBytes], packet[1+nonceBytes:], dial)
	plain = bytes.TrimRight(plain, "\x00")
	if err != nil || len(plain) < 3 {
		return 0, nil, false
	}
	return int(plain[0]), plain[1 : len(plain)-1], true
}

// invitations is a coordinator's index of ListenConfig.Invitations.
type invitations struct {
	read func() [][]byte

	mu      sync.Mutex
	hashes  map[hint][]byte
	readAt  time.Time
	reading bool
}

// keysFor returns the keys that an envelope hints at, or nil. The socket's reader must not wait for the
// odometer, so an unknown hint has the invitations read in the background, in time for the repeat of the hello.
func (in *invitations) keysFor(packet []byte) *envelopeKeys {
	if in.read == nil {
		return nil
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	if hash := in.hashes[hint(packet[1:])]; hash != nil {
		return newEnvelopeKeys(hash, true)
	}
	if !in.reading && time.Since(in.readAt) >= rereadEvery {
		in.reading = true
		go in.reread()
	}
	return nil
}

func (in *invitations) reread() {
	hashes := map[hint][]byte{}
	for _, hash := range in.read() {
		if len(hash) == sha256.Size {
			hashes[hint(hash)] = hash
		}
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.hashes, in.readAt, in.reading = hashes, time.Now(), false
}
