package proof

import (
	"github.com/fernway/treetop/internal/item"
)

// Columns has other counters of some items: c[counter][i] belongs to the i-th item.
// A counter that was not asked for is nil. They take no part in the ranking.
type Columns [][]uint64

// NewColumns returns some counters of n items, all 0. It returns nil for no counters.
func NewColumns(counters item.CounterSet, n int) (c Columns) {
	for _, counter := range counters.All() {
		c = append(append(c, make(Columns, counter-len(c))...), make([]uint64, n))
	}
	return c
}

// Of returns one counter, or nil.
func (c Columns) Of(counter int) []uint64 {
	if counter >= len(c) {
		return nil
	}
	return c[counter]
}

// An Amount is the sum of the values that branches have given for one counter of one item.
// It is Exact if every branch has given one. Otherwise nothing bounds the total from above.
type Amount struct {
	Lower uint64
	Exact bool
}

// Also returns another counter of each of some names. A branch gives its value in its
// bounds, or by a list that has had that counter. The list may be nil, and must be over.
func Also(counter int, names *Names, branches []*Bounds, list *List) []Amount {
	// An item with a subtotal takes from the bounds only the values of branches that are not in the list.
	all, unlisted, listsWhole := newNamed(names), newNamed(names), true
	for b, bounds := range branches {
		// An item that it does not name counts as one unknown value.
		column := &Bounds{Names: NoNames, Cover: Cover{Threshold: 1}, Bits: item.FingerprintBits}
		if bounds != nil && bounds.Also.Of(counter) != nil {
			column.Names, column.Values = bounds.Names, bounds.Also[counter]
		}
		all.add(column)
		switch {
		case list == nil:
		case !list.readers[b].heard:
			unlisted.add(column)
		case list.readers[b].finished < list.passes:
			listsWhole = false
		}
	}
	amounts := make([]Amount, names.Len())
	for i, id := range names.ids {
		if amounts[i] = (Amount{all.exact[i], all.unknown[i] == 0}); amounts[i].Exact || list == nil {
			continue
		}
		if t := list.open[id]; t != nil && list.floor == 0 && counter < len(t.also) {
			amounts[i] = Amount{max(amounts[i].Lower, t.also[counter]+unlisted.exact[i]), listsWhole && unlisted.unknown[i] == 0}
		}
	}
	return amounts
}

// addAlso adds the other counters of a page's i-th entry.
func (t *Subtotal) addAlso(page Columns, i int) {
	t.also = append(t.also, make([]uint64, max(0, len(page)-len(t.also)))...)
	for counter, column := range page {
		if column != nil {
			t.also[counter] += column[i]
		}
	}
}
