// Package rows keeps in memory a row for each slot of a store: the id and the counters of its key.
// An index finds the slot of an id. Nothing here locks, so the store must.
package rows

import (
	"bytes"
	"math"
	"math/bits"
	"runtime"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/sparse"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/offheap"
)

const (
	SlotBits = 25
	SlotMask = 1<<SlotBits - 1
	MaxSlots = SlotMask

	// ValueBits of a word hold a counter. The rest are its stamp: the generation
	// in which it last changed (see the store's undoLog).
	ValueBits = 51
	ValueMask = 1<<ValueBits - 1

	// ChunkSlots is how many rows are read under one hold of the lock, and
	// written in one block of a file.
	ChunkSlots = 4096
	maxChunks  = (MaxSlots + ChunkSlots - 1) / ChunkSlots
)

// Rows is the live state of every slot. A row's id and counters are adjacent,
// so reading a scattered item costs one cache miss.
//
// That holds for the first counters, which are dense. Later ones, such as those of errors, are 0 for
// most keys, and take memory only where they are not.
type Rows struct {
	Counters, Dense int
	Words           []uint64         // for each slot: id.Hi, id.Lo, then the dense counters
	Sparse          []*sparse.Column // for each of the others
	// Home says for each slot which key file, or which freshKeys, holds its
	// key. It is 0 for a free slot. Its length is the number of slots in use.
	Home []uint8
	Keys int // slots with home != 0
	// firstFree ≤ every free slot.
	firstFree uint32
	// Largest ≥ every counter of every row.
	Largest uint64
	Sums    Sums
	// ChangedIn has for each chunk the generation in which a counter last changed.
	ChangedIn []uint64
	Touched   touched

	// Index is a linear-probing table. A cell holds slot+1 and a few bits of
	// the id, or 0. An id's first cell rises with the id, so a range of ids is
	// a range of cells. keys ≤ 0.8 × len(index).
	Index []uint32
}

// New returns rows without keys, which the caller must Free.
func New(counters, dense int) *Rows {
	r := &Rows{Counters: counters, Dense: dense, Words: offheap.Make[uint64](MaxSlots * (2 + dense)), Home: offheap.Make[uint8](MaxSlots)[:0]}
	offheap.UseHugePages(r.Words)
	r.ChangedIn = offheap.Make[uint64](maxChunks)
	for range counters - dense {
		r.Sparse = append(r.Sparse, sparse.New(MaxSlots))
	}
	return r
}

func (r *Rows) Free() {
	if r != nil {
		offheap.Release(&r.Words)
		offheap.Release(&r.Home)
		offheap.Release(&r.ChangedIn)
		offheap.Release(&r.Index)
		r.Touched.free()
		for _, c := range r.Sparse {
			c.Free()
		}
	}
}

func (r *Rows) Slots() uint32 { return uint32(len(r.Home)) }

// IsAt reports whether a slot's key is the one that a home has for it.
func (r *Rows) IsAt(slot uint32, home uint8) bool { return slot < r.Slots() && r.Home[slot] == home }

func (r *Rows) Row(slot uint32) []uint64 {
	at := int(slot) * (2 + r.Dense)
	return r.Words[at : at+2+r.Dense]
}

func (r *Rows) ID(slot uint32) item.ID {
	row := r.Row(slot)
	return item.ID{Hi: row[0], Lo: row[1]}
}

// Stamped returns a counter with its stamp.
func (r *Rows) Stamped(slot uint32, counter int) uint64 {
	if counter >= r.Dense {
		return r.Sparse[counter-r.Dense].Get(slot)
	}
	return r.Words[int(slot)*(2+r.Dense)+2+counter]
}

// At is stamped for a counter that is to get a value above 0. The pointer is valid until the next call.
func (r *Rows) At(slot uint32, counter int) *uint64 {
	if counter >= r.Dense {
		return r.Sparse[counter-r.Dense].At(slot)
	}
	return &r.Words[int(slot)*(2+r.Dense)+2+counter]
}

