//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/transport/pki"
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

// The coordinators need seconds to notice twins. Until then the mark keeps the second one out.
func TestTwinsAtDifferentCoordinatorsAreNotBothCounted(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	near, far := r.coordinator(0), r.coordinator(1)
	r.branch("b1", r.dialling(0)).send("p", 1, "/a", 10)
	near.awaitTop("", "exact /a=10")
	r.check(os.WriteFile(r.path("twin.pem"), must(os.ReadFile(r.authority.Path("b1")))(t), 0o600))
	r.branch("b1", r.dialling(1), func(c *branch.Config) {
		c.Dir, c.Identity = r.path("twin"), must(pki.Load(r.path("twin.pem")))(t)
	}).post(allCounters + "/b\t1\t1\t0\t0\n")
	r.eventually(func() error {
		if answer := far.top(""); answer.Status == client.Exact {
			t.Fatalf("the twin is counted too: %s", summary(answer))
		}
		if _, text := far.do("GET", "/v1/branches", ""); !strings.Contains(text, `"duplicate"`) {
			return fmt.Errorf("the twins are not noticed yet: %s", text)
		}
		return nil
	})
}

// loneCoordinatorWithClone returns coordinator 0, and leaves coordinator 1 a copy of its folder.
func (r *rig) loneCoordinatorWithClone() node {
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitTop("", "exact")
	c.stop()
	r.copyDir("coordinator1", "coordinator0")
	return r.coordinator(0)
}

func TestALoneCoordinatorAndItsCloneAreNotBothInForce(t *testing.T) {
	r := newRig(t, 2, "b1")
	c := r.loneCoordinatorWithClone()
	r.coordinator(1)
	c.awaitReply("/readyz", "outdated")
}

func TestAMoveToEtcdInTheWrongOrderHidesNoLoss(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.ageFleet(25 * time.Hour)
	r.moveInTheWrongOrder("etcd has nothing of this fleet")
}

func TestANoteShowsAMoveToEtcdInTheWrongOrderOnTheFirstDay(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.note = r.path("note")
	r.moveInTheWrongOrder("the note")
}

func (r *rig) moveInTheWrongOrder(reason string) {
	old, b := r.coordinator(1), r.branch("b1")
	b.send("p", 1, "/a", 10)
	old.awaitTop("", "exact /a=10")
	old.stop()
	b.stop()
	r.wipe("b1")
	r.useEtcd()
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitReply("/readyz", reason)
	c.wantReply("GET", "/v1/top", "", 503, reason)
	r.coordinator(1)
	c.await("b1", client.StateBehind, "behind")
}

func TestAPersonBeginsAnEmptyEtcdWithIdentitiesThatHaveServed(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.ageFleet(25 * time.Hour)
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
	c := r.loneCoordinatorWithClone()
	r.useEtcd()
	clone := r.coordinator(1)
	c.awaitReply("/readyz", "outdated")
	clone.awaitTop("", "exact")
}

func TestALoneStoreFromBeforeAMoveToEtcdIsOutdated(t *testing.T) {
	r := newRig(t, 2, "b1")
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitTop("", "exact")
	c.stop()
	before := r.awaitStamp("b1")
	r.copyDir("coordinator1", "coordinator0")
	r.useEtcd()
	c = r.coordinator(0)
	r.awaitInFile("b1/stamp", string(before), false)
	r.coordinator(1, func(c *coordinator.Config) { c.Etcd = nil }).awaitReply("/readyz", "outdated")
	c.awaitTop("", "exact")
}
