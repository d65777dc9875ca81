package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// A round lasts as long as its slowest branch, so its deadline sets the wait
// whenever something is wrong. The plan says how large each read is, and so when
// each is due. How long a round waits beyond that depends on what waiting could buy:
//
//   - An answer that can still be exact is worth patience: the time that it takes to
//     repair a lost message, counted from the last sign of life. When it has run out
//     for one branch, the answer cannot be exact, and it has run out for all.
//   - Any answer is worth patience while over a tenth of its branches are still to
//     come. Then the fault is common to them, and probably at this end.
//   - An answer that is incomplete anyway gives each branch a short grace, and does not
//     wait for the few that are due, or that come, long after the rest. A report from a minute ago
//     bounds a branch almost as well as a new one. One that has lately used up its grace gets none.
//   - A branch that was late last time, or whose link has collapsed,
//     has earned neither. It counts if it answers while the others do,
//     or within the least grace if the answer would then be exact.
const (
	// repairMargin is how much longer than a round trip a repair takes. The link allows
	// for its own jitter before it asks, and so a call has repairJitter more.
	repairMargin, repairJitter = 0.15, 0.1
	// Patience covers so many repairs that about one round in 1/missOdds loses a healthy branch.
	// A job that is not urgent has cost far more, and its large replies may overflow the port, so it allows one more.
	missOdds, mostRepairs = 5e-4, 6
	// leastWait is how long a round with patience lasts however near its branches are, since hosts stall too.
	leastWait = 1350 * time.Millisecond
	// leastWork is how long a branch that says it is working may go on past the due time.
	leastWork = 4 * time.Second
	// leastGrace is the grace of a short read. A longer one gets a third of its time.
	leastGrace = 250 * time.Millisecond
	// graceEvery is how long a branch that has used up its grace goes without.
	graceEvery = time.Minute
	// One read in outliers may be due long after the rest.
	outliers = 50
	// pagedPatience is for lists, which recover from loss by retransmission and yield to every other message.
	pagedPatience = 15 * time.Second
)

// A round is a read for each of some of a job's members.
type round struct {
	job   *job
	paged bool
	// calls has the call of each member that has yet to answer, and nil for all others.
	calls []*Call
	// open counts those, and awaited the ones among them that are not doubted.
	open, awaited int
	doubted       []bool
	// paused has the paged calls whose next page is not wanted yet. extended means that they have been given more time.
	paused   []*Call
	extended bool

	// All awaited calls are due by due, and all but the outliers by mostDue. An incomplete answer waits no longer than cutoff.
	start, mostDue, due, cutoff time.Time
	// patience is the time for so many repairs on the farthest link.
	patience time.Duration
	repairs  float64
	// Until the last call has departed, other reads may join the booked ones and make them longer.
	departed time.Time
	booked   []*Call
	// sign is the last sign of life from any open call. Crowded is the last time that
	// part of a reply came while over a tenth of the calls were open.
	sign, crowded time.Time
	// lastDone is when a member's part last ended.
	lastDone time.Time
	// review is the deadline as last worked out. Only a reply can bring that forward, and it clears this.
	review time.Time
}

func (r *round) describe() *client.Round { return &r.job.rounds[len(r.job.rounds)-1] }

func (r *round) isCrowded() bool { return r.awaited > r.describe().Asked/10 }

