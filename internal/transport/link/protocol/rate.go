package protocol

import "time"

// This file lowers a link's rate, and only a test (ratetest.go) raises the usual one. The reason is that a link with a token
// bucket passes its first bytes at any speed, so bytes that arrive quickly prove little. Falling behind does prove something.
// When several acknowledgements show a way delivering less than it is sent, by delay or by loss, its rate becomes what it delivered.
const (
	// Rates are wire bytes a second.
	minRate, maxRate = 8 * BytesPerKbit, 1_000_000 * BytesPerKbit
	// slowestRate is that of the slowest link that Treetop is made for. A way has no more until it has been tested.
	slowestRate = 128 * BytesPerKbit

	// A link keeps up if it delivers keptUp of what it is sent. An acknowledgement counts as one strike if it shows the
	// link a packet and strikeTime short of that, or as a fraction of one if less. A surplus takes strikes back.
	// At five strikes the rate falls.
	keptUp, strikeTime, strikes = 0.9, 20 * time.Millisecond, 5
	// A host that stalls at the end of a message leaves a strike, and no surplus follows. Lest those add up,
	// they are forgotten after strikesLast, once a message has passed with no queue on a link that is not dropping packets.
	strikesLast = time.Second
	// The rate becomes headroom of what was delivered.
	headroom = 0.93
	// A link has slowed if it has less than 1/slowedBy of its usual rate.
	slowedBy = 6
)

// A way is one direction of a link, as its sender knows it. A branch's connections share theirs.
type way struct {
	// usual is the rate when nothing is wrong: rate <= usual <= roster. It is only assumed until the way has been tested.
	roster, rate, usual float64
	tested              bool
	pacer               pacer
	ends                []*End
	odometer            odometer
	// The rate last fell at fellAt, from before, in a run of falls that began at fallsSince.
	fellAt, fallsSince time.Duration
	before             float64
	// regained is the rate to which short tests have raised it in that run, or 0.
	regained float64
	// doubts is how many more short tests must fail before the way is believed to have slowed.
	doubts int
	// sinceFall is what has been delivered since then, of the packets that had already left.
	// underpaid is what the fall was charged for earlier packets.
	sinceFall sample
	underpaid int
	// The roster's rate has stood since rosterAt. Only one test runs at a time, for tester.
	rosterAt, shortTestAt, longTestAt time.Duration
	tester                            *End
	// orphan is a test whose connection has ended, until it is paid for.
	orphan *test
	// owed means that the next long test waits for nothing but room, since the usual rate is in doubt.
	// That is for the first on a link that was already in use, and for one after a spoilt first.
	owed bool
	// A question last waited for the share at heldAt, in a run of such waits that began at heldSince.
	// wanted means that one has since the last long test, or that none has shown a rate.
	heldAt, heldSince time.Duration
	wanted            bool
	// checkSize is the bytes of the short test that is to check the usual rate, or 0.
	checkSize int
}

// newWay returns a way that is not due for any test.
func newWay(now time.Duration, roster float64) way {
	w := way{fellAt: longAgo, heldAt: longAgo, shortTestAt: Never, longTestAt: Never}
	w.setRoster(now, roster)
	return w
}

// setRoster takes the roster's rate. It is obeyed if it is lower than the usual one, and believed up to slowestRate.
func (w *way) setRoster(now time.Duration, roster float64) {
	w.roster, w.rosterAt = roster, now
	w.usual = min(max(w.usual, slowestRate), roster)
	w.rate, w.before, w.regained, w.checkSize = w.usual, 0, 0, 0
}

// slowed reports whether the rate is far below the usual one. That counts only up to fastestTest, since no test has shown more.
func (w *way) slowed() bool { return w.rate < min(w.usual, fastestTest)/slowedBy }

// charge divides bytes that belong to no call, such as a test's, among the connections' accounts.
// Negative bytes take back what was charged at that time.
func (w *way) charge(now time.Duration, bytes int) {
	w.odometer.lose(now, float64(bytes))
	for _, e := range w.ends {
		own := float64(bytes)
		if _, shared := e.role.(*Server); shared {
			own *= e.part
		}
		e.account.lose(now, own/e.allowance(w.rate))
	}
}

// correct sets a rate that the link turns out to have had ever since its last fall. What was sent since then is revalued at that rate.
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
		w.fallsSince, w.regained = now, 0
	}
	if w.rate >= w.usual {
		w.doubts = promptTests
	}
	w.rate, w.before, w.fellAt = min(rate, w.rate), max(w.before, w.rate), now
	w.sinceFall, w.underpaid = sample{}, 0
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

// add takes a sample of packets that left at some pace.
func (l *lag) add(s sample, pace float64) {
	l.sample = l.plus(s)
	if l.strikes < 2 {
		l.sample = sample{}
	}
	l.strikes += min(s.shortfall(pace)/max(maxWire, strikeTime.Seconds()*pace), 1)
	if l.strikes <= 0 {
		*l = lag{}
	}
}

// pace returns the rate at which packets leave.
func (e *End) pace() float64 { return e.way.rate * e.paced }

// observe takes a sample of packets that left at the present pace. If the link has
// fallen behind, the rate becomes what it has delivered, or half of itself if that is nothing.
func (e *End) observe(now time.Duration, s sample) {
	if s.shortfall(e.pace()) > 0 {
		e.behindAt = now
	} else if now-e.behindAt > strikesLast && now-e.manyLostAt > ShareWindow && e.path.latestRTT <= e.path.usual.get()+jitter {
		e.lag = lag{}
	}
	e.lag.add(s, e.pace())
	if e.lag.strikes < strikes {
		return
	}
	w, l, rate := e.way, e.lag, max(e.pace()/2, minRate)
	if l.bytes > 0 {
		rate = l.rate()
	}
	e.lag = lag{}
	// The link's queue may still hold some of what is in flight.
	queued := min(e.path.inFlight, int(2*e.path.latestRTT.Seconds()*rate))
	if w.rate > leastGain*slowestRate {
		rate = max(rate, headroom*slowestRate) // only a second fall may go lower
	}
	// The bytes that showed the fall were entered in the account at the old rate, so the difference is due.
	// The sample lacks the first strikes' bytes, which are taken to be as many again.
	underpaid := float64(2*l.bytes+queued) * max(1-rate/w.rate, 0)
	w.fall(now, rate)
	w.underpaid = int(underpaid)
	w.charge(now, w.underpaid)
	w.planShortTest(now)
}

// observeAfterFall takes a sample of packets that left before the last fall. A link that
// has slowed has no bucket left by then, so it cannot deliver them at the old rate. If they come so
// fast, a host or the network had only stalled and is catching up, and the fall is taken back.
func (e *End) observeAfterFall(now time.Duration, s sample) {
	w := e.way
	w.sinceFall = w.sinceFall.plus(s)
	if all := w.sinceFall; w.before > w.rate && all.bytes >= 2*maxWire && all.took < airtime(all.bytes, w.before) {
		w.charge(w.fellAt, -w.underpaid)
		w.correct(w.before, w.usual)
		w.planShortTest(now)
	}
}
