package protocol

import "time"

// A test sends faster than the share allows, to see whether the link falls behind. Messages that are waiting go
// in it, and padding fills the rest. The share pays for it afterwards, at the rate that it has shown.
//
// A branch tests its way up when it starts, since that is often slower than the roster says, and
// the way down is taken to be no faster. After a fall, short tests look for the usual rate again.
const (
	// The first test is longTest bytes, at the roster's rate or at longTestRate if that is more. A bucket of 64 KB can
	// explain only a third of those, so passing proves the rest. A roster that says about slowestRate is tested for just a second.
	longTest, provenPart, longTestRate, aboutSlowest = 3 * 64 << 10, 2.0 / 3, 4 * slowestRate, 1.25 * slowestRate
	// If the link falls behind, the test goes on for testSample, since its result lasts.
	testSample = 750 * time.Millisecond
	// A later test is shortTest of the rate, sent testGain times as fast. No test is faster than fastestTest.
	shortTest, testGain, fastestTest = 500 * time.Millisecond, 4, 4000 * BytesPerKbit
	// If the link holds questions up, it follows after leastWait, or 1/waitPart of the time since the falls began. If not, the waits double.
	leastWait, waitPart = 3 * time.Second, 20
)

// A test is one that is under way.
type test struct {
	pace float64
	// So many bytes are left to send, and have arrived. The last so far was in packet last.
	left, arrived int
	last          uint32
	// whole is of all its acknowledgements but the first.
	whole sample
	// struck means that it has drawn a strike.
	struck bool
}

// holdsUp reports whether the rate is so low that questions wait for this link, or leave it out.
func (w *way) holdsUp() bool { return w.rate < keptUp*slowestRate || w.slowed() }

// planTest says when the rate is to be tested again, if it is less than usual.
func (w *way) planTest(now time.Duration) {
	switch {
	case w.usual == 0: // the first test is still to come
	case w.rate >= keptUp*w.usual:
		w.testAt = Never
	case w.holdsUp():
		w.testAt = now + max(leastWait, (now-w.fallsSince)/waitPart)
	default:
		w.testAt = now + max(ShareWindow, now-w.fallsSince)
	}
}

// startTest begins a test if one is due, and the share has room. It reports whether other messages should make
// way for it. A link that has slowed to almost nothing may never have room, and does not wait.
func (e *End) startTest(now time.Duration) (waits bool) {
	w := e.way
	if now < w.testAt || w.tester != nil || e.congested {
		return false
	}
	pace, bytes := max(w.roster, longTestRate), longTest
	switch {
	case w.usual > 0:
		pace, bytes = min(testGain*w.rate, w.usual), int(shortTest.Seconds()*w.rate)+2*maxWire
		if e.credit(now, briefTier) < float64(bytes) && !(w.slowed() && w.rate < slowestRate/2) {
			return w.holdsUp()
		}
	case w.roster >= slowestRate && w.roster < aboutSlowest:
		pace, bytes = slowestRate, slowestRate
	}
	w.tester, e.test, e.lag = e, test{pace: min(pace, fastestTest), left: bytes}, lag{}
	return false
}

// finishTest judges a test whose packets have all arrived or been lost.
func (e *End) finishTest(now time.Duration) {
	switch first := e.way.usual == 0; {
	case !first && e.test.struck:
		e.endTest(now, e.way.rate)
	case e.lag.strikes >= 3:
		e.fallBehind(now)
	case first && e.test.pace < fastestTest:
		e.endTest(now, e.test.pace)
	default:
		e.endTest(now, max(e.way.roster, slowestRate))
	}
}

// mostShown returns the highest rate that a first test bears out as a whole. A host that stalls can hide
// strikes by bunching packets, and a branch that is late with its packets has not tried the pace at all.
func (t test) mostShown() float64 {
	// Few hosts keep the fastest pace, so there it is enough that little was lost.
	if t.pace < fastestTest || float64(t.arrived) < keptUp*longTest {
		t.whole.idle = 0
	}
	if t.whole.bytes > 0 && t.whole.shortfall(keptUp*t.pace) > 2*maxWire {
		return t.whole.rate()
	}
	return maxRate
}

// endTest takes the rate that a test has shown, and pays for the test.
func (e *End) endTest(now time.Duration, rate float64) {
	w, usual, cost := e.way, e.way.usual, float64(e.test.arrived)
	if usual == 0 {
		rate = min(rate, e.test.mostShown())
		// A result below slowestRate is doubted, and treated as a fall from that.
		usual, w.fallsSince = min(max(rate, min(w.roster, slowestRate)), max(w.roster, slowestRate)), now
		// The link may be far faster than its roster lets it go, and the test then took less of it.
		cost *= min(usual/(provenPart*rate), 1)
	}
	if rate >= keptUp*usual {
		rate = usual
	}
	w.correct(rate, usual)
	w.charge(now, int(cost))
	w.tester, e.test, e.lag = nil, test{}, lag{}
	w.planTest(now)
}
