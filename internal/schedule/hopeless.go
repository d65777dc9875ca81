package schedule

import "time"

// A question that cannot end in its time should say so at once, and not after filling its links for a minute.
// A plan's estimate cannot decide that: ten thousand leaders may turn out to be ten. But a reply's first piece tells its size,
// and a link is held to a known rate. So a branch is listed as over budget as soon as its reply shows that there is no time for it.
const (
	// With headers, parity and the room that is kept for others, a long reply takes at least wireFactor times as long as its bytes would take of the share.
	wireFactor = 1.2
	// With a wait it goes in the background, and takes about three times as long. A wait that is too long costs nothing, so twice that is named.
	waitFactor = 6
)

// dropHopeless ends the calls whose replies are too long for a question that has no wait, and notes the wait that would do.
func (s *Scheduler) dropHopeless(now time.Time, r *round) {
	j := r.job
	if j.isUpkeep() || j.priority > Ordinary || !j.waitUntil.IsZero() || r.trial != nil {
		return
	}
	// To look at every call of a large fleet is dear, and a light job is seldom long.
	if j.isLight() && now.Before(r.due) {
		return
	}
	last := j.lastMoment()
	for member, c := range r.calls {
		if c == nil || len(c.parts) > 1 || c.branch.Slowed {
			continue
		}
		needs := s.config.Progress(c).Needs
		// A short reply that is late was held up by others, and a wait is no cure for that.
		// Once the question must be asked again, no long reply is worth its link.
		if needs < defaultBudget || j.needed == 0 && c.sent.Add(seconds(wireFactor*needs.Seconds())).Before(last) {
			continue
		}
		j.needed = max(j.needed, min(waitFactor*(c.sent.Sub(j.start)+needs), time.Hour).Seconds())
		s.settle(now, r, member, overBudget)
		s.cancel(c)
	}
}

// isOnSchedule reports whether a long reply has begun to come, and has not yet had twice the time that its size calls for.
func (s *Scheduler) isOnSchedule(now time.Time, c *Call) bool {
	return !c.branch.Slowed && now.Sub(c.sent).Seconds() < 2*wireFactor*s.config.Progress(c).Needs.Seconds()
}
