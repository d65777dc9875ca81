package ship

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestARestoredBranchIsMendedWithoutTheLog(t *testing.T) {
	w := newWorld(t)
	for n := range 5 {
		w.serve(fmt.Sprint("/", n), 20)
		w.expectExact()
		w.rotate(".1")
		w.remove(".1")
	}
	w.expectExact()
	whole := w.backup()
	for kept := range whole {
		w.restore(whole[:kept])
		if kept%2 == 0 {
			w.kill()
		}
		w.expectExact()
	}
}

// A batch that skipped a number would tell the branch that it has lost the others.
func TestABacklogIsSentInOrder(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	w.expectExact()
	for range 5 {
		w.serve("/a", 1)
		w.must(w.read())
	}
	w.kill()
	w.expectExact()
	if strings.Contains(w.said.String(), "lacks earlier batches") {
		t.Errorf("the branch was shown a gap:\n%s", &w.said)
	}
}

func TestAnIdleShipperAddsNoBatches(t *testing.T) {
	w := newWorld(t)
	w.serve("/a", 1)
	w.expectExact()
	w.expectExact()
	before := len(w.applied)
	w.expectExact()
	if len(w.applied) != before {
		t.Errorf("a heartbeat added %d batches", len(w.applied)-before)
	}
}

func TestAFullCounterStopsOnlyItsKey(t *testing.T) {
	w := newWorld(t)
	w.fullKey, w.tick = "/full", 0
	w.serve("/full", 5)
	w.serve("/a", 5)
	delete(w.want, "/full")
	w.expectExact()
	// A number keeps its contents, though the counter has room again.
	w.fullKey = ""
	w.kill()
	w.restore(nil)
	w.expectExact()
	if !slices.ContainsFunc(w.applied, func(a applied) bool { return a.lacksKeys == "true" }) {
		t.Error("no batch says that it lacks a key")
	}
}

func TestABatchThatIsRefusedWholeWaitsUntilTheBranchTakesIt(t *testing.T) {
	w := newWorld(t)
	w.refuse = "/refused"
	w.serve("/refused", 1)
	for range 3 {
		err := w.poll()
		w.expectError(err, "refuses batch 2")
		if isFinal(err) {
			t.Fatal("the refusal stops the shipper")
		}
		w.serve("/a", 5)
	}
	w.kill()
	w.refuse = ""
	w.expectExact()
}

func TestABatchKeepsTheCountersWithWhichItWasFirstSent(t *testing.T) {
	w := newWorld(t)
	both := w.counters
	w.counters = both[:1]
	w.expectError(w.once(), `no counter "bytes_saved"`)
	w.config.Optional = true
	columns := func() (n []int) {
		for _, a := range w.applied {
			if rows := a.rows(); len(rows) > 1 {
				n = append(n, len(rows[0])-1)
			}
		}
		return n
	}
	for _, step := range []struct {
		counters []string
		want     []int
	}{{both[:1], []int{1}}, {both, []int{1, 2}}, {both[:1], []int{1, 1, 1}}} {
		w.counters = step.counters
		w.restore(nil)
		w.serve("/a", 1)
		w.expectExact()
		if !slices.Equal(columns(), step.want) {
			t.Errorf("with %v the batches have %v counters, want %v", step.counters, columns(), step.want)
		}
	}
}
