package schedule

import (
	"cmp"
	"time"

	"github.com/fernway/treetop/client"
)

// A round lasts as long as its slowest branch, so when to stop waiting decides both
// the wait and whether the answer is exact. An estimate may order work, or make
// a round wait longer, but only evidence may drop a branch from an answer that could be exact.
//
// When no reply has come for a grace, the round looks at the calls that are still open,
// and ends if none is worth waiting for. A call is not worth waiting for if:
//
//   - the branch has been silent since the request really left; or
//   - most branches have answered, and this one has been working on it for too long,
//     or its link has slowed, or an earlier call to it has stalled; or
//   - the answer is incomplete anyway, or nobody has asked for it, and the branch has been silent through
//     one repair, or is one of the last few and is suspect or far behind (straggler.go).
//
// An answer that is incomplete anyway gives no grace to a branch that is known to be failing. Evidence that may be
// the coordinator's own fault counts only after a while (blame.go).
//
// A round ends at its job's deadline, which is set on arrival, or after leastRound if that is later. It goes
// on while the delay is no fault of the branches (latestEnd), but never beyond the job's lastMoment.
const (
	// The grace is leastGrace, or a quarter of the time that the round had taken by its last reply.
	leastGrace = 250 * time.Millisecond
	// A branch is silent after two of its round trips and silenceMargin. That covers several repairs, or a host that stalls.
	silenceMargin = 1500 * time.Millisecond
	// A single repair takes two round trips and repairMargin.
	repairMargin = 250 * time.Millisecond
	// mostWork is how long a branch may work on a reply. The time starts again whenever it finishes another slow one.
	mostWork = 5 * time.Second
	// A question that is hard for all branches allows workFactor times as long as nine tenths took over its first round.
	workFactor = 5
	// The last few branches are one in stragglers.
	stragglers = 50
	// Long lists are merged in step, so the others stand still behind the slowest. Once laggingAfter
	// of the round's time has gone, they go on without one that has been too slow to end by the deadline.
	laggingAfter = 2.0 / 3
	// A job has at most mostRounds. A question takes up to answerTime to reach the scheduler, and its answer to leave.
	mostRounds, answerTime = 3, time.Second
	// listVerdictTime is over twice what the verdict on a list of millions of items has taken.
	listVerdictTime = 4 * time.Second
	// leastLeft is what remains of two leastRounds after the longest wait for a coordinator that is starting.
	leastLeft = 7 * time.Second
	// reviewEvery is how often the open calls are looked at.
	reviewEvery = 50 * time.Millisecond
)

var tooLate = &Absence{Reason: client.Late, Detail: "it was silent, or far behind the other branches; ask with a wait to include it"}

// fellSilent is tooLate for a branch that has been silent, which no budget explains.
var fellSilent = new(*tooLate)

// leastRound is the time that a round gets if it starts near its job's deadline, or after it. So one branch
// that has used up the wait costs the others nothing.
func (j *job) leastRound() time.Duration { return min(j.budget, defaultBudget) }

// roundDeadline returns when a round that starts now must end. A job that has stood in the queue
// until its deadline still has only two leastRounds after that, less answerTime, and its rounds divide them.
func (j *job) roundDeadline(now time.Time) time.Time {
	left := j.lastEnd().Sub(now) / time.Duration(max(mostRounds-len(j.rounds), 1))
	return later(j.deadline, now.Add(min(j.leastRound(), left)))
}

// lastMoment is when the job's last round ends at the latest. What its questions have waited elsewhere comes off that,
// but leaves the rounds after the deadline leastLeft, or most of their time if that is short anyway.
func (j *job) lastMoment() time.Time {
	var waited time.Duration
	for _, q := range j.questions {
		if q.Due.IsZero() {
			waited = max(waited, q.Waited)
		}
	}
	last := j.lastTurn().Add(2*j.leastRound() - answerTime - min(waited, max(j.leastRound()/4, 2*j.leastRound()-leastLeft)))
	if j.cutoff.IsZero() {
		return last
	}
	return earlier(last, j.cutoff)
}

// lastEnd is lastMoment for the round that is under way. The verdict on a long list takes seconds, so a paged round leaves it a tenth of the time, up to listVerdictTime.
func (j *job) lastEnd() time.Time {
	last := j.lastMoment()
	if j.round == nil || !j.round.paged {
		return last
	}
	return last.Add(-min(last.Sub(j.round.start)/10, listVerdictTime))
}

// Limit returns how soon after it came a request is promised its answer: by its deadline and two more rounds.
func (q *Question) Limit() time.Duration {
	switch {
	case q.Wait > 0:
		return q.Wait + 2*defaultBudget
	case q.TPUT:
		return yardstickBudget*3/2 + 2*defaultBudget
	}
	return defaultBudget*3/2 + 2*defaultBudget
}

