package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/report"
)

// A coordinator has one limit on its memory. The connections take their part of
// it, the garbage collector needs room, and the scheduler spends the rest.
const (
	// baseBytes and branchBytes are what a coordinator holds with no view and no question. A branch's record takes up to 12 KB of that, and its shorthand 45.
	baseBytes, branchBytes = 64 << 20, 110 << 10
	// programBytes is for the program's own code and tables, which the garbage collector does not count.
	programBytes = 32 << 20
	// liveFraction is the part of the collector's limit that may be in use. Garbage fills the rest between collections.
	liveFraction = 0.625
	// Planning counts on at most one core for each coreBytes that views and jobs may hold. What it takes meanwhile comes out of the collector's room.
	usualCores, coreBytes = 8, 16 << 20
	// leastJobBytes is there for replies however low the limit.
	leastJobBytes = 4 << 20
	// LeastMemory is the lowest limit that a coordinator accepts.
	LeastMemory = 256 << 20
)

// DefaultMemory returns the limit for a coordinator of so many branches that has been given none, on a large host.
// It holds the views of some hundreds of operators, beside the jobs of their rush.
func DefaultMemory(branches int) int { return 5<<29 + branches*(2304<<10) }

// MemoryLimit returns the limit that has been set, or else the default, as far as that leaves a fifth of the host's memory. Either may be 0.
func MemoryLimit(set, host, branches int) int {
	return cmp.Or(set, min(DefaultMemory(branches), max(cmp.Or(host, math.MaxInt)/5*4, LeastMemory)))
}

// CollectorLimit returns how much of a coordinator's limit is left to the garbage collector.
func CollectorLimit(memory int) int { return memory - programBytes }

// memory returns how much of the limit views and jobs may hold.
func (s *Scheduler) memory() int {
	// While files are loaded there is no roster yet, and they name the branches.
	branches := cmp.Or(len(s.roster), len(s.branches))
	limit := MemoryLimit(s.config.Memory, s.config.HostMemory, branches)
	return max(int(liveFraction*float64(CollectorLimit(limit)))-baseBytes-branches*branchBytes, limit/8)
}

// jobLimit returns how much all jobs together may hold.
func (s *Scheduler) jobLimit() int { return max(s.memory(), leastJobBytes) }

// ReplyLimit returns how much the caller may hold for the texts of questions, and for answers that
// have not been read. That is seldom much and seldom for long, so it comes out of the garbage collector's room.
func (s *Scheduler) ReplyLimit() int { return s.memory() / 4 }

func (s *Scheduler) cacheBytes() (size int) {
	for _, v := range s.all {
		size += v.bytes
	}
	for _, c := range s.counters {
		size += c.catalogueBytes + c.watcherBytes
	}
	return size + s.shelfBytes + s.census.bytes
}

// unpacked is how many times its size on the wire a reply takes in memory, with what is made of it. A report takes less.
const unpacked, unpackedReport = 4, 2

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
	if read.Ask.GetReport() != nil {
		return 3<<10 + int(unpackedReport*up) + read.BaseBytes()
	}
	// An outline is held as it came, and copied once.
	outline := min(read.OutlineBytes(), int(up))
	return 3<<10 + unpacked*(int(up)-outline) + 2*outline + int(unread) + read.BaseBytes()
}

// growth estimates by how much a read raises the memory in use. A report that replaces its view's last one adds only the difference.
func (j *job) growth(b *branch, read *plan.Read, paged bool) int {
	bytes := readBytes(b.Link, read, paged)
	if j.replaces && j.view.report(b.number) != nil {
		bytes -= min(read.BaseBytes(), j.view.reports[b.number].bytes)
	}
	return bytes
}

// A reply that could not fit even alone has noMemory, which no wait cures. One that others have kept out is crowdedOut.
var (
	noMemory   = &Absence{Reason: client.OverBudget, Detail: "the question needs more memory than the coordinator has for it, so no wait will help: narrow it, or raise --memory"}
	crowdedOut = &Absence{Reason: client.OverBudget, Detail: "other questions were using the coordinator's memory"}
)

