package plan

import (
	"math"
	"testing"

	"github.com/fernway/treetop/internal/core/wire"
)

// One branch has all the winners, and so slow a link that it sends fewer than k leaders. The τ that is
// proven then comes from the small branches, and every item of the large one survives it.
func TestALargeBranchOnASlowLinkListsLittleMoreThanTheWinners(t *testing.T) {
	t.Parallel()
	const k = 500
	d := newDesk(tabulate(8, 20*k, "/%d", func(i, b int) uint64 {
		if b == 0 {
			return uint64(1e9 / (i + 1))
		}
		return uint64(1e4 / (1 + (i+b*k)%(20*k)))
	}), plainLink)
	branches := d.branches(0)
	branches[0].Link.Up = 8000
	r := d.run(NewQuery(d.Fleet, k, branches, d.options(0, math.Inf(1))), 0, branches)
	listed := 0
	r.rogue = func(_ *wire.Ask, pages []*wire.Tell) []*wire.Tell {
		for _, page := range pages {
			listed += len(page.Listed.GetValues())
		}
		return pages
	}
	if result := r.toEnd(t).job.(*Query).Result(); !result.Exact() || r.refused != nil || listed == 0 || listed > 2*k {
		t.Errorf("%s: it listed %d items for the top %d, and exact is %v", r.story(), listed, k, result.Exact())
	}
}

func TestAListThatFailsTakesNothingFromWhatWasProven(t *testing.T) {
	t.Parallel()
	d := newDesk(tabulate(3, 20_000, "/%d", func(i, _ int) uint64 { return 1 + 1000*uint64(max(0, 5-i)) }), Link{RTT: .1, Up: 1000, Down: 1000, Share: 1})
	d.survey(t, 1)
	branches := d.branches(0)
	r := d.run(NewQuery(d.Fleet, 10, branches, d.options(0, 3600)), 0, branches)
	r.step(t)
	r.dead = []int{0, 1, 2}
	if rows := r.finish(t, 10).Rows(); len(rows) < 5 || rows[0].Lower != 3*5001 || r.rounds[1].Purpose != "everything" {
		t.Errorf("%s has the rows %v", r.story(), rows)
	}
}
