//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// "A restart, or a new coordinator with a stale file, never undoes a change."
func TestARestartDoesNotPutAnOldRosterFileBackInForce(t *testing.T) {
	t.Parallel()
	// addLast confirms the branch c over HTTP. It has most of the traffic.
	addLast := func(r *rig, hq node) {
		must(hq.api.SetRoster(r.Context(), rosterOf("a", "b", "c"), client.RosterEdit{}))(r)
		for name, value := range map[string]uint64{"a": 1, "b": 2, "c": 1000} {
			r.branch(name).send("p", 1, "/"+name, value)
			hq.await(name, client.StateUp)
		}
		hq.want("k=1", "exact /c=1000")
		hq.stop()
	}
	wantLast := func(r *rig) {
		r.Helper()
		hq := r.coordinator(0)
		hq.await("a", client.StateUp)
		hq.await("b", client.StateUp)
		if answer := hq.top("k=1"); answer.Branches != 3 {
			r.Errorf("the restart has taken c off the roster, and the answer over %d branches is: %s", answer.Branches, summary(answer))
		}
	}
	start := func(r *rig) node {
		r.writeRoster("a")
		hq := r.coordinator(0)
		hq.awaitRoster("a")
		return hq
	}

	// These are the guide's three lines, run in the folder where the README starts the coordinator with --roster roster.csv.
	t.Run("the file says that it is from an older version", func(t *testing.T) {
		r := newRig(t, 1, "a", "b", "c")
		hq := start(r)
		_, version, err := hq.api.Roster(t.Context())
		r.check(err)
		r.check(os.WriteFile(r.path("roster.csv"), roster.WithVersion(rosterOf("a", "b"), version), 0o600))
		must(hq.api.SetRoster(t.Context(), rosterOf("a", "b"), client.RosterEdit{IfVersion: version}))(t)
		addLast(r, hq)
		wantLast(r)
	})

	// With etcd, a coordinator's "data folder holds nothing that another needs".
	t.Run("an older data folder is put back", func(t *testing.T) {
		r := newRig(t, 1, "a", "b", "c")
		r.useEtcd()
		start(r).stop()
		r.copyDir("backup", "coordinator0")
		r.writeRoster("a", "b")
		hq := r.coordinator(0)
		hq.awaitRoster("a", "b")
		addLast(r, hq)
		r.copyDir("coordinator0", "backup")
		wantLast(r)
	})
}
