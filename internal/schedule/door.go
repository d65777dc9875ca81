package schedule

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/wire"
)

// A question is admitted when there is a pin for it at every branch, memory for
// its replies, and time for it on the links. Refusing in a second is better than
// failing in thirty, so one that cannot be admitted within doorTime is refused.
// Small familiar questions need no leave of the links: they are charged like any
// other, and so push the costly ones out.
const (
	doorTime = 800 * time.Millisecond
	// After lastRefusal a refusal would come too late, so a question whose plan has taken that long is admitted.
	lastRefusal = 900 * time.Millisecond
	// doorRetry is how often a question at the door is considered again.
	doorRetry = 50 * time.Millisecond
	// mostPlanned is how many new questions are planned at once. Hundreds would take the processors from all else.
	mostPlanned = 8
	// followTime is the longest that a question waits for one under way to make its view familiar.
	followTime = 4 * time.Second

	// A link takes a burst of burstSeconds of its time, beyond its steady share.
	burstSeconds = 5
	// An asker who has had all of the links' time lately must leave reserveSeconds of it to others.
	reserveSeconds = 0.5
	// Even a short read is not admitted behind more than mostOwed seconds of others, since its next round may be long.
	mostOwed = 8
	// useHalfLife is how fast an asker's use is forgotten.
	useHalfLife = 20 * time.Second
	// A question is held up if over one link in crowdedLinks has no room for it. A few are always in trouble.
	crowdedLinks = 40
	// And it is held up while the port is booked further ahead than portBacklog.
	portBacklog = 500 * time.Millisecond

	// Familiar questions leave together, and share their messages. They gather
	// for gatherEach for each one that comes in a second, but at most for mostGather.
	gatherEach, mostGather = 15 * time.Millisecond, 400 * time.Millisecond
	loadHalfLife           = 2 * time.Second
)

// ErrBusy means that the coordinator cannot serve a question soon enough.
var ErrBusy = errors.New("the links or the coordinator are too busy for this question; ask again in a few seconds")

type door struct {
	waiting []*Question
	// departure is when familiar questions may next leave, and load counts them.
	departure time.Time
	load      decaying
	// use has each asker's recent time on the links, and allUse the sum.
	use    map[string]*decaying
	allUse decaying
}

// A decaying sum forgets half of itself in each half-life.
type decaying struct {
	sum float64
	at  time.Time
}

func (d *decaying) add(now time.Time, halfLife time.Duration, x float64) float64 {
	d.sum, d.at = d.sum*math.Exp2(-now.Sub(d.at).Seconds()/halfLife.Seconds())+x, now
	return d.sum
}

// Ask takes a question. Its Answer comes in some later Actions, unless it is withdrawn.
func (s *Scheduler) Ask(now time.Time, q *Question) {
	q.arrived = now
	members, err := s.matching(q.Where)
	if err != nil {
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: err})
		return
	}
	if q.Key == "" && !q.TPUT && !q.Cold && q.Alpha == 0 {
		q.view = s.viewFor(now, q)
		if recent := q.view.recent; recent != nil && recent.serves(q, s.RosterVersion) {
			s.out.Answers = append(s.out.Answers, Answer{Question: q, Outcome: recent})
			return
		}
		s.load.add(now, loadHalfLife, float64(len(members))/float64(len(s.roster)))
	}
	s.waiting = append(s.waiting, q)
}

// Withdraw drops a question that nobody waits for any more.
func (s *Scheduler) Withdraw(now time.Time, q *Question) {
	s.waiting = without(s.waiting, q)
	if j := q.job; j != nil && slices.Contains(j.questions, q) {
		if j.questions = without(j.questions, q); len(j.questions) == 0 {
			s.drop(now, j)
		}
	}
}

// startQuestions gives a job to each question at the door that may have one.
func (s *Scheduler) startQuestions(now time.Time) {
	leaving, started := !now.Before(s.departure), len(s.jobs)
	s.waiting = slices.DeleteFunc(s.waiting, func(q *Question) bool {
		familiar := s.guideFor(q) != nil
		switch {
		case familiar && !leaving && now.Sub(q.arrived) < doorTime:
			s.wakeBy(earlier(s.departure, q.arrived.Add(doorTime)))
			return false
		case !familiar && s.hasLeader(q) && now.Sub(q.arrived) < followTime:
			if q.admitted = now.Sub(q.arrived) >= doorTime; !q.admitted {
				s.wakeBy(q.arrived.Add(doorTime))
			}
			s.wakeBy(q.arrived.Add(followTime))
			return false
		case familiar:
			perSecond := s.load.add(now, loadHalfLife, 0) * math.Ln2 / loadHalfLife.Seconds()
			s.departure = now.Add(min(seconds(perSecond*gatherEach.Seconds()), mostGather))
		}
		// A job that has not been planned yet pins its snapshots after this question arrived.
		for _, j := range s.jobs[started:] {
			if j.canServe(q, familiar) {
				j.serve(q)
				return true
			}
		}
		members, err := s.matching(q.Where)
		// Behind a job that is held up, questions queue here, where they can still share a job.
		queued := q.view != nil && slices.ContainsFunc(s.jobs, func(j *job) bool {
			return j.view == q.view && len(j.questions) > 0 && len(j.rounds) == 0 && (j.planned != nil || q.admitted && !familiar)
		})
		queued = queued || !familiar && s.planningFirstRounds() >= mostPlanned
		if err == nil && !queued && s.hasPin(q.Asker) && (familiar || q.admitted && !s.hasLeader(q) || s.hasRoom(now, members, nil, q.Asker)) {
			s.startQuestion(now, q, members)
			return true
		}
		if err == nil && (q.admitted || now.Sub(q.arrived) < doorTime) {
			s.wakeBy(now.Add(doorRetry))
			return false
		} else if err == nil {
			err = ErrBusy
		}
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: err})
		return true
	})
}

