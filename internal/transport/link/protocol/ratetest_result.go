package protocol

import (
	"slices"
	"time"
)

// This file works out what a test has shown. A host that is busy bunches packets and their
// acknowledgements, so times of arrival can show any rate. But which packets the link dropped, and
// when they left, is exact however late the news of it comes. So that is used wherever there is any.
const (
	// A link's overflow is timed for overflowTime, and shows nothing if it lasted under leastOverflow.
	overflowTime, leastOverflow = testTime * 2 / 3, testTime / 10
	// A drop is one of an overflow, and no chance loss, if one of so many packets before it was dropped too.
	overflowGap = 4
)

// A testFate is what became of one packet of a test.
type testFate struct {
	number uint32
	wire   int
	// It left at some time, after so many of the test's bytes.
	at    time.Duration
	after int
	// A packet is neither if the acknowledgement that settled it did not reach so far back.
	arrived, dropped bool
}

// A milestone is how far a test had come with some packet. That left so long after the test began, and arrived at a time on the receiver's clock.
type milestone struct {
	settled, arrived int
	left             time.Duration
	clock            uint16
}

// settle takes one of its packets, which an acknowledgement has shown to have arrived or not.
func (t *test) settle(s *sentPacket, a ack) {
	arrived := a.has(s.number)
	dropped := !arrived && a.newest-s.number <= windowPackets
	t.fates = append(t.fates, testFate{s.number, s.wire, s.at, t.settled, arrived, dropped})
	t.settled, t.arrived = t.settled+s.wire, t.arrived+s.wire*bit(arrived)
}

// time takes the times at which the newest of the packets that are settled left, arrived, and could have been acknowledged at the earliest.
func (t *test) time(sentAt time.Duration, clock uint16, ackedAt time.Duration) {
	from, to, acked := t.latest, milestone{t.settled, t.arrived, sentAt - t.began, clock}, ackedAt-t.began-t.rtt
	t.latest = to
	if from.arrived == 0 {
		t.sinceLeft, t.sinceAcked = to.left, acked
		return
	}
	idle := max(to.left-from.left-t.due(to.settled)+t.due(from.settled), 0)
	s := sample{to.arrived - from.arrived, time.Duration(to.clock-from.clock) * timeUnit, idle}
	t.timed, t.longest = t.timed.plus(s), max(t.longest, s.took)
	t.sinceLeft, t.sinceAcked = max(t.sinceLeft+s.took, to.left), min(t.sinceAcked+s.took, acked)
	if t.lag.strikes == 0 {
		t.lead = to
	}
	t.lag.add(s, t.pace)
}

// cameLate takes a packet that had been taken for lost.
func (t *test) cameLate(late fate) {
	t.arrived, t.overtaken = t.arrived+late.wire, true
	if i := slices.IndexFunc(t.fates, func(f testFate) bool { return f.number == late.number }); i >= 0 {
		t.fates[i].arrived, t.fates[i].dropped = true, false
	}
}

// admitted returns what the link let in towards the end of the test, while it was overflowing.
// When it drops a packet, it lacks the room for that. So all that it takes afterwards, but for one
// packet, it must have made room for by sending, whatever its bucket and queue.
func (t *test) admitted() (s sample) {
	// A policer passes a small packet while it saves up for a long one.
	last := len(t.fates) - 1
	for last >= 0 && (!t.fates[last].arrived || t.fates[last].wire < testPadding/2) {
		last--
	}
	// Jitter can put the burst's packets so far out of order that they are refused, as if dropped.
	bytes, from := 0, t.burst*bit(t.overtaken)
	for i := last - 1; i >= 0 && t.fates[i].after >= from && s.took < overflowTime; i-- {
		f, next := t.fates[i], t.fates[i+1]
		bytes += next.wire * bit(next.arrived)
		before := t.fates[max(i-overflowGap, 0):i]
		if f.dropped && next.arrived && slices.ContainsFunc(before, func(f testFate) bool { return f.dropped }) {
			longer := sample{bytes: bytes - max(f.wire, next.wire), took: t.fates[last].at - f.at}
			if s.took >= leastOverflow && longer.exceeds(s) {
				break // those were chance losses, before the link was full
			}
			s = longer
		}
	}
	// The room came between the drop and the next packet. That gap is left out as far as the headroom covers it.
	s.took -= min(airtime(testPadding, t.pace), s.took/50)
	return s
}

