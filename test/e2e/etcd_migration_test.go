//go:build e2e

package e2e

import (
	"context"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// The --roster file is as it was at the first start, and b2 has been added over HTTP since.
func TestMovingToEtcdKeepsABranchThatWasAddedOverHTTP(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.writeRoster("b1")
	c := r.coordinator(0)
	c.awaitRoster("b1")
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	r.branch("b1").send("p", 1, "/a", 1)
	r.branch("b2").send("p", 1, "/b", 1000)
	c.awaitTop("", "exact /b=1000 /a=1")
	c.stop()

	r.useEtcd()
	c = r.coordinator(0)
	c.awaitReady()
	if _, text := c.do("GET", "/v1/roster", ""); !strings.Contains(text, "b2") {
		t.Errorf("b2 was confirmed, but the roster is %q, and the answer %q", text, summary(c.top("")))
	}
}

// The second coordinator is started first, with a stale file.
func TestAMoveToAnEtcdThatAnotherHasBegunIsRefusedWithAdviceThatLosesNothing(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.writeRoster("b1")
	old, b1 := r.coordinator(0), r.branch("b1")
	r.awaitStamp("b1")
	b1.stop()
	rollBack(old, "p")
	must(old.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	old.wantReply("POST", "/v1/revocations", revoking("abc"), 200, "")
	old.stop()

	r.useEtcd()
	newcomer := r.coordinator(1)
	r.branch("b1")
	newcomer.awaitReply("/readyz", "outdated")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := r.openCoordinator(r.coordinatorConfig(0)).Run(ctx); err == nil || !strings.Contains(err.Error(), "etcdctl del") {
		t.Fatalf("the start gave %v", err)
	}

	newcomer.stop()
	r.wipe("coordinator1")
	r.restoreEtcd(nil)
	for i := range 2 {
		c := r.coordinator(i)
		c.awaitRoster("b1", "b2")
		c.awaitConnected("b1")
		c.wantReply("GET", "/v1/revocations", "", 200, `"abc"`)
		c.want("", "incomplete b1:behind b2:unreachable")
	}
}

// The old coordinator is down and the branch's machine is new. In the twin history the fleet is new.
func TestANewCoordinatorOnAnEmptyEtcdWithAnEmptiedBranchLooksLikeANewFleet(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	twin := r.survivors()
	old, b := r.coordinator(1, func(c *coordinator.Config) { c.Etcd = nil }), r.branch("b1")
	b.send("p", 1, "/a", 10)
	old.awaitTop("", "exact /a=10")
	old.stop()
	b.stop()
	r.wipe("b1")
	if !reflect.DeepEqual(r.survivors(), twin) {
		t.Fatal("something has survived that tells the two histories apart")
	}
	// In the order that the manual gives, the loss is noticed.
	r.coordinator(1).awaitLoaded()
	r.branch("b1")
	r.coordinator(0).awaitTop("", "incomplete b1:behind")
}

func TestLeavingEtcdTakesOneCommandAndForgetsNothing(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	c, other := r.coordinator(0), r.coordinator(1)
	rollBack(c, "p")
	c.wantReply("POST", "/v1/revocations", revoking("abc"), 200, "")
	c.stop()

	r.etcd = nil
	r.writeRoster("b1", "b3") // which the start must not store
	c = r.coordinator(0)
	r.branch("b1")
	c.awaitReply("/readyz", "only a copy")
	c.wantReply("GET", "/v1/top", "", 503, "--etcd")
	c.wantReply("POST", "/v1/revocations", revoking("abd"), 503, "--etcd")
	c.wantReply("GET", "/metrics", "", 200, "treetop_ledger_up 0")
	if got := c.accept(); len(got.WrittenOff) > 0 || got.Revocations != 2 {
		t.Errorf("accept-roster gave %+v", got)
	}
	c.wantReply("GET", "/v1/revocations", "", 200, `"abc"`)
	c.wantReply("GET", "/v1/revocations", "", 200, `"abd"`)
	c.awaitConnected("b1")
	c.want("", "incomplete b1:behind")
	// The operator should have stopped this one.
	other.awaitReply("/readyz", "outdated")
}
