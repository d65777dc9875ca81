//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// No coordinator saw the lost batch, but its producer is a shipper, and so will call within seconds.
func TestQuestionsWaitForTheShippersAfterAStart(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	r.check(b.api.ReportFeed(t.Context(), "access", true, ""))
	b.send("access.abc", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")
	b = r.branch("b1", func(config *branch.Config) { config.Coordinators = nil })
	b.send("access.abc", 2, "/a", 10)
	b.stop()

	r.copyDir("b1", "old")
	b = r.branch("b1")
	c.awaitConnected("b1")
	if answer, err := c.api.Top(t.Context(), client.Question{Wait: time.Second}); err == nil && answer.Status == client.Exact {
		t.Errorf("the shipper has not called, but the answer is %q", summary(answer))
	}
	b.wantReply("POST", "/v1/updates?producer=access.abc&batch=3", "key\trequests\n", 409, `"expected_batch":2`)
	c.want("", "incomplete b1:behind")
	b.send("access.abc", 2, "/a", 10)
	c.want("", "exact /a=11")
}
