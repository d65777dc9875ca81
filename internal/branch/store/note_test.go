package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
)

// The loss of batches 2 to 4 is accepted, and so many are replayed. Then the folder goes back again.
func TestTheNoteRemembersWhichBatchesWereWrittenOff(t *testing.T) {
	for _, replayed := range []uint64{0, 1} {
		c, note := newClock(), manifest.Note{}
		noted := func(s *Store) *Store {
			wantError(t, s.KeepNote(Finding{Note: note, Original: true}, func(n manifest.Note) error { note = n; return nil }), nil)
			return s
		}
		give := func(s *Store, first, last uint64) {
			for n := first; n <= last; n++ {
				must(send(s, "p", n, one("/a", 1)))
			}
		}
		s := noted(mustOpen(t, testOptions(vfs.NewMem(), c)))
		give(s, 1, 1)
		old, again := copyOf(t, s), copyOf(t, s)
		give(s, 2, 4)
		wantError(t, s.Close(), nil)
		wantError(t, noted(old).AcceptLoss(), nil)
		give(old, 2, 1+replayed)
		wantError(t, old.Close(), nil)

		give(noted(again), 2, 2)
		wantBehind(t, again, false)
		c.Store(at(3) + 10)
		give(again, 3, 4)
		wantRefusal(t, again, at(3), 0, ErrWindowLost)
		c.Store(at(5) + 10)
		give(again, 5, 5)
		wantValue(t, again, "/a", at(5), 0, 1)
	}
}

// An empty folder takes a replay. Then come restores (r), and starts on other empty folders that take a part of it (p) or none (e).
func TestStartsDuringARepairSpoilNoWindowBeforeTheBackup(t *testing.T) {
	for _, starts := range []string{"rr", "pr", "rer", "err", "rpr", "rrr"} {
		for _, wroteOff := range []bool{false, true} {
			t.Run(fmt.Sprint(starts, " ", wroteOff), func(t *testing.T) {
				n := newNotedStore(t)
				ship := func(from, to int64) {
					for h := from; h < to; h++ {
						n.clock.Store(max(n.clock.Load(), at(h)+20))
						shipAs(t, n.s, "p", uint64(h+1), endedAt(at(h)+20), one("/a", 1))
					}
				}
				empty := func() { n.start(mustOpen(t, testOptions(vfs.NewMem(), n.clock))) }
				ship(0, 4)
				restore := n.backUp()
				empty()
				if wroteOff { // it then places a late line in its own hour, with no record
					wantError(t, n.s.AcceptLoss(), nil)
					for number := range uint64(4) {
						shipAs(t, n.s, "p", number+1, window.Lines{})
					}
					shipAs(t, n.s, "p", 5, endedAt(at(1)+30), one("/late", 99))
				} else {
					ship(0, 5)
				}
				for _, start := range starts {
					map[rune]func(){'r': restore, 'e': empty, 'p': func() { empty(); ship(0, 2) }}[start]()
				}
				if wroteOff {
					wantError(t, n.s.AcceptLoss(), nil)
				} else {
					ship(4, 5)
					n.wantExact(at(4), 0, false)
				}
				wantBehind(t, n.s, false)
				n.wantExact(at(1), at(2), !wroteOff)
			})
		}
	}
}
