//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/roster/etcdtest"
)

// "A revocation lasts for good", says docs/security.md, unless a single coordinator's folder is lost or restored.
// In these tests every coordinator keeps its folder.

// revokeStolenBranch has the thief of b1's identity connect, revokes that identity, and leaves the thief dialling.
func revokeStolenBranch(c node) {
	c.branch("b1").send("", 0, "/forged", 1000)
	serial := c.await("b1", client.StateUp).Serial
	must(c.api.Revoke(c.Context(), client.RevocationRequest{Serial: serial, Reason: "stolen"}))(c)
	c.want("", "incomplete b1:unreachable")
}

func wantThiefStillShutOut(c node) {
	c.Helper()
	var got string
	// The first seconds are allowed for, in case the revocation takes a moment to be put back.
	for range 15 {
		time.Sleep(time.Second)
		got = summary(c.top(""))
	}
	if got != "incomplete b1:unreachable" {
		_, revocations := c.do("GET", "/v1/revocations", "")
		c.Errorf("the revoked identity is counted again: the answer is %q, and the coordinator has %s", got, revocations)
	}
}

// A fleet gains a second coordinator, and etcd with it. So that questions go on, the new one is started first.
func TestARevocationOutlastsGainingASecondCoordinator(t *testing.T) {
	r := newRig(t, 2, "b1")
	etcd := etcdtest.Start(t)
	first := r.coordinator(0)
	revokeStolenBranch(first)

	r.etcd = []string{etcd.URL}
	r.coordinator(1).awaitLoaded()
	first.stop()
	wantThiefStillShutOut(r.coordinator(0))
}

// etcd's disk dies in a power cut, which restarts the coordinator too. The guide says to start etcd empty.
func TestARevocationOutlastsEtcdsDiskAndARestart(t *testing.T) {
	r := newRig(t, 1, "b1")
	etcd := r.useEtcd()
	c := r.coordinator(0)
	revokeStolenBranch(c)

	c.stop()
	etcd.Kill()
	etcd.Wipe()
	etcd.Restart()
	wantThiefStillShutOut(r.coordinator(0))
}
