package store

import (
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// A brimmingFS lets its files grow by only so many more bytes. As on a real disk, a write
// that does not fit is done in part, and bytes that a file already has can be overwritten.
type brimmingFS struct {
	vfs.FS
	room atomic.Int64
	// full is the error, if not ENOSPC.
	full syscall.Errno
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
		err = cmp.Or(f.fs.full, syscall.ENOSPC)
	}
	return n, err
}

// A branch whose disk is full refuses batches, and "questions go on". That must outlast a restart,
// which is the first thing that a person tries. It then takes batches again once there is room.
func TestABranchStartsAndAnswersWhileItsDiskIsFull(t *testing.T) { startWithoutRoom(t, syscall.ENOSPC) }

func TestABranchStartsAndAnswersOverItsQuota(t *testing.T) { startWithoutRoom(t, syscall.EDQUOT) }

func startWithoutRoom(t *testing.T, full syscall.Errno) {
	c, fs := newClock(), &brimmingFS{FS: vfs.Default, full: full}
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

// A sync fails, so a batch is refused, and is only in the page cache. The branch restarts with no room to save it.
func TestAStartOnAFullDiskShowsNoBatchThatAPowerLossWouldUndo(t *testing.T) {
	d := newDisk(nil)
	opts := testOptions(d, newClock())
	opts.limits = defaultLimits
	var failing atomic.Value
	failing.Store("")
	d.before = func(op string) error {
		if slices.Contains(strings.Fields(failing.Load().(string)), op) {
			return syscall.ENOSPC
		}
		return nil
	}
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 1))
	settle(s)
	failing.Store("sync create")
	_, err := send(s, "p", 2, one("/a", 10))
	wantError(t, err, ErrDisk)
	wantError(t, s.Close(), nil)

	failing.Store("create")
	s = mustOpen(t, opts)
	wantValue(t, s, "/a", 0, 0, 1)
	failing.Store("")
	mustSend(t, s, "p", 2, one("/a", 10))
	wantValue(t, reopen(t, s), "/a", 0, 0, 11)
}

// The sync of a watermark fails, so it is only in the page cache. The next start goes by it, and shows its batch.
func TestABatchThatAStartHasShownOutlivesAPowerLossAndAFullDisk(t *testing.T) {
	showThenLosePower(t, false)
}

func TestABatchThatAStartHasShownOnAFailingDiskOutlivesAPowerLossAndAFullDisk(t *testing.T) {
	showThenLosePower(t, true)
}

func showThenLosePower(t *testing.T, failsAgain bool) {
	d := newDisk(nil)
	opts := testOptions(d, newClock())
	opts.limits = defaultLimits
	var syncs atomic.Int64
	d.before = func(op string) error {
		if op == "sync" && syncs.Add(-1) == 0 {
			return syscall.EIO
		}
		return nil
	}
	s := mustOpen(t, opts)
	mustSend(t, s, "p", 1, one("/a", 1))
	settle(s)
	syncs.Store(2)
	_, err := send(s, "p", 2, one("/a", 10))
	wantError(t, err, ErrDisk)
	wantError(t, s.Close(), nil)
	if failsAgain {
		syncs.Store(2) // the folder's comes first
	}
	s = must(Open(opts))
	wantValue(t, s, "/a", 0, 0, 11)
	wantError(t, s.Close(), nil)

	full := newDisk(d.powerLoss(rand.New(rand.NewPCG(1, 1))))
	full.before = func(op string) error {
		if op == "create" {
			return syscall.ENOSPC
		}
		return nil
	}
	opts.FS = full
	wantValue(t, mustOpen(t, opts), "/a", 0, 0, 11)
}

// The disk turns read-only at the sync of a watermark, and stays so over a restart.
func TestABranchThatCannotMakeSureOfItsLastBatchIsNotCountedUntilItCan(t *testing.T) {
	tier.Slow(t)
	m, d := newMachine(t), newDisk(nil)
	m.opts.FS, m.opts.limits, m.steady = d, defaultLimits, true
	m.opts.limits.retry = time.Millisecond
	var syncs atomic.Int64
	var readOnly atomic.Bool
	d.before = func(op string) error {
		if op == "sync" && syncs.Add(-1) == 0 || op == "create" && readOnly.Load() {
			readOnly.Store(true)
			return syscall.EROFS
		}
		return nil
	}
	m.reboot(0)
	mustSend(t, m.s, "p", 1, one("/a", 1))
	settle(m.s)
	syncs.Store(2)
	_, err := send(m.s, "p", 2, one("/a", 10))
	wantError(t, err, ErrDisk)
	wantError(t, m.s.Close(), nil)
	syncs.Store(2) // the folder's comes first
	m.restart()
	wantBehind(t, m.s, true)
	wantError(t, m.s.Backup(t.Context(), io.Discard), nil)

	readOnly.Store(false)
	for m.s.Health().Behind {
		time.Sleep(time.Millisecond)
	}
	wantValue(t, m.s, "/a", 0, 0, 11)
}

// With a bad copy of the watermark, as in a segment of an older format, nobody can say whether the last batch was acknowledged.
func TestABatchThatMayBeOnlyInThePageCacheIsNotCountedOnAFullDisk(t *testing.T) {
	tier.Slow(t)
	for _, boots := range []bool{false, true} {
		m, d := newMachine(t), newDisk(nil)
		m.opts.FS, m.opts.limits = d, defaultLimits
		m.opts.limits.retry = time.Millisecond
		var failing atomic.Value
		failing.Store("")
		d.before = func(op string) error {
			if slices.Contains(strings.Fields(failing.Load().(string)), op) {
				return syscall.ENOSPC
			}
			return nil
		}
		m.reboot(0)
		mustSend(t, m.s, "p", 1, one("/a", 1))
		settle(m.s)
		failing.Store("sync create")
		_, err := send(m.s, "p", 2, one("/a", 10))
		wantError(t, err, ErrDisk)
		path, older := m.s.folder.Path(disk.FileName(disk.LogKind, m.s.logEnd.Segment)), disk.WatermarkAt*(2-m.s.committer.log.Syncs%2)
		wantError(t, m.s.Close(), nil)
		failing.Store("create")
		file := must(d.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		must(file.WriteAt([]byte("bad"), older))
		wantError(t, file.Close(), nil)

		if boots { // so what can be read is on the disk
			m.boots.Add(1)
		}
		m.restart()
		wantBehind(t, m.s, !boots)
		failing.Store("")
		for m.s.Health().Behind {
			time.Sleep(time.Millisecond)
		}
		wantValue(t, m.s, "/a", 0, 0, 11)
	}
}
