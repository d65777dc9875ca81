package emulator

import (
	"math/rand/v2"
	"time"
)

const (
	// MTU is the largest packet that a link carries, headers included.
	MTU = 1500
	// HeaderBytes is what IPv4 and UDP add to each payload.
	HeaderBytes = 28

	maxPayload = MTU - HeaderBytes
	// minQueuePackets keeps the default queue of a slow, short link from being
	// too small for an ordinary burst.
	minQueuePackets = 10
)

// A line is one way of a link: a drop-tail queue, then a wire with a rate, a
// chance of loss and a delay. It touches no socket and reads no clock.
type line struct {
	random *rand.Rand
	cut    bool
	flow   Flow

	freeAt  time.Duration // when the wire has sent all that is queued
	lastDue time.Duration // no packet overtakes another: due >= lastDue
	losing  bool          // the last packet was lost
}

// enter takes a packet that arrived at the given time, and returns when it is
// due at the far end, or false if it never gets there.
func (l *line) enter(s Shape, at time.Duration, payload int) (due time.Duration, ok bool) {
	switch {
	case l.cut:
		return 0, l.drop(&l.flow.Cut)
	case payload > maxPayload:
		return 0, l.drop(&l.flow.Oversized)
	case s.Kbps > 0 && l.freeAt-at > s.queueLimit():
		return 0, l.drop(&l.flow.Overflowed)
	}
	size := payload + HeaderBytes
	l.freeAt = max(l.freeAt, at) + s.timeToSend(size)
	l.flow.Packets++
	l.flow.Bytes += int64(size)
	if l.losing = l.random.Float64() < s.chanceOfLoss(l.losing); l.losing {
		return 0, l.drop(&l.flow.Lost)
	}
	l.lastDue = max(l.lastDue, l.freeAt+s.RTT/2)
	return l.lastDue, true
}

// leave reports whether a packet that is due may be delivered.
func (l *line) leave() bool { return !l.cut || l.drop(&l.flow.Cut) }

// drop counts a packet under its cause, and returns false.
func (l *line) drop(cause *int64) bool {
	*cause++
	l.flow.Drops++
	return false
}

func (s Shape) timeToSend(bytes int) time.Duration {
	if s.Kbps == 0 {
		return 0
	}
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(s.Kbps)
}

func (s Shape) queueLimit() time.Duration {
	if s.Queue > 0 {
		return s.Queue
	}
	return max(s.RTT, s.timeToSend(minQueuePackets*MTU))
}

// chanceOfLoss is Gilbert's two-state model. A burst ends with chance 1/Burst
// at each packet, and begins just often enough that Loss of all packets fall
// in one.
func (s Shape) chanceOfLoss(lastWasLost bool) float64 {
	switch {
	case s.Burst == 0 || s.Loss == 0:
		return s.Loss
	case lastWasLost:
		return 1 - 1/s.Burst
	default:
		return s.Loss / (1 - s.Loss) / s.Burst
	}
}