func (s *Scheduler) startRound(now time.Time, j *job) {
	planned := j.planned
	r := &round{job: j, paged: planned.Paged, calls: make([]*Call, len(j.members)), doubted: make([]bool, len(j.members)), start: now, due: now}
	if j.planned, j.round = nil, r; len(j.rounds) == 0 && len(j.questions) > 0 && j.view != nil {
		j.view.count(now, len(j.questions))
	}
	j.rounds = append(j.rounds, client.Round{Purpose: planned.Purpose, Alpha: planned.Alpha, StartSeconds: now.Sub(j.start).Seconds()})

	// The reads that take longest are booked first, since they have no time to spare.
	type timed struct {
		member  int
		seconds float64
	}
	var order []timed
	var farthest, miss, weights, weighted float64
	for i, read := range planned.Reads {
		if read == nil {
			continue
		}
		b := j.members[i]
		l := s.link(j, b)
		order, farthest, miss = append(order, timed{i, l.Seconds(read.Down, read.Up)}), max(farthest, l.RTT), miss+b.Miss
		r.doubted[i] = !j.patient && (b.late || s.collapsed(b))
	}
	slices.SortFunc(order, func(a, b timed) int { return cmp.Or(cmp.Compare(b.seconds, a.seconds), a.member-b.member) })
	// A small part of the fleet fits the room that the others leave.
	if j.class == Urgent && len(order) > len(s.roster)/10 {
		defer s.rebook(now, s.displace(now))
	}
	var tooLarge []int
	for _, o := range order {
		read := planned.Reads[o.member]
		if !s.hold(j, o.member, readBytes(j.members[o.member].Link, read, r.paged)) {
			tooLarge = append(tooLarge, o.member)
			continue
		}
		c, linkSeconds := s.book(now, part{r, o.member, read})
		weights, weighted = weights+c.branch.weight(), weighted+linkSeconds*c.branch.weight()
		if r.calls[o.member], r.open, r.departed = c, r.open+1, later(r.departed, c.depart); !r.doubted[o.member] {
			r.awaited, r.booked, r.due = r.awaited+1, append(r.booked, c), later(r.due, c.Due)
		}
	}
	for _, member := range tooLarge {
		j.lose(member, noMemory)
	}
	if r.describe().Asked = r.open; r.open == 0 {
		j.round, s.unplanned = nil, append(s.unplanned, j)
		return
	}
	s.wakeBy(r.due)

	// The first try misses some branch with the chance miss, and a given one with miss/open.
	// Its repair fails far more often than that, since losses come in bursts.
	again := min(math.Pow(max(miss/float64(r.open), 1e-9), 0.4), 0.5)
	r.repairs = min(max(math.Ceil(math.Log(missOdds/max(miss, 1e-9))/math.Log(again)), 1), mostRepairs)
	if j.class != Urgent {
		r.repairs++
	}
	r.patience = max(seconds(r.repairs*(farthest+repairMargin)), leastWait-r.due.Sub(now))
	if r.paged || j.patient {
		r.patience = max(r.patience, pagedPatience)
	}
	if len(j.questions) > 0 {
		// A question on a few branches fills their links as fast as one on the whole fleet.
		s.charge(now, j.questions[0].Asker, j.class, weighted/weights)
	} else if !j.free {
		s.allowance -= weighted / s.slowness
		s.upkeepRounds++
	}
}

func (r *round) fixDues(farthest time.Duration) {
	r.mostDue = r.start
	if n := len(r.booked); n > 0 {
		slices.SortFunc(r.booked, func(a, b *Call) int { return a.Due.Compare(b.Due) })
		r.due, r.mostDue, r.booked = r.booked[n-1].Due, r.booked[n-1-n/outliers].Due, nil
	}
	// Round trips are known well, and the time that bytes take is not.
	r.cutoff = r.mostDue.Add(max(leastGrace, 2*(r.mostDue.Sub(r.start)-farthest)-leastGrace))
}

