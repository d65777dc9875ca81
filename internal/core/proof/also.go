package proof

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/prefetch"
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

// An Amount bounds one counter of one item. Lower is the sum of the values that branches have given.
// It is Bounded if every branch has given one, if only roughly. Otherwise Upper means nothing.
type Amount struct {
	Lower, Upper uint64
	Bounded      bool
}

// Exact reports whether Lower is the total.
func (a Amount) Exact() bool { return a.Bounded && a.Lower == a.Upper }

// plus adds the amount of some other branches.
func (a Amount) plus(b Amount) Amount {
	return Amount{a.Lower + b.Lower, saturate(a.Upper, b.Upper), a.Bounded && b.Bounded}
}

// addAmounts gives each of a verdict's rows the question's other counters.
func (s *Sum) addAmounts(v *Verdict, list *List) {
	q, ids := s.question, make([]item.ID, len(v.rows))
	for i, row := range v.rows {
		ids[i] = q.Secret.ID([]byte(row.Key))
	}
	for _, counter := range q.counters().All() {
		if v.complete && !q.Also.Has(counter) {
			continue
		}
		names := NewNames(slices.Clone(ids))
		t := counterTally{s, list, counter, newNamed(names), newNamed(names), true}
		t.add(v.parts, false)
		if !v.complete {
			// A subtotal may have values of branches that have since gone missing.
			answered := t
			for b, p := range v.parts {
				answered.listsWhole = answered.listsWhole && !(p.Missing && list.readers[b].heard)
			}
			v.alsoAnswered[counter] = answered.amounts(ids)
		}
		if q.Also.Has(counter) {
			t.add(v.parts, true)
			v.also[counter] = t.amounts(ids)
		}
	}
}

// A counterTally adds up one counter of some items. A branch gives its value in its bounds, or by a list that has had that counter.
type counterTally struct {
	sum     *Sum
	list    *List
	counter int
	// listed adds up the bounds of the branches that are in the list, and unlisted those of the others.
	listed, unlisted named
	// listsWhole means that the list has all that the former have under its fingerprints.
	listsWhole bool
}

func (t *counterTally) isRanked() bool { return t.counter == t.sum.question.Selection.Counter }

// add takes in the branches that are missing, or else all others.
func (t *counterTally) add(parts []Part, missing bool) {
	// An item that a branch does not name counts as one unknown value.
	column := &Bounds{Cover: Cover{Threshold: 1}, Bits: item.FingerprintBits}
	for b, bounds := range t.sum.branches {
		if parts[b].Missing != missing {
			continue
		}
		t.prefetchAfter(b)
		column.Names, column.Values, column.Rough = t.column(bounds)
		if r := &t.list.readers[b]; r.heard {
			t.listed.add(column)
			t.listsWhole = t.listsWhole && r.finished >= t.list.passes && (t.isRanked() || !r.lacks.Has(t.counter))
		} else {
			t.unlisted.add(column)
		}
	}
}

// column returns the values that some bounds, which may be nil, give in the counter.
func (t *counterTally) column(b *Bounds) (*Names, Values, *Rough) {
	if b != nil && t.isRanked() {
		return b.Names, b.Values, b.Rough
	} else if b != nil && b.AlsoOf(t.counter).Len() > 0 && b.gives(t.sum.question, t.counter) {
		return b.Names, b.Also[t.counter], b.Rough
	}
	return NoNames, Values{}, nil
}

func (t *counterTally) prefetchAfter(b int) {
	if next := prefetchAfter(t.sum.branches, b); next != nil {
		prefetch.Slice(next.Also)
		_, values, _ := t.column(t.sum.branches[b+1])
		values.Prefetch()
	}
}

func (n named) amount(i int) Amount {
	return Amount{n.given[i], saturate(n.given[i], n.RoughExcess(i)), n.unknown[i] == 0}
}

// amounts returns the sums so far of its items, in any order.
func (t *counterTally) amounts(ids []item.ID) []Amount {
	amounts := make([]Amount, len(ids))
	for row, id := range ids {
		i, _ := t.listed.names.Index(id)
		listed := t.listed.amount(i)
		if subtotal := t.list.open[id]; subtotal != nil && !listed.Exact() && t.list.floor == 0 {
			value := subtotal.alsoOf(t.counter)
			if t.isRanked() {
				value = subtotal.entry.Value
			}
			value = max(listed.Lower, value)
			// A list that is not whole may have values of other branches, so it must not narrow a range.
			if t.listsWhole || !listed.Bounded {
				listed = Amount{value, value, t.listsWhole}
			}
		}
		amounts[row] = listed.plus(t.unlisted.amount(i))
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
