//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
)

// A branch that has too many producers refuses new ones. It must still serve the old ones, also when one of them
// has a loss to report, which the Go client and the shipper do under a new name. Long names only make the test short.
func TestAKnownProducerGetsPastALossAtABranchThatIsFullOfProducers(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	for i := range 1000 {
		if status, _ := b.do("POST", fmt.Sprintf("/v1/updates?batch=1&producer=job-%d-%s", i, strings.Repeat("x", 190)), "key\trequests\n"); status != 200 {
			break
		}
	}
	b.stop()
	r.copyDir("old", "b1")
	b = r.branch("b1")
	b.send("p", 2, "/a", 10)
	c.awaitTop("", "exact /a=11")
	b.stop()

	r.copyDir("b1", "old")
	b = r.branch("b1")
	r.eventually(b.knowsItIsBehind)
	r.eventually(func() error {
		_, err := c.api.AcceptLoss(t.Context(), "b1", "batch 2 is gone")
		return err
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	p := b.api.NewProducer("p", 2, "requests", "bytes_saved")
	r.check(p.Add("/new", 1, 1))
	if _, err := p.Flush(ctx); err != nil {
		t.Errorf("the branch knows this producer, and the loss is accepted, yet it can send nothing: %v", err)
	}
}

// A branch that is fed with curl restarts again and again while its link is down. It loses nothing, and must count once the link is back.
func TestABranchThatStartedManyTimesWhileCutOffIsCounted(t *testing.T) {
	const starts = 3200
	r := newRig(t, 1, "b1")
	config, memory := r.branchConfig("b1"), vfs.NewMem()
	for range starts {
		s := must(store.Open(store.Options{Dir: "/b1", Branch: "b1", Secret: config.Identity.Secret(), FS: memory}))(t)
		batch := s.NewBatch("", 0)
		r.check(batch.Add([]byte("/a"), []uint64{1, 1, 0, 0, 0, 0}))
		must(s.Apply(t.Context(), batch))(t)
		r.check(s.Close())
	}
	must(vfs.Clone(memory, vfs.Default, "/b1", config.Dir))(t)

	c := r.coordinator(0)
	r.branch("b1")
	var answer *client.Answer
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		answer = c.top("")
		if summary(answer) == fmt.Sprint("exact /a=", starts) {
			return
		}
	}
	t.Errorf("got %q; missing: %+v", summary(answer), answer.Missing)
}
