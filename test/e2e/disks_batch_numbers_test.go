//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// The whole machine goes back to a snapshot, producer and all, and counts for a while before its link is up.
func TestNewBatchesUnderLostNumbersDoNotHideTheLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	rollBack(c, "p")
	b := r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	p := b.api.NewProducer("p", 1, "requests", "bytes_saved")
	for range 2 {
		r.check(p.Add("/new", 1, 1))
		must(p.Flush(t.Context()))(t)
	}
	b.stop()

	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /a=11, and now says %q", summary(answer))
	}
}

// After an accepted loss the producer starts again from 1. Then the disk that was given up is back.
func TestADiskFromBeforeAnAcceptedLossDoesNotPassForTheBatchesSince(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	b.send("p", 2, "/a", 1)
	c.awaitTop("", "exact /a=2")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")

	r.wipe("b1")
	b = r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "the disk is gone"))(t)
	b.send("p", 1, "/b", 1000)
	c.want("", "exact /b=1000")
	b.stop()
	c.await("b1", client.StateDown)

	r.copyDir("b1", "old")
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /b=1000, and now says %q", summary(answer))
	}
}
