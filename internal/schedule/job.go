package schedule

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/answer"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
)

const (
	// defaultBudget is how long a proof may be expected to take without a wait.
	defaultBudget = 20 * time.Second
	// yardstickBudget is the same for TPUT, which is measured however long it takes.
	yardstickBudget = 15 * time.Minute
	// leastRound is the time that a round gets however little of the budget is left.
	leastRound = 5 * time.Second
)

// A job is one pass over some branches, at the snapshots that it pins there. It serves some questions, or upkeep.
type job struct {
	// make returns the plan. It is called once no more questions can join.
	make func() plan.Job
	plan plan.Job
	// finish takes what the plan has found.
	finish func(now time.Time)

	pin       uint64
	roster    *answer.Roster
	class     Class
	selection item.Selection
	// also has the counters that go beside the selection's.
	also item.CounterSet
	// view is nil for a job that leaves no reports.
	view      *view
	questions []*Question
	// Its answer has k items, and the guess that it leaves is for depth.
	k, depth int

	members []*branch
	// absences has one entry for each member, nil while it is answering, and missing counts the others.
	absences []*Absence
	missing  int
	pinned   []bool

	// start is before any of its snapshots was pinned.
	start time.Time
	// Before waitUntil no branch is given up, and after end every branch is.
	waitUntil, end time.Time
	budget         time.Duration
	// patient jobs wait for every branch that makes progress, and hasty ones for none that is late.
	patient, hasty bool
	// familiar means that it starts from a guess that has served before.
	familiar bool
	// light means that the reads of its first round fit a packet each, on average.
	light bool
	// free means that it is not charged to the allowance of upkeep.
	free bool
	// overdrawn means that it was admitted before its first round turned out to be too long for the links.
	overdrawn bool

	// A job is being planned, or has a planned round that waits until retry, or has a round under way, or is over.
	planned *plan.Round
	retry   time.Time
	round   *round
	over    bool
	// rounds describes those that have started.
	rounds []client.Round
	// bytes is the memory that is held for its replies, and held has each member's part of that.
	bytes int
	held  []int
}

// lose leaves a member out of the rest of the job.
func (j *job) lose(member int, absence *Absence) {
	j.absences[member], j.missing = absence, j.missing+1
	j.plan.Lose(member)
}

// newJob starts a job, whose caller fills in make and finish. It leaves out the
// branches that are down or lack a counter and, unless someone has asked to wait, those that are stuck.
func (s *Scheduler) newJob(now time.Time, class Class, selection item.Selection, also item.CounterSet, members []*branch, wait, budget time.Duration) *job {
	s.lastPin++
	// Plans rest on estimated rates, so one that was within budget gets room to be wrong.
	j := &job{
		pin: s.lastPin, roster: s.Roster, class: class, selection: selection, also: also,
		members: members, absences: make([]*Absence, len(members)),
		pinned: make([]bool, len(members)), held: make([]int, len(members)), start: now, budget: budget, end: now.Add(budget + budget/2),
	}
	if wait > 0 {
		j.budget, j.waitUntil, j.end = max(wait, leastRound), now.Add(wait), now.Add(wait)
	}
	for i, b := range members {
		if j.absences[i] = b.Absence; j.absences[i] == nil && wait == 0 && b.stuck(now, class) {
			j.absences[i] = stillLate
		}
		if j.absences[i] != nil {
			j.missing++
		}
	}
	s.jobs, s.unplanned = append(s.jobs, j), append(s.unplanned, j)
	return j
}

var stillLate = &Absence{Reason: client.Late, Detail: "it has yet to answer an earlier question; ask with a wait to include it"}

// link returns a member's link as the job is to see it.
func (s *Scheduler) link(j *job, b *branch) plan.Link {
	if j.patient || !j.waitUntil.IsZero() {
		return b.Link
	}
	return s.usualLink(b)
}

// planBranches returns the job's members as package plan sees them.
func (s *Scheduler) planBranches(j *job) []plan.Branch {
	branches := make([]plan.Branch, len(j.members))
	for i, b := range j.members {
		branches[i] = plan.Branch{Name: b.Name, Number: b.number, Generation: b.Generation, Absent: j.absences[i] != nil, Epoch: b.Epoch, Link: s.link(j, b)}
	}
	return branches
}

// isSmall reports whether q is sure to need only short messages.
func (q *Question) isSmall(familiar bool) bool { return q.Key != "" || familiar && q.K <= tiers[0] }

