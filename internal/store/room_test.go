package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A smallFS refuses to write a new file beyond its room. Appends to the log always fit.
type smallFS struct {
	vfs.FS
	mostBytes, mostFiles atomic.Int64
	// written counts the bytes of new files.
	written atomic.Int64
}

func newSmallFS() *smallFS {
	fs := &smallFS{FS: vfs.NewMem()}
	fs.mostBytes.Store(math.MaxInt64)
	fs.mostFiles.Store(math.MaxInt64)
	return fs
}

func (fs *smallFS) files() int64 { return int64(len(must(fs.List(testDir)))) }

// sizes returns the bytes of all files, and of the largest baseline.
func (fs *smallFS) sizes() (used, baseline int64) {
	for _, name := range must(fs.List(testDir)) {
		info, err := fs.Stat(fs.PathJoin(testDir, name))
		if err != nil { // it has just been removed
			continue
		}
		used += info.Size()
		if strings.HasPrefix(name, baselineKind) {
			baseline = max(baseline, info.Size())
		}
	}
	return used, baseline
}

func (fs *smallFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if most := fs.mostFiles.Load(); most < math.MaxInt64 && !strings.Contains(name, logKind) && fs.files() >= most {
		return nil, syscall.ENOSPC
	}
	f, err := fs.FS.Create(name, category)
	return smallFile{f, fs}, err
}

type smallFile struct {
	vfs.File
	fs *smallFS
}

func (f smallFile) Write(b []byte) (int, error) {
	if most := f.fs.mostBytes.Load(); most < math.MaxInt64 {
		used, _ := f.fs.sizes()
		if used+int64(len(b)) > most {
			return 0, syscall.ENOSPC
		}
	}
	f.fs.written.Add(int64(len(b)))
	return f.File.Write(b)
}

// everyKey has an update for each of so many keys.
func everyKey(keys int) []line {
	lines := make([]line, keys)
	for i := range lines {
		lines[i] = line{fmt.Sprint("/", i), [2]uint64{1 + rand.Uint64N(100), rand.Uint64N(1 << 24)}}
	}
	return lines
}

// Something else fills the disk of a quiet branch for a night, so that no checkpoint fits. In the
// morning the branch has the room that it had the day before, which was enough and to spare.
func TestABranchRecoversFromANightWithAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, fs := newClock(), newSmallFS()
		opts := testOptions(fs, c)
		opts.limits = defaultLimits
		s := mustOpen(t, opts)
		mustSend(t, s, "", 0, everyKey(20_000)...)
		// nextStep sends one update five minutes later, and lets a checkpoint end or fail.
		nextStep := func() error {
			c.Add(step)
			_, err := send(s, "", 0, one("/0", 1))
			synctest.Wait()
			return err
		}
		for range 50 * 12 {
			wantError(t, nextStep(), nil)
		}
		used, oneCopy := fs.sizes()
		enough := used + 12*oneCopy
		fs.mostBytes.Store(enough)
		for range 12 {
			wantError(t, nextStep(), nil)
			wantError(t, s.Health().DiskError, nil)
		}

		used, _ = fs.sizes()
		fs.mostBytes.Store(used + oneCopy/2)
		for range 6 * 12 {
			_ = nextStep() // it may refuse these
		}
		wantError(t, s.Health().DiskError, syscall.ENOSPC)
		fs.mostBytes.Store(enough)
		time.Sleep(2 * opts.limits.retry)
		for range 6 * 12 {
			wantError(t, nextStep(), nil)
			wantError(t, s.Health().DiskError, nil)
		}
	})
}
