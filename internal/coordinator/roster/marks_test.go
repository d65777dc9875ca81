package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
)

func producers(prefix string, n int) branchmark.Progress {
	p := branchmark.Progress{}
	for i := range n {
		p[fmt.Sprint(prefix, i)] = 1
	}
	return p
}

// loseAndAccept has the mark of b1 change its size, outlive six restarts, and be forgiven. It calls save after each step.
func loseAndAccept(l *Ledger, sizes [3]int, save func()) {
	var seen int64
	see := func(epoch uint64, snapshot branchmark.Mark) {
		seen++
		snapshot.Seen = seen
		l.Raise("b1", l.Mark("b1").Observe(epoch, snapshot))
		save()
	}
	see(1, branchmark.Mark{Progress: producers("old", sizes[0])})
	// A mark shrinks by an acceptance, and enough later ones make it forget that.
	for i := uint64(0); sizes[1] < sizes[0] && i <= branchmark.MaxForgiven; i++ {
		see(100+i, branchmark.Mark{})
		see(100+i, l.Mark("b1").Accept(l.Mark("b1").EpochIDs()))
	}
	for epoch := range uint64(6) {
		see(epoch+2, branchmark.Mark{Progress: producers("old", sizes[1])})
	}
	accepted := l.Mark("b1").Accept(l.Mark("b1").EpochIDs())
	see(7, accepted)
	accepted.Progress = producers("new", sizes[2])
	see(7, accepted)
}

func wantProgress(t *testing.T, l *Ledger, want branchmark.Progress) {
	t.Helper()
	check(t, l.Load(t.Context()))
	if got := l.Mark("b1").Progress; !maps.Equal(got, want) {
		t.Errorf("the mark has %d producers, want %d", len(got), len(want))
	}
}

func TestAnAcceptedLossStaysAcceptedWhenTheMarkHasMoved(t *testing.T) {
	const many = largeMarkBytes / 6
	for _, sizes := range [][3]int{{1, many, many}, {1, many, 2}, {many, 1, 2}, {many, 1, many}, {many, many, 2}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			etcd, folder := newMemoryStore(), newMemoryStore()
			l := started(t, folder, etcd)
			loseAndAccept(l, sizes, func() { save(t, l) })
			wantProgress(t, started(t, newMemoryStore(), etcd), producers("new", sizes[2]))
			wantProgress(t, folder.ledger(), producers("new", sizes[2]))
		})
	}
}

// tipOfDisk returns the end of a disk's lineage. A large one takes its mark past largeMarkBytes.
func tipOfDisk(disk uint64, large bool) lineage.Tip {
	tip := lineage.Tip{Point: lineage.Point{Run: 100 + disk, Seq: disk}, Stretch: uint32(disk), Claims: map[string]lineage.Claim{}}
	for i := 0; large && i <= largeMarkBytes/12; i++ {
		tip.Claims[fmt.Sprint("p", i)] = lineage.Claim{Batch: 1}
	}
	return tip
}

func seeTip(l *Ledger, tip lineage.Tip) {
	l.Raise("b1", l.Mark("b1").Observe(tip.Run, branchmark.Mark{Progress: branchmark.Progress{"p": tip.Seq}, Tips: []lineage.Tip{tip}}))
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
	next := l.store.(*memoryStore).clone().ledger()
	if l.copy != nil {
		next.KeepCopy(l.copy.store.(*memoryStore).clone(), nil)
	}
	check(t, next.Load(t.Context()))
	return next
}

