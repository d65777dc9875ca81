package ship

import (
	"testing"
	"testing/synctest"
	"time"
)

func spooled(string) string { return "nginx.spool" }

func TestANewFollowerBesideASpoolLeavesNoTrace(t *testing.T) {
	w := newWorld(t)
	w.config.SpoolOf = spooled
	w.serve("/a", 5)
	w.expectError(w.poll(), "count twice")
	if len(w.applied)+len(w.reports) > 0 {
		t.Errorf("the branch got %v and %v", w.applied, w.reports)
	}
	w.config.Rules.Counters = []string{"orders"}
	w.must(w.config.checkSpooled())
}

func TestAFollowerYieldsToASpoolWithOneGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.serve("/a", 5)
		w.expectExact()
		w.config.SpoolOf, w.ship.SpoolOf = spooled, spooled
		w.serve("/spooled", 5)
		delete(w.want, "/spooled")
		w.expectError(w.read(), "count twice")
		w.kill()
		w.down = true
		time.AfterFunc(time.Minute, func() { w.with(func() { w.down = false }) })
		for range 2 {
			w.expectError(Run(t.Context(), w.config), "retire-feed test")
			if len(w.gaps()) != 1 {
				t.Fatalf("the gaps are %v", w.gaps())
			}
		}

		t.Log("Once the spool is removed, it goes on after the lines that the spool had.")
		w.config.SpoolOf = nil
		w.expectGap("has left its spool")
		w.serve("/b", 5)
		w.must(w.poll())
		w.expectCounted()
	})
}
