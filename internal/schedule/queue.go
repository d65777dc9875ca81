package schedule

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/wire"
)

// All jobs stand in one queue, whether they have started or not, and each has a
// cost in seconds (cost.go). A job's backlog is the cost of those ahead of it. The
// queue's order decides who goes first at the port, and two rules use it:
//
//   - A question is admitted, as it arrives, if its backlog and its own cost fit its
//     budget. Otherwise it is refused. One that has been admitted is never refused.
//   - A job starts when its backlog is under startBacklog.
//
// The order is by class, and then by turn. A job's turn is the time at which it would
// end if the coordinator were shared evenly among the askers, and each asker's part evenly among its jobs.
// So short jobs pass long ones, and an asker with many jobs waits mostly for those.
// Later arrivals have later turns, so no job is passed for ever.
const (
	// startBacklog is enough work under way to keep the links busy, and little enough that a new job is not lost among it.
	startBacklog = 4.0
	// An asker's light jobs are urgent while they take under urgentShare of the coordinator.
	urgentShare = 0.5
	// loadHalfLife is how fast past work is forgotten.
	loadHalfLife = 20 * time.Second
	// Light jobs start together, so that they share calls. A wave is the time that one call to each branch takes the port.
	// The first to come waits gatherFirst of a wave, in case it is one of a dashboard's. After a start the next waits gatherNext.
	gatherFirst, gatherNext = 0.4, 3
	// mostPins is how many jobs may have started. Each holds a pin at each of its branches.
	mostPins = wire.MaxPins - mostUpkeepJobs
	// Jobs with a long wait may hold lastingPins of those. Of either kind, one asker may hold three times as many as it leaves free.
	lastingPins = mostPins * 7 / 8
)

// ErrBusy means that the coordinator cannot answer a question within its budget.
var ErrBusy = errors.New("the links or the coordinator are too busy for this question; ask again in a few seconds")

type queue struct {
	// jobs is in the queue's order, as of the last Advance.
	jobs []*job
	// reordered means that some job has come, gone or changed its cost since then.
	reordered bool
	// gathered is when light jobs may next start.
	gathered time.Time

	askers map[string]*asker
	// upkeeper owns the jobs of upkeep.
	upkeeper asker
}

// An asker is a token or an address.
type asker struct {
	// load is the part of the coordinator that its jobs have lately taken, by their class.
	load [Ordinary + 1]average
	// bytes is the memory that its jobs hold, and planning counts those that are on a core.
	bytes, planning int
}

// An average is a rate per second, in which the past counts for half after each loadHalfLife.
type average struct {
	rate float64
	at   time.Time
}

func (a *average) read(now time.Time) float64 {
	return a.rate * math.Exp2(-now.Sub(a.at).Seconds()/loadHalfLife.Seconds())
}

func (a *average) add(now time.Time, amount float64) {
	a.rate, a.at = a.read(now)+amount*math.Ln2/loadHalfLife.Seconds(), now
}

// Ask takes a question. Its Answer comes in some later Actions, unless it is withdrawn.
func (s *Scheduler) Ask(now time.Time, q *Question) {
	q.arrived = now
	members, err := s.matching(q.Where)
	if err != nil {
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: err})
		return
	}
	if recent := s.recentFor(now, q); recent != nil {
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Outcome: recent})
		return
	}
	j := s.newQuestionJob(now, q, members)
	if i := slices.IndexFunc(s.jobs, func(other *job) bool { return other.canServe(j) }); i >= 0 {
		s.merge(s.jobs[i], j)
	} else if q.Admitted || s.admits(now, j) {
		q.job, s.jobs = j, append(s.jobs, j)
		if j.isLight() && s.gathered.IsZero() {
			s.gather(now, gatherFirst, len(members))
		}
	} else {
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: ErrBusy})
	}
}

// merge has j serve the question of a new job too. If j has not started, it takes the better place of the two, and the longer wait.
func (s *Scheduler) merge(j, new *job) {
	if !j.started {
		if !j.waitUntil.IsZero() {
			j.waitUntil, j.deadline = new.waitUntil, new.deadline
		}
		if new.compare(j) < 0 {
			j.asker, j.class, j.turn, s.reordered = new.asker, new.class, new.turn, true
		}
	}
	q := new.questions[0]
	j.questions, j.k, q.job = append(j.questions, q), max(j.k, q.K), j
}

// Withdraw drops a question that nobody waits for any more.
func (s *Scheduler) Withdraw(now time.Time, q *Question) {
	j := q.job
	if j == nil || !slices.Contains(j.questions, q) {
		return
	}
	j.questions = without(j.questions, q)
	if len(j.questions) == 0 {
		s.drop(now, j)
	}
}

// askerNamed also forgets the askers that have no job and next to no load.
func (s *Scheduler) askerNamed(now time.Time, name string) *asker {
	if s.askers[name] == nil {
		busy := map[*asker]bool{}
		for _, j := range s.jobs {
			busy[j.asker] = true
		}
		maps.DeleteFunc(s.askers, func(_ string, a *asker) bool {
			return !busy[a] && a.load[Urgent].read(now)+a.load[Ordinary].read(now) < 0.01
		})
		s.askers[name] = &asker{}
	}
	return s.askers[name]
}

