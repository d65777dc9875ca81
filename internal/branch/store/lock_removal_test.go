package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// lockedOnDisk returns a running store with one batch, and another path to its folder.
// Within one process a lock goes by its path, so the other path stands for another process.
func lockedOnDisk(t *testing.T) (s *Store, c *clock, otherPath string) {
	c, parent := newClock(), t.TempDir()
	opts := testOptions(vfs.Default, c)
	opts.Dir, opts.limits = filepath.Join(parent, "branch"), defaultLimits
	s = mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 1))
	settle(s)
	wantError(t, os.Symlink(".", filepath.Join(parent, "again")), nil)
	return s, c, filepath.Join(parent, "again", "branch")
}

// Told that the folder cannot be locked, somebody deletes what looks like a stale lock.
// The second branch may be refused, or either may refuse batches. What they acknowledge must last.
func TestDeletingTheLockLosesNoBatch(t *testing.T) {
	t.Parallel()
	first, _, otherPath := lockedOnDisk(t)
	_ = os.Remove(filepath.Join(otherPath, "lock"))
	opts := first.opts
	opts.Dir = otherPath
	second, err := openAgreed(opts)
	if err != nil {
		return
	}
	acknowledged := map[string]bool{}
	for key, s := range map[string]*Store{"/first": first, "/second": second} {
		_, err := send(s, "", 0, one(key, 1))
		acknowledged[key] = err == nil
	}
	second.Close()
	s := reopen(t, first)
	for key := range acknowledged {
		if got, err := valueOf(s, key, 0, 0); acknowledged[key] && got != 1 {
			t.Errorf("%s was acknowledged, and is now %d (%v); the branch says %+v", key, got, err, s.Health())
		}
	}
}

// The guide's steps for a restore, but the branch has not stopped. It may refuse batches from then on.
// What it acknowledges must be in one of the two folders, and neither may be spoilt.
func TestMovingARunningBranchsFolderSpoilsNothing(t *testing.T) {
	t.Parallel()
	s, c, otherPath := lockedOnDisk(t)
	var backup bytes.Buffer
	wantError(t, s.Backup(t.Context(), &backup), nil)
	c.Add(step)
	mustSend(t, s, "p", 2, one("/b", 1))
	settle(s)
	moved := s.opts.Dir + ".old"
	wantError(t, os.Rename(s.opts.Dir, moved), nil)
	must(Restore(vfs.Default, otherPath, &backup))

	last := uint64(2)
	for range 2 {
		c.Add(step)
		if _, err := send(s, "p", last+1, one("/c", 1)); err == nil {
			last++
		}
	}
	s.Close()
	var newest uint64
	for _, dir := range []string{moved, s.opts.Dir} {
		report, err := Verify(vfs.Default, dir)
		if err != nil {
			t.Errorf("%s: %v", filepath.Base(dir), err)
			continue
		}
		newest = max(newest, report.Seq)
	}
	if newest < last {
		t.Errorf("%d batches were acknowledged, and no sound folder has more than %d", last, newest)
	}
}

// The branch has all its counts in memory, so it saves them again.
func TestDeletingTheLogOfARunningBranchLosesNoBatch(t *testing.T) {
	t.Parallel()
	s, _, _ := lockedOnDisk(t)
	mustSend(t, s, "p", 2, one("/a", 1))
	for _, name := range must(filepath.Glob(filepath.Join(s.opts.Dir, "log-*"))) {
		wantError(t, os.Remove(name), nil)
	}
	_, err := send(s, "p", 3, one("/a", 1))
	wantError(t, err, ErrDisk)
	settle(s)
	mustSend(t, s, "p", 3, one("/a", 1))
	wantValue(t, reopen(t, s), "/a", 0, 0, 3)
}