// TimeLeft returns how soon an asking that starts at once ends, and with it any repeats. With a short wait that is well before its Limit.
func (q *Question) TimeLeft() time.Duration {
	if q.Wait == 0 {
		return q.Limit()
	}
	budget := max(q.Wait, leastBudget)
	return budget + 2*min(budget, defaultBudget)
}

// Spend readies a question whose request came some time ago, so that it still ends within its Limit.
// A short time only shortens the rounds after its deadline, since a question that is Due can share no job with others.
func (q *Question) Spend(now time.Time, spent time.Duration) {
	q.Waited = spent
	if q.Wait > 0 && spent > answerTime || spent > 2*defaultBudget-leastLeft {
		due := now.Add(q.Limit() - spent - answerTime)
		q.Due = earlier(cmp.Or(q.Due, due), due)
	}
}

// isHeldUp reports whether a call has waited behind others of ours: it has not left, or its branch has since answered one of those.
func isHeldUp(c *Call) bool { return c == nil || c.branch.replied.After(c.sent) }

// latestEnd returns how long a round may go on past its deadline. If most of its branches are healthy and still at it,
// then the question is hard, or the job's time went on the queue and on planning. Without them later rounds would be worth little,
// so it leaves those little. If only some are, and our other calls or their replies' length hold them up, it leaves each later round half of a leastRound,
// or a sixth of what was left.
func (s *Scheduler) latestEnd(now time.Time, r *round) time.Time {
	j, healthy, heldUp := r.job, 0, false
	if j.isUpkeep() || j.haste() > 0 {
		return r.deadline
	}
	for _, c := range r.openCalls {
		if c == nil || !c.paused && !s.isSilent(now, c) {
			healthy, heldUp = healthy+1, heldUp || isHeldUp(c) || s.isOnSchedule(now, c)
		}
	}
	each := min(j.leastRound()/2, j.lastMoment().Sub(r.start)/6)
	if healthy > r.asked/2 {
		each = j.leastRound() / 10
	} else if !heldUp {
		return r.deadline
	}
	return later(r.deadline, j.lastEnd().Add(-each*time.Duration(max(mostRounds-len(j.rounds), 0))))
}

// endRounds ends the rounds that have nothing left to wait for.
func (s *Scheduler) endRounds(now time.Time) {
	for _, j := range s.jobs {
		r := j.round
		if r == nil || s.setAside(now, r) {
			continue
		}
		if !now.Before(r.deadline) {
			latest := s.latestEnd(now, r)
			if !now.Before(latest) {
				s.giveUp(now, r, anyCall)
				continue
			}
			r.deadline = earlier(latest, now.Add(time.Second))
		}
		if trails := r.open <= r.asked/stragglers && now.After(r.due) && now.Sub(j.arrived) < j.budget; trails != r.trails {
			r.trails, s.reordered = trails, true
		}
		review := later(s.graceEnd(r), r.reviewed.Add(reviewEvery))
		if j.missing > 0 && !r.paged && r.open <= max(1, r.asked/stragglers) {
			review = earlier(review, later(now, r.reviewed.Add(reviewEvery)))
		}
		if !now.Before(review) {
			s.review(now, r)
			r.reviewed, review = now, now.Add(reviewEvery)
		}
		s.wakeBy(earlier(review, r.deadline))
	}
}

// graceEnd returns when a round will have had no reply for a grace.
func (s *Scheduler) graceEnd(r *round) time.Time {
	grace := leastGrace
	if !r.paged {
		grace = max(grace, r.heard.Sub(r.start)/4)
	}
	return later(r.heard, s.resumed).Add(grace)
}

// review gives up on a round's open calls if they are not worth waiting for, unless someone has asked to wait.
func (s *Scheduler) review(now time.Time, r *round) {
	j := r.job
	s.dropHopeless(now, r)
	if r.open == 0 {
		return
	}
	gone := now.Sub(r.merging).Seconds() / r.deadline.Sub(r.merging).Seconds()
	worthWaiting, unproven := s.isWorthWaiting(now, r)
	worthWaiting = worthWaiting || s.awaitsDoubted(now, r)
	switch {
	case !worthWaiting && !now.Before(j.waitUntil):
		j.noteUnproven(now, unproven)
		s.giveUp(now, r, func(c *Call) bool { return c == nil || !c.paused })
	case len(r.paused) > 0 && gone > laggingAfter:
		// A long list yields to every other message.
		if latest := s.latestEnd(now, r); latest.After(r.deadline) {
			r.deadline = latest
			return
		}
		open := r.open
		s.giveUp(now, r, func(c *Call) bool { return c != nil && !c.paused && c.listed < gone })
		if r.open < open {
			r.merging = now
		}
	case !worthWaiting && j.cost.seconds() > 0:
		// The job is only sitting out its wait, so it no longer counts in the others' backlog.
		j.cost, s.reordered = cost{breadth: j.cost.breadth}, true
	}
}

