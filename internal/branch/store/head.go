package store

import (
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	// A tally's deep head has about one item in deepOneIn, and at least one for each scannedPerSlot slots of the
	// store, whatever was asked. So the question's list, its next round and the next question need no further scan.
	deepOneIn, scannedPerSlot = 64, 2500
	// A scan also makes shorter heads, each with one in headRatio of the slots of the one before, down to leastDepth.
	headRatio, leastDepth = 4, 256
	// shortHeads is how many other heads a tally keeps, for the thresholds that are in use.
	shortHeads = 4
)

// A tallyHead lists the slots whose values are above a floor, at its tally's position. Values only rise, so it
// has all that are above the floor at any earlier snapshot, and a change concerns it only by passing the floor.
type tallyHead struct {
	floor uint64
	// slots is in id order. It is replaced, never changed, so a reader may keep it.
	slots []uint32
	// risen holds the slots that have yet to be put among those, in no order.
	risen []uint32
	// depth is how many slots the head was meant for.
	depth int
}

func (h *tallyHead) outgrown() bool { return len(h.slots)+len(h.risen) > 2*h.depth }

// deepSlots returns how many items the deep head should have.
func (t *tally) deepSlots(p *Snapshot) int { return p.deepSlots(t.summary.levels.Above(0), t.listed) }

func (p *Snapshot) deepSlots(items, listed int) int {
	return min(max(items/deepOneIn, 2*listed, int(p.slots)/scannedPerSlot, leastDepth), p.store.opts.limits.headSlots)
}

// candidates returns in id order the slots whose values may be above threshold at a snapshot, and
// not many more. Levels is the snapshot's histogram. It returns ok = false if they are too many to list.
func (t *tally) candidates(p *Snapshot, levels *item.Histogram, threshold uint64) (slots []uint32, ok bool, err error) {
	level := item.LevelOf(min(threshold, item.MaxValue))
	if level.Ceiling() > threshold {
		level--
	}
	needed := levels.Above(level)
	if needed > p.store.opts.limits.headSlots {
		return nil, false, nil
	}
	t.mu.Lock()
	defer t.unlock()
	t.listed = needed
	if err := t.advance(p); err != nil {
		return nil, false, err
	}
	h := t.headFor(threshold)
	if h == nil {
		if err := t.scan(p); err != nil {
			return nil, false, err
		}
		h = t.heads[0]
	}
	if err := h.merge(p); err != nil {
		return nil, false, err
	}
	if len(h.slots) <= 2*needed+256 || t.position != t.positionOf(p) {
		return h.slots, true, nil
	}
	// The short head has some more, for a threshold that is a little lower next time.
	h, err = t.shorten(p, h, needed+needed/3+64)
	if err != nil {
		return nil, false, err
	}
	t.heads = append(t.heads, h)
	t.heads = slices.Delete(t.heads, 1, max(1, len(t.heads)-shortHeads))
	return h.slots, true, nil
}

// headFor returns the shortest head that serves a threshold, or nil.
func (t *tally) headFor(threshold uint64) (best *tallyHead) {
	for _, h := range t.heads {
		if h.floor <= threshold && (best == nil || h.floor > best.floor) {
			best = h
		}
	}
	return best
}

// trimHeads drops the short heads that values have outgrown, and raises the floor of the
// deep one. Values in a young window soon outgrow any floor. The tally's position is p's.
func (t *tally) trimHeads(p *Snapshot) error {
	deep := t.heads[0]
	t.heads = slices.DeleteFunc(t.heads, func(h *tallyHead) bool { return h != deep && h.outgrown() })
	if !deep.outgrown() {
		return nil
	}
	err := deep.merge(p)
	if err == nil {
		deep, err = t.shorten(p, deep, t.deepSlots(p))
	}
	if err == nil {
		t.heads[0] = deep
	}
	return err
}

// shorten makes a head of at most so many slots from one that has been merged. The tally's position is p's.
func (t *tally) shorten(p *Snapshot, long *tallyHead, depth int) (*tallyHead, error) {
	h := &tallyHead{floor: max(long.floor, t.summary.levels.Leaving(depth, 0).Ceiling()), depth: depth}
	table := &Table{snapshot: p, tally: t}
	if !p.isWorthRemembering(len(long.slots)) {
		table.Pace(longRead + 1) // no question needs most of these slots
	}
	table.eachValue(long.slots, func(slot uint32, _ item.ID, value uint64) bool {
		if value > h.floor {
			h.slots = append(h.slots, slot)
		}
		return true
	})
	return h, table.Err()
}

// merge puts the risen slots among the rest.
func (h *tallyHead) merge(p *Snapshot) error {
	if len(h.risen) == 0 {
		return nil
	}
	risen, err := p.inIDOrder(h.risen)
	if err != nil {
		return err
	}
	r, old, merged := p.store.rows, h.slots, make([]uint32, 0, len(h.slots)+len(risen))
	err = p.inChunks(risen, func(chunk []uint32) {
		for _, slot := range chunk {
			i := r.Search(old, r.ID(slot))
			merged, old = append(append(merged, old[:i]...), slot), old[i:]
		}
	})
	if err == nil {
		h.slots, h.risen = append(merged, old...), nil
	}
	return err
}

// inChunks passes on some slots a few at a time, with the rows locked for reading.
func (p *Snapshot) inChunks(slots []uint32, f func([]uint32)) error {
	for chunk := range slices.Chunk(slots, rows.ReadSlots) {
		if len(slots) > longRead {
			p.paceLong()
		}
		if err := p.read(func() { f(chunk) }); err != nil {
			return err
		}
	}
	return nil
}

// inIDOrder returns some slots in id order. Ids are uniform, so dealing
// them into as many buckets as there are slots nearly sorts them.
func (p *Snapshot) inIDOrder(slots []uint32) ([]uint32, error) {
	r := p.store.rows
	keys := make([]uint64, 0, len(slots)) // each slot, under the first bits of its id
	err := p.inChunks(slots, func(chunk []uint32) {
		for _, slot := range chunk {
			keys = append(keys, r.ID(slot).Hi&^rows.SlotMask|uint64(slot))
		}
	})
	if err != nil {
		return nil, err
	}
	shift := 64 - bits.Len(uint(len(keys)))
	starts := make([]uint32, 1<<(64-shift)+1)
	for _, k := range keys {
		starts[k>>shift+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	pace := func() {
		if len(keys) > rows.ChunkSlots {
			p.paceLong()
		}
	}
	sorted := make([]uint64, len(keys))
	for chunk := range slices.Chunk(keys, rows.ChunkSlots) {
		pace()
		for _, k := range chunk {
			sorted[starts[k>>shift]] = k
			starts[k>>shift]++
		}
	}
	before := func(a, b uint64) bool {
		if (a^b)>>rows.SlotBits != 0 {
			return a < b
		}
		return r.ID(uint32(a&rows.SlotMask)).Compare(r.ID(uint32(b&rows.SlotMask))) < 0
	}
	for first := 0; first < len(sorted); first += rows.ChunkSlots {
		pace()
		err := p.read(func() {
			for i := first; i < min(first+rows.ChunkSlots, len(sorted)); i++ {
				for j := i; j > 0 && before(sorted[j], sorted[j-1]); j-- {
					sorted[j], sorted[j-1] = sorted[j-1], sorted[j]
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	slots = make([]uint32, len(keys))
	for i, k := range sorted {
		slots[i] = uint32(k & rows.SlotMask)
	}
	return slots, nil
}
