package sim

import (
	"errors"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"
	"strings"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A simulated branch has no store. Its traffic is a pure function of a batch's
// number, so a snapshot is only that number: to read one, the branch adds batches
// to its counts or takes them back until they stand there.

const counters = len(workload.CounterNames)

// directories numbers the prefixes that can be asked about, in sorted order from "".
// So those under one prefix have consecutive numbers.
type directories struct {
	names   []string
	numbers map[string]uint16
	// parent is the nearest directory above, and end follows the last one below.
	parent, end []uint16
}

func newDirectories(prefixes []string) (*directories, error) {
	names := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(prefixes), ""))))
	if len(names) > math.MaxUint16 {
		return nil, errors.New("the traffic has too many directories to simulate")
	}
	d := &directories{names: names, numbers: map[string]uint16{}, parent: make([]uint16, len(names)), end: make([]uint16, len(names))}
	for i, name := range names {
		d.numbers[name] = uint16(i)
		above := uint16(max(i-1, 0))
		for !strings.HasPrefix(name, names[above]) {
			above = d.parent[above]
		}
		d.parent[i] = above
		for dir := range d.upwards(uint16(i)) {
			d.end[dir] = uint16(i + 1)
		}
	}
	return d, nil
}

// upwards yields a directory and those above it.
func (d *directories) upwards(dir uint16) iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for ; yield(dir) && dir != 0; dir = d.parent[dir] {
		}
	}
}

// of returns the longest prefix that a key has. Those of real counts need not end in a slash.
func (d *directories) of(key []byte) uint16 {
	// The last name that is not after the key is that prefix, or is under it.
	name := string(key)
	dir := uint16(sort.Search(len(d.names), func(i int) bool { return d.names[i] > name }) - 1)
	for !strings.HasPrefix(name, d.names[dir]) {
		dir = d.parent[dir]
	}
	return dir
}

// An index gives each item on a branch's shelves a slot, in order of id.
type index struct {
	*directories
	workload *workload.Workload
	branch   int
	// These are by slot. A place counts through the shelves.
	ids    []item.ID
	dirs   []uint16
	places []uint32
	// slots is by place.
	slots []uint32
	// starts has the first slot for each value of an id's first bits, which are Hi >> shift.
	starts []uint32
	shift  int
}

func newIndex(w *workload.Workload, branch int, secret item.Secret, d *directories) *index {
	n := 0
	for _, shelf := range w.Branches[branch].Shelves {
		n += shelf.Len
	}
	width := max(1, bits.Len(uint(n))-3)
	x := &index{
		directories: d, workload: w, branch: branch, starts: make([]uint32, 1<<width+1), shift: 64 - width,
		ids: make([]item.ID, n), dirs: make([]uint16, n), places: make([]uint32, n), slots: make([]uint32, n),
	}
	ids, dirs := make([]item.ID, n), make([]uint16, n)
	var key []byte
	for place := range ids {
		key = w.AppendKey(key[:0], x.itemAt(uint32(place)))
		ids[place], dirs[place] = secret.ID(key), d.of(key)
		x.starts[ids[place].Hi>>x.shift+1]++
	}
	for i := range 1 << width {
		x.starts[i+1] += x.starts[i]
	}
	// Ids are uniform, so sorting by their first bits leaves only a few to sort by insertion.
	next := slices.Clone(x.starts)
	for place, id := range ids {
		bucket := id.Hi >> x.shift
		slot := next[bucket]
		for next[bucket]++; slot > x.starts[bucket] && id.Compare(x.ids[slot-1]) < 0; slot-- {
			x.ids[slot], x.places[slot] = x.ids[slot-1], x.places[slot-1]
		}
		x.ids[slot], x.places[slot] = id, uint32(place)
	}
	for slot, place := range x.places {
		x.slots[place], x.dirs[slot] = uint32(slot), dirs[place]
	}
	return x
}

func (x *index) itemAt(place uint32) workload.Item {
	shelves, rank := x.workload.Branches[x.branch].Shelves, int(place)
	for ; rank >= shelves[0].Len; shelves = shelves[1:] {
		rank -= shelves[0].Len
	}
	return workload.NewItem(shelves[0].Catalogue, rank)
}

func (x *index) slotOf(it workload.Item) uint32 {
	shelves, place := x.workload.Branches[x.branch].Shelves, it.Rank()
	for ; shelves[0].Catalogue != it.Catalogue(); shelves = shelves[1:] {
		place += shelves[0].Len
	}
	return x.slots[place]
}

// search returns the first slot whose id is not below the given one.
func (x *index) search(id item.ID) int {
	slot := int(x.starts[id.Hi>>x.shift])
	for slot < len(x.ids) && x.ids[slot].Compare(id) < 0 {
		slot++
	}
	return slot
}

// counts are the sums of a branch's batches since+1 to seq.
type counts struct {
	*index
	since, seq uint64
	values     [counters][]uint64
	// tables has, by directory, those that have been read. They are kept up to date.
	tables []*[counters]table
	rows   []workload.Update
}

func newCounts(x *index, since uint64) *counts {
	c := &counts{index: x, since: since, seq: since, tables: make([]*[counters]table, len(x.parent))}
	for i := range c.values {
		c.values[i] = make([]uint64, len(x.ids))
	}
	return c
}

// seek makes the counts those of the snapshot that ends at seq.
func (c *counts) seek(seq uint64) {
	for ; c.seq < seq; c.seq++ {
		c.apply(c.seq+1, 1)
	}
	for ; c.seq > seq; c.seq-- {
		c.apply(c.seq, math.MaxUint64) // -1, modulo 2^64
	}
	if cap(c.rows) > 1<<12 {
		c.rows = nil
	}
}

