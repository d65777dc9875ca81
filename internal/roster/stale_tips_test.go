package roster

import (
	"fmt"
	"maps"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lineage"
)

// tipOfDisk returns the end of a disk's history. A large one takes its mark past largeMarkBytes.
func tipOfDisk(disk uint64, large bool) lineage.Tip {
	tip := lineage.Tip{Point: lineage.Point{Run: 100 + disk, Seq: disk}, Stretch: uint32(disk), Claims: map[string]lineage.Claim{}}
	for i := 0; large && tip.Bytes() <= largeMarkBytes; i++ {
		tip.Claims[fmt.Sprint("p", i)] = lineage.Claim{Batch: 1}
	}
	return tip
}

func seeTip(l *Ledger, tip lineage.Tip) {
	l.Raise("b1", l.Mark("b1").Observe(tip.Run, Mark{Progress: Progress{"p": tip.Seq}, Tips: []lineage.Tip{tip}}))
}

// seeReplay shows the ledger a disk that holds each tip of the mark.
func seeReplay(l *Ledger, tip lineage.Tip) {
	for _, held := range l.Mark("b1").Tips {
		tip = tip.Holding(held.Point).Following(held)
	}
	seeTip(l, tip)
}

// reloaded returns a new ledger that has loaded copies of l's stores.
func reloaded(t *testing.T, l *Ledger) *Ledger {
	copyOf := func(s *sink) *memoryStore {
		return &memoryStore{records: maps.Clone(s.store.(*memoryStore).records)}
	}
	next := copyOf(l.shared).ledger()
	if l.own != l.shared {
		next.KeepCopy(copyOf(l.own))
	}
	check(t, next.Load(t.Context()))
	return next
}

// replaceDisks gives a branch 80 disks in turn, each with a faithful replay, and polls each some times. No restart may find untraced.
func replaceDisks(t *testing.T, etcd bool, disksPerMove uint64, polls int) {
	l := newMemoryStore().ledger()
	if etcd {
		l.KeepCopy(newMemoryStore())
	}
	check(t, l.Load(t.Context()))
	for disk := uint64(1); disk <= 80; disk++ {
		for range polls {
			seeReplay(l, tipOfDisk(disk, disk/disksPerMove%2 == 1))
			l.flush(t.Context())
			if etcd {
				check(t, l.load(t.Context(), l.shared.store)) // as the watch does
			}
		}
		if l.Mark("b1").Progress[untraced] > 0 {
			t.Fatalf("after disk %d the running coordinator has %s", disk, untraced)
		}
		if mark := reloaded(t, l).Mark("b1"); mark.Progress[untraced] > 0 {
			t.Fatalf("a restart after disk %d finds %s and %d tips, where memory had %d", disk, untraced, len(mark.Tips), len(l.Mark("b1").Tips))
		}
	}
}

func TestARestartAfterManyReplacedDisksOwesNothing(t *testing.T) {
	if knownbug.Open(t, 515) {
		return
	}
	replaceDisks(t, false, 3, 2)
}

// The mark moves on each time before the branch has confirmed the tips that etcd gave back.
func TestManyDisksThatEachLastOnePollOweNothing(t *testing.T) {
	if knownbug.Open(t, 515) {
		return
	}
	replaceDisks(t, true, 1, 1)
}
