package store

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/item"
)

// An undoLog lets snapshots read rows that have changed since. The first change to
// a row after the newest pin saves its values in an undo log, so pinning costs
// nothing, and holding a pin costs in proportion to the rows that change.
type undoLog struct {
	pins []*Snapshot // oldest first
	// generation rises between a pin and the next change. A counter is stamped with
	// the low bits of the generation that last changed it, which lets a reader
	// pass over the undo log for nearly all rows.
	generation uint64
	pinned     bool // in this generation

	// An entry of the undo log is a slot, the position of that slot's entry
	// before it (or 0), and its values. Positions start at 1, and only compact changes them.
	// A slot's sparse counters have entries of their own, under sparseRow plus its number.
	// Entries are kept in pages, so that the log grows and shrinks without being copied.
	pages   [][]uint64
	width   int
	made    uint64 // entries ever
	dropped uint64 // the first so many, which nobody reads any more
	// compacted is how many were in the heap after the last compact, or less.
	compacted uint64
	// newest has the low bits of the position of each slot's last entry that is not dropped, and hasEntry.
	newest map[uint32]uint32
	// spills hold the oldest pages of a very long log (spill.go). From the first, or from mostMapped slots, until the log is short again, bySlot
	// stands in for newest, which would take several times the memory.
	spills []spill
	bySlot []uint32
	slots  uint32 // above every slot that has had an entry
	// unreadable is the highest position whose spilled entry was found damaged. The snapshots that may need it are lost.
	unreadable atomic.Uint64
}

const (
	generationMask = 1<<(64-rows.ValueBits) - 1
	pageEntries    = 512
	hasEntry       = 1 << 31
	sparseRow      = 1 << rows.SlotBits
)

func (h *undoLog) nextPosition() uint64 { return h.made + 1 }

func (h *undoLog) entry(position uint64) []uint64 {
	page := h.pages[(position-1)/pageEntries-h.dropped/pageEntries]
	return page[int((position-1)%pageEntries)*h.width:][:h.width]
}

// follow returns one word of an entry, and the position of its slot's entry before it. It fails only for a damaged spill.
func (h *undoLog) follow(position uint64, i int) (word, previous uint64, ok bool) {
	if len(h.spills) > 0 && position <= h.spilledTo()*pageEntries {
		return h.followSpilled(position, i)
	}
	entry := h.entry(position)
	return entry[i], entry[1], true
}

// last returns the position of a slot's last entry, or 0.
func (h *undoLog) last(slot uint32) uint64 {
	low := h.newest[slot]
	if h.bySlot != nil {
		low = h.bySlot[slot]
	}
	if low == 0 {
		return 0
	}
	return h.dropped + uint64((low-uint32(h.dropped))&^hasEntry)
}

// setLast records the position of a slot's last entry. One that has been dropped is none.
func (h *undoLog) setLast(slot uint32, position uint64) {
	var low uint32
	if position > h.dropped {
		low = uint32(position) | hasEntry
	}
	switch {
	case h.bySlot != nil:
		h.bySlot[slot] = low
	case low == 0:
		delete(h.newest, slot)
	case h.newest == nil:
		h.newest = map[uint32]uint32{slot: low}
	default:
		h.newest[slot] = low
	}
	if len(h.newest) > mostMapped {
		h.indexBySlot()
	}
}

// A map of mostMapped slots takes about as much memory as an array of them all, once it has grown again.
const mostMapped = 3 << 18

func (h *undoLog) indexBySlot() {
	h.bySlot = allocate[uint32](sparseRow + rows.MaxSlots)
	for slot, low := range h.newest {
		h.bySlot[slot] = low
	}
	h.newest = nil
}

// beginChanges returns the generation with which to stamp changed rows.
func (h *undoLog) beginChanges() uint64 {
	if h.pinned {
		h.generation++
		h.pinned = false
	}
	return h.generation
}

// save is called before a row's values change.
func (h *undoLog) save(slot uint32, values []uint64) {
	if len(h.pins) == 0 {
		return
	}
	pin := h.pins[len(h.pins)-1]
	if slot&rows.SlotMask >= pin.slots {
		return
	}
	previous := h.last(slot)
	if previous >= pin.position {
		return
	}
	if len(h.pages) == 0 || h.made%pageEntries == 0 {
		h.pages = append(h.pages, make([]uint64, pageEntries*h.width))
	}
	h.made++
	h.slots = max(h.slots, slot&rows.SlotMask+1)
	h.setLast(slot, h.made)
	entry := h.entry(h.made)
	entry[0], entry[1] = uint64(slot), previous
	copy(entry[2:], values)
}

