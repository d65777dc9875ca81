package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/answer"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

// A round is a read for each of some of a job's members.
type round struct {
	job   *job
	paged bool
	// planned is the plan's round, and trial says whether that is a Trial.
	planned *plan.Round
	trial   bool
	// selection is the job's, as all the reads carry it.
	selection *wire.Selection
	// reads, awaited and calls are by member. A member is awaited until it has answered
	// in full or been given up. Its call is nil until the read has left. Both are nil once it is not awaited.
	reads   []*plan.Read
	awaited []bool
	calls   []*Call
	// asked counts the members that were awaited at the start, and open those that still are.
	asked, open int
	// among is asked, but in a question's later round it also counts the members that have nothing more to send.
	among int
	// stillOpen has the members that are awaited, and some that no longer are.
	stillOpen []int
	// unsent has the members whose reads are to leave, in order. holds has, by member, how long after the start that may be.
	unsent []int
	holds  []time.Duration
	// passed is when some of those last found no room at the port. They try again after retry.
	passed time.Time
	retry  time.Duration
	// overlaps means that the next round may begin before this one's last few replies, and carried that this one has (overlap.go).
	overlaps, carried bool
	// settled is when a member last was.
	settled time.Time
	// paused has the paged calls whose next page is not wanted yet.
	paused []*Call

	// If all goes well, all but its last few replies come by due, and those by allDue.
	start, due, allDue, deadline time.Time
	// heard is when the last reply came, not counting those of the last few branches.
	// reviewed is when the open calls were last looked at.
	heard, reviewed time.Time
	// answered is when the last reply came from one of the last few that neither lagged nor is suspect.
	answered time.Time
	// sized is when the sizes of their replies were.
	sized time.Time
	// trails means that it is overdue only for its last few branches, and its job is within its budget.
	trails bool
	// waitedFor is the last branch to have answered, or to have been worth waiting for.
	waitedFor *branch
	// merging is when its lists last went on without a lagging one, or else its start.
	merging time.Time

	// links has the seconds that each member's read takes of its link: as planned, until its reply is whole.
	// port has those that the calls have taken of the port.
	links []float64
	port  float64
	// plannedUp adds up the estimates of the replies that have come whole.
	plannedUp float64
	// drains means that its reads count in their branches' drains, and services has what they have shown.
	drains   bool
	services []service
}

func (r *round) describe() *client.Round { return &r.job.rounds[len(r.job.rounds)-1] }

// openCalls yields each member that is awaited, with its call, which is nil if its read has not left. A round
// that waits for its last few branches is looked at again and again, and that must not take time for all the others.
func (r *round) openCalls(yield func(member int, c *Call) bool) {
	r.stillOpen = slices.DeleteFunc(r.stillOpen, func(member int) bool { return !r.awaited[member] })
	for _, member := range r.stillOpen {
		if !yield(member, r.calls[member]) {
			return
		}
	}
}

// startRounds starts each round that has been planned, if the links and the memory have room for it.
func (s *Scheduler) startRounds(now time.Time) {
	for _, j := range s.jobs {
		if j.planned != nil && s.hasLinks(now, j) && s.hasMemory(now, j) {
			s.startRound(now, j)
		}
	}
}

// priceRound raises a job's cost to what its planned round will take of the links.
func (s *Scheduler) priceRound(j *job) {
	links := make([]float64, len(j.members))
	s.eachRead(j, j.planned.Reads, func(member int, b *branch, read *plan.Read) { links[member] = s.linkCost(b, read.Down, read.Up) })
	j.plannedLinks = slowest(links)
	j.cost = j.cost.atLeast(cost{links: j.plannedLinks})
}

// hasLinks reports whether a planned round may go on the links. A job starts on a guess at its cost. If its first round
// proves long, it waits rather than book the links beyond a budget, since rounds that share them would all end late.
func (s *Scheduler) hasLinks(now time.Time, j *job) bool {
	if len(j.rounds) > 0 || j.plannedLinks < startBacklog || j.priority > Ordinary || j.isUpkeep() || j.haste() > 0 || !now.Before(j.lastStart()) {
		return true
	}
	var underWay backlog
	for _, other := range s.jobs {
		if other.round != nil {
			underWay.add(other)
		}
	}
	s.wakeBy(j.lastStart())
	return underWay.of(j) < startBacklog || underWay.of(j)+j.plannedLinks <= defaultBudget.Seconds()
}