// isWorthWaiting applies the rules at the top of this file. If it is not, unproven is as from mayGoWithout.
func (s *Scheduler) isWorthWaiting(now time.Time, r *round) (_ bool, unproven []*branch) {
	j := r.job
	mostOfRound, incomplete := r.open-len(r.paused) <= r.asked/2, j.missing > 0
	// A later round may ask only a few. With no others to compare, it gives them the time that it should
	// take, unless they keep failing and the answer is incomplete. Long work counts only against a suspect.
	few := r.among > r.asked && r.open <= r.among/2
	mostAnswered := mostOfRound || few && now.After(r.allDue.Add(leastGrace))
	var doubtful []*Call
	for member, c := range r.openCalls {
		// Most branches have answered the first round, if the second has begun.
		mostOfRound := mostOfRound || r.owesFirst(member)
		mostAnswered := mostAnswered || mostOfRound || few && j.missing > 0 && j.members[member].keepsFailing(now)
		switch {
		case c != nil && c.paused:
		case c == nil:
			return true, nil
		case s.isSilent(now, c) || (mostOfRound || mostAnswered && c.branch.isSuspect(now)) && s.isFailing(now, c):
			incomplete = true
		case !mostAnswered:
			r.waitedFor = c.branch
			return true, nil
		default:
			doubtful = append(doubtful, c)
		}
	}
	if len(doubtful) == 0 {
		return false, nil
	}
	if len(doubtful) <= r.among/stragglers {
		for _, c := range doubtful {
			s.noteLag(now, c)
		}
	}
	if !j.isUnwanted() && (!incomplete || j.priority == Exempt || r.paged) {
		r.waitedFor = doubtful[0].branch
		return true, nil
	}
	done, unproven := s.mayGoWithout(now, r, doubtful)
	return !done, unproven
}

// isSilent reports whether the branch has given no sign of the call for too long. If the coordinator has stood still, that counts from when it ran again.
func (s *Scheduler) isSilent(now time.Time, c *Call) bool {
	return s.isSilentFor(now, c, silenceMargin)
}

// isSilentFor is isSilent, for two round trips and some margin.
func (s *Scheduler) isSilentFor(now time.Time, c *Call, margin time.Duration) bool {
	return min(s.config.Progress(c).Silence, now.Sub(s.resumed)) > s.silenceAllowed(c, margin)
}

func (s *Scheduler) silenceAllowed(c *Call, margin time.Duration) time.Duration {
	return seconds(2*s.usualLink(c.branch).RTT) + margin
}

// isPastRepair reports whether one lost packet no longer explains a call's silence.
func (s *Scheduler) isPastRepair(now time.Time, c *Call) bool {
	return s.isSilentFor(now, c, repairMargin) || s.config.Progress(c).Unanswered > 1 && s.resumed.Before(c.sent)
}

// isOverworked reports whether the branch has spent too long on the call, and got no further with another slow one meanwhile.
func (s *Scheduler) isOverworked(now time.Time, c *Call) bool {
	allowed := mostWork
	for _, p := range c.parts {
		allowed = max(allowed, seconds(workFactor*p.round.job.rounds[0].NinetySeconds))
	}
	return min(s.config.Progress(c).Work, now.Sub(c.branch.caughtUp)) > allowed
}

// isFailing reports whether there is evidence, short of silence on this call, that its branch is in trouble.
func (s *Scheduler) isFailing(now time.Time, c *Call) bool {
	return s.hasStalled(now, c.branch) || c.branch.overdue || c.branch.Slowed || s.isOverworked(now, c)
}

// hasStalled reports whether a call that was given up is still evidence against its branch.
func (s *Scheduler) hasStalled(now time.Time, b *branch) bool {
	return b.lingering != nil && (s.isSilent(now, b.lingering) || s.isOverworked(now, b.lingering))
}

func anyCall(*Call) bool { return true }

// giveUp lists some of a round's open members as late. The call of one whose read has not left is nil.
func (s *Scheduler) giveUp(now time.Time, r *round, which func(*Call) bool) {
	var late []int
	for member, c := range r.openCalls {
		if which(c) {
			late = append(late, member)
		}
	}
	for _, member := range late {
		c, trial := r.calls[member], r.trial
		absence := tooLate
		if c != nil && !c.paused && s.isSilent(now, c) {
			absence = fellSilent
		} else if _, long := s.isLong(c); long && r.namesWaits() {
			absence = overBudget
		} else if s.isCutOff(now, r, c) {
			r.planned.Overran(member)
		}
		// One that is silent, or whose link has slowed, would be late in any round.
		if trial && absence != fellSilent && (c == nil || c.paused || !c.branch.Slowed) {
			r.planned.Overran(member)
		}
		s.settle(now, r, member, absence)
		if c != nil {
			s.noteUnfinished(now, r.job, c, absence)
			c.branch.overdue = c.branch.overdue || !r.job.isUpkeep() && !trial && now.Sub(c.sent) >= defaultBudget && !c.branch.replied.After(c.sent)
			s.abandon(c)
		}
	}
}