// trim drops the entries that no pin needs.
func (h *undoLog) trim() {
	if len(h.pins) == 0 || h.pins[0].position == h.nextPosition() {
		h.dropAll()
		return
	}
	h.unindex(h.pins[0].position)
	for h.dropped+1 < h.pins[0].position {
		h.dropped++
		if h.dropped%pageEntries == 0 {
			h.pages = slices.Delete(h.pages, 0, 1)
		}
	}
	h.freeSpills()
	if h.bySlot != nil && len(h.spills) == 0 && h.len() < mostMapped/4 { // with overlapping pins the log may never be empty
		free(&h.bySlot)
		for position := h.dropped + 1; position <= h.made; position++ {
			h.setLast(uint32(h.entry(position)[0]), position)
		}
	}
}

// unindex forgets each slot's last entry if that is before end. It reads no spill, since that could wait for the disk.
func (h *undoLog) unindex(end uint64) {
	if len(h.spills) > 0 && h.dropped+1 < end {
		for slot := range h.slots {
			for _, row := range [...]uint32{slot, sparseRow + slot} {
				if last := h.last(row); last > 0 && last < end {
					h.setLast(row, 0)
				}
			}
		}
		return
	}
	for position := h.dropped + 1; position < end; position++ {
		if slot := uint32(h.entry(position)[0]); h.last(slot) == position {
			h.setLast(slot, 0)
		}
	}
}

func (h *undoLog) dropAll() {
	h.dropped, h.pages, h.newest = h.made, nil, nil
	h.freeSpills()
	free(&h.bySlot)
}

func (h *undoLog) len() uint64 { return h.made - h.dropped }

// compact drops the entries that were made only for pins which have closed since, and renumbers the rest.
// A pin that is held for long then costs one entry for each row that has changed, however often.
// Pages that have been spilled stay as they are.
func (h *undoLog) compact() {
	end, pins, kept := h.made, h.pins, max(h.dropped, h.spilledTo()*pageEntries)
	h.made = kept
	var pinned uint64 // the old position of the newest pin before the entry
	for position := kept + 1; position <= end+1; position++ {
		for ; len(pins) > 0 && pins[0].position <= position; pins = pins[1:] {
			pinned, pins[0].position = pins[0].position, min(pins[0].position, h.nextPosition())
		}
		if position > end {
			break
		}
		old := h.entry(position)
		slot := uint32(old[0])
		if old[1] <= kept {
			h.setLast(slot, old[1])
		}
		if old[1] >= pinned {
			continue
		}
		h.made++
		entry := h.entry(h.made)
		copy(entry, old)
		entry[1] = h.last(slot)
		h.setLast(slot, h.made)
	}
	h.pages = slices.Delete(h.pages, int((h.made+pageEntries-1)/pageEntries-h.dropped/pageEntries), len(h.pages))
}

// tailUndo stands for both limits on the undo log once there is a tail. Each new key then takes a freed
// slot, and so an entry. A bulk load makes millions under one pin, just while moves need the memory.
const tailUndo = 1 << 16

// undoInHeap returns how many entries of the undo log stay in memory once it is compacted, how many may if the
// disk takes none, and by how many it may then grow. Those that stay are the newest, and those that a checkpoint is reading.
// So a question's snapshot takes about as much memory in a flood as a checkpoint's does. The caller holds s.mu.
func (s *Store) undoInHeap() (kept, most, growth uint64) {
	limits := &s.opts.limits
	if s.editions.now.Load().Moved.Number > 0 {
		kept = uint64(min(limits.undoEntries, tailUndo))
		return kept, kept, kept
	}
	most = uint64(max(limits.undoEntries, min(2*int(s.rows.Slots()), limits.keptUndo)))
	kept, growth = uint64(limits.undoEntries/3), uint64(limits.undoEntries)
	if len(s.undo.spills) > 0 { // which makes up for the memory of bySlot
		growth = kept
	}
	return min(max(kept, pageEntries+s.undo.internalEntries()), most), most, growth
}

// internalEntries returns how many have been made since the oldest internal pin.
func (h *undoLog) internalEntries() uint64 {
	if i := slices.IndexFunc(h.pins, func(p *Snapshot) bool { return p.internal }); i >= 0 {
		return h.nextPosition() - h.pins[i].position
	}
	return 0
}

// shedUndo keeps the undo log within its limits, by compacting it. If it is still too long, it must be spilled.
// Updates are never refused for a snapshot's sake.
func (s *Store) shedUndo() (mustSpill bool) {
	h := &s.undo
	h.compacted = min(h.compacted, h.inHeap())
	kept, _, growth := s.undoInHeap()
	if h.inHeap() <= h.compacted+growth {
		return false
	}
	h.compact()
	h.compacted = h.inHeap()
	s.shedPins(hasEntry / 2) // newest has no more bits
	return h.inHeap() > kept
}

