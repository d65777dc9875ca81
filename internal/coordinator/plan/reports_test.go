package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

// slowestLink has 128 Kb/s.
var slowestLink = Link{RTT: .1, Up: 16_000, Down: 16_000, Share: .5}

func TestTheLossOfTheWinnersBranchMakesNobodyListEverything(t *testing.T) {
	t.Parallel()
	for _, keys := range []int{5000, 40_000} {
		random := rand.New(rand.NewPCG(1, 2))
		sites := tabulate(7, 3000, "/1/%d", func(i, _ int) uint64 { return 1e12 / uint64(i+1) })
		for b, s := range sites[1:] {
			for i := range keys {
				s.history[0][fmt.Sprintf("/0/%d/%d", b, i)] = uint64(1e4 / math.Pow(random.Float64(), 1/1.2))
			}
		}
		for i := range 150 {
			sites[0].history[0][fmt.Sprint("/0/hq/", i)] = uint64(2e8 + 1000*i)
		}
		d := newDesk(sites, slowestLink)
		d.survey(t, 1)
		d.ask(t, 1, 100, 20)
		d.ask(t, 1, 100, 20)
		if result, r := d.ask(t, 1, 100, 20, 0); len(r.lost) > 1 || len(result.OverBudget) > 0 || strings.Contains(r.story(), "everything") {
			t.Errorf("%d keys: %s lost %v, with %v over budget", keys, r.story(), r.lost, result.OverBudget)
		}
	}
}

func TestOtherCountersAreNotListedWhole(t *testing.T) {
	t.Parallel()
	sites := tabulate(3, 3000, "/%d", func(i, b int) uint64 { return uint64(1 + i*(7+4*b)%300) })
	requests := map[string]uint64{}
	for i := range 50_000 {
		requests[fmt.Sprint("/", i)] = 400
	}
	for _, s := range sites {
		s.tables[selection{counter: 1}] = reporttest.NewTable(requests)
	}
	d := newDesk(sites, Link{RTT: .1, Up: 100, Down: 100, Share: 1})
	d.also = item.CounterSet(0).With(1)
	if result, r := d.ask(t, 0, 10, 2000); !result.Exact() || strings.Contains(r.story(), "everything") {
		t.Errorf("%s lost %v", r.story(), r.lost)
	}
}

// halved is a table by path, whose histogram has only the larger of its two halves.
type halved struct{ reporttest.Table }

func (t halved) Histogram() *item.Histogram {
	h := *t.Table.Histogram()
	for level, n := range h {
		h[level] = max(min(n, 2), (n+1)/2)
	}
	return &h
}

func TestAHistogramByPathDoesNotLimitTheCeilings(t *testing.T) {
	t.Parallel()
	sites := tabulate(16, 0, "", nil)
	for b, s := range sites {
		random := rand.New(rand.NewPCG(uint64(b), 2))
		for range 25_000 {
			s.history[0][fmt.Sprint("/", int(13e6*math.Pow(random.Float64(), 2)))]++
		}
		s.byPath = true
	}
	d := newDesk(sites, slowestLink)
	branches, options := d.branches(0), d.options(0, 20)
	options.Selection.Depth = item.ByPath
	r := d.run(NewQuery(d.Fleet, 100, branches, options), 0, branches)
	r.selection = options.Selection
	r.limit(options.Budget, d.realLinks(branches))
	if !r.finish(t, 100).Exact() || strings.Contains(r.story(), "everything") {
		t.Errorf("%s lost %v", r.story(), r.lost)
	}
}
