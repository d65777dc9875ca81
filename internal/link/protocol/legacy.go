package protocol

import (
	"cmp"
	"math"
	"time"
)

// A new process must dial before a coordinator can tell it what its link has carried, and each coordinator knows only its own part.
// So each process leaves a Legacy for the next. That waits until its handshakes fit, and its connections' accounts start from the legacy.
const (
	// Earlier processes may have sent restartPart of an allowance in dials.
	restartPart = 0.2
	// A dial that a crash cuts short draws up to cutShortDraws times its bytes down the link, since the coordinator repeats its answer.
	cutShortDraws = 4
	// Handshakes that share a long, slow link take up to longHandshake each.
	longHandshake = 16 << 10
	// unnoted is how much of an allowance may have gone since the legacy was made: a second of the link, at the usual share.
	unnoted = 0.1
)

// A Legacy is what a branch's link has lately carried. It has a fixed size.
type Legacy struct {
	// Allowance is the link's, in bytes, or 0 if no coordinator has given the terms.
	Allowance uint32
	// These have the wire bytes of each second of the last window, the present one first. Up includes Dials.
	// Down includes what the coordinators would go on sending if the process died now.
	Up, Dials, Down [slots]uint32
}

// Busy reports whether so much has been carried that a restart may soon have to wait.
func (l Legacy) Busy() bool { return max(sum(l.Up), sum(l.Down)) > restartPart*l.allowance() }

func sum(seconds [slots]uint32) (all float64) {
	for _, bytes := range seconds {
		all += float64(bytes)
	}
	return all
}

func (l Legacy) allowance() float64 {
	return cmp.Or(float64(l.Allowance), assumedShare*slowestRate*ShareWindow.Seconds())
}

func (l *ledger) seconds(now time.Duration) (bytes [slots]uint32) {
	l.at(now)
	for i, second := range l.slots {
		bytes[i] = uint32(min(second.spent+second.lost, math.MaxUint32))
	}
	return bytes
}

// atLeast returns a copy of the ledger in which no second has less than it has in recalled. Coordinators may have told of the same bytes, so they are not added.
func (l ledger) atLeast(now time.Duration, recalled ledger) *ledger {
	l.at(now)
	recalled.at(now)
	for i, second := range recalled.slots {
		l.slots[i].spent = max(l.slots[i].spent, second.spent-l.slots[i].lost)
	}
	return &l
}

// Legacy returns what the next process is to recall.
func (s *Site) Legacy(now time.Duration) Legacy {
	down := s.down.atLeast(now, s.recalledDown)
	for i, bytes := range s.drawn.seconds(now) {
		down.slots[i].lost += float64(bytes)
	}
	unfinished := max(s.dialling(now)-float64(len(s.up.ends)*HandshakeBytes), 0)
	down.slots[0].lost += cutShortDraws*unfinished + min(s.afterDeath(), sum(s.down.seconds(now)))
	l, rate := Legacy{s.recalledAllowance, s.up.ledger.atLeast(now, s.recalledUp).seconds(now), s.dials.seconds(now), down.seconds(now)}, s.up.roster
	if s.up.tested {
		rate = s.up.usual
	}
	if rate > 0 {
		l.Allowance = uint32(min(s.share*rate*ShareWindow.Seconds(), math.MaxUint32))
	}
	return l
}

// afterDeath returns how many bytes busy coordinators send to a process that has died: all that they may have in flight, and then probes.
func (s *Site) afterDeath() (bytes float64) {
	const probes = maxWire + (allProbes+int(IdleTimeout/unhurriedProbeEvery))*smallWire
	for _, e := range s.up.ends {
		bytes += e.window(e.part*e.peerRate) + float64(probes)
	}
	return bytes
}

// Recall takes what an earlier process left some whole seconds ago. It returns how long the dials to so many coordinators must wait, which is at most a window.
func (s *Site) Recall(now, ago time.Duration, l Legacy, coordinators int) time.Duration {
	s.recalledAllowance = l.Allowance
	if ago < 0 || ago >= ShareWindow {
		return 0
	}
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
