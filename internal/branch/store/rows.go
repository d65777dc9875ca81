package store

import (
	"bytes"
	"math"
	"math/bits"
	"runtime"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/sparse"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	slotBits = 25
	slotMask = 1<<slotBits - 1
	maxSlots = slotMask

	// valueBits of a word hold a counter. The rest are its stamp: the generation
	// in which it last changed (see undoLog).
	valueBits = 51
	valueMask = 1<<valueBits - 1

	// chunkSlots is how many rows are read under one hold of the lock, and
	// written in one block of a file.
	chunkSlots = 4096
)

// rows is the live state of every slot. A row's id and counters are adjacent,
// so reading a scattered item costs one cache miss.
//
// That holds for the first counters, which are dense. Later ones, such as those of errors, are 0 for
// most keys, and take memory only where they are not.
type rows struct {
	counters, dense int
	words           []uint64         // for each slot: id.Hi, id.Lo, then the dense counters
	sparse          []*sparse.Column // for each of the others
	// home says for each slot which key file, or which freshKeys, holds its
	// key. It is 0 for a free slot. Its length is the number of slots in use.
	home []uint8
	keys int // slots with home != 0
	// firstFree ≤ every free slot.
	firstFree uint32
	// largest ≥ every counter of every row.
	largest uint64
	sums    counterSums
	// changedIn has for each chunk the generation in which a counter last changed.
	changedIn []uint64
	touched   touched

	// index is a linear-probing table. A cell holds slot+1 and a few bits of
	// the id, or 0. An id's first cell rises with the id, so a range of ids is
	// a range of cells. keys ≤ 0.8 × len(index).
	index []uint32
}

func newRows(counters, dense int) *rows {
	r := &rows{counters: counters, dense: dense, words: allocate[uint64](maxSlots * (2 + dense)), home: allocate[uint8](maxSlots)[:0]}
	useHugePages(r.words)
	r.changedIn = allocate[uint64](blocksFor(maxSlots, chunkSlots))
	for range counters - dense {
		r.sparse = append(r.sparse, sparse.New(maxSlots))
	}
	return r
}

func (r *rows) free() {
	if r != nil {
		free(&r.words)
		free(&r.home)
		free(&r.changedIn)
		free(&r.index)
		r.touched.free()
		for _, c := range r.sparse {
			c.Free()
		}
	}
}

func (r *rows) slots() uint32 { return uint32(len(r.home)) }

// isAt reports whether a slot's key is the one that a home has for it.
func (r *rows) isAt(slot uint32, home uint8) bool { return slot < r.slots() && r.home[slot] == home }

func (r *rows) row(slot uint32) []uint64 {
	at := int(slot) * (2 + r.dense)
	return r.words[at : at+2+r.dense]
}

func (r *rows) id(slot uint32) item.ID {
	row := r.row(slot)
	return item.ID{Hi: row[0], Lo: row[1]}
}

// stamped returns a counter with its stamp.
func (r *rows) stamped(slot uint32, counter int) uint64 {
	if counter >= r.dense {
		return r.sparse[counter-r.dense].Get(slot)
	}
	return r.words[int(slot)*(2+r.dense)+2+counter]
}

// at is stamped for a counter that is to get a value above 0. The pointer is valid until the next call.
func (r *rows) at(slot uint32, counter int) *uint64 {
	if counter >= r.dense {
		return r.sparse[counter-r.dense].At(slot)
	}
	return &r.words[int(slot)*(2+r.dense)+2+counter]
}

func (r *rows) value(slot uint32, counter int) uint64 {
	return r.stamped(slot, counter) & valueMask
}

// A slotSet has a bit for each slot of a chunk.
type slotSet [chunkSlots / 64]uint64

var allSlots = slotSet(slices.Repeat([]uint64{math.MaxUint64}, len(slotSet{})))

// append appends the members that are before end. The chunk starts at first.
func (set *slotSet) append(slots []uint32, first, end uint32) []uint32 {
	for i := 0; first < end; i, first = i+1, first+64 {
		if word := set[i] & (1<<(end-first) - 1); word != 0 {
			slots = appendBits(slots, first, word)
		}
	}
	return slots
}

// present returns those of a chunk's slots that may have a counter. It has always been 0 in the others.
func (r *rows) present(chunk, counter int) slotSet {
	if counter < r.dense {
		return allSlots
	}
	return slotSet(r.sparse[counter-r.dense].Present(uint32(chunk * chunkSlots)))
}

