package schedule

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"
)

// All jobs stand in one queue, whether they have started or not, and each has a
// cost in seconds (cost.go). A job's backlog is the cost of those ahead of it. The
// queue's order decides who goes first at the port, and two rules use it:
//
//   - A question is admitted, as it arrives, if its backlog and its own cost fit its
//     budget (admission.go). Otherwise it is refused. One that has been admitted is never refused.
//   - A job starts when its backlog is under startBacklog.
//
// The order is by priority, and then by turn. A job's turn is the time at which it would
// end if the coordinator were shared evenly among the askers, and each asker's jobs were served in order.
// So an asker with many jobs waits mostly for those. A job's own cost counts costWeight times, so short jobs pass
// long ones. No turn is later than the job's budget, so none is passed for ever.
const (
	// costWeight makes the order nearly shortest first. A few questions are a hundred times dearer than the rest, and in order of arrival all would wait for those.
	costWeight = 8
	// A job is long if it takes over longCost of its links.
	longCost = 2.5
	// From busyBacklog on, bytes cost more time than round trips do. It then pays to wait for another job and share its work.
	busyBacklog = 1.0
	// startBacklog is enough work under way to keep the links busy, and little enough that a new job is not lost among it.
	startBacklog, burstBacklog = 4.0, 12.0
	// A narrow job reads at most that part of the fleet.
	narrow = 1.0 / 8
	// An asker's light jobs are urgent while they take under urgentFraction of the coordinator.
	urgentFraction = 0.5
	// loadHalfLife is how fast past work is forgotten.
	loadHalfLife = 20 * time.Second
)

// ErrBusy means that the coordinator cannot answer a question within its budget.
var ErrBusy = errors.New("the links or the coordinator are too busy for this question; ask again in a few seconds")

type queue struct {
	// jobs is in the queue's order, as of the last Advance.
	jobs []*job
	// reordered means that some job has come, gone or changed its cost since then.
	reordered bool
	// nextStart is when time alone next lets a job start, or zero.
	nextStart time.Time

	askers map[string]*asker
	// upkeeper owns the jobs of upkeep.
	upkeeper asker

	admission
}

// An asker is a token or an address.
type asker struct {
	// load is the part of the coordinator that its jobs have lately taken, by their priority.
	load [Ordinary + 1]average
	// bytes is the memory that its jobs hold, and planning counts those that are on a core.
	bytes, planning int
	// claims is at least how many of its questions have one.
	claims int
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
	a.rate = a.read(now) + amount*math.Ln2/loadHalfLife.Seconds()
	a.at = now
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
	s.slide(q)
	j := s.newQuestionJob(now, q, members)
	if i := slices.IndexFunc(s.jobs, func(other *job) bool { return other.canServe(j) }); i >= 0 {
		s.merge(s.jobs[i], j)
		delete(s.claims, claimKeyOf(j))
	} else if s.admit(now, j) {
		q.job, s.jobs = j, append(s.jobs, j)
		s.gather(now, j)
	} else {
		q.Hold = nil
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: ErrBusy})
	}
}

// merge has j answer the question of a new job too. If j has not started, it takes the earlier place of the two and the later wait.
func (s *Scheduler) merge(j, new *job) {
	if !j.started {
		s.reordered = s.reordered || j.isHeld()
		j.onApproval = j.onApproval && new.questions[0].Admitted
		if !j.waitUntil.IsZero() {
			j.waitUntil, j.deadline = new.waitUntil, new.deadline
		}
		if new.compare(j) < 0 {
			j.asker = new.asker
			j.priority = new.priority
			j.turn = new.turn
			s.reordered = true
		}
	}
	q := new.questions[0]
	j.questions = append(j.questions, q)
	j.k = max(j.k, q.K)
	q.job = j
}

