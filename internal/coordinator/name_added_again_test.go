package coordinator_test

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// A name keeps its mark while it is off the roster. So a new machine under it is behind, like any empty disk, and
// is counted only once the loss has been accepted. From then on nothing that the old machine said bounds it.
func TestANameThatIsAddedAgainIsNotBoundedByTheOldMachineOnceTheNewOneCounts(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.send("p", 1, "/v/kept", 10)
	b.send("p", 1, "/v/old", 1000)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	window := "k=1&since=" + time.Now().UTC().Truncate(24*time.Hour).Add(-24*time.Hour).Format(time.RFC3339)
	old := c.want(window, "exact /v/old=1000").Snapshots["b"]
	b.stop()
	for _, names := range [][]string{{"a"}, {"a", "b"}} {
		must(c.api.SetRoster(t.Context(), rosterOf(names...), client.RosterEdit{Remove: true, Overwrite: true}))(t)
	}

	r.wipe("b")
	b = r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "a new machine"))(t)
	c.await("b", client.StateUp)
	b.stop()
	c.await("b", client.StateDown)
	for _, query := range []string{window, "k=1", "k=1&by=misses&prefix=/v/"} {
		if got := c.want(query, "incomplete b:unreachable").Snapshots["b"]; got.Epoch == old.Epoch {
			t.Errorf("%s: b counts at the old machine's snapshot %+v", query, got)
		}
	}
}