func (c *counts) apply(batch, sign uint64) {
	c.rows = c.workload.AppendBatch(c.rows[:0], c.branch, batch)
	// As in Above, the loads that miss the cache have loops of their own.
	var changes [128]struct {
		slot uint32
		dir  uint16
		old  [counters]uint64
	}
	for rows := range slices.Chunk(c.rows, len(changes)) {
		for i, u := range rows {
			changes[i].slot = c.slotOf(u.Item)
		}
		for i, u := range rows {
			change := &changes[i]
			change.dir = c.dirs[change.slot]
			for counter, values := range c.values {
				change.old[counter] = values[change.slot]
				values[change.slot] += sign * u.Values[counter]
			}
		}
		for i, u := range rows {
			for dir := range c.upwards(changes[i].dir) {
				tables := c.tables[dir]
				for counter := 0; tables != nil && counter < counters; counter++ {
					if t, old := &tables[counter], changes[i].old[counter]; t.counts != nil {
						t.change(changes[i].slot, old, old+sign*u.Values[counter])
					}
				}
			}
		}
	}
}

// table returns a counter of the keys in a directory. It follows the counts when they seek.
func (c *counts) table(dir uint16, counter int) *table {
	if c.tables[dir] == nil {
		c.tables[dir] = new([counters]table)
	}
	t := &c.tables[dir][counter]
	if t.counts == nil {
		*t = table{counts: c, values: c.values[counter], first: dir, width: c.end[dir] - dir}
		for slot := range t.values {
			if t.selects(slot) {
				t.change(uint32(slot), 0, t.values[slot])
			}
		}
	}
	return t
}

// A table is a report.Table.
type table struct {
	counts *counts
	values []uint64
	// It has the keys of so many directories from first.
	first, width uint16
	total        uint64
	histogram    item.Histogram
	// heads is in order of use, the most recent last.
	heads []*head
}

// A head has at least every slot whose value is above its floor. The first sorted of them rise.
type head struct {
	floor  uint64
	slots  []uint32
	sorted int
}

const mostHeads = 6

func (t *table) selects(slot int) bool { return t.counts.dirs[slot]-t.first < t.width }

func (t *table) change(slot uint32, old, value uint64) {
	t.total += value - old
	t.histogram[item.LevelOf(old)]--
	t.histogram[item.LevelOf(value)]++
	t.histogram[0] = 0
	for _, h := range t.heads {
		if old <= h.floor && h.floor < value {
			h.slots = append(h.slots, slot)
		}
	}
}

// head returns, in order, some slots that include all whose values are above threshold.
func (t *table) head(threshold uint64) []uint32 {
	floor := ((item.LevelOf(min(threshold+1, item.MaxValue)) - 1) &^ 1).Ceiling()
	var nearest *head
	for _, h := range t.heads {
		if h.floor <= floor && (nearest == nil || h.floor > nearest.floor) {
			nearest = h
		}
	}
	h := nearest
	if nearest == nil || nearest.floor < floor {
		h = &head{floor: floor}
		consider := func(slot uint32) {
			if t.selects(int(slot)) && t.values[slot] > floor {
				h.slots = append(h.slots, slot)
			}
		}
		if nearest == nil {
			for slot := range t.values {
				consider(uint32(slot))
			}
		} else {
			for _, slot := range nearest.inOrder() {
				consider(slot)
			}
		}
		h.sorted = len(h.slots)
	}
	t.heads = append(slices.DeleteFunc(t.heads, func(other *head) bool { return other == h }), h)
	t.heads = slices.Delete(t.heads, 0, max(0, len(t.heads)-mostHeads))
	return h.inOrder()
}

func (h *head) inOrder() []uint32 {
	if h.sorted == len(h.slots) {
		return h.slots
	}
	added := slices.Sorted(slices.Values(h.slots[h.sorted:]))
	for old, to := h.sorted-1, len(h.slots)-1; len(added) > 0; to-- {
		if last := len(added) - 1; old < 0 || h.slots[old] < added[last] {
			h.slots[to], added = added[last], added[:last]
		} else {
			h.slots[to], old = h.slots[old], old-1
		}
	}
	h.slots = slices.Compact(h.slots)
	h.sorted = len(h.slots)
	return h.slots
}

func (t *table) Total() float64             { return float64(t.total) }
func (t *table) Histogram() *item.Histogram { return &t.histogram }

func (t *table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		// Nearly every slot misses the cache. A loop that only loads lets the misses overlap.
		var ids [128]item.ID
		var values [len(ids)]uint64
		for slots := range slices.Chunk(t.head(threshold), len(ids)) {
			for i, slot := range slots {
				ids[i], values[i] = t.counts.ids[slot], t.values[slot]
			}
			for i, value := range values[:len(slots)] {
				if value > threshold && !yield(ids[i], value) {
					return
				}
			}
		}
	}
}

func (t *table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		ids := t.counts.ids
		for _, fp := range fps {
			for slot := t.counts.search(item.ID{Hi: uint64(fp) << (64 - bits)}); slot < len(ids) && ids[slot].Fingerprint(bits) == fp; slot++ {
				if t.selects(slot) && t.values[slot] > 0 && !yield(ids[slot], t.values[slot]) {
					return
				}
			}
		}
	}
}

func (t *table) find(id item.ID) (slot int, ok bool) {
	slot = t.counts.search(id)
	return slot, slot < len(t.values) && t.counts.ids[slot] == id && t.selects(slot)
}

func (t *table) Value(id item.ID) uint64 {
	if slot, ok := t.find(id); ok {
		return t.values[slot]
	}
	return 0
}

func (t *table) Key(id item.ID) (string, bool) {
	slot, ok := t.find(id)
	if !ok {
		return "", false
	}
	return string(t.counts.workload.AppendKey(nil, t.counts.itemAt(t.counts.places[slot]))), true
}