func (s *Scheduler) startQuestion(now time.Time, q *Question) {
	guide, class := s.guideFor(q), Ordinary
	if q.isSmall(guide != nil) {
		class = Urgent
	}
	j := s.newJob(now, class, q.Selection, q.others(), q.members, q.Wait, defaultBudget)
	j.view, j.familiar = q.view, guide != nil
	j.serve(q)
	switch {
	case q.Key != "":
		j.make = func() plan.Job { return plan.NewLookup(s.planFleet(), q.Key, s.config.Counters, s.planBranches(j)) }
		j.finish = func(now time.Time) { s.answerLookup(now, j, j.plan.(*plan.Lookup).Replies()) }
	case q.TPUT:
		if j.class, j.patient = Exempt, true; q.Wait == 0 {
			j.end = now.Add(yardstickBudget)
		}
		j.make = func() plan.Job {
			return plan.NewTPUT(s.planFleet(), j.k, s.planBranches(j), plan.Options{Selection: j.selection, Start: j.start, Alpha: q.Alpha})
		}
		j.finish = func(now time.Time) {
			s.conclude(now, j, j.plan.(*plan.TPUT).Result(), client.Explanation{Plan: "tput"})
		}
	default:
		s.query(j, guide, q.Alpha)
	}
}

// query makes j a query. It starts from what guide has learned, if that is not nil.
func (s *Scheduler) query(j *job, guide *view, alpha float64) {
	var from *plan.Guess
	var branches []plan.Branch
	j.make = func() plan.Job {
		branches = s.planBranches(j)
		options := plan.Options{Selection: j.selection, Start: j.start, Also: j.also, Budget: j.budget.Seconds(), Alpha: alpha}
		if v := j.view; v != nil {
			from = v.guess
			s.recall(j, cmp.Or(guide, v), branches, &options)
			// A view is made ready for the largest k that it has been asked for, but a familiar question does not wait for that.
			if options.Depth = v.k; guide != nil {
				options.Depth = min(v.k, options.Guess.K)
			}
			j.depth, options.GuessLater = options.Depth, guide == v
		}
		return plan.NewQuery(s.planFleet(), j.k, branches, options)
	}
	j.finish = func(now time.Time) {
		result := j.plan.(*plan.Query).Result()
		if j.view != nil {
			j.view.learn(j, from, result.Guess)
			j.view.noteUnheard(j, branches)
			s.measureGrowth(j)
		}
		s.conclude(now, j, result, client.Explanation{Plan: "adaptive", Familiar: guide != nil})
		if result.NextGuess != nil {
			s.guessLater(j, from, result.NextGuess)
		}
	}
}

// guessLater has a view's next guess made while the answer is on its way. The old guess has just
// served in one round, and so will do meanwhile. That job reads nothing, so it is not among s.jobs and holds no pin.
func (s *Scheduler) guessLater(answered *job, from *plan.Guess, next func() *plan.Guess) {
	p := &guessing{Job: answered.plan, next: next}
	j := &job{plan: p, pin: answered.pin, view: answered.view, familiar: true}
	j.finish = func(time.Time) { j.view.learn(j, from, p.guess) }
	s.unplanned = append(s.unplanned, j)
}

// guessing is the rest of a query that has had its last round.
type guessing struct {
	plan.Job
	next  func() *plan.Guess
	guess *plan.Guess
}

func (g *guessing) Next() *plan.Round {
	g.guess = g.next()
	return nil
}

// canServe reports whether q may share a job that has not been planned yet. A
// larger k may have no cheap proof, unless it has had one already.
func (j *job) canServe(q *Question, familiar bool) bool {
	return q.view != nil && j.view == q.view && len(j.questions) > 0 && j.questions[0].Wait == q.Wait &&
		(q.K == j.k || familiar && j.view.guess.Covers(max(q.K, j.k)))
}

func (j *job) serve(q *Question) {
	j.questions, j.k, q.job = append(j.questions, q), max(j.k, q.K), j
}

// A Task plans the next round of some jobs.
type Task struct {
	lane   lane
	jobs   []*job
	plans  []plan.Job
	rounds []*plan.Round
}

// Run does the task's work, which may take a while. It touches nothing that the Scheduler uses meanwhile.
func (t *Task) Run() {
	var wg sync.WaitGroup
	for i, p := range t.plans {
		wg.Go(func() { t.rounds[i] = p.Next() })
	}
	wg.Wait()
}

