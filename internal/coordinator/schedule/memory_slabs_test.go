package schedule

import (
	"runtime"
	"testing"
	"time"
	"weak"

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
