package coordinator_test

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/knownbug"
)

// A coordinator that starts while etcd is down does not answer, so its operator starts it without --etcd, on its own folder.
// It may refuse that. It must not answer as if the fleet had no past.
func TestACoordinatorThatIsStartedWithoutItsEtcdForgetsNothing(t *testing.T) {
	if knownbug.Open(t, 3) {
		return
	}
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
