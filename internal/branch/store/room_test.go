package store

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// A smallFS refuses to write a new file beyond its room. Appends to the log always fit.
type smallFS struct {
	vfs.FS
	mostBytes, mostFiles atomic.Int64
	// written counts the bytes of new files.
	written atomic.Int64
	// tellsRoom is set if it can say how many bytes are free.
	tellsRoom bool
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
		if strings.HasPrefix(name, disk.BaselineKind) {
			baseline = max(baseline, info.Size())
		}
	}
	return used, baseline
}

func (fs *smallFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if most := fs.mostFiles.Load(); most < math.MaxInt64 && !strings.Contains(name, disk.LogKind) && fs.files() >= most {
		return nil, &os.PathError{Op: "open", Path: name, Err: syscall.ENOSPC}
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
	t.Parallel()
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

		// Every key changes once more, so that the night's baselines are each as large as a whole copy.
		mustSend(t, s, "", 0, everyKey(20_000)...)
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

// writtenIn returns how many whole copies of the counters a store writes in so many steps, each with one batch.
func writtenIn(t *testing.T, steps int, batch func() []line) float64 {
	c, fs := newClock(), newSmallFS()
	opts := testOptions(fs, c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, everyKey(100_000)...)
	c.Store(at(1))
	mustSend(t, s, "", 0, one("/0", 1))
	settle(s)
	_, oneCopy := fs.sizes()
	fs.written.Store(0)
	for range steps {
		c.Add(step)
		mustSend(t, s, "", 0, append(batch(), one("/check", 1))...)
		settle(s)
	}
	wantValue(t, reopen(t, s), "/check", c.Load()-3*step, 0, 4)
	return float64(fs.written.Load()) / float64(oneCopy)
}

func TestAQuietHourWritesNextToNothing(t *testing.T) {
	t.Parallel()
	if copies := writtenIn(t, 12, func() []line { return nil }); copies > 0.2 {
		t.Errorf("twelve updates of one key wrote %.1f copies of every counter", copies)
	}
}

// With a twentieth of the keys changed in each step, an increase since the first hour would soon be as large as a whole copy.
func TestIncreasesDoNotGrowWithoutEnd(t *testing.T) {
	t.Parallel()
	const steps = 48
	copies := writtenIn(t, steps, func() (lines []line) {
		for range 5000 {
			lines = append(lines, line{fmt.Sprint("/", rand.IntN(100_000)), [2]uint64{1, rand.Uint64N(1 << 24)}})
		}
		return lines
	})
	if copies > steps/2 {
		t.Errorf("%d steps wrote %.1f copies of every counter", steps, copies)
	}
}

func TestATrickleOfNewKeysDoesNotCopyOneFileAgainAndAgain(t *testing.T) {
	var live [256]int
	var files []*keyFile
	for home, keys := range []int{1, 1, 1, 1, 1, 1, 1, 500, 900, 950, 950, 1000, 1000, 1000, 1000, 1000} {
		live[home], files = keys, append(files, &keyFile{keyFileInfo: keyFileInfo{Home: uint8(home)}})
	}
	if got := mostAlike(files, &live); got[0].Home != 8 || len(got) != mergeWidth {
		t.Errorf("it merges %d files from number %d on", len(got), got[0].Home)
	}
}

func TestADamagedBaselineStopsNoCheckpointAndSpoilsNoLaterWindow(t *testing.T) {
	c, fs := newClock(), vfs.NewMem()
	opts := testOptions(fs, c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, everyKey(1000)...)
	for n := range 5 {
		c.Add(step)
		mustSend(t, s, "", 0, one("/a", 1))
		settle(s)
		if n == 0 {
			file := must(fs.OpenReadWrite(s.folder.Path(disk.FileName(disk.BaselineKind, 1)), vfs.WriteCategoryUnspecified))
			must(file.WriteAt([]byte("damage"), 100))
			file.Close()
		}
	}
	if health := s.Health(); health.Damage == nil || health.DiskError != nil || s.published().NewestBaseline().Base <= 1 {
		t.Errorf("it says %+v, and its newest baseline is %+v", health, s.published().NewestBaseline())
	}
	s = reopen(t, s)
	for n := range int64(4) {
		wantValue(t, s, "/a", c.Load()/step*step-n*step, 0, uint64(n+1))
	}
}

func TestABaselineBuildsOnOneWithFewerChunksFromBeforeARestart(t *testing.T) {
	c, m := newClock(), new(model)
	opts := testOptions(vfs.NewMem(), c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	for _, keys := range []int{rows.ChunkSlots, rows.ChunkSlots + 100, 10} {
		lines := everyKey(keys)
		c.Add(step)
		mustSend(t, s, "", 0, lines...)
		m.add(c.Load(), lines)
		settle(s)
		wantError(t, s.Health().Damage, nil)
		s = reopen(t, s)
	}
	if b := s.published().NewestBaseline(); b.Seq != 2 || b.Base != 1 {
		t.Errorf("the newest baseline is %+v", b)
	}
	for counter := range 2 {
		wantError(t, m.check(rand.New(rand.NewPCG(1, 2)), s.Pin(), item.Selection{Counter: counter, Since: c.Load() / step * step}), nil)
	}
}

func TestBlocksThatAreReadAheadMayBeAskedForInAnyOrder(t *testing.T) {
	f := disk.Folder{FS: vfs.NewMem()}
	wantError(t, f.WriteBlocks("blocks", func(w *disk.BlockWriter) error {
		for i := range 10 {
			w.Add(append(make([]byte, disk.AheadBytes/4), byte(i)))
		}
		return nil
	}), nil)
	b := disk.BlockBuffer{BlockFile: must(f.OpenBlocks("blocks")), Ahead: true}
	for _, i := range []int{4, 5, 3, 9, 0, 1} {
		if got := must(b.Get(i))[disk.AheadBytes/4]; int(got) != i {
			t.Errorf("block %d is given for %d", got, i)
		}
	}
}

func (fs *smallFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if !fs.tellsRoom {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	used, _ := fs.sizes()
	return vfs.DiskUsage{AvailBytes: uint64(max(fs.mostBytes.Load()-used, 0))}, nil
}

// A branch that has filled its disk by itself has some room left, which each try of a checkpoint fills and gives back.
func TestAFullDiskIsNotWornOutByTries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, fs := newClock(), newSmallFS()
		fs.tellsRoom = true
		opts := testOptions(fs, c)
		opts.limits = defaultLimits
		s := mustOpen(t, opts)
		mustSend(t, s, "", 0, everyKey(30_000)...)
		settle(s)
		const room = 80_000
		used, _ := fs.sizes()
		fs.mostBytes.Store(used + room)
		fs.written.Store(0)
		c.Add(step)
		mustSend(t, s, "", 0, one("/0", 1))
		time.Sleep(time.Hour)
		wantError(t, s.Health().DiskError, syscall.ENOSPC)
		if written := fs.written.Load(); written < room || written > 30*room {
			t.Errorf("in an hour it wrote %d bytes, with room for %d", written, room)
		}
		fs.mostBytes.Store(used + 100*room)
		time.Sleep(2 * opts.limits.retry)
		wantError(t, s.Health().DiskError, nil)
	})
}

// Damage to one copy can leave acknowledged batches after the log's watermark, and they need room to move before anything is acknowledged.
func TestABranchStartsOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := newSmallFS()
		opts := testOptions(fs, newClock())
		opts.limits = defaultLimits
		s := mustOpen(t, opts)
		mustSend(t, s, "p", 1, one("/a", 1))
		before := s.logEnd
		mustSend(t, s, "p", 2, one("/a", 10))
		s.Close()
		name := disk.FileName(disk.LogKind, before.Segment)
		log := must(fs.OpenReadWrite(s.folder.Path(name), vfs.WriteCategoryUnspecified))
		must(log.WriteAt(disk.LogHead(name, must(s.folder.OpenSegment(before.Segment)).Previous, before.Length), 0))
		must(log.WriteAt([]byte("spoilt"), disk.WatermarkAt)) // the copy that had the second batch
		log.Close()

		fs.mostBytes.Store(0)
		var backup bytes.Buffer
		for range 2 {
			s.Close()
			s = mustOpen(t, opts)
			wantError(t, s.Health().DiskError, syscall.ENOSPC)
			wantValue(t, s, "/a", 0, 0, 11)
			for number := uint64(2); number <= 3; number++ {
				_, err := send(s, "p", number, one("/a", 100))
				wantError(t, err, ErrDisk)
			}
		}
		wantError(t, s.Backup(t.Context(), &backup), nil)
		if restored := must(Restore(vfs.NewMem(), testDir, &backup)); restored.Seq != 2 {
			t.Errorf("a backup has %+v", restored)
		}

		fs.mostBytes.Store(math.MaxInt64)
		time.Sleep(2 * opts.limits.retry)
		wantError(t, s.Health().DiskError, nil)
		if !mustSend(t, s, "p", 2, one("/a", 10)).Duplicate {
			t.Error("a batch applied twice")
		}
		mustSend(t, s, "p", 3, one("/a", 100))
		wantValue(t, reopen(t, s), "/a", 0, 0, 111)
	})
}
