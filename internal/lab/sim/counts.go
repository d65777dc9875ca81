package sim

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A simulated branch has no store. Its traffic is a pure function of a batch's
// number, so a snapshot is only that number: to read one, the branch adds batches
// to its counts or takes them back until they stand there.
//
// Questions hold different snapshots, so the counts go to and fro all the time. They keep a
// journal of what their latest batches changed, which makes that a matter of copying cells.
// A table stays where it was last read, and follows through the journal when it is read again.

const (
	counters = len(workload.CounterNames)
	// journalBatches is the length of a journal. Few questions hold a snapshot for longer.
	journalBatches = 48
	// tableLife is how long a table is kept after it was last read.
	tableLife = 10 * time.Minute
)

// A slot is an item of one branch: the place of its shelf, and its rank there.
type slot uint32

const rankBits = 29

func slotAt(shelf, rank int) slot { return slot(shelf<<rankBits | rank) }
func (s slot) shelf() int         { return int(s >> rankBits) }
func (s slot) rank() int          { return int(s & (1<<rankBits - 1)) }

// A cell holds an item's values. Most have just its requests and, from missShift up, its misses: the
// workload knows the bytes of each. A wide cell has a place in a list of whole values instead.
type cell uint32

const (
	cellBytes      = 4
	missShift      = 17
	wide      cell = 1 << 31
)

// A shelf has a branch's cells for the first ranks of a catalogue.
type shelf struct {
	*index
	cells []cell
}

// counts are the sums of a branch's batches since+1 to seq.
type counts struct {
	*library
	branch     int
	since, seq uint64
	shelves    []shelf
	// wides has the values of wide cells. An entry never changes, and is in free once no cell or change has it.
	wides []workload.Values
	free  []cell
	// journal has the changes of each batch from first+1 on, in order of directory. Seq, and that of each table, is within its range.
	journal [][]change
	first   uint64
	tables  []*table
	rows    []workload.Update
	text    []byte
	// gauge is nil unless they are those of all time.
	gauge *gauge
}

// A change is what one row did to a cell.
type change struct {
	slot     slot
	dir      uint16
	old, new cell
}

func (l *library) newCounts(branch int, since uint64) *counts {
	c := &counts{library: l, branch: branch, since: since, seq: since, first: since}
	for _, s := range l.workload.Branches[branch].Shelves {
		c.shelves = append(c.shelves, shelf{l.indexes[s.Pool](), make([]cell, s.Len)})
	}
	return c
}

func (c *counts) item(s slot) workload.Item {
	return workload.NewItem(c.shelves[s.shelf()].catalogue, s.rank())
}

func (c *counts) slotOf(it workload.Item) slot {
	at := 0
	for c.shelves[at].catalogue != it.Pool() {
		at++
	}
	return slotAt(at, it.Rank())
}

func (c *counts) cell(s slot) *cell { return &c.shelves[s.shelf()].cells[s.rank()] }

func (c *counts) id(s slot) item.ID {
	c.text = c.workload.AppendKey(c.text[:0], c.item(s))
	return c.secret.ID(c.text)
}

func (c *counts) key(s slot) string { return string(c.workload.AppendKey(c.text[:0], c.item(s))) }

func (c *counts) value(s slot, counter int) uint64 { return c.valueOf(c.item(s), *c.cell(s), counter) }

func (c *counts) valueOf(it workload.Item, x cell, counter int) uint64 {
	if x >= wide {
		return c.wides[x-wide][counter]
	}
	switch requests, misses := uint64(x&(1<<missShift-1)), uint64(x>>missShift); {
	case x == 0 || counter == 0:
		return requests
	case counter == 1:
		return requests * c.workload.Saved(it)
	case counter == 2:
		return misses
	default:
		return misses * c.workload.Fetched(c.branch, it)
	}
}

