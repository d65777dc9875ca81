package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// creep adds up to so many thousandths to each of the sites' counts.
func (d *desk) creep(r *rand.Rand, thousandths uint64) {
	for _, s := range d.sites {
		more := map[string]uint64{}
		for _, e := range s.table(s.seq(), "") {
			more[e.Key] = e.Value * r.Uint64N(thousandths+1) / 1000
		}
		s.add(more)
	}
}

// lift adds to a key's count at one site.
func (d *desk) lift(key string, by uint64) { d.sites[0].add(map[string]uint64{key: by}) }

func (d *desk) isRough() bool {
	return slices.ContainsFunc(d.views[0].reports, func(r *report.Report) bool { return r != nil && r.Rough != nil })
}

// newSteadyDesk has a view for the top 200 of 1,000 keys, of which the i-th has about 12,000,000 / (i + 10).
// It has been asked so often that the branches have its priorities.
func newSteadyDesk(t *testing.T) (*desk, *rand.Rand) {
	r := rand.New(rand.NewPCG(1, 2))
	d := newDesk(tabulate(12, 1000, "/%d", func(i, _ int) uint64 { return uint64(1_000_000/(i+10)) + r.Uint64N(50) }), plainLink)
	d.ask(t, 0, 200, math.Inf(1))
	for asked := 0; !d.isRough(); asked++ {
		if asked == 5 {
			t.Fatal("no report is rough")
		}
		d.creep(r, 4)
		d.askDeep(t, 10)
	}
	return d, r
}

// askDeep asks for the top k, and keeps the view ready for 200. It returns the rounds, and the bytes of branch 0's values.
func (d *desk) askDeep(t *testing.T, k int) (rounds, bytes int) {
	t.Helper()
	options := d.options(0, math.Inf(1))
	options.Depth = 200
	d.rogue = countValues(&bytes, new(int))
	result, r := d.askWith(t, 0, k, d.branches(0), options)
	if !result.Exact() {
		t.Fatalf("%s is not exact: %v", r.story(), r.refused)
	}
	return len(r.rounds), bytes
}

// Upkeep asks a view by rise for no rises. A question on that view may end after one round, and then opens no rough row.
func TestAViewByRiseGetsNoPrioritiesWhoeverAsksIt(t *testing.T) {
	d, _ := newSteadyDesk(t)
	options := d.options(0, math.Inf(1))
	options.Depth = 200
	_, r := d.askWith(t, 0, 10, d.branches(0), options)
	q := r.job.(*Query)
	for depth, want := range map[int]bool{0: true, item.ByRise: false} {
		g := *d.views[0].guess
		g.forecast, g.encoding, q.Selection.Depth = nil, nil, depth
		q.encode(&g)
		if (g.encoding.Priorities != nil) != want {
			t.Errorf("with the selection %+v it has %d priorities", q.Selection, len(g.encoding.Priorities))
		}
	}
}

func TestASmallQuestionOnADeepViewPaysForItsOwnK(t *testing.T) {
	t.Parallel()
	d, r := newSteadyDesk(t)
	costs := map[int]int{}
	for _, k := range []int{10, 10, 200, 50, 200, 10} {
		d.creep(r, 4)
		rounds, bytes := d.askDeep(t, k)
		costs[k] = bytes
		if rounds != 1 || !d.isRough() {
			t.Fatalf("the top %d took %d rounds, and rough is %v", k, rounds, d.isRough())
		}
	}
	if 3*costs[10] > costs[200] {
		t.Errorf("the values took %v bytes, by k", costs)
	}
}

func TestARoughNameThatWinsIsOpenedAndWidensTheMargin(t *testing.T) {
	t.Parallel()
	d, r := newSteadyDesk(t)
	d.creep(r, 4)
	d.lift("/100", 700_000)
	if rounds, _ := d.askDeep(t, 10); rounds != 2 {
		t.Errorf("the first climb took %d rounds", rounds)
	}
	d.creep(r, 4)
	d.lift("/101", 700_000)
	if rounds, _ := d.askDeep(t, 10); rounds != 1 {
		t.Errorf("the second climb took %d rounds", rounds)
	}
	for range 20 {
		d.creep(r, 2)
		d.askDeep(t, 10)
	}
	if !d.isRough() {
		t.Errorf("the margin has stayed at %v", d.views[0].guess.forecast.margin)
	}
}

func TestARisingNameIsExact(t *testing.T) {
	t.Parallel()
	d, r := newSteadyDesk(t)
	d.watch(t, 1)
	d.creep(r, 4)
	d.lift("/100", 700_000)
	d.watch(t, d.views[0].guess.Tau)
	if rounds, _ := d.askDeep(t, 10); rounds != 1 || !d.isRough() {
		t.Errorf("it took %d rounds, and rough is %v", rounds, d.isRough())
	}
}

func TestPrioritiesGoOnlyToBranchesWithManyIncrements(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	d := newDesk(tabulate(12, 1000, "/%d", func(i, _ int) uint64 { return uint64(1_000_000 / (i + 10)) }), plainLink)
	busy := &desk{sites: d.sites[:3]}
	for range 6 {
		d.askDeep(t, 10)
		busy.creep(r, 4)
	}
	for b, report := range d.views[0].reports {
		if report.HasPriorities() != (b < len(busy.sites)) {
			t.Errorf("branch %d has priorities: %v", b, report.HasPriorities())
		}
	}
}

// Counts creep, so that most reports are rough. Meanwhile items jump, branches are lost, and caches are stale or gone.
func TestRoughViewsAgreeWithBruteForce(t *testing.T) {
	t.Parallel()
	var rough, opened int
	for seed := range tier.Size[uint64](20, 100) {
		r := rand.New(rand.NewPCG(seed, 1))
		w := &world{r, pick(r, 150, 400), pick(r, 0, 60), pick(r, zipf, zipf, valueLaws[4], valueLaws[6])}
		d := newDesk(w.sites(pick(r, 1, 2, 5, 12)), plainLink)
		// So slow a way up makes priorities worth sending at once.
		d.link = func() Link { return Link{RTT: .3, Up: 1e4, Down: 1e6, Share: 1} }
		d.rand, d.Bits, d.NameBits = r, pick(r, 6, 10, 24, 24), pick(r, 0, 0, 16)
		d.lossRate, d.also, d.since = pick(r, 0, 0, .02), pick[item.CounterSet](r, 0, 0, 0b110), pick[int64](r, 0, 0, 1000)
		for range 12 {
			d.creep(r, pick[uint64](r, 2, 10, 50))
			switch i := r.IntN(w.keys); r.IntN(6) {
			case 0:
				d.disturb(t, w, 0, false)
			case 1, 2:
				d.lift(fmt.Sprintf("/%d/%d/k/%d", i%3, i%2, i), w.value(r, r.IntN(5)))
			}
			options := d.options(0, math.Inf(1))
			options.Depth = 40
			_, run := d.askWith(t, 0, pick(r, 1, 5, 20, 40), d.branches(0), options)
			if d.isRough() {
				rough, opened = rough+1, opened+len(run.rounds)-1
			}
		}
	}
	if rough < 50 || opened < 5 {
		t.Errorf("%d questions had rough values, with %d further rounds, so little was tested", rough, opened)
	}
}
