package store

import (
	"context"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// BenchmarkScans times the scan of a selection that has not been asked for before. Run it as BenchmarkColdPoll.
func BenchmarkScans(b *testing.B) {
	f := newFleetBranch(b, 346482)
	defer f.Close()
	f.warm()
	ago := func(minutes int64) int64 { return (f.clock.Load() - minutes*60) / step * step }
	wide := f.findWide()
	cases := []struct {
		what string
		item.Selection
	}{
		{"5 minutes", item.Selection{Counter: 1, Since: ago(5)}},
		{"15 minutes", item.Selection{Counter: 1, Since: ago(15)}},
		{"15 minutes of requests", item.Selection{Since: ago(15)}},
		{"15 minutes of the widest directory", item.Selection{Counter: 1, Since: ago(15), Prefix: wide[0]}},
		{"15 minutes of the narrowest", item.Selection{Counter: 1, Since: ago(15), Prefix: wide[len(wide)-1]}},
		{"15 minutes of a third counter", item.Selection{Counter: 2, Since: ago(15)}},
		{"a long window", item.Selection{Counter: 1, Since: ago(10)}},
		{"5 minutes that have ended", item.Selection{Counter: 1, Since: ago(10), Until: ago(5)}},
		{"all time", item.Selection{Counter: 2}},
	}
	costs, items := make([][]time.Duration, len(cases)), make([]int, len(cases))
	for b.Loop() {
		for i, c := range cases {
			must(0, f.whileOpen(func() {
				f.tallies.sharing = sharing{}
				for t := range f.tallies.all {
					if t.sinceSeq != 0 || t.counter == c.Counter && t.filter == nil {
						f.tallies.drop(t)
					}
				}
			}))
			p, touched := f.Pin(), f.rows.Touched
			if c.what == "a long window" { // whose slots the rows do not know
				f.rows.Touched = nil
			}
			pprof.Do(b.Context(), pprof.Labels("case", c.what), func(context.Context) {
				costs[i] = append(costs[i], processorTime(func() { items[i] = must(p.Select(c.Selection)).Histogram().Above(0) }))
			})
			f.rows.Touched = touched
			p.Close()
		}
	}
	for i, c := range cases {
		report(c.what, "%d items: %s", items[i], spread(costs[i]))
	}
}