func (s *Scheduler) startRound(now time.Time, j *job) {
	planned, n := j.planned, len(j.members)
	r, first := &round{}, j.aside
	var open []heldReply
	// The calls that are still open refer to the first round, so the second takes its place in memory.
	if first != nil {
		r, open, j.aside = first.round, s.endAside(now, first), nil
		defer s.takeHeld(now, first)
	}
	*r = round{
		job: j, paged: planned.Paged, selection: wire.NewSelection(j.selection),
		reads: planned.Reads, awaited: make([]bool, n), stillOpen: make([]int, 0, n), calls: make([]*Call, n), links: make([]float64, n),
		start: now, heard: now, merging: now,
	}
	r.planned, r.trial = planned, planned.Trial
	r.drains = j.priority == Ordinary && !j.isUpkeep() && !r.paged
	j.planned, j.round = nil, r
	r.deadline = j.roundDeadline(now)
	j.rounds = append(j.rounds, client.Round{Purpose: planned.Purpose, Alpha: planned.Alpha, StartSeconds: now.Sub(j.start).Seconds()})

	expected := cost{port: s.lineUp(now, r)}
	r.carryOver(open)
	r.asked = len(r.unsent) + len(open)
	_, isQuery := j.plan.(*plan.Query)
	r.overlaps = isQuery && len(j.rounds) == 1 && !j.familiar && !j.isUpkeep() && r.asked >= leastOverlapped
	r.open, r.among = r.asked, r.asked
	if len(j.rounds) > 1 && !j.isUpkeep() && !r.paged {
		r.among = n - j.missing
	}
	r.describe().Asked = r.asked
	if r.open == 0 {
		s.endRound(now, r)
		return
	}

	expected.links = slowest(slices.Clone(r.links))
	j.cost = j.cost.atLeast(expected)
	// Questions of one kind differ a hundredfold in their bytes. After a first round the plan knows better than the price.
	if len(j.rounds) > 1 {
		j.cost.links = max(expected.links, j.searching(simpleRead).links)
	}
	// A transfer that only a long wait allows would hold up every other question for as long.
	if j.priority <= Ordinary && j.isLasting() && expected.seconds() > defaultBudget.Seconds() {
		j.priority = Background
	}
	s.reordered = true
}

// lineUp sets memory aside for a new round's reads, and puts them in the order in which they are to leave.
// It returns the seconds that they would take of the port, each in a call of its own.
func (s *Scheduler) lineUp(now time.Time, r *round) (port float64) {
	j, n := r.job, len(r.reads)
	takes, ports, bytes := make([]float64, n), make([]float64, n), make([]int, n)
	s.eachRead(j, r.reads, func(member int, b *branch, read *plan.Read) {
		takes[member], ports[member] = s.usualLink(b).Seconds(read.Down, read.Up), s.Port.seconds(read.Down, read.Up)
		r.links[member], bytes[member] = s.linkCost(b, read.Down, read.Up), j.growth(b, read, r.paged)
	})
	for member, read := range r.reads {
		prefetch.Of(&j.members[min(member+2*lookAhead, n-1)].held)
		switch {
		case read == nil:
		case s.hold(j, member, bytes[member]):
			r.awaited[member], r.stillOpen, port = true, append(r.stillOpen, member), port+ports[member]
		default:
			takes[member], r.links[member] = 0, 0
			r.planned.Overran(member)
			j.lose(member, s.refuse(j, member, bytes[member]))
		}
	}
	longest := slowest(slices.Clone(takes))
	r.holds, r.due = make([]time.Duration, n), now.Add(seconds(longest+s.headway()))
	if n > 0 {
		r.allDue = now.Add(seconds(slices.Max(takes) + s.headway()))
	}
	order := make([]uint64, n)
	s.eachRead(j, r.reads, func(member int, b *branch, read *plan.Read) {
		if !r.awaited[member] {
			return
		}
		if r.drains {
			b.drain.open++
		}
		p := part{r, member, read}
		if p.mayShare() {
			b.sharing = append(b.sharing, p)
		}
		r.holds[member] = s.holdFor(now, p, longest-takes[member])
		order[member] = placeInLine(member, r.holds[member], takes[member])
	})
	order = slices.DeleteFunc(order, func(place uint64) bool { return place == 0 })
	slices.Sort(order)
	r.unsent = make([]int, len(order))
	for i, place := range order {
		r.unsent[i] = int(place % item.MaxBranches)
	}
	return port
}

// placeInLine orders reads by their holds, and then has those that take longest first, since they have no
// time to spare. It is never 0, and its remainder is the member. Plain numbers sort several times faster than by a function.
func placeInLine(member int, hold time.Duration, takes float64) uint64 {
	const grain, mostGrains = 16 * time.Microsecond, 1<<18 - 1
	return (uint64(min(hold/grain, mostGrains))<<32|uint64(^math.Float32bits(float32(takes))))*item.MaxBranches + uint64(member)
}

// accept gives a page of a member's reply to the job, unless it is no longer wanted.
func (s *Scheduler) accept(now time.Time, c *Call, p part, got Part) {
	r, j := p.round, p.round.job
	// A reply may be larger than the plan expected. Pages are merged as they come, and take no more.
	if more := max(0, unpacked*(got.Bytes-int(p.read.Up))); r.calls[p.member] == c && !r.paged && !s.hold(j, p.member, more) {
		got = Part{Absence: s.refuse(j, p.member, more), Bytes: got.Bytes}
	}
	if got.Reply != nil && got.Reply.Report != nil && j.view != nil {
		s.keepReport(j, c.branch, got.Reply.Report)
	}
	switch {
	case r.calls[p.member] != c:
	case j.aside != nil:
		j.aside.replies = append(j.aside.replies, heldReply{c, p, got})
	default:
		s.take(now, c, p, got)
	}
}

