//go:build e2e

package e2e

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/etcdtest"
)

// Both coordinators are asked all the while. No question may fail, and an exact answer must have
// every batch and every roster that was confirmed before it was asked for.
func TestAFleetOutlivesEtcdsLeaderAndAMembersDisk(t *testing.T) {
	r := newRig(t, 2, "a1")
	cluster := etcdtest.StartCluster(t, 3)
	r.etcd = cluster.URLs()
	a1, coordinators := r.branch("a1"), []node{r.coordinator(0), r.coordinator(1)}
	var batches, version atomic.Int64
	// advance confirms a batch and a roster, and wants both in an exact answer at each coordinator.
	advance := func() {
		t.Helper()
		n := batches.Load() + 1
		a1.send("p", int(n), "/a", 1)
		batches.Store(n)
		r.eventually(func() error {
			roster := fmt.Sprintf("name,kbps\na1,%d\n", 100000+n)
			if status, text := coordinators[n%2].do("PUT", "/v1/roster?overwrite=true", roster); status != 200 {
				return fmt.Errorf("%d %s", status, text)
			}
			return nil
		})
		version.Store(n + 1)
		for _, c := range coordinators {
			c.awaitTop("", fmt.Sprint("exact /a=", n))
		}
	}
	advance()
	var asking sync.WaitGroup
	var over atomic.Bool
	defer asking.Wait()
	defer over.Store(true)
	for _, c := range coordinators {
		asking.Go(func() {
			for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
				seq, least := uint64(batches.Load()), version.Load()
				a, err := c.api.Top(t.Context(), client.Question{})
				if err != nil {
					t.Error(err)
					return
				}
				if a.Status == client.Exact && (a.Snapshots["a1"].Seq < seq || a.RosterVersion < least) {
					t.Errorf("after batch %d and version %d, got %+v", seq, least, a)
				}
			}
		})
	}

	first := cluster.Leader()
	first.Kill()
	advance()

	second := cluster.Leader()
	second.Kill()
	for _, c := range coordinators {
		if a := c.top(""); a.Status != client.Incomplete || a.Unverified == nil {
			t.Errorf("with one member of three, got %+v", a)
		}
	}
	second.Restart()
	advance()

	// The member with the new disk then makes up the majority.
	cluster.Replace(first)
	second.Kill()
	advance()
}
