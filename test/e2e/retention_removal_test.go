//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// The guide says that changing --retention "leaves each branch out of answers until it and the coordinators agree again".
// A fleet goes back to the default. Its branches must go on counting, and answers must not pass for all of time.
func TestAFleetCanGoBackToForgettingNothing(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 2 * day
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/last-week", 1000)
	c.await("b1", client.StateUp)
	r.setHour(7 * 24)
	b.send("p", 2, "/today", 1)
	c.want("", "exact /today=1")
	b.stop()
	c.stop()

	r.retention = 0
	c = r.coordinator(0)
	opened, err := branch.Open(r.branchConfig("b1"))
	if err != nil {
		t.Fatalf("the branch does not start: %v", err)
	}
	r.run(opened.URL(), opened.Run).send("p", 3, "/today", 1)
	c.await("b1", client.StateUp)
	answer := c.top("")
	if got := summary(answer); got != "exact /last-week=1000 /today=2" && (got != "exact /today=2" || answer.KeptSince == nil) {
		t.Errorf("got %q, kept since %v", got, answer.KeptSince)
	}
}