// hasLeader reports whether q should wait for other questions' jobs to make it
// familiar. A second small one costs the links little, and saves its asker a round.
func (s *Scheduler) hasLeader(q *Question) bool {
	leaders := 0
	for _, j := range s.jobs {
		if q.view != nil && j.view == q.view && j.depth >= q.K && len(j.questions) > 0 {
			leaders++
		}
	}
	return leaders > 1 || leaders == 1 && q.K > tiers[0]
}

// planningFirstRounds counts the questions' jobs, but for the small ones, whose first round is being planned.
func (s *Scheduler) planningFirstRounds() (n int) {
	for _, j := range s.jobs {
		if len(j.questions) > 0 && j.class != Urgent && len(j.rounds) == 0 && j.planned == nil {
			n++
		}
	}
	return n
}

// hasPin reports whether another job may start. Each holds a pin at each of its
// branches. No asker takes them all, and upkeep has some of its own.
func (s *Scheduler) hasPin(asker string) bool {
	all, own := 0, 0
	for _, j := range s.jobs {
		if len(j.questions) > 0 {
			if all++; j.questions[0].Asker == asker {
				own++
			}
		}
	}
	room := wire.MaxPins - mostUpkeepJobs
	return all < room && own < room*7/8
}

// hasRoom reports whether the port and the links can take some reads now. With none, it
// reports whether they could take any. A link that is idle takes whatever comes,
// and the plan's budget decides whether that is too much.
func (s *Scheduler) hasRoom(now time.Time, members []*branch, reads []*plan.Read, asker string) bool {
	if s.backlog[Ordinary].Sub(now) > portBacklog {
		return false
	}
	var reserve float64
	if use := s.use[asker]; use != nil {
		reserve = reserveSeconds * use.add(now, useHalfLife, 0) / max(s.allUse.add(now, useHalfLife, 0), 1e-9)
	}
	crowded := 0
	for i, b := range members {
		if b.Absence != nil || reads != nil && reads[i] == nil {
			continue
		}
		l := s.usualLink(b)
		var down, up float64
		if reads != nil {
			down, up = linkTime(l, reads[i])
		}
		fits := func(a *account, cost, credit float64) bool {
			level := a.drain(now, l.Share)
			if cost > longSeconds {
				return a.owed < reserveSeconds && level < mostLong || level+cost+reserve <= burstSeconds && a.owed+cost+reserve <= credit
			}
			return level+cost+reserve <= burstSeconds && a.owed <= mostOwed
		}
		if !fits(&b.down, down, l.DownCredit/max(l.Down, 1)) || !fits(&b.up, up, l.UpCredit/max(l.Up, 1)) {
			crowded++
		}
	}
	return crowded <= len(members)/crowdedLinks
}

// charge counts some seconds of the links' time against an asker.
func (d *door) charge(now time.Time, asker string, linkSeconds float64) {
	if d.use[asker] == nil {
		maps.DeleteFunc(d.use, func(_ string, use *decaying) bool { return now.Sub(use.at) > 10*useHalfLife })
		d.use[asker] = &decaying{}
	}
	d.use[asker].add(now, useHalfLife, linkSeconds)
	d.allUse.add(now, useHalfLife, linkSeconds)
}

// atDoor reports whether the job can still be refused.
func (j *job) atDoor() bool {
	return len(j.rounds) == 0 && len(j.questions) > 0 && !j.questions[0].admitted
}

// startRounds starts each round that has been planned, if there is room for it.
// Once a job's first round has started, the job is never refused.
func (s *Scheduler) startRounds(now time.Time) {
	for _, j := range slices.Clone(s.jobs) {
		if j.planned == nil {
			continue
		}
		if j.atDoor() && now.Sub(j.questions[0].arrived) > lastRefusal {
			j.questions[0].admitted = true
		}
		atDoor := j.atDoor()
		if j.retry.After(now) {
			s.wakeBy(j.retry)
		} else if s.hasMemory(j) && (!atDoor || j.class != Ordinary || s.hasRoom(now, j.members, j.planned.Reads, j.questions[0].Asker)) {
			s.startRound(now, j)
		} else if atDoor && now.Sub(j.questions[0].arrived) >= doorTime {
			s.answer(j, nil, ErrBusy)
			s.drop(now, j)
		} else {
			j.retry = now.Add(doorRetry)
			s.wakeBy(j.retry)
		}
	}
}
