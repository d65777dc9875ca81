//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestTwinsAtDifferentCoordinatorsAreNoticed(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	near, far := r.coordinator(0), r.coordinator(1)
	r.branch("b1", r.dialling(0))
	twin := r.branch("b1", r.dialling(1), func(c *branch.Config) { c.Dir = r.path("twin") })
	near.await("b1", client.StateDown, "duplicate")
	far.await("b1", client.StateDown, "duplicate")
	twin.stop()
	near.awaitTop("", "exact")
}

func TestALoneCoordinatorAndItsCloneAreNotBothInForce(t *testing.T) {
	r := newRig(t, 2, "b1")
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitTop("", "exact")
	c.stop()
	r.copyDir("coordinator1", "coordinator0")
	c = r.coordinator(0)
	r.coordinator(1)
	c.awaitReply("/readyz", "outdated")
}

func TestAMoveToEtcdInTheWrongOrderHidesNoLoss(t *testing.T) {
	if knownbug.Open(t, 985, "exact without the lost batch") {
		return
	}
	r := newRig(t, 2, "b1")
	old, b := r.coordinator(1), r.branch("b1")
	b.send("p", 1, "/a", 10)
	old.awaitTop("", "exact /a=10")
	old.stop()
	b.stop()
	r.wipe("b1")
	r.useEtcd()
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitConnected("b1")
	if c.top("").Status == client.Exact {
		t.Error("the answer is exact without the lost batch")
	}
}
