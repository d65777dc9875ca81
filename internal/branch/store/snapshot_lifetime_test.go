package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Each short pin makes the undo log save the same rows again. That must not add up against a long one.
func TestALongPinOutlivesManyShortOnes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	rng, c, m := rand.New(rand.NewPCG(1, 2)), newClock(), new(model)
	opts := testOptions(vfs.NewMem(), c)
	opts.limits.undoEntries, opts.limits.keptUndo = 700, 1<<20
	s := mustOpen(t, opts)
	add := func(lines []line) {
		mustSend(t, s, "", 0, lines...)
		m.add(c.Load(), lines)
	}
	add(everyKey(2000))
	pins := []*Snapshot{s.Pin()}
	for range 200 {
		add(everyKey(1 + rng.IntN(600)))
		pins = append(pins, s.Pin())
		i := rng.IntN(len(pins))
		wantError(t, m.check(rng, pins[i], item.Selection{Counter: 1}), nil)
		if len(pins) > 4 {
			i = max(i, 1)
			pins[i].Close()
			pins = slices.Delete(pins, i, i+1)
		}
	}
	wantError(t, m.check(rng, pins[0], item.Selection{}), nil)
}

// A pin is a lease of up to two hours, in which every row may change. The limits are scaled down.
func TestAPinOutlivesAChangeToEveryRowOfALargeStore(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits.undoEntries, opts.limits.keptUndo = defaultLimits.undoEntries/1000, defaultLimits.keptUndo/1000
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, everyKey(5000)...)
	p := s.Pin()
	mustSend(t, s, "", 0, everyKey(5000)...)
	_, err := p.Select(item.Selection{})
	wantError(t, err, nil)
}

// A coordinator leaves a snapshot pinned for a while after each question, and a backlog can change a million rows in that time.
// The limits are a hundredth of the real ones.
func TestAFloodBehindASnapshotStaysOutOfMemory(t *testing.T) {
	const scale, keys, batch = 100, 20_000, 500
	for name, room := range map[string]uint64{"with room on the disk": 1 << 40, "and is kept without it": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, m := newClock(), new(model)
			opts := testOptions(roomyFS{vfs.NewMem(), room}, c)
			opts.limits = defaultLimits
			opts.limits.undoEntries, opts.limits.keptUndo = defaultLimits.undoEntries/scale, defaultLimits.keptUndo/scale
			s, lines := mustOpen(t, opts), everyKey(keys)
			mustSend(t, s, "", 0, lines...)
			m.add(c.Load(), lines)
			settle(s)
			p, most := s.Pin(), uint64(0)
			for some := range slices.Chunk(lines, batch) {
				mustSend(t, s, "", 0, some...)
				m.add(c.Load(), some)
				settle(s)
				must(0, p.read(func() { most = max(most, s.undo.inHeap()) }))
			}
			if allowed := uint64(2*defaultLimits.checkpointUndo/scale + batch); room > 0 && most > allowed {
				t.Errorf("%d entries were in the heap, where a checkpoint may have %d", most, allowed)
			}
			rng := rand.New(rand.NewPCG(1, 2))
			wantError(t, m.check(rng, p, item.Selection{}), nil)

			// A later snapshot keeps the log from ever being empty.
			later := s.Pin()
			mustSend(t, s, "", 0, lines[:10]...)
			settle(s)
			p.Close()
			wantError(t, m.check(rng, later, item.Selection{}), nil)
			must(0, later.read(func() {
				if s.undo.bySlot != nil {
					t.Error("the index of a long log has outlived it")
				}
			}))
		})
	}
}

