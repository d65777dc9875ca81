//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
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
	c.awaitReply("/readyz", "etcd has nothing of this fleet")
	r.coordinator(1)
	c.await("b1", client.StateBehind, "behind")
}

func TestAPersonBeginsAnEmptyEtcdWithIdentitiesThatHaveServed(t *testing.T) {
	r := newRig(t, 2, "b1")
	old, b := r.coordinator(1), r.branch("b1")
	b.send("p", 1, "/a", 10)
	old.awaitTop("", "exact /a=10")
	old.stop()
	b.stop()
	r.wipe("b1")
	r.useEtcd()
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/b", 3)
	c.awaitReply("/readyz", "accept-roster")
	c.accept()
	c.awaitTop("", "exact /b=3")
}

func TestALoneCoordinatorAndItsCloneOnEtcdAreNotBothInForce(t *testing.T) {
	r := newRig(t, 2, "b1")
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitTop("", "exact")
	c.stop()
	r.copyDir("coordinator1", "coordinator0")
	c = r.coordinator(0)
	r.useEtcd()
	clone := r.coordinator(1)
	c.awaitReply("/readyz", "outdated")
	clone.awaitTop("", "exact")
}
