package roster

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// wipeDisks gives a branch 40 disks in turn. Each is seen empty, then in its replay, and then whole.
// The coordinators take turns to write first, and all of them read each write, as their watches do.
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
			before := maps.Clone(etcd.records)
			writer.flush(t.Context())
			for _, key := range slices.Sorted(maps.Keys(etcd.records)) {
				for _, l := range ledgers {
					if value := etcd.records[key]; !bytes.Equal(value, before[key]) {
						check(t, l.learn(t.Context(), l.shared, key, value))
					}
				}
			}
		}
	}
	for disk := uint64(1); disk <= 40; disk++ {
		whole := tipOfDisk(disk+1, disk == 1)
		// The mark moves with the first disk. After that it is small with two tips, and large with three.
		for name := range producers("p", 8) {
			whole.Claims[name] = lineage.Claim{Batch: 1}
		}
		part := whole
		part.Seq = 1
		poll(func(l *Ledger) { l.Raise("b1", l.Mark("b1").Observe(whole.Run, Mark{})) })
		poll(func(l *Ledger) { seeTip(l, part) })
		for range 3 {
			poll(func(l *Ledger) { seeReplay(l, whole) })
		}
		if restarts && disk%3 == 0 {
			ledgers[0] = started(t, ledgers[0].own.store.(*memoryStore), etcd)
			poll(func(l *Ledger) { seeReplay(l, whole) })
		}
		for _, l := range append(slices.Clone(ledgers), reloaded(t, ledgers[0])) {
			if l.Mark("b1").Progress[untraced] > 0 {
				t.Fatalf("after disk %d the branch owes %s", disk, untraced)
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

// A start merges the tips that the mark left behind. That makes it large again, so they are stored with its newest.
func TestRestartsBetweenReplacedDisksPileUpNoTips(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 515) {
		return
	}
	wipeDisks(t, 1, true)
}

// Memory no longer stands for a tip that it met before a loss was accepted. Another coordinator may have stored it in a mark that still binds.
func TestATipFromBeforeAnAcceptanceIsNotTakenAsMet(t *testing.T) {
	t.Parallel()
	tip, other := tipOfDisk(1, true), tipOfDisk(2, true)
	accepted := Mark{}.Accept([]uint64{tip.Run})
	accept := func(l *Ledger, tips ...lineage.Tip) {
		mark := accepted
		mark.Tips = tips
		l.Raise("b1", l.Mark("b1").Observe(tip.Run, mark))
	}
	// An epoch that the acceptance does not name keeps a mark from being forgiven.
	seeTwin := func(l *Ledger) { l.Raise("b1", l.Mark("b1").Observe(7, Mark{})) }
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
			for _, snapshot := range []Mark{{}, {Tips: []lineage.Tip{tip}}} { // the mark moves
				here.Raise("b1", here.Mark("b1").Observe(tip.Run, snapshot))
				here.flush(t.Context())
			}
			there := started(t, newMemoryStore(), etcd)
			story.there(there)
			there.flush(t.Context())
			story.here(here)
			if story.write {
				here.flush(t.Context())
				here = etcd.ledger()
			}
			check(t, here.learnAll(t.Context(), largeMarkKey+"b1"))
			if !slices.ContainsFunc(here.Mark("b1").Tips, tip.Same) {
				t.Error("the tip is lost")
			}
		})
	}
}
