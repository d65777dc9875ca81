//go:build e2e

package e2e

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
)

// A branch is moved to a new machine by copying its folder, but the old machine runs on and still gets the batches.
// The coordinator hears of them in every poll. Then somebody follows its advice, and stops one of the two.
func TestTheTwinThatLacksBatchesIsNotCountedWhenTheOtherStops(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	b.stop()
	r.copyDir("copy", "b1")
	b = r.branch("b1")
	c.awaitTop("", "exact /a=1")

	r.branch("b1", func(config *branch.Config) { config.Dir = r.path("copy") })
	c.await("b1", client.StateDown, "duplicate")
	b.send("p", 2, "/b", 1000)
	time.Sleep(12 * time.Second) // two polls of each process

	b.stop()
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("the branch has told this coordinator of the batch with /b=1000, but the answer is %q", summary(answer))
	}
}

// The first process is connected throughout, but its replies are slow.
func TestATwinIsNotCountedBeforeTheFirstProcessHasHadItsSay(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	var slow atomic.Bool
	first, _ := r.relayed("b1", func(ctx context.Context, _ *wire.Request, _ *wire.Reply) {
		if slow.Load() {
			select {
			case <-ctx.Done():
			case <-t.Context().Done():
			}
		}
	})
	c.awaitTop("", "exact /rogue=1000")
	r.eventually(func() error {
		r.wipe("b1")
		return os.CopyFS(r.path("b1"), os.DirFS(r.path("b1 taken over")))
	})
	slow.Store(true)
	first.send("p", 2, "/b", 5000)

	r.branch("b1")
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if answer, err := c.api.Top(t.Context(), client.Question{Wait: time.Second}); err == nil && answer.Status == client.Exact {
			t.Fatalf("a process that is still connected has acknowledged /b=5000, but the answer is %q", summary(answer))
		}
	}
}
