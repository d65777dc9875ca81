package schedule

import (
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
)

// The first round of a first-time question is often not its last. In a large fleet it does not wait
// for its last few replies before it plans the second (plan/overlap.go). No branch is given up by
// that. The late ones' calls become part of the second round, and are judged there like any others.
// Each gets its second read when its first reply has come.
const (
	// In a round of under leastOverlapped branches the slowest link is last in both, and nothing is gained.
	leastOverlapped = 400
	// The last few are late once no reply has come for overlapAfter.
	overlapAfter = 50 * time.Millisecond
)

// An aside is a first round that has been set aside while the second is being planned.
type aside struct {
	round *round
	since time.Time
	// replies came meanwhile. The plan cannot take them while it is at work.
	replies []heldReply
}

type heldReply struct {
	call *Call
	part part
	got  Part
}

// mayOverlap reports whether the round is down to its last few, and the next may begin without them.
func (r *round) mayOverlap() bool { return r.overlaps && r.open <= r.asked/stragglers }

// setAside has the second round planned, if the first is waiting only for a few late replies.
func (s *Scheduler) setAside(now time.Time, r *round) bool {
	if !r.mayOverlap() {
		return false
	}
	if at := r.settled.Add(overlapAfter); now.Before(at) {
		s.wakeBy(at)
		return false
	}
	var late []int
	for member, c := range r.openCalls {
		if c == nil {
			return false
		}
		late = append(late, member)
	}
	j := r.job
	j.plan.(*plan.Query).Overlap(late)
	j.round, j.aside, r.overlaps = nil, &aside{round: r, since: now}, false
	return true
}

// resumeAside goes on with the first round, since the plan has found no second without the late branches.
func (s *Scheduler) resumeAside(now time.Time, j *job) {
	a := j.aside
	j.round, j.aside, j.planned = a.round, nil, nil
	s.takeHeld(now, a)
}

func (s *Scheduler) takeHeld(now time.Time, a *aside) {
	for _, held := range a.replies {
		if a.round.calls[held.part.member] == held.call {
			s.take(now, held.call, held.part, held.got)
		}
	}
}

// close takes the open calls out of a first round that has been set aside, and returns their reads.
func (a *aside) close() (open []heldReply) {
	r := a.round
	for member, c := range r.openCalls {
		open = append(open, heldReply{call: c, part: part{r, member, r.reads[member]}})
		if r.drains {
			c.branch.drain.open--
		}
		r.awaited[member], r.calls[member] = false, nil
	}
	return open
}

// endAside ends the first round as the second starts. It returns the calls that are still open.
func (s *Scheduler) endAside(now time.Time, a *aside) []heldReply {
	r, open := a.round, a.close()
	if r.waitedFor != nil {
		r.describe().WaitedFor = r.waitedFor.Name
	}
	s.endRound(now, r)
	r.describe().Seconds = a.since.Sub(r.start).Seconds()
	return open
}

// dropAside lets go of the open calls of a job that is dropped between its first two rounds.
func (s *Scheduler) dropAside(j *job) {
	for _, open := range j.aside.close() {
		s.abandon(open.call)
	}
	j.aside = nil
}

// carryOver has the second round await the calls that the first has left open.
func (r *round) carryOver(open []heldReply) {
	for _, o := range open {
		member := o.part.member
		r.awaited[member], r.reads[member], r.calls[member] = true, o.part.read, o.call
		r.stillOpen = append(r.stillOpen, member)
		if r.drains {
			o.call.branch.drain.open++
		}
	}
	r.carried = len(open) > 0
}

// owesFirst reports whether a member of a second round has yet to answer the first.
func (r *round) owesFirst(member int) bool { return r.carried && !r.job.pinned[member] }

// catchUp lines up the second read of a member whose first reply has come late.
func (s *Scheduler) catchUp(now time.Time, r *round, member int) {
	j, b := r.job, r.job.members[member]
	j.rounds[0].Answered++
	read := j.plan.(*plan.Query).CatchUp(member)
	if read == nil {
		s.settle(now, r, member, nil)
		return
	}
	if bytes := j.growth(b, read, r.paged); !s.hold(j, member, bytes) {
		r.planned.Overran(member)
		s.settle(now, r, member, s.refuse(j, member, bytes))
		return
	}
	r.reads[member], r.calls[member], r.links[member] = read, nil, s.linkCost(b, read.Down, read.Up)
	r.unsent = append(r.unsent, member)
	if p := (part{r, member, read}); p.mayShare() {
		b.sharing = append(b.sharing, p)
	}
}
