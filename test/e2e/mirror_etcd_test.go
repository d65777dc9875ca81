//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The thief dials only the active coordinator, which has lost etcd and does not know that yet.
func TestAStandbyPassesOnNoCountsOfABranchThatItHasRevoked(t *testing.T) {
	r := newRig(t, 2, "a1", "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("a1", r.dialling(1)).send("p", 1, "/of-the-thief", 1000)
	r.branch("b1", r.dialling(1)).send("p", 1, "/b", 1)
	r.awaitForwarded(far, near, "exact /of-the-thief=1000 /b=1")

	stalled.Store(true)
	revocation := client.RevocationRequest{Serial: r.serialOf("a1"), Certificate: must(pki.Load(r.authority.Path("a1")))(t).Certificate().Raw}
	r.eventually(func() error {
		_, err := near.api.Revoke(t.Context(), revocation)
		return err
	})
	if answer := near.top(""); len(answer.Items) > 0 && answer.Items[0].Lower >= 1000 || answer.Snapshots["a1"].Seq > 0 {
		t.Errorf("got %+v at %+v", answer.Items, answer.Snapshots)
	}
}

// A history says in each point, and not at its top, what it lacks.
func TestAStandbyAnswersAHistoryForABranchThatOnlyItReaches(t *testing.T) {
	r := newRig(t, 2, "a1", "b1")
	r.useEtcd()
	first, second := r.coordinator(0), r.coordinator(1)
	r.branch("a1", r.dialling(0)).send("p", 1, "/a", 1)
	r.branch("b1", r.dialling(1)).send("p", 1, "/b", 2)
	first.awaitTop("where=region=a", "exact /a=1")
	second.awaitTop("where=region=b", "exact /b=2")
	for region, c := range map[string]node{"a": first, "b": second} {
		question := client.HistoryQuestion{Key: "/" + region, Points: 2, Where: []string{"region=" + region}}
		if history := must(c.api.History(t.Context(), question))(t); history.Status != client.Exact {
			t.Errorf("%s gave %+v", c.url, history)
		}
	}
}

// It cannot know that the active one has not been shut out by a rotation.
func TestAStandbyThatHasJustLostEtcdPassesOnNoAnswer(t *testing.T) {
	r := newRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("b1").send("p", 1, "/b", 1)
	near.awaitTop("", "exact /b=1")
	far.awaitTop("", "exact /b=1")

	stalled.Store(true)
	if by, answer := far.answeredBy(""); by != far.url || answer.Unverified == nil {
		t.Errorf("%s gave %s", by, summary(answer))
	}
}

// The active coordinator keeps its old certificate, as a thief would.
func TestAStandbyLeavesACoordinatorThatARotationHasShutOut(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	r.check(os.WriteFile(r.path("old.pem"), must(os.ReadFile(r.authority.Path(pki.Coordinator)))(t), 0o600))
	old := must(pki.Load(r.path("old.pem")))(t)
	current, shutOut := r.coordinator(0), r.coordinator(1, func(c *coordinator.Config) { c.Identity = old })
	r.branch("b1").send("p", 1, "/b", 1)
	shutOut.awaitTop("", "exact /b=1")
	current.awaitTop("", "exact /b=1")

	must(pki.Rotate(r.path("pki"), false))(t)
	r.eventually(func() error {
		all := must(current.api.Coordinators(t.Context()))(t).Coordinators
		if len(all) > 1 && all[1].Role != client.RoleUnreachable {
			return fmt.Errorf("it still hears %+v", all[1])
		}
		return nil
	})
	current.awaitTop("", "exact /b=1")
	if by, _ := current.answeredBy(""); by != current.url {
		t.Errorf("%s has answered", by)
	}
}
