package plan

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

var liftedFleets = flag.Uint64("lifted-fleets", 24, "how many fleets to keep lifted reports of")

func isLifted(r *report.Report) bool { return r != nil && r.Told().Threshold < r.Threshold }

// A lifted report outlives its question: it is a base, is lent, saved and coarsened, and stands in for a missing branch.
func TestLiftedReportsStayTrueInEveryLaterUse(t *testing.T) {
	t.Parallel()
	uses := map[string]int{}
	for seed := range *liftedFleets {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { useLiftedReports(t, rand.New(rand.NewPCG(seed, 712)), uses) })
	}
	t.Log(uses)
	if len(uses) < 6 {
		t.Errorf("lifted reports had only the uses %v, so little was tested", uses)
	}
}

func useLiftedReports(t *testing.T, r *rand.Rand, uses map[string]int) {
	scale := pick[uint64](r, 1, 1, 37, 1<<40)
	plateau := func(r *rand.Rand, _ int) uint64 { return 1 + r.Uint64N(8*scale) + r.Uint64N(16)/15*r.Uint64N(80*scale) }
	w := &world{r, pick(r, 0, 5, 40), pick(r, 80, 250), pick(r, plateau, plateau, pick(r, valueLaws...))}
	d := newDesk(w.sites(pick(r, 4, 16)), Link{RTT: .3, Up: 100, Down: 100, Share: 1})
	d.rand, d.Bits, d.NameBits = r, pick(r, 6, 10, 16), pick(r, 0, 0, 12)
	census := newCensus(proof.Terms{Bits: pick(r, 10, 12, 16), Holders: pick[uint8](r, 1, 2, 3)})
	note := func(use string, happens bool) {
		if happens {
			uses[use]++
		}
	}
	for step := range uint64(12) {
		if step == 0 || r.IntN(3) == 0 {
			d.enrol(t, census, step)
		}
		d.also, d.lossRate = pick[item.CounterSet](r, 0, 0, 0b110), pick(r, 0, 0, .02, .2)
		v := pick(r, 0, 0, 1, 2)
		branches, options := d.branches(v), d.options(v, pick(r, math.Inf(1), math.Inf(1), 200))
		if r.IntN(2) == 0 {
			options.Lender = d.lender(r.IntN(v+1), v)
		}
		_, run := d.askWith(t, v, pick(r, 1, 3, 8, 40), branches, options)
		q := run.job.(*Query)
		for b, told := range q.reports {
			note("lent", isLifted(q.borrowed(b)))
			if isLifted(told) {
				note("missing", run.lost[b])
				note("with other counters", d.also != 0)
				note("with cells", told.Cells.Shift > 0)
			}
		}
		switch kept := d.views[v].reports; r.IntN(6) {
		case 0:
			note("saved", isLifted(kept[0]))
			d.reload(t)
		case 1:
			for b, told := range kept {
				if told != nil && r.IntN(2) == 0 {
					note("coarsened", isLifted(told))
					kept[b] = told.Coarsened(pick(r, 0, 2, 50))
				}
			}
		default:
			d.disturb(t, w, v, false)
		}
		d.wantTrueAlone(t, v)
	}
}

// wantTrueAlone checks that each of a view's reports bounds its branch without any census.
func (d *desk) wantTrueAlone(t *testing.T, v int) {
	for b, told := range d.views[v].reports {
		if told == nil {
			continue
		}
		for _, e := range d.sites[b].table(int(told.Snapshot.Seq), prefixes[v]) {
			if lower, upper := told.Of(e.ID); e.Value < lower || e.Value > upper {
				t.Fatalf("branch %d bounds %s = %d by %d and %d", b, e.Key, e.Value, lower, upper)
			}
		}
	}
}