// refuse returns why a job has not got so many more bytes for a member. It notes a wait in which every job could have the memory in turn.
func (s *Scheduler) refuse(j *job, member, bytes int) *Absence {
	j.refused += bytes
	if j.bytes+j.refused > s.jobLimit() || j.held[member]+bytes > s.branchLimit() {
		return noMemory
	}
	j.turns = min(float64(len(s.jobs))*mostRounds*defaultBudget.Seconds(), time.Hour.Seconds())
	return crowdedOut
}

// branchLimit returns how much one branch's replies may hold: an eighth, or twice its part of a small fleet's, and always room for a list.
func (s *Scheduler) branchLimit() int {
	return max(s.jobLimit()/8, 2*s.jobLimit()/max(len(s.roster), 1), leastJobBytes/2)
}

// hold sets aside memory for a member's replies, and reports whether there is any.
func (s *Scheduler) hold(j *job, member, bytes int) bool {
	b := j.members[member]
	if s.jobBytes+bytes > s.jobLimit() || b.held+bytes > s.branchLimit() {
		return false
	}
	s.jobBytes, j.bytes, j.held[member], b.held = s.jobBytes+bytes, j.bytes+bytes, j.held[member]+bytes, b.held+bytes
	j.asker.bytes += bytes
	return true
}

// holdState charges a job for what its plan holds. That is already in use, so it cannot be refused. Views give way to it, and new
// plans wait. It holds up no round and costs no branch its place, since a job gives it back only by ending.
func (s *Scheduler) holdState(j *job, bytes int) {
	s.stateBytes, j.state = s.stateBytes+bytes-j.state, bytes
}

// holdPlan charges a job for the round that it has just planned. From its last turn on it has waited for no memory.
// If it has then outgrown what the others leave, it gives that back the only way it can: it ends without that round.
func (s *Scheduler) holdPlan(now time.Time, j *job) {
	grown := j.planned.State > j.state
	s.holdState(j, j.planned.State)
	if !grown || s.stateBytes <= s.jobLimit() || s.isYetToGrow(j) || j.state == s.stateBytes || now.Before(j.lastTurn()) {
		return
	}
	s.refusePlanned(j)
}

// smallGrowth is too little to wait for.
const smallGrowth = 1 << 20

// lacksRoomToGrow reports whether the lists of a job's planned round would outgrow the memory, of which a job at work will give some back.
func (s *Scheduler) lacksRoomToGrow(j *job) bool {
	return j.planned.Growth > smallGrowth && s.jobBytes+s.stateBytes+j.planned.Growth > s.jobLimit() &&
		slices.ContainsFunc(s.jobs, func(other *job) bool { return other.state > smallGrowth && other.planned == nil })
}

// refusePlanned loses the members of the job's planned round, for lack of memory.
func (s *Scheduler) refusePlanned(j *job) {
	j.planned.Growth = 0
	for member, read := range j.planned.Reads {
		if read != nil {
			j.planned.Reads[member] = nil
			j.planned.Overran(member)
			j.lose(member, s.refuse(j, member, j.growth(j.members[member], read, j.planned.Paged)))
		}
	}
}

// isYetToGrow reports whether a job's plan holds far less than that of another, which is at work and so will give its memory back.
func (s *Scheduler) isYetToGrow(j *job) bool {
	return slices.ContainsFunc(s.jobs, func(other *job) bool { return other.state > 4*j.state && (other.round != nil || other.planning) })
}

// mayPlan reports whether a job may plan its next round, in which it may grow by any amount. Until its last turn it waits if the others
// fill the memory, and it has no plan or one that is yet to grow. A small question waits only for other small ones, since a
// large job with a wait may keep its part for minutes.
func (s *Scheduler) mayPlan(now time.Time, j *job) bool {
	held := s.jobBytes + s.stateBytes
	if held > s.jobLimit() && j.isSmall() {
		for _, other := range s.jobs {
			if !other.isSmall() {
				held -= other.bytes + other.state
			}
		}
	}
	if held <= s.jobLimit() || !now.Before(j.lastTurn()) || j.plan != nil && (j.priority == Urgent || j.isUpkeep() || !s.isYetToGrow(j)) {
		return true
	}
	s.wakeBy(j.lastTurn())
	return false
}

func (j *job) isSmall() bool { return !j.isUpkeep() && tierOf(j.k) == 0 }

