package store

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/knownbug"
)

// A check of the file system, or a person making room, takes away the newest file of the log. Nothing that
// is left is harmed. The folder must not pass for a whole one: these batches have no producer to show a gap.
func TestAFolderWithoutItsNewestSegmentIsNotSound(t *testing.T) {
	if knownbug.Open(t, 12) {
		return
	}
	opts := Options{Dir: t.TempDir(), Branch: "b1", Secret: testSecret, Counters: []string{"requests", "bytes_saved"}}
	for range 2 {
		s := mustOpen(t, opts)
		for range 50 {
			mustSend(t, s, "", 0, one("/a", 1))
		}
		wantError(t, s.Close(), nil)
	}
	wantError(t, os.Remove(slices.Max(must(filepath.Glob(filepath.Join(opts.Dir, "log-*"))))), nil)

	if report, err := Verify(vfs.Default, opts.Dir); err == nil && report.Seq < 100 && !report.Behind {
		t.Errorf("Verify finds it sound with %d of 100 acknowledged batches", report.Seq)
	}
	s, err := Open(opts)
	if err != nil {
		return
	}
	defer s.Close()
	if p := s.Pin(); p.Seq() < 100 && !p.Behind() {
		t.Errorf("it starts with %d of 100 acknowledged batches, and is not behind", p.Seq())
	}
}
