package protocol

import "time"

// A test sends faster than the link is believed to go, for about half a second. Messages that are
// ready go in it, and padding fills the rest. It is judged when all of it has arrived or been lost
// (ratetest_result.go), and the share then pays for what the link has carried.
//
// A long test finds a link's usual rate. It begins with a burst that empties any bucket, and goes
// on at twice the roster's rate. A slow link drops most of it, and pays for little more than its
// bucket. Only a branch makes one, and the way down is taken to be no faster.
//
// A short test only asks whether the link still has its usual rate: after a fall, or if that has
// been assumed. One also follows a first long test that found far less than the roster, and asks
// whether a passing fault spoilt that.
const (
	testTime = 500 * time.Millisecond
	// Its packets have testPadding. A policer's bucket may hold only 1,500 bytes, and would overflow while it saved up for full ones.
	testPadding = 880
	// largestBucket is how many bytes a link may pass at any speed.
	largestBucket = 64 << 10
	// A long test's burst fills a slow link's queue too. The rest goes longGain times as fast as the
	// roster's rate, and at leastLongPace or more, so that a slow link never waits long for a packet.
	longTestBurst, longGain, leastLongPace = largestBucket * 3 / 2, 2, 8 * slowestRate
	// No test tries to prove more than fastestTest. A link that has as much is taken to have the roster's rate.
	fastestTest = 4000 * BytesPerKbit
	// A result of nearRoster, which is after headroom, is rounded up to the roster's rate. The quotas leave room for that.
	nearRoster = 0.955
	// No test takes more than testPart of what the share allows in a window, at the roster's rate.
	testPart = 0.6
	// A long test is paid for by a guess once its acknowledgements are unansweredAfter late. The guess has a queue of as long.
	unansweredAfter = time.Second
	// A test that overflows a link loses more than one packet in fewLost.
	fewLost = 40
	// A rate is not worth a long test unless it is leastGain times the usual one.
	leastGain = 1.25
	// A link that has less than the roster says is due for another long test after retestAfter, and then
	// ever more rarely. It is due after retryAfter if the last showed nothing. It may wait (ratetest_room.go).
	retestAfter, retryAfter = time.Hour, time.Minute
	// A short test checks the first long one after retryAfter, unless it would need over longestCheck of the link to outlast its bucket.
	// So much fits in what the quotas leave of a window.
	longestCheck = 500 * time.Millisecond

	// A short test is shortTest of the present rate, sent shortGain times as fast.
	shortTest, shortGain = 250 * time.Millisecond, 4
	// If the link holds questions up, it follows after leastWait, or 1/waitPart of the time since the falls began, up to mostWait. If not, the waits double.
	leastWait, mostWait, waitPart = 3 * time.Second, time.Minute, 20
	// A host that stalls can make a link seem to have slowed, and its branch is left out of answers meanwhile.
	// It can also make a test show any low rate, at which that test has taken all the room.
	// So until promptTests have failed, each follows after promptWait and needs no room.
	promptTests, promptWait = 2, time.Second
	// It waits at most roomWait for room in the share, and a check waits at most checkWait for a rush to pass.
	roomWait, checkWait = 7 * time.Second, 2 * ShareWindow
)

// A test is one that is under way.
type test struct {
	// check means that it is a short test of the usual rate itself.
	long, check bool
	// cut means that the share had no room for all of it, so that a bucket may hide it.
	cut bool
	// It has size bytes, which leave at pace from the time that it began, but for a faster burst
	// at its start. The round trip was rtt then.
	size, burst int
	pace        float64
	began, rtt  time.Duration
	// So many bytes have been sent. Of those, so many have met their fate, and have arrived.
	sent, settled, arrived int
	// paid is what the share was charged before the test ended.
	paid int

	// The acknowledgements have timed its packets up to latest. timed is of all since the first that they timed.
	latest milestone
	timed  sample
	// longest is the most that one sample of those took.
	longest time.Duration
	// The link had passed the latest packet so long after the test began. That is worked out from when the packets left,
	// which is too early if the receiver timed them all late, and from when they were acknowledged.
	sinceLeft, sinceAcked time.Duration

	lag lag
	// lead is the milestone at which the link first fell behind, and so had emptied any bucket.
	lead milestone

	// fates has the packets that are settled, in the order in which they left. overtaken means that one came after a later one.
	fates     []testFate
	overtaken bool
}

// newLongTest returns a long test that is to prove some rate.
func newLongTest(rate float64) test {
	t := test{long: true, burst: longTestBurst, pace: max(longGain*min(rate, fastestTest), leastLongPace)}
	t.size = t.burst + int(t.pace*(testTime-t.due(t.burst)).Seconds())
	return t
}

// longTestSize returns the bytes of that test.
func longTestSize(rate float64) int { return newLongTest(rate).size }

