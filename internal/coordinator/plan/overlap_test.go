package plan

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/core/report"
)

// An overlapping query gets what comes of some branches' first reads only after it has planned its second round.
type overlapping struct {
	*Query
	run  *run
	late []int
	// held has the late branches' first replies. One that was lost has none.
	held map[int]*report.Reply
}

// overlap makes some branches late for the query of a run.
func (r *run) overlap(late ...int) *run {
	r.job = &overlapping{Query: r.job.(*Query), run: r, late: late, held: map[int]*report.Reply{}}
	return r
}

func (o *overlapping) Accept(b int, reply *report.Reply) error {
	if slices.Contains(o.late, b) {
		o.held[b] = reply
		return nil
	}
	return o.Query.Accept(b, reply)
}

func (o *overlapping) Lose(b int) {
	if !slices.Contains(o.late, b) {
		o.Query.Lose(b)
	}
}

func (o *overlapping) Next() *Round {
	if o.count == 0 {
		round := o.Query.Next()
		if round == nil {
			o.run.job = o.Query
			return nil
		}
		o.late = slices.DeleteFunc(o.late, func(b int) bool { return round.Reads[b] == nil })
		return round
	}
	o.run.job = o.Query
	if len(o.late) == 0 {
		return o.Query.Next()
	}
	o.Overlap(o.late)
	round := o.Query.Next()
	for _, b := range o.late {
		if reply := o.held[b]; reply == nil {
			o.Query.Lose(b)
		} else if err := o.Query.Accept(b, reply); err != nil {
			panic(err)
		} else if round != Wait {
			round.Reads[b] = o.CatchUp(b)
		}
	}
	if round == Wait {
		return o.Query.Next()
	}
	return round
}

// Any third of the branches are late, whatever they hold and whatever the caches say.
func TestOverlappingQueriesAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) { askWithLateBranches(t, 0.3) })
}

func (d *desk) askLate(t *testing.T, k int, budget float64, late ...int) (Result, *run) {
	branches := d.branches(0)
	r := d.run(NewQuery(d.Fleet, k, branches, d.options(0, budget)), 0, branches).overlap(late...)
	r.limit(budget, d.realLinks(branches))
	return r.finish(t, k), r
}

func TestALateBranchCostsNoRoundUnlessItHasAWinnerOfItsOwn(t *testing.T) {
	t.Parallel()
	for own, rounds := range map[uint64]int{1: 2, 1e8: 3} {
		d := newDesk(tabulate(12, 3000, "/%d", func(i, _ int) uint64 { return 1e6 / uint64(i+1) }), plainLink)
		d.sites[5].add(map[string]uint64{"/own": own})
		if result, r := d.askLate(t, 10, 20, 5); !result.Exact() || len(r.rounds) != rounds {
			t.Errorf("with %d of its own: %s, and exact is %v", own, r.story(), result.Exact())
		}
	}
}

// Its even share of τ would have it send a ceiling for every item.
func TestALateBranchWithAPlateauGetsAThresholdAboveIt(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(12, 20_000, "/%d", func(i, b int) uint64 {
		if b == 5 {
			return 170_000
		}
		return 1e6 / uint64(i+1)
	}), plainLink)
	_, r := d.askLate(t, 10, math.Inf(1), 5)
	if n := r.job.(*Query).members[5].fresh().Ceilings.Len(); n > 0 {
		t.Errorf("%s: it has sent %d ceilings", r.story(), n)
	}
}

func TestAGuessThatWillDoWaitsForItsLateBranches(t *testing.T) {
	t.Parallel()
	d := skewedDesk()
	d.ask(t, 0, 10, 20)
	if result, r := d.askLate(t, 10, 20, 3); !result.Exact() || len(r.rounds) != 1 {
		t.Errorf("%s, and exact is %v", r.story(), result.Exact())
	}
}