func (r *Rows) Value(slot uint32, counter int) uint64 {
	return r.Stamped(slot, counter) & ValueMask
}

// An Update adds to the counters of one key.
type Update struct {
	ID         item.ID
	Key        []byte
	Increments [item.MaxCounters]uint64
}

// A SlotUpdate has an id and a key only if it binds its slot.
type SlotUpdate struct {
	Update
	Slot  uint32
	Binds bool
}

// A SlotSet has a bit for each slot of a chunk.
type SlotSet [ChunkSlots / 64]uint64

var AllSlots = SlotSet(slices.Repeat([]uint64{math.MaxUint64}, len(SlotSet{})))

// Append appends the members that are before end. The chunk starts at first.
func (set *SlotSet) Append(slots []uint32, first, end uint32) []uint32 {
	for i := 0; first < end; i, first = i+1, first+64 {
		if word := set[i] & (1<<(end-first) - 1); word != 0 {
			slots = appendBits(slots, first, word)
		}
	}
	return slots
}

// appendBits appends those of the 64 slots from first whose bits are set in a word.
func appendBits(slots []uint32, first uint32, word uint64) []uint32 {
	n := len(slots)
	slots = slices.Grow(slots, 64)[:n+bits.OnesCount64(word)]
	added := slots[n:]
	if len(added) == 64 {
		for i := range added {
			added[i] = first + uint32(i)
		}
		return slots
	}
	for i := range added {
		added[i], word = first+uint32(bits.TrailingZeros64(word)), word&(word-1)
	}
	return slots
}

// Present returns those of a chunk's slots that may have a counter. It has always been 0 in the others.
func (r *Rows) Present(chunk, counter int) SlotSet {
	if counter < r.Dense {
		return AllSlots
	}
	return SlotSet(r.Sparse[counter-r.Dense].Present(uint32(chunk * ChunkSlots)))
}

// Load reads the bits of a mask from a counter of some slots. Scattered rows are mostly
// a wait for memory, and a loop this short waits for dozens at once.
func (r *Rows) Load(slots []uint32, counter int, mask uint64, values []uint64) {
	values = values[:len(slots)]
	if counter >= r.Dense {
		for i, slot := range slots {
			values[i] = r.Stamped(slot, counter) & mask
		}
		return
	}
	words, width := r.Words[2+counter:], 2+r.Dense
	for i, slot := range slots {
		values[i] = words[int(slot)*width] & mask
	}
}

// NextFree returns the first free slot at or after from, which may be a new one.
func (r *Rows) NextFree(from uint32) uint32 {
	from = max(from, r.firstFree)
	if from >= r.Slots() {
		return from
	}
	if i := bytes.IndexByte(r.Home[from:], 0); i >= 0 {
		return from + uint32(i)
	}
	return r.Slots()
}

// Bind gives the first free slot to an id. The index must have room.
func (r *Rows) Bind(slot uint32, id item.ID, home uint8) {
	r.Home = r.Home[:max(r.Slots(), slot+1)]
	r.Home[slot] = home
	row := r.Row(slot)
	row[0], row[1] = id.Hi, id.Lo
	r.Keys++
	r.firstFree = slot + 1
	InsertCell(r.Index, id, slot)
}

// Unbind frees a slot, and leaves its counters as they are.
func (r *Rows) Unbind(slot uint32) {
	n := len(r.Index)
	hole := FirstCell(r.ID(slot).Hi, n)
	for r.Index[hole]&SlotMask != slot+1 {
		hole = NextCell(hole, n)
	}
	// Close the hole with each later entry whose probe passes through it.
	for i := NextCell(hole, n); r.Index[i] != 0; i = NextCell(i, n) {
		first := FirstCell(r.ID(r.Index[i]&SlotMask-1).Hi, n)
		if (i-first+n)%n >= (i-hole+n)%n {
			r.Index[hole], hole = r.Index[i], i
		}
	}
	r.Index[hole] = 0
	r.Home[slot] = 0
	r.Keys--
	r.firstFree = min(r.firstFree, slot)
}

