package report

import (
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

// A partly is a table that gives only some of each value by directory, as one with keys on disk does.
type partly struct {
	reporttest.Table
	left map[item.ID]uint64
}

func (t partly) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	rests := make([]item.Rest, len(dirs))
	for _, e := range t.Table {
		dir, left := dirs.Of(e.Key), t.left[e.ID]
		rests[dir] = item.Rest{Most: max(rests[dir].Most, left), Sum: min(rests[dir].Sum+left, item.MaxValue)}
		if e.Value > left {
			each(dir, e.ID, e.Value-left)
		}
	}
	return rests
}

func TestAnOutlineBoundsWhatATableLeavesOut(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		table, most := partly{w.table, map[item.ID]uint64{}}, uint64(1)<<w.IntN(20)
		for _, e := range w.table {
			table.left[e.ID] = min(e.Value, w.Uint64N(most+1))
		}
		r := &Request{Ask: w.ask()}
		r.AskForOutline(NewOutlineAsk(item.Directories{""}, []int{pick(w.Rand, 0, 1, 5, 400)}))
		o := exchange(t, NewReporter(secret, PageBytes), table, r)[0].Outline
		var small uint64
		for _, e := range w.table {
			listed := slices.ContainsFunc(o.Ceilings, func(c proof.Ceiling) bool {
				return c.Fingerprint() == e.ID.Fingerprint(w.bits) && c.Level().Ceiling() >= e.Value
			})
			if !listed {
				small = min(small+e.Value, item.MaxValue)
			}
			if !listed && e.Value > o.Thresholds[0].Ceiling() || small > o.Small[0].Ceiling() {
				t.Fatalf("%+v does not bound %+v", o, e)
			}
		}
	})
}

func TestLeadersDoNotRestOnTheHistogram(t *testing.T) {
	inWorlds(t, func(t *testing.T, w *world) {
		var wrong item.Histogram
		for range 4 {
			wrong[1+w.IntN(item.Levels-1)] = w.Uint32N(50)
		}
		n := 1 + w.IntN(20)
		want, wantRest := leaders(w.table, w.table.Histogram(), n)
		if got, rest := leaders(w.table, &wrong, n); !slices.Equal(got, want) || rest != wantRest {
			t.Fatalf("%d leaders and the rest %d, want %d and %d", len(got), rest, len(want), wantRest)
		}
	})
}
