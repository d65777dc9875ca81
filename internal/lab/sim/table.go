package sim

import (
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// A table is a report.Table, but for its groups, which type grouped adds.
//
// Making one takes a pass over its directories, which also sets its largest items aside
// as a reserve. Nearly all reads stay within that, so the rest never need an id.
type table struct {
	keys item.Selection
	// Its keys are in so many directories from first. If sieve is not nil, they must pass that too.
	first, width uint16
	sieve        *sieve
	// groups is by a group's number in the sieve.
	groups  []group
	counter int
	counts  *counts
	// seq is the snapshot that the table stands at, and read when it was last read.
	seq      uint64
	read     time.Time
	total    uint64
	wholeIDs bool
	// keysRead counts the calls of Key.
	keysRead int
	// reserve has no sorted items. heads is in order of use, the most recent last.
	reserve   tallyHead
	heads     []*tallyHead
	histogram item.Histogram
}

// A tallyHead has at least every slot whose value is above its floor, which is the ceiling of a level. It may have one twice.
type tallyHead struct {
	floor uint64
	// sorted is in order of id, and added has the rest.
	sorted []named
	added  []slot
}

// A named is a slot with its id, in 20 bytes.
type named struct {
	words [4]uint32
	slot  slot
}

func (n *named) id() item.ID {
	return item.ID{Hi: uint64(n.words[0])<<32 | uint64(n.words[1]), Lo: uint64(n.words[2])<<32 | uint64(n.words[3])}
}

func (c *counts) name(s slot) named {
	id := c.id(s)
	return named{[4]uint32{uint32(id.Hi >> 32), uint32(id.Hi), uint32(id.Lo >> 32), uint32(id.Lo)}, s}
}

func byID(a, b named) int { return a.id().Compare(b.id()) }

const (
	mostHeads = 4
	// chunk is how many items a loop takes whose loads miss the processor's cache, so that the misses overlap.
	chunk = 128
)

// newTable returns a table that has yet to be filled.
func newTable(c *counts, keys item.Selection, counter int) *table {
	dir := c.numbers[keys.Prefix]
	return &table{counts: c, keys: keys, counter: counter, first: dir, width: c.end[dir] - dir, seq: c.seq, sieve: c.sieveOf(keys)}
}

func (t *table) selects(dir uint16) bool { return dir-t.first < t.width }

// follow takes the table through the journal to a snapshot.
func (t *table) follow(seq uint64) {
	c := t.counts
	mine := func(batch uint64) []change {
		all := c.journal[batch-1-c.first]
		all = all[sort.Search(len(all), func(i int) bool { return all[i].dir >= t.first }):]
		return all[:sort.Search(len(all), func(i int) bool { return !t.selects(all[i].dir) })]
	}
	for ; t.seq < seq; t.seq++ {
		for _, ch := range mine(t.seq + 1) {
			t.change(ch.slot, ch.old, ch.new)
		}
	}
	for ; t.seq > seq; t.seq-- {
		for _, ch := range slices.Backward(mine(t.seq)) {
			t.change(ch.slot, ch.new, ch.old)
		}
	}
}

func (t *table) change(s slot, from, to cell) {
	it := t.counts.item(s)
	old, value := t.counts.valueOf(it, from, t.counter), t.counts.valueOf(it, to, t.counter)
	if t.sieve != nil && !t.sift(s, old, value) || !t.move(old, value) {
		return // every floor is the ceiling of a level
	}
	t.reserve.note(s, old, value)
	for _, h := range t.heads {
		h.note(s, old, value)
	}
}

func (h *tallyHead) note(s slot, old, value uint64) {
	if old > h.floor || value <= h.floor {
		return
	}
	// Going to and fro adds the same slots again and again.
	if len(h.added) == cap(h.added) {
		slices.Sort(h.added)
		h.added = slices.Compact(h.added)
		h.added = slices.Grow(h.added, len(h.added)/2)
	}
	h.added = append(h.added, s)
}

// move accounts for a change in one item's value, and reports whether its level has changed.
func (t *table) move(old, value uint64) bool {
	was, is := item.LevelOf(old), item.LevelOf(value)
	t.total += value - old
	if was == is {
		return false
	}
	t.histogram[was]--
	t.histogram[is]++
	t.histogram[0] = 0
	return true
}

// head returns, in order of id, some slots that include all whose values are above threshold.
func (t *table) head(threshold uint64) []named {
	c, level := t.counts, item.LevelOf(min(threshold+1, item.MaxValue))-1
	floor, needed := level.Ceiling(), t.histogram.Above(level)
	var h *tallyHead
	for _, other := range t.heads {
		if other.floor <= floor && (h == nil || other.floor > h.floor) {
			h = other
		}
	}
	switch above := func(s slot) bool { return c.value(s, t.counter) > floor }; {
	case h != nil && len(h.sorted) > 2*needed+chunk && h.floor < floor:
		h = &tallyHead{floor: floor, sorted: slices.Clone(slices.DeleteFunc(slices.Clone(h.inOrder(c)), func(n named) bool { return !above(n.slot) }))}
	case h == nil && t.reserve.floor <= floor:
		h = &tallyHead{floor: floor, added: slices.DeleteFunc(slices.Clone(t.reserve.added), func(s slot) bool { return !above(s) })}
	case h == nil:
		h = &tallyHead{floor: floor, added: make([]slot, 0, needed)}
		t.scan(func(b *bundle) {
			for i, value := range b.valuesOf(c, t.counter) {
				if value > floor && t.alone(b.slots[i]) {
					h.added = append(h.added, b.slots[i])
				}
			}
		})
	}
	t.heads = append(slices.DeleteFunc(t.heads, func(other *tallyHead) bool { return other == h }), h)
	t.heads = slices.Delete(t.heads, 0, max(0, len(t.heads)-mostHeads))
	return h.inOrder(c)
}

func (h *tallyHead) inOrder(c *counts) []named {
	if len(h.added) == 0 {
		return h.sorted
	}
	// Tops put the slots nearly in order of id, and numbers sort faster than ids do.
	order := make([]uint64, len(h.added))
	for i, s := range h.added {
		order[i] = uint64(c.shelves[s.shelf()].tops[s.rank()])<<32 | uint64(s)
	}
	slices.Sort(order)
	added := make([]named, 0, len(order))
	for _, o := range slices.Compact(order) {
		n := c.name(slot(o))
		if _, has := slices.BinarySearchFunc(h.sorted, n, byID); has {
			continue
		}
		added = append(added, n)
		for i := len(added) - 1; i > 0 && byID(added[i], added[i-1]) < 0; i-- {
			added[i], added[i-1] = added[i-1], added[i]
		}
	}
	end := len(h.sorted)
	h.added = nil
	if end == 0 {
		h.sorted = added
		return added
	}
	h.sorted = append(h.sorted, added...)
	for i, n := range slices.Backward(added) {
		at, _ := slices.BinarySearchFunc(h.sorted[:end], n, byID)
		copy(h.sorted[at+i+1:], h.sorted[at:end])
		h.sorted[at+i], end = n, at
	}
	return h.sorted
}

func (t *table) Total() float64             { return float64(t.total) }
func (t *table) Histogram() *item.Histogram { return &t.histogram }

func (t *table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	if t.isDeep(threshold) {
		return t.walk(threshold)
	}
	return func(yield func(item.ID, uint64) bool) {
		var cells [chunk]cell
		c := t.counts
		for some := range slices.Chunk(t.head(threshold), chunk) {
			for i := range some {
				cells[i] = *c.cell(some[i].slot)
			}
			for i := range some {
				if value := c.valueOf(c.item(some[i].slot), cells[i], t.counter); value > threshold && !yield(some[i].id(), value) {
					return
				}
			}
		}
	}
}

// holds reports whether a slot is one of the table's items.
func (t *table) holds(s slot) bool {
	return t.selects(t.counts.shelves[s.shelf()].dirs[s.rank()]) && t.alone(s)
}

func (t *table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		c := t.counts
		var found []named
		for _, fp := range fps {
			first, before := uint32(uint64(fp)<<32>>bits), len(found)
			for i := range c.shelves {
				for rank := range c.shelves[i].between(first, first|math.MaxUint32>>bits) {
					if s := slotAt(i, rank); rank < len(c.shelves[i].cells) && t.holds(s) && *c.cell(s) != 0 {
						found = append(found, c.name(s))
					}
				}
			}
			slices.SortFunc(found[before:], byID)
		}
		for i := range found {
			if value := c.value(found[i].slot, t.counter); value > 0 && !yield(found[i].id(), value) {
				return
			}
		}
	}
}