// load reads a counter of some slots, stamps and all. Scattered rows are mostly
// a wait for memory, and a loop this short waits for dozens at once.
func (r *rows) load(slots []uint32, counter int, values []uint64) {
	values = values[:len(slots)]
	if counter >= r.dense {
		for i, slot := range slots {
			values[i] = r.stamped(slot, counter)
		}
		return
	}
	words, width := r.words[2+counter:], 2+r.dense
	for i, slot := range slots {
		values[i] = words[int(slot)*width]
	}
}

// nextFree returns the first free slot at or after from, which may be a new one.
func (r *rows) nextFree(from uint32) uint32 {
	from = max(from, r.firstFree)
	if from >= r.slots() {
		return from
	}
	if i := bytes.IndexByte(r.home[from:], 0); i >= 0 {
		return from + uint32(i)
	}
	return r.slots()
}

// bind gives the first free slot to an id. The index must have room.
func (r *rows) bind(slot uint32, id item.ID, home uint8) {
	r.home = r.home[:max(r.slots(), slot+1)]
	r.home[slot] = home
	row := r.row(slot)
	row[0], row[1] = id.Hi, id.Lo
	r.keys++
	r.firstFree = slot + 1
	insert(r.index, id, slot)
}

// unbind frees a slot, and leaves its counters as they are.
func (r *rows) unbind(slot uint32) {
	n := len(r.index)
	hole := firstCell(r.id(slot).Hi, n)
	for r.index[hole]&slotMask != slot+1 {
		hole = nextCell(hole, n)
	}
	// Close the hole with each later entry whose probe passes through it.
	for i := nextCell(hole, n); r.index[i] != 0; i = nextCell(i, n) {
		first := firstCell(r.id(r.index[i]&slotMask-1).Hi, n)
		if (i-first+n)%n >= (i-hole+n)%n {
			r.index[hole], hole = r.index[i], i
		}
	}
	r.index[hole] = 0
	r.home[slot] = 0
	r.keys--
	r.firstFree = min(r.firstFree, slot)
}

func firstCell(hi uint64, cells int) int {
	cell, _ := bits.Mul64(hi, uint64(cells))
	return int(cell)
}

func nextCell(i, cells int) int {
	if i+1 == cells {
		return 0
	}
	return i + 1
}

// tagShift picks the last bits of an id's fingerprint for its tag. Those tell it from
// its neighbours in the index, also for a reader who has only the fingerprint.
const tagShift = 64 - item.FingerprintBits

func cellTag(hi uint64) uint32 { return uint32(hi>>tagShift) << slotBits }

func insert(index []uint32, id item.ID, slot uint32) {
	i := firstCell(id.Hi, len(index))
	for index[i] != 0 {
		i = nextCell(i, len(index))
	}
	index[i] = cellTag(id.Hi) | (slot + 1)
}

func (r *rows) find(id item.ID) (slot uint32, ok bool) {
	n, tag := len(r.index), cellTag(id.Hi)
	for i := firstCell(id.Hi, n); r.index[i] != 0; i = nextCell(i, n) {
		if cell := r.index[i]; cell&^slotMask == tag && r.id(cell&slotMask-1) == id {
			return cell&slotMask - 1, true
		}
	}
	return 0, false
}

// prefetch reads what finding some ids will need, in loops that wait for many
// cache lines at once. The result is only there to keep the reads.
func (r *rows) prefetch(updates []update) (ignored uint64) {
	var cells [prefetchUpdates]uint32
	for i := range updates {
		cells[i] = r.index[firstCell(updates[i].id.Hi, len(r.index))]
	}
	for i := range updates {
		// A third of the ids are in a later cell, which is mostly in the same cache line.
		hi := updates[i].id.Hi
		for at := firstCell(hi, len(r.index)); cells[i] != 0 && cells[i]&^slotMask != cellTag(hi); cells[i] = r.index[at] {
			at = nextCell(at, len(r.index))
		}
	}
	for _, cell := range cells[:len(updates)] {
		ignored += r.words[int(max(cell&slotMask, 1)-1)*(2+r.dense)]
	}
	return ignored
}