func FirstCell(hi uint64, cells int) int {
	cell, _ := bits.Mul64(hi, uint64(cells))
	return int(cell)
}

func NextCell(i, cells int) int {
	if i+1 == cells {
		return 0
	}
	return i + 1
}

// tagShift picks the last bits of an id's fingerprint for its tag. Those tell it from
// its neighbours in the index, also for a reader who has only the fingerprint.
const tagShift = 64 - item.FingerprintBits

func CellTag(hi uint64) uint32 { return uint32(hi>>tagShift) << SlotBits }

func InsertCell(index []uint32, id item.ID, slot uint32) {
	i := FirstCell(id.Hi, len(index))
	for index[i] != 0 {
		i = NextCell(i, len(index))
	}
	index[i] = CellTag(id.Hi) | (slot + 1)
}

func (r *Rows) Find(id item.ID) (slot uint32, ok bool) {
	n, tag := len(r.Index), CellTag(id.Hi)
	for i := FirstCell(id.Hi, n); r.Index[i] != 0; i = NextCell(i, n) {
		if cell := r.Index[i]; cell&^SlotMask == tag && r.ID(cell&SlotMask-1) == id {
			return cell&SlotMask - 1, true
		}
	}
	return 0, false
}

// Prefetch reads what finding some ids will need, in loops that wait for many
// cache lines at once. The result is only there to keep the reads.
func (r *Rows) Prefetch(updates []Update) (ignored uint64) {
	var cells [PrefetchUpdates]uint32
	for i := range updates {
		cells[i] = r.Index[FirstCell(updates[i].ID.Hi, len(r.Index))]
	}
	for i := range updates {
		// A third of the ids are in a later cell, which is mostly in the same cache line.
		hi := updates[i].ID.Hi
		for at := FirstCell(hi, len(r.Index)); cells[i] != 0 && cells[i]&^SlotMask != CellTag(hi); cells[i] = r.Index[at] {
			at = NextCell(at, len(r.Index))
		}
	}
	for _, cell := range cells[:len(updates)] {
		ignored += r.Words[int(max(cell&SlotMask, 1)-1)*(2+r.Dense)]
	}
	return ignored
}

// PrefetchRows reads what applying some updates will need, as prefetch does.
func (r *Rows) PrefetchRows(updates []SlotUpdate) (ignored uint64) {
	for i := range updates {
		if u := &updates[i]; u.Binds {
			ignored += uint64(r.Index[FirstCell(u.ID.Hi, len(r.Index))])
		} else if u.Slot < r.Slots() {
			row := r.Row(u.Slot)
			ignored += row[0] + row[len(row)-1] + uint64(r.Home[u.Slot])
		}
	}
	return ignored
}

// PrefetchUnbinding reads the cells of some slots, and then the rows of the cells after those.
func (r *Rows) PrefetchUnbinding(slots []uint32) (ignored uint64) {
	var cells [PrefetchUpdates]int
	for i, slot := range slots {
		cells[i] = FirstCell(r.ID(min(slot, MaxSlots-1)).Hi, len(r.Index))
	}
	for _, at := range cells[:len(slots)] {
		ignored += uint64(r.Index[at])
	}
	neighbours := make([]uint32, 0, 16*PrefetchUpdates)
	for _, at := range cells[:len(slots)] {
		for ; r.Index[at] != 0; at = NextCell(at, len(r.Index)) {
			neighbours = append(neighbours, r.Index[at]&SlotMask-1)
		}
	}
	for _, slot := range neighbours {
		ignored += r.Words[int(slot)*(2+r.Dense)]
	}
	return ignored
}

const PrefetchUpdates = 64

