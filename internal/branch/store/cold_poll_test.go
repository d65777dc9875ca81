package store

import (
	"context"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	reports "github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A fleetBranch is a full-size store that has had the lab's traffic for a few steps.
type fleetBranch struct {
	asker
	workload *workload.Workload
	clock    *clock
	sent     uint64
	live     []workload.Update // of the last batch
}

func newFleetBranch(b *testing.B, seed uint64) *fleetBranch {
	w, c := must(workload.New(workload.Spec{Shape: "mixed", Seed: seed, Branches: 1, Counters: *benchKeys, Rate: updatesPerSecond, Interval: time.Second})), newClock()
	opts := Options{Dir: b.TempDir(), Secret: testSecret, Now: c.now, Uptime: c.uptime, limits: defaultLimits}
	opts.limits.warmRest = 100 * time.Hour // a benchmark calls warm itself, between the times that it takes
	f := &fleetBranch{asker: asker{subject: subject{must(openAgreed(opts))}}, workload: w, clock: c}
	f.send(int(w.Branches[0].LoadBatches), 0)
	c.Add(3 * hour)
	f.send(3*step+step/2, 1)
	return f
}

func (f *fleetBranch) send(batches int, seconds int64) {
	for range batches {
		f.sent++
		f.clock.Add(seconds)
		batch, key := f.NewBatch("", 0), []byte(nil)
		f.live = f.workload.AppendBatch(f.live[:0], 0, f.sent)
		for _, u := range f.live {
			key = f.workload.AppendKey(key[:0], u.Item)
			must(0, batch.Add(key, append(u.Values[:], 0, 0)))
		}
		must(f.Apply(context.Background(), batch))
	}
	settle(f.Store)
}

// BenchmarkColdPoll times the first and the second poll of the two dashboards of `lab targets --seed 990622 full`, at one branch
// of that fleet which has been asked nothing before. It counts the processor's time, so run it with GOMAXPROCS=1 GOGC=25 and -benchtime 9x.
func BenchmarkColdPoll(b *testing.B) {
	const seed = 990622
	f := newFleetBranch(b, seed)
	defer f.Close()
	a, w, c, send := f.asker, f.workload, f.clock, f.send

	// A panel names items that lately had a request, and as many that the branch lacks.
	newPanel := func(tag int, ask operators.Ask) *benchView {
		q, counters := ask.Question, item.TrafficCounters()
		v := &benchView{sel: item.Selection{Counter: slices.Index(counters, q.By), Prefix: q.Prefix}, tag: uint32(tag), ceilings: 4 * q.K}
		if q.Last > 0 {
			v.sel.Since = (c.Load() - int64(q.Last/time.Second)) / step * step
		}
		for _, name := range q.Also {
			v.also = v.also.With(slices.Index(counters, name))
		}
		var ids []item.ID
		for _, u := range f.live {
			if key := w.AppendKey(nil, u.Item); hasPrefix(key, q.Prefix) && len(ids) < 4*q.K {
				ids = append(ids, testSecret.ID(key), testSecret.ID(key[1:]))
			}
		}
		v.renamer = reports.NewRenamer(proof.NewNames(ids))
		return v
	}
	mix := operators.Reference
	mix.Duration = 2 * time.Minute
	asked := map[string]bool{}
	asks := slices.DeleteFunc(operators.NewTeam(seed, w.Prefixes(), []string{"any"}).Schedule(mix), func(ask operators.Ask) bool {
		again := asked[operators.ViewName(ask.Question)]
		asked[operators.ViewName(ask.Question)] = again || ask.Panel
		return again || !ask.Panel
	})
	cost := func(do func()) time.Duration {
		before := cpuTime()
		do()
		return cpuTime() - before
	}
	var warmings, colds, seconds []time.Duration
	for b.Loop() {
		must(0, a.whileOpen(func() {
			free(&a.tallies.prefixes.codes)
			a.tallies = tallies{all: map[*tally]struct{}{}, spans: map[spanKey]*span{}, sieves: map[sieveKey]*sieve{}}
		}))
		warmings, a.reporter = append(warmings, cost(a.warm)), reports.NewReporter(testSecret, reports.PageBytes)
		var board []*benchView
		for i, ask := range asks {
			board = append(board, newPanel(1+i, ask))
		}
		poll := func() (took time.Duration) {
			for i, v := range board {
				if i == len(board)/2 {
					send(1, 1)
				}
				took += cost(func() { a.ask(v) })
			}
			return took
		}
		pprof.Do(b.Context(), pprof.Labels("poll", "first"), func(context.Context) { colds = append(colds, poll()) })
		send(5, 1)
		a.catchUp()
		seconds = append(seconds, poll())
	}
	report("getting ready for any question", "%s", spread(warmings))
	report("the first poll", "%d panels: %s", len(asks), spread(colds))
	report("the second", "%s", spread(seconds))
}

// BenchmarkAnalysts times first filters and depths that the lab's analysts ask, each alone. Run it as BenchmarkColdPoll.
func BenchmarkAnalysts(b *testing.B) {
	f := newFleetBranch(b, 346482)
	defer f.Close()
	f.warm()
	texts := item.NewTexts
	cases := []struct {
		what string
		item.Selection
	}{
		{"two to exclude", item.Selection{Filter: item.Filter{Exclude: texts("/api/", "/static/")}}},
		{"no such text, two to exclude", item.Selection{Filter: item.Filter{Contains: texts("no such text"), Exclude: texts("/api/", "/static/")}}},
		{"two to contain, suffixes", item.Selection{Filter: item.Filter{Contains: texts("gift", "kids"), Suffix: texts(".webp", ".gif")}}},
		{"one to contain", item.Selection{Filter: item.Filter{Contains: texts("sale")}}},
		{"a short one to contain", item.Selection{Filter: item.Filter{Contains: texts("ic")}}},
		{"suffixes", item.Selection{Filter: item.Filter{Suffix: texts(".js", ".json", ".html")}}},
		{"depth 2, one to exclude", item.Selection{Depth: 2, Filter: item.Filter{Exclude: texts("images")}}},
		{"depth 3", item.Selection{Depth: 3}},
		{"depth 4", item.Selection{Depth: 4}},
	}
	costs := make([][]time.Duration, len(cases))
	for b.Loop() {
		for i, s := range cases {
			must(0, f.whileOpen(func() {
				for t := range f.tallies.all {
					if t.sieve != nil || t.tree != nil {
						f.tallies.drop(t)
					}
				}
			}))
			f.reporter = reports.NewReporter(testSecret, reports.PageBytes)
			v, before := f.newView(1+i, s.Selection, 300, 500), cpuTime()
			pprof.Do(b.Context(), pprof.Labels("case", s.what), func(context.Context) { f.ask(v) })
			costs[i] = append(costs[i], cpuTime()-before)
		}
	}
	for i, s := range cases {
		report(s.what, "%s", spread(costs[i]))
	}
}
