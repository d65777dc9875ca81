//go:build e2e

package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

func TestAnAcceptanceThatTheStoreLacksIsNoSuccess(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	var stalled atomic.Bool
	_, far := r.twoWithOneFarFromEtcd(&stalled)
	b := r.branch("b1")
	b.send("p", 1, "/a", 10)
	far.awaitTop("where=name=b1", "exact /a=10")
	b.stop()
	r.wipe("b1")
	r.branch("b1")
	far.await("b1", client.StateBehind, "behind")
	stalled.Store(true)
	defer stalled.Store(false)
	far.wantReply("POST", "/v1/branches/b1/accept-loss", "", 503, "other coordinators")
}

func TestEveryChangeThatNoBranchHasSeenSaysSo(t *testing.T) {
	c := newRig(t, 1, "b1").coordinator(0)
	c.awaitReady()
	c.wantReply("PUT", "/v1/settings", `{"drop_params":["token"]}`, 200, `"unwitnessed":true`)
	c.wantReply("POST", "/v1/invitations", `{"branch":"b1"}`, 200, "")
	c.wantReply("POST", "/v1/invitations", `{"branch":"b1"}`, 200, `"unwitnessed":true`)
}

func TestABranchSaysThatItsCoordinatorWillNotCountIt(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.coordinator(0)
	r.branch("b1", func(c *branch.Config) { c.Retention = 840 * time.Hour }).awaitReply("/readyz", "the same --retention")
}
