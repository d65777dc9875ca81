package store

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
)

// e805e1da wrote these fixtures. It accepted a loss in hour 0, took five new batches of a job, and was backed up after
// the second. Then it took over 16,384 of p, unseen by any coordinator. The tips are from after the job, p's 50th and the last.

func format9Tips() (tips map[string]lineage.Tip) {
	must(0, json.Unmarshal(must(os.ReadFile("testdata/format9-tips.json")), &tips))
	return tips
}

func wantFormat9Loss(t *testing.T, s *Store) {
	t.Helper()
	p := s.Pin()
	defer p.Close()
	if got := p.WrittenOff(); !slices.Equal(got, []window.Period{{0, at(0) + 10}}) {
		t.Errorf("it has written off %v", got)
	}
}

func TestAFolderOfFormat9KeepsItsEvidence(t *testing.T) {
	t.Parallel()
	d, c, tips := newDisk(readImage("testdata/format9")), newClock(), format9Tips()
	c.Store(at(2) + 20)
	opts := testOptions(d, c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	const had = manifest.LongestTrail + 102
	for _, last := range []uint64{had, had + 2*manifest.LongestTrail} {
		for n := s.NextBatch("p"); n <= last; n++ {
			mustSend(t, s, "p", n, one("/b", 1))
		}
		settle(s)
		s = reopen(t, s)
		wantValue(t, s, "/a", at(1), at(2), 5)
		wantValue(t, s, "/b", 0, 0, last)
		wantFormat9Loss(t, s)
		for _, tip := range tips {
			wantHeld(t, s, tip, true)
			tip.Digest++
			wantHeld(t, s, tip, false)
		}
	}
	if format := d.files()[disk.StateName][len(disk.Magic)]; format <= 9 {
		t.Errorf("files of digests are named in a state of format %d", format)
	}
}

func TestABackupOfFormat9IsMendedByAReplayWithIDs(t *testing.T) {
	c := newClock()
	c.Store(at(2) + 20)
	opts := testOptions(vfs.NewMem(), c)
	must(Restore(opts.FS, opts.Dir, bytes.NewReader(must(os.ReadFile("testdata/format9-backup.tar")))))
	s := mustOpen(t, opts)
	wantError(t, s.Vouch(nil, format9Tips()["job"]), nil)
	wantBehind(t, s, true)
	for n, id := range []string{"three", "four", "five"} {
		sendWithID(t, s, false, uint64(3+n), id)
	}
	wantBehind(t, s, false)
	wantValue(t, s, "/a", 0, 0, 5)
	wantFormat9Loss(t, s)
}
