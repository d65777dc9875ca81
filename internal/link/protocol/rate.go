package protocol

import (
	"cmp"
	"slices"
	"time"
)

// One way of a link is believed to have the roster's rate. A link with a token bucket passes its
// first bytes at any speed, so bytes that arrive quickly prove little. Two things change the belief:
//
//   - The link falls behind what it is sent, by delay or by loss, for several acknowledgements
//     in a row. The rate then becomes what the link delivered meanwhile.
//   - The link passes a test: more padding than its bucket could explain, sent faster than the rate.
//
// A branch tests its way up once when it starts, since that is often slower than the roster says, and
// the way down is taken to be no faster. After that a way is tested only while its rate is lowered, ever more rarely.
const (
	// Rates are wire bytes a second.
	minRate, maxRate = 8 * BytesPerKbit, 1_000_000 * BytesPerKbit
	// slowestRate is that of the slowest link that Treetop is made for. A roster that says less is tested.
	slowestRate = 128 * BytesPerKbit
	// largestBucket is the most that a link is expected to pass ahead of its rate.
	largestBucket = 64 << 10

	// A link keeps up if it delivers keptUp of what it is sent. It has fallen behind once it is short
	// of that by behindBytes and by behindTime, of which one acknowledgement shows at most 1/behindAcks.
	keptUp                  = 0.9
	behindBytes, behindTime = 5 * maxWire, 100 * time.Millisecond
	behindAcks              = 5
	// The new rate is taken from the last keptSamples. A test, whose result lasts, goes on until it has that many.
	keptSamples = 8
	// The rate becomes headroom of what was delivered.
	headroom = 0.93
	// A link has slowed if it has less than 1/slowedBy of its usual rate.
	slowedBy = 6

	// The first test goes at the roster's rate, or at fastestTest. It has a second of that rate, and firstTestTime
	// of the part beyond slowestRate, so that a link of that rate carries it within its share. It stops at firstTestBytes.
	fastestTest, firstTestTime, firstTestBytes = 4000 * BytesPerKbit, 4 * time.Second, 3 * largestBucket
	// A later test goes at testGain times the rate or more, and queues for testQueue if the rate is right.
	testGain, testQueue = 4, 400 * time.Millisecond
	// The wait for a test starts at firstHold after a fall, and doubles with each
	// test. It is also long enough for tests to take at most testPart of the link.
	firstHold, longestHold, testPart = 3 * time.Second, time.Hour, 0.02
)

// A belief is the rate of one way of a link. A branch's connections share theirs.
type belief struct {
	// rate ≤ ceiling. usual is the rate when nothing is wrong, or 0 until it has been measured.
	rate, ceiling, usual float64
	// assured is what a short first test has proved, even if the link has the largest bucket. The share is a share of no more.
	assured float64
	// depth is how many bytes the link may pass ahead of the rate. If doubted, the next test ignores that.
	depth   int
	doubted bool
	// The rate last fell at fellAt, in a run of falls that began at fallsSince. It was before until the last ones that no test has borne out.
	fellAt, fallsSince time.Duration
	before             float64
	// The next test is due at testAt, after a wait of hold. Only one runs at a time, for tester.
	testAt, hold time.Duration
	tester       *gauge
}

func newBelief(roster float64, testAt time.Duration) belief {
	return belief{rate: roster, assured: maxRate, ceiling: max(roster, slowestRate), depth: largestBucket, fellAt: longAgo, fallsSince: longAgo, testAt: testAt, hold: firstHold}
}

func (b *belief) shareRate() float64 { return min(b.rate, b.assured) }

func (b *belief) slowed() bool { return b.rate < b.usual/slowedBy }

// doubt has a fall tested soon, and briefly, because its cause is likely to pass.
func (b *belief) doubt(now time.Duration) {
	if b.fellAt > longAgo && b.rate < b.ceiling {
		b.doubted, b.hold, b.testAt = true, firstHold, min(b.testAt, now+firstHold)
	}
}