func (t *table) Value(id item.ID) uint64 {
	if s, ok := t.counts.find(id); ok && t.holds(s) {
		return t.counts.value(s, t.counter)
	}
	return 0
}

func (t *table) Key(id item.ID) (string, bool) {
	t.keysRead++
	s, ok := t.counts.find(id)
	if !ok || !t.holds(s) {
		return "", false
	}
	return t.counts.key(s), true
}

// ByDirectory gives only the first 32 bits of an id, which is more than a fingerprint, unless wholeIDs is set.
// It makes an item's key only if one of dirs lies within the item's own directory.
func (t *table) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	c := t.counts
	places := make([]int, len(c.names))
	for i, name := range c.names {
		places[i] = dirs.Of(name)
	}
	for _, name := range dirs {
		if _, known := c.numbers[name]; !known {
			places[c.of([]byte(name))] = -1
		}
	}
	t.scan(func(b *bundle) {
		values := b.valuesOf(c, t.counter)
		for i, s := range b.slots {
			if values[i] == 0 || !t.alone(s) {
				continue
			}
			shelf := &c.shelves[s.shelf()]
			dir, id := places[shelf.dirs[s.rank()]], item.ID{Hi: uint64(shelf.tops[s.rank()]) << 32}
			if dir < 0 {
				dir = dirs.Of(c.key(s))
			}
			if t.wholeIDs {
				id = c.id(s)
			}
			each(dir, id, values[i])
		}
	})
	return nil
}
