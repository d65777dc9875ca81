//go:build e2e

package e2e

import (
	"context"
	"os"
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

// The second coordinator is started first, so that the fleet is never without one.
func TestMovingToEtcdAfterANewCoordinatorKeepsWhatTheOldOneKnows(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.writeRoster("b1")
	old := r.coordinator(0)
	rollBack(old, "p")
	must(old.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	must(old.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(t)

	r.useEtcd()
	r.coordinator(1).awaitRoster("b1")
	old.stop()
	old = r.coordinator(0)
	r.branch("b1")
	old.awaitConnected("b1")
	if _, text := old.do("GET", "/v1/roster", ""); !strings.Contains(text, "b2") {
		t.Errorf("b2 was confirmed, but the roster is %q", text)
	}
	if _, text := old.do("GET", "/v1/revocations", ""); !strings.Contains(text, `"abc"`) {
		t.Errorf("the revocation of abc was confirmed, but the list is %s", text)
	}
	if answer := old.top("where=name=b1"); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /a=11, and now says %q", summary(answer))
	}
}

// The lone coordinator's roster is right, but b1 has the stamp of a new coordinator's stale file, and has shown it.
func TestTheAdviceForRostersThatWereChangedApartCanBeFollowed(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	withoutEtcd := func(c *coordinator.Config) { c.Etcd = nil }
	r.useEtcd()
	r.check(os.WriteFile(r.path("stale.csv"), rosterOf("b1"), 0o600))
	other := r.coordinator(1, func(c *coordinator.Config) { c.RosterFile = r.path("stale.csv") })
	b1 := r.branch("b1", r.dialling(1))
	r.awaitStamp("b1")
	b1.stop()
	lone := r.coordinator(0, withoutEtcd)
	r.branch("b2").send("p", 1, "/b", 1)
	r.branch("b1")
	lone.awaitConnected("b1")
	lone.awaitConnected("b2")
	lone.awaitReply("/readyz", "outdated")
	lone.wantReply("GET", "/v1/roster", "", 503, "out of date")
	lone.stop()

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := r.openCoordinator(r.coordinatorConfig(0)).Run(ctx); err == nil || !strings.Contains(err.Error(), "if that is refused, take its --roster file") {
		t.Fatalf("the start gave %v", err)
	}
	must(other.api.SetRoster(t.Context(), must(os.ReadFile(r.path("roster.csv")))(t), client.RosterEdit{}))(t)
	r.coordinator(0).awaitTop("", "exact /b=1")
}
