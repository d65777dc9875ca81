package sim

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A simulated branch has no store. Its traffic is a pure function of a batch's
// number, so a snapshot is only that number: to read one, the branch adds batches
// to its counts or takes them back until they stand there.
//
// No branch is still in the processor's cache when its turn comes again. So the
// counts are small, and loads that will miss have loops of their own, in which the misses overlap.

const (
	counters = len(workload.CounterNames)
	// chunk is how many items such a loop takes.
	chunk = 128
	// tableLife is how long a table is kept up to date after it was last read.
	tableLife = 10 * time.Minute
)

// A slot is an item of one branch: the place of its shelf, and its rank there.
type slot uint32

const rankBits = 29

func slotAt(shelf, rank int) slot { return slot(shelf<<rankBits | rank) }
func (s slot) shelf() int         { return int(s >> rankBits) }
func (s slot) rank() int          { return int(s & (1<<rankBits - 1)) }

// A shelf has a branch's values for the first ranks of a catalogue.
type shelf struct {
	*index
	values [][counters]uint32
}

// wide stands for a value that needs more than 32 bits.
const wide = math.MaxUint32

// counts are the sums of a branch's batches since+1 to seq.
type counts struct {
	*library
	branch     int
	since, seq uint64
	shelves    []shelf
	wide       [counters]map[slot]uint64
	// tables has those that have been read, which are kept up to date.
	tables []*table
	rows   []workload.Update
	text   []byte
}

func (l *library) newCounts(branch int, since uint64) *counts {
	c := &counts{library: l, branch: branch, since: since, seq: since}
	for _, s := range l.workload.Branches[branch].Shelves {
		c.shelves = append(c.shelves, shelf{l.indexes[s.Pool](), make([][counters]uint32, s.Len)})
	}
	for i := range c.wide {
		c.wide[i] = map[slot]uint64{}
	}
	return c
}

func (c *counts) id(s slot) item.ID { return c.shelves[s.shelf()].ids[s.rank()] }

func (c *counts) key(s slot) string {
	return string(c.workload.AppendKey(nil, workload.NewItem(c.shelves[s.shelf()].catalogue, s.rank())))
}

func (c *counts) value(s slot, counter int) uint64 {
	return c.widen(s, counter, c.shelves[s.shelf()].values[s.rank()][counter])
}

func (c *counts) widen(s slot, counter int, stored uint32) uint64 {
	if stored == wide {
		return c.wide[counter][s]
	}
	return uint64(stored)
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
	var changes [chunk]struct {
		slot slot
		dir  uint16
		old  [counters]uint32
	}
	for rows := range slices.Chunk(c.rows, chunk) {
		for i, u := range rows {
			at := 0
			for c.shelves[at].catalogue != u.Item.Pool() {
				at++
			}
			s, rank := &c.shelves[at], u.Item.Rank()
			changes[i].slot, changes[i].dir, changes[i].old = slotAt(at, rank), s.dirs[rank], s.values[rank]
		}
		for i, u := range rows {
			// An item may have several rows, so what was loaded above may be out of date.
			s, dir := changes[i].slot, changes[i].dir
			stored := &c.shelves[s.shelf()].values[s.rank()]
			var old, now [counters]uint64
			for counter := range counters {
				old[counter] = c.widen(s, counter, stored[counter])
				now[counter] = old[counter] + sign*u.Values[counter]
				stored[counter] = uint32(min(now[counter], wide))
				if stored[counter] == wide {
					c.wide[counter][s] = now[counter]
				}
			}
			for _, t := range c.tables {
				if t.selects(dir) {
					t.change(s, old[t.counter], now[t.counter])
				}
			}
		}
	}
}

// keysOf returns the part of a selection that is about keys.
func keysOf(s item.Selection) item.Selection {
	return item.Selection{Prefix: s.Prefix, Filter: s.Filter, Depth: s.Depth}
}

