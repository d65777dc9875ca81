package roster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A measuredStore knows the size of its largest write.
type measuredStore struct {
	*memoryStore
	largest int
}

func (s *measuredStore) Commit(ctx context.Context, txn fleetstate.Txn) (bool, error) {
	size := 0
	for key, value := range txn.Put {
		size += len(key) + len(value)
	}
	s.largest = max(s.largest, size)
	return s.memoryStore.Commit(ctx, txn)
}

// etcd keeps its last 5,000 writes in memory, and its collector lets that double.
func TestTheLargestFleetsSavesFitTheMemoryOfEtcd(t *testing.T) {
	const branches = 16384
	etcd := &measuredStore{memoryStore: newMemoryStore()}
	l := started(t, newMemoryStore(), etcd)
	for i := range branches {
		tip := lineage.Tip{Point: lineage.Point{Run: 3, Seq: 1e6}, Digest: rand.Uint64(), Claims: map[string]lineage.Claim{"p": {Batch: 1e6, Sum: rand.Uint64()}}}
		l.Raise(fmt.Sprint("b", i), branchmark.Mark{Progress: branchmark.Progress{"p": 1e6}, Tips: []lineage.Tip{tip}, Seen: time.Now().Unix()})
	}
	save(t, l)
	if memory := 2 * 5000 * etcd.largest; memory > 2<<30 {
		t.Errorf("5,000 writes take %d MiB of the 2,048 in the manual", memory>>20)
	}
	other := started(t, newMemoryStore(), etcd)
	for i := range branches {
		if got := other.Mark(fmt.Sprint("b", i)).Progress["p"]; got != 1e6 {
			t.Fatalf("etcd has batch %d for b%d", got, i)
		}
	}
}
