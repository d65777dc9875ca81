package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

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
				check(t, l.load(t.Context(), l.shared)) // as the watch does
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
	t.Parallel()
	replaceDisks(t, false, 3, 2)
}

// The mark moves on each time before the branch has confirmed the tips that etcd gave back.
func TestManyDisksThatEachLastOnePollOweNothing(t *testing.T) {
	t.Parallel()
	replaceDisks(t, true, 1, 1)
}

// Disks come and go, some without a replay. Two coordinators see them, write, read etcd and restart in any order.
// A neighbour's writes share the shard. Each store must still stand for every disk that was seen before a write to it.
func TestNoWriteOfAMovedMarkLosesATip(t *testing.T) {
	t.Parallel()
	neighbour := "n"
	for i := 0; shardKey(neighbour) != shardKey("b1"); i++ {
		neighbour = fmt.Sprint("n", i)
	}
	for seed := range uint64(12) {
		rng, etcd := rand.New(rand.NewPCG(seed, 515)), newMemoryStore()
		folders := []*memoryStore{newMemoryStore(), newMemoryStore()}
		ledgers := []*Ledger{started(t, folders[0], etcd), started(t, folders[1], etcd)}
		// holds has the disks that each was confirmed to include, with itself.
		holds, unsaved, saved := map[uint64][]uint64{}, map[int][]uint64{}, map[*memoryStore][]uint64{}
		for step := uint64(1); step <= 60; step++ {
			i := rng.IntN(2)
			switch l := ledgers[i]; rng.IntN(7) {
			case 0, 1:
				tip := tipOfDisk(step, rng.IntN(2) == 0)
				holds[step], unsaved[i] = []uint64{step}, append(unsaved[i], step)
				for _, old := range l.Mark("b1").Tips {
					if rng.IntN(5) > 0 {
						tip, holds[step] = tip.Holding(old.Point).Following(old), append(holds[step], holds[old.Seq]...)
					}
				}
				seeTip(l, tip)
			case 2:
				check(t, l.load(t.Context(), l.shared))
				mark := l.Mark("b1")
				for _, disk := range saved[etcd] {
					if mark.Progress[untraced] == 0 && !slices.ContainsFunc(mark.Tips, func(tip lineage.Tip) bool { return slices.Contains(holds[tip.Seq], disk) }) {
						t.Fatalf("seed %d: in step %d, a read has missed the tip of disk %d", seed, step, disk)
					}
				}
			case 3:
				ledgers[i], unsaved[i] = started(t, folders[i], etcd), nil
			case 4:
				l.Raise(neighbour, Mark{Progress: Progress{"p": step}})
				fallthrough
			default:
				l.flush(t.Context())
				saved[etcd], saved[folders[i]], unsaved[i] = append(saved[etcd], unsaved[i]...), append(saved[folders[i]], unsaved[i]...), nil
			}
			for store, disks := range saved {
				mark := reloaded(t, store.ledger()).Mark("b1")
				for _, disk := range disks {
					if mark.Progress[untraced] == 0 && !slices.ContainsFunc(mark.Tips, func(tip lineage.Tip) bool { return slices.Contains(holds[tip.Seq], disk) }) {
						t.Fatalf("seed %d: after step %d, a store has lost the tip of disk %d", seed, step, disk)
					}
				}
			}
		}
	}
}
