package schedule

import "time"

// An answer that is incomplete anyway does not wait long for its last few branches, since a link that has just slowed still
// gives signs of life. A call's lag tells that one from a healthy link: it is the time that neither our own traffic, nor the share,
// nor the branch's work explains. A healthy link can lag too, so only a branch that has mostly been in time is left out for it.
// One that always lags is waited for, unless there has lately been evidence against it. Most faults show only now and then.
const (
	// An incomplete answer may lack one healthy branch in expendable.
	expendable = 1000
	// A link is delayed if its round trip is longDelay seconds over the usual one. That rises by tripDrift with each look at the fleet, so a lasting change becomes usual.
	longDelay, tripDrift = 0.75, 0.001
	// A branch may be left out for its lag once at first, and once more for each answersPerLapse of its answers. Up to mostLapses can be saved up.
	answersPerLapse, mostLapses = 12, 20
	// A lapse lasts until the branch is in time again, but for at most longestLapse. So a rush does not use them all up.
	longestLapse = 2 * time.Second
	// For recoveryTime after there was evidence against it, a branch may owe whole reports. It gets only a grace beyond the others to send them.
	recoveryTime = 20 * time.Second
	// An expendable branch may work on a call for usualWork.
	usualWork = 1500 * time.Millisecond
)

// A pace is how well a branch has kept up.
type pace struct {
	// usualTrip is about the shortest round trip that its connections have lately had, in seconds.
	usualTrip float64
	// answers counts those that it has given in time, less answersPerLapse for each lapse.
	answers   int
	hasLapsed bool
	// lapsed is when its present lapse began, or zero.
	lapsed time.Time
}

// mayGoWithout reports whether a round that need not be whole may end without some calls, against which there is no firm evidence.
// If so, lapsed has the branches which only their lag lets a question leave out.
func (s *Scheduler) mayGoWithout(now time.Time, r *round, calls []*Call) (_ bool, lapsed []*branch) {
	var lagging []*Call
	for _, c := range calls {
		switch {
		case c.branch.isDelayed() || s.isPastRepair(now, c):
		case c.branch.isSuspect(now) && s.lagOf(now, c, 0) >= leastGrace:
		default:
			lagging = append(lagging, c)
		}
		if len(lagging) > r.asked/stragglers {
			return false, nil
		}
	}
	hurried, recovering := 0, 0
	for _, c := range lagging {
		b := c.branch
		r.waitedFor = b
		switch {
		case r.job.isUnwanted():
			if s.lagOf(now, c, 0) < leastGrace {
				return false, nil
			}
			continue
		case now.Sub(b.blame.last).Abs() < recoveryTime && !now.Before(s.graceEnd(r)) && now.Sub(c.sent) > leastGrace+seconds(b.pace.usualTrip):
			recovering++
			continue
		case b.pace.isSpared(now) || s.lagOf(now, c, usualWork) < leastGrace:
			return false, nil
		case s.lagOf(now, c, defaultBudget) < leastGrace+seconds(b.Link.RTT):
			// It may be busy, or have lost a single packet.
			hurried++
		}
		lapsed = append(lapsed, b)
	}
	// Faults begin one at a time. If more branches lag at once, the cause is seldom theirs.
	return hurried <= r.asked/expendable && len(lapsed)+recovering <= 1+r.asked/expendable, lapsed
}

// lagOf returns a call's lag, with any work beyond what is allowed. If the coordinator has stood still, it counts from when that ran again.
func (s *Scheduler) lagOf(now time.Time, c *Call, work time.Duration) time.Duration {
	p := s.config.Progress(c)
	return min(p.Lag+max(0, p.Work-work), now.Sub(s.resumed))
}

// isDelayed reports whether the branch's round trip has grown far too long. A link says that it has slowed only while it has nothing of ours to blame.
func (b *branch) isDelayed() bool { return b.Link.RTT > b.pace.usualTrip+longDelay }

func (p *pace) isLapsed(now time.Time) bool { return now.Sub(p.lapsed).Abs() < longestLapse }

// isSpared reports whether the branch has been left out for its lag too often.
func (p *pace) isSpared(now time.Time) bool { return p.answers < 0 && !p.isLapsed(now) }

// noteAnswer counts a reply that came in time. Those to upkeep are mostly too short to show much, so they count only until the first lapse.
func (p *pace) noteAnswer(upkeep bool) {
	if upkeep && p.hasLapsed {
		return
	}
	p.answers, p.lapsed = min(p.answers+1, mostLapses*answersPerLapse), time.Time{}
}

func (p *pace) noteLeftOut(now time.Time) {
	if p.isLapsed(now) {
		return
	}
	// One that had only just earned a lapse always lags, and has it for a single answer.
	p.answers, p.hasLapsed = p.answers-answersPerLapse, true
	if p.answers >= 0 {
		p.lapsed = now
	}
}