// shedPins invalidates the snapshots that need over so many entries of the undo log.
func (s *Store) shedPins(most uint64) {
	h := &s.undo
	for i := 0; i < len(h.pins) && h.nextPosition()-h.pins[i].position > most; {
		if h.pins[i].internal {
			i++
			continue
		}
		h.pins[i].closeLocked()
		s.metrics.snapshotsShed.Inc()
	}
}

// A Snapshot is the store after some number of batches, all of them synced.
// It is safe for concurrent use, also with Close.
type Snapshot struct {
	epoch     uint64
	store     *Store
	manifest  *manifest.Manifest
	takenAt   time.Time
	known     bool // takenAt is by a known timeline
	confirmed bool // the asker has agreed with the timeline, so its provisional times hold
	// lag is by how many seconds the wall clock or the asker's was ahead of an unconfirmed timeline, as after a pause.
	lag        int64
	doubted    bool
	slots      uint32
	generation uint64
	position   uint64                   // of the first undo entry made after it
	changed    [item.MaxCounters]uint64 // where each counter's log of changes ended
	internal   bool                     // a checkpoint or a baseline depends on it
	upkeep     bool                     // no question waits for its reads
	// If the branch is shipped to, its shippers had sent every line from before passed.
	shipped  bool
	passed   int64
	logsHeld bool // see HoldLogs
	roofs    []item.Roof
	sums     rows.Sums
	spaces   *spaces.History

	// Guarded by store.mu.
	closed   bool
	held     []*tally   // once for each open table
	editions []*edition // likewise
	expected []*sieve   // from Expect
}

// Pin returns the present state, which holds every acknowledged batch. The
// caller closes it. If the undo log outgrows its room meanwhile, it
// fails with ErrSnapshotLost. Its times rest on the last agreement of two clocks.
func (s *Store) Pin() *Snapshot {
	s.mu.RLock()
	last := Heard{agreed: s.hearing.newest}
	s.mu.RUnlock()
	return s.PinFor(last)
}

// PinFor is Pin for a coordinator's request. The snapshot serves recent windows only if
// the time in that request was right, whatever other coordinators have said meanwhile.
func (s *Store) PinFor(heard Heard) *Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, known := s.now()
	if ending := s.boundary.show(now.Unix(), s.hourSeconds()); ending != nil {
		s.mu.Unlock()
		select {
		case <-ending:
		case <-time.After(boundaryPatience):
		}
		s.mu.Lock()
	}
	p := s.pinLocked(now, false)
	p.passed, p.shipped = s.passedAt(now.Unix())
	p.logsHeld = s.logsHeld
	p.spaces, _ = p.spaces.Expire(s.expiry())
	p.known, p.confirmed = known, known && s.confirms(heard.agreed)
	if ahead := max(s.opts.Now().Unix(), heard.sent.Unix()) - now.Unix(); !p.confirmed && ahead > s.tolerance() {
		p.lag = ahead
	}
	return p
}

func (s *Store) pinLocked(now time.Time, internal bool) *Snapshot {
	h := &s.undo
	p := &Snapshot{
		store: s, epoch: s.epoch, manifest: s.manifest, takenAt: now, doubted: s.doubted || s.unsure, sums: s.rows.Sums, spaces: s.spaces,
		slots: s.rows.Slots(), generation: h.generation, position: h.nextPosition(), internal: internal, roofs: s.recapper.meter.Roofs(),
	}
	for counter := range s.changes {
		p.changed[counter] = s.changes[counter].end
	}
	h.pins, h.pinned = append(h.pins, p), true
	return p
}

// Close frees the snapshot and its tables. It may be called more than once.
func (p *Snapshot) Close() {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	p.closeLocked()
}

func (p *Snapshot) closeLocked() {
	if p.closed {
		return
	}
	p.closed = true
	h := &p.store.undo
	i := slices.Index(h.pins, p)
	h.pins = slices.Delete(h.pins, i, i+1)
	h.trim()
	for _, t := range p.held {
		t.holders--
	}
	p.held, p.editions = nil, nil
	p.releaseExpected()
}

// Epoch is new each time that the store is opened, or finds that it was reverted with its memory.
func (p *Snapshot) Epoch() uint64 { return p.epoch }

// Seq is how many batches the snapshot holds.
func (p *Snapshot) Seq() uint64 { return p.manifest.Seq }

// TakenAt is when it was pinned: by the timeline, or by the wall clock while that is not known.
func (p *Snapshot) TakenAt() time.Time { return p.takenAt }

// Behind reports whether acknowledged batches are, or may be, missing from it.
func (p *Snapshot) Behind() bool { return p.doubted || p.manifest.Behind() }

