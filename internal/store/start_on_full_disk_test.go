package store

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/knownbug"
)

// A brimmingFS lets its files grow by only so many more bytes. As on a real disk, a write
// that does not fit is done in part, and bytes that a file already has can be overwritten.
type brimmingFS struct {
	vfs.FS
	room atomic.Int64
}

func (fs *brimmingFS) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, c)
	return brimmingFile{f, fs}, err
}

func (fs *brimmingFS) OpenReadWrite(name string, c vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.OpenReadWrite(name, c, opts...)
	return brimmingFile{f, fs}, err
}

type brimmingFile struct {
	vfs.File
	fs *brimmingFS
}

func (f brimmingFile) Write(b []byte) (int, error) { return f.WriteAt(b, must(f.Stat()).Size()) }

func (f brimmingFile) WriteAt(b []byte, at int64) (int, error) {
	size := must(f.Stat()).Size()
	fits := min(int64(len(b)), max(0, size+f.fs.room.Load()-at))
	f.fs.room.Add(-max(0, at+fits-size))
	n, err := f.File.WriteAt(b[:fits], at)
	if err == nil && n < len(b) {
		err = syscall.ENOSPC
	}
	return n, err
}

// A branch whose disk is full refuses batches, and "questions go on". That must outlast a restart,
// which is the first thing that a person tries. It then takes batches again once there is room.
func TestABranchStartsAndAnswersWhileItsDiskIsFull(t *testing.T) {
	if knownbug.Open(t, 61) {
		return
	}
	c, fs := newClock(), &brimmingFS{FS: vfs.Default}
	fs.room.Store(1 << 40)
	opts := testOptions(fs, c)
	opts.Dir, opts.limits = t.TempDir(), defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 7))
	settle(s)

	// The disk fills during the first batch of a step, with less than a page to spare.
	c.Add(step)
	fs.room.Store(2000)
	_, err := send(s, "p", 2, everyKey(1000)...)
	wantError(t, err, ErrDisk)
	wantValue(t, s, "/a", 0, 0, 7)
	wantError(t, s.Close(), nil)

	s, err = openAgreed(opts)
	if err != nil {
		t.Fatalf("the branch answered questions on this disk a moment ago, and now does not start: %v", err)
	}
	defer s.Close()
	wantValue(t, s, "/a", 0, 0, 7)

	fs.room.Store(1 << 40)
	mustSend(t, s, "p", 2, one("/a", 1))
	wantValue(t, reopen(t, s), "/a", 0, 0, 8)
}
