package store

// Every row may change under a pin that is held for hours, or in a flood. The oldest pages of so long an undo log
// move to files that are mapped and have no name, so the system can take them out of memory, and a crash leaves nothing behind.

import (
	"errors"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/sys/offheap"
)

// A spill holds the undo log's pages from first to before end. Pages are numbered from the first that was ever made.
type spill struct {
	first, end uint64
	words      []uint64
}

// sealEntry returns the first word of a spilled entry: its slot, under a checksum.
func sealEntry(position uint64, entry []uint64) uint64 {
	slot := uint64(uint32(entry[0]))
	sum := manifest.Mix(position, slot)
	for _, word := range entry[1:] {
		sum = manifest.Mix(sum, word)
	}
	return sum<<32 | slot
}

// followSpilled is follow for an entry that the disk may have changed, or may fail to read.
func (h *undoLog) followSpilled(position uint64, i int) (word, previous uint64, ok bool) {
	_ = offheap.ReadMapped(func() error { // a fault leaves ok false
		if entry := h.entry(position); entry[0] == sealEntry(position, entry) {
			word, previous, ok = entry[i], entry[1], true
		}
		return nil
	})
	if ok {
		return word, previous, true
	}
	if slices.ContainsFunc(h.pins, func(p *Snapshot) bool { return p.internal && p.position <= position }) {
		panic("store: the disk has damaged counts that are not in a checkpoint yet: a restart reads them from the log")
	}
	for was := h.unreadable.Load(); was < position; was = h.unreadable.Load() {
		h.unreadable.CompareAndSwap(was, position)
	}
	return 0, 0, false
}

var errNoRoomToSpill = errors.New("the disk has too little room")

func (h *undoLog) firstPage() uint64 { return h.dropped / pageEntries }

// spilledTo returns the first page that is in the heap.
func (h *undoLog) spilledTo() uint64 {
	if len(h.spills) == 0 {
		return h.firstPage()
	}
	return h.spills[len(h.spills)-1].end
}

func (h *undoLog) inHeap() uint64 { return h.made - max(h.dropped, h.spilledTo()*pageEntries) }

// freeSpills frees those that hold no page any more.
func (h *undoLog) freeSpills() {
	for len(h.spills) > 0 && h.spills[0].end <= h.firstPage() {
		free(&h.spills[0].words)
		h.spills = h.spills[1:]
	}
}

// spillUndo moves pages out of the heap while it has too many, or else gives up the oldest snapshots. It runs on
// the committer, which alone changes pages, and so can read them without the lock.
func (s *Store) spillUndo() {
	h, limits := &s.undo, &s.opts.limits
	for {
		s.mu.RLock()
		kept, most, _ := s.undoInHeap()
		if h.inHeap() <= kept {
			s.mu.RUnlock()
			return
		}
		first, length := h.spilledTo(), h.len()
		pages := h.pages[first-h.firstPage() : h.made/pageEntries-h.firstPage()]          // those that are full
		pages = slices.Clone(pages[:min(len(pages), 1+limits.undoEntries/pageEntries/4)]) // sealing takes a copy
		if kept < most {                                                                  // a checkpoint may be reading the next
			pages = pages[:min(len(pages), blocksFor(int(h.inHeap()-kept), pageEntries))]
		}
		s.mu.RUnlock()
		words, err := mapCopy(s.folder, first, pages, 8*length*uint64(h.width))
		s.mu.Lock()
		if err != nil {
			pins := len(h.pins)
			if h.inHeap() > most {
				s.shedPins(most)
			}
			dropped := len(h.pins) < pins
			s.mu.Unlock()
			if dropped {
				s.opts.Logger.Warn("could not move the changes since a long question's snapshot to the disk, so it is dropped", "error", err)
			}
			return
		}
		h.adoptSpill(spill{first, first + uint64(len(pages)), words})
		s.mu.Unlock()
	}
}

// adoptSpill puts a spill's pages in place of those that have not been dropped meanwhile.
func (h *undoLog) adoptSpill(sp spill) {
	size := uint64(pageEntries * h.width)
	for page := max(sp.first, h.firstPage()); page < sp.end; page++ {
		h.pages[page-h.firstPage()] = sp.words[(page-sp.first)*size:][:size]
	}
	h.spills = append(h.spills, sp)
	h.freeSpills()
	h.compacted = min(h.compacted, h.inHeap())
	if h.bySlot == nil && len(h.spills) > 0 {
		h.indexBySlot()
	}
}

// mapCopy seals pages, writes them to a file, and maps it. Updates must not run out of room for a snapshot's sake, so it leaves
// a gigabyte of the disk free, and as much again as the whole undo log takes.
func mapCopy(f disk.Folder, first uint64, pages [][]uint64, undoBytes uint64) (words []uint64, err error) {
	if len(pages) == 0 {
		return nil, errors.New("no page is full")
	}
	if usage, err := f.FS.GetDiskUsage(f.Dir); err == nil && usage.AvailBytes < 1<<30+undoBytes {
		return nil, errNoRoomToSpill
	}
	path := f.Path(disk.FileName(disk.ValuesKind, 0) + disk.TempSuffix)
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_ = f.FS.Remove(path) // or else a sweep will
	words = allocate[uint64](len(pages) * len(pages[0]))
	width := len(pages[0]) / pageEntries
	for i, page := range pages {
		copy(words[i*len(page):], page)
	}
	for i := range len(words) / width {
		entry := words[i*width:][:width]
		entry[0] = sealEntry(first*pageEntries+uint64(i)+1, entry)
	}
	if file.Fd() == vfs.InvalidFd { // the file system is itself in memory
		return words, nil
	}
	sealed := words
	defer free(&sealed)
	if _, err := file.Write(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(sealed))), 8*len(sealed))); err != nil {
		return nil, err
	}
	if err := file.SyncData(); err != nil { // or a failure would show only when a page is read back
		return nil, err
	}
	p, err := unix.MmapPtr(int(file.Fd()), 0, nil, uintptr(8*len(sealed)), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*uint64)(p), len(sealed)), nil
}
