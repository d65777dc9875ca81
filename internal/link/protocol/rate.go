package protocol

import "time"

// A link with a token bucket passes its first bytes at any speed, so bytes that arrive quickly prove little.
// Falling behind does prove something. So one way of a link keeps the rate that its first test has shown (testing.go) until it
// delivers less than it is sent, by delay or by loss, for several acknowledgements in a row. It then has the rate that it delivered.
const (
	// Rates are wire bytes a second.
	minRate, maxRate = 8 * BytesPerKbit, 1_000_000 * BytesPerKbit
	// slowestRate is that of the slowest link that Treetop is made for. A way has no more until it has been tested.
	slowestRate = 128 * BytesPerKbit

	// A link keeps up if it delivers keptUp of what it is sent. An acknowledgement that shows it short of that by
	// a packet, and by strikeTime, is a strike; a lesser one is part of a strike. One that shows more takes strikes back.
	// After so many strikes the link has fallen behind.
	keptUp, strikeTime, strikes = 0.9, 20 * time.Millisecond, 5
	// The rate becomes headroom of what was delivered.
	headroom = 0.93
	// A link has slowed if it has less than 1/slowedBy of its usual rate.
	slowedBy = 6
)

// A way is one direction of a link, as its sender knows it. A branch's connections share theirs.
type way struct {
	// usual is the rate when nothing is wrong, or 0 before the first test.
	roster, rate, usual float64
	pacer               pacer
	ends                []*End
	// The rate last fell at fellAt, from before, in a run of falls that began at fallsSince.
	fellAt, fallsSince time.Duration
	before             float64
	// The next test is due at testAt. Only one runs at a time, for tester.
	testAt time.Duration
	tester *End
}

func newWay(roster float64, testAt time.Duration) way {
	return way{roster: roster, rate: min(roster, slowestRate), fellAt: longAgo, testAt: testAt}
}

// slowed takes the usual rate to be no more than a test can prove. Above that it is only the roster's word.
func (w *way) slowed() bool { return w.rate < min(w.usual, fastestTest)/slowedBy }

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

func (s sample) rate() float64 {
	return max(headroom*float64(s.bytes)/max(s.took, timeUnit).Seconds(), minRate)
}

// A lag is what the acknowledgements have shown since the link last kept up.
type lag struct {
	strikes float64
	// sample is of the strikes after the first two, which may have been helped by the link's bucket.
	sample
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
	l.sample = l.plus(s)
	if l.strikes < 2 {
		l.sample = sample{}
	}
	l.strikes += min(s.shortfall(pace)/max(maxWire, strikeTime.Seconds()*pace), 1)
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
	w, l, rate := e.way, e.lag, max(e.pace()/2, minRate)
	if l.bytes > 0 {
		rate = l.rate()
	}
	e.lag = lag{}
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
