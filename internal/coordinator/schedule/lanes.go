package schedule

import (
	"cmp"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

// The Scheduler handles one event at a time, so whatever it does for each branch limits the size of a
// fleet, however many cores there are. Nearly all of that time would be spent waiting for memory.
// So the loops over a job's members run in lanes, and the others ask for their memory ahead.

const (
	// A lane is a range of laneBranches members. Another core is worth waking for each lanesPerCore.
	laneBranches, lanesPerCore = 256, 4
	// A loop asks for the memory of the branch that is lookAhead places on.
	lookAhead = 4
)

// inLanes calls work for each lane of n members, on several cores, and returns when all are done.
// Work may change only what belongs to its own members, so the result is the same on any number of cores.
func (s *Scheduler) inLanes(n int, work func(from, to int)) {
	lanes := (n + laneBranches - 1) / laneBranches
	helpers := min(cmp.Or(s.config.Cores, usualCores), lanes/lanesPerCore) - 1
	if helpers <= 0 {
		work(0, n)
		return
	}
	// Lanes go to whoever comes first, so nobody waits for a helper that has got no core.
	var taken atomic.Int64
	var left sync.WaitGroup
	left.Add(lanes)
	help := func() {
		for lane := int(taken.Add(1)) - 1; lane < lanes; lane = int(taken.Add(1)) - 1 {
			work(lane*laneBranches, min((lane+1)*laneBranches, n))
			left.Done()
		}
	}
	for range helpers {
		go help()
	}
	help()
	left.Wait()
}

// eachRead calls work, in lanes, for each of a job's members that has one of some reads.
func (s *Scheduler) eachRead(j *job, reads []*plan.Read, work func(member int, b *branch, read *plan.Read)) {
	s.inLanes(len(reads), func(from, to int) {
		for member := from; member < to; member++ {
			if next := member + lookAhead; next < to && reads[next] != nil {
				prefetch.Of(reads[next])
				j.members[next].prefetch()
			}
			if reads[member] != nil {
				work(member, j.members[member], reads[member])
			}
		}
	})
}

// prefetch asks for the fields that every call uses.
func (b *branch) prefetch() {
	prefetch.At(unsafe.Pointer(b), unsafe.Offsetof(b.had)+usualKinds*unsafe.Sizeof(b.had[0]))
}

// usualKinds is the number of kindOf for the counters that are always in use.
const usualKinds = 4 * item.ReadyCounters

// prefetchUnsent asks for what the round's next few calls will need. Each step needs what the one before has fetched.
func (r *round) prefetchUnsent() {
	if p, ok := r.unsentAt(2 * lookAhead); ok {
		r.job.members[p.member].prefetch()
		prefetch.Of(p.read)
	}
	if p, ok := r.unsentAt(lookAhead); ok {
		b := r.job.members[p.member]
		prefetch.Slice(b.sharing)
		prefetch.Of(b.record)
		prefetch.Of(p.read.Ask)
	}
}

// unsentAt returns the read at some place in the line, unless there is none or it has left in another's call.
func (r *round) unsentAt(place int) (p part, ok bool) {
	if place >= len(r.unsent) {
		return p, false
	}
	p = part{r, r.unsent[place], r.reads[r.unsent[place]]}
	return p, p.isUnsent()
}

// Expect asks the processor for what Replied will need for some calls, which have those parts in all. It changes nothing.
func (s *Scheduler) Expect(calls []*Call, parts []Part) {
	for _, c := range calls {
		prefetch.Of(c)
	}
	for i := range parts {
		prefetch.Of(parts[i].Reply)
	}
	for _, c := range calls {
		c.branch.prefetch()
		prefetch.Slice(c.parts)
	}
	for i := range parts {
		if reply := parts[i].Reply; reply != nil {
			prefetch.Of(reply.Report)
		}
	}
	for _, c := range calls {
		for _, p := range c.parts {
			r, j := p.round, p.round.job
			if r.calls[p.member] != c {
				continue
			}
			prefetch.Of(&r.links[p.member])
			prefetch.Of(&r.reads[p.member])
			prefetch.Of(&j.held[p.member])
			if j.view != nil && c.branch.number < len(j.view.reports) {
				prefetch.Of(&j.view.reports[c.branch.number])
			}
			if ahead, ok := j.plan.(interface{ Expect(b int) }); ok {
				ahead.Expect(p.member)
			}
		}
	}
	for _, c := range calls {
		for _, p := range c.parts {
			if old := p.round.job.view.report(c.branch.number); old != nil {
				prefetch.Of(&old.Selection)
			}
		}
	}
}