func (s *Scheduler) release(j *job) {
	s.holdState(j, 0)
	for member, bytes := range j.held {
		j.members[member].held -= bytes
	}
	s.jobBytes, j.asker.bytes = s.jobBytes-j.bytes, j.asker.bytes-j.bytes
}

// measureRound estimates the memory that the job's planned round will take.
func (s *Scheduler) measureRound(j *job) {
	j.replaces = j.view != nil && !slices.ContainsFunc(s.jobs, func(other *job) bool { return other != j && other.view == j.view })
	bytes, crowds, half := make([]int, len(j.members)), make([]bool, len(j.members)), s.branchLimit()/2
	s.eachRead(j, j.planned.Reads, func(member int, b *branch, read *plan.Read) {
		bytes[member] = j.growth(b, read, j.planned.Paged)
		crowds[member] = b.held+bytes[member] > half
	})
	j.need, j.crowds = 0, slices.Contains(crowds, true)
	for _, more := range bytes {
		j.need += more
	}
}

// hasMemory reports whether a job's planned round may start, and if so makes room for it. Until its last turn it waits if:
//
//   - it does not fit, and a job that is under way will give some back; or, unless it is urgent,
//   - all jobs but the largest would hold more than half of the memory, which it may need to finish, and this one is not small; or
//   - its asker would hold more than it leaves free, and has an earlier job.
//
// After that it starts, but with no reads if its lists would not fit.
func (s *Scheduler) hasMemory(now time.Time, j *job) bool {
	total, own, limit := s.jobBytes+j.need, j.bytes+j.need, s.jobLimit()
	largest, underWay, earlier, first := own, false, false, j.bytes > 0
	for _, other := range s.jobs {
		if other != j && other.bytes > 0 {
			largest, underWay = max(largest, other.bytes), underWay || other.planned == nil
			first = first && other.bytes <= j.bytes
			earlier = earlier || other.asker == j.asker && other.priority == j.priority && other.bytes >= j.bytes && (other.bytes > j.bytes || other.pin < j.pin)
		}
	}
	// An urgent job will soon give its memory back, and one with a wait may keep it for long.
	modest, room := j.priority == Urgent, s.memory()
	if !j.waitUntil.IsZero() {
		modest, room = false, room/2
	}
	// If all who hold memory are waiting, the one with most goes, since nothing else would give any back.
	crowded := total-largest > s.memory()/2 && own >= (limit-total)/8 && (underWay || !first)
	greedy := earlier && (j.crowds || j.asker.bytes+j.need-largest > room-(total-largest))
	waits := total > limit && own <= limit && (underWay || own < largest) || !modest && (crowded || greedy)
	if (waits || s.lacksRoomToGrow(j)) && now.Before(j.lastTurn()) {
		s.wakeBy(j.lastTurn())
		return false
	}
	if s.lacksRoomToGrow(j) {
		s.refusePlanned(j)
	}
	s.holdState(j, j.state+j.planned.Growth)
	s.makeRoom(now, j.need)
	return true
}

// Guesses are kept while they take under one part in guessesPart of the memory.
const guessesPart = 16

// A view that has had one question is abandoned once a dashboard would have polled it again.
// One that has had more is missed if it loses reports within inUseFor of the last.
const abandonedAfter, inUseFor = 2 * time.Minute, 5 * time.Minute

