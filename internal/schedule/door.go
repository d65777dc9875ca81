package schedule

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/wire"
)

// A question needs a pin at every branch, a core to plan it, memory for its
// replies, and time on the links and the port. Refusing in a second is better than
// failing in thirty, so one that is waiting for any of those after doorTime is
// refused. Any other is then admitted, and is answered however long that takes.
// Familiar questions need no leave of the cores, nor light ones of the port.
const (
	doorTime = 800 * time.Millisecond
	// doorRetry is how often the links and the memory are looked at again for one that is held up.
	doorRetry = 50 * time.Millisecond
	// followTime is the longest that a question waits for one under way to make its view familiar.
	followTime = 4 * time.Second

	// A question is held up while the port is behind by portBacklog, or if it is familiar by twice that.
	// One large question is no overload, and the next may queue behind it for loneBacklog.
	portBacklog, loneBacklog = 500 * time.Millisecond, 2 * time.Second
	// No fewer than portLinks can overload a port.
	portLinks = 64

	// Familiar questions leave together, and share their messages. They gather
	// for gatherEach for each one that comes in a second, but at most for mostGather.
	gatherEach, mostGather = 15 * time.Millisecond, 400 * time.Millisecond
	loadHalfLife           = 2 * time.Second
)

// ErrBusy means that the coordinator cannot serve a question soon enough.
var ErrBusy = errors.New("the links or the coordinator are too busy for this question; ask again in a few seconds")

type door struct {
	// waiting has the questions that have no job, and undecided those that can still be refused, oldest first.
	waiting, undecided []*Question
	// reconsider is when something will next have changed for those that wait.
	reconsider time.Time
	// departure is when familiar questions may next leave, and load counts them.
	departure time.Time
	load      decaying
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
	if err := s.selectMembers(q); err != nil {
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: err})
		return
	}
	if q.Key == "" && !q.TPUT && !q.Cold && q.Alpha == 0 {
		q.view = s.viewFor(now, q)
		if recent := q.view.recent; recent != nil && q.accepts(recent, s.Roster) {
			q.view.count(now, 1)
			s.out.Answers = append(s.out.Answers, Answer{Question: q, Outcome: recent})
			return
		}
		s.load.add(now, loadHalfLife, float64(len(q.members))/float64(len(s.roster)))
	}
	if s.waiting, s.reconsider = append(s.waiting, q), now; !q.Admitted {
		s.undecided = append(s.undecided, q)
	}
}

func (s *Scheduler) selectMembers(q *Question) (err error) {
	if q.members == nil || q.roster != s.Roster {
		q.members, err = s.matching(q.Where)
		q.roster = s.Roster
	}
	return err
}

// Withdraw drops a question that nobody waits for any more.
func (s *Scheduler) Withdraw(now time.Time, q *Question) {
	s.waiting, s.undecided = without(s.waiting, q), without(s.undecided, q)
	if j := q.job; j != nil && slices.Contains(j.questions, q) {
		if j.questions = without(j.questions, q); len(j.questions) == 0 {
			s.drop(now, j)
		}
	}
}

// decide refuses or admits the questions whose doorTime is up.
func (s *Scheduler) decide(now time.Time) {
	for len(s.undecided) > 0 {
		q := s.undecided[0]
		if at := q.arrived.Add(doorTime); now.Before(at) {
			s.wakeBy(at)
			return
		}
		if s.undecided, q.Admitted = without(s.undecided, q), !q.heldUp; q.heldUp {
			s.Withdraw(now, q)
			s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: ErrBusy})
			s.wakeBy(s.reconsider)
		}
	}
}

// startQuestions gives a job to each question at the door that may have one.
func (s *Scheduler) startQuestions(now time.Time) {
	if !now.Before(s.reconsider) {
		s.reconsider = now.Add(time.Hour)
		// If the port is slower than it was thought, more rounds would only lengthen its queue. So familiar questions go on gathering.
		if len(s.waiting) > 0 && s.isOverdue(now, Urgent, 0) {
			s.departure = later(s.departure, now.Add(doorRetry))
		}
		leaving, started := !now.Before(s.departure), len(s.jobs)
		s.waiting = slices.DeleteFunc(s.waiting, func(q *Question) bool {
			again, heldUp := s.consider(now, q, leaving, s.jobs[started:])
			if q.heldUp = heldUp; !again.IsZero() {
				s.reconsider = earlier(s.reconsider, again)
			}
			return again.IsZero()
		})
	}
	s.wakeBy(s.reconsider)
}