// replaceDisks gives a branch 80 disks in turn, each with a faithful replay, and polls each some times. No restart may find untraced.
func replaceDisks(t *testing.T, etcd bool, disksPerMove uint64, polls int) {
	l := newMemoryStore().ledger()
	if etcd {
		l.KeepCopy(newMemoryStore(), nil)
	}
	check(t, l.Load(t.Context()))
	for disk := uint64(1); disk <= 80; disk++ {
		for range polls {
			seeReplay(l, tipOfDisk(disk, disk/disksPerMove%2 == 1))
			save(t, l)
			if etcd {
				check(t, l.Refresh(t.Context()))
			}
		}
		if l.Mark("b1").Progress[branchmark.Untraced] > 0 {
			t.Fatalf("after disk %d the running coordinator has %s", disk, branchmark.Untraced)
		}
		if mark := reloaded(t, l).Mark("b1"); mark.Progress[branchmark.Untraced] > 0 {
			t.Fatalf("a restart after disk %d finds %s and %d tips, where memory had %d", disk, branchmark.Untraced, len(mark.Tips), len(l.Mark("b1").Tips))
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
	for i := 0; fleetstate.Shard(neighbour) != fleetstate.Shard("b1"); i++ {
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
				check(t, l.Refresh(t.Context()))
				mark := l.Mark("b1")
				for _, disk := range saved[etcd] {
					if mark.Progress[branchmark.Untraced] == 0 && !slices.ContainsFunc(mark.Tips, func(tip lineage.Tip) bool { return slices.Contains(holds[tip.Seq], disk) }) {
						t.Fatalf("seed %d: in step %d, a read has missed the tip of disk %d", seed, step, disk)
					}
				}
			case 3:
				ledgers[i], unsaved[i] = started(t, folders[i], etcd), nil
			case 4:
				l.Raise(neighbour, branchmark.Mark{Progress: branchmark.Progress{"p": step}})
				fallthrough
			default:
				save(t, l)
				saved[etcd], saved[folders[i]], unsaved[i] = append(saved[etcd], unsaved[i]...), append(saved[folders[i]], unsaved[i]...), nil
			}
			for store, disks := range saved {
				mark := reloaded(t, store.ledger()).Mark("b1")
				for _, disk := range disks {
					if mark.Progress[branchmark.Untraced] == 0 && !slices.ContainsFunc(mark.Tips, func(tip lineage.Tip) bool { return slices.Contains(holds[tip.Seq], disk) }) {
						t.Fatalf("seed %d: after step %d, a store has lost the tip of disk %d", seed, step, disk)
					}
				}
			}
		}
	}
}

// wipeDisks gives a branch 40 disks in turn. Each is seen empty, then in its replay, and then whole.
// The coordinators take turns to write first, and all of them read each write.
func wipeDisks(t *testing.T, coordinators int, restarts bool) {
	etcd := newMemoryStore()
	var ledgers []*Ledger
	for range coordinators {
		ledgers = append(ledgers, started(t, newMemoryStore(), etcd))
	}
	poll := func(see func(*Ledger)) {
		slices.Reverse(ledgers)
		for _, l := range ledgers {
			see(l)
		}
		for _, writer := range ledgers {
			save(t, writer)
			for _, l := range ledgers {
				check(t, l.Refresh(t.Context()))
			}
		}
	}
	for disk := uint64(1); disk <= 40; disk++ {
		whole := tipOfDisk(disk+1, disk == 1)
		// The mark moves with the first disk. After that it is small with two tips, and large with three.
		for name := range producers("p", 80) {
			whole.Claims[name] = lineage.Claim{Batch: 1}
		}
		part := whole
		part.Seq = 1
		poll(func(l *Ledger) { l.Raise("b1", l.Mark("b1").Observe(whole.Run, branchmark.Mark{})) })
		poll(func(l *Ledger) { seeTip(l, part) })
		for range 3 {
			poll(func(l *Ledger) { seeReplay(l, whole) })
		}
		if restarts && disk%3 == 0 {
			ledgers[0] = started(t, ledgers[0].copy.store.(*memoryStore), etcd)
			poll(func(l *Ledger) { seeReplay(l, whole) })
		}
		for _, l := range append(slices.Clone(ledgers), reloaded(t, ledgers[0])) {
			if l.Mark("b1").Progress[branchmark.Untraced] > 0 {
				t.Fatalf("after disk %d the branch owes %s", disk, branchmark.Untraced)
			}
		}
	}
}

func TestTipsThatEtcdGivesBackDoNotPileUp(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		t.Run(fmt.Sprint(coordinators), func(t *testing.T) { wipeDisks(t, coordinators, false) })
	}
}