// makeRoom evicts from the views until so many more bytes fit. Outsized reports are coarsened, and views that
// nobody has come back to lose all of theirs, the oldest first. Then the others lose half of their reports at a time, so that each keeps a part in proportion to its worth. A view's size does not count:
// one that takes twice the memory also spares the links twice as much. Guesses go last.
func (s *Scheduler) makeRoom(now time.Time, more int) {
	excess := s.cacheBytes() + s.jobBytes + s.stateBytes + more - s.memory()
	if excess <= 0 {
		return
	}
	// Some room to spare keeps this from being done for every round.
	excess += s.memory() / 16
	for _, v := range s.all {
		excess -= v.coarsenLargest()
	}
	views, away := s.idleViews(now), s.away()
	for _, v := range slices.Backward(views) {
		// While files are loaded there is no roster, and it is not known who is away.
		if excess > 0 && v.reports != nil && s.Roster != nil && !v.regular() && now.Sub(v.asked) > abandonedAfter && !s.hasLastWord(v, away) {
			excess -= s.shrink(v, s.empty)
		}
	}
	reported := slices.DeleteFunc(slices.Clone(views), func(v *view) bool { return v.reports == nil })
	worthOfRest := func(v *view) float64 { return math.Ldexp(v.worth(now), v.halved) }
	for excess > 0 && len(reported) > 0 {
		v := slices.MinFunc(reported, func(a, b *view) int { return cmp.Compare(worthOfRest(a), worthOfRest(b)) })
		freed := s.shrink(v, s.halve)
		excess -= freed
		if v.regular() && now.Sub(v.asked) < inUseFor {
			s.used.EvictedBytes += freed
		}
		if v.reports == nil {
			reported = without(reported, v)
		}
	}
	if excess <= 0 {
		return
	}
	// The idle views now have only their guesses. Forgetting a few would free little, and make their next questions first-time ones.
	guesses := 0
	for _, v := range views {
		guesses += v.bytes
	}
	excess = min(excess, guesses-s.memory()/guessesPart)
	for _, v := range slices.Backward(views) {
		if excess > 0 {
			excess -= s.shrink(v, s.forget)
		}
	}
}

// shrink returns the bytes that a change to the view frees.
func (s *Scheduler) shrink(v *view, change func(*view)) int {
	before := v.bytes
	change(v)
	v.measure()
	return before - v.bytes
}

// coarsenLargest cuts down a report that takes more memory than all the rest of its view's, and returns the bytes that this frees.
// It does not measure the view again: a job may have added reports to it, and is still charged for those.
func (v *view) coarsenLargest() (freed int) {
	for number, r := range v.reports {
		if 2*r.bytes > v.bytes && r.bytes <= v.bytes && 2*r.Ceilings.Bytes() > v.bytes {
			coarse := r.Coarsened((v.bytes - r.Bytes()) / 4 / len(v.reports))
			freed = r.Bytes() - coarse.Bytes()
			v.reports[number].Report, v.reports[number].bytes = coarse, coarse.Bytes()
			v.bytes -= freed
			return freed
		}
	}
	return 0
}

// A view stays in a slab while at most one in slabWaste of the reports there is not its own any more.
const slabWaste = 16

// leave takes the view's reports out of a slab, whose other reports they would keep in memory.
func (v *view) leave(slab, next *report.Slab) {
	for number, r := range v.reports {
		if r.Report != nil && r.Slab() == slab {
			v.reports[number].Report = r.MovedTo(next)
		}
		if r.base != nil && r.base.Slab() == slab {
			v.reports[number].base = r.base.MovedTo(next)
		}
	}
}

// After mostHalvings a view's reports take about as much memory as its guess, and the rest go at once.
const mostHalvings = 4

// halve drops the half of a view's reports that would be sent again soonest. Those of absent branches bound them, and stay to the last.
// While files are loaded it is not known who is absent, so the oldest reports stay.
func (s *Scheduler) halve(v *view) {
	v.halved, v.recent = v.halved+1, nil
	if v.halved > mostHalvings {
		s.empty(v)
	}
	if v.next != nil {
		s.shrink(v.next, s.halve)
	}
	var present []int
	takes := make([]float64, len(v.reports))
	for number, r := range v.reports {
		switch b := s.branches[number]; {
		case r.Report == nil && r.base == nil:
		case s.Roster == nil:
			present, takes[number] = append(present, number), -float64(cmp.Or(r.Report, r.base).Snapshot.TakenAtMillis)
		case b.Absence == nil:
			// A plan gives each link as many ceilings as suit its rate, so only a mean report tells the slow ones.
			present, takes[number] = append(present, number), b.Link.RTT+linkSeconds(s.usualLink(b), 0, float64(v.bytes/len(v.reports)))
		}
	}
	slices.SortFunc(present, func(a, b int) int { return cmp.Compare(takes[a], takes[b]) })
	for _, number := range present[:len(present)/2] {
		s.letGo(number, v.reports[number].Report)
		v.reports[number] = kept{}
	}
}