// compare gives the queue's order. The yardstick waits its turn among the ordinary jobs.
func (j *job) compare(other *job) int {
	rank := [classes]int{Ordinary: 1, Exempt: 1, Background: 2}
	return cmp.Or(rank[j.class]-rank[other.class], j.turn.Compare(other.turn))
}

// mayBeUrgent reports whether an asker's urgent jobs, past and yet to start, leave it room for another.
func (s *Scheduler) mayBeUrgent(now time.Time, a *asker) bool {
	queued := 0.0
	for _, j := range s.jobs {
		if j.asker == a && j.class == Urgent && !j.started {
			queued += j.cost.common()
		}
	}
	return a.load[Urgent].read(now) < urgentShare && queued < startBacklog
}

// takeTurn sets a job's turn by its present cost. No turn is later than the end of the budget.
func (s *Scheduler) takeTurn(now time.Time, j *job) {
	j.turn, s.reordered = j.arrived.Add(min(s.fairTime(now, j), j.budget)), true
}

// fairTime returns how long a job would take under even sharing within its class. Each
// other asker gets as much as the job's asker, if it has that much queued or on its way.
func (s *Scheduler) fairTime(now time.Time, j *job) time.Duration {
	if j.class > Ordinary {
		return 0
	}
	own, queued := j.cost.seconds(), map[*asker]float64{}
	for _, other := range s.jobs {
		switch {
		case other == j || other.class != j.class:
		case other.asker == j.asker:
			own += min(other.cost.seconds(), j.cost.seconds())
		default:
			queued[other.asker] += other.cost.common()
		}
	}
	all := seconds(own)
	for _, a := range s.askers {
		if a != j.asker {
			all += seconds(min(queued[a]+a.load[j.class].read(now)*own, own))
		}
	}
	return all
}

// A backlog adds up the costs of urgent and ordinary questions. Jobs with the same slowest link wait for each other in full.
// For any other, a job's links count by the part of the fleet that they are.
type backlog struct {
	all    float64
	byLink map[*branch]float64
}

func (b *backlog) add(j *job) {
	if j.class > Ordinary {
		return
	}
	if b.byLink == nil {
		b.byLink = map[*branch]float64{}
	}
	common := j.cost.common()
	b.all += common
	b.byLink[j.slowest] += j.cost.seconds() - common
}

func (b *backlog) of(j *job) float64 { return b.all + b.byLink[j.slowest] }

// admits reports whether a new job is expected to end within its budget.
func (s *Scheduler) admits(now time.Time, j *job) bool {
	var ahead backlog
	freePins, own := lastingPins, 0
	for _, other := range s.jobs {
		// Planning has no estimate. But if another of the asker's has long been waiting to be planned, so would this one.
		if other.asker == j.asker && !j.isLight() && other.plan == nil && other.needsCore() && now.Sub(other.start) > j.budget/4 {
			return false
		}
		if other.compare(j) <= 0 {
			ahead.add(other)
		}
		if other.isLasting() {
			freePins--
			if other.asker == j.asker {
				own++
			}
		}
	}
	if j.isLasting() && own >= 3*freePins {
		return false
	}
	// Whether it is too large even on its own is for its plan to find out.
	if ahead.of(j) < startBacklog {
		return true
	}
	return max(ahead.of(j)+j.cost.seconds(), s.fairTime(now, j).Seconds()) <= j.budget.Seconds()
}

// isLasting reports whether the job may hold its pins for longer than another can wait for one.
func (j *job) isLasting() bool { return !j.isUpkeep() && j.budget > defaultBudget }

// lastTurn is when a job stops waiting for the links or for memory. A short wait does not bring that forward.
func (j *job) lastTurn() time.Time { return later(j.deadline, j.arrived.Add(defaultBudget)) }

// startJobs puts the queue in order, and starts the jobs that are near enough to its head.
func (s *Scheduler) startJobs(now time.Time) {
	if s.gathered.After(now) {
		s.wakeBy(s.gathered)
	} else if !s.gathered.IsZero() {
		s.gathered, s.reordered = time.Time{}, true
	}
	if !s.reordered {
		return
	}
	s.reordered = false
	slices.SortStableFunc(s.jobs, (*job).compare)
	freePins, pins := mostPins, map[*asker]int{}
	pin := func(j *job) {
		freePins--
		if !j.isLasting() {
			pins[j.asker]++
		}
	}
	for _, j := range s.jobs {
		if j.started && !j.isUpkeep() {
			pin(j)
		}
	}
	var ahead backlog
	gathering, called := !s.gathered.IsZero(), 0
	for _, j := range slices.Clone(s.jobs) {
		near := ahead.of(j) < startBacklog || !now.Before(j.lastTurn())
		if !j.started && near && pins[j.asker] < 3*freePins && !(gathering && j.isLight()) {
			s.startQuestions(now, j)
			pin(j)
			if j.isLight() {
				called += len(j.members)
			}
		}
		// One that is waiting for memory keeps no link busy.
		if j.planned == nil {
			ahead.add(j)
		}
	}
	s.gather(now, gatherNext, called)
}

// gather holds light jobs back for some waves over so many branches.
func (s *Scheduler) gather(now time.Time, waves float64, branches int) {
	pause := waves * float64(min(branches, len(s.roster))) * s.Port.seconds(0, 0)
	if pause > 0 {
		s.gathered = now.Add(seconds(pause))
		s.wakeBy(s.gathered)
	}
}