func TestRestartsBetweenReplacedDisksPileUpNoTips(t *testing.T) {
	t.Parallel()
	wipeDisks(t, 1, true)
}

// Memory no longer stands for a tip that it met before a loss was accepted. Another coordinator may have stored it in a mark that still binds.
func TestATipFromBeforeAnAcceptanceIsNotTakenAsMet(t *testing.T) {
	t.Parallel()
	tip, other := tipOfDisk(1, true), tipOfDisk(2, true)
	accepted := branchmark.Mark{}.Accept([]uint64{tip.Run})
	accept := func(l *Ledger, tips ...lineage.Tip) {
		mark := accepted
		mark.Tips = tips
		l.Raise("b1", l.Mark("b1").Observe(tip.Run, mark))
	}
	// An epoch that the acceptance does not name keeps a mark from being forgiven.
	seeTwin := func(l *Ledger) { l.Raise("b1", l.Mark("b1").Observe(7, branchmark.Mark{})) }
	for name, story := range map[string]struct {
		here, there func(*Ledger)
		write       bool
	}{
		"in a write":                 {func(l *Ledger) { accept(l, other) }, func(l *Ledger) { accept(l, tip) }, true},
		"in a read of a later mark":  {func(*Ledger) {}, func(l *Ledger) { accept(l, tip) }, false},
		"in a read of an older mark": {func(l *Ledger) { accept(l, other) }, seeTwin, false},
		"in a read of an equal mark": {func(l *Ledger) { accept(l, other) }, func(l *Ledger) { accept(l, tip) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			etcd := newMemoryStore()
			here := started(t, newMemoryStore(), etcd)
			for _, snapshot := range []branchmark.Mark{{}, {Tips: []lineage.Tip{tip}}} { // the mark moves
				here.Raise("b1", here.Mark("b1").Observe(tip.Run, snapshot))
				save(t, here)
			}
			there := started(t, newMemoryStore(), etcd)
			story.there(there)
			save(t, there)
			story.here(here)
			if story.write {
				save(t, here)
				here = etcd.ledger()
			}
			check(t, here.startRead().wait(t.Context()))
			if !slices.ContainsFunc(here.Mark("b1").Tips, tip.Same) {
				t.Error("the tip is lost")
			}
		})
	}
}

// The branch is counted on an empty disk, and then goes back to a disk that has accepted a loss of which the coordinator knows nothing.
func TestARestartVoidsJustTheReportsThatWereVoid(t *testing.T) {
	const counted, restored, forgotten = 1, 2, 3
	for forgiven, want := range map[uint64]uint64{forgotten: 0, counted: 1} {
		store := newMemoryStore()
		l := store.ledger()
		check(t, l.Load(t.Context()))
		l.Raise("b", l.Mark("b").Observe(counted, branchmark.Mark{Progress: branchmark.Progress{"p": 5}}))
		l.Raise("b", l.Mark("b").Observe(restored, branchmark.Mark{}.Accept([]uint64{forgiven})))
		check(t, l.Save(t.Context()))
		next := store.ledger()
		check(t, next.Load(t.Context()))
		if before, after := l.Mark("b").Since, next.Mark("b").Since; before != want || after != want {
			t.Errorf("with epoch %d forgiven, reports hold from generation %d, and after a restart from %d; want %d", forgiven, before, after, want)
		}
	}
}

func TestAReadOfAnAcceptedLossCountsAsAVoiding(t *testing.T) {
	t.Parallel()
	etcd := newMemoryStore()
	here := started(t, newMemoryStore(), etcd)
	here.Raise("b1", branchmark.Mark{}.Observe(7, branchmark.Mark{Progress: branchmark.Progress{"p": 9}}))
	save(t, here)
	there, before := started(t, newMemoryStore(), etcd), here.Voidings()
	there.Raise("b1", there.Mark("b1").Accept([]uint64{7}))
	save(t, there)
	check(t, here.startRead().wait(t.Context()))
	if before != 0 || here.Voidings() != 1 {
		t.Errorf("the count went from %d to %d, want 0 to 1", before, here.Voidings())
	}
}
