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
	"github.com/fernway/treetop/internal/wire"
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
	// make returns the plan, and finish takes what the plan has found.
	make   func() plan.Job
	plan   plan.Job
	finish func(now time.Time)

	pin       uint64
	roster    *answer.Roster
	era       int
	selection item.Selection
	// also has the counters that go beside the selection's, and where is as in a viewKey.
	also  item.CounterSet
	where string
	// view is nil for a job that leaves no reports.
	view      *view
	questions []*Question
	// Its answer has k items.
	k int

	members []*branch
	// absences has one entry for each member, nil while it is answering, and missing counts the others.
	absences []*Absence
	missing  int
	pinned   []bool

	// class and turn give its place in the queue.
	asker *asker
	class Class
	turn  time.Time
	// reserved is its cost as it was admitted, spent what it has used, and cost what it is still expected to.
	reserved, spent, cost cost
	// slowest is the member with the slowest link, of whose share one byte takes byteSeconds.
	slowest     *branch
	byteSeconds float64

	// It joined the queue at arrived. Start is before any of its snapshots was pinned.
	arrived, start time.Time
	// It is expected to take at most budget. Before waitUntil no branch is given up, and at deadline every branch is.
	budget              time.Duration
	waitUntil, deadline time.Time
	// brief means that it is upkeep whose first round is quick to plan, and whose reads may travel together.
	brief bool
	// warms means that it is upkeep which makes a view anew. The next question would have to fetch any report that it leaves out.
	warms bool
	// familiar means that it starts from a guess that has served before.
	familiar bool
	// free means that it is not charged to the allowance of upkeep.
	free bool

	// Once it has started, a job waits for a core, is planning, has a planned round that waits for memory,
	// and has that round under way. That repeats until it is over.
	started, planning, over bool
	planned                 *plan.Round
	round                   *round
	// rounds describes those that have started.
	rounds []client.Round
	// bytes is the memory that is held for its replies, and held has each member's part of that. Its planned round will need more.
	bytes, need int
	// crowds means that with that round some branch would hold half of what one may.
	crowds bool
	held   []int
}

func (j *job) isUpkeep() bool { return len(j.questions) == 0 }

// isLight reports whether the job is a lookup or a small familiar question.
func (j *job) isLight() bool { return !j.isUpkeep() && j.familiar && tierOf(j.k) == 0 }

// lose leaves a member out of the rest of the job.
func (j *job) lose(member int, absence *Absence) {
	j.absences[member], j.missing = absence, j.missing+1
	j.plan.Lose(member)
}

// newJob returns a job that is in no queue yet. A budget rests on estimates, so the deadline leaves half as much again.
func newJob(now time.Time, asker *asker, class Class, members []*branch, budget time.Duration) *job {
	return &job{asker: asker, class: class, members: members, arrived: now, turn: now, budget: budget, deadline: now.Add(budget + budget/2)}
}

// start gives a job its pin, and leaves out the branches that are down. The caller fills in make and finish.
func (s *Scheduler) start(now time.Time, j *job) {
	s.lastPin++
	n := len(j.members)
	j.started, j.start, j.pin, j.roster, j.era = true, now, s.lastPin, s.Roster, s.era
	j.absences, j.pinned, j.held = make([]*Absence, n), make([]bool, n), make([]int, n)
	j.reserved.breadth = float64(n) / float64(len(s.roster))
	j.spent.breadth, j.cost.breadth = j.reserved.breadth, j.reserved.breadth
	for i, b := range j.members {
		j.absences[i] = b.Absence
		if j.absences[i] != nil {
			j.missing++
		}
	}
}

