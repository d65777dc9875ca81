package protocol

import (
	"slices"
	"time"
)

// A test sends faster than the link is believed to go, for about half a second. Messages that are ready go in it, and
// padding fills the rest. It is judged when all of it has arrived or been lost, and the share then pays for what has arrived.
//
// A long test finds a link's usual rate. It is more than any bucket can hide, so either the link falls behind and
// shows its rate, or what arrives beyond a bucketful proves one. It goes so fast that a slow link drops most of it,
// and pays for little more than its bucket. Only a branch makes one, and the way down is taken to be no faster.
//
// A host that stalls bunches packets: a sender lets the link's bucket fill, and a receiver times many at once. So a
// test's times are taken by both hosts' clocks, and the longer counts. A stall can then make a result too low, but not too high.
//
// A short test only asks whether the link still has its usual rate: after a fall, or if that has been assumed.
// One also follows a first long test that found far less than the roster, and asks whether a passing fault spoilt that.
const (
	testTime = 500 * time.Millisecond
	// Its packets have testPadding. A policer's bucket may hold only 1,500 bytes, and would overflow while it saved up for full ones.
	testPadding = 880
	// largestBucket is how many bytes a link may pass at any speed.
	largestBucket = 64 << 10
	// No test tries to prove more than fastestTest. A link that has as much is taken to have the roster's rate.
	fastestTest = 4000 * BytesPerKbit
	// No test takes more than testPart of what the share allows in a window, at the roster's rate.
	testPart = 0.6
	// A test that overflows a link loses more than one packet in fewLost.
	fewLost = 40
	// A rate is not worth a long test unless it is leastGain times the usual one.
	leastGain = 1.25
	// A link that has less than the roster says has another long test after retestAfter, and then ever more rarely. It comes after
	// retryAfter if the last showed nothing. It waits until each connection could send retestRoom of its allowance at once.
	retestAfter, retryAfter, retestRoom = time.Hour, time.Minute, 0.6
	// A short test checks the first long one after retryAfter, unless it would need over longestCheck of the link to outlast its bucket.
	longestCheck = time.Second

	// A short test is shortTest of the present rate, sent shortGain times as fast.
	shortTest, shortGain = 250 * time.Millisecond, 4
	// If the link holds questions up, it follows after leastWait, or 1/waitPart of the time since the falls began, up to mostWait. If not, the waits double.
	leastWait, mostWait, waitPart = 3 * time.Second, time.Minute, 20
)

// A test is one that is under way.
type test struct {
	// check means that it is a short test of the usual rate itself.
	long, check bool
	// cut means that the share had no room for all of it, so that a bucket may hide it.
	cut bool
	// It has size bytes, which leave at pace from the time that it began. The round trip was rtt then.
	size       int
	pace       float64
	began, rtt time.Duration
	// So many bytes have been sent. Of those, so many have met their fate, and have arrived.
	sent, settled, arrived int

	// The acknowledgements have timed its packets up to latest. timed is of all since the first that they timed.
	latest milestone
	timed  sample
	// The link had passed the latest packet so long after the test began. That is worked out from when the packets left,
	// which is too early if the receiver timed them all late, and from when they were acknowledged.
	sinceLeft, sinceAcked time.Duration

	lag lag
	// lead is the sample just before the lag's own, and leadLeft is when it began at the sender. A stall
	// that bunches the lag's first packets is in it. bunched means that some of the lag's packets came at the test's pace or faster.
	lead     sample
	leadLeft time.Duration
	bunched  bool

	// fates has the packets that are settled, in the order in which they left. overtaken means that one came after a later one.
	fates     []fate
	overtaken bool
}

// A milestone is how far a test had come with some packet. That left so long after the test began, and arrived at a time on the receiver's clock.
type milestone struct {
	settled, arrived int
	left             time.Duration
	clock            uint16
}

// longTestSize returns the bytes of a long test that is to prove some rate.
func longTestSize(rate float64) int {
	return largestBucket*3/2 + int(min(rate, fastestTest)*testTime.Seconds())
}

// nextAt returns when the test's next packet is due. One that is late does not put off the others.
func (t *test) nextAt() time.Duration {
	if t.sent >= t.size {
		return Never
	}
	return t.began + airtime(t.sent, t.pace)
}

// time takes the times at which the newest of the packets that are settled left, arrived, and could have been acknowledged at the earliest.
func (t *test) time(sentAt time.Duration, clock uint16, ackedAt time.Duration) {
	from, to, acked := t.latest, milestone{t.settled, t.arrived, sentAt - t.began, clock}, ackedAt-t.began-t.rtt
	t.latest = to
	if from.arrived == 0 {
		t.sinceLeft, t.sinceAcked = to.left, acked
		return
	}
	idle := max(to.left-from.left-airtime(to.settled-from.settled, t.pace), 0)
	s := sample{to.arrived - from.arrived, time.Duration(to.clock-from.clock) * timeUnit, idle}
	t.timed = t.timed.plus(s)
	t.sinceLeft, t.sinceAcked = max(t.sinceLeft+s.took, to.left), min(t.sinceAcked+s.took, acked)
	t.lag.add(s, t.pace)
	t.bunched = t.bunched || s.shortfall(t.pace) <= 0
	if t.lag.bytes == 0 {
		t.lead, t.leadLeft, t.bunched = s, from.left, false
	}
}

