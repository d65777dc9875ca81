package protocol

import (
	"encoding/binary"
	"math"
	"time"
)

// A Packet is what an end sends. Package link adds the connection's id and seals it.
type Packet struct {
	Type byte
	// Number counts from 1. Untracked packets have a series of their own.
	Number uint32
	// Body is an acknowledgement and then at most one frame.
	Body []byte
	// Halved means that it travels in two datagrams, on a connection whose packets are usually whole.
	Halved bool
	// Waited is how long a packet that has come lay in this end's own host before it was read. That time says nothing about the link.
	Waited time.Duration
}

// The types are first bytes that RFC 9443 leaves unassigned, so no QUIC packet starts with one.
const (
	// Untracked is never acknowledged. Most such packets are bare acknowledgements.
	Untracked = 4 + iota
	// Tracked is acknowledged by whatever the receiver next sends.
	Tracked
	// Awaited is acknowledged soon, if need be by a packet sent for that alone.
	Awaited
)

const (
	// SealBytes is what package link adds to a body: the type, the id, the number and the tag.
	SealBytes = 28
	// IPv4Bytes and IPv6Bytes are the IP and UDP headers.
	IPv4Bytes, IPv6Bytes = 28, 48
	// maxWire is the longest packet with all its headers: the least that IPv6 lets a link carry.
	maxWire = 1280
	// MaxBody is the longest body, and maxFrame the room in it beside the longest acknowledgement.
	MaxBody  = maxWire - IPv6Bytes - SealBytes
	maxFrame = MaxBody - 17
	// usualOverhead is what a packet usually takes beside its shard, and smallWire what a signal takes in all.
	usualOverhead, smallWire = 72, 80

	// MaxPackets may be sealed with one key (RFC 9001, appendix B.1.1).
	MaxPackets = 1 << 28

	// windowPackets is how far behind the newest packet one is still taken, and reported.
	windowPackets = 55
	// Times travel in these units.
	timeUnit = 128 * time.Microsecond
	maxDelay = (1<<21 - 1) * timeUnit
)

// An ack says which tracked packets have arrived.
type ack struct {
	newest uint32
	// Bit i of missing is set if packet newest-1-i has not arrived.
	missing uint64
	// The newest arrived at a time on the receiver's clock, which wraps round, and a delay before this was sent.
	arrived uint16
	delay   time.Duration
	// slowed means that the way which this takes delivers far less than usual. Every packet says so, since few may get through.
	slowed bool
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

func (a ack) appendTo(b []byte) []byte {
	b = appendNumbers(b, uint64(a.newest), a.missing<<1|uint64(bit(a.slowed)), uint64(min(a.delay, maxDelay)/timeUnit))
	return binary.BigEndian.AppendUint16(b, a.arrived)
}

func (r *reader) ack() ack {
	newest, bits := r.between(0, math.MaxUint32), r.between(0, math.MaxUint64)
	a := ack{newest: uint32(newest), missing: bits >> 1, slowed: bits&1 != 0}
	a.delay = time.Duration(r.int(0, int(maxDelay/timeUnit))) * timeUnit
	if arrived := r.bytes(2); arrived != nil {
		a.arrived = binary.BigEndian.Uint16(arrived)
	}
	return a
}
