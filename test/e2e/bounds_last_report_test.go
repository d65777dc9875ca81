//go:build e2e

package e2e

import (
	"errors"
	"testing"

	"github.com/fernway/treetop/client"
)

// Both questions rank the same keys by the same counter, so the report of either bounds the other.
const (
	plainTop  = "k=1&prefix=/v/"
	topBeside = plainTop + "&also=requests"
)

func TestAMissingBranchCountsAtItsLastReportOnTheSameKeys(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.send("p", 1, "/v/old", 10)
	b.send("p", 1, "/v/old", 10)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want(plainTop, "exact /v/old=20")

	b.send("p", 2, "/v/new", 1_000_000)
	known := c.want(topBeside, "exact /v/new=1000000").Snapshots["b"]
	b.stop()
	c.await("b", client.StateDown)

	answer := c.want(plainTop, "incomplete b:unreachable")
	if got, top := answer.Snapshots["b"], answer.Items[0]; got.Seq < known.Seq {
		t.Errorf("b is counted at seq %d, although it has reported on the same keys at seq %d: %s has at least %d and is certain=%v, and no other key is said to have more than %d",
			got.Seq, known.Seq, top.Key, top.Lower, top.Certain, *answer.UnlistedUpper)
	}
}

// stopBranchWithWinner stops b, once its key has won an exact answer.
func (r *rig) stopBranchWithWinner() node {
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.send("p", 1, "/v/kept", 10)
	b.send("p", 1, "/v/lost", 1_000_000)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want(plainTop, "exact /v/lost=1000000")
	b.stop()
	c.await("b", client.StateDown)
	return c
}

// awayAfterAcceptedLoss has b lose the winning key for good, answer a query, and stop.
func awayAfterAcceptedLoss(t *testing.T, query string) node {
	r := newRig(t, 1, "a", "b")
	c := r.stopBranchWithWinner()
	r.wipe("b")
	b := r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	r.eventually(func() error {
		if got := summary(c.top(query)); got != "exact /v/kept=10" {
			return errors.New(got)
		}
		return nil
	})
	b.stop()
	c.await("b", client.StateDown)
	return c
}

func TestAnAcceptedLossDoesNotComeBackWhileTheBranchIsAway(t *testing.T) {
	c := awayAfterAcceptedLoss(t, topBeside)
	if top := c.want(plainTop, "incomplete b:unreachable").Items[0]; top.Key != "/v/kept" {
		t.Errorf("%s has at least %d and is certain=%v, although it was 0 at the last known snapshot of every branch", top.Key, top.Lower, top.Certain)
	}
}

func TestAReportFromBeforeAnAcceptedLossHidesNoLaterOne(t *testing.T) {
	// Only the wider view hears from b again.
	c := awayAfterAcceptedLoss(t, "k=1")
	if _, bounded := c.want(plainTop, "incomplete b:unreachable").Snapshots["b"]; !bounded {
		t.Error("nothing bounds b, although it has reported on all keys since its loss")
	}
}