// cameLate takes a packet that had been taken for lost.
func (t *test) cameLate(late fate) {
	t.arrived, t.overtaken = t.arrived+late.wire, true
	if i := slices.IndexFunc(t.fates, func(f fate) bool { return f.number == late.number }); i >= 0 {
		t.fates[i].arrived = true
	}
}

// admitted returns what the link has let in of the test's second half, from the first packet that it dropped there. Its bucket was
// then empty, and its queue full. That is timed by the sender alone, so jitter cannot change it.
func (t *test) admitted() (s sample) {
	if first := slices.IndexFunc(t.fates, func(f fate) bool { return !f.arrived && f.at >= t.began+testTime/2 }); first >= 0 {
		for _, f := range t.fates[first:] {
			s.bytes, s.took = s.bytes+f.wire*bit(f.arrived), f.at-t.fates[first].at
		}
	}
	return s
}

// shown returns the rate that the test has shown, or 0. That is what the link has delivered beyond
// a bucketful, or since it fell behind. It is never above the average of all packets, or of those since the lead.
func (t *test) shown() float64 {
	all := sample{bytes: t.latest.arrived, took: max(t.sinceLeft, t.sinceAcked)}
	rate := sample{bytes: all.bytes - largestBucket, took: all.took}.rate()
	if rate < keptUp*slowestRate {
		rate = 0 // so little beyond a bucketful proves no rate
	}
	if t.lag.bytes > 0 {
		// A bucket that was empty may still have held nearly a packet, which a bunch draws out.
		wide := sample{bytes: t.lead.bytes + t.lag.bytes - testPadding*bit(t.bunched), took: max(t.lead.took+t.lag.took, t.latest.left-t.leadLeft)}
		most := min(all.rate(), wide.rate())
		if s := t.admitted(); t.overtaken && s.took > testTime/4 {
			most = min(most, s.rate())
		}
		if t.lag.bytes < 2*testPadding {
			most = min(most, slowestRate) // one packet that a policer let through proves no more than is assumed
		}
		rate = max(rate, min(t.lag.rate(), most))
	}
	return rate
}

// hidden returns how many bytes the link has delivered beyond what some rate explains, which is about its bucket.
func (t *test) hidden(rate float64) int {
	return max(t.latest.arrived-int(rate/headroom*max(t.sinceLeft, t.sinceAcked).Seconds()), 0)
}

// shortTestSize returns the bytes of a short test, on a link that has some rate and no bucket.
func shortTestSize(rate float64) int { return max(int(shortTest.Seconds()*rate), 2*maxWire) }

// holdsUp reports whether the rate has fallen so low that questions wait for this link, or leave it out.
func (w *way) holdsUp() bool { return w.rate < min(w.before, keptUp*slowestRate) || w.slowed() }

// planShortTest says when the rate is to be tested again, if it is less than usual or the usual one is to be checked.
func (w *way) planShortTest(now time.Duration) {
	switch {
	case w.rate >= w.usual && w.checkSize > 0:
		w.shortTestAt = now + retryAfter
	case w.rate >= w.usual:
		w.shortTestAt = Never
	case w.holdsUp():
		w.shortTestAt = now + min(max(leastWait, (now-w.fallsSince)/waitPart), mostWait)
	default:
		w.shortTestAt = now + max(ShareWindow, now-w.fallsSince)
	}
}

// planLongTest has a long test made at some time, if the link may be much faster than its usual rate.
func (w *way) planLongTest(at time.Duration) {
	w.longTestAt, w.books = Never, false
	if w.roster >= leastGain*w.usual {
		w.longTestAt = at
	}
}

// planFirstTest has a new way tested at some time: with a long test if it may be faster than is assumed, or else a short one.
// A usual rate that is remembered from before a restart stands for the first test.
func (w *way) planFirstTest(now, at time.Duration, remembered float64) {
	if remembered > 0 {
		w.measured(now, remembered)
		at += retestAfter
	} else {
		w.shortTestAt = at
	}
	w.planLongTest(at)
}

// changeRoster takes a new rate from the roster. A higher one is tested as a new way's is, without waiting for room.
func (w *way) changeRoster(now time.Duration, roster float64, testAt time.Duration) {
	raised := roster > w.roster
	w.setRoster(now, roster)
	w.planLongTest(testAt)
	w.tested = w.tested && !(raised && w.longTestAt != Never)
}

// booked returns how much of an allowance messages must leave for the next long test. None is made after a fall.
func (w *way) booked() float64 {
	return retestRoom * float64(bit(w.books && (!w.tested || w.rate >= w.usual)))
}

