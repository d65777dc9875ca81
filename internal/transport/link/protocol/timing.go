package protocol

import "time"

// This file measures where a call's time goes, for an answer's explanation.

// A Timing divides the time of a call whose reply has come whole.
type Timing struct {
	// Total is from the start of the call. The other times are parts of it. What they leave was
	// spent on sending its bytes and those that went before them, and on any repair.
	Total, RoundTrip time.Duration
	// Share is how long the request and the reply waited for room in the share.
	Share time.Duration
	// Work is how long the branch took to make the reply.
	Work time.Duration
	// Repaired means that a piece of either was sent again after all others had left. An earlier repair delays nothing.
	Repaired bool
}

// A delay is what has held a message up so far. Its pieces carry it, unless it is a later page.
type delay struct {
	work, share time.Duration
	repaired    bool
}

// A delay's times travel in delayBits each, as numbers of delayUnit. The usual delay takes one byte.
const delayUnit, delayBits, mostDelayUnits = 16 * time.Millisecond, 11, 1<<11 - 1

func (d delay) pack() uint64 {
	units := func(t time.Duration) uint64 { return uint64(min(t.Round(delayUnit)/delayUnit, mostDelayUnits)) }
	return (units(d.share)<<delayBits|units(d.work))<<1 | uint64(bit(d.repaired))
}

func unpackDelay(n int) delay {
	span := func(units int) time.Duration { return time.Duration(units&mostDelayUnits) * delayUnit }
	return delay{work: span(n >> 1), share: span(n >> (1 + delayBits)), repaired: n&1 != 0}
}

// A stopwatch adds up the time for which it has run.
type stopwatch struct {
	total, since time.Duration
	running      bool
}

func (s *stopwatch) read(now time.Duration) time.Duration {
	if s.running {
		return s.total + max(now-s.since, 0)
	}
	return s.total
}

func (s *stopwatch) set(now time.Duration, running bool) { *s = stopwatch{s.read(now), now, running} }

// time notes the call's Timing, given the piece that has made its reply whole.
func (call *Call) time(now time.Duration, last piece) {
	request := call.request
	call.timing = Timing{
		Total: now - request.queuedAt, RoundTrip: call.caller.path.rtt(), Share: request.delay.share + last.delay.share,
		Work: last.delay.work, Repaired: request.delay.repaired || last.delay.repaired,
	}
}