// Within returns, in no order, the slots whose ids have start ≤ Hi ≤ start+span for one of
// at most PrefetchUpdates starts. The ranges must not overlap. It reuses the array of slots.
// Each loop only loads, so that it waits for many cache lines at once.
func (r *Rows) Within(slots []uint32, starts []uint64, span uint64) []uint32 {
	n := len(r.Index)
	var cells [PrefetchUpdates]uint32
	for k, start := range starts {
		cells[k] = r.Index[FirstCell(start, n)]
	}
	var ends [PrefetchUpdates]int
	for k, start := range starts {
		i := FirstCell(start, n)
		more := FirstCell(start+span, n) - i
		// The range's tags are those from firstTag to tags beyond it, and they wrap around.
		firstTag, tags := CellTag(start), (start+span)>>tagShift-start>>tagShift
		for seen, cell := 0, cells[k]; seen < n && (seen <= more || cell != 0); seen, cell = seen+1, r.Index[i] {
			i = NextCell(i, n)
			if cell != 0 && uint64((cell-firstTag)>>SlotBits) <= tags {
				slots = append(slots, cell&SlotMask-1)
			}
		}
		ends[k] = len(slots)
	}
	kept, k := slots[:0], 0
	var his [ReadSlots]uint64
	for first := 0; first < len(slots); first += ReadSlots {
		chunk := slots[first:min(first+ReadSlots, len(slots))]
		for i, slot := range chunk {
			his[i] = r.Words[int(slot)*(2+r.Dense)]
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

// HasRoom reports whether the index can take more keys.
func (r *Rows) HasRoom(more int) bool { return 5*(r.Keys+more) < 4*len(r.Index) }

// indexCells is the size of a new index with room for more keys.
func (r *Rows) indexCells(more int) int {
	keys := r.Keys + more
	return keys + max(keys*2/5, min(keys, 1<<21)) + 16
}

// LargerIndex builds an index with room for more keys, and changes nothing. It calls pace between chunks.
func (r *Rows) LargerIndex(more int, pace func()) []uint32 {
	index := offheap.Make[uint32](r.indexCells(more))
	offheap.UseHugePages(index)
	clear(index) // a page that is read first would take two faults
	var cells [PrefetchUpdates]uint32
	for first := uint32(0); first < r.Slots(); first += PrefetchUpdates {
		homes := r.Home[first:min(first+PrefetchUpdates, r.Slots())]
		for i := range homes {
			cells[i] = index[FirstCell(r.ID(first+uint32(i)).Hi, len(index))]
		}
		for i, home := range homes {
			if slot := first + uint32(i); home != 0 {
				InsertCell(index, r.ID(slot), slot)
			}
		}
		if first%ChunkSlots == 0 {
			pace()
		}
	}
	runtime.KeepAlive(&cells)
	return index
}

// RebuildIndex replaces the index by a larger one, and never holds both.
func (r *Rows) RebuildIndex(more int) {
	offheap.Release(&r.Index)
	r.Index = r.LargerIndex(more, func() {})
}

// Search returns how many of some slots, in id order, have ids before one. Ids
// are uniform, so interpolating takes a third as many cache misses as halving.
func (r *Rows) Search(slots []uint32, id item.ID) int {
	lo, hi := 0, len(slots)
	first, last := 0.0, float64(math.MaxUint64)
	if hi > 0 {
		first = float64(min(r.ID(slots[0]).Hi, id.Hi))
	}
	for lo < hi {
		i := min(lo+int((float64(id.Hi)-first)/(last-first+1)*float64(hi-lo)), hi-1)
		if other := r.ID(slots[i]); other.Compare(id) < 0 {
			lo, first = i+1, float64(other.Hi)
		} else {
			hi, last = i, float64(other.Hi)
		}
	}
	return lo
}

// ReadSlots is how many scattered rows are read under one hold of the lock.
const ReadSlots = 256
