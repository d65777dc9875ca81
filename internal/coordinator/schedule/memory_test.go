package schedule

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

// askAll has a question under each of some prefixes answered, all at once.
func (w *world) askAll(prefixes ...int) {
	for _, prefix := range prefixes {
		w.Ask(w.now, &Question{K: 100, Selection: item.Selection{Prefix: fmt.Sprint("/", prefix, "/")}})
	}
	w.run(time.Minute)
}

// reportsUnder returns the reports of the view under a prefix, by branch.
func (w *world) reportsUnder(prefix int) (reports []*report.Report) {
	v := w.all[w.keyOf(&Question{K: 100, Selection: item.Selection{Prefix: fmt.Sprint("/", prefix, "/")}})]
	for number := range w.sites {
		reports = append(reports, v.report(number))
	}
	return reports
}

func TestViewsKeepTheSlowestLinksReportsInProportionToTheirUse(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for i := range 32 {
		w.add(300*time.Millisecond, 128*(1+i), "r", 3000)
	}
	for range 3 {
		w.askAll(0, 1)
	}
	for range 12 {
		w.askAll(0)
	}
	// The limit falls until the view that is used less has a quarter of its reports.
	kept := func(prefix int) (places []int) {
		for place, r := range w.reportsUnder(prefix) {
			if r != nil {
				places = append(places, place)
			}
		}
		return places
	}
	for w.config.Memory = 8 * w.cacheBytes(); len(kept(1)) > 8; w.config.Memory -= 1 << 10 {
		w.makeRoom(w.now, 0)
	}
	if !slices.Equal(kept(1), []int{0, 1, 2, 3, 4, 5, 6, 7}) || len(kept(0)) != 32 {
		t.Errorf("the busy view has the reports of %v, and the other those of %v", kept(0), kept(1))
	}
}

func TestAJobThatTakesAllMemoryLeavesTheViewsTheirGuesses(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 4 {
		w.add(300*time.Millisecond, 2000, "r", 3000)
	}
	w.askAll(0, 1)
	views := len(w.all)
	w.makeRoom(w.now, w.memory())
	if len(w.all) != views || w.reportsUnder(0)[0] != nil {
		t.Fatalf("%d views are left, or they still have reports", len(w.all))
	}
	w.config.Memory = 8 * w.cacheBytes()
	w.makeRoom(w.now, w.memory())
	if len(w.all) > views-2 {
		t.Errorf("%d guesses are left, though they fill the memory", len(w.all))
	}
}

func TestReportsAreNotCountedForBothAJobAndItsView(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 4 {
		w.add(300*time.Millisecond, 2000, "r", 3000)
	}
	w.sites[3].working, w.sites[3].delay = true, 3*time.Second
	w.Ask(w.now, &Question{K: 100, Selection: item.Selection{Prefix: "/0/"}})
	w.run(time.Second)
	before := w.cacheBytes()
	w.makeRoom(w.now, w.memory())
	if w.reportsUnder(0)[0] == nil || w.cacheBytes() > before {
		t.Errorf("the job has no report yet, or making room has raised the views' bytes from %d to %d", before, w.cacheBytes())
	}
}

// A familiar question is not charged for its new reports, so it must really let go of the old ones.
func TestANewReportFreesTheOneThatItReplaces(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 4 {
		w.add(300*time.Millisecond, 2000, "r", 3000)
	}
	w.askAll(0)
	w.askAll(0)
	w.sites[3].working, w.sites[3].delay = true, 3*time.Second
	old, bytes := weak.Make(w.reportsUnder(0)[0]), w.reportsUnder(0)[0].Bytes()
	w.Ask(w.now, &Question{K: 100, Selection: item.Selection{Prefix: "/0/"}})
	w.run(time.Second)
	j := w.jobs[0]
	runtime.GC()
	if j.round.open != 1 || old.Value() != nil {
		t.Errorf("with %d replies to come, the old report is still in memory: %t", j.round.open, old.Value() != nil)
	}
	w.Ask(w.now, &Question{K: 100, Selection: item.Selection{Prefix: "/0/"}})
	w.run(time.Second)
	if len(w.jobs) != 2 || w.jobs[1].held[0]-j.held[0] < bytes {
		t.Errorf("a second job on the view holds %d bytes and the first %d, for a report of %d", w.jobs[1].held[0], j.held[0], bytes)
	}
}
