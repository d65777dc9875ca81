package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
)

// Each short pin makes the undo log save the same rows again. That must not add up against a long one.
func TestALongPinOutlivesManyShortOnes(t *testing.T) {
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

func TestPinsReadRightFromASpilledUndoLog(t *testing.T) {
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
		mostSpills = max(mostSpills, len(s.history.spills))
		if inHeap := s.history.inHeap(); inHeap > 1100+600 {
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
	if mostSpills == 0 || len(s.history.spills) > 0 {
		t.Errorf("there were %d spills, and %d are left", mostSpills, len(s.history.spills))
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
