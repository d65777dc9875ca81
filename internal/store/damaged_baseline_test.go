package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/knownbug"
)

// storeOfDays returns a store that has had 1,000 keys, and then one batch on each of so many days.
func storeOfDays(t *testing.T, days int) *Store {
	c := newClock()
	opts := testOptions(vfs.NewMem(), c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, everyKey(1000)...)
	for n := range days {
		c.Add(day)
		mustSend(t, s, "p", uint64(2+n), one("/a", 1))
		settle(s)
	}
	return s
}

func spoilFirstBaseline(s *Store, offset int64) {
	file := must(s.opts.FS.OpenReadWrite(s.folder.path(fileName(baselineKind, 1)), vfs.WriteCategoryUnspecified))
	defer file.Close()
	must(file.WriteAt([]byte("damage"), offset))
}

// Damage in an old baseline "is met when a question needs that block". It costs one edge of windows, and no count.
func TestDamageAtTheStartOfAnOldBaselineStopsNoStart(t *testing.T) {
	if knownbug.Open(t, 64) {
		return
	}
	s := storeOfDays(t, 10)
	spoilFirstBaseline(s, 0)
	wantValue(t, reopen(t, s), "/a", 0, 0, 10)
}

// The disk is failing, so a backup is needed now. The baseline would be kept for five more weeks, or for half a year.
func TestDamageInAnOldBaselineStopsNoBackups(t *testing.T) {
	if knownbug.Open(t, 64) {
		return
	}
	s := storeOfDays(t, 10)
	spoilFirstBaseline(s, 100)
	var archive bytes.Buffer
	if s.Backup(t.Context(), &archive) != nil { // it may first report what it has found
		settle(s)
		archive.Reset()
		if err := s.Backup(t.Context(), &archive); err != nil {
			t.Fatalf("every count is sound, yet no backup can be made: %v", err)
		}
	}
	opts := s.opts
	opts.FS = vfs.NewMem()
	must(Restore(opts.FS, opts.Dir, &archive))
	wantValue(t, mustOpen(t, opts), "/a", 0, 0, 10)
}

// The running branch has every count in memory, and has been shown that their copy on disk is damaged.
// It must save them again, or else an orderly restart loses all since the last backup.
func TestABranchThatKnowsOfDamageInItsNewestBaselineStartsAgain(t *testing.T) {
	if knownbug.Open(t, 64) {
		return
	}
	s := storeOfDays(t, 1)
	spoilFirstBaseline(s, 100)
	_ = s.Backup(t.Context(), new(bytes.Buffer)) // it reads every block
	mustSend(t, s, "p", 3, one("/a", 1))
	settle(s)
	wantValue(t, reopen(t, s), "/a", 0, 0, 2)
}