// Planning can take a core for seconds, and Go has no priorities. So costly
// plans take turns on some of the cores, and the rest are free for the links
// and for the plans that are quick.
type lane uint8

const (
	quickLane lane = iota
	questionLane
	upkeepLane
	lanes
)

func (j *job) lane() lane {
	switch {
	case j.class == Urgent || j.familiar || j.hasty:
		return quickLane
	case len(j.questions) > 0:
		return questionLane
	}
	return upkeepLane
}

// width returns how many tasks may run in a lane at once.
func (s *Scheduler) width(l lane) int {
	cores := cmp.Or(s.config.Cores, 8)
	return [lanes]int{quickLane: math.MaxInt, questionLane: max(cores/2, 3), upkeepLane: max(cores/4, 2)}[l]
}

// planRounds hands out the planning, in order. First rounds that are quick to plan
// stay together, so that their reads can share calls. Any other would hold them up.
func (s *Scheduler) planRounds() {
	var together [classes]*Task
	s.unplanned = slices.DeleteFunc(s.unplanned, func(j *job) bool {
		l := j.lane()
		if j.over || s.computing[l] >= s.width(l) {
			return j.over
		}
		t := &Task{lane: l}
		if j.plan == nil {
			if j.plan = j.make(); j.class == Urgent || j.hasty {
				together[j.class] = cmp.Or(together[j.class], t)
				t = together[j.class]
			}
		}
		if t.jobs, t.plans, t.rounds = append(t.jobs, j), append(t.plans, j.plan), append(t.rounds, nil); len(t.jobs) == 1 {
			s.out.Compute = append(s.out.Compute, t)
			s.computing[l]++
		}
		return true
	})
}

// Computed takes a task that has been run.
func (s *Scheduler) Computed(now time.Time, t *Task) {
	if s.computing[t.lane]--; t.lane == questionLane {
		s.reconsider = now
	}
	for i, j := range t.jobs {
		if j.over {
			continue
		}
		if p, ok := j.plan.(interface{ Standing() plan.Standing }); ok && len(j.rounds) > 0 {
			r, standing := &j.rounds[len(j.rounds)-1], p.Standing()
			r.Tau, r.Candidates, r.Survivors = client.Count(standing.Tau), standing.Candidates, standing.Survivors
		}
		if j.planned = t.rounds[i]; j.planned == nil {
			j.finish(now)
			s.drop(now, j)
		} else if len(j.rounds) == 0 {
			if j.light = isLight(j.planned); j.familiar && j.light {
				j.class = Urgent
			}
		}
	}
}

// isLight reports whether a round's reads fit a packet each, on average.
func isLight(round *plan.Round) bool {
	var over float64
	for _, read := range round.Reads {
		if read != nil {
			over += read.Down + read.Up - packetBytes
		}
	}
	return over <= 0
}

// drop ends a job, finished or not.
func (s *Scheduler) drop(now time.Time, j *job) {
	if j.round != nil {
		s.abandonRound(now, j.round, false)
	}
	// Calls that are still open refer to the job, and must not keep its replies alive.
	j.over, j.plan, j.planned, j.round, j.make, j.finish = true, nil, nil, nil, nil, nil
	s.jobs, s.reconsider = without(s.jobs, j), now
	s.release(j)
	if j.view != nil {
		if j.view.measure(); s.cacheBytes()+s.jobBytes > s.memory() {
			s.evict(now, 0)
		}
	}
}

func (s *Scheduler) answer(j *job, outcome *answer.Outcome, err error) {
	for _, q := range j.questions {
		s.out.Answers, s.undecided = append(s.out.Answers, Answer{q, outcome, err}), without(s.undecided, q)
	}
	j.questions = nil
}

// lingerAfter is how many later pins make an open one linger, so that it is named
// on its own. Otherwise one long job would keep every later pin from being freed.
const lingerAfter = 32

// openPins returns a number below which only the lingering pins are still in use.
// Every call carries them, so branches free their snapshots without a message for that purpose.
func (s *Scheduler) openPins() (oldest uint64, lingering []uint64) {
	n := slices.IndexFunc(s.jobs, func(j *job) bool { return j.pin+lingerAfter >= s.lastPin })
	if oldest = s.lastPin + 1; n >= 0 {
		oldest = s.jobs[n].pin
	} else {
		n = len(s.jobs)
	}
	for _, j := range s.jobs[:n] {
		lingering = append(lingering, j.pin)
	}
	return oldest, lingering
}
