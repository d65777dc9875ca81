package schedule

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/report"
)

// One report in a slab keeps its neighbours in memory, for which nobody is charged.
func TestAViewLeavesASlabOfWhichItNeedsOnlyPart(t *testing.T) {
	t.Parallel()
	for name, thin := range map[string]func(*world, *view){
		"halved": func(w *world, v *view) { w.shrink(v, w.halve) },
		"away": func(w *world, _ *view) {
			for i := 0; i < len(w.sites); i += 8 {
				w.takeAway(w.sites[i])
			}
			w.askAll(1)
		},
	} {
		w := newWorld(Config{NoUpkeep: true})
		for i := range 64 {
			w.add(time.Duration(100+i%2)*time.Millisecond, 100_000, "west", 3000)
		}
		w.askAll(1, 1)
		slab := weak.Make(w.reportsUnder(1)[0].Slab())
		if slab == (weak.Pointer[report.Slab]{}) {
			t.Fatal("the reports are in no slab")
		}
		thin(w, w.byWorth(w.now)[0])
		w.askAll(2)
		runtime.GC()
		if slab.Value() != nil {
			t.Errorf("%s: the slab is still in memory", name)
		}
		for _, s := range w.sites {
			w.bringBack(s)
		}
		all := w.record()
		w.askAll(1)
		for _, g := range all {
			if !g.exact() {
				t.Errorf("%s: the next answer is %v", name, g)
			}
		}
		if len(all) != 1 {
			t.Errorf("%s: %d answers", name, len(all))
		}
	}
}

func TestASuccessorLeavesTheSlabOfItsBases(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 64 {
		w.add(100*time.Millisecond, 100_000, "west", 3000)
	}
	q, successor := Question{K: 10}, w.beside()
	w.askCounting(t, q)
	w.mirrorTo(t, successor, w.NewMirrorCursor(true, nil))
	slab := weak.Make(successor.byWorth(w.now)[0].base(0).Slab())
	if slab == (weak.Pointer[report.Slab]{}) {
		t.Fatal("the bases are in no slab")
	}
	for i := 0; i < len(w.sites); i += 8 {
		successor.takeAway(w.sites[i])
	}
	successor.askCounting(t, q)
	runtime.GC()
	if slab.Value() != nil {
		t.Error("the bases of the branches that are away keep the slab in memory")
	}
	for _, s := range w.sites {
		successor.bringBack(s)
	}
	if a, differences := successor.askCounting(t, q); a.Status != client.Exact || differences != len(w.sites) {
		t.Errorf("the next answer is %s, with %d differences", a.Status, differences)
	}
}
