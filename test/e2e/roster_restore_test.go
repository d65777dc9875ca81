//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// The machine is set up again with its first roster file, and the newest fleet.db.
func TestABackupOfFleetDBDoesNotMakeAStaleRosterFilePassForAnEdit(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	c.awaitRoster("a")
	c.stop()
	r.writeRoster("a", "b", "c")
	c = r.coordinator(0)
	c.awaitRoster("a", "b", "c")
	backup := must(os.ReadFile(r.path("coordinator0/fleet.db")))(t)
	c.stop()
	r.check(os.Rename(r.path("coordinator0"), r.path("lost")))
	r.check(os.Mkdir(r.path("coordinator0"), 0o700))
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	r.writeRoster("a")

	// The first start ends before it has read the roster file.
	r.rewriteFleetDB("coordinator0", "other", func([]byte) []byte { return []byte("1") })
	for range 2 {
		c = r.coordinator(0)
		c.awaitLoaded()
		if got := must(c.api.Branches(t.Context()))(t).Branches; len(got) != 3 {
			t.Fatalf("the roster has %d branches of 3", len(got))
		}
		c.stop()
	}
}

func (r *rig) rewriteFleetDB(dir, key string, change func([]byte) []byte) {
	store := must(roster.OpenFile(r.path(dir+"/"+roster.FileName), r.logger("test")))(r)
	defer store.Close()
	r.check(roster.Update(r.Context(), store, key, func(old []byte) ([]byte, error) { return change(old), nil }))
}

// keepOnlyTheState leaves a stopped coordinator its roster, revocations and history, but no marks and no other file.
func (r *rig) keepOnlyTheState(dir string) {
	for _, entry := range must(os.ReadDir(r.path(dir)))(r) {
		if entry.Name() != roster.FileName {
			r.wipe(dir + "/" + entry.Name())
		}
	}
	store := must(roster.OpenFile(r.path(dir+"/"+roster.FileName), r.logger("test")))(r)
	defer store.Close()
	marks := must(store.Read(r.Context(), "packed/"))(r)
	for key := range marks {
		marks[key] = nil
	}
	must(store.Commit(r.Context(), fleetstate.Txn{Put: marks}))(r)
}
