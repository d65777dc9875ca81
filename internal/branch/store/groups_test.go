package store

import (
	"context"
	"fmt"
	"maps"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	reports "github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/operators"
)

// askFirst returns the processor's time for all rounds of a question that the store has not had:
// the leaders, two reports that name them, and some keys.
func (a *asker) askFirst(b *testing.B, name string, sel item.Selection, also item.CounterSet) (took time.Duration) {
	must(0, a.whileOpen(func() {
		for t := range a.tallies.all {
			if t.sieve != nil || t.tree != nil && t.depth != eachDirectory || t.sinceSeq != 0 {
				a.tallies.drop(t)
			}
		}
	}))
	a.warmBy(func(t *Table) { t.Histogram() })
	a.warmWide()
	a.warmTree()
	a.reporter = reports.NewReporter(testSecret, reports.PageBytes)
	pprof.Do(b.Context(), pprof.Labels("case", name), func(context.Context) {
		took = processorTime(func() {
			leaders, _ := a.leaders(sel, 100)
			var ids []item.ID
			for _, e := range leaders {
				ids = append(ids, e.ID)
			}
			v := &benchView{sel: sel, also: also, tag: 1, ceilings: 400, renamer: reports.NewRenamer(proof.NewNames(ids))}
			a.ask(v)
			a.ask(v)
			a.tell(sel, &reports.Request{Ask: &wire.Ask{Leaders: 20, WholeKeys: true}})
		})
	})
	return took
}

// reportReadyTree makes the ready tree and its sums anew, and reports what they cost.
func (a *asker) reportReadyTree() {
	must(0, a.whileOpen(func() { a.tallies.holdReady(nil) }))
	a.evict()
	p := a.Pin()
	defer p.Close()
	tree, sums := processorTime(func() { _ = a.makeReadyTree() }), processorTime(a.warmSums)
	must(0, p.read(func() {
		if tr := a.tallies.ready.held; tr != nil {
			report("the ready tree", "%d directories, %.1f MB: %.0f ms, and %.0f for its sums", len(tr.ids), float64(tr.bytes())/1e6, millis(tree), millis(sums))
		}
	}))
}

// BenchmarkFirstGroups times each grouped question that the lab's analysts ask in an hour, and some by path, as if it were the first.
// Run it as BenchmarkColdPoll, with -benchtime 1x.
func BenchmarkFirstGroups(b *testing.B) {
	const seed = 346482
	f := newFleetBranch(b, seed)
	defer f.Close()
	f.warm()
	f.reportReadyTree()
	mix, counters := operators.Reference, item.TrafficCounters()
	mix.Duration, mix.Analysts, mix.First = time.Hour, 40, 1
	asks := operators.NewTeam(seed, f.workload.Prefixes(), []string{"any"}).Schedule(mix)
	costs := map[string][]time.Duration{}
	for b.Loop() {
		for i, ask := range asks {
			q, name := ask.Question, "depth"
			if q.Depth == 0 {
				continue
			}
			sel := item.Selection{Counter: slices.Index(counters, q.By), Prefix: q.Prefix, Depth: q.Depth, Filter: must(item.NewFilter(q.Contains, q.Exclude, q.Suffix))}
			var also item.CounterSet
			for _, counter := range q.Also {
				also = also.With(slices.Index(counters, counter))
			}
			if q.Last > 0 {
				sel.Since = (f.clock.Load() - int64(q.Last/time.Second)) / step * step
			}
			if i%5 == 0 {
				sel.Depth, name = item.ByPath, "path"
			}
			if sel.Filter != (item.Filter{}) {
				name += fmt.Sprintf("+filter window=%t also=%t", q.Last > 0, also != 0)
			} else {
				name += fmt.Sprintf(" prefix=%t window=%t also=%t", q.Prefix != "", q.Last > 0, also != 0)
			}
			touched := f.rows.Touched
			if q.Last >= time.Hour { // a busy branch does not know which slots so long a window has touched
				name += ", long"
				must(0, f.whileOpen(func() { f.rows.Touched = nil }))
			}
			costs[name] = append(costs[name], f.askFirst(b, name, sel, also))
			must(0, f.whileOpen(func() { f.rows.Touched = touched }))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		report(name, "%d questions: %s", len(costs[name]), spread(costs[name]))
	}
}