// excuse takes back the latest falls, because the coordinator's port may have caused them, and reports whether it has.
// Falls that go on for long are believed even so, since many links can really slow at once.
func (b *belief) excuse(now time.Duration) bool {
	if b.before <= b.rate || now-b.fellAt > 2*troubleLasts || now-b.fallsSince > ShareWindow {
		return false
	}
	b.rate, b.before = b.before, 0
	return true
}

// set takes a rate that has been measured, by a test or by a fall, and plans the next test.
func (b *belief) set(now time.Duration, rate float64, tested bool) {
	rate = min(max(rate, minRate), b.ceiling)
	if rate < keptUp*b.rate {
		if now-b.fellAt > 3*ShareWindow {
			b.fallsSince = now
		}
		b.fellAt, b.before = now, max(b.before, b.rate)
	}
	if tested {
		b.before = 0
	}
	if tested && rate >= keptUp*b.usual {
		rate = max(rate, b.usual)
	}
	b.rate, b.doubted = rate, false
	if !tested && b.usual == 0 {
		return // the first test is still to come
	}
	b.usual = max(b.usual, rate)
	switch {
	case rate == b.ceiling:
		b.testAt = Never
	case rate < keptUp*keptUp*min(b.usual, slowestRate):
		// So slow a link holds up every question, and it has been faster.
		b.testAt = Never
		b.doubt(now)
	case !tested:
		b.hold = firstHold
		b.postpone(now)
	case rate == b.usual && rate > keptUp*keptUp*slowestRate:
		b.testAt = now + longestHold
	default:
		b.postpone(now)
	}
}

func (b *belief) postpone(now time.Duration) {
	b.testAt = now + min(max(b.hold, airtime(b.depth, testPart*b.rate)), longestHold)
	b.hold = min(2*b.hold, longestHold)
}

// A sample is what an acknowledgement shows: the link delivered some bytes in so long. It may have had nothing to do for idle of that.
type sample struct {
	bytes      int
	took, idle time.Duration
}

func (s sample) plus(t sample) sample {
	return sample{s.bytes + t.bytes, s.took + t.took, s.idle + t.idle}
}

func total(samples []sample) (sum sample) {
	for _, s := range samples {
		sum = sum.plus(s)
	}
	return sum
}

func (s sample) rate() float64 { return float64(s.bytes) / max(s.took, timeUnit).Seconds() }

// shortfall returns by how many bytes the link has failed to keep up with a pace.
func (s sample) shortfall(pace float64) float64 {
	return keptUp*pace*(s.took-s.idle).Seconds() - float64(s.bytes)
}

// A gauge keeps a belief up to date from one connection's packets.
type gauge struct {
	*belief
	// behind is by how many bytes the link is short of keeping up. Since that was last 0
	// it has delivered lagging bytes, and these are the latest samples.
	behind  float64
	lagging int
	samples []sample
	// burst is the bytes that the link has lately delivered beyond the share of the slowest link.
	burst int
	// A test goes at testPace, and has testLeft bytes of padding still to send. It has lost testLosses since the link last kept up.
	testPace             float64
	testLeft, testLosses int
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
	g.behind += min(s.shortfall(pace), g.limit()/behindAcks)
	if g.behind <= 0 {
		g.forget()
		return 0
	}
	g.lagging += s.bytes
	g.samples = append(g.samples[max(len(g.samples)+1-keptSamples, 0):], s)
	if g.behind < g.limit()-1 || g.testLeft > 0 && len(g.samples) < keptSamples {
		return 0
	}
	return g.conclude(now, pace)
}

