//go:build e2e

package e2e

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
)

// A coordinator that starts while etcd is down does not answer, so its operator starts it without --etcd, on its own folder.
// It may refuse that. It must not answer as if the fleet had no past.
func TestACoordinatorThatIsStartedWithoutItsEtcdForgetsNothing(t *testing.T) {
	r := newRig(t, 1, "b1")
	etcd := r.useEtcd()
	c := r.coordinator(0)
	rollBack(c, "p")
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(t)
	c.stop()
	etcd.Kill()

	r.etcd = nil
	opened, err := coordinator.Open(r.coordinatorConfig(0))
	if err != nil {
		return
	}
	c = r.run(opened.URL(), opened.Run)
	r.branch("b1")
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	answer, err := c.api.Top(ctx, client.Question{})
	if err != nil {
		return
	}
	if answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /a=11, and now says %q", summary(answer))
	}
	c.wantReply("GET", "/v1/revocations", "", 200, `"abc"`)
}

// far is on the smaller side of a split, where it gives 503. A start without --etcd must not change that.
func TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches(t *testing.T) {
	r := newRig(t, 2, "a1", "b1", "b2")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("a1", r.dialling(1)).send("p", 1, "/a", 1)
	far.awaitTop("where=region=a", "exact /a=1")
	stalled.Store(true)
	far.stop()
	withoutEtcd := func(c *coordinator.Config) { c.Etcd = nil }
	// Its start must not store this edit, which could later replace one that near has confirmed.
	r.writeRoster("a1", "b1", "b3")
	far = r.coordinator(1, withoutEtcd)
	far.await("a1", client.StateUp)
	far.wantReply("GET", "/v1/top?wait=1m&where=region=a", "", 503, "--dead-coordinators")
	far.wantReply("GET", "/metrics", "", 200, "treetop_ledger_up 0")
	if t.Failed() {
		return
	}

	b1 := r.branch("b1", r.dialling(1))
	far.awaitTop("where=region=a", "exact /a=1")
	if _, err := far.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}); err == nil || !strings.Contains(err.Error(), "stores no change") {
		t.Errorf("near cannot hear of the revocation, which gave %v", err)
	}
	b1.stop()
	near.stop()
	far.wantReply("POST", "/v1/roster/accept", `{"dead_coordinators": true}`, 200, "")
	far.want("where=region=a", "exact /a=1")
	far.wantReply("GET", "/v1/roster", "", 200, "b2")
	far.wantReply("GET", "/v1/revocations", "", 200, "[]")
}
