package proof

import (
	"slices"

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

// amounts returns one counter of each row, summed over the branches that count. A
// branch gives its value in its bounds, or by a list that has had that counter.
func (s *Sum) amounts(counter int, rows []Row, list *List, counts func(b int) bool) []Amount {
	ranked := counter == s.question.Selection.Counter
	ids := make([]item.ID, len(rows))
	for i, row := range rows {
		ids[i] = s.question.Secret.ID([]byte(row.Key))
	}
	names := NewNames(slices.Clone(ids))
	// An item with a subtotal takes from the bounds only the values of branches that are not in the list.
	all, unlisted, listsWhole := newNamed(names), newNamed(names), true
	for b, bounds := range s.branches {
		r := list.readers[b]
		if !counts(b) {
			listsWhole = listsWhole && !r.heard
			continue
		}
		// An item that it does not name counts as one unknown value.
		column := &Bounds{Names: NoNames, Cover: Cover{Threshold: 1}, Bits: item.FingerprintBits}
		if bounds != nil && ranked {
			column.Names, column.Values = bounds.Names, bounds.Values
		} else if bounds != nil && bounds.AlsoOf(counter).Len() > 0 && bounds.gives(s.question, counter) {
			column.Names, column.Values = bounds.Names, bounds.Also[counter]
		}
		all.add(column)
		switch {
		case !r.heard:
			unlisted.add(column)
		case r.finished < list.passes || !ranked && r.lacks.Has(counter):
			listsWhole = false
		}
	}
	amounts := make([]Amount, len(ids))
	for row, id := range ids {
		i, _ := names.Index(id)
		amounts[row] = Amount{all.exact[i], all.unknown[i] == 0}
		if t := list.open[id]; t != nil && !amounts[row].Exact && list.floor == 0 {
			listed := t.alsoOf(counter)
			if ranked {
				listed = t.entry.Value
			}
			amounts[row] = Amount{max(all.exact[i], listed+unlisted.exact[i]), listsWhole && unlisted.unknown[i] == 0}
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

func (t *Subtotal) alsoOf(counter int) uint64 {
	if counter >= len(t.also) {
		return 0
	}
	return t.also[counter]
}
