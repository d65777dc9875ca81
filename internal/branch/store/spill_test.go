package store

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
)

// A read could wait for the disk, and a snapshot is closed under the store's lock.
func TestClosingASnapshotReadsNoSpill(t *testing.T) {
	h := &undoLog{width: 3, pins: []*Snapshot{{slots: pageEntries, position: 1}}}
	defer h.dropAll()
	for slot := range uint32(pageEntries) {
		h.save(slot%2*sparseRow+slot, []uint64{1})
	}
	h.pins = append(h.pins, &Snapshot{slots: pageEntries, position: h.nextPosition()})
	h.save(0, []uint64{2})
	h.adoptSpill(spill{0, 1, allocate[uint64](pageEntries * h.width)}) // a read would find it damaged
	h.pins = h.pins[1:]
	h.trim()
	if h.unreadable.Load() != 0 || h.last(0) != h.made || h.last(2) != 0 || h.last(sparseRow+pageEntries-1) != 0 {
		t.Errorf("it has read up to entry %d, or has left a wrong index", h.unreadable.Load())
	}
}

func TestADamagedSpillLosesOnlyTheSnapshotsThatNeedIt(t *testing.T) {
	for name, protection := range map[string]int{"changed": unix.PROT_READ, "unreadable": unix.PROT_NONE} {
		t.Run(name, func(t *testing.T) {
			rng, c, m := rand.New(rand.NewPCG(3, 4)), newClock(), new(model)
			opts := testOptions(roomyFS{vfs.Default, 1 << 40}, c)
			opts.Dir, opts.limits = t.TempDir(), defaultLimits
			opts.limits.undoEntries, opts.limits.keptUndo = 600, 1100
			s := mustOpen(t, opts)
			add := func(lines []line) {
				mustSend(t, s, "", 0, lines...)
				m.add(c.Load(), lines)
			}
			var pins []*Snapshot
			for range 4 {
				add(everyKey(2000))
				settle(s)
				pins = append(pins, s.Pin())
			}
			s.mu.Lock()
			first := memoryOf(s.undo.spills[0].words)
			_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&first[0]), uintptr(len(first)), protection, unix.MAP_FIXED|unix.MAP_PRIVATE|unix.MAP_ANON)
			s.mu.Unlock()
			wantError(t, err, nil)

			wantError(t, pins[0].column(0, 0, new(disk.Column)), ErrSnapshotLost)
			pins[0].Close()
			add(everyKey(2000))
			for _, p := range pins[1:] {
				wantError(t, m.check(rng, p, item.Selection{}), nil)
			}
		})
	}
}
