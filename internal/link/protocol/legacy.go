package protocol

import (
	"cmp"
	"math"
	"time"
)

// A new process must dial before a coordinator can tell it what its link has carried. So each leaves a Legacy for the next, which waits until its handshakes fit.
const (
	// Earlier processes may have sent restartPart of an allowance in dials. A dial that a crash cuts short draws three times its bytes down the link.
	restartPart = 0.2
	// Handshakes that share a long, slow link take up to longHandshake each.
	longHandshake = 16 << 10
	// unnoted is how much of an allowance may have gone since the legacy was made: a second of the link, at the usual share.
	unnoted = 0.1
)

// A Legacy is what a branch's link has lately carried. It has a fixed size.
type Legacy struct {
	// Allowance is the link's, in bytes, or 0 if no coordinator has given the terms.
	Allowance uint32
	// These have the wire bytes of each second of the last window, the present one first. Carried is of the fuller way.
	Carried, Dials [slots]uint32
}

// Busy reports whether so much has been carried that a restart may soon have to wait.
func (l Legacy) Busy() bool { return sum(l.Carried) > restartPart*l.allowance() }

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

// Legacy returns what the next process is to recall.
func (s *Site) Legacy(now time.Duration) Legacy {
	l, rate := Legacy{s.recalledAllowance, s.up.ledger.seconds(now), s.dials.seconds(now)}, s.up.roster
	if down := s.down.seconds(now); sum(down) > sum(l.Carried) {
		l.Carried = down
	}
	for i, bytes := range s.recalled.seconds(now) {
		l.Carried[i] = max(l.Carried[i], bytes) // coordinators may have told of the same bytes
	}
	if s.up.tested {
		rate = s.up.usual
	}
	if rate > 0 {
		l.Allowance = uint32(min(s.share*rate*ShareWindow.Seconds(), math.MaxUint32))
	}
	return l
}

// Recall takes what an earlier process left some time ago. It returns how long the dials to so many coordinators must wait, which is at most a window.
func (s *Site) Recall(now, ago time.Duration, l Legacy, coordinators int) time.Duration {
	s.recalledAllowance = l.Allowance
	if ago < 0 || ago >= ShareWindow {
		return 0
	}
	dialsLeft := max(restartPart*l.allowance(), leastDials)
	left := max((1-unnoted)*l.allowance()-float64(coordinators*longHandshake), dialsLeft)
	s.dials.at(now)
	s.recalled.at(now)
	age := int(ago.Round(time.Second) / time.Second)
	for i := age; i < slots; i++ {
		s.dials.slots[i].lost, s.recalled.slots[i].spent = float64(l.Dials[i-age]), float64(l.Carried[i-age])
		left, dialsLeft = left-float64(l.Carried[i-age]), dialsLeft-float64(l.Dials[i-age])
		if min(left, dialsLeft) < 0 {
			s.firstDialAt = max(s.firstDialAt, now+ShareWindow-time.Duration(i)*time.Second)
		}
	}
	return max(s.firstDialAt-now, 0)
}
