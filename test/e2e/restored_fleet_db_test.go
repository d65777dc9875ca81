//go:build e2e

package e2e

import (
	"crypto/sha256"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/roster"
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
	store := must(roster.OpenFile(r.path(dir + "/" + roster.FileName), r.logger("test")))(r)
	defer store.Close()
	r.check(roster.Update(r.Context(), store, key, func(old []byte) ([]byte, error) { return change(old), nil }))
}

// Under 368bc46 the roster went to the file's edit and back, and the folder has no trace of that.
func TestAnUpgradeWithoutHistoryLeavesAnEditedFileToSIGHUP(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	c.awaitRoster("a")
	must(c.api.SetRoster(t.Context(), rosterOf("a", "b"), client.RosterEdit{}))(t)
	must(c.api.SetRoster(t.Context(), rosterOf("a"), client.RosterEdit{Remove: true}))(t)
	c.stop()
	r.writeRoster("a", "b")
	r.dropHistory("coordinator0")
	r.rewriteFleetDB("coordinator0", "roster-file", func(note []byte) []byte { return note[:sha256.Size] })

	log := must(os.Create(r.path("log")))(t)
	t.Cleanup(func() { log.Close() })
	config := r.coordinatorConfig(0)
	config.Logger = slog.New(slog.NewTextHandler(log, nil))
	opened := r.openCoordinator(config)
	c = r.run(opened.URL(), opened.Run)
	c.awaitRoster("a")
	if text := string(must(os.ReadFile(log.Name()))(t)); !strings.Contains(text, "send SIGHUP to apply the file") {
		t.Errorf("the log has no warning:\n%s", text)
	}
	r.check(opened.ReloadRoster(t.Context()))
	c.awaitRoster("a", "b")
}
