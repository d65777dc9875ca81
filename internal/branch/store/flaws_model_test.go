package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A branch loses its folder, and perhaps its note. It then starts on any row of empty folders and backups
// before the loss is accepted. A coordinator's mark has every tip since the last acceptance.
//
//test:heavy
func TestNoRowOfStartsForgetsAFlaw(t *testing.T) {
	for seed := range uint64(tier.Size(200, 1000)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			n := newNotedStore(t)
			n.clock.Store(at(4) + 100)
			st := &lossStory{T: t, rng: rand.New(rand.NewPCG(seed, 2)), clock: n.clock, s: n.s, sent: map[string][]int64{}}
			starts := []func(){func() { n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock))) }}
			var mark []lineage.Tip
			meet := func() {
				st.s = n.s
				wantError(t, n.s.Owe(nil, mark...), nil)
				if own := tipOf(n.s); own.Run != 0 {
					mark = append(slices.DeleteFunc(mark, func(old lineage.Tip) bool { return own.LeadsThrough(old.Point) }), own)
				}
			}
			send := func(batches, producers int) {
				for range batches {
					st.clock.Add(st.rng.Int64N(2) * hour)
					producer := fmt.Sprint("log", st.rng.IntN(producers))
					next := n.s.NextBatch(producer)
					if next > uint64(len(st.sent[producer])) {
						st.sent[producer] = append(st.sent[producer], st.clock.Load()-st.rng.Int64N(2)*st.rng.Int64N(5)*hour)
					}
					t.Log("batch", next, "of", producer)
					st.deliver(producer, next)
					if st.rng.IntN(3) == 0 {
						t.Log("backup", len(starts))
						starts = append(starts, n.backUp())
					}
				}
			}
			for round := range 3 {
				send(1+st.rng.IntN(5), round+1)
				meet()
				for range 1 + st.rng.IntN(3) {
					start, keepsNote := st.rng.IntN(len(starts)), st.rng.IntN(3) > 0
					t.Log("start on backup", start, "with its note:", keepsNote)
					if !keepsNote {
						n.note = manifest.Note{}
					}
					starts[start]()
					meet()
					send(st.rng.IntN(2)*st.rng.IntN(6), round+1)
					meet()
				}
				wantError(t, n.s.AcceptLoss(), nil)
				mark = nil
				meet()
				st.check()
			}
		})
	}
}

func TestAFolderThatIsMountedLateGetsNoGapForItsOwnLateLines(t *testing.T) {
	n := newNotedStore(t)
	n.clock.Store(at(4) + 20)
	shipAs(t, n.s, "p", 1, endedAt(at(4)+20), one("/a", 1))
	shipAs(t, n.s, "p", 2, endedAt(at(1)+20), one("/late", 99))
	own := copyOf(t, n.s)
	n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock)))
	n.start(own)
	n.wantExact(at(1), 0, true)
}

func TestAStartOnAnEmptyDiskSpoilsNoWindowBeforeTheBackup(t *testing.T) {
	n := newNotedStore(t)
	ship := func(h int64) { shipAs(t, n.s, "p", uint64(h+1), endedAt(at(h)+20), one("/a", 1)) }
	for h := range int64(4) {
		n.clock.Store(at(h) + 20)
		ship(h)
	}
	restore := n.backUp()
	n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock)))
	for h := range int64(5) {
		n.clock.Store(at(max(h, 3)) + 20)
		ship(h)
	}
	restore()
	ship(4)
	wantBehind(t, n.s, false)
	n.wantExact(at(1), at(2), true)
	n.wantExact(at(4), 0, false)
}

// The loss of a dead machine is accepted on its empty successor, and only then is a backup found.
func TestABackupThatIsFoundLateDoesNotUndoTheWriteOffOfLateLines(t *testing.T) {
	n := newNotedStore(t)
	for h := range int64(6) {
		n.clock.Store(at(h) + 20)
		shipAs(t, n.s, "p", uint64(h+1), endedAt(at(h)+20), one("/a", 1))
	}
	restore := n.backUp()
	shipAs(t, n.s, "p", 7, endedAt(at(3)+30), one("/late", 99))
	mark := tipOf(n.s)
	n.note = manifest.Note{}
	n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock)))
	wantError(t, n.s.Owe(nil, mark), nil)
	wantError(t, n.s.AcceptLoss(), nil)
	for range 2 {
		restore()
		wantError(t, n.s.AcceptLoss(), nil)
		if lost := n.s.published().EarlierLosses; len(lost) == 0 || lost[0][0] > at(3)+30 {
			t.Errorf("it has taken over the losses %v", lost)
		}
	}
}

func TestAKillBeforeTheNoteMakesNoGapOfLateLines(t *testing.T) {
	n := newNotedStore(t)
	n.clock.Store(at(4) + 20)
	shipAs(t, n.s, "p", 1, endedAt(at(4)+20), one("/a", 1))
	var before manifest.Note
	for i := range int64(manifest.MaxLogRecords + 1) {
		before = n.note
		shipAs(t, n.s, "p", uint64(i+2), endedAt(at(1)+20*i), one("/late", 1))
	}
	n.note = before
	n.start(reopen(t, n.s))
	n.wantExact(at(0), 0, true)
}

func TestAnEmptyFolderThatWroteOffItsPastMayHaveLinesOfAnyTime(t *testing.T) {
	n := newNotedStore(t)
	for h := range int64(4) {
		n.clock.Store(at(h) + 20)
		shipAs(t, n.s, "p", uint64(h+1), endedAt(at(h)+20), one("/a", 1))
	}
	restore := n.backUp()
	n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock)))
	wantError(t, n.s.AcceptLoss(), nil)
	for number := range uint64(4) {
		shipAs(t, n.s, "p", number+1, window.Lines{})
	}
	shipAs(t, n.s, "p", 5, endedAt(at(1)+30), one("/late", 99))
	restore()
	if lost := n.s.published().LastLoss(); lost.FromSeq > 2 {
		t.Errorf("its loss is %+v", *lost)
	}
}
