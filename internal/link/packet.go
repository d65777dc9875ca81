package link

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/tls"
	"encoding/binary"
	"math"
	"time"
)

// A packet is a header in the clear, and then an acknowledgement and up to two
// frames, sealed with AES-256-GCM. The header is the type, the connection's id
// and the packet's number. It is also the nonce, which is safe because each way
// has its own key and a sender never uses a number twice for one type.
//
// The keys come from the TLS handshake through its exporter, as in DTLS-SRTP
// (RFC 5764) and Network Time Security (RFC 8915).

// The types are first bytes that RFC 9443 leaves unassigned, so no QUIC packet starts with one.
const (
	// typeUntracked is never acknowledged, and has numbers of its own. Most are bare acknowledgements.
	typeUntracked = 4 + iota
	// typeTracked is acknowledged by whatever the receiver next sends.
	typeTracked
	// typeAwaited is acknowledged soon, if need be by a packet sent for that alone.
	typeAwaited
	// typeReset has a reset token in place of a number and a body.
	typeReset
)

const (
	idBytes, headerBytes, tagBytes, tokenBytes = 8, 12, 16, 16 // the id's bytes include the type
	// maxPacket is the longest UDP payload, and maxFrames the room in it for frames and their lengths.
	maxPacket = 1280
	maxFrames = maxPacket - headerBytes - tagBytes - 17
	// udpOverhead is the IPv4 and UDP headers.
	udpOverhead = 28
	// packetOverhead is what is usually added to a frame on the wire.
	packetOverhead = udpOverhead + headerBytes + tagBytes + 8

	// maxPackets may be sealed with one key (RFC 9001, appendix B.1.1).
	maxPackets = 1 << 28

	// windowPackets is how far behind the newest packet one is still taken, and reported.
	windowPackets = 56
	// Times travel in these units.
	timeUnit = 64 * time.Microsecond
	maxDelay = (1<<21 - 1) * timeUnit
)

// A connectionID is 56 bits that both ends derive with their keys.
type connectionID uint64

func appendID(b []byte, packetType byte, id connectionID) []byte {
	return binary.BigEndian.AppendUint64(b, uint64(packetType)<<56|uint64(id))
}

func readID(packet []byte) connectionID {
	return connectionID(binary.BigEndian.Uint64(packet) & (1<<56 - 1))
}

// An ack says which tracked packets have arrived. Packets are numbered from 1.
type ack struct {
	newest uint32
	// Bit i of missing is set if packet newest-1-i has not arrived.
	missing uint64
	// The newest arrived at a time on the receiver's clock, which wraps round, and a delay before this was sent.
	arrived uint16
	delay   time.Duration
}

func (a ack) has(number uint32) bool {
	behind := a.newest - number
	return behind == 0 || number < a.newest && behind <= windowPackets && a.missing>>(behind-1)&1 == 0
}

// add notes an arrival. It refuses a packet that has arrived before, or is too old to tell (RFC 4303, section 3.4.3).
func (a *ack) add(number uint32) bool {
	switch {
	case number > a.newest:
		ahead := number - a.newest
		a.newest, a.missing = number, (a.missing<<ahead|(1<<(ahead-1)-1))&(1<<windowPackets-1)
	case a.newest-number > windowPackets || a.has(number):
		return false
	default:
		a.missing &^= 1 << (a.newest - number - 1)
	}
	return true
}

// A codec seals one end's packets and opens the other's.
type codec struct {
	id           connectionID
	ours, theirs cipher.AEAD

	tracked, untracked uint32 // the numbers last sent
	received           ack
	origin, receivedAt time.Time // of the clock, and of received.newest
	untrackedReceived  uint32    // the newest; older ones are of no use
}

// newCodec keys a codec for a coordinator or for a branch.
func newCodec(handshake tls.ConnectionState, coordinator bool) (c codec, err error) {
	const keyBytes = 32
	secret, err := handshake.ExportKeyingMaterial("EXPERIMENTAL treetop link", nil, idBytes+2*keyBytes)
	if err != nil {
		return c, err
	}
	c.id, c.ours, c.theirs = readID(secret), newAEAD(secret[idBytes:][:keyBytes]), newAEAD(secret[idBytes+keyBytes:])
	if !coordinator {
		c.ours, c.theirs = c.theirs, c.ours
	}
	return c, nil
}

func newBlock(key []byte) cipher.Block {
	block, err := aes.NewCipher(key)
	if err != nil {
		panic(err) // every key has 32 bytes
	}
	return block
}

func newAEAD(key []byte) cipher.AEAD {
	aead, err := cipher.NewGCM(newBlock(key))
	if err != nil {
		panic(err) // the block is AES's
	}
	return aead
}

// used returns how many packets the busier way has carried.
func (c *codec) used() uint32 {
	return max(c.tracked+c.untracked, c.received.newest+c.untrackedReceived)
}

// seal builds the next packet of a type in an empty buffer. Frames that are nil are left out.
func (c *codec) seal(b []byte, now time.Time, packetType byte, frames ...[]byte) []byte {
	number := &c.tracked
	if packetType == typeUntracked {
		number = &c.untracked
	}
	*number++
	b = binary.BigEndian.AppendUint32(appendID(b, packetType, c.id), *number)
	b = appendNumbers(b, uint64(c.received.newest), c.received.missing, uint64(min(now.Sub(c.receivedAt), maxDelay)/timeUnit))
	b = binary.BigEndian.AppendUint16(b, uint16(c.receivedAt.Sub(c.origin)/timeUnit))
	for _, frame := range frames {
		if frame != nil {
			b = append(appendNumbers(b, len(frame)), frame...)
		}
	}
	body := b[headerBytes:]
	return append(b[:headerBytes], c.ours.Seal(body[:0], b[:headerBytes], body, nil)...)
}

// open decrypts a packet in place and returns its body, or false if it is forged or repeated.
func (c *codec) open(now time.Time, packet []byte) (body []byte, ok bool) {
	if len(packet) < headerBytes+tagBytes {
		return nil, false
	}
	body, err := c.theirs.Open(packet[headerBytes:headerBytes], packet[:headerBytes], packet[headerBytes:], nil)
	switch number := binary.BigEndian.Uint32(packet[idBytes:]); {
	case err != nil:
		return nil, false
	case packet[0] == typeUntracked:
		ok, c.untrackedReceived = number > c.untrackedReceived, max(c.untrackedReceived, number)
		return body, ok
	case number > c.received.newest:
		c.receivedAt = now
		fallthrough
	default:
		return body, c.received.add(number)
	}
}

// split takes a packet's body apart. A frame that is not there is nil.
func split(body []byte) (a ack, frames [2][]byte, err error) {
	r := reader{rest: body}
	a = ack{newest: uint32(r.between(0, math.MaxUint32)), missing: r.between(0, math.MaxInt64), delay: time.Duration(r.int(0, int(maxDelay/timeUnit))) * timeUnit}
	if arrived := r.bytes(2); arrived != nil {
		a.arrived = binary.BigEndian.Uint16(arrived)
	}
	for i := 0; i < len(frames) && len(r.rest) > 0; i++ {
		frames[i] = r.bytes(r.int(1, maxPacket))
	}
	return a, frames, r.err
}
