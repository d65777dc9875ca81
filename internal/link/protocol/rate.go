package protocol

import "time"

// One way of a link is believed to have the roster's rate. A link with a token bucket passes its
// first bytes at any speed, so bytes that arrive quickly prove little. Two things change the belief:
//
//   - The link falls behind what it is sent, by delay or by loss, for several acknowledgements
//     in a row. The rate then becomes what the link delivered meanwhile.
//   - The link passes a test: more padding than its bucket could explain, sent faster than the rate.
//
// A branch tests its way up once when it starts, since that is often slower than the roster
// says. After that a way is tested only while its rate is below the roster's, ever more rarely.
const (
	// Rates are wire bytes a second.
	minRate, maxRate = 8 * BytesPerKbit, 1_000_000 * BytesPerKbit
	// slowestRate is that of the slowest link that Treetop is made for. A roster that says less is tested.
	slowestRate = 128 * BytesPerKbit
	// largestBucket is the most that a link is expected to pass ahead of its rate.
	largestBucket = 64 << 10

	// A link keeps up if it delivers keptUp of what it is sent. It has fallen behind once it is short
	// of that by behindBytes and by behindTime, of which one acknowledgement shows at most 1/behindAcks.
	keptUp                  = 0.8
	behindBytes, behindTime = 5 * maxWire, 100 * time.Millisecond
	behindAcks              = 3
	// The rate becomes headroom of what was delivered, but falls by at most steepestFall at a time.
	headroom, steepestFall = 0.95, 16
	// A link has slowed if it has less than 1/slowedBy of its usual rate.
	slowedBy = 6

	// The first test lasts firstTestTime, or firstTestBytes if that is less.
	firstTestTime, firstTestBytes = 2500 * time.Millisecond, 160 << 10
	// A later test goes at testGain times the rate or more, and queues for testQueue if the rate is right.
	testGain, testQueue = 4, 400 * time.Millisecond
	// The wait for a test starts at firstHold after a fall, and grows by holdGrowth with each test.
	firstHold, longestHold, holdGrowth = 3 * time.Second, time.Hour, 4
)

// A belief is the rate of one way of a link. A branch's connections share theirs.
type belief struct {
	roster, rate float64
	// usual is the rate when nothing is wrong, or 0 until it has been measured.
	usual float64
	// depth is how many bytes the link may pass ahead of the rate.
	depth  int
	fellAt time.Duration
	// The next test is due at testAt, after a wait of hold. Only one runs at a time, for tester.
	testAt, hold time.Duration
	tester       *gauge
}

func newBelief(roster float64, testAt time.Duration) belief {
	return belief{roster: roster, rate: roster, depth: largestBucket, fellAt: longAgo, testAt: testAt}
}

// ceiling is the most that is ever believed.
func (b *belief) ceiling() float64 { return max(b.roster, slowestRate) }

func (b *belief) slowed() bool { return b.rate < b.usual/slowedBy }

// doubt has a fall tested soon, and briefly, because its cause is likely to pass.
func (b *belief) doubt(now time.Duration) {
	if b.rate < b.roster || b.rate < b.usual {
		b.depth, b.hold, b.testAt = 0, firstHold, min(b.testAt, now+firstHold)
	}
}

// set takes a rate that has been measured, and plans the next test.
func (b *belief) set(now time.Duration, rate float64, tested bool) {
	rate = min(max(rate, minRate), b.ceiling())
	switch {
	case b.usual == 0 && tested:
		b.hold = longestHold
	case tested:
		b.hold = min(b.hold*holdGrowth, longestHold)
	case now-b.fellAt > holdGrowth*b.hold:
		b.hold = firstHold
	}
	if rate < keptUp*b.rate {
		b.fellAt = now
	}
	b.rate, b.usual, b.testAt = rate, max(b.usual, rate), now+b.hold
	if rate == b.ceiling() {
		b.testAt = Never
	}
}

// A sample is what an acknowledgement shows: the link delivered some bytes in so long.
type sample struct {
	bytes int
	took  time.Duration
}

func (s sample) plus(t sample) sample { return sample{s.bytes + t.bytes, s.took + t.took} }

// A gauge keeps a belief up to date from one connection's packets.
type gauge struct {
	*belief
	// behind is by how many bytes the link is short of keeping up. Since that was last 0 it has
	// delivered lag. The longest sample of those is kept apart, since a host may have stalled.
	behind       float64
	lag, longest sample
	// burst counts the bytes delivered since the link was last idle.
	burst int
	// A test goes at testPace, and has testLeft bytes of padding still to send.
	testPace float64
	testLeft int
}

// pace returns the rate at which packets leave.
func (g *gauge) pace() float64 {
	if g.tester == g {
		return g.testPace
	}
	return g.rate
}

func (g *gauge) limit() float64 { return max(behindBytes, behindTime.Seconds()*g.pace()) }

// observe takes a sample of packets that left at some pace, on a link that so many coordinators may have been using at
// once. If the link has now fallen behind, it sets the rate and returns the bytes that were sent in the mistaken belief.
func (g *gauge) observe(now time.Duration, s sample, pace float64, coordinators int) (mistaken int) {
	if pace != g.pace() {
		return 0
	}
	if g.tester != g {
		pace /= float64(coordinators)
	}
	g.behind += min(keptUp*pace*s.took.Seconds()-float64(s.bytes), g.limit()/behindAcks)
	if g.behind <= 0 {
		g.forget()
		return 0
	}
	if s.took > g.longest.took {
		s, g.longest = g.longest, s
	}
	g.lag = g.lag.plus(s)
	if g.behind < g.limit()-1 {
		return 0
	}
	lagging := g.lag.bytes + g.longest.bytes
	g.depth = min(max(g.burst-lagging, 0), largestBucket)
	delivered := float64(g.lag.bytes) / g.lag.took.Seconds()
	g.set(now, max(headroom*delivered, g.pace()/steepestFall), g.tester == g)
	g.stopTest()
	return g.depth + lagging
}

func (g *gauge) forget() { g.behind, g.lag, g.longest = 0, sample{}, sample{} }

// startTest begins a test if one is due. A long one waits until the share's bucket is full.
func (g *gauge) startTest(now time.Duration, share *bucket) {
	if now < g.testAt || g.tester != nil {
		return
	}
	if g.usual > 0 && share.level-share.debt < min(float64(g.depth), share.size) {
		return
	}
	g.forget()
	g.tester, g.testPace = g, max(g.ceiling(), testGain*g.rate)
	g.testLeft = int((float64(g.depth)+testQueue.Seconds()*g.rate)/(1-g.rate/g.testPace)) + maxWire
	if g.rate == g.ceiling() {
		g.testPace, g.testLeft = g.rate, min(int(firstTestTime.Seconds()*g.rate), firstTestBytes)
	}
}

// endTest judges a test whose packets have all arrived or been lost, without the link having fallen behind.
func (g *gauge) endTest(now time.Duration) {
	rate := g.rate
	switch {
	case g.behind > g.limit()/behindAcks/2:
	case g.rate < keptUp*g.usual:
		rate = g.usual
	default:
		rate = g.ceiling()
	}
	g.set(now, rate, true)
	g.stopTest()
}

func (g *gauge) stopTest() {
	g.forget()
	if g.tester == g {
		g.tester, g.testLeft = nil, 0
	}
}
