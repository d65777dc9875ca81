package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/repair"
)

// markCopied tells a store that its folder is a copy, and that there is no note.
func markCopied(s *Store) error { return s.KeepNote(Finding{Copied: true}, nil) }

func TestACopyWaitsForItsProducersAcrossRestarts(t *testing.T) {
	s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
	wantError(t, markCopied(s), nil)
	wantBehind(t, s, false) // it knows nobody to wait for
	mustSend(t, s, "p", 1)
	mustSend(t, s, "q", 1)
	s = reopen(t, s)
	wantError(t, markCopied(s), nil)
	mustSend(t, s, "p", 1)
	s = reopen(t, s)
	wantBehind(t, s, true)
	mustSend(t, s, "q", 2)
	wantBehind(t, s, false)
}

// The producer q took its number from the branch after the point to which the disk turns out to have gone back.
func TestThatAFolderIsACopyExplainsNoLossAway(t *testing.T) {
	for _, copied := range []bool{false, true} {
		s := mustOpen(t, testOptions(vfs.NewMem(), newClock()))
		mustSend(t, s, "p", 1)
		asked := s.NewBatch("q", 1)
		asked.Numbered(repair.Asked, false)
		must(s.Apply(t.Context(), asked))
		s = reopen(t, s)
		if copied {
			wantError(t, markCopied(s), nil)
		}
		wantError(t, s.Owe(map[string]uint64{"p": 2}), nil)
		if unheard := s.Health().Unheard; !slices.Contains(unheard, repair.Forgetful) {
			t.Errorf("copied is %t, and it waits only for %q", copied, unheard)
		}
	}
}

func TestACopyOnAFullDiskIsBehindAndNotesThatOnceThereIsRoom(t *testing.T) {
	fs := &brimmingFS{FS: vfs.Default}
	fs.room.Store(1 << 40)
	opts := testOptions(fs, newClock())
	opts.Dir = t.TempDir()
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1)
	mustSend(t, s, "q", 1)
	fs.room.Store(0)
	s = reopen(t, s)
	wantError(t, markCopied(s), ErrDisk)
	wantBehind(t, s, true)
	_, err := send(s, "p", 2)
	wantError(t, err, ErrDisk)
	wantBehind(t, s, true)

	fs.room.Store(1 << 40)
	mustSend(t, s, "p", 2)
	s = reopen(t, s)
	wantBehind(t, s, true)
	mustSend(t, s, "q", 2)
	wantBehind(t, s, false)
}
