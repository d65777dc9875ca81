package check

import (
	"slices"
	"time"

	"github.com/fernway/treetop/client"
)

// accountedFor lists the branches that an answer counts, lists as missing or names as closed, sorted.
func (x *Exchange) accountedFor() []string {
	names := x.branches()
	for _, c := range x.coverage().Closed {
		names = append(names, c.Branch)
	}
	slices.Sort(names)
	return names
}

// leavesOut reports whether an answer names a branch as closed.
func (x *Exchange) leavesOut(name string) bool {
	return slices.ContainsFunc(x.coverage().Closed, func(c client.ClosedBranch) bool { return c.Branch == name })
}

// firstInstant returns where the earlier of an answer's windows starts, or the zero time.
func (x *Exchange) firstInstant() time.Time {
	if x.Answer != nil && x.Answer.Before != nil {
		return x.Answer.Before.Since
	}
	since, _ := x.window()
	return since
}

// closures checks that a branch is left out only under a closure that spans the window, and
// never once it has counted in that window: as an answer has shown, or as it has acknowledged while it could be heard.
func (j *judge) closures(branch int, readings []*reading) {
	name := j.Branches[branch]
	for i, x := range j.Exchanges {
		if x.Answer == nil && x.Item == nil || !x.leavesOut(name) {
			continue
		}
		first := x.firstInstant()
		j.ofExchange(i, Closures, j.mayBeClosed(name, first, x), "it leaves out %s, which is not closed since %v", name, first)
		if !j.clockIsRight(x) {
			continue
		}
		j.ofExchange(i, Closures, !j.acknowledgedInTouch(branch, x), "it leaves out %s, which has acknowledged a batch in the window while no fault kept it from being heard", name)
		before := j.times[branch].sentBefore(first)
		for _, w := range readings {
			has := least(w.ends)
			has[greeter], has[anonymous] = 0, 0 // the timetable has neither
			if !w.missing && !before.covers(has) && j.clockIsRight(w.Exchange) && j.remembers(w.Exchange, x) {
				j.ofExchange(i, Closures, false, "it leaves out %s, though exchange %d showed batches %v, of which only %v are from before the window", name, w.exchange, has, before)
				break
			}
		}
	}
}

// acknowledgedInTouch reports whether a branch has acknowledged a new batch in an answer's window, and has been left alone from then on.
func (j *judge) acknowledgedInTouch(branch int, x *Exchange) bool {
	until := x.oldest()
	if _, end := x.window(); !end.IsZero() && end.Before(until) {
		until = end
	}
	return slices.ContainsFunc(j.lives[branch], func(life *history) bool {
		return life.Skew == 0 && life.Origin != asTwin && slices.ContainsFunc(life.Posts, func(p Post) bool {
			return p.outcome() == "applied" && p.Sent.After(x.firstInstant()) && p.Received.Before(until) && !slices.ContainsFunc(j.Faults, func(f *Fault) bool {
				return j.concerns(f, j.Branches[branch]) && f.overlaps(p.Sent.Add(-f.aftermath()), x.Received)
			})
		})
	})
}

// mayBeClosed reports whether a closure from some time on was sent, and the answer need not know of its end.
func (j *judge) mayBeClosed(name string, since time.Time, x *Exchange) bool {
	about := func(e *Edit) bool { return e.Closures != nil && slices.Contains(e.Closures.Branches, name) }
	return slices.ContainsFunc(j.Edits, func(e *Edit) bool {
		if !about(e) || e.Closures.Reopen || e.Closures.Since.After(since) || !e.Sent.Before(x.Received) {
			return false
		}
		return e.Version == 0 || !slices.ContainsFunc(j.Edits, func(end *Edit) bool {
			// The check's rosters have no closures, and so reopen every branch.
			reopens := end.Closures == nil || about(end) && end.Closures.Reopen
			return reopens && end.Version > e.Version && end.Sent.After(e.Received) && j.knowsOf(end, x)
		})
	})
}
