package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// defaultBudget is how long a question without a wait may be expected to take.
	defaultBudget = 20 * time.Second
	// leastBudget is that of a question with a very short wait.
	leastBudget = 5 * time.Second
	// yardstickBudget is the same for TPUT, which is measured however long it takes.
	yardstickBudget = 10 * time.Minute
)

// A job is one pass over some branches, at the snapshots that it pins there. It serves some questions, or upkeep.
type job struct {
	// make returns the plan, once a core is free for it. finish is called when the plan has no round left.
	make   func() plan.Job
	plan   plan.Job
	finish func(now time.Time)

	// pin is the number under which its branches keep their snapshots. roster and era are the fleet's as it started.
	pin       uint64
	roster    *answer.Roster
	era       int
	selection item.Selection
	// also has the counters that go beside the selection's, and where is as in a viewKey.
	also  item.CounterSet
	where string
	// before is the window with which it compares, if any, and rises is as in its questions.
	before item.Window
	rises  int
	// view is nil for a job that leaves no reports.
	view      *view
	questions []*Question
	// parts is that of the question for which it was made.
	parts *Parts
	// Its answer has k items.
	k int

	members []*branch
	// absences has one entry for each member, nil while it is answering, and missing counts the others.
	absences []*Absence
	missing  int
	// unproven has those that it has left out though they may well be healthy.
	unproven []*branch
	// needed is the wait, in seconds, for the replies that were too long without one.
	needed float64
	// refused counts the bytes of memory that it has not got. turns is the wait for those that other jobs held.
	refused int
	turns   float64
	// pinned says which members have replied, and so hold a snapshot for it.
	pinned []bool

	// priority and turn give its place in the queue.
	asker    *asker
	priority Priority
	turn     time.Time
	// reserved is its cost as it was admitted, spent what it has used, and cost what it is still expected to.
	reserved, spent, cost cost
	// rows is what it was priced for.
	rows float64
	// plannedLinks is what its last planned round will take of the links.
	plannedLinks float64
	// onApproval means that it did not fit its budget, and is in the queue only because it had already waited.
	onApproval bool
	// awaitsLinks and awaitsCores say what kept it from starting when the queue was last put in order.
	awaitsLinks, awaitsCores bool
	// hasWaited means that it has been refused for longer than any other.
	hasWaited bool
	// slowest is the member with the slowest link, of whose share one byte takes byteSeconds.
	slowest     *branch
	byteSeconds float64

	// It joined the queue at arrived, and waits for company until notBefore. Start is before any of its snapshots was pinned.
	arrived, notBefore, start time.Time
	// It is expected to take at most budget. Before waitUntil no branch is given up, and at deadline every branch is.
	budget              time.Duration
	waitUntil, deadline time.Time
	// cutoff, if set, is when its last round ends at the latest, since its questions are Due.
	cutoff time.Time
	// brief marks upkeep whose first round is quick to plan, and whose reads may share calls.
	brief bool
	// warms marks upkeep that makes a view anew. Unlike other upkeep it waits for the last few
	// branches, since the next question would have to fetch any report that it left out.
	warms bool
	// enrols marks a job of the census, which waits for them too.
	enrols bool
	// familiar means that it starts from a guess that has served before.
	familiar bool
	// forerunner, if not nil, is a job that is still making that guess. This job follows it: it does not start until that one is over.
	forerunner *job

	// Once it has started, a job waits for a core, is planning, has a planned round that waits for memory,
	// and has that round under way. That repeats until it is over.
	started, planning, over bool
	planned                 *plan.Round
	round                   *round
	// aside is nil unless its first round still has open calls while the second is being planned.
	aside *aside
	// rounds describes those that have started.
	rounds []client.Round
	// bytes is the memory that is held for its replies, and held has each member's part of that. Its planned round will need more.
	bytes, need int
	// state is the memory that its plan holds beside that.
	state int
	// crowds means that with that round some branch would hold half of what one may.
	crowds bool
	// replaces means that the round frees its view's reports as it brings new ones: no other job is using them.
	replaces bool
	held     []int
}

func (j *job) isUpkeep() bool { return len(j.questions) == 0 }

// isUnwanted reports whether nobody would miss the replies of a few of its branches.
// A lender serves nobody until it is made, so it does not wait for those either.
func (j *job) isUnwanted() bool { return j.isUpkeep() && (!j.warms || j.view.lends) && !j.enrols }

func (j *job) follows() bool { return j.forerunner != nil }

// isHeld reports whether none of the job's questions may start yet.
func (j *job) isHeld() bool {
	return !slices.ContainsFunc(j.questions, func(q *Question) bool { return q.Hold == nil })
}

