package plan

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// An estimate may cost time, and only evidence may drop a branch. A busy branch on a fast link has 7,000 objects of its own that
// lead the fleet. The proof takes a quarter of the budget, but the other links are thought to be four times slower than they are.
func TestAnHonestBranchWithThousandsOfSurvivorsIsNotDroppedOnAnEstimate(t *testing.T) {
	if knownbug.Open(t, 80) {
		return
	}
	const budget = 20
	link := func(rate float64) Link { return Link{RTT: .5, Up: rate, Down: rate, Share: 1} }
	for _, thought := range []float64{4e3, 1e3} {
		sites := tabulate(3, 300, "/k/%d", func(i, _ int) uint64 { return 1 + 50/uint64(1+i) })
		for i := range uint64(7000) {
			sites[0].history[0][fmt.Sprint("/own/", i)] = 100_000 + i%300
		}
		d := newDesk(sites, link(thought))
		branches := d.branches(0)
		branches[0].Link = link(250e3)
		r := d.run(NewQuery(d.Fleet, 10, branches, d.options(0, budget)), 0, branches)
		r.limit(budget, []Link{link(250e3), link(4e3), link(4e3)})
		if result := r.finish(t, 10); !result.Exact() {
			t.Errorf("with links of 4000 B/s taken for %v, %s gives up after %.1f s of %d, and lists the branches %v", thought, r.story(), r.seconds, budget, result.OverBudget)
		}
	}
}