// isQuiet reports whether a long test that is due would hold up no question, or has waited retestAfter for such a time.
// It can take over a third of a window, and every question on the whole fleet waits for this link.
func (w *way) isQuiet(now time.Duration) bool {
	return now-w.longTestAt >= retestAfter || !slices.ContainsFunc(w.ends, func(e *End) bool { return now-e.askedAt < askingLasts })
}

// startTest begins a test if one is due. All that are not first or booked wait for room in the share, a short one for at most half a window.
func (e *End) startTest(now time.Duration) {
	w := e.way
	if now < min(w.shortTestAt, w.longTestAt) || w.tester != nil || e.congested {
		return
	}
	room := 1.0
	for _, payer := range w.ends {
		own, _ := payer.account.room(now, quotas[briefQuota])
		room = min(room, own)
	}
	t := test{began: now, rtt: e.path.rtt()}
	switch {
	case now >= w.longTestAt && e.mayTestLong(now) && (!w.tested || (w.books || room >= retestRoom && w.isQuiet(now)) && w.rate >= w.usual):
		t.long, t.size = true, longTestSize(w.roster)
		t.pace = float64(t.size) / testTime.Seconds()
	case now < w.shortTestAt:
		return
	case !w.tested:
		t.size, t.pace = int(testTime.Seconds()*w.usual), w.usual
	case room <= 0 && now < w.shortTestAt+ShareWindow/2: // at a few Kb/s, signals may take all the room for good
		return
	case w.rate >= w.usual && w.checkSize > 0:
		t.check, t.size, t.pace = true, w.checkSize, shortGain*w.usual
	default:
		t.size, t.pace = shortTestSize(w.rate), min(shortGain*w.rate, w.usual, fastestTest)
	}
	if most := max(int(testPart*e.share*w.roster*ShareWindow.Seconds()), 2*maxWire); t.size > most {
		t.size, t.cut = most, true
	}
	w.tester, e.test = e, t
	w.pacer.spend(now, t.size, t.pace)
}

// passed reports whether most of the test has arrived, as fast as it left. What the first acknowledgement covers cannot be timed.
func (t *test) passed() bool {
	return t.arrived > t.size/2 && t.timed.bytes > t.size/3 && t.timed.shortfall(t.pace) < maxWire
}

// endTest takes the rate that a test has shown, and pays for the test.
func (e *End) endTest(now time.Duration) {
	w, t, shown, first := e.way, e.test, e.test.shown(), !e.way.tested
	// A test that could not outlast a bucket leaves the roster's word, unless the link has fallen behind.
	if t.long && t.cut && t.lag.bytes == 0 && t.sent-t.arrived <= t.sent/fewLost {
		shown = w.roster
	}
	switch {
	case t.long && shown == 0 && !first:
		// A test that a fault has spoilt takes nothing from what an earlier one has shown.
	case t.long || first:
		w.measured(now, shown)
	case t.passed():
		w.correct(w.usual, w.usual)
	}
	// Few losses were by chance, and say how much parity the link needs. More were the test's own doing.
	if lost := t.sent - t.arrived; lost < t.sent/fewLost {
		e.path.count(t.sent/testPadding, lost/testPadding)
	}
	w.charge(now, t.arrived)
	w.tester, e.test, e.lag = nil, test{}, lag{}
	switch {
	case t.long && shown == 0 && t.arrived < largestBucket/8:
		w.planLongTest(now + max(retryAfter, now-w.rosterAt))
		w.books = first && w.longTestAt != Never
	case t.long:
		w.planLongTest(now + max(retestAfter, now-w.rosterAt))
		size := t.hidden(w.usual)*3/2 + shortTestSize(w.usual)
		w.checkSize = size * bit(first && w.roster >= shortGain*w.usual && airtime(size, w.usual) <= longestCheck)
	case t.check:
		w.checkSize = 0
		// A policer passes a bucketful on time and drops the rest, which no acknowledgement times.
		if t.passed() && t.sent-t.arrived <= maxWire {
			w.longTestAt, w.books = now+ShareWindow, true
		}
	}
	w.planShortTest(now)
}

// measured makes a test's result the usual rate. A result near the roster's rate, or a little above slowestRate, is rounded to that.
// A result below the assumed rate lowers only the present rate, so that short tests go on looking for more. A result of 0 changes nothing.
func (w *way) measured(now time.Duration, shown float64) {
	usual := shown
	switch {
	case shown >= keptUp*min(w.roster, fastestTest):
		usual = w.roster
	case shown < leastGain*slowestRate:
		usual = max(min(shown, slowestRate), min(w.roster, slowestRate))
	}
	rate := usual
	if shown > 0 && shown < keptUp*min(usual, slowestRate) {
		rate = max(shown, minRate)
	}
	w.correct(rate, usual)
	w.tested, w.fallsSince = true, now
}
