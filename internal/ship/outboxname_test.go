package ship

import (
	"fmt"
	"testing"
)

func TestAnOldOutboxThatWasNamedKeepsItsCountsFromAnotherBranch(t *testing.T) {
	t.Parallel()
	for version := 1; version <= outboxVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			w := oldWorld(t, version)
			w.config.Branch = "http://127.0.0.1:7071"
			w.must(NameOutbox(w.config.Dir, "leeds", "127.0.0.1:7071"))
			w.must(NameOutbox(w.config.Dir, "york", "127.0.0.1:7071")) // as when it joins once more
			leeds := w.backup()
			w.fleet.Branch = "york"
			w.restore(nil)
			for range 2 {
				w.expectError(w.once(), `of the branch "leeds", and this branch is "york"`)
			}
			if got := w.counted(); len(got) > 0 {
				t.Fatalf("york has counted %v", got)
			}
			w.fleet.Branch = "leeds"
			w.restore(leeds)
			w.must(w.poll())
			w.expectCounted()
		})
	}
}

func TestAnOutboxWithNoNameWaitsUntilTheBranchIsKnownToBeItsOwn(t *testing.T) {
	t.Parallel()
	for version := 1; version <= outboxVersion; version++ {
		for name, proof := range map[string]func(w *world, own []applied){
			"the branch has its batches": func(w *world, own []applied) { w.restore(own) },
			"the branch has lost them": func(w *world, own []applied) {
				w.fleet.Lost = map[string]uint64{w.ship.outbox.current().Producer: 2}
			},
			"a person says so": func(w *world, _ []applied) { w.kill(); w.config.SentTo = "leeds" },
		} {
			t.Run(fmt.Sprint("version ", version, ": ", name), func(t *testing.T) {
				w := oldWorld(t, version)
				own := w.backup()
				w.restore(nil)
				w.fleet.Branch, w.config.SentTo = "york", "leeds"
				w.expectError(w.once(), "--sent-to york")
				w.fleet.Branch, w.config.SentTo = "leeds", ""
				if err := w.poll(); !isWait(err) || len(w.counted()) > 0 {
					t.Fatalf("the shipper ended with %v, and the branch has counted %v", err, w.counted())
				}
				proof(w, own)
				if len(w.applied) == 0 {
					delete(w.want, "/missing") // version 1 counted a 404, which a replay leaves out
				}
				w.must(w.poll())
				w.expectCounted()
			})
		}
	}
}

func TestAnOutboxTakesNoNameThatIsNotItsOwn(t *testing.T) {
	for name, before := range map[string]func(*world){
		"it sends to another address": func(w *world) { w.config.Branch = "http://hub.example:7071" },
		"it has a name":               func(w *world) { w.fleet.Branch = "york" },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.config.Branch = "http://127.0.0.1:7071"
			before(w)
			w.serve("/a", 5)
			w.expectExact()
			w.kill()
			w.must(NameOutbox(w.config.Dir, "leeds", "127.0.0.1:7071"))
			w.fleet.Branch = "york"
			w.serve("/b", 5)
			w.expectExact()
		})
	}
}