// take gives the plan a page that its round is waiting for.
func (s *Scheduler) take(now time.Time, c *Call, p part, got Part) {
	r, j := p.round, p.round.job
	if got.Defect {
		s.fail(now, j)
		return
	}
	described, late := r.describe(), r.owesFirst(p.member)
	if late {
		described = &j.rounds[0]
	}
	described.BytesReceived += int64(got.Bytes)
	if r.open > r.asked/stragglers {
		r.heard = now
	}
	if got.Reply != nil {
		j.pinned[p.member] = true
		got.invalid = j.plan.Accept(p.member, got.Reply)
	}
	if got.invalid != nil {
		got.Absence = &Absence{Reason: client.Unreachable, Violation: client.ViolationBody, Detail: "it broke the protocol: " + got.invalid.Error()}
		if c.branch.Absence != offRoster {
			s.out.Reject = append(s.out.Reject, Rejection{c.branch.place, got.invalid})
		}
	}
	if got.Absence == nil && got.Reply.Unlike() {
		got.Absence = answer.Unlike(&got.Reply.Source)
	}
	if got.Absence == nil && late {
		s.catchUp(now, r, p.member)
		return
	}
	if got.Absence == nil && got.Reply.More {
		if listed := got.Reply.Listed; len(listed) > 0 {
			c.listed = float64(listed[len(listed)-1].ID.Hi) / math.MaxUint64
		}
		r.paused = append(r.paused, c)
		c.paused = true
		c.paged += got.Bytes
		s.resume(r)
		return
	}
	if got.Absence == nil {
		// Reads that share a call share its headers.
		n := float64(len(c.parts))
		r.plannedUp += p.read.Up
		r.links[p.member] = s.linkCost(c.branch, n*p.read.Down, n*float64(c.paged+got.Bytes)) / n
	}
	s.settle(now, r, p.member, got.Absence)
}

// settle ends a member's part in a round: it has answered in full, or it is absent.
func (s *Scheduler) settle(now time.Time, r *round, member int, absence *Absence) {
	j := r.job
	if r.drains {
		s.noteService(now, r, member, absence == nil)
	}
	replied := r.calls[member]
	if absence != nil {
		replied = nil
	}
	r.paused = without(r.paused, r.calls[member])
	r.awaited[member] = false
	r.reads[member] = nil
	r.calls[member] = nil
	r.open--
	r.settled = now
	s.timeRound(now, r, replied)
	if absence != tooLate && absence != fellSilent || r.waitedFor == nil || !j.waitUntil.IsZero() {
		r.waitedFor = j.members[member]
	}
	if absence != nil {
		j.lose(member, absence)
	} else {
		r.describe().Answered++
		if b := j.members[member]; !replied.lagged {
			b.pace.keptUp, b.pace.laggingSince = true, time.Time{}
			if r.open <= r.among/stragglers && !b.isSuspect(now) {
				r.answered = now
			}
		}
	}
	s.resume(r)
	if r.open == 0 {
		r.describe().WaitedFor = r.waitedFor.Name
		s.endRound(now, r)
	}
}

func (s *Scheduler) endRound(now time.Time, r *round) {
	j := r.job
	used := cost{links: slowest(r.links), port: r.port}
	r.describe().Seconds = now.Sub(r.start).Seconds()
	j.round = nil
	// A call that lingers keeps the round alive.
	r.reads, r.planned = nil, nil
	r.unsent, r.holds, r.stillOpen = nil, nil, nil
	r.links = nil
	s.spend(now, j, used)
	if !j.isUpkeep() && !r.paged {
		s.fillOf(r).add(r.plannedUp, float64(r.describe().BytesReceived))
	}
	// A first-time question mostly takes two rounds.
	r.learnDrains(now, used.atLeast(j.searching(usualRead/2)).seconds())
	// Warming and refreshing are charged to upkeep. Reading ahead, whose view is under no key, is not.
	if j.asker == &s.upkeeper && j.view != nil && s.all[j.view.key] == j.view {
		s.upkeepSeconds -= used.links * j.cost.breadth * s.share
		s.upkeepRounds++
	}
}

// resume asks for the next page of the lists that are no longer ahead of the others.
func (s *Scheduler) resume(r *round) {
	// Only the list that has just paused needs checking, unless all have paused.
	from := max(0, len(r.paused)-1)
	if len(r.paused) == r.open {
		from = 0
	}
	kept := r.paused[:from]
	for _, c := range r.paused[from:] {
		c.paused = r.job.plan.Paused(c.parts[0].member)
		if c.paused {
			kept = append(kept, c)
		} else {
			s.out.Resume = append(s.out.Resume, c)
		}
	}
	r.paused = kept
}
