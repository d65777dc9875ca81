package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
)

// A Task plans the next round of some jobs.
type Task struct {
	start    time.Time
	priority Priority
	// haste is the priority, but is not Urgent if nobody waits.
	haste Priority
	// small means that it is for a small question that is not urgent.
	small  bool
	jobs   []*job
	plans  []plan.Job
	rounds []*plan.Round
	// defects has the panic of each plan, if it has had one.
	defects []error
	// headsSaves is the Scheduler's as the task began. Any later save has all that its jobs have heard.
	headsSaves int
	// took is the processor time of them all, in nanoseconds.
	took atomic.Int64
}

// Run does the task's work, which may take a while. It touches nothing that the Scheduler uses meanwhile.
// It is for tests and simulations, and so hides no panic.
func (t *Task) Run() {
	t.RunBy(func(_ Priority, plan func()) time.Duration {
		plan()
		return 0
	})
	if err := t.Err(); err != nil {
		panic(err)
	}
}

// RunBy is Run, but passes each job's work to run, on a goroutine of its own, with how much haste there is.
// Run returns the processor time that it took, or 0 if it cannot tell.
func (t *Task) RunBy(run func(haste Priority, plan func()) time.Duration) {
	var wg sync.WaitGroup
	for i := range t.plans {
		wg.Go(func() { t.took.Add(int64(run(t.haste, func() { t.next(i) }))) })
	}
	wg.Wait()
}

// next plans one job's round. A plan changes only itself, so a panic need cost no more than its job.
func (t *Task) next(i int) {
	defer func() {
		if cause := recover(); cause != nil {
			t.defects[i] = fmt.Errorf("%v\n%s", cause, debug.Stack())
		}
	}()
	t.rounds[i] = t.plans[i].Next()
}

// Err returns the panics of a task that has been run, with their stacks.
func (t *Task) Err() error { return errors.Join(t.defects...) }

// fail ends a job that has met a defect. Its view goes too, since that may be the cause, and would be saved.
func (s *Scheduler) fail(now time.Time, j *job) {
	s.answer(j, nil, fmt.Errorf("%w: see its log", answer.ErrDefect))
	if j.view != nil && s.all[j.view.key] == j.view {
		s.forget(j.view)
	}
	s.drop(now, j)
}

// width returns how many tasks of a priority may run at once. Planning can take a core for seconds, and Go
// has no priorities. So all but the urgent plans take turns on some of the cores, and the rest are free for the links.
// A plan also needs memory to work in, so a coordinator with little does not use many cores.
func (s *Scheduler) width(priority Priority) int {
	cores := min(cmp.Or(s.config.Cores, usualCores), s.memory()/coreBytes)
	return [priorities]int{Urgent: math.MaxInt, Ordinary: max(cores/2, 2), Exempt: max(cores/2, 2), Background: max(cores/4, 2)}[priority]
}

// hasCoreFor reports whether a job may be planned now. Small questions have as many cores to
// themselves, since the plans of large ones, or of a first survey, would hold them up for seconds.
func (s *Scheduler) hasCoreFor(j *job) bool {
	return s.computing[j.priority] < s.width(j.priority) || j.priority == Ordinary && j.isSmall() && s.computingSmall < s.width(Ordinary)
}

// needsCore reports whether the job is waiting for its next round to be planned.
func (j *job) needsCore() bool { return j.started && !j.planning && j.planned == nil && j.round == nil }

// planRounds hands out the planning: first to the askers with the fewest plans running, and then in the queue's order. First rounds that are quick
// to plan stay together, so that their reads can share calls. Any other would hold them up.
func (s *Scheduler) planRounds(now time.Time) {
	var together [priorities]*Task
	var waiting []*job
	for _, j := range s.jobs {
		if j.needsCore() {
			waiting = append(waiting, j)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *job) int { return a.asker.planning - b.asker.planning })
	for _, j := range waiting {
		quick := j.plan == nil && (j.isLight() || j.brief)
		t := together[j.priority]
		if t == nil || !quick {
			if !quick && (!s.hasCoreFor(j) || !s.mayPlan(now, j)) {
				continue
			}
			t = &Task{start: now, priority: j.priority, haste: j.priority, headsSaves: s.headsSaves}
			if j.isUpkeep() && j.priority == Urgent {
				t.haste = Ordinary
			}
			s.out.Compute = append(s.out.Compute, t)
			s.computing[j.priority]++
			t.small = j.priority == Ordinary && j.isSmall()
			if t.small {
				s.computingSmall++
			}
		}
		if quick {
			together[j.priority] = t
		}
		if j.plan == nil {
			j.plan = j.make()
			clear(s.forPlan) // it would keep their reports in memory
		}
		j.asker.planning++
		j.planning = true
		t.jobs = append(t.jobs, j)
		t.plans = append(t.plans, j.plan)
		t.rounds, t.defects = append(t.rounds, nil), append(t.defects, nil)
	}
}

// Computed takes a task that has been run.
func (s *Scheduler) Computed(now time.Time, t *Task) {
	s.noticeStall(now)
	s.computing[t.priority]--
	if t.small {
		s.computingSmall--
	}
	s.reordered = true
	for i, j := range t.jobs {
		j.asker.planning--
		if j.over {
			continue
		}
		if t.defects[i] != nil {
			s.fail(now, j)
			continue
		}
		// An urgent job is planned at once, beside any others, and so holds up none. A stall says nothing of what a plan costs.
		if t.priority == Ordinary && !s.resumed.After(t.start) {
			took := cmp.Or(time.Duration(t.took.Load()), now.Sub(t.start))
			s.spend(now, j, cost{cores: took.Seconds() / float64(len(t.jobs)*s.width(Ordinary))})
		}
		if p, ok := j.plan.(interface{ Interim() plan.Interim }); ok && len(j.rounds) > 0 {
			r, interim := &j.rounds[len(j.rounds)-1], p.Interim()
			r.Tau = client.Count(interim.Tau)
			r.Candidates = interim.Candidates
			r.Survivors = interim.Survivors
		}
		j.planning, j.planned = false, t.rounds[i]
		if j.planned == plan.Wait {
			s.resumeAside(now, j)
			continue
		}
		if j.planned != nil && s.yieldsToCensus(now, j) {
			s.drop(now, j)
			continue
		}
		if j.planned != nil {
			s.holdPlan(now, j)
			s.measureRound(j)
			s.priceRound(j)
			continue
		}
		if len(j.questions) > 0 {
			s.headsDue = s.headsDue || j.view != nil && t.headsSaves == s.headsSaves
			s.learnPrice(j)
		} else if j.warms {
			s.learnFromWarming(j)
		}
		j.finish(now)
		s.drop(now, j)
	}
}

// A TaskJob is one of the jobs that a Task plans for, each on a goroutine of its own.
type TaskJob struct {
	// Pin is that of the job's reads.
	Pin      uint64
	Branches int
	// Guesses means that this is its first round, and that it must make or renew its view's guess.
	Guesses bool
	Survey  bool
}

// Jobs tells a simulation how much work the task is. It must be called before the next event.
func (t *Task) Jobs() (jobs []TaskJob) {
	for _, j := range t.jobs {
		_, survey := j.plan.(*plan.Survey)
		jobs = append(jobs, TaskJob{j.pin, len(j.members), len(j.rounds) == 0 && j.view != nil && !j.familiar, survey})
	}
	return jobs
}