// mayTestWith reports whether a piece of so many wire bytes may be the test's next packet.
// Otherwise that is padding, which is acknowledged at once.
func (e *End) mayTestWith(wire int) bool {
	switch t := &e.test; {
	case t.size <= briefRun:
		return false // one acknowledgement could cover so few pieces, and time nothing
	case t.long:
		return true
	case t.sent == 0 || t.sent+maxWire >= t.size:
		return false // so could one that covers the last pieces together with later packets
	}
	// The first test sets the rate, and pieces that a narrow path drops would lower that.
	return e.way.tested || wire <= testPadding+usualOverhead
}

// due returns how long after the test began so many of its bytes are to have left.
func (t *test) due(bytes int) time.Duration {
	burst := min(bytes, t.burst)
	return airtime(burst, t.pace+fastestTest) + airtime(bytes-burst, t.pace)
}

// nextAt returns when the test's next packet is due. One that is late does not put off the others.
func (t *test) nextAt() time.Duration {
	if t.sent >= t.size {
		return Never
	}
	return t.began + t.due(t.sent)
}

// giveUpIfLate makes a long test's next packet its last, if the host has stood still for as long as a test takes.
// The rest would leave at once, and show no rate, but the link has had time to make room for it, and the share would pay.
func (t *test) giveUpIfLate(now time.Duration) {
	if t.long && now-t.nextAt() > testTime {
		t.size = t.sent + 1
	}
}

// IsSendingTest reports whether a test's packets are leaving.
func (s *Site) IsSendingTest() bool { return s.up.tester != nil && s.up.tester.test.nextAt() != Never }

// shortTestSize returns the bytes of a short test, on a link that has some rate and no bucket.
func shortTestSize(rate float64) int { return max(int(shortTest.Seconds()*rate), 2*maxWire) }

// holdsUp reports whether the rate is so low that questions wait for this link, or leave it out.
func (w *way) holdsUp() bool { return w.rate < min(w.usual, keptUp*slowestRate) || w.slowed() }

// isInDoubt reports whether the way counts as slowed, or a test's result holds questions up, though short tests have yet to confirm that.
func (w *way) isInDoubt() bool { return w.doubts > 0 && (w.slowed() || w.before == 0 && w.holdsUp()) }

// planShortTest says when the rate is to be tested again, if it is less than usual or the usual one is to be checked.
func (w *way) planShortTest(now time.Duration) {
	switch {
	case w.rate >= w.usual && w.checkSize > 0:
		w.shortTestAt = now + retryAfter
	case w.rate >= w.usual:
		w.shortTestAt = Never
	case w.isInDoubt():
		w.shortTestAt = now + min(max(promptWait, (now-w.fallsSince)/waitPart), leastWait)
	case w.holdsUp():
		w.shortTestAt = now + min(max(leastWait, (now-w.fallsSince)/waitPart), mostWait)
	case now == w.fallsSince && (w.before == 0 || w.rate < w.usual/2):
		// A low result, or one deep fall, is more often the doing of a host that stalled.
		w.shortTestAt = now + leastWait
	default:
		w.shortTestAt = now + max(ShareWindow, now-w.fallsSince)
	}
}

// planLongTest has a long test made at some time, if the link may be much faster than its usual rate.
func (w *way) planLongTest(at time.Duration) {
	w.longTestAt, w.owed = Never, false
	if w.roster >= leastGain*w.usual {
		w.longTestAt = at
	}
}