// isLight reports whether the job is a lookup or a small familiar question.
func (j *job) isLight() bool { return !j.isUpkeep() && j.familiar && tierOf(j.k) == 0 }

// lose leaves a member out of the rest of the job.
func (j *job) lose(member int, absence *Absence) {
	j.absences[member], j.missing = absence, j.missing+1
	j.plan.Lose(member)
}

// newJob returns a job that is in no queue yet. A budget rests on estimates, so the deadline leaves half as much again.
func newJob(now time.Time, asker *asker, priority Priority, members []*branch, budget time.Duration) *job {
	return &job{asker: asker, priority: priority, members: members, arrived: now, turn: now, budget: budget, deadline: now.Add(budget + budget/2)}
}

// start gives a job its pin, and leaves out the branches that are down. The caller fills in make and finish.
func (s *Scheduler) start(now time.Time, j *job) {
	s.lastPin++
	n := len(j.members)
	j.started = true
	j.start = now
	j.pin = s.lastPin
	j.roster = s.Roster
	j.era = s.era
	j.absences = make([]*Absence, n)
	j.pinned = make([]bool, n)
	j.held = make([]int, n)
	j.reserved.breadth = float64(n) / float64(len(s.roster))
	j.spent.breadth = j.reserved.breadth
	j.cost = j.reserved
	for i, b := range j.members {
		j.absences[i] = b.Absence
		if !j.isUpkeep() && slices.Contains(j.questions[0].Without, b.Name) {
			j.absences[i] = leftOut
		}
		if j.absences[i] != nil {
			j.missing++
		}
	}
}

// link returns a member's link for the job's plan. A job that will wait for a slowed link plans for its real rate.
func (s *Scheduler) link(j *job, b *branch) plan.Link {
	if j.priority == Exempt || !j.waitUntil.IsZero() {
		return b.Link
	}
	return s.usualLink(b)
}

// planBranches returns the job's members as package plan sees them. A plan copies them, so they last only until the next call.
func (s *Scheduler) planBranches(j *job) []plan.Branch {
	s.forPlan = slices.Grow(s.forPlan[:0], len(j.members))[:len(j.members)]
	branches := s.forPlan
	s.inLanes(len(branches), func(from, to int) {
		for i := from; i < to; i++ {
			j.members[min(i+lookAhead, to-1)].prefetch()
			b := j.members[i]
			branches[i] = plan.Branch{Name: b.Name, Region: b.region, Number: b.number, Generation: b.Generation, Absent: j.absences[i] != nil, Epoch: b.Epoch, Link: s.link(j, b)}
			if l := &branches[i].Link; b.Untested {
				l.Up, l.Down = min(l.Up, untestedRate), min(l.Down, untestedRate)
			}
			if j.absences[i] == leftOut {
				branches[i].Generation = math.MaxUint64 // none of its reports holds
			}
		}
	})
	return branches
}

// drop ends a job, finished or not.
func (s *Scheduler) drop(now time.Time, j *job) {
	if j.round != nil {
		s.giveUp(now, j.round, anyCall)
	} else if j.aside != nil {
		s.dropAside(j)
	}
	// Calls that are still open refer to the job, and must not keep its replies alive.
	j.over = true
	j.plan = nil
	j.planned = nil
	j.make = nil
	j.finish = nil
	s.jobs, s.reordered = without(s.jobs, j), true
	s.release(j)
	s.releaseFollowers(now, j)
	if j.view != nil {
		j.view.measure()
		s.noteChange(j)
		s.makeRoom(now, 0)
	}
}

func (s *Scheduler) answer(j *job, outcome *answer.Outcome, err error) {
	for _, q := range j.questions {
		s.out.Answers = append(s.out.Answers, Answer{q, outcome, err})
	}
	j.questions = nil
}

// A pin lingers once lingerAfter later ones have been given out. Calls then name it on its
// own, since otherwise one long job would keep every later pin from being freed. When
// pins are scarce it lingers sooner, since a branch keeps those of the jobs that have ended after it.
const lingerAfter = 32

// openPins returns a number below which only the lingering pins are still in use.
// Every call carries them, so branches free their snapshots without a message for that purpose.
func (s *Scheduler) openPins() *wire.Reads {
	pins := &wire.Reads{OldestPin: s.lastPin + 1}
	spare := uint64(min(lingerAfter, max(0, wire.MaxPins-len(s.jobs))))
	for _, j := range s.jobs {
		switch {
		case j.pinned == nil:
		case j.pin+spare >= s.lastPin:
			pins.OldestPin = min(pins.OldestPin, j.pin)
		default:
			pins.LingeringPins = append(pins.LingeringPins, j.pin)
		}
	}
	slices.Sort(pins.LingeringPins)
	return pins
}