// plus returns the cell that has sign times a row added to another.
func (c *counts) plus(x cell, u *workload.Update, sign uint64) cell {
	saved, fetched := c.workload.Saved(u.Item), c.workload.Fetched(c.branch, u.Item)
	requests, misses := uint64(x&(1<<missShift-1)), uint64(x>>missShift)
	v := workload.Values{requests, requests * saved, misses, misses * fetched}
	if x >= wide {
		v = c.wides[x-wide]
	}
	v.Add(u.Values, sign)
	if v[0] < 1<<missShift && v[2] < uint64(wide>>missShift) && v[1] == v[0]*saved && v[3] == v[2]*fetched {
		return cell(v[0] | v[2]<<missShift)
	}
	if len(c.free) == 0 {
		c.free, c.wides = append(c.free, wide+cell(len(c.wides))), append(c.wides, v)
	}
	x, c.free = c.free[len(c.free)-1], c.free[:len(c.free)-1]
	c.wides[x-wide] = v
	return x
}

func (c *counts) release(x cell) {
	if x >= wide {
		c.free = append(c.free, x)
	}
}

// seek makes the counts those of the snapshot that ends at seq.
func (c *counts) seek(seq uint64) {
	// The load's batches are too large for the journal, and a table is made afresh sooner than it follows them.
	if loads := c.workload.Branches[c.branch].LoadBatches; seq != c.seq && min(seq, c.seq) < loads || len(c.tables) == 0 {
		c.leap(seq)
	}
	for ; c.seq < seq; c.seq++ {
		if c.seq == c.first+uint64(len(c.journal)) {
			c.journal = append(c.journal, c.record(c.seq+1, 1))
			c.trim(c.seq + 1)
			continue
		}
		for _, ch := range c.journal[c.seq-c.first] {
			*c.cell(ch.slot) = ch.new
		}
	}
	for ; c.seq > seq; c.seq-- {
		if c.seq == c.first {
			c.journal, c.first = slices.Insert(c.journal, 0, c.record(c.seq, workload.Minus)), c.first-1
			c.trim(c.seq - 1)
			continue
		}
		for _, ch := range slices.Backward(c.journal[c.seq-1-c.first]) {
			*c.cell(ch.slot) = ch.old
		}
	}
}

// leap is seek without the journal, and drops the tables.
func (c *counts) leap(seq uint64) {
	c.tables = nil
	for len(c.journal) > 0 {
		c.shorten(c.seq)
	}
	apply := func(batch, sign uint64) {
		c.rows = c.workload.AppendBatch(c.rows[:0], c.branch, batch)
		c.gauge.take(batch, c.rows)
		for i := range c.rows {
			at := c.cell(c.slotOf(c.rows[i].Item))
			old := *at
			*at = c.plus(old, &c.rows[i], sign)
			c.release(old)
		}
	}
	for ; c.seq < seq; c.seq++ {
		apply(c.seq+1, 1)
	}
	for ; c.seq > seq; c.seq-- {
		apply(c.seq, workload.Minus)
	}
	c.first, c.rows = seq, nil
}

// record adds a batch or takes it back, and returns the changes that adding it makes.
func (c *counts) record(batch, sign uint64) []change {
	c.rows = c.workload.AppendBatch(c.rows[:0], c.branch, batch)
	c.gauge.take(batch, c.rows)
	changes, next := make([]change, len(c.rows)), make([]uint32, len(c.names)+1)
	// These loads miss the processor's cache. In a loop of their own the misses overlap.
	for i := range c.rows {
		s := c.slotOf(c.rows[i].Item)
		changes[i] = change{slot: s, dir: c.shelves[s.shelf()].dirs[s.rank()], old: *c.cell(s)}
	}
	for i := range changes {
		ch, at := &changes[i], c.cell(changes[i].slot)
		ch.old, ch.new = *at, c.plus(*at, &c.rows[i], sign)
		*at = ch.new
		next[ch.dir+1]++
		if sign != 1 {
			ch.old, ch.new = ch.new, ch.old
		}
	}
	if sign != 1 {
		slices.Reverse(changes)
	}
	next = accumulate(next)
	sorted := make([]change, len(changes))
	for _, ch := range changes {
		sorted[next[ch.dir]] = ch
		next[ch.dir]++
	}
	return sorted
}

