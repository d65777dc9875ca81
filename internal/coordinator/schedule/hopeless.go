package schedule

import (
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
)

// A question that cannot end in its time should say so at once, and not after filling its links for a minute.
// A plan's estimate cannot decide that: ten thousand leaders may turn out to be ten. But a reply's first piece tells its size,
// and a link is held to a known rate. So a branch is listed as over budget as soon as its reply shows that there is no time for it.
const (
	// With headers, parity and the room that is kept for others, a long reply takes at least wireFactor times as long as its bytes would take of the share.
	wireFactor = 1.2
	// With a wait it goes in the background, and takes about three times as long. A wait that is too long costs nothing, so twice that is named.
	waitFactor = 6
	// The sizes of a round's replies are looked at once in sizeEvery for each open call. That takes a five-hundredth of the time.
	sizeEvery = 500 * time.Microsecond
)

// dropHopeless ends the calls whose replies are too long for a question that has no wait, and notes the wait that would do.
func (s *Scheduler) dropHopeless(now time.Time, r *round) {
	j := r.job
	if !r.namesWaits() || !j.waitUntil.IsZero() {
		return
	}
	// To look at every call of a large fleet is dear, and a job is seldom long.
	if now.Sub(later(r.start, r.sized)).Abs() < time.Duration(r.open)*sizeEvery {
		return
	}
	r.sized = now
	last := j.lastMoment()
	for member, c := range r.openCalls {
		needs, long := s.isLong(c)
		// Once the question must be asked again, no long reply is worth its link.
		if !long || j.needed == 0 && c.sent.Add(seconds(wireFactor*needs.Seconds())).Before(last) {
			continue
		}
		j.needed = max(j.needed, waitFor((c.sent.Sub(j.start) + needs).Seconds()))
		s.settle(now, r, member, overBudget)
		s.cancel(c)
	}
}

// namesWaits reports whether a reply that is too long for the round makes its branch over budget. In a trial the plan decides that.
func (r *round) namesWaits() bool {
	return !r.job.isUpkeep() && r.job.priority != Exempt && !r.trial
}

// isLong reports whether the reply to a call, which may be nil, takes a whole budget of a sound link, and how long it takes.
// A short reply that is late was held up by others, and a wait is no cure for that.
func (s *Scheduler) isLong(c *Call) (needs time.Duration, _ bool) {
	if c == nil || len(c.parts) > 1 || c.branch.Slowed {
		return 0, false
	}
	needs = s.needs(c)
	return needs, needs >= defaultBudget
}

// isCutOff reports whether a round has run out of time while the reply to a call, which may be nil, is coming at its link's pace.
// A list in pages names its own wait, and a question in haste has asked for no more time.
func (s *Scheduler) isCutOff(now time.Time, r *round, c *Call) bool {
	return c != nil && c.paged == 0 && r.namesWaits() && r.job.haste() == 0 && !now.Before(r.deadline) && s.isOnSchedule(now, c)
}

// waitFor returns the wait to name for replies that take so many seconds of their links' share.
// It is over an hour, which is the longest that can be asked for, only if an hour would not do.
func waitFor(seconds float64) float64 {
	return min(waitFactor*seconds, max(time.Hour.Seconds(), waitFactor/2*seconds))
}

// waitForPlan is waitFor a budget that a plan has asked for. A plan knows nothing of the background.
func waitForPlan(budget float64) float64 { return max(budget, waitFor(budget/plan.NeededMargin)) }

// needs returns how long a call's whole reply takes of its link's share, or 0 if that has not shown yet.
// Ids are hashes, so the first page of a list of everything tells the size of it all.
func (s *Scheduler) needs(c *Call) time.Duration {
	if c.listed > 0 && c.parts[0].read.ListsAll() {
		return seconds(min(linkSeconds(s.usualLink(c.branch), 0, float64(c.paged)/c.listed), 1000*time.Hour.Seconds()))
	}
	return s.config.Progress(c).Needs
}

// noteUnfinished notes the wait that would do for a call that is given up as over budget, or while its pages are still coming.
func (s *Scheduler) noteUnfinished(now time.Time, j *job, c *Call, absence *Absence) {
	if absence == overBudget || c.paged > 0 && (c.paused || !s.isSilent(now, c)) {
		takes := max(now.Sub(j.start), c.sent.Sub(j.start)+s.needs(c))
		j.needed = max(j.needed, waitFor(takes.Seconds()))
	}
}

// isOnSchedule reports whether a long reply has begun to come, and has not yet had twice the time that its size calls for.
// For one with pages, that is the size of those that have come.
func (s *Scheduler) isOnSchedule(now time.Time, c *Call) bool {
	needs := s.config.Progress(c).Needs.Seconds()
	if c.paged > 0 {
		needs = linkSeconds(s.usualLink(c.branch), 0, float64(c.paged))
	}
	return !c.branch.Slowed && now.Sub(c.sent).Seconds() < 2*wireFactor*needs
}