// Release lets a question with a Hold start. It reports false if that question was answered, or its job
// was started for another, during the hold. That was too early to serve it: withdraw it, and ask anew.
func (s *Scheduler) Release(q *Question) (waiting bool) {
	q.Hold, s.reordered = nil, true
	return q.job != nil && !q.job.started && !q.job.over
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

// askerNamed returns the asker with that name. When it adds one, it forgets those that have no job, no claim and next to no load.
func (s *Scheduler) askerNamed(now time.Time, name string) *asker {
	if s.askers[name] == nil {
		busy := map[*asker]bool{}
		for _, j := range s.jobs {
			busy[j.asker] = true
		}
		maps.DeleteFunc(s.askers, func(_ string, a *asker) bool {
			return !busy[a] && a.claims == 0 && a.load[Urgent].read(now)+a.load[Ordinary].read(now) < 0.01
		})
		s.askers[name] = &asker{}
	}
	return s.askers[name]
}

// compare gives the queue's order. The yardstick waits its turn among the ordinary jobs.
func (j *job) compare(other *job) int {
	rank := [priorities]int{Ordinary: 1, Exempt: 1, Background: 2}
	return cmp.Or(rank[j.priority]-rank[other.priority], j.turn.Compare(other.turn))
}

// mayBeUrgent reports whether an asker may have another urgent job. One that floods the coordinator with light questions may not.
func (s *Scheduler) mayBeUrgent(now time.Time, a *asker) bool {
	queued := 0.0
	for _, j := range s.jobs {
		if j.asker == a && j.priority == Urgent && !j.started && !j.follows() {
			queued += j.cost.common()
		}
	}
	return a.load[Urgent].read(now) < urgentFraction && queued < startBacklog
}

// isAnyPassedOver reports whether an ordinary job is past its budget and still has work to do, while urgent ones take much of the links, or the cores are pressed.
// New light jobs then queue behind it. Otherwise those of many askers together could keep those from it for good.
func (s *Scheduler) isAnyPassedOver(now time.Time) bool {
	urgent := 0.0
	for _, a := range s.askers {
		urgent += a.load[Urgent].read(now)
	}
	return (urgent >= urgentFraction || s.usualStretch >= pressedStretch) && slices.ContainsFunc(s.jobs, func(j *job) bool {
		return j.priority == Ordinary && !j.isUpkeep() && j.cost.seconds() > 0 && now.Sub(j.arrived) > max(j.budget, defaultBudget)
	})
}

// place gives a new job its priority, its cost and its turn.
func (s *Scheduler) place(now time.Time, j *job) {
	if j.isLight() && s.mayBeUrgent(now, j.asker) && !s.isAnyPassedOver(now) {
		j.priority = Urgent
	}
	s.reserve(j)
	s.takeTurn(now, j)
}

// takeTurn sets a job's turn by its present cost. No turn is later than the end of the budget.
func (s *Scheduler) takeTurn(now time.Time, j *job) {
	j.turn = j.arrived.Add(min(s.fairTime(now, j, j.due())+seconds((costWeight-1)*j.reserved.seconds()), j.budget))
	if j.hasWaited {
		j.turn = j.arrived
	}
	s.reordered = true
}

// due gives the order of one asker's jobs: by arrival plus weighted cost, less the haste of a short wait.
func (j *job) due() time.Time {
	return j.arrived.Add(seconds(costWeight*j.reserved.seconds()) - j.haste())
}

// haste is how much sooner than the usual budget the job is to end.
func (j *job) haste() time.Duration { return max(0, defaultBudget-j.budget) }

// fairTime returns how long a job would take under even sharing within its priority, behind those of its asker's that are
// due by some time. Each other asker gets as much as the job's asker, if it has that much queued or on its way.
func (s *Scheduler) fairTime(now time.Time, j *job, due time.Time) time.Duration {
	if j.priority > Ordinary {
		return 0
	}
	own, queued := j.cost.seconds(), map[*asker]float64{}
	for _, other := range s.jobs {
		switch {
		case other == j || other.priority != j.priority || other.isUpkeep():
		case other.asker == j.asker:
			if !other.due().After(due) {
				own += other.costTo(j).seconds()
			}
		default:
			queued[other.asker] += other.costTo(j).common()
		}
	}
	all := seconds(own)
	for _, a := range s.askers {
		if a != j.asker {
			all += seconds(min(queued[a]+a.load[j.priority].read(now)*own, own))
		}
	}
	return all
}

// A backlog adds up the costs of urgent and ordinary questions. A job delays one with the same slowest link by its whole
// cost. It delays any other in proportion to the part of the fleet that it reads.
type backlog struct {
	all    delay
	byLink map[*branch]delay
}

// A delay is by how many seconds some work holds up a short job, and a long one.
type delay struct{ short, long float64 }

func (b *backlog) add(j *job) {
	// A cost leaves out the last few links, so one of those cannot hold up the queue.
	if j.priority > Ordinary || j.isUpkeep() || j.follows() || j.round != nil && j.round.trails {
		return
	}
	b.addCost(j.cost, j.costToShort(), j.slowest)
}

// addCost adds work that costs long jobs and short ones so much.
func (b *backlog) addCost(long, short cost, slowest *branch) {
	if b.byLink == nil {
		b.byLink = map[*branch]delay{}
	}
	own := b.byLink[slowest]
	b.all = delay{b.all.short + short.common(), b.all.long + long.common()}
	b.byLink[slowest] = delay{own.short + short.seconds() - short.common(), own.long + long.seconds() - long.common()}
}

func (j *job) isLong() bool { return j.cost.links > longCost }

// costToShort returns the part of a job's cost that holds up a short one. That is little of
// a long transfer which has begun, since links let shorter messages pass.
func (j *job) costToShort() cost {
	c := j.cost
	if j.started && j.isLong() {
		c.links = busyBacklog
	}
	return c
}

// costTo returns the part of a job's cost that holds up another.
func (j *job) costTo(other *job) cost {
	if other.isLong() {
		return j.cost
	}
	return j.costToShort()
}

func (b *backlog) of(j *job) float64 {
	if j.isLong() {
		return b.all.long + b.byLink[j.slowest].long
	}
	return b.all.short + b.byLink[j.slowest].short
}

// backlogOf returns the backlog of a job that is not in the queue yet.
func (s *Scheduler) backlogOf(j *job) float64 {
	var ahead backlog
	for _, other := range s.jobs {
		if other.compare(j) <= 0 {
			ahead.add(other)
		}
	}
	return ahead.of(j)
}

// workFor returns the seconds of work that the whole queue has for a job's links, be it ahead of the job or not.
func (s *Scheduler) workFor(j *job) float64 {
	var all backlog
	for _, other := range s.jobs {
		all.add(other)
	}
	return all.of(j)
}

// backlogToStart is longer for a short job while its slowest link has credit, which that spends at its
// whole rate. Costs overrate bytes about twice, so the credit counts twice.
// So all the panels of a new dashboard start together, and the last do not wait for a round trip of the first.
func (j *job) backlogToStart() float64 {
	if j.slowest == nil || j.isLong() {
		return startBacklog
	}
	credit := min(j.slowest.Link.UpCredit, j.slowest.Link.DownCredit)
	return max(startBacklog, min(2*credit*j.byteSeconds, burstBacklog))
}

// maySlipIn reports whether a short job on few branches may start behind a long queue. While the cores are pressed, that queue is
// for them, and the job takes next to nothing of them. It waits mostly for the work on its own slowest link.
func (s *Scheduler) maySlipIn(j *job, ahead *backlog) bool {
	return s.usualStretch >= pressedStretch && !j.isLong() && j.cost.breadth <= narrow && narrow*ahead.all.short+ahead.byLink[j.slowest].short < startBacklog
}

// lastTurn is when a round starts whatever the memory. A short wait does not bring that forward.
func (j *job) lastTurn() time.Time { return later(j.deadline, j.arrived.Add(defaultBudget)) }

// lastStart is when a job starts whatever its backlog. That slows the jobs that are under way, so it comes as late as it can.
func (j *job) lastStart() time.Time { return j.lastMoment().Add(-j.leastRound()) }

// startJobs puts the queue in order, and starts the jobs that are near enough to its head.
func (s *Scheduler) startJobs(now time.Time) {
	if s.reordered || !s.nextStart.IsZero() && !now.Before(s.nextStart) {
		s.reorder(now)
	}
	if !s.nextStart.IsZero() {
		s.wakeBy(s.nextStart)
	}
}

func (s *Scheduler) reorder(now time.Time) {
	s.reordered, s.nextStart = false, time.Time{}
	slices.SortStableFunc(s.jobs, (*job).compare)
	s.shareOutCores(now)
	var ahead backlog
	for _, j := range slices.Clone(s.jobs) {
		near := (ahead.of(j) < j.backlogToStart() || s.maySlipIn(j, &ahead)) && !j.follows()
		at := j.notBefore
		j.awaitsLinks = !near
		if !near {
			at = j.lastStart()
		} else if j.awaitsCores {
			// No event tells that enough replies have come.
			at = earlier(j.lastStart(), now.Add(reviewEvery))
		} else if !j.started && s.isViewBehind(now, j) {
			// No event tells that the other job's calls have left.
			at = later(at, earlier(j.arrived.Add(mostGathering), now.Add(reviewEvery)))
		}
		switch {
		case j.started || j.isHeld():
		case now.Before(at):
			s.nextStart = earlier(cmp.Or(s.nextStart, at), at)
		case !near && j.onApproval:
			s.answer(j, nil, ErrBusy)
			s.drop(now, j)
		default:
			s.startQuestions(now, j)
		}
		// One that is waiting for memory or for the cores keeps no link busy.
		if j.planned == nil && (j.started || !j.awaitsCores) {
			ahead.add(j)
		}
	}
}