// deadline returns when the round gives up on the calls that are still open.
func (s *Scheduler) deadline(now time.Time, r *round) time.Time {
	if r.cutoff.IsZero() {
		if !now.After(r.departed) {
			return later(r.due, r.departed.Add(leastGrace))
		}
		r.fixDues(seconds(s.farthest))
	}
	j, settled := r.job, later(later(r.due, r.crowded), s.resumed)
	var at time.Time
	switch {
	case len(j.questions) == 0 && (r.paged || j.patient):
		at = later(settled, r.working(r.sign)).Add(r.patience)
	case r.paged || j.patient:
		at = later(settled, r.sign).Add(r.patience)
	case now.Before(r.mostDue):
		at = r.mostDue
	case r.isCrowded() && !j.hasty:
		// A round that has been slow so far will be slow to the end.
		at = later(settled.Add(max(0, r.crowded.Sub(r.due))), r.working(r.sign)).Add(r.patience)
	default:
		at = r.lastWorthwhile(later(r.crowded, s.resumed), seconds(s.farthest))
	}
	if j.missing > 0 && len(j.questions) > 0 && !r.paged && !j.patient && r.open <= r.describe().Asked/outliers {
		// Due times allow for queues that may have gone and replies that may be large. The others have shown what it really takes.
		at = earlier(at, later(r.lastDone, s.resumed).Add(leastGrace))
	}
	end := later(j.end, later(r.start, s.resumed).Add(leastRound))
	if done, need, alone := r.laggard(); alone {
		// It goes when the others have just time enough left, unless twice the pace that it had to keep would still do.
		end = later(end.Add(-need), r.start.Add(seconds(end.Sub(r.start).Seconds()*(1+done)/2)))
	}
	return earlier(later(at, j.waitUntil), end)
}

// laggard reports whether all lists are waiting for one alone. If so it returns
// the part that they have done, and the time that they need for the rest.
func (r *round) laggard() (done float64, need time.Duration, alone bool) {
	if r.extended || r.open < 2 || len(r.paused) != r.open-1 {
		return 0, 0, false
	}
	for _, c := range r.calls {
		if c != nil && !c.paused {
			done = c.listed
		}
	}
	return done, seconds((1-done)*r.due.Sub(r.start).Seconds()) + pagedPatience, true
}

// working limits how far signs of life can put off the end.
func (r *round) working(sign time.Time) time.Time {
	return earlier(sign, r.due.Add(max(leastWork, r.due.Sub(r.start))))
}

// lastWorthwhile returns when the few calls that are open will have had their grace, or else
// when the first of them will have cost the answer its exactness. All were held up until held.
func (r *round) lastWorthwhile(held time.Time, farthest time.Duration) time.Time {
	graced, exact := r.start.Add(leastGrace), r.job.end
	for i, c := range r.calls {
		if c == nil {
			continue
		}
		due := later(c.expected, held)
		if r.doubted[i] || r.start.Sub(c.branch.givenUp) < graceEvery {
			graced = later(graced, earlier(due, later(later(r.mostDue, held), r.start.Add(farthest))))
		} else {
			graced = later(graced, earlier(due.Add(max(leastGrace, due.Sub(r.start)/3)), later(r.cutoff, held.Add(held.Sub(r.start)/3))))
		}
		lost := later(r.due, due)
		if seconds(c.branch.Link.RTT) < leastWait {
			lost = lost.Add(leastGrace)
		}
		if !r.doubted[i] {
			repaired := c.expected.Add(seconds(r.repairs*(c.branch.Link.RTT+repairMargin) + repairJitter))
			alive := later(held.Add(max(0, held.Sub(r.due))), r.working(c.sign))
			lost = later(later(lost, r.start.Add(leastWait)), later(repaired, alive.Add(r.patience)))
		}
		exact = earlier(exact, lost)
	}
	if r.job.missing > 0 || r.job.hasty {
		return graced
	}
	return later(graced, exact)
}

// endRounds ends the rounds whose deadlines have passed.
func (s *Scheduler) endRounds(now time.Time) {
	for _, j := range s.jobs {
		// Giving up on one list lets the others go on, so the deadline is looked at again.
		for r := j.round; r != nil; r = j.round {
			if !now.Before(r.review) {
				r.review = s.deadline(now, r)
			}
			if now.Before(r.review) {
				s.wakeBy(r.review)
				break
			}
			s.abandonRound(now, r, true)
		}
	}
}

var tooLate = &Absence{Reason: client.Late, Detail: "it did not answer in the time that its link warrants; ask with a wait to include it"}

