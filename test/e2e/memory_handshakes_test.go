//go:build e2e

package e2e

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// splinteredHello returns the first packets of a QUIC handshake (RFC 9001, section 5). They need no
// credentials and no reply. They carry a hello one byte to a frame, and never its first byte.
func splinteredHello(t *testing.T) (packets [][]byte) {
	id := make([]byte, 8)
	rand.Read(id)
	expand := func(secret []byte, label string, n int) []byte {
		return must(hkdf.Expand(sha256.New, secret, string([]byte{0, byte(n), byte(6 + len(label))})+"tls13 "+label+"\x00", n))(t)
	}
	salt := must(hex.DecodeString("38762cf7f55934b34d179ae6a4c80cadccbb7f0a"))(t)
	secret := expand(must(hkdf.Extract(sha256.New, id, salt))(t), "client in", 32)
	aead := must(cipher.NewGCM(must(aes.NewCipher(expand(secret, "quic key", 16)))(t)))(t)
	masker, iv := must(aes.NewCipher(expand(secret, "quic hp", 16)))(t), expand(secret, "quic iv", 12)

	const helloBytes, payloadBytes, cryptoFrame = 16 << 10, 1400, 6
	for offset := 1; offset < helloBytes; {
		payload := make([]byte, 0, payloadBytes)
		for ; offset < helloBytes && len(payload)+5 <= payloadBytes; offset++ {
			payload = append(binary.BigEndian.AppendUint16(append(payload, cryptoFrame), 0x4000|uint16(offset)), 1, 'x')
		}
		header := append(append([]byte{0xc1, 0, 0, 0, 1, 8}, id...), 0, 0) // no source id, and no token
		header = binary.BigEndian.AppendUint16(header, 0x4000|uint16(2+payloadBytes+aead.Overhead()))
		at, nonce := len(header), append([]byte{}, iv...)
		header = binary.BigEndian.AppendUint16(header, uint16(len(packets)))
		nonce[10], nonce[11] = nonce[10]^header[at], nonce[11]^header[at+1]
		packet, mask := append(header, aead.Seal(nil, nonce, payload[:payloadBytes], header)...), make([]byte, 16)
		masker.Encrypt(mask, packet[at+4:])
		packet[0], packet[at], packet[at+1] = packet[0]^mask[0]&0x0f, packet[at]^mask[1], packet[at+1]^mask[2]
		packets = append(packets, packet)
	}
	return packets
}

// docs/reference/security.md bounds what people without credentials can make a coordinator spend on handshakes: 4,096 of
// about 55 KB each. This stranger opens only 250, for which it need not even have a real address.
func TestStrangersHandshakesKeepToTheirMemoryHoweverTheyAreCutUp(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	const handshakes, allowed = 250, 4096 * 55 << 10
	r := newSerialRig(t, 1, "b1")
	r.coordinator(0).awaitRoster("b1")
	stranger := must(net.Dial("udp", r.addrs[0]))(t)
	defer stranger.Close()
	var hellos [handshakes][][]byte
	for i := range hellos {
		hellos[i] = splinteredHello(t)
	}

	before, sent := liveBytes(), 0
	for i := range hellos[0] {
		for _, packets := range hellos {
			sent += must(stranger.Write(packets[i]))(t)
		}
		time.Sleep(40 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond)
	if held := liveBytes() - before; held > allowed {
		t.Errorf("%d handshakes sent %d MB and hold %d MB, %d KB each, where all 4,096 may hold %d MB", handshakes, sent>>20, held>>20, held/handshakes>>10, allowed>>20)
	}
	runtime.KeepAlive(hellos)
}
