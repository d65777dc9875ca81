package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
)

// newQuestionJob returns the job that a question would have on its own, with its cost and its place.
func (s *Scheduler) newQuestionJob(now time.Time, q *Question, members []*branch) *job {
	j := newJob(now, s.askerNamed(now, q.Asker), Ordinary, members, defaultBudget)
	j.selection = q.Selection
	j.also, j.before, j.rises = q.others(), q.Before, q.Rises
	j.where = whereOf(q)
	j.k = q.K
	j.questions, j.parts, j.era = []*Question{q}, q.Parts, s.era
	j.familiar = q.Key != "" || q.learns() && s.guideFor(q) != nil
	if q.TPUT {
		j.priority = Exempt
		j.budget = yardstickBudget
		j.deadline = now.Add(yardstickBudget * 3 / 2)
	}
	if q.Wait > 0 {
		j.budget = max(q.Wait, leastBudget)
		j.waitUntil, j.deadline = now.Add(q.Wait), now.Add(j.budget)
	}
	if !q.Due.IsZero() {
		// The first round leaves half of the time to the others, unless the asker wants to wait.
		j.cutoff = q.Due.Add(-answerTime)
		half := now.Add(j.cutoff.Sub(now) / 2)
		if q.Wait > 0 {
			j.waitUntil = now.Add(q.Wait - q.Waited)
			j.budget = min(j.budget, max(q.Wait-q.Waited, half.Sub(now), leastBudget))
		}
		j.deadline = earlier(j.cutoff, later(j.waitUntil, earlier(j.deadline, half)))
	}
	s.place(now, j)
	// While its links are busy, a first-time question follows a job that is making its view, and is then familiar.
	if i := slices.IndexFunc(s.jobs, j.canFollow); i >= 0 && s.shouldFollow(j, i) {
		j.forerunner, j.familiar = s.jobs[i], true
		s.place(now, j)
	}
	return j
}

// learns reports whether the question uses and changes what the coordinator has learned.
func (q *Question) learns() bool { return q.Key == "" && !q.TPUT && !q.Cold && q.Alpha == 0 }

// canServe reports whether j can also answer the question of a new job. If j has started, the question's MaxAge must
// accept its snapshots. Questions with different k share only if both are familiar: an untried k may have no cheap proof.
func (j *job) canServe(other *job) bool {
	if len(j.questions) == 0 {
		return false
	}
	first, q := j.questions[0], other.questions[0]
	if !first.learns() || !q.learns() || j.selection != other.selection || j.also != other.also || j.before != other.before || j.rises != other.rises || j.where != other.where || first.Wait != q.Wait {
		return false
	}
	if !slices.Equal(first.Without, q.Without) || j.cutoff.Sub(other.cutoff).Abs() > answerTime/2 {
		return false
	}
	// A job waits as long as its last question asks. That must not put off the answer to its first.
	if q.Wait > 0 && other.arrived.Sub(j.arrived) > answerTime/2 {
		return false
	}
	// A job that follows another cannot start yet, so it serves only questions that wait for the same job.
	if j.forerunner != other.forerunner && j != other.forerunner {
		return false
	}
	alike := j.k == other.k || j.familiar && other.familiar && tierOf(j.k) == tierOf(other.k)
	return alike && (!j.started || q.MaxAge > 0 && q.arrived.Sub(j.start) <= q.MaxAge && q.K <= j.k && q.Wait == 0 && j.era == other.era)
}

// canFollow reports whether another job, which is ahead of a new one, will leave that a good guess. A crowd that asks
// one new question then fetches its reports once, and only differences after that.
func (j *job) canFollow(other *job) bool {
	// A guess that has failed so badly that its job is long would fail the new one too.
	remakes := len(other.rounds) > 0 && other.isLong() && tierOf(j.k) == tierOf(other.k)
	if (j.familiar || other.familiar) && !remakes || other.isUpkeep() || !other.waitUntil.IsZero() {
		return false
	}
	// One for far fewer items is through sooner on its own. Any other would cost as much as the one that has started, whatever its price says.
	if other.compare(j) > 0 && (!other.started || tierOf(j.k) < tierOf(other.k)) {
		return false
	}
	return j.questions[0].learns() && other.questions[0].learns() && j.selection == other.selection && j.where == other.where && j.k <= other.k
}

// aloneSeconds is the most of its links' share that a job takes to save itself the wait for another.
const aloneSeconds = 1.0

// shouldFollow reports whether a job should follow the one at some place in the queue. That costs it the rest of that
// job and then a round, so a cheap one goes alone, unless the links have much work or is the third of a crowd.
func (s *Scheduler) shouldFollow(j *job, place int) bool {
	work := s.workFor(j)
	cheap := j.reserved.links <= aloneSeconds && !s.jobs[place].isLong()
	return work >= busyBacklog && (!cheap || work >= 2*startBacklog || slices.ContainsFunc(s.jobs[place+1:], j.canFollow))
}

// releaseFollowers places anew the jobs that have waited for one that is over. It may have left no guess.
func (s *Scheduler) releaseFollowers(now time.Time, forerunner *job) {
	for _, j := range s.jobs {
		if j.forerunner == forerunner {
			q := *j.questions[0]
			q.K = j.k
			j.forerunner = nil
			j.priority = Ordinary
			j.familiar = s.guideFor(&q) != nil
			s.place(now, j)
		}
	}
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
	j.members = members
	j.forerunner = nil
	q.K = j.k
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
		options := plan.Options{Selection: j.selection, Start: j.start, Also: j.also, Before: j.before, Rises: j.rises, Budget: j.budget.Seconds(), Alpha: alpha, Salt: s.salts.Uint64()}
		if v := j.view; v != nil {
			from = v.guess
			// The guide may have been forgotten while the job waited for a core.
			if guide != nil && guide.guess == nil {
				guide = nil
			}
			s.recall(j, cmp.Or(guide, v), branches, &options)
			// A new guess is made for the largest k that the view has been asked for. A familiar question keeps to its guide's k.
			options.Depth = v.k
			if guide != nil {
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
		// While the cores are pressed, a guess that has just served will do for the next question too.
		if result.NextGuess != nil && !s.isPressed(now) {
			s.guessLater(now, j, from, result.NextGuess)
		}
	}
}

// guessLater starts a job that makes a view's next guess, so that the answer need not wait for that. The old guess has
// just served in one round, and will do meanwhile. The new job sends no read, and takes over the memory of the replies.
func (s *Scheduler) guessLater(now time.Time, answered *job, from *plan.Guess, next func() *plan.Guess) {
	p := &guessing{Job: answered.plan, next: next}
	j := newJob(now, answered.asker, answered.priority, nil, upkeepBudget)
	j.bytes, answered.bytes = answered.bytes, 0
	j.state, answered.state = answered.state, 0
	j.started = true
	j.plan = p
	j.pin = answered.pin
	j.view = answered.view
	j.familiar = true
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