// abandonRound stops waiting for a round's open calls. If they are to blame, it
// leaves alone those that were only waiting for the others.
func (s *Scheduler) abandonRound(now time.Time, r *round, blame bool) {
	if _, need, alone := r.laggard(); blame && alone {
		r.job.end, r.extended = later(r.job.end, now.Add(need)), true
	}
	var given []int
	for i, c := range r.calls {
		if c != nil && !(blame && c.paused && now.Before(r.job.end)) {
			given = append(given, i)
		}
	}
	for _, i := range given {
		c := r.calls[i]
		s.settle(now, r, i, tooLate)
		s.abandon(now, c, later(r.due, c.Due).Add(r.patience), blame)
	}
}

// accept gives a page of a member's reply to the job, unless it is no longer wanted.
func (s *Scheduler) accept(now time.Time, c *Call, p part, got Part) {
	r, j := p.round, p.round.job
	// A reply may be larger than the plan expected. Pages are merged as they come, and take no more.
	if r.calls[p.member] == c && !r.paged && !s.hold(j, p.member, max(0, unpacked*(got.Bytes-int(p.read.Up)))) {
		got = Part{Absence: noMemory, Bytes: got.Bytes}
	}
	if got.Reply != nil && got.Reply.Report != nil && j.view != nil {
		j.view.keep(j.members[p.member].number, got.Reply.Report, j.pin, got.Bytes*min(p.read.BaseBytes(), 1))
	}
	if r.calls[p.member] != c {
		return
	}
	if r.describe().BytesReceived += int64(got.Bytes); r.isCrowded() {
		r.crowded = now
	}
	if got.Reply != nil {
		j.pinned[p.member], got.invalid = true, j.plan.Accept(p.member, got.Reply)
	}
	if got.invalid != nil {
		got.Absence = &Absence{Reason: client.Unreachable, Violation: client.ViolationBody, Detail: "it broke the protocol: " + got.invalid.Error()}
		if c.branch.Absence != offRoster {
			s.out.Reject = append(s.out.Reject, Rejection{c.branch.place, got.invalid})
		}
	}
	if got.Absence != nil || !got.Reply.More {
		s.settle(now, r, p.member, got.Absence)
		return
	}
	if listed := got.Reply.Listed; len(listed) > 0 {
		c.listed = float64(listed[len(listed)-1].ID.Hi) / math.MaxUint64
	}
	r.sign, r.paused, c.paused, r.review = now, append(r.paused, c), true, time.Time{}
	s.resume(now, r)
}

// settle ends a member's part in a round: it has answered in full, or it is absent.
func (s *Scheduler) settle(now time.Time, r *round, member int, absence *Absence) {
	j, described := r.job, r.describe()
	r.paused, r.calls[member], r.review, r.lastDone = without(r.paused, r.calls[member]), nil, time.Time{}, now
	if r.open--; !r.doubted[member] {
		r.awaited--
	}
	if absence != nil {
		j.lose(member, absence)
	} else {
		described.Answered++
	}
	if s.resume(now, r); r.open == 0 {
		described.Seconds, described.WaitedFor = now.Sub(r.start).Seconds(), j.members[member].Name
		j.round, s.unplanned = nil, append(s.unplanned, j)
	}
}

// resume asks for the next page of the lists that are no longer ahead of the others.
func (s *Scheduler) resume(now time.Time, r *round) {
	isPaused := func(c *Call) bool { return r.job.plan.Paused(c.parts[0].member) }
	// The newest may go on at once, and the others only when no list is left that they wait for.
	from := max(0, len(r.paused)-1)
	if len(r.paused) == r.open {
		from = 0
	}
	kept := r.paused[:from]
	for _, c := range r.paused[from:] {
		if isPaused(c) {
			kept = append(kept, c)
		} else {
			r.sign, s.out.Resume, c.paused = now, append(s.out.Resume, c), false
		}
	}
	r.paused = kept
}
