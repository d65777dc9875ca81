package ship

import "testing"

// The branch takes two logs for apart if neither outbox says this, so no upgrade stops a shipper.
func TestOnlyANewOutboxNeedsApartFrom(t *testing.T) {
	t.Parallel()
	needsApart := func(w *world) bool {
		for range 2 {
			w.kill()
			w.must(w.poll())
		}
		return (&replay{sender: w.ship.sender, state: w.ship.outbox.current()}).source(2).NeedsApart
	}
	for version := 1; version <= outboxVersion; version++ {
		if needsApart(oldWorld(t, version)) {
			t.Errorf("an earlier release's outbox of version %d needs --apart-from", version)
		}
	}
	if !needsApart(newWorld(t)) {
		t.Error("a new outbox needs no --apart-from")
	}
}