// conclude sets the rate to what the samples show, unless that is keeping up with the pace after all.
func (g *gauge) conclude(now time.Duration, pace float64) (mistaken int) {
	if len(g.samples) < 3 {
		return 0
	}
	// The first two samples may have been helped by the link's bucket, and one that outlasts all the rest is of a host's stall.
	samples := g.samples[min(2, len(g.samples)-2):]
	sum, longest := total(samples), slices.MaxFunc(samples, func(a, b sample) int { return cmp.Compare(a.took, b.took) })
	if 3*longest.took > 2*sum.took {
		sum = sum.plus(sample{-longest.bytes, -longest.took, -longest.idle})
	}
	if sum.shortfall(pace) <= 0 {
		g.forget()
		return 0
	}
	g.depth = min(max(g.burst-g.lagging, 0), largestBucket)
	mistaken = g.depth + g.lagging
	g.set(now, max(headroom*sum.rate(), float64(bit(sum.bytes == 0))*g.rate/2), g.tester == g)
	g.stopTest()
	return mistaken
}

func (g *gauge) forget() { g.behind, g.lagging, g.samples, g.testLosses = 0, 0, nil, 0 }

// credit takes bytes that arrived without a sample of their own.
func (g *gauge) credit(bytes int) {
	g.behind -= (1 - keptUp) * float64(bytes)
	if g.behind <= 0 {
		g.forget()
	}
}

// rest takes a time in which the link was sent nothing, and the part of it that the share would have used.
func (g *gauge) rest(idle time.Duration, part float64) {
	g.burst = max(min(g.burst, largestBucket+g.lagging)-int(idle.Seconds()*part*min(g.rate, slowestRate)), 0)
}

// startTest begins a test if one is due. A long one waits until the share has room, unless it is the first.
func (g *gauge) startTest(now time.Duration, share *bucket) {
	depth := float64(bit(!g.doubted) * g.depth)
	if now < g.testAt || g.tester != nil || g.rate == g.ceiling && g.usual > 0 || g.usual > 0 && depth > 0 && share.level-share.debt < min(depth, share.size) {
		return
	}
	g.forget()
	g.tester, g.testPace = g, max(min(g.ceiling, fastestTest), testGain*g.rate)
	g.testLeft = int((depth+testQueue.Seconds()*g.rate)/(1-g.rate/g.testPace)) + 2*maxWire
	if g.testsRoster() {
		g.testPace, g.testLeft = g.firstTest()
	}
}

// testsRoster reports whether the next test is the first, of a link that the roster does not call too slow.
func (b *belief) testsRoster() bool { return b.usual == 0 && max(b.rate, b.before) == b.ceiling }

func (b *belief) firstTest() (pace float64, bytes int) {
	pace = min(b.ceiling, fastestTest)
	return pace, min(int(pace+firstTestTime.Seconds()*(pace-slowestRate)), firstTestBytes)
}

// endTest judges a test whose packets have all arrived or been lost, the last after so long in a queue. It returns what observe would.
func (g *gauge) endTest(now, queued time.Duration) (mistaken int) {
	if g.behind >= g.limit()/2 {
		mistaken = g.conclude(now, g.testPace)
	}
	switch sum := total(g.samples); {
	case g.tester != g:
	case g.testsRoster():
		// A faster link would show any error in the first burst that used its share.
		if _, bytes := g.firstTest(); bytes < firstTestBytes {
			g.assured = max(g.rate*(1-largestBucket/float64(bytes)), slowestRate)
		}
		g.set(now, g.rate, true)
	case g.testLosses > 1:
		g.set(now, g.rate, true)
	case g.behind > maxWire:
		// So few samples cannot lower the rate.
		sum.took -= sum.idle
		g.set(now, max(g.rate, headroom*sum.rate()), true)
	case queued > testQueue/2:
		g.set(now, g.rate, true)
	case g.rate < keptUp*g.usual:
		g.set(now, g.usual, true)
	default:
		// The link is faster than it has ever been seen to be, but the test does not say by how much.
		g.usual = max(g.usual, g.rate)
		g.set(now, max(2*g.rate, slowestRate), false)
	}
	g.stopTest()
	return mistaken
}

func (g *gauge) stopTest() {
	g.forget()
	if g.tester == g {
		g.tester, g.testLeft = nil, 0
	}
}
