package schedule

import (
	"fmt"
	"maps"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/wire"
)

// A question can be refused only as it arrives. So it is admitted only if it is sure of a pin, and is expected to end in time.
//
// Costs are estimates, so admission goes by how fast the queue really drains (drain.go).
//
// A request that has several questions, such as the points of a history, is admitted or refused as a whole.
//
// A question that is refused and asked again has a claim. Questions that came later leave room for it, so it is admitted in the end.
const (
	// mostPins is how many jobs may be in the queue. Each will hold a pin at each of its branches.
	mostPins = wire.MaxPins - mostUpkeepJobs
	// Jobs with a long wait may hold lastingPins of those.
	lastingPins = mostPins * 7 / 8

	// A claim counts once its question has been refused for claimAfter. It is forgotten after claimLife without asking.
	claimAfter, claimLife = 5 * time.Second, 150 * time.Second
	// For claimPause after each asking, not even a job that could start at once may take its room.
	claimPause = 3 * time.Second
	// The claims of one asker and of all are bounded.
	mostOwnClaims, mostClaims = 256, 4096
	// Claims keep at most claimedPins free, or as many as the largest needs. That admits the oldest, and those that are never asked again shut nobody out.
	claimedPins = mostPins / 8
)

type admission struct {
	claims map[claimKey]*queueClaim
	// lastClaim is when the newest began.
	lastClaim time.Time
	// promised has the requests for which pins are set aside, each with the job by which it was admitted.
	promised map[*Parts]*job
}

// Parts joins the questions of one request. They are admitted or refused together.
// Count pins are then set aside until End, so at most that many may be under way at once.
type Parts struct {
	Count   int
	refused bool
}

// Admit decides on a request before its parts are asked, by its ranking, or else by one of its lookups.
// If the roster cannot select that one's branches, it leaves the decision to the first part.
func (s *Scheduler) Admit(now time.Time, q *Question) error {
	members, err := s.matching(q.Where)
	if err == nil && !s.admit(now, s.newQuestionJob(now, q, members)) {
		return ErrBusy
	}
	return nil
}

// End frees the pins of a request that will ask no more questions.
func (s *Scheduler) End(p *Parts) { delete(s.promised, p) }

// pins returns how many a new job needs, with the other parts of its request.
func (j *job) pins() int {
	if j.parts == nil {
		return 1
	}
	return j.parts.Count
}

type claimKey struct {
	asker    *asker
	question xxh3.Uint128
}

// A queueClaim is a question that has been refused ever since some time.
type queueClaim struct {
	// It was last asked at last, and keeps its room until lapses, by when it should have been asked again.
	since, last, lapses time.Time
	// pins is how many it needs, if it lacked those. Otherwise it lacked the time for its cost.
	pins    int
	cost    cost
	slowest *branch
}

// claimKeyOf leaves out the edges of a window, which may move from one asking to the next.
func claimKeyOf(j *job) claimKey {
	q, keys := j.questions[0], j.selection
	keys.Since, keys.Until = 0, 0
	text := fmt.Sprintf("%#v %d %d %q %d %t %t %d ", keys, j.k, j.also, q.Key, q.Wait, q.Cold, q.TPUT, j.pins())
	return claimKey{j.asker, xxh3.HashString128(text + j.where)}
}

// A precedence is what the older claims demand of a new job.
type precedence struct {
	// time has all their costs, and pressing those of the ones that have just been asked.
	time, pressing backlog
	// pins is how many are kept free for those that lack some, and ownPins the part of that for the job's asker.
	pins, ownPins int
}

// precedenceOver adds up the claims that are older than a job's own. Of each other asker only
// the oldest counts, so that an asker gains nothing over the others by asking many questions.
func (s *Scheduler) precedenceOver(now time.Time, j *job, since time.Time) (p precedence) {
	add := func(c *queueClaim) {
		if c.pins > 0 {
			p.pins = min(p.pins+c.pins, max(claimedPins, p.pins, c.pins))
			return
		}
		p.time.addCost(c.cost, c.cost, c.slowest)
		if now.Sub(c.last) < claimPause {
			p.pressing.addCost(c.cost, c.cost, c.slowest)
		}
	}
	oldest := map[*asker]*queueClaim{}
	for key, c := range s.claims {
		switch other := oldest[key.asker]; {
		case !c.since.Before(since) || c.last.Sub(c.since) < claimAfter || now.After(c.lapses):
		case key.asker == j.asker:
			add(c)
		case other == nil || c.since.Before(other.since):
			oldest[key.asker] = c
		}
	}
	p.ownPins = p.pins
	for _, c := range oldest {
		add(c)
	}
	return p
}

// admit reports whether a new job may join the queue.
func (s *Scheduler) admit(now time.Time, j *job) bool {
	switch p := j.parts; {
	case p == nil:
		return s.admitOrClaim(now, j)
	case s.promised[p] == nil && !p.refused:
		own := j.cost
		if j.questions[0].Key != "" { // lookups cost little beside a ranking
			j.cost = own.times(float64(p.Count))
		}
		p.refused = !s.admitOrClaim(now, j)
		j.cost = own
		if !p.refused {
			s.promised[p] = j
		}
	}
	return !j.parts.refused
}