// prefetchRows reads what applying some updates will need, as prefetch does.
func (r *rows) prefetchRows(updates []loggedUpdate) (ignored uint64) {
	for i := range updates {
		if u := &updates[i]; u.binds {
			ignored += uint64(r.index[firstCell(u.id.Hi, len(r.index))])
		} else if u.slot < r.slots() {
			row := r.row(u.slot)
			ignored += row[0] + row[len(row)-1] + uint64(r.home[u.slot])
		}
	}
	return ignored
}

// prefetchUnbinding reads the cells of some slots, and then the rows of the cells after those.
func (r *rows) prefetchUnbinding(slots []uint32) (ignored uint64) {
	var cells [prefetchUpdates]int
	for i, slot := range slots {
		cells[i] = firstCell(r.id(min(slot, maxSlots-1)).Hi, len(r.index))
	}
	for _, at := range cells[:len(slots)] {
		ignored += uint64(r.index[at])
	}
	neighbours := make([]uint32, 0, 16*prefetchUpdates)
	for _, at := range cells[:len(slots)] {
		for ; r.index[at] != 0; at = nextCell(at, len(r.index)) {
			neighbours = append(neighbours, r.index[at]&slotMask-1)
		}
	}
	for _, slot := range neighbours {
		ignored += r.words[int(slot)*(2+r.dense)]
	}
	return ignored
}

const prefetchUpdates = 64

// within returns, in no order, the slots whose ids have start ≤ Hi ≤ start+span for one of
// at most prefetchUpdates starts. The ranges must not overlap. It reuses the array of slots.
// Each loop only loads, so that it waits for many cache lines at once.
func (r *rows) within(slots []uint32, starts []uint64, span uint64) []uint32 {
	n := len(r.index)
	var cells [prefetchUpdates]uint32
	for k, start := range starts {
		cells[k] = r.index[firstCell(start, n)]
	}
	var ends [prefetchUpdates]int
	for k, start := range starts {
		i := firstCell(start, n)
		more := firstCell(start+span, n) - i
		// The range's tags are those from firstTag to tags beyond it, and they wrap around.
		firstTag, tags := cellTag(start), (start+span)>>tagShift-start>>tagShift
		for seen, cell := 0, cells[k]; seen < n && (seen <= more || cell != 0); seen, cell = seen+1, r.index[i] {
			i = nextCell(i, n)
			if cell != 0 && uint64((cell-firstTag)>>slotBits) <= tags {
				slots = append(slots, cell&slotMask-1)
			}
		}
		ends[k] = len(slots)
	}
	kept, k := slots[:0], 0
	var his [readSlots]uint64
	for first := 0; first < len(slots); first += readSlots {
		chunk := slots[first:min(first+readSlots, len(slots))]
		for i, slot := range chunk {
			his[i] = r.words[int(slot)*(2+r.dense)]
		}
		for i, slot := range chunk {
			for first+i >= ends[k] {
				k++
			}
			if his[i]-starts[k] <= span {
				kept = append(kept, slot)
			}
		}
	}
	return kept
}

// hasRoom reports whether the index can take more keys.
func (r *rows) hasRoom(more int) bool { return 5*(r.keys+more) < 4*len(r.index) }

// indexCells is the size of a new index with room for more keys.
func (r *rows) indexCells(more int) int {
	keys := r.keys + more
	return keys + max(keys*2/5, min(keys, 1<<21)) + 16
}

// largerIndex builds an index with room for more keys, and changes nothing. It calls pace between chunks.
func (r *rows) largerIndex(more int, pace func()) []uint32 {
	index := allocate[uint32](r.indexCells(more))
	useHugePages(index)
	clear(index) // a page that is read first would take two faults
	var cells [prefetchUpdates]uint32
	for first := uint32(0); first < r.slots(); first += prefetchUpdates {
		homes := r.home[first:min(first+prefetchUpdates, r.slots())]
		for i := range homes {
			cells[i] = index[firstCell(r.id(first+uint32(i)).Hi, len(index))]
		}
		for i, home := range homes {
			if slot := first + uint32(i); home != 0 {
				insert(index, r.id(slot), slot)
			}
		}
		if first%chunkSlots == 0 {
			pace()
		}
	}
	runtime.KeepAlive(&cells)
	return index
}

// rebuildIndex replaces the index by a larger one, and never holds both.
func (r *rows) rebuildIndex(more int) {
	free(&r.index)
	r.index = r.largerIndex(more, func() {})
}
