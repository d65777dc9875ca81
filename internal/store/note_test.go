package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The loss of batches 2 to 4 is accepted, and so many are replayed. Then the folder goes back again.
func TestTheNoteRemembersWhichBatchesWereWrittenOff(t *testing.T) {
	for _, replayed := range []uint64{0, 1} {
		c, note := newClock(), Note{}
		noted := func(s *Store) *Store {
			wantError(t, s.KeepNote(Finding{Note: note, Original: true}, func(n Note) error { note = n; return nil }), nil)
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