// link returns a member's link as the job is to see it.
func (s *Scheduler) link(j *job, b *branch) plan.Link {
	if j.class == Exempt || !j.waitUntil.IsZero() {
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

// newQuestionJob returns the job that a question would have on its own, with its cost and its place.
func (s *Scheduler) newQuestionJob(now time.Time, q *Question, members []*branch) *job {
	j := newJob(now, s.askerNamed(now, q.Asker), Ordinary, members, defaultBudget)
	j.selection, j.also, j.where, j.k = q.Selection, q.others(), whereOf(q), q.K
	j.questions, j.era = []*Question{q}, s.era
	j.familiar = q.Key != "" || q.learns() && s.guideFor(q) != nil
	if q.TPUT {
		j.class, j.budget, j.deadline = Exempt, yardstickBudget, now.Add(yardstickBudget*3/2)
	} else if j.isLight() && s.mayBeUrgent(now, j.asker) {
		j.class = Urgent
	}
	if q.Wait > 0 {
		j.budget = max(q.Wait, leastBudget)
		j.waitUntil, j.deadline = now.Add(q.Wait), now.Add(j.budget)
	}
	s.reserve(j)
	s.takeTurn(now, j)
	return j
}

// learns reports whether the question uses and changes what the coordinator has learned.
func (q *Question) learns() bool { return q.Key == "" && !q.TPUT && !q.Cold && q.Alpha == 0 }

// canServe reports whether j can serve the question of another job, which is new. Its snapshots
// must be fresh enough. A larger k may have no cheap proof, unless it has had one already.
func (j *job) canServe(other *job) bool {
	if len(j.questions) == 0 {
		return false
	}
	first, q := j.questions[0], other.questions[0]
	if !first.learns() || !q.learns() || j.selection != other.selection || j.also != other.also || j.where != other.where || first.Wait != q.Wait {
		return false
	}
	alike := j.k == other.k || j.familiar && other.familiar && tierOf(j.k) == tierOf(other.k)
	return alike && (!j.started || q.MaxAge > 0 && q.arrived.Sub(j.start) <= q.MaxAge && q.K <= j.k && q.Wait == 0 && j.era == other.era)
}

// startQuestions starts a job that has waited its turn. The roster and the views may have changed meanwhile.
func (s *Scheduler) startQuestions(now time.Time, j *job) {
	q := *j.questions[0]
	members, err := s.matching(q.Where)
	if err != nil {
		s.answer(j, nil, err)
		s.drop(now, j)
		return
	}
	j.members, q.K = members, j.k
	s.start(now, j)
	switch {
	case q.Key != "":
		j.make = func() plan.Job { return plan.NewLookup(s.planFleet(), q.Key, s.config.Counters, s.planBranches(j)) }
		j.finish = func(now time.Time) { s.answerLookup(now, j, j.plan.(*plan.Lookup).Replies()) }
	case q.TPUT:
		j.make = func() plan.Job {
			return plan.NewTPUT(s.planFleet(), j.k, s.planBranches(j), plan.Options{Selection: j.selection, Start: j.start, Alpha: q.Alpha})
		}
		j.finish = func(now time.Time) {
			s.conclude(now, j, j.plan.(*plan.TPUT).Result(), client.Explanation{Plan: "tput"})
		}
	case q.learns():
		guide := s.guideFor(&q)
		j.view, j.familiar = s.viewFor(now, &q, guide), guide != nil
		j.view.count(now, len(j.questions))
		// The question would fetch the same reports as upkeep is fetching, and sooner.
		i := slices.IndexFunc(s.jobs, func(other *job) bool { return other.warms && other.view == j.view })
		if i >= 0 && !j.familiar {
			s.drop(now, s.jobs[i])
		}
		s.query(j, guide, 0)
	default:
		s.query(j, nil, q.Alpha)
	}
}

// query makes j a query. It starts from what guide has learned, if that is not nil.
func (s *Scheduler) query(j *job, guide *view, alpha float64) {
	var from *plan.Guess
	j.make = func() plan.Job {
		branches := s.planBranches(j)
		options := plan.Options{Selection: j.selection, Start: j.start, Also: j.also, Budget: j.budget.Seconds(), Alpha: alpha}
		if v := j.view; v != nil {
			from = v.guess
			// The guide may have been forgotten while the job waited for a core.
			if guide != nil && guide.guess == nil {
				guide = nil
			}
			s.recall(j, cmp.Or(guide, v), branches, &options)
			// A view is made ready for the largest k that it has been asked for, but a familiar question does not wait for that.
			if options.Depth = v.k; guide != nil {
				options.Depth = min(v.k, options.Guess.K)
			}
			options.GuessLater = guide == v
		}
		return plan.NewQuery(s.planFleet(), j.k, branches, options)
	}
	j.finish = func(now time.Time) {
		result := j.plan.(*plan.Query).Result()
		if j.view != nil {
			j.view.learn(j, from, result.Guess)
			s.measureGrowth(j)
		}
		s.conclude(now, j, result, client.Explanation{Plan: "adaptive", Familiar: guide != nil})
		if result.NextGuess != nil {
			s.guessLater(now, j, from, result.NextGuess)
		}
	}
}

// guessLater has a view's next guess made while the answer is on its way. The old guess has just
// served in one round, and so will do meanwhile. That job reads nothing, and keeps the replies in memory.
func (s *Scheduler) guessLater(now time.Time, answered *job, from *plan.Guess, next func() *plan.Guess) {
	p := &guessing{Job: answered.plan, next: next}
	j := newJob(now, answered.asker, answered.class, nil, upkeepBudget)
	j.bytes, answered.bytes = answered.bytes, 0
	j.started, j.plan, j.pin, j.view, j.familiar = true, p, answered.pin, answered.view, true
	j.finish = func(time.Time) { j.view.learn(j, from, p.guess) }
	s.jobs = append(s.jobs, j)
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

// A Task plans the next round of some jobs.
type Task struct {
	class  Class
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

// width returns how many tasks of a class may run at once. Planning can take a core for seconds, and Go
// has no priorities. So all but the urgent plans take turns on some of the cores, and the rest are free for the links.
func (s *Scheduler) width(class Class) int {
	cores := cmp.Or(s.config.Cores, 8)
	return [classes]int{Urgent: math.MaxInt, Ordinary: max(cores/2, 2), Exempt: max(cores/2, 2), Background: max(cores/4, 2)}[class]
}

// needsCore reports whether the job is waiting for its next round to be planned.
func (j *job) needsCore() bool { return j.started && !j.planning && j.planned == nil && j.round == nil }

// planRounds hands out the planning: first to the askers with the fewest plans running, and then in the queue's order. First rounds that are quick
// to plan stay together, so that their reads can share calls. Any other would hold them up.
func (s *Scheduler) planRounds() {
	var together [classes]*Task
	var waiting []*job
	for _, j := range s.jobs {
		if j.needsCore() {
			waiting = append(waiting, j)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *job) int { return a.asker.planning - b.asker.planning })
	for _, j := range waiting {
		quick, t := j.plan == nil && (j.isLight() || j.brief), together[j.class]
		if t == nil || !quick {
			if !quick && s.computing[j.class] >= s.width(j.class) {
				continue
			}
			t = &Task{class: j.class}
			s.out.Compute = append(s.out.Compute, t)
			s.computing[j.class]++
		}
		if quick {
			together[j.class] = t
		}
		if j.plan == nil {
			j.plan = j.make()
		}
		j.asker.planning++
		j.planning, t.jobs, t.plans, t.rounds = true, append(t.jobs, j), append(t.plans, j.plan), append(t.rounds, nil)
	}
}

// Computed takes a task that has been run.
func (s *Scheduler) Computed(now time.Time, t *Task) {
	s.computing[t.class]--
	s.reordered = true
	for i, j := range t.jobs {
		j.asker.planning--
		if j.over {
			continue
		}
		if p, ok := j.plan.(interface{ Standing() plan.Standing }); ok && len(j.rounds) > 0 {
			r, standing := &j.rounds[len(j.rounds)-1], p.Standing()
			r.Tau, r.Candidates, r.Survivors = client.Count(standing.Tau), standing.Candidates, standing.Survivors
		}
		j.planning, j.planned = false, t.rounds[i]
		if j.planned != nil {
			s.measureRound(j)
			continue
		}
		if len(j.questions) > 0 {
			s.learnPrice(j)
		}
		j.finish(now)
		s.drop(now, j)
	}
}

// drop ends a job, finished or not.
func (s *Scheduler) drop(now time.Time, j *job) {
	if j.round != nil {
		s.giveUp(now, j.round, anyCall)
	}
	// Calls that are still open refer to the job, and must not keep its replies alive.
	j.over, j.plan, j.planned, j.make, j.finish = true, nil, nil, nil, nil
	s.jobs, s.reordered = without(s.jobs, j), true
	s.release(j)
	if j.view != nil {
		j.view.measure()
		s.makeRoom(now, 0)
	}
}

func (s *Scheduler) answer(j *job, outcome *answer.Outcome, err error) {
	for _, q := range j.questions {
		s.out.Answers = append(s.out.Answers, Answer{q, outcome, err})
	}
	j.questions = nil
}

// lingerAfter is how many later pins make an open one linger, so that it is named
// on its own. Otherwise one long job would keep every later pin from being freed.
const lingerAfter = 32

// openPins returns a number below which only the lingering pins are still in use.
// Every call carries them, so branches free their snapshots without a message for that purpose.
func (s *Scheduler) openPins() *wire.Reads {
	pins := &wire.Reads{OldestPin: s.lastPin + 1}
	for _, j := range s.jobs {
		switch {
		case j.pinned == nil:
		case j.pin+lingerAfter >= s.lastPin:
			pins.OldestPin = min(pins.OldestPin, j.pin)
		default:
			pins.LingeringPins = append(pins.LingeringPins, j.pin)
		}
	}
	slices.Sort(pins.LingeringPins)
	return pins
}
