package store

import (
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/knownbug"
)

// A remountedFS is a disk that the kernel has made read-only. Lock opens its file for writing.
type remountedFS struct{ vfs.FS }

func (remountedFS) Lock(string) (io.Closer, error) { return nil, syscall.EROFS }

func (remountedFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, syscall.EROFS }

// Verify "changes nothing", and is for a disk that may be failing. Linux remounts such a disk read-only.
func TestAFolderOnAReadOnlyDiskCanBeVerified(t *testing.T) {
	if knownbug.Open(t, 87) {
		return
	}
	opts := testOptions(vfs.Default, newClock())
	opts.Dir = t.TempDir()
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 1))
	wantError(t, s.Close(), nil)
	if report, err := Verify(remountedFS{vfs.Default}, opts.Dir); err != nil || report.Seq != 1 {
		t.Errorf("got %+v, %v", report, err)
	}
}
