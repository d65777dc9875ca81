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
		size += v.reportBytes + v.otherBytes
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
	return true
}

func (s *Scheduler) release(j *job) {
	for member, b := range j.members {
		b.held -= j.held[member]
	}
	s.jobBytes -= j.bytes
}

// hasMemory reports whether a job's planned round may start, and if so makes room
// for it. Jobs may take half of the memory, and small questions more. Upkeep's part of that holds up no question.
func (s *Scheduler) hasMemory(now time.Time, j *job) bool {
	need, used, limit := 0, s.jobBytes, s.memory()/2
	for i, read := range j.planned.Reads {
		if read != nil {
			need += readBytes(j.members[i].Link, read, j.planned.Paged)
		}
	}
	if j.class == Urgent {
		limit += limit / 2
	}
	rivals := used
	for _, other := range s.jobs {
		if len(j.questions) > 0 && len(other.questions) == 0 {
			rivals -= other.bytes
		}
	}
	if rivals+need > limit && rivals > 0 && !s.goesFirst(j) {
		return false
	}
	// Going on would leave out healthy branches, so it is worth waiting for the jobs that are getting somewhere.
	if all := s.jobLimit(); used+need > all && j.bytes+need <= all && now.Sub(j.start) < j.budget &&
		slices.ContainsFunc(s.jobs, func(other *job) bool { return other.bytes > 0 && other.planned == nil }) {
		return false
	}
	if s.cacheBytes()+used+need > s.memory() {
		s.evict(j.start, need)
	}
	return true
}

// goesFirst reports whether a job may take more than the usual part of the memory. Among the admitted
// jobs, small or not, the oldest may, so that every job finishes. So may the
// question that must end soonest, since the oldest may have many minutes to go.
func (s *Scheduler) goesFirst(j *job) bool {
	var oldest, soonest *job
	for _, other := range s.jobs {
		if other.atDoor() || (other.class == Urgent) != (j.class == Urgent) {
			continue
		}
		if oldest = cmp.Or(oldest, other); len(other.questions) > 0 && (soonest == nil || other.end.Before(soonest.end)) {
			soonest = other
		}
	}
	return j == oldest || j == soonest
}

// evict forgets the views that are out of use. Beyond the limits, with room for
// so many more bytes, outsized reports are coarsened. Then the least valuable views
// lose some reports, then all, and then their guesses.
func (s *Scheduler) evict(now time.Time, more int) {
	busy := map[*view]bool{}
	for _, j := range s.jobs {
		busy[j.view] = true
	}
	for _, q := range s.waiting {
		busy[q.view] = true
	}
	room := s.memory() - more - s.jobBytes
	for _, c := range s.counters {
		room -= c.catalogueBytes + c.watcherBytes
	}
	views := s.byWorth(now)
	if s.cacheBytes()+more+s.jobBytes > s.memory() {
		for _, v := range views {
			v.coarsenLargest()
		}
	}
	guessRoom := s.memory() / 8
	for i, v := range views {
		if !busy[v] && !v.standing && (i >= maxViews-maxViews/8 || v.otherBytes > guessRoom || now.Sub(v.asked) > viewLife) {
			delete(s.all, v.key)
			if views[i] = nil; !v.saved.IsZero() {
				s.forgotten = append(s.forgotten, v.key)
			}
			continue
		}
		room, guessRoom = room-v.otherBytes, guessRoom-v.otherBytes
	}
	// On easy traffic the memory stays mostly free: only a few views keep all their
	// reports. The others keep those that would take long to send again.
	thinRoom := s.memory() / 4
	for i, v := range without(views, nil) {
		if !busy[v] && !v.standing && (i >= mostWhole || v.reportBytes > room) {
			if !v.thin {
				s.thin(v)
			}
			if thinRoom -= v.reportBytes; i >= mostReported || v.reportBytes > room || thinRoom < 0 {
				v.reports, v.recent, v.reportBytes = nil, nil, 0
			}
		}
		room -= v.reportBytes
	}
}

// coarsenLargest cuts down a report that takes more memory than all the rest of its view's.
func (v *view) coarsenLargest() {
	for number, r := range v.reports {
		if r.Report != nil && 8*len(r.Ceilings) > v.reportBytes {
			v.reports[number].Report = r.Coarsened(max(0, v.reportBytes-r.Bytes()) / 4 / len(v.reports))
			v.measure()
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
	v.measure()
}
