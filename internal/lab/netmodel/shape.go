// Package netmodel says what becomes of a packet on a branch's link or at a
// coordinator's port: given its size and the time, when it arrives, or that it
// is lost.
//
// It has no sockets, goroutines or clock, and draws only from seeds. Times are
// durations since any one origin. So the emulator, which moves real packets, and
// a simulation on a virtual clock can use the same models. Nothing here is safe
// for concurrent use.
package netmodel

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// MTU is the largest packet that a link carries, headers included.
	MTU = 1500
	// HeaderBytes is what IPv4 and UDP add to each payload.
	HeaderBytes = 28
	// MaxPayload is the largest UDP payload that a link carries.
	MaxPayload = MTU - HeaderBytes

	// minQueuePackets keeps the default queue of a slow, short link from being
	// too small for an ordinary burst.
	minQueuePackets = 10
)

// A Shape says how a link behaves. The zero Shape passes every packet at once.
type Shape struct {
	// Kbps is the sustained rate in thousands of bits a second, headers included. 0: no limit.
	Kbps int
	// UpKbps is the rate from the branch, if that differs. 0: Kbps.
	UpKbps int
	// Bucket is the size in bytes of a token bucket, each way, which fills at the
	// rate. A packet that finds its bytes there passes at once. 0: there is no
	// bucket, and every packet takes its time at the rate.
	Bucket int
	// Policed drops a packet that finds too few bytes in the bucket. Otherwise
	// the link is shaped: the packet waits for them in the queue.
	Policed bool
	// RTT is the round trip of an empty packet; half of it is spent each way.
	RTT time.Duration
	// Jitter delays each packet by up to so much more, each way, so that a later one may overtake it.
	Jitter time.Duration
	// Loss is the share of packets that are lost on the wire, from 0 to 1.
	Loss float64
	// Burst is the mean number of packets lost in a row. 0: losses are independent.
	Burst float64
	// Queue is the longest that a packet may wait for its turn; one that would
	// wait longer is dropped. 0: one round trip, but room for ten full packets.
	Queue time.Duration
	// CrossTraffic is the share of the rate, each way, that the site's other
	// traffic asks for on average. It comes in bursts, and shares the queue.
	CrossTraffic float64
}

// Validate says what is wrong with the shape, if anything.
func (s Shape) Validate() error {
	switch {
	case s.Kbps < 0 || s.UpKbps < 0 || s.RTT < 0 || s.Jitter < 0 || s.Queue < 0:
		return fmt.Errorf("a link's rate, round trip, jitter and queue cannot be negative: %+v", s)
	case s.Bucket < MTU && (s.Bucket != 0 || s.Policed):
		return fmt.Errorf("a token bucket must hold a full packet of %d bytes, not %d", MTU, s.Bucket)
	case !(s.Loss >= 0 && s.Loss <= 1):
		return fmt.Errorf("a link's loss is a share from 0 to 1, such as 0.001, not %v", s.Loss)
	case !(s.CrossTraffic >= 0 && s.CrossTraffic < 1):
		return fmt.Errorf("cross traffic is a share of a link from 0 to below 1, not %v", s.CrossTraffic)
	case s.Burst != 0 && !(s.Burst >= 1):
		return fmt.Errorf("a burst of losses is at least 1 packet long (or 0, for independent losses), not %v", s.Burst)
	case s.Burst != 0 && s.Loss > s.Burst/(s.Burst+1):
		return fmt.Errorf("bursts of %v packets cannot add up to a loss of %v: lengthen them", s.Burst, s.Loss)
	}
	return nil
}

// UpRate returns the rate from the branch, in Kb/s. 0: no limit.
func (s Shape) UpRate() int { return cmp.Or(s.UpKbps, s.Kbps) }

// TimeToSend returns how long that many bytes take at Kbps.
func (s Shape) TimeToSend(bytes int) time.Duration {
	if s.Kbps == 0 {
		return 0
	}
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(s.Kbps)
}

// Describe gives the rates, the round trip and the bucket in words.
func (s Shape) Describe() string {
	text := fmt.Sprintf("%d Kb/s down and %d up, %v", s.Kbps, s.UpRate(), s.RTT)
	switch {
	case s.Policed:
		text += fmt.Sprintf(", policed with %d bytes", s.Bucket)
	case s.Bucket > 0:
		text += fmt.Sprintf(", shaped with %d bytes", s.Bucket)
	}
	return text
}

// QueueBytes returns how many bytes the queue holds at Kbps.
func (s Shape) QueueBytes() int { return int(s.queueLimit().Seconds() * float64(s.Kbps) * 1000 / 8) }

func (s Shape) queueLimit() time.Duration {
	if s.Queue > 0 {
		return s.Queue
	}
	return max(s.RTT, s.TimeToSend(minQueuePackets*MTU))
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
