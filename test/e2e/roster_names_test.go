//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
)

// A name stands for its counts, on whichever machine. So its mark and its reports outlive a removal, and end together.
func TestANameThatIsAddedAgainOwesItsCountsUntilTheLossIsAccepted(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c, old := r.coordinator(0), r.branch("b1")
	old.send("p", 1, "/a", 1000)
	r.branch("b2").send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1001")
	must(c.api.SetRoster(t.Context(), rosterOf("b2"), client.RosterEdit{Remove: true}))(t)
	c.want("", "exact /a=1")
	old.stop()
	r.wipe("b1")
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)

	replacement := r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("nobody has accepted the loss, but the answer is %q", summary(answer))
	}
	must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
	replacement.stop()
	c.await("b1", client.StateDown)
	if answer := c.top(""); len(answer.Items) != 1 || answer.Items[0].Lower != 1 {
		t.Errorf("the old machine's reports still bound it: %+v", answer.Items)
	}
}