// table returns a counter of a selection's keys, for a read at the given time. It follows the counts when they seek.
func (c *counts) table(now time.Time, selection item.Selection, counter int) *table {
	keys := keysOf(selection)
	i := slices.IndexFunc(c.tables, func(t *table) bool { return t.counter == counter && t.keys == keys })
	if i < 0 {
		dir := c.numbers[keys.Prefix]
		t := &table{counts: c, keys: keys, counter: counter, first: dir, width: c.end[dir] - dir}
		if keys != (item.Selection{Prefix: keys.Prefix}) {
			t.matcher = keys.Matcher()
		}
		t.scanDirectories(0, func(s slot, value uint64) { t.change(s, 0, value) })
		i, c.tables = len(c.tables), append(c.tables, t)
	}
	t := c.tables[i]
	t.read = now
	c.tables = slices.DeleteFunc(c.tables, func(t *table) bool { return now.Sub(t.read) > tableLife })
	return t
}

// A table is a report.Table, but for its groups, which type grouped adds.
type table struct {
	keys item.Selection
	// Its keys are in so many directories from first. If matcher is not nil, they must pass that too.
	first, width uint16
	matcher      *item.Matcher
	// groups is in order of their text.
	groups  []group
	counter int
	counts  *counts
	read    time.Time
	total   uint64
	// keysRead counts the calls of Key.
	keysRead int
	// heads is in order of use, the most recent last.
	heads     []*head
	histogram item.Histogram
}

// A head has at least every slot whose value is above its floor. The first sorted of them are in order of id.
type head struct {
	floor  uint64
	slots  []slot
	sorted int
}

const mostHeads = 6

func (t *table) selects(dir uint16) bool { return dir-t.first < t.width }

// scan calls f with each of the table's items whose value is above floor.
func (t *table) scan(floor uint64, f func(slot, uint64)) {
	t.scanDirectories(floor, func(s slot, value uint64) {
		if alone, _ := t.match(s); alone {
			f(s, value)
		}
	})
}

// scanDirectories is scan without the matcher.
func (t *table) scanDirectories(floor uint64, f func(slot, uint64)) {
	for i, s := range t.counts.shelves {
		for rank, dir := range s.dirs[:len(s.values)] {
			if !t.selects(dir) {
				continue
			}
			if value := t.counts.widen(slotAt(i, rank), t.counter, s.values[rank][t.counter]); value > floor {
				f(slotAt(i, rank), value)
			}
		}
	}
}

func (t *table) change(s slot, old, value uint64) {
	alone, text := t.match(s)
	if text != nil {
		g := t.group(text)
		t.move(g.value, g.value+value-old)
		g.value += value - old
	}
	if !alone || !t.move(old, value) {
		return // every floor is the ceiling of a level
	}
	for _, h := range t.heads {
		if old <= h.floor && h.floor < value {
			h.slots = append(h.slots, s)
		}
	}
}

// move accounts for a change in one item's value, and reports whether its level has changed.
func (t *table) move(old, value uint64) bool {
	was, is := item.LevelOf(old), item.LevelOf(value)
	t.total += value - old
	t.histogram[was]--
	t.histogram[is]++
	t.histogram[0] = 0
	return was != is
}

// head returns, in order of id, some slots that include all whose values are above threshold.
func (t *table) head(threshold uint64) []slot {
	floor := (item.LevelOf(min(threshold+1, item.MaxValue)) - 1).Ceiling()
	var nearest *head
	for _, h := range t.heads {
		if h.floor <= floor && (nearest == nil || h.floor > nearest.floor) {
			nearest = h
		}
	}
	h := nearest
	if nearest == nil || nearest.floor < floor {
		h = &head{floor: floor, slots: make([]slot, 0, t.histogram.Above(item.LevelOf(floor)))}
		if nearest == nil {
			t.scan(floor, func(s slot, _ uint64) { h.slots = append(h.slots, s) })
		} else {
			for _, s := range nearest.inOrder(t.counts) {
				if t.counts.value(s, t.counter) > floor {
					h.slots = append(h.slots, s)
				}
			}
			h.sorted = len(h.slots)
		}
	}
	t.heads = append(slices.DeleteFunc(t.heads, func(other *head) bool { return other == h }), h)
	t.heads = slices.Delete(t.heads, 0, max(0, len(t.heads)-mostHeads))
	return h.inOrder(t.counts)
}

