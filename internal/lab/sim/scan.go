package sim

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/workload"
)

// Passes over a table's directories take most of a full-size run's time. So they go
// through a bundle of items at a time, in short loops whose loads can overlap.

const (
	bundleItems = 512
	// A reserve has one of a table's items in reserveParts, and leastReserve more.
	reserveParts, leastReserve = 64, 1 << 11
)

// A bundle is some slots of one shelf that have counts.
type bundle struct {
	slots  []slot
	items  []workload.Item
	cells  []cell
	values []uint64
}

// scan calls f with the slots in the table's directories, a bundle at a time.
func (t *table) scan(f func(*bundle)) {
	c, first, width := t.counts, t.first, t.width
	var slots [bundleItems]slot
	var cells [bundleItems]cell
	b := &bundle{items: make([]workload.Item, bundleItems), values: make([]uint64, bundleItems)}
	for at, s := range c.shelves {
		give := func(n int) {
			b.slots, b.cells, b.items = slots[:n], cells[:n], b.items[:n]
			for i, slot := range b.slots {
				b.items[i] = workload.NewItem(s.catalogue, slot.rank())
			}
			f(b)
		}
		// Going through all the ranks in order is quicker than jumping about among many of them.
		ranks := s.byDir[s.dirStarts[first]:s.dirStarts[first+width]]
		if len(ranks) > len(s.cells)/4 {
			for from := 0; from < len(s.cells); from += bundleItems {
				some, n := s.cells[from:min(from+bundleItems, len(s.cells))], 0
				for i, dir := range s.dirs[from:][:len(some)] {
					slots[n%bundleItems], cells[n%bundleItems] = slotAt(at, from+i), some[i]
					n += oneIf(some[i] != 0) & oneIf(dir-first < width)
				}
				give(n)
			}
			continue
		}
		for some := range slices.Chunk(ranks, bundleItems) {
			n := 0
			for i, rank := range some {
				cells[i] = 0
				if int(rank) < len(s.cells) {
					cells[i] = s.cells[rank]
				}
			}
			for i, rank := range some {
				slots[n], cells[n] = slotAt(at, int(rank)), cells[i]
				n += oneIf(cells[n] != 0)
			}
			give(n)
		}
	}
}

// oneIf takes no branch.
func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// valuesOf is counts.valueOf for each slot. The result holds until the next call.
func (b *bundle) valuesOf(c *counts, counter int) []uint64 {
	values, all := b.values[:len(b.cells)], cell(0)
	shift, mask := 0, cell(1<<missShift-1)
	if counter >= 2 {
		shift, mask = missShift, wide-1
	}
	for i, x := range b.cells {
		values[i], all = uint64(x>>(shift&31)&mask), all|x
	}
	if counter%2 == 1 {
		c.workload.Bytes(c.branch, b.items, values, counter >= 2)
	}
	for i := 0; all >= wide && i < len(values); i++ {
		if x := b.cells[i]; x >= wide {
			values[i] = c.wides[x-wide][counter]
		}
	}
	return values
}

// A filling is a table in the course of its first pass.
type filling struct {
	*table
	// The reserve is to have at most room items, all above the level floor. levels has that of each.
	room   int
	floor  item.Level
	levels []item.Level
}

// fill makes new tables of the same keys in one pass.
func fill(tables []*table) {
	t := tables[0]
	c, room := t.counts, leastReserve
	for _, s := range c.shelves {
		room += min(int(s.dirStarts[t.first+t.width]-s.dirStarts[t.first]), len(s.cells)) / reserveParts
	}
	var fillings []*filling
	for _, t := range tables {
		fillings = append(fillings, &filling{table: t, room: room})
	}
	var fates []*fate
	t.scan(func(b *bundle) {
		if t.sieve != nil {
			fates = b.sift(t, fates[:0])
		}
		for _, f := range fillings {
			f.take(b, fates)
		}
	})
	for _, f := range fillings {
		f.trim()
		f.reserve.floor, f.reserve.added = f.floor.Ceiling(), slices.Clone(f.reserve.added)
		for _, g := range f.groups {
			f.move(0, g.value)
		}
		f.histogram[0] = 0
	}
}

// sift drops the slots that a table's filter does not keep, and appends the fates of the others.
func (b *bundle) sift(t *table, fates []*fate) []*fate {
	for _, s := range b.slots {
		fates = append(fates, t.fate(s))
	}
	n := 0
	for i, f := range fates {
		b.slots[n], b.items[n], b.cells[n], fates[n] = b.slots[i], b.items[i], b.cells[i], f
		n += oneIf(f.alone) | oneIf(f.number > 0)
	}
	b.slots, b.items, b.cells = b.slots[:n], b.items[:n], b.cells[:n]
	return fates[:n]
}

// take adds a bundle to the table. Its groups are not yet in its total or its histogram.
func (f *filling) take(b *bundle, fates []*fate) {
	values, total := b.valuesOf(f.counts, f.counter), f.total
	for i, fate := range fates {
		if !fate.alone {
			f.groupOf(fate).value += values[i]
			values[i] = 0
		}
	}
	for i, value := range values {
		level := levelOf(value)
		total += value
		f.histogram[level]++
		if level > f.floor {
			f.reserve.added, f.levels = append(f.reserve.added, b.slots[i]), append(f.levels, level)
		}
	}
	f.total = total
	if len(f.levels) > 2*f.room {
		f.trim()
	}
}

// levelOf is item.LevelOf, without the branch that small values would make hard to foresee.
func levelOf(value uint64) item.Level {
	if value < uint64(len(smallLevels)) {
		return smallLevels[value]
	}
	return item.LevelOf(value)
}

var smallLevels = func() (levels [1 << 10]item.Level) {
	for value := range levels {
		levels[value] = item.LevelOf(uint64(value))
	}
	return levels
}()

func (f *filling) trim() {
	f.floor = f.histogram.Leaving(f.room, f.floor)
	slots, kept := f.reserve.added, 0
	for i, level := range f.levels {
		slots[kept], f.levels[kept] = slots[i], level
		kept += oneIf(level > f.floor)
	}
	f.reserve.added, f.levels = slots[:kept], f.levels[:kept]
}
