package roster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/fleetstate"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestARecoveryMakesEveryLostRevocationAgain(t *testing.T) {
	if knownbug.Open(t, 984, "is admitted again") {
		return
	}
	joinAll := func(l *Ledger, machine string) {
		for _, branch := range []string{"a", "b"} {
			check(t, l.Invite(t.Context(), branch, []byte(machine), time.Now().Add(time.Hour)))
			check(t, l.Redeem(t.Context(), branch, []byte(machine), branch+machine))
		}
	}
	old := live(t, newMemoryStore(), "a")
	joinAll(old, "1")
	lost := live(t, old.store.(*memoryStore), "")
	joinAll(lost, "2")
	show(old, lost)
	accept(t, old)
	if !old.Revoked("a1") || !old.Revoked("b1") {
		t.Error("a replaced machine is admitted again")
	}
}

// etcd keeps its last 5,000 writes in memory, whatever is compacted.
func TestTheLargestFleetsSavesFitTheMemoryOfEtcd(t *testing.T) {
	if knownbug.Open(t, 986, "saves take") {
		return
	}
	etcd := newMemoryStore()
	l := started(t, newMemoryStore(), etcd)
	for i := range 16384 {
		tip := lineage.Tip{Point: lineage.Point{Run: 3, Seq: 1e6}, Digest: rand.Uint64(), Claims: map[string]lineage.Claim{"p": {Batch: 1e6, Sum: rand.Uint64()}}}
		l.Raise(fmt.Sprint("b", i), Mark{Progress: Progress{"p": 1e6}, Tips: []lineage.Tip{tip}, Seen: time.Now().Unix()})
	}
	save(t, l)
	size := 0
	for _, value := range fleetstate.Under(etcd.records, movingKey) {
		size += len(value)
	}
	if 5000*size > 2<<30 {
		t.Errorf("5,000 saves take %d MiB of the 2,048 in the manual", 5000*size>>20)
	}
}
