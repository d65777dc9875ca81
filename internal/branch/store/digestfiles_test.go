package store

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

// fillDigestFiles has a new store take the batches of so many files and a few more. It returns a tip from each file.
func fillDigestFiles(t *testing.T, c *clock, files uint64) (s *Store, tips []lineage.Tip) {
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.minLogBytes, opts.limits.maxLogBytes, opts.limits.checkpointUndo, opts.limits.digestFiles = 64<<10, 64<<10, 1<<20, 1
	s = mustOpen(t, opts)
	for n := range files {
		runJob(t, s, false, n*manifest.DigestsPerFile+1, n*manifest.DigestsPerFile+1)
		tips = append(tips, tipOf(s))
		runJob(t, s, false, n*manifest.DigestsPerFile+2, (n+1)*manifest.DigestsPerFile)
	}
	runJob(t, s, false, files*manifest.DigestsPerFile+1, files*manifest.DigestsPerFile+4000)
	settle(s)
	return s, tips
}

func TestDigestsExpireOnlyOnceACoordinatorHasBeenHeard(t *testing.T) {
	t.Parallel()
	c := newClock()
	s, tips := fillDigestFiles(t, c, 2)
	for _, tip := range tips {
		wantHeld(t, s, tip, true)
	}
	c.Add(hour)
	s.HearTime(c.now(), nil)
	runJob(t, s, false, s.published().Seq+1, s.published().Seq+1)
	settle(s)
	s = reopen(t, s)
	wantHeld(t, s, tips[0], false)
	wantHeld(t, s, tips[1], true)
	if names := must(s.opts.FS.List(s.opts.Dir)); slices.Contains(names, disk.FileName(disk.DigestsKind, 0)) {
		t.Errorf("the folder has %q", names)
	}
}

func TestALostFileOfDigestsBearsOutNoTipAndSpoilsNoBackup(t *testing.T) {
	t.Parallel()
	s, tips := fillDigestFiles(t, newClock(), 1)
	wantError(t, s.opts.FS.Remove(s.folder.Path(disk.FileName(disk.DigestsKind, 0))), nil)
	s = reopen(t, s)
	wantHeld(t, s, tips[0], false)
	if s.Health().Damage == nil {
		t.Error("the damage is not reported")
	}
	backup, restored := backupOf(t, s), s.opts
	wantError(t, CheckBackup(bytes.NewReader(backup)), nil)
	restored.FS = vfs.NewMem()
	must(Restore(restored.FS, restored.Dir, bytes.NewReader(backup)))
	s = mustOpen(t, restored)
	wantHeld(t, s, tips[0], false)
	wantValue(t, s, "/a", 0, 0, manifest.DigestsPerFile+4000)
}