// trim keeps the journal to its length. The cells stand at seq.
func (c *counts) trim(seq uint64) {
	if len(c.journal) > journalBatches {
		c.shorten(seq)
	}
}

// shorten drops the batch at the end of the journal that is farther from seq, where the cells stand.
func (c *counts) shorten(seq uint64) {
	n := uint64(len(c.journal))
	oldest, first, last := seq-c.first >= c.first+n-seq, c.first, c.first+n-1
	if oldest {
		first, last = first+1, last+1
	}
	for _, t := range c.tables {
		t.follow(min(max(t.seq, first), last))
	}
	if oldest {
		for _, ch := range c.journal[0] {
			c.release(ch.old)
		}
		c.journal[0], c.journal = nil, c.journal[1:]
	} else {
		for _, ch := range c.journal[n-1] {
			c.release(ch.new)
		}
		c.journal = c.journal[:n-1]
	}
	c.first = first
}

// keysOf returns the part of a selection that is about keys.
func keysOf(s item.Selection) item.Selection {
	return item.Selection{Prefix: s.Prefix, Filter: s.Filter, Depth: s.Depth}
}

// table returns a counter of a selection's keys, for a read at the given time. It holds until the counts seek.
func (c *counts) table(now time.Time, selection item.Selection, counter int) *table {
	return c.tablesOf(now, selection, item.CounterSet(0).With(counter))[counter]
}

// tablesOf is table for several counters, by counter. One pass makes all that are new.
func (c *counts) tablesOf(now time.Time, selection item.Selection, wanted item.CounterSet) (tables [counters]*table) {
	keys := keysOf(selection)
	var fresh []*table
	for _, counter := range wanted.All() {
		i := slices.IndexFunc(c.tables, func(t *table) bool { return t.counter == counter && t.keys == keys })
		if i < 0 {
			t := newTable(c, keys, counter)
			i, c.tables, fresh = len(c.tables), append(c.tables, t), append(fresh, t)
		}
		t := c.tables[i]
		t.read, tables[counter] = now, t
		t.follow(c.seq)
	}
	if len(fresh) > 0 {
		fill(fresh)
		c.tables = slices.DeleteFunc(c.tables, func(t *table) bool { return now.Sub(t.read) > tableLife })
	}
	return tables
}

// find returns the slot that has an id, whatever its values.
func (c *counts) find(id item.ID) (slot, bool) {
	for i := range c.shelves {
		s := &c.shelves[i]
		for rank := range s.between(uint32(id.Hi>>32), uint32(id.Hi>>32)) {
			if rank < len(s.cells) && c.id(slotAt(i, rank)) == id {
				return slotAt(i, rank), true
			}
		}
	}
	return 0, false
}

// A mark is an item's values over a branch's batches up to seq.
type mark struct {
	item   workload.Item
	seq    uint64
	values workload.Values
}

// upTo returns a slot's values over the batches up to seq, and leaves the counts, which are those of all time, where they stand.
// It draws the batches from the nearest point at which it knows them: the end of the load, the counts, or the last result.
func (c *counts) upTo(s slot, seq uint64, last *mark) workload.Values {
	it, loads := c.item(s), c.workload.Branches[c.branch].LoadBatches
	m := mark{it, loads, c.workload.Loaded(c.branch, it, 0, seq)}
	if seq <= loads {
		return m.values
	}
	here := mark{item: it, seq: c.seq}
	for counter := range counters {
		here.values[counter] = c.value(s, counter)
	}
	distance := func(m mark) uint64 { return max(m.seq, seq) - min(m.seq, seq) }
	for _, other := range []mark{here, *last} {
		if other.item == it && other.seq > loads && distance(other) < distance(m) {
			m = other
		}
	}
	for m.seq != seq {
		batch, sign := m.seq+1, uint64(1)
		if m.seq > seq {
			batch, sign = m.seq, workload.Minus
		}
		c.rows, m.seq = c.workload.AppendBatch(c.rows[:0], c.branch, batch), m.seq+sign
		for i := range c.rows {
			if c.rows[i].Item == it {
				m.values.Add(c.rows[i].Values, sign)
			}
		}
	}
	*last = m
	return m.values
}