// planFirstTest has a new way tested at some time: with a long test if it may be faster than is assumed, or else a short one.
// A usual rate that is remembered from before a restart stands for the first test.
func (w *way) planFirstTest(now, at time.Duration, remembered float64) {
	if remembered > 0 {
		w.measured(now, remembered)
		// It may be an assumed rate, which has no headroom, and so must not be rounded up to the roster's.
		w.correct(min(w.rate, remembered), min(w.usual, remembered))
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

// payForUnanswered pays for a long test whose coordinator has gone, since others go on using the link.
// The next one waits for a window, and then for room.
func (w *way) payForUnanswered(now time.Duration) {
	t := w.orphan
	if e := w.tester; e != nil && len(w.ends) > 1 && now-max(e.test.began, e.lastAnswered) > e.test.rtt+unansweredAfter {
		t = &e.test
	}
	w.orphan = nil
	if t == nil || !t.long || t.paid > 0 || now-t.began > ShareWindow {
		return
	}
	t.paid = min(t.sent, max(t.arrived, w.longTestCost()))
	w.charge(now, t.paid)
	w.longTestAt, w.owed = max(w.longTestAt, now+ShareWindow), !w.tested
}

// startTest begins a test if one is due. All but the first on an unused link wait for room in the share.
func (e *End) startTest(now time.Duration) {
	w := e.way
	w.payForUnanswered(now)
	if now < min(w.shortTestAt, w.longTestAt) || w.tester != nil || e.congested {
		return
	}
	var t test
	switch {
	case now >= w.longTestAt && e.mayTestLong(now) && e.affordsLongTest(now):
		t = newLongTest(w.roster)
	case now < w.shortTestAt:
		return
	case !w.tested:
		t.size, t.pace = int(testTime.Seconds()*w.usual), w.usual
	case w.rate >= w.usual && w.checkSize > 0:
		if e.spareAfterLongTest(now) < 0 && now < w.shortTestAt+checkWait {
			return
		}
		t.check, t.size, t.pace = true, w.checkSize, shortGain*w.usual
	case e.wasMisled():
		w.distrustShortTests(now)
		return
	case w.isFull(now) && now < w.shortTestAt+roomWait && !w.isInDoubt(): // at a few Kb/s, signals may take all the room for good
		return
	default:
		t.size, t.pace = shortTestSize(w.rate), min(shortGain*w.rate, w.usual, fastestTest)
	}
	if most := max(int(testPart*e.share*w.roster*ShareWindow.Seconds()), 2*maxWire); t.size > most {
		t.size, t.cut = most, true
	}
	t.began, t.rtt = now, e.path.rtt()
	if t.check {
		t.rtt = min(t.rtt, e.path.usual.get()) // one that a stall has lengthened would make the check seem quick
	}
	w.wanted = w.wanted && !t.long
	w.tester, e.test = e, t
	w.pacer.spend(now, t.size, float64(t.size)/t.due(t.size).Seconds())
}

// endTest takes the rate that a test has shown, and pays for the test.
func (e *End) endTest(now time.Duration) {
	w, t, shown, first := e.way, e.test, e.test.shown(), !e.way.tested
	again := false
	// A test that could not outlast a bucket leaves the roster's word, unless the link has fallen behind.
	if t.long && t.cut && t.lag.bytes == 0 && t.sent-t.arrived <= t.sent/fewLost {
		shown = w.roster
	}
	switch {
	case t.long && shown == 0 && !first:
		// A test that a fault has spoilt takes nothing from what an earlier one has shown.
	case t.long || first:
		w.measured(now, shown)
		w.wanted = w.wanted || !t.long
	case t.passed():
		again = w.regain(t.pace)
	default:
		w.doubts = max(w.doubts-1, 0)
	}
	// Few losses were by chance, and say how much parity the link needs. More were the test's own doing.
	if lost := t.sent - t.arrived; lost < t.sent/fewLost {
		e.path.count(t.sent/testPadding, lost/testPadding)
	}
	carried := t.carried(now, w.usual)
	w.charge(now, max(carried-t.paid, 0))
	w.tester, e.test, e.lag = nil, test{}, lag{}
	switch {
	case t.long && shown == 0:
		w.planLongTest(now + max(retryAfter, now-w.rosterAt))
		w.wanted, w.owed = true, first && w.longTestAt != Never && carried < largestBucket/8
	case t.long:
		w.planLongTest(now + max(retestAfter, now-w.rosterAt))
		size := (t.hidden(w.usual)+carried-t.arrived)*3/2 + shortTestSize(w.usual)
		w.checkSize = size * bit(first && w.roster >= shortGain*w.usual && airtime(size, w.usual) <= longestCheck)
	case t.check:
		w.checkSize = 0
		if t.passed() && t.outran(w.usual) {
			w.longTestAt, w.owed = now+ShareWindow, true
		}
	}
	w.planShortTest(now)
	if again {
		w.shortTestAt = now
	}
}

// regain takes the pace of a short test that has passed, and reports whether the link may have more.
func (w *way) regain(pace float64) (more bool) {
	if pace > w.rate {
		w.regained = pace
	}
	if pace >= min(w.usual, fastestTest) {
		w.correct(w.usual, w.usual)
		return false
	}
	before := w.before
	w.correct(pace, w.usual)
	w.before = before
	return true
}

// wasMisled reports whether a branch's way has fallen well below what short tests had just shown, as it does if
// they fit in its bucket. That is judged when the next is due, since a fall may be taken back until then.
func (e *End) wasMisled() bool {
	_, atBranch := e.role.(*Server)
	return atBranch && leastGain*e.way.rate < e.way.regained && e.way.usual > slowestRate
}

// distrustShortTests makes the present rate the usual one. Only a long test raises that, and it empties any bucket.
func (w *way) distrustShortTests(now time.Duration) {
	w.usual = max(w.rate, slowestRate)
	w.before, w.regained, w.checkSize, w.rosterAt = 0, 0, 0, now
	w.planLongTest(now + retryAfter)
	w.owed = w.longTestAt != Never
	w.planShortTest(now)
}

// measured makes a test's result the usual rate. A result near the roster's rate, or a little above slowestRate, is rounded to that.
// A result below the assumed rate lowers only the present rate, so that short tests go on looking for more. A result of 0 changes nothing.
func (w *way) measured(now time.Duration, shown float64) {
	usual := shown
	switch {
	case shown >= min(nearRoster*w.roster, keptUp*fastestTest):
		usual = w.roster
	case shown < leastGain*slowestRate:
		usual = max(min(shown, slowestRate), min(w.roster, slowestRate))
	}
	rate := usual
	if shown > 0 && shown < keptUp*min(usual, slowestRate) {
		rate = max(shown, minRate)
	}
	w.correct(rate, usual)
	w.tested, w.fallsSince, w.doubts, w.regained = true, now, promptTests, 0
}
