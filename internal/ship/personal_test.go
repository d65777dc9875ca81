package ship

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// A branch that has lost its disk is sent all that the outbox has, which shows what that is.
func TestAnOutboxKeepsClientsOnlyAsLongAsTheFleetDoes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		keepFor := func(retention time.Duration) {
			w.fleet.SettingsVersion++
			w.fleet.PersonalSeconds = int64(retention.Seconds())
			w.must(w.poll())
		}
		wantClients := func(want int) {
			t.Helper()
			for range 5 { // each poll deletes from one segment
				w.must(w.poll())
			}
			w.restore(nil)
			w.expectExact()
			with := slices.DeleteFunc(w.backup(), func(a applied) bool { return !strings.Contains(a.others, "client\t") })
			if len(with) != want {
				t.Fatalf("%d batches have clients, want %d", len(with), want)
			}
		}
		w.serve("/off", 1)
		wantClients(0)
		keepFor(48 * time.Hour)
		for _, key := range []string{"/first", "/second"} {
			w.serve(key, 1)
			w.expectExact()
			time.Sleep(23 * time.Hour)
		}
		wantClients(2)
		time.Sleep(26 * time.Hour)
		wantClients(0)
		w.serve("/third", 1)
		wantClients(1)
		keepFor(0)
		wantClients(0)
		w.kill()
		w.serve("/last", 1)
		wantClients(0)
	})
}