func TestPinsReadRightFromASpilledUndoLog(t *testing.T) {
	t.Parallel()
	rng, c, m := rand.New(rand.NewPCG(3, 4)), newClock(), new(model)
	opts := testOptions(roomyFS{vfs.Default, 1 << 40}, c)
	opts.Dir, opts.limits = t.TempDir(), defaultLimits
	opts.limits.undoEntries, opts.limits.keptUndo = 600, 1100
	s := mustOpen(t, opts)
	add := func(lines []line) {
		mustSend(t, s, "", 0, lines...)
		m.add(c.Load(), lines)
	}
	add(everyKey(2000))
	pins, mostSpills := []*Snapshot{s.Pin()}, 0
	for range 60 {
		add(everyKey(2000)[rng.IntN(2000):])
		pins = append(pins, s.Pin())
		i := rng.IntN(len(pins))
		wantError(t, m.check(rng, pins[i], item.Selection{Counter: 1}), nil)
		if len(pins) > 4 {
			pins[i].Close()
			pins = slices.Delete(pins, i, i+1)
		}
		s.mu.RLock()
		mostSpills = max(mostSpills, len(s.undo.spills))
		if inHeap := s.undo.inHeap(); inHeap > 1100+600 {
			t.Errorf("%d entries are in the heap", inHeap)
		}
		s.mu.RUnlock()
	}
	for _, p := range pins {
		wantError(t, m.check(rng, p, item.Selection{}), nil)
		p.Close()
	}
	settle(s)
	s.mu.RLock()
	defer s.mu.RUnlock()
	if mostSpills == 0 || len(s.undo.spills) > 0 {
		t.Errorf("there were %d spills, and %d are left", mostSpills, len(s.undo.spills))
	}
}

// A roomyFS says that it has so many bytes free.
type roomyFS struct {
	vfs.FS
	room uint64
}

func (fs roomyFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.room}, nil
}

// Each of many open pins makes the undo log save the same rows again.
func TestOverlappingPinsCostASmallStoreNoSnapshot(t *testing.T) {
	opts := testOptions(vfs.NewMem(), newClock())
	opts.limits = defaultLimits
	opts.limits.undoEntries = 600
	s := mustOpen(t, opts)
	var pins []*Snapshot
	lines := everyKey(500)
	for range 12 {
		mustSend(t, s, "", 0, lines...)
		pins = append(pins, s.Pin())
	}
	for i, p := range pins {
		l := lines[499]
		if got, err := valueAt(p, l.key, 0, 0); err != nil || got != uint64(i+1)*l.values[0] {
			t.Errorf("pin %d has %d (%v)", i, got, err)
		}
	}
}

// Readers open, read and close pins while the log is compacted and spilled to a disk that is full now and then.
//
//test:onheap
func TestPinsReadRightOrAreLostWhileTheUndoLogSpills(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const keys, batches = 3000, 150
	fs := &fillingFS{FS: vfs.Default}
	opts := testOptions(fs, newClock())
	opts.Dir, opts.limits = t.TempDir(), defaultLimits
	opts.limits.undoEntries, opts.limits.keptUndo = 600, 1100
	s := mustOpen(t, opts)
	// Batch n adds 1 to a range of keys, which follows from n.
	first := func(n uint64) int { return int((n - 1) * 769 % keys) }
	var lines []line
	for i := range keys {
		lines = append(lines, one(fmt.Sprint("/", i), 1))
	}
	var done atomic.Bool
	var readers sync.WaitGroup
	for reader := range uint64(6) {
		readers.Go(func() {
			rng := rand.New(rand.NewPCG(reader, 1))
			for !done.Load() {
				p := s.Pin()
				table, err := p.Select(item.Selection{})
				for end := p.Seq() + rng.Uint64N(2<<reader); !done.Load() && err == nil && tipOf(s).Seq <= end; time.Sleep(100 * time.Microsecond) {
					i, want := rng.IntN(keys), uint64(0)
					for n := range p.Seq() {
						if first(n+1) <= i {
							want++
						}
					}
					got := table.Value(testSecret.ID([]byte(lines[i].key)))
					err = table.Err()
					if err == nil && got != want {
						t.Errorf("after %d batches %s has %d, want %d", p.Seq(), lines[i].key, got, want)
					}
				}
				if err != nil && !(errors.Is(err, ErrSnapshotLost) && fs.wasFull.Load()) {
					t.Error(err)
				}
				p.Close()
			}
		})
	}
	for n := uint64(1); n <= batches; n++ {
		fs.full.Store(n > batches/2 && n%20 < 4)
		mustSend(t, s, "p", n, lines[first(n):]...)
	}
	done.Store(true)
	readers.Wait()
}

// A fillingFS says that it has no room while full is set.
type fillingFS struct {
	vfs.FS
	full, wasFull atomic.Bool
}

func (fs *fillingFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if fs.full.Load() {
		fs.wasFull.Store(true)
		return vfs.DiskUsage{}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}
