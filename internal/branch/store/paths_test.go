package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	reports "github.com/fernway/treetop/internal/core/report"
)

// signed gives so many keys in a hundred a query, and one of so many paths.
func signed(apply sink, percent, paths uint64) sink {
	return func(fill func(adder)) error {
		return apply(func(add adder) {
			fill(func(key []byte, values []uint64) error {
				if id := testSecret.ID(key); id.Hi%100 < percent {
					key = fmt.Appendf(nil, "/video/%x/segment.ts?token=%x", scramble(id.Lo%paths), id.Hi)
				}
				return add(key, values)
			})
		})
	}
}

// BenchmarkPaths times the branch's half of questions by path. Run it as BenchmarkColdPoll, with -benchtime 1x.
func BenchmarkPaths(b *testing.B) {
	for _, site := range [][2]uint64{{40, 15_000}, {4, 1_200_000}, {40, 1_200_000}} {
		b.Run(fmt.Sprint(site[0], "%,", site[1]), func(b *testing.B) {
			t, c := traffic{*benchKeys}, newClock()
			a := asker{openSubject(b.TempDir(), c), reports.NewReporter(testSecret, reports.PageBytes)}
			defer a.Close()
			apply := signed(a.apply, site[0], site[1])
			t.pass(b, apply, 24, 1)
			for range 3 {
				c.Add(step)
				t.pass(b, apply, 1.0/12, 0)
				settle(a.Store)
			}
			a.warm()
			a.reportReadyTree()
			for _, sel := range []item.Selection{
				{},
				{Since: c.Load()/step*step - 2*step},
				{Prefix: "/video/"},
				{Prefix: "/video/1"},
				{Filter: item.Filter{Suffix: ".ts"}},
			} {
				sel.Counter, sel.Depth = 1, item.ByPath
				var first, again []time.Duration
				for range 5 {
					first = append(first, a.askFirst(b, b.Name(), sel, 0))
					must(0, apply(t.requests(updatesPerSecond)))
					again = append(again, processorTime(func() { a.ask(a.newView(2+len(again), sel, 300, 500)) }))
				}
				report(fmt.Sprint(sel), "%s; a second later %.1f", spread(first), medianMillis(again))
			}
		})
	}
}