func (h *head) inOrder(c *counts) []slot {
	if h.sorted == len(h.slots) {
		return h.slots
	}
	added := slices.Clone(h.slots[h.sorted:])
	ids := make([]item.ID, len(added))
	for i, s := range added {
		ids[i] = c.id(s)
	}
	order, _, _ := orderOf(ids)
	end, to := h.sorted, len(h.slots)
	for _, i := range slices.Backward(order) {
		at, _ := slices.BinarySearchFunc(h.slots[:end], ids[i], func(s slot, id item.ID) int { return c.id(s).Compare(id) })
		to -= 1 + copy(h.slots[to-(end-at):], h.slots[at:end])
		h.slots[to], end = added[i], at
	}
	h.slots = slices.Compact(h.slots)
	h.sorted = len(h.slots)
	return h.slots
}

func (t *table) Total() float64             { return float64(t.total) }
func (t *table) Histogram() *item.Histogram { return &t.histogram }

func (t *table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		var ids [chunk]item.ID
		var stored [chunk]uint32
		shelves, counter := t.counts.shelves, t.counter
		for slots := range slices.Chunk(t.head(threshold), chunk) {
			for i, s := range slots {
				shelf := &shelves[s.shelf()]
				ids[i], stored[i] = shelf.ids[s.rank()], shelf.values[s.rank()][counter]
			}
			for i, s := range slots {
				if value := t.counts.widen(s, counter, stored[i]); value > threshold && !yield(ids[i], value) {
					return
				}
			}
		}
	}
}

// appendBetween appends the table's items whose ids have a Hi from first to last, in order of id.
func (t *table) appendBetween(slots []slot, first, last uint64) []slot {
	c, before := t.counts, len(slots)
	for i := range c.shelves {
		s := &c.shelves[i]
		for _, rank := range s.near(first, last) {
			if int(rank) >= len(s.values) || s.ids[rank].Hi-first > last-first || !t.selects(s.dirs[rank]) {
				continue
			}
			if alone, _ := t.match(slotAt(i, int(rank))); alone {
				slots = append(slots, slotAt(i, int(rank)))
			}
		}
	}
	if found := slots[before:]; len(found) > 1 {
		slices.SortFunc(found, func(a, b slot) int { return c.id(a).Compare(c.id(b)) })
	}
	return slots
}

func (t *table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) {
		var slots []slot
		for _, fp := range fps {
			first := uint64(fp) << (64 - bits)
			slots = t.appendBetween(slots, first, first|math.MaxUint64>>bits)
		}
		for _, s := range slots {
			if value := t.counts.value(s, t.counter); value > 0 && !yield(t.counts.id(s), value) {
				return
			}
		}
	}
}

func (t *table) find(id item.ID) (slot, bool) {
	for _, s := range t.appendBetween(make([]slot, 0, 2), id.Hi, id.Hi) {
		if t.counts.id(s) == id {
			return s, true
		}
	}
	return 0, false
}

func (t *table) Value(id item.ID) uint64 {
	if s, ok := t.find(id); ok {
		return t.counts.value(s, t.counter)
	}
	return 0
}

func (t *table) Key(id item.ID) (string, bool) {
	t.keysRead++
	s, ok := t.find(id)
	if !ok {
		return "", false
	}
	return t.counts.key(s), true
}

// ByDirectory makes an item's key only if one of dirs lies within the item's own directory.
func (t *table) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) {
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
	t.scan(0, func(s slot, value uint64) {
		dir := places[c.shelves[s.shelf()].dirs[s.rank()]]
		if dir < 0 {
			dir = dirs.Of(c.key(s))
		}
		each(dir, c.id(s), value)
	})
}
