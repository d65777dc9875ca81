package schedule

import (
	"cmp"
	"maps"
	"time"
)

// When the coordinator's own host or line loses packets, some healthy links seem silent or slowed, and a few stay so for a while.
// So evidence that arises while many links are in trouble is doubted. It does not make its branch suspect, and
// a question gives that branch doubtedTime to answer, unless it is one of very few in an answer that is incomplete anyway.
//
// Doubt is dear, since it also covers the branches that really fail meanwhile. So it ends with the trouble if that was a mere stall,
// and it does not cover a branch that stays silent afterwards.
const (
	// Trouble is widespread if one link in widePart has it, and at least wideLinks do. What it has caused shows within aftermath.
	widePart, wideLinks, aftermath = 10, 32, 6 * time.Second
	// Unless it harms one link in harmedPart, and at least wideLinks, it was a mere stall, and leaves nothing behind.
	harmedPart = 50
	// Evidence that lasts for longestDoubt is believed, since many links can really fail at once.
	doubtedTime, longestDoubt = 10 * time.Second, 40 * time.Second
	// The coordinator's losses strike now one link and now another. So an incomplete answer does not wait for one that has lagged on every call for steadyLag.
	steadyLag = 5 * time.Second
	// A branch is suspect for suspectFor after there was evidence against it.
	suspectFor = 2 * time.Minute
	// It keeps failing if evidence has come for over a second, and the last within recoveryTime.
	// For so long after a fault it may owe whole reports.
	recoveryTime = 20 * time.Second
	// Faults begin one at a time. If over two more than a laggardsPart of the fleet begin to lag
	// within suspectFor, the cause is seldom theirs.
	laggardsPart = 200
)

// A blame is what has lately been held against a branch.
type blame struct {
	// It has been suspect since first, and the newest evidence that was believed came at last.
	first, last time.Time
	// doubted is when it was last well during widespread trouble, or zero if it has been well since that.
	doubted time.Time
}

func (b *blame) believe(now time.Time) {
	if now.Sub(b.last).Abs() >= suspectFor {
		b.first = now
	}
	b.last = now
}

func (b *branch) keepsFailing(now time.Time) bool {
	return now.Sub(b.blame.last).Abs() < recoveryTime && b.blame.last.Sub(b.blame.first) > time.Second
}

func (b *branch) isSuspect(now time.Time) bool { return now.Sub(b.blame.last).Abs() < suspectFor }

func (f *fleet) isDoubted(now time.Time, b *branch) bool {
	return now.Sub(b.blame.doubted).Abs() < longestDoubt || f.isInTrouble(now) && f.wasWellBeforeTrouble(now, b)
}

// wasWellBeforeTrouble allows for the first evidence to have come just before the present trouble showed.
func (f *fleet) wasWellBeforeTrouble(now time.Time, b *branch) bool {
	return !b.isSuspect(now) || f.troubledSince.Sub(b.blame.first) < aftermath
}

// isInTrouble holds until the farthest links have had time to answer again.
func (f *fleet) isInTrouble(now time.Time) bool {
	return now.Sub(f.troubledUntil).Abs() <= seconds(longestTrip)
}

func (f *fleet) isInAftermath(now time.Time) bool { return now.Sub(f.widespread).Abs() < aftermath }

// noteTrouble notices widespread trouble. If that harms many links, the evidence that it may have caused is taken back.
func (s *Scheduler) noteTrouble(now time.Time) {
	if s.Troubled >= max(len(s.roster)/widePart, wideLinks) {
		if !s.isInTrouble(now) {
			s.troubledSince = now
		}
		s.troubledUntil = now
	}
	if s.harmed < max(len(s.roster)/harmedPart, wideLinks) || now.Sub(s.troubledUntil).Abs() >= aftermath {
		return
	}
	if !s.isInAftermath(now) {
		for _, b := range s.roster {
			if b.blame.doubted.IsZero() && s.wasWellBeforeTrouble(now, b) {
				b.blame = blame{doubted: now}
			}
		}
	}
	s.widespread = s.troubledUntil
}

// noteSuspects remembers the evidence that there is now.
func (s *Scheduler) noteSuspects(now time.Time) {
	widespread := s.isInAftermath(now)
	for _, b := range s.roster {
		if b.lingering != nil {
			s.noteLag(now, b.lingering)
		}
		switch failing := b.Slowed || s.hasStalled(now, b); {
		case failing && s.isDoubted(now, b):
		case failing:
			b.blame.believe(now)
		case widespread && !b.isSuspect(now):
			b.blame.doubted = now
		default:
			b.blame.doubted = time.Time{}
		}
	}
}

// noteLag holds a call's lag against its branch. It takes more than one repair's time to make a
// branch suspect, and a grace to keep it so. Calls in the background have other reasons to lag.
func (s *Scheduler) noteLag(now time.Time, c *Call) {
	b, lag := c.branch, s.lagOf(now, c)
	if lag < leastGrace || c.Priority > Ordinary || c.Paged {
		return
	}
	c.lagged, b.pace.laggingSince = true, cmp.Or(b.pace.laggingSince, now)
	if b.isSuspect(now) {
		b.blame.believe(now)
		return
	}
	// A silent branch is judged by that, and many can fall silent at once.
	if lag < seconds(b.pace.usualTrip)+repairMargin || !b.pace.keptUp || s.isDoubted(now, b) || s.isPastRepair(now, c) {
		return
	}
	if s.laggards == nil {
		s.laggards = map[*branch]time.Time{}
	}
	maps.DeleteFunc(s.laggards, func(_ *branch, at time.Time) bool { return now.Sub(at).Abs() > suspectFor })
	s.laggards[b] = now
	if len(s.laggards) <= 2+len(s.roster)/laggardsPart {
		b.blame.believe(now)
		return
	}
	for other, at := range s.laggards {
		if other.blame.first.Equal(at) {
			other.blame = blame{}
		}
	}
}

// awaitsDoubted reports whether a question's round is to wait on, whatever the evidence against its open calls.
func (s *Scheduler) awaitsDoubted(now time.Time, r *round) bool {
	doubted, unsteady, incomplete := 0, 0, r.job.missing > 0
	var last *branch
	for _, c := range r.openCalls {
		switch {
		case c == nil || c.paused:
		case s.isDoubted(now, c.branch) && now.Sub(c.sent) < doubtedTime && !s.isSilentSinceTrouble(now, c):
			doubted, last = doubted+1, c.branch
			s.noteLag(now, c)
			if now.Sub(cmp.Or(c.branch.pace.laggingSince, now)) < steadyLag {
				unsteady++
			}
		default:
			incomplete = true
		}
	}
	if r.job.isUpkeep() || doubted == 0 || incomplete && unsteady <= r.asked/expendable {
		return false
	}
	r.waitedFor = last
	return true
}

// isSilentSinceTrouble reports whether a call is silent, even if only the time since the last widespread trouble counts.
func (s *Scheduler) isSilentSinceTrouble(now time.Time, c *Call) bool {
	return now.Sub(s.troubledUntil).Abs() > s.silenceAllowed(c, silenceMargin) && s.isSilent(now, c)
}