// exceeds reports whether a sample has more bytes than the rate of its last part explains, which may have missed a packet.
func (s sample) exceeds(last sample) bool {
	const slack = 2 * testPadding
	explained := float64(last.bytes+testPadding) * s.took.Seconds() / last.took.Seconds()
	return float64(s.bytes-slack) > explained/keptUp
}

// provenRate is the rate of a sample that errs little upwards, and so needs little headroom.
func (s sample) provenRate() float64 { return s.rate() / headroom * paceGain }

// shown returns the rate that the test has shown, or 0. What has arrived beyond a bucketful proves
// some rate. An overflow proves more, and failing that, so does a queue that took long to drain.
func (t *test) shown() float64 {
	all := sample{bytes: t.latest.arrived, took: max(t.sinceLeft, t.sinceAcked)}
	rate := sample{bytes: all.bytes - largestBucket, took: all.took}.rate()
	if rate < keptUp*slowestRate {
		rate = 0 // so little beyond a bucketful proves no rate
	}
	if s := t.admitted(); s.bytes > 0 && s.took >= leastOverflow {
		// The drops may not have been the link's. Then it delivered more slowly, one stall apart.
		// Chance losses may also have come while its bucket was still passing all, so only what followed that counts.
		delivered := t.timed
		if t.lag.bytes > 0 {
			delivered = t.lag.sample
		}
		delivered.took -= t.longest
		return max(rate, min(s.provenRate(), delivered.provenRate()))
	}
	if t.lag.bytes == 0 {
		return rate
	}
	drained := min(t.lag.rate(), all.rate())
	switch {
	case t.cut || drained < slowestRate:
		// The receiver's word is taken, since it lowers the rate that the link would have otherwise.
	case t.sent-t.arrived >= t.sent/8:
		return rate // so fast a link would have overflowed steadily, had the sender kept its pace
	default:
		// A receiver that is catching up times the queue too fast, but no packet came before it left.
		queue := sample{bytes: all.bytes - t.lead.arrived, took: all.took - t.lead.left}
		drained = min(t.lag.provenRate(), all.provenRate(), queue.provenRate())
	}
	return max(rate, drained)
}

// carried returns the most bytes of the test that a link of some rate may have carried by now.
// The acknowledgements may have left packets out, or the receiver refused some that were overtaken.
func (t *test) carried(now time.Duration, rate float64) int {
	bytes := 0
	for _, f := range t.fates {
		bytes += f.wire * bit(!f.dropped || t.overtaken && f.after < t.burst)
	}
	return max(min(bytes, largestBucket+int(rate*(now-t.began).Seconds())), t.arrived)
}

// hidden returns how many bytes the link has delivered beyond what some rate explains, which is about its bucket.
// It errs upwards, since the time is the shorter of the two hosts', less the longest stall.
func (t *test) hidden(rate float64) int {
	took := max(min(t.sinceLeft, t.sinceAcked)-t.longest, 0)
	return max(t.latest.arrived-int(rate/headroom*took.Seconds()), 0)
}

// outran reports whether all of the test was acknowledged sooner than three times some rate explains.
// A long test then follows, so the receiver's word is not enough.
// Twice the rate would let a bucket pass that the first test had shown only 2 KB too small.
func (t *test) outran(rate float64) bool {
	return t.arrived == t.sent && max(t.sinceLeft, t.sinceAcked) < airtime(t.sent, 3*rate)
}

// passed reports whether most of the test has arrived, as fast as it left. What the first acknowledgement covers cannot be timed.
func (t *test) passed() bool {
	return t.arrived > t.size/2 && t.timed.bytes > t.size/3 && t.timed.shortfall(t.pace) < maxWire
}