// admitOrClaim reports whether there are pins and time for a new job. If not, it notes the claim.
func (s *Scheduler) admitOrClaim(now time.Time, j *job) bool {
	key := claimKeyOf(j)
	if j.questions[0].Sequel {
		delete(s.claims, key)
		return s.hasPinFor(j, precedence{})
	}
	c := s.claims[key]
	if c == nil || now.Sub(c.last) > claimLife {
		// No two claims have one age, or neither would leave room for the other.
		s.lastClaim = later(now, s.lastClaim.Add(1))
		c = &queueClaim{since: s.lastClaim, last: now}
	}
	older, hasClaim := s.precedenceOver(now, j, c.since), now.Sub(c.since) >= claimAfter
	// The oldest claim has stood in line for its turn, so nothing that is asked from now on passes it.
	if hasClaim && older.time.of(j) == 0 {
		j.hasWaited = true
		s.takeTurn(now, j)
	}
	hasPin := s.hasPinFor(j, older)
	hasTime := hasPin && s.hasTimeFor(now, j, older, hasClaim)
	j.onApproval = hasPin && !hasTime && j.questions[0].Admitted
	if hasTime || j.onApproval {
		delete(s.claims, key)
		return true
	}
	c.last, c.lapses = now, now.Add(claimPause+2*now.Sub(c.last))
	c.pins, c.cost, c.slowest = 0, j.cost, j.slowest
	if !hasPin {
		c.pins = j.pins()
	}
	if s.claims[key] != nil || j.asker.claims < mostOwnClaims && len(s.claims) < mostClaims {
		if s.claims[key] == nil {
			j.asker.claims++
		}
		s.claims[key] = c
	}
	return false
}

// countClaims forgets the claims that nobody asks any more, and counts each asker's.
func (s *Scheduler) countClaims(now time.Time) {
	for _, a := range s.askers {
		a.claims = 0
	}
	maps.DeleteFunc(s.claims, func(_ claimKey, c *queueClaim) bool { return now.Sub(c.last) > claimLife })
	for key := range s.claims {
		key.asker.claims++
	}
}

// hasTimeFor reports whether a new job is expected to end within its budget, behind the older claims. One that could
// start now is admitted whatever it seems to cost, since only its plan can tell.
func (s *Scheduler) hasTimeFor(now time.Time, j *job, older precedence, hasClaim bool) bool {
	backlog := s.backlogOf(j)
	if j.follows() && !j.forerunner.started {
		backlog = s.backlogOf(j.forerunner)
	}
	switch {
	case j.hasWaited:
		return s.hasRoomAtTheHead(j)
	case j.follows():
	case backlog < startBacklog && (j.priority == Urgent || backlog+older.pressing.of(j) < startBacklog):
		return true
	}
	drag := dragOn(j.members)
	// Its own cost is the least certain part, and may reach into the time between its budget and its deadline.
	leeway := min(seconds(j.cost.seconds()*drag), j.deadline.Sub(j.arrived)-j.budget)
	fits := func(work float64, budget time.Duration) bool { return seconds(work*drag) <= budget+leeway }
	if !fits(backlog+older.time.of(j)+j.cost.seconds(), j.budget) {
		return false
	}
	// A short wait passes its asker's other jobs, but only if it would also have been admitted behind them.
	return hasClaim || fits(s.fairTime(now, j, j.due()).Seconds(), j.budget) &&
		(j.haste() == 0 || fits(s.fairTime(now, j, j.due().Add(j.haste())).Seconds(), defaultBudget))
}

// hasRoomAtTheHead reports whether the jobs that have started, or that will before one that passes all others, are few enough.
// Those that can start at once take no more than this, so the oldest claim cannot be kept out by them.
func (s *Scheduler) hasRoomAtTheHead(j *job) bool {
	var head backlog
	for _, other := range s.jobs {
		if other.started || other.compare(j) <= 0 {
			head.add(other)
		}
	}
	return head.of(j) < burstBacklog+longCost
}

// hasPinFor reports whether the pins that a new job needs are free, and its asker may have them. Pins that are held for long are counted apart too.
func (s *Scheduler) hasPinFor(j *job, older precedence) bool {
	free, freeLasting, own := mostPins-older.pins, lastingPins-older.pins, older.ownPins
	take := func(other *job, pins int) {
		lasting := other.budget > defaultBudget
		free -= pins
		if lasting {
			freeLasting -= pins
		}
		if other.asker == j.asker && lasting == j.isLasting() {
			own += pins
		}
	}
	for p, first := range s.promised {
		take(first, p.Count)
	}
	for _, other := range s.jobs {
		if !other.isUpkeep() && s.promised[other.parts] == nil {
			take(other, 1)
		}
	}
	if j.isLasting() {
		free = min(free, freeLasting)
	}
	// One asker may hold three times as many as it leaves free.
	return own < 3*(free-j.pins()+1)
}

// isLasting reports whether the job may hold its pins for longer than most.
func (j *job) isLasting() bool { return !j.isUpkeep() && j.budget > defaultBudget }
