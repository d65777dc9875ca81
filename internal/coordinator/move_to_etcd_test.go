package coordinator_test

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
)

// The --roster file is as it was at the first start, and b2 has been added over HTTP since.
func TestMovingToEtcdKeepsABranchThatWasAddedOverHTTP(t *testing.T) {
	if knownbug.Open(t, 1) {
		return
	}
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
	if knownbug.Open(t, 1) {
		return
	}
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
