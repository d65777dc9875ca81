package protocol

import (
	"cmp"
	"math"
	"time"
)

// A new process must dial before a coordinator can tell it what its link has carried, and each coordinator knows only its own part.
// So each process leaves a note of its RecentTraffic for the next. That waits until its handshakes fit, and its connections' accounts start from the note.
const (
	// Earlier processes may have sent restartPart of an allowance in dials.
	restartPart = 0.2
	// A dial that a crash cuts short draws up to cutShortDraws times its bytes down the link, since the coordinator repeats its answer.
	cutShortDraws = 4
	// Handshakes that share a long, slow link take up to longHandshake each.
	longHandshake = 16 << 10
	// unnoted is how much of an allowance may have gone since the note was made: a second of the link, at the usual share.
	unnoted = 0.1
	// A link that was full rests for shortRest before its one early handshake, so that each window releases some of its reserve.
	shortRest = 1500 * time.Millisecond
)

// RecentTraffic is what a branch's link has lately carried. It has a fixed size.
type RecentTraffic struct {
	// Allowance is the link's, in bytes, or 0 if no coordinator has given the terms.
	Allowance uint32
	// These have the wire bytes of each second of the last window, the present one first. Up includes Dials.
	// Down includes what the coordinators would go on sending if the process died now.
	Up, Dials, Down [slots]uint32
	Tested          TestResult
}

// A TestResult is the usual rate that a test has shown under some rate in the roster, in bytes a second. It is zero before the test, and after a fall.
type TestResult struct{ Usual, Roster uint32 }

func whole(bytes float64) uint32 { return uint32(min(bytes, math.MaxUint32)) }

// Busy reports whether so much has been carried that a restart may soon have to wait.
func (l RecentTraffic) Busy() bool { return max(sum(l.Up), sum(l.Down)) > restartPart*l.allowance() }

func sum(seconds [slots]uint32) (all float64) {
	for _, bytes := range seconds {
		all += float64(bytes)
	}
	return all
}

func (l RecentTraffic) allowance() float64 {
	return cmp.Or(float64(l.Allowance), assumedShare*slowestRate*ShareWindow.Seconds())
}

func (l *odometer) seconds(now time.Duration) (bytes [slots]uint32) {
	l.at(now)
	for i, second := range l.slots {
		bytes[i] = whole(second.spent + second.lost)
	}
	return bytes
}

// atLeast returns a copy of the odometer in which no second has less than it has in recalled. Coordinators may have told of the same bytes, so they are not added.
func (l odometer) atLeast(now time.Duration, recalled odometer) *odometer {
	l.at(now)
	recalled.at(now)
	for i, second := range recalled.slots {
		l.slots[i].spent = max(l.slots[i].spent, second.spent-l.slots[i].lost)
	}
	return &l
}

// RecentTraffic returns what the next process is to recall.
func (s *Site) RecentTraffic(now time.Duration) RecentTraffic {
	down := s.down.atLeast(now, s.recalledDown)
	for i, bytes := range s.drawn.seconds(now) {
		down.slots[i].lost += float64(bytes)
	}
	unfinished := max(s.dialling(now)-float64(len(s.up.ends)*HandshakeBytes), 0)
	down.slots[0].lost += cutShortDraws*unfinished + min(s.afterDeath(), sum(s.down.seconds(now)))
	up := s.up.odometer.atLeast(now, s.recalledUp)
	// A test is paid for when it ends, which this process may not live to see.
	if e := s.up.tester; e != nil && e.test.paid == 0 {
		up.slots[0].lost += float64(min(e.test.size, s.up.longTestCost()))
	}
	l := RecentTraffic{s.recalledAllowance, up.seconds(now), s.dials.seconds(now), down.seconds(now), s.recalledTest}
	if s.up.roster > 0 {
		// The roster may be wrong, so an untested link's usual rate is the assumed one.
		l.Allowance, l.Tested = whole(s.share*s.up.usual*ShareWindow.Seconds()), TestResult{}
	}
	if s.up.tested && s.up.rate >= s.up.usual {
		l.Tested = TestResult{whole(s.up.usual), whole(s.up.roster)}
	}
	return l
}

// TestIsNear reports whether a long test is under way or about to be. The next process then needs a note, or it would make another at once.
func (s *Site) TestIsNear(now time.Duration) bool {
	return s.up.roster > 0 && now+time.Second >= s.up.longTestAt
}

// planFirstTest takes the first beat. Its coordinator may have restarted too, so the note counts as that one's linkPast does:
// a rate that it has stands for the test, and its traffic puts the test off.
func (s *Site) planFirstTest(now time.Duration, b beat) {
	if b.usual == 0 && s.recalledTest.Roster == whole(b.roster) {
		b.usual = float64(s.recalledTest.Usual)
	}
	busy := total(s.recalledUp.spent(now)) > 0
	if busy {
		b.testAfter = max(b.testAfter, ShareWindow)
	}
	s.up.planFirstTest(now, now+b.testAfter, b.usual)
	s.up.owed = (b.before != nil || busy) && !s.up.tested
}

// afterDeath returns how many bytes busy coordinators send to a process that has died: all that they may have in flight, and then probes.
func (s *Site) afterDeath() (bytes float64) {
	const probes = maxWire + (allProbes+int(IdleTimeout/unhurriedProbeEvery))*smallWire
	for _, e := range s.up.ends {
		bytes += e.window(e.part*e.peerRate) + float64(probes)
	}
	return bytes
}

// Recall takes what an earlier process left some whole seconds ago. It returns how long the dials to so many coordinators must wait, which is at most a window. One handshake waits only shortRest.
func (s *Site) Recall(now, ago time.Duration, l RecentTraffic, coordinators int) time.Duration {
	s.recalledAllowance, s.recalledTest = l.Allowance, l.Tested
	if ago < 0 || ago >= ShareWindow {
		return 0
	}
	s.earlyDialAt = now + shortRest
	dialsLeft := max(restartPart*l.allowance(), leastDials)
	upLeft := max((1-unnoted)*l.allowance()-float64(coordinators*longHandshake), dialsLeft)
	downLeft := max(upLeft-float64(coordinators*briefRun), dialsLeft) // each sends so much before it is told its part
	s.dials.at(now)
	s.recalledUp.at(now)
	s.recalledDown.at(now)
	age := int(ago / time.Second)
	for i := age; i < slots; i++ {
		up, dials, down := float64(l.Up[i-age]), float64(l.Dials[i-age]), float64(l.Down[i-age])
		s.recalledUp.slots[i].spent, s.dials.slots[i].spent, s.recalledDown.slots[i].spent = up, dials, down
		upLeft, dialsLeft, downLeft = upLeft-up, dialsLeft-dials, downLeft-down
		if min(upLeft, dialsLeft, downLeft) < 0 {
			s.firstDialAt = max(s.firstDialAt, min(s.dials.end-time.Duration(i)*time.Second, now)+ShareWindow)
		}
	}
	return max(s.firstDialAt-now, 0)
}
