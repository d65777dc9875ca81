package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
)

// A coordinator has one limit on its memory. The connections take their part of
// it, the garbage collector needs room, and the scheduler spends the rest.
const (
	// baseBytes and branchBytes are what a coordinator holds with no view and no question.
	baseBytes, branchBytes = 64 << 20, 160 << 10
	// liveShare is the part of the limit that may be in use. Garbage fills the rest between collections.
	liveShare = 0.7
	// leastJobBytes is there for replies however low the limit.
	leastJobBytes = 4 << 20
	// LeastMemory is the lowest limit that a coordinator accepts.
	LeastMemory = 256 << 20
)

// DefaultMemory returns the limit for a coordinator of so many branches that has been given none.
func DefaultMemory(branches int) int { return 5<<29 + branches*(512<<10) }

// memory returns how much of the limit views and jobs may hold.
func (s *Scheduler) memory() int {
	limit := cmp.Or(s.config.Memory, DefaultMemory(len(s.roster)))
	return max(int(liveShare*float64(limit))-baseBytes-len(s.roster)*branchBytes, limit/8)
}

// jobLimit returns how much all jobs together may hold.
func (s *Scheduler) jobLimit() int { return max(s.memory(), leastJobBytes) }

func (s *Scheduler) cacheBytes() (size int) {
	for _, v := range s.all {
		size += v.bytes
	}
	for _, c := range s.counters {
		size += c.catalogueBytes + c.watcherBytes
	}
	return size
}

// unpacked is how many times its size on the wire a reply takes in memory, with what is made of it.
const unpacked = 4

// These bound the window that package link grants to a list.
const leastWindow, mostWindow = 64 << 10, 384 << 10

// readBytes estimates the memory that a read takes, with its reply and what is made of that.
func readBytes(l plan.Link, read *plan.Read, paged bool) int {
	up, unread := read.Up, 0.0
	// A list is unpacked two pages at a time. Its link holds a window of the rest, as it came.
	if paged {
		up = min(up, 2*report.PageBytes)
		unread = min(read.Up-up, max(2.5*l.Up*l.RTT, leastWindow), mostWindow)
	}
	return 3<<10 + unpacked*int(up) + int(unread) + read.BaseBytes()
}

var noMemory = &Absence{Reason: client.OverBudget, Detail: "its reply needs more of the coordinator's memory than there is for it"}

// hold sets aside memory for a member's replies, and reports whether there is any. All jobs together
// keep within the limit. One branch has an eighth of it, or twice its part of a small fleet's, and always room for a list.
func (s *Scheduler) hold(j *job, member, bytes int) bool {
	b, limit := j.members[member], s.jobLimit()
	if s.jobBytes+bytes > limit || b.held+bytes > max(limit/8, 2*limit/max(len(s.roster), 1), leastJobBytes/2) {
		return false
	}
	s.jobBytes, j.bytes, j.held[member], b.held = s.jobBytes+bytes, j.bytes+bytes, j.held[member]+bytes, b.held+bytes
	j.asker.bytes += bytes
	return true
}

func (s *Scheduler) release(j *job) {
	for member, bytes := range j.held {
		j.members[member].held -= bytes
	}
	s.jobBytes, j.asker.bytes = s.jobBytes-j.bytes, j.asker.bytes-j.bytes
}

// roundBytes estimates the memory that the job's planned round will take.
func (j *job) roundBytes() (bytes int) {
	for i, read := range j.planned.Reads {
		if read != nil {
			bytes += readBytes(j.members[i].Link, read, j.planned.Paged)
		}
	}
	return bytes
}

// hasMemory reports whether a job's planned round may start, and if so makes room for it.
// An asker may hold as much as it leaves free. Beyond that its jobs go one at a time, so that each can finish.
func (s *Scheduler) hasMemory(now time.Time, j *job) bool {
	free := s.memory() - s.jobBytes - j.need
	if j.asker.bytes+j.need > free && now.Before(j.deadline) && s.shouldYield(j) {
		s.wakeBy(j.deadline)
		return false
	}
	s.makeRoom(now, j.need)
	return true
}

// shouldYield reports whether a job that needs much memory does better to wait for another. That is one of its asker's that
// is ahead of it, or, if the round would not fit at all and so lose healthy branches, any that will give some back.
func (s *Scheduler) shouldYield(j *job) bool {
	fits, fitsAlone := s.jobBytes+j.need <= s.jobLimit(), j.bytes+j.need <= s.jobLimit()
	return slices.ContainsFunc(s.jobs, func(other *job) bool {
		ahead := other.asker == j.asker && other.class == j.class && cmp.Or(other.deadline.Compare(j.deadline), cmp.Compare(other.pin, j.pin)) < 0
		return other.bytes > 0 && ahead || other.bytes > 0 && other.planned == nil && !fits && fitsAlone
	})
}

// makeRoom evicts from the views until so many more bytes fit, least worth first. Outsized reports are coarsened.
// Then views lose the reports that are cheap to send again, then all reports, and then their guesses.
func (s *Scheduler) makeRoom(now time.Time, more int) {
	excess := s.cacheBytes() + s.jobBytes + more - s.memory()
	if excess <= 0 {
		return
	}
	// Some room to spare keeps this from being done for every round.
	excess += s.memory() / 16
	views := s.idleViews(now)
	for _, v := range s.all {
		excess -= v.shrink(v.coarsenLargest)
	}
	steps := []func(*view){s.thin, func(v *view) { v.reports, v.recent = nil, nil }, s.forget}
	for _, step := range steps {
		for _, v := range slices.Backward(views) {
			if excess <= 0 {
				return
			}
			excess -= v.shrink(func() { step(v) })
		}
	}
}

// shrink returns the bytes that a change to the view frees.
func (v *view) shrink(change func()) int {
	before := v.bytes
	change()
	v.measure()
	return before - v.bytes
}

// coarsenLargest cuts down a report that takes more memory than all the rest of its view's.
func (v *view) coarsenLargest() {
	for number, r := range v.reports {
		if r.Report != nil && 8*len(r.Ceilings) > v.bytes {
			v.reports[number].Report = r.Coarsened(max(0, v.bytes-r.Bytes()) / 4 / len(v.reports))
			return
		}
	}
}

// thinSlack is how much later than the farthest branch a thin view's question may be answered. Few reports
// are then worth keeping, and so all views keep those. Without any, a question waits twice as much longer.
const thinSlack = 0.15

// thin drops the reports of the branches that could send a whole new one in that time. Those are most of a view's bytes.
func (s *Scheduler) thin(v *view) {
	for number, r := range v.reports {
		if b := s.branches[number]; r.Report != nil && b.Absence == nil && b.Link.RTT+float64(r.Bytes())/b.Link.Up < s.farthest+thinSlack {
			v.reports[number] = kept{}
		}
	}
	v.thin = true
}
