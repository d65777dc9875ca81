package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/operators"
)

// BenchmarkFirstFilters times each filtered question that the lab's analysts ask in ten minutes as if it were the first, with all its rounds,
// and again a second later. Then it times some texts that the index of words cannot settle. Run it as BenchmarkColdPoll, with -benchtime 1x.
func BenchmarkFirstFilters(b *testing.B) {
	const seed = 346482
	f := newFleetBranch(b, seed)
	defer f.Close()
	report("getting ready for any question", "%.0f ms", millis(processorTime(f.warm)))
	mix, counters := operators.Reference, item.TrafficCounters()
	mix.Duration, mix.Analysts, mix.First = 10*time.Minute, 40, 1
	asks := operators.NewTeam(seed, f.workload.Prefixes(), []string{"any"}).Schedule(mix)
	kinds, each := map[string][]time.Duration{}, map[string]time.Duration{}
	for b.Loop() {
		for _, ask := range asks {
			q := ask.Question
			sel := item.Selection{Counter: slices.Index(counters, q.By), Prefix: q.Prefix, Depth: q.Depth, Filter: must(item.NewFilter(q.Contains, q.Exclude, q.Suffix))}
			if sel.Filter == (item.Filter{}) {
				continue
			}
			var also item.CounterSet
			for _, counter := range q.Also {
				also = also.With(slices.Index(counters, counter))
			}
			if q.Last > 0 {
				sel.Since = (f.clock.Load() - int64(q.Last/time.Second)) / step * step
			}
			kind := fmt.Sprintf("depth=%t prefix=%t window=%t", q.Depth > 0, q.Prefix != "", q.Last > 0)
			took := f.askFirst(b, kind, sel, also)
			f.send(1, 0)
			again := processorTime(func() { f.leaders(sel, 100) })
			kinds[kind], kinds["all"], kinds["asked again"] = append(kinds[kind], took), append(kinds["all"], took), append(kinds["asked again"], again)
			each[operators.ViewName(q)] = took
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		report(kind, "%d questions: %s", len(kinds[kind]), spread(kinds[kind]))
	}
	for _, name := range slices.SortedFunc(maps.Keys(each), func(a, b string) int { return cmp.Compare(each[b], each[a]) })[:8] {
		report("among the slowest", "%.1f ms: %s", millis(each[name]), name)
	}
	for _, filter := range []item.Filter{{Contains: "garden-sale"}, {Contains: "/img/0/"}, {Exclude: "/video/1/summer/"}, {Contains: "deal"}, {Contains: "abc"}, {Contains: "6ea8bae7"}, {Suffix: "0.js"}} {
		var took []time.Duration
		for range 3 {
			took = append(took, f.askFirst(b, "unsettled", item.Selection{Counter: 1, Filter: filter}, 0))
		}
		report(fmt.Sprintf("%+v", filter), "%s", spread(took))
	}
}
