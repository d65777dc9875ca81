package protocol

import (
	"time"
)

// A link with a token bucket passes its first bytes at any speed, so bytes that arrive quickly prove little.
// Falling behind does prove something. So one way of a link is taken to have the roster's rate until it delivers
// less than it is sent, by delay or by loss, for several acknowledgements in a row. It then has the rate that it delivered.
//
// A test is padding, sent to see whether the link falls behind. A branch tests its way up when it starts, since that is often
// slower than the roster says, and the way down is taken to be no faster. After a fall, short tests look for the usual rate again.
const (
	// Rates are wire bytes a second.
	minRate, maxRate = 8 * BytesPerKbit, 1_000_000 * BytesPerKbit
	// slowestRate is that of the slowest link that Treetop is made for. A way has no more until it has been tested.
	slowestRate = 128 * BytesPerKbit

	// A link keeps up if it delivers keptUp of what it is sent. An acknowledgement that shows it short of that by
	// a packet, and by strikeTime, is a strike; a lesser one is part of a strike. One that shows more takes strikes back.
	// After so many strikes the link has fallen behind.
	keptUp, strikeTime, strikes = 0.9, 20 * time.Millisecond, 5
	// A test's result lasts, so it is taken over testSample if it can be.
	testSample = 750 * time.Millisecond
	// The rate becomes headroom of what was delivered.
	headroom = 0.93
	// A link has slowed if it has less than 1/slowedBy of its usual rate.
	slowedBy = 6

	// The first test is longTest bytes, at the roster's rate or at longTestRate if that is more. A bucket of
	// 64 KB can explain only a third of those. A roster that says about slowestRate is tested for just a second.
	longTest, provenPart, longTestRate, aboutSlowest = 3 * 64 << 10, 2.0 / 3, 4 * slowestRate, 1.25 * slowestRate
	// A later test is shortTest of the rate, sent testGain times as fast. No test is faster than fastestTest.
	shortTest, testGain, fastestTest = 500 * time.Millisecond, 4, 4000 * BytesPerKbit
	// If the link holds questions up, it follows after leastWait, or 1/waitPart of the time since the falls began. If not, the waits double.
	leastWait, waitPart = 3 * time.Second, 20
)

// A belief is what is known of the rate of one way of a link.
type belief struct {
	// usual is the rate when nothing is wrong, or 0 before the first test.
	roster, rate, usual float64
}

func (b belief) slowed() bool { return b.rate < b.usual/slowedBy }

// A way is one direction of a link, as its sender knows it. A branch's connections share theirs.
type way struct {
	belief
	pacer pacer
	ends  []*End
	// The rate last fell at fellAt, from before, in a run of falls that began at fallsSince.
	fellAt, fallsSince time.Duration
	before             float64
	// The next test is due at testAt. Only one runs at a time, for tester.
	testAt time.Duration
	tester *End
}

func newWay(roster float64, testAt time.Duration) way {
	return way{belief: belief{roster: roster, rate: min(roster, slowestRate)}, fellAt: longAgo, testAt: testAt}
}

// charge has the connections pay for bytes that are none of their calls'.
func (w *way) charge(now time.Duration, bytes int) {
	for _, e := range w.ends {
		e.account.at(now).lost += float64(bytes/len(w.ends)) / e.budget(w.rate)
	}
}

// correct sets a rate that the link is now known to have had since it last seemed to fall, and so revalues what has been sent.
func (w *way) correct(rate, usual float64) {
	was := w.rate
	w.rate, w.usual, w.before = rate, usual, 0
	for _, e := range w.ends {
		e.account.scale(w.fellAt, was/rate)
	}
}

// fall sets the rate of a link that has just slowed.
func (w *way) fall(now time.Duration, rate float64) {
	if now-w.fellAt > 3*ShareWindow {
		w.fallsSince = now
	}
	w.rate, w.before, w.fellAt = min(rate, w.rate), max(w.before, w.rate), now
}

