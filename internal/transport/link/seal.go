package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A packet is a header in the clear, and then a body that is sealed with AES-256-GCM.
// The header is the type, the connection's id and the packet's number. It is also the nonce,
// which is safe because each way has its own key and a sender never uses a number twice for one type.
//
// The keys come from the TLS handshake through its exporter, as in DTLS-SRTP
// (RFC 5764) and Network Time Security (RFC 8915).
const (
	idBytes, headerBytes = 8, 12 // the id's bytes include the type
	maxPacket            = protocol.SealBytes + protocol.MaxBody

	// typeUnknown follows the types of package protocol. Such a packet has only an id, which its sender does not know.
	typeUnknown = protocol.Awaited + 1
)

// A connectionID is 56 bits that both ends derive with their keys.
type connectionID uint64

func appendID(b []byte, packetType byte, id connectionID) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(packetType)<<56|uint64(id))
}

func readID(packet []byte) connectionID {
	return connectionID(binary.BigEndian.Uint64(packet) & (1<<56 - 1))
}

// keys seal one end's packets and open the other's.
type keys struct {
	id           connectionID
	ours, theirs cipher.AEAD
}

// newKeys returns a coordinator's or a branch's keys.
func newKeys(handshake tls.ConnectionState, coordinator bool) (keys, error) {
	const keyBytes = 32
	secret, err := handshake.ExportKeyingMaterial("EXPERIMENTAL treetop link", nil, idBytes+2*keyBytes)
	if err != nil {
		return keys{}, err
	}
	k := keys{readID(secret), newAEAD(secret[idBytes:][:keyBytes]), newAEAD(secret[idBytes+keyBytes:])}
	if !coordinator {
		k.ours, k.theirs = k.theirs, k.ours
	}
	return k, nil
}

func newAEAD(key []byte) cipher.AEAD {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // every key has 32 bytes
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // the block is AES's
	}
	return aead
}

// seal builds a packet in an empty buffer.
func (k *keys) seal(b []byte, p protocol.Packet) []byte {
	b = binary.BigEndian.AppendUint32(appendID(b, p.Type, k.id), p.Number)
	return append(b, k.ours.Seal(b[headerBytes:], b, p.Body, nil)...)
}

// open decrypts a packet in place, and reports whether it is genuine.
func (k *keys) open(packet []byte) (protocol.Packet, bool) {
	if len(packet) < protocol.SealBytes {
		return protocol.Packet{}, false
	}
	body, err := k.theirs.Open(packet[headerBytes:headerBytes], packet[:headerBytes], packet[headerBytes:], nil)
	return protocol.Packet{Type: packet[0], Number: binary.BigEndian.Uint32(packet[idBytes:]), Body: body}, err == nil
}
