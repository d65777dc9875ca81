package spaces

import (
	"iter"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/item"
)

// A Table is one counter of a sum's items. It is a report.Table.
type Table struct {
	sum *Sum
	// values has one for each of the sum's items. Those whose value is 0 are not in the table.
	values []uint64
}

// Table returns one counter of the items. It fails if some value is above item.MaxValue.
func (s *Sum) Table(counter int) (_ *Table, ok bool) {
	t := &Table{s, make([]uint64, len(s.items))}
	for i, it := range s.items {
		t.values[i] = s.valuesOf(it)[counter]
	}
	return t, !slices.Contains(t.values, tooLarge)
}

// each yields the items in the places from to end whose values are above a threshold, and reports whether to go on.
func (t *Table) each(from, end int, threshold uint64, yield func(item.ID, uint64) bool) bool {
	for i := from; i < end; i++ {
		if t.values[i] > threshold && !yield(t.sum.items[i].id, t.values[i]) {
			return false
		}
	}
	return true
}

// Above implements report.Table.
func (t *Table) Above(threshold uint64) iter.Seq2[item.ID, uint64] {
	return func(yield func(item.ID, uint64) bool) { t.each(0, len(t.values), threshold, yield) }
}

// Under implements report.Table.
func (t *Table) Under(fps []item.Fingerprint, bits int) iter.Seq2[item.ID, uint64] {
	firstFrom := func(fp item.Fingerprint) int {
		return sort.Search(len(t.values), func(i int) bool { return t.sum.items[i].id.Fingerprint(bits) >= fp })
	}
	return func(yield func(item.ID, uint64) bool) {
		for _, fp := range fps {
			if !t.each(firstFrom(fp), firstFrom(fp+1), 0, yield) {
				return
			}
		}
	}
}

// ByDirectory implements report.Table.
func (t *Table) ByDirectory(dirs item.Directories, each func(dir int, id item.ID, value uint64)) []item.Rest {
	for i, it := range t.sum.items {
		if t.values[i] > 0 {
			each(dirs.Of(t.sum.keyOf(it)), it.id, t.values[i])
		}
	}
	return nil
}

func (t *Table) find(id item.ID) (place int, found bool) {
	place, found = slices.BinarySearchFunc(t.sum.items, id, func(it summed, id item.ID) int { return it.id.Compare(id) })
	return place, found && t.values[place] > 0
}

// Value implements report.Table.
func (t *Table) Value(id item.ID) uint64 {
	if place, found := t.find(id); found {
		return t.values[place]
	}
	return 0
}

// Key implements report.Table.
func (t *Table) Key(id item.ID) (string, bool) {
	if place, found := t.find(id); found {
		return t.sum.keyOf(t.sum.items[place]), true
	}
	return "", false
}

// Total implements report.Table.
func (t *Table) Total() (total float64) {
	for _, value := range t.values {
		total += float64(value)
	}
	return total
}

// Histogram implements report.Table.
func (t *Table) Histogram() *item.Histogram {
	var h item.Histogram
	for _, value := range t.values {
		h[item.LevelOf(value)]++
	}
	h[0] = 0
	return &h
}