// excuse takes back the latest falls, because the coordinator's port may have caused them.
// Falls that go on for long are believed even so, since many links can really slow at once.
func (w *way) excuse(now time.Duration) {
	if w.before > w.rate && now-w.fellAt < 2*troubleLasts && now-w.fallsSince < ShareWindow {
		w.correct(w.before, w.usual)
	}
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

// A sample is what an acknowledgement shows: the link delivered some bytes in so long. It may have had nothing to do for idle of that.
type sample struct {
	bytes      int
	took, idle time.Duration
}

func (s sample) plus(t sample) sample {
	return sample{s.bytes + t.bytes, s.took + t.took, s.idle + t.idle}
}

// shortfall returns by how many bytes the link has failed to keep up with a pace.
func (s sample) shortfall(pace float64) float64 {
	return keptUp*pace*(s.took-s.idle).Seconds() - float64(s.bytes)
}

func (s sample) rate() float64 { return max(headroom*float64(s.bytes)/s.took.Seconds(), minRate) }

// A lag is what the acknowledgements have shown since the link last kept up.
type lag struct {
	strikes float64
	// sample is of the strikes after the first two, which may have been helped by the link's bucket.
	sample
}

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

// pace returns the rate at which packets leave.
func (e *End) pace() float64 {
	if tester := e.way.tester; tester != nil {
		return tester.test.pace
	}
	return e.way.rate / float64(e.senders)
}

// observe takes a sample of packets that left at the present pace.
func (e *End) observe(now time.Duration, s sample) {
	l, pace := &e.lag, e.pace()
	short := s.shortfall(pace)
	l.sample = l.plus(s)
	if l.strikes < 2 {
		l.sample = sample{}
	}
	l.strikes += min(short/max(maxWire, strikeTime.Seconds()*pace), 1)
	if l.strikes <= 0 {
		e.lag = lag{}
	}
	e.test.struck = e.test.struck || l.strikes >= 1
	if l.strikes >= strikes && (e.way.tester != e || l.took >= testSample) {
		e.fallBehind(now)
	}
}

// fallBehind lowers the rate to what the link has delivered. If that is nothing, it halves the rate.
func (e *End) fallBehind(now time.Duration) {
	w, l, rate := e.way, e.lag, e.pace()/2
	if l.bytes > 0 {
		rate = l.rate()
	}
	rate, e.lag = max(rate, minRate), lag{}
	// The link's queue may still hold some of what is in flight.
	queued := min(e.path.inFlight, int(2*e.path.latestRTT.Seconds()*rate))
	if w.tester == e {
		e.test.arrived += queued
		e.endTest(now, rate)
		return
	}
	if w.rate > aboutSlowest {
		rate = max(rate, headroom*slowestRate) // a lower rate takes a second fall
	}
	w.fall(now, rate)
	w.charge(now, 2*l.bytes+queued) // the first strikes will have had as many
	w.planTest(now)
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

// endTest takes the rate that a test has shown, and pays for the test at that rate.
func (e *End) endTest(now time.Duration, rate float64) {
	w, usual, whole := e.way, e.way.usual, e.test.whole
	if usual == 0 {
		// A host that stalls can hide strikes by bunching packets, but cannot hide that the whole test fell behind.
		// Nor has a link passed at a pace that the branch failed to keep, unless that was the fastest and little was lost.
		if e.test.pace < fastestTest || float64(e.test.arrived) < keptUp*longTest {
			whole.idle = 0
		}
		if whole.bytes > 0 && whole.shortfall(keptUp*e.test.pace) > 2*maxWire {
			rate = min(rate, whole.rate())
		}
		// A result below slowestRate is doubted, and treated as a fall from that.
		usual, w.fallsSince = min(max(rate, min(w.roster, slowestRate)), max(w.roster, slowestRate)), now
		e.test.arrived = int(float64(e.test.arrived) * min(usual/(provenPart*rate), 1)) // the link may be far faster than its roster lets it go
	}
	if rate >= keptUp*usual {
		rate = usual
	}
	w.correct(rate, usual)
	w.charge(now, e.test.arrived)
	w.tester, e.test, e.lag = nil, test{}, lag{}
	w.planTest(now)
}