// Progress returns the last batch of each producer that has one after afterSeq.
// Anonymous batches count as those of anonymous.Producer.
func (p *Snapshot) Progress(afterSeq uint64) map[string]uint64 {
	batches := map[string]uint64{}
	for producer, last := range p.manifest.Producers {
		if last.Seq > afterSeq {
			batches[producer] = last.Batch
		}
	}
	return batches
}

// usable says why the rows cannot be read. The caller holds store.mu.
func (p *Snapshot) usable() error {
	switch {
	case p.store.closed:
		return ErrClosed
	case p.closed, p.position <= p.store.undo.unreadable.Load():
		return ErrSnapshotLost
	}
	return nil
}

// read runs f with the rows locked for reading, and write with them locked for
// writing, unless the snapshot is gone.
func (p *Snapshot) read(f func()) error {
	p.store.mu.RLock()
	defer p.store.mu.RUnlock()
	err := p.usable()
	if err == nil {
		f()
		err = p.usable() // f may have met a damaged spill
	}
	return err
}

func (p *Snapshot) write(f func()) error {
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	err := p.usable()
	if err == nil {
		f()
	}
	return err
}

// whileOpen runs f with the rows locked for writing, unless the store has closed.
func (s *Store) whileOpen(f func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return ErrClosed
	}
	f()
	return nil
}

// mayHaveChanged reports whether a counter's stamp is that of a later
// generation. Stamps wrap around, so it errs towards yes.
func (p *Snapshot) mayHaveChanged(stamped, generations uint64) bool {
	return (stamped>>rows.ValueBits-p.generation-1)&generationMask < generations
}

// value returns a slot's counter at the snapshot. The caller holds store.mu.
func (p *Snapshot) value(slot uint32, counter int) uint64 {
	if slot >= p.slots {
		return 0
	}
	h, stamped := &p.store.undo, p.store.rows.Stamped(slot, counter)
	if p.mayHaveChanged(stamped, h.generation-p.generation) {
		if dense := p.store.rows.Dense; counter >= dense {
			slot, counter = sparseRow+slot, counter-dense
		}
		for position := h.last(slot); position >= p.position; {
			stamped, position, _ = h.follow(position, 2+counter) // read reports a failure
		}
	}
	return stamped & rows.ValueMask
}

// load is value for many slots. The caller holds store.mu.
func (p *Snapshot) load(slots []uint32, counter int, values []uint64) {
	generations := p.store.undo.generation - p.generation
	if generations == 0 {
		p.store.rows.Load(slots, counter, rows.ValueMask, values)
		return
	}
	p.store.rows.Load(slots, counter, math.MaxUint64, values)
	for i, stamped := range values[:len(slots)] {
		if p.mayHaveChanged(stamped, generations) {
			stamped = p.value(slots[i], counter)
		}
		values[i] = stamped & rows.ValueMask
	}
}

// lacks reports whether a counter is surely 0 in all of a chunk, as it then is in every baseline.
func (p *Snapshot) lacks(chunk, counter int) (lacks bool) {
	if counter < p.store.rows.Dense {
		return false
	}
	_ = p.read(func() { lacks = p.store.rows.Present(chunk, counter) == rows.SlotSet{} }) // the next read meets any failure
	return lacks
}

// column fills values with a counter of the slots in one chunk.
func (p *Snapshot) column(chunk, counter int, values *disk.Column) error {
	first := uint32(chunk * rows.ChunkSlots)
	n := min(p.slots-min(first, p.slots), rows.ChunkSlots)
	clear(values[n:])
	return p.read(func() {
		r, generations := p.store.rows, p.store.undo.generation-p.generation
		if counter >= r.Dense {
			clear(values[:n])
			present := r.Present(chunk, counter)
			for _, slot := range present.Append(make([]uint32, 0, rows.ReadSlots), first, first+n) {
				values[slot-first] = p.value(slot, counter)
			}
			return
		}
		words, width := r.Words[2+counter:], 2+r.Dense
		for i := range values[:n] {
			stamped := words[(int(first)+i)*width]
			if p.mayHaveChanged(stamped, generations) {
				stamped = p.value(first+uint32(i), counter)
			}
			values[i] = stamped & rows.ValueMask
		}
	})
}

// duplicateLocked pins an open snapshot once more. The caller holds store.mu.
func (p *Snapshot) duplicateLocked() *Snapshot {
	h, twin := &p.store.undo, *p
	twin.held, twin.editions, twin.expected, twin.upkeep = nil, nil, nil, false
	h.pins = slices.Insert(h.pins, slices.Index(h.pins, p), &twin)
	return &twin
}