// consider starts a job for q or has it share one of the new ones. Otherwise it returns
// when to look again at the latest, and whether q lacks something or only does better to wait.
func (s *Scheduler) consider(now time.Time, q *Question, leaving bool, new []*job) (again time.Time, heldUp bool) {
	familiar := s.guideFor(q) != nil
	led := !familiar && s.hasLeader(q)
	// Behind a job that is held up, questions queue here, where they can still share a job.
	queued := func() bool {
		return q.view != nil && slices.ContainsFunc(s.jobs, func(j *job) bool { return j.view == q.view && j.isHeldUp() })
	}
	switch {
	case familiar && !leaving:
		return s.departure, q.heldUp
	case familiar:
		perSecond := s.load.add(now, loadHalfLife, 0) * math.Ln2 / loadHalfLife.Seconds()
		s.departure = now.Add(min(seconds(perSecond*gatherEach.Seconds()), mostGather))
	case led && now.Sub(q.arrived) < followTime:
		return now.Add(doorRetry), queued()
	}
	// A job that has not been planned yet pins its snapshots after this question arrived.
	for _, j := range new {
		if j.canServe(q, familiar) {
			j.serve(q)
			return time.Time{}, false
		}
	}
	if err := s.selectMembers(q); err != nil {
		s.out.Answers = append(s.out.Answers, Answer{Question: q, Err: err})
		return time.Time{}, false
	}
	if now.Before(q.retry) {
		return q.retry, true
	}
	if queued() || !s.hasPin(q.Asker) || !familiar && !s.hasCore(q.Asker) || !q.Admitted && !q.isSmall(familiar) && s.isOverdrawn(now, q) {
		return now.Add(doorRetry), true
	}
	if !familiar && (led || !q.Admitted) && !(s.hasPort(now, portBacklog) && s.hasLinks(now, q.members, nil, s.reserve(now, q.Asker))) {
		q.retry = now.Add(doorRetry)
		return q.retry, true
	}
	s.startQuestion(now, q)
	return time.Time{}, false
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

// hasCore reports whether another first-time question may be planned. Those that
// have been admitted go first, and no asker takes all of the cores that they share.
func (s *Scheduler) hasCore(asker string) bool {
	all, own := 0, 0
	for _, j := range s.jobs {
		if j.lane() == questionLane && j.planned == nil && j.round == nil {
			if all++; j.questions[0].Asker == asker {
				own++
			}
		}
	}
	width := s.width(questionLane)
	return all < width && own < width-1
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

// hasPort reports whether the port is booked no further ahead than backlog, and is keeping up.
// The booking rests on estimates, so a round of which much is overdue has the last word.
func (s *Scheduler) hasPort(now time.Time, backlog time.Duration) bool {
	leaving, booked := 0, later(s.backlog[Urgent], s.backlog[Ordinary]).Sub(now)
	for _, j := range s.jobs {
		if j.class == Ordinary && j.round != nil && j.round.departed.After(now) {
			leaving++
		}
	}
	return (booked <= backlog || leaving == 1 && booked <= loneBacklog) && !s.isOverdue(now, Ordinary, backlog)
}

// isOverdue reports whether a quarter of the fleet is that late in some round of the class, or of a more urgent one.
func (s *Scheduler) isOverdue(now time.Time, class Class, by time.Duration) bool {
	return slices.ContainsFunc(s.jobs, func(j *job) bool {
		r := j.round
		return r != nil && j.class <= class && j.waitUntil.IsZero() && !r.paged && r.awaited > max(len(s.roster)/4, portLinks) && now.Sub(r.due) > by
	})
}

// isOverdrawn reports whether q's asker has lately had a question of its size admitted whose long reads did not fit the
// links. In a flood nearly every plan ends too late for a refusal, so without this nothing would limit those reads.
func (s *Scheduler) isOverdrawn(now time.Time, q *Question) bool {
	return slices.ContainsFunc(s.jobs, func(j *job) bool {
		return j.overdrawn && len(j.questions) > 0 && j.questions[0].Asker == q.Asker && tierOf(j.k) <= tierOf(q.K) && now.Sub(j.start) < defaultBudget
	})
}

// fitsPort reports whether the port can take a job's first round.
func (s *Scheduler) fitsPort(now time.Time, j *job) bool {
	if j.familiar {
		return j.light || s.hasPort(now, 2*portBacklog)
	}
	return j.class != Ordinary || s.hasPort(now, portBacklog)
}

// fitsLinks reports whether the links can take a job's first round.
func (s *Scheduler) fitsLinks(now time.Time, j *job) bool {
	asker := j.questions[0].Asker
	reserve := s.reserve(now, asker)
	switch {
	case j.class == Exempt || j.class == Urgent && s.isFrugal(now, asker):
		return true
	case j.class == Ordinary && j.familiar:
		reserve -= familiarSeconds
	}
	return s.hasLinks(now, j.members, j.planned.Reads, reserve)
}

// atDoor reports whether the job can still be refused.
func (j *job) atDoor() bool {
	return len(j.rounds) == 0 && len(j.questions) > 0 && !slices.ContainsFunc(j.questions, func(q *Question) bool { return q.Admitted })
}

// isHeldUp reports whether the job serves questions, and its first round has found no room.
func (j *job) isHeldUp() bool { return len(j.rounds) == 0 && len(j.questions) > 0 && !j.retry.IsZero() }

// startRounds starts each round that has been planned, if there is room for it.
func (s *Scheduler) startRounds(now time.Time) {
	for _, j := range s.jobs {
		if j.planned == nil {
			continue
		}
		if !j.retry.After(now) {
			// A question that has been admitted still waits its turn at the port, which soon comes. The links may take far longer.
			first, atDoor := len(j.rounds) == 0 && len(j.questions) > 0, j.atDoor()
			fits := (!first || now.Sub(j.start) > j.budget/2 || s.fitsPort(now, j)) && (!atDoor || s.fitsLinks(now, j)) && s.hasMemory(now, j)
			for _, q := range j.questions {
				q.heldUp = atDoor && !fits
			}
			if fits {
				if first && !atDoor {
					j.overdrawn = s.hasLongRead(j) && !s.fitsLinks(now, j)
				}
				s.startRound(now, j)
				continue
			}
			j.retry = now.Add(doorRetry)
		}
		s.wakeBy(j.retry)
	}
}
