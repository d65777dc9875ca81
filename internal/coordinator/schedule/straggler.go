package schedule

import "time"

// An answer that is incomplete anyway does not wait long for its last few branches. It goes
// without any that shows trouble now or has lately shown it again and again (blame.go). It also goes
// without one in a thousand of the others, once they are a grace behind all the rest, since some
// faults give no evidence for seconds: a disk that hangs, or losses on a link that is full.
const (
	// An incomplete answer may lack one healthy branch in expendable.
	expendable = 1000
	// A link is delayed if its round trip is longDelay seconds over the usual one. That rises by
	// tripDrift with each look at the fleet, so a lasting change becomes usual.
	longDelay, tripDrift = 0.75, 0.001
	// A link's rate has fallen if it is under half of the usual one, which sinks by rateDrift with each look.
	rateDrift = 0.995
	// A branch that is not suspect is left out only in a lapse, or while its rate has fallen. A lapse
	// lasts as long as it takes to show that a branch is overworked, and begins at most once in lapseEvery.
	lapseTime, lapseEvery = mostWork, time.Minute
	// The reply of a suspect, or of one that still owes the reply for which it lapsed, is due
	// suspectMargin after its usual round trip.
	suspectMargin = 100 * time.Millisecond
	// A healthy link may lose up to longestBurst packets in a row.
	longestBurst = 8
)

// A pace is how well a branch has kept up.
type pace struct {
	// usualTrip is about the shortest round trip that its connections have lately had, in seconds.
	usualTrip float64
	// keptUp means that it has answered a call without lag. Only then is lag evidence against it.
	keptUp bool
	// laggingSince is when it began to lag on every call, or zero.
	laggingSince time.Time
	// usualRate is about the highest rate that its slower way has lately had, since its link was tested.
	usualRate float64
	// lapsed is when its last lapse began.
	lapsed time.Time
}

// mayGoWithout reports whether a round that need not be whole may end without some calls, whose
// branches are neither silent nor failing. If so, unproven has the branches that may well be healthy.
func (s *Scheduler) mayGoWithout(now time.Time, r *round, calls []*Call) (_ bool, unproven []*branch) {
	lastFew, lagging, blameless := r.among/stragglers, 0, 0
	for _, c := range calls {
		b := c.branch
		keepsFailing := b.keepsFailing(now)
		switch {
		case b.isDelayed():
			continue
		case s.isPastRepair(now, c):
			keepsFailing = keepsFailing || s.config.Progress(c).Unanswered > longestBurst
		case b.isSuspect(now) && s.lagOf(now, c) >= leastGrace:
			if !keepsFailing {
				lagging++
			}
		case lastFew == 0 || !s.hasHadItsTime(now, r, c):
			r.waitedFor = b
			return false, nil
		case keepsFailing:
			lastFew--
		default:
			lastFew, blameless = lastFew-1, blameless+1
		}
		if !keepsFailing {
			r.waitedFor, unproven = b, append(unproven, b)
		}
	}
	if r.job.isUnwanted() {
		return true, nil
	}
	// Chance gives a healthy link some evidence too, so those that have only a little use up what can be spared.
	return lagging <= 1+r.among/expendable && (blameless == 0 || len(unproven) <= s.spareBranches(now, r.job)), unproven
}

// hasHadItsTime reports whether one of a round's last few calls has been waited for long enough.
func (s *Scheduler) hasHadItsTime(now time.Time, r *round, c *Call) bool {
	b := c.branch
	sinceLapse := now.Sub(b.pace.lapsed).Abs()
	switch {
	case r.job.isUnwanted():
		return s.lagOf(now, c) >= leastGrace || r.job.warms && now.Sub(r.heard) > lenderPatience
	case b.isSuspect(now), sinceLapse < lapseTime && b.lingering != nil:
		// One that was late in the first round gets no new time for the second.
		sent := c.sent
		if r.carried {
			sent = earlier(sent, r.start)
		}
		return now.Sub(later(sent, s.resumed)) > seconds(b.pace.usualTrip)+suspectMargin
	case sinceLapse < lapseTime, sinceLapse >= lapseEvery, b.hasFallen():
		return !now.Before(later(s.graceEnd(r), r.answered.Add(leastGrace)))
	}
	return false
}

// spareBranches returns how many more healthy branches the job's answer may lack. A few of those
// that have answered may not be healthy, and do not count. Nor does one that an earlier round left
// out, and that has since proved to be failing.
func (s *Scheduler) spareBranches(now time.Time, j *job) int {
	present := len(j.members) - j.missing
	spare := (present - present/stragglers) / expendable
	for _, b := range j.unproven {
		if b.Absence == nil && !b.keepsFailing(now) && !b.isDelayed() && !s.hasStalled(now, b) {
			spare--
		}
	}
	return max(0, spare)
}

// noteUnproven notes that the job goes without some branches that may well be healthy.
func (j *job) noteUnproven(now time.Time, branches []*branch) {
	j.unproven = append(j.unproven, branches...)
	for _, b := range branches {
		if now.Sub(b.pace.lapsed).Abs() >= lapseEvery {
			b.pace.lapsed = now
		}
	}
}

// lagOf returns a call's lag. If the coordinator has stood still, it counts from when that ran again.
func (s *Scheduler) lagOf(now time.Time, c *Call) time.Duration {
	return min(s.config.Progress(c).Lag, now.Sub(s.resumed))
}

// hasFallen reports whether the branch's link has lost over half of its rate. It then soon waits for
// its share, which is no lag, so no other evidence may ever come.
func (b *branch) hasFallen() bool { return min(b.Link.Up, b.Link.Down) < b.pace.usualRate/2 }

// isDelayed reports whether the branch's round trip has grown far too long. A link says that it has
// slowed only while it has nothing of ours to blame.
func (b *branch) isDelayed() bool { return b.Link.RTT > b.pace.usualTrip+longDelay }
