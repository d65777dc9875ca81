package report

// An ask with also gets some other counters beside each exact value of its report and its
// list. Those of a report travel as increments, and its digest covers them.

import (
	"iter"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// others are the other counters of a selection, with a table for each in turn.
type others struct {
	counters item.CounterSet
	tables   []Table
}

// A row is an item's value in the question's table, and then in each of the others.
type row = [1 + item.MaxColumns]uint64

// merge yields in id order the items that read finds in any table. Each row overwrites the last.
func (o others) merge(t Table, read func(Table) iter.Seq2[item.ID, uint64]) iter.Seq2[item.ID, *row] {
	type head struct {
		next  func() (item.ID, uint64, bool)
		id    item.ID
		value uint64
		ok    bool
	}
	return func(yield func(item.ID, *row) bool) {
		heads, values := make([]head, len(o.tables)), new(row)
		for i, other := range o.tables {
			next, stop := iter.Pull2(read(other))
			defer stop()
			h := &heads[i]
			h.next = next
			h.id, h.value, h.ok = next()
		}
		take := func(id item.ID, value uint64) bool {
			values[0] = value
			for i := range heads {
				h := &heads[i]
				values[1+i] = 0
				if h.ok && h.id == id {
					values[1+i] = h.value
					h.id, h.value, h.ok = h.next()
				}
			}
			return yield(id, values)
		}
		// takeBefore yields the items that only the other tables have, up to a limit if there is one.
		takeBefore := func(limit *item.ID) bool {
			for {
				first := limit
				for i := range heads {
					if h := &heads[i]; h.ok && (first == nil || h.id.Compare(*first) < 0) {
						first = &h.id
					}
				}
				if first == limit {
					return true
				} else if !take(*first, 0) {
					return false
				}
			}
		}
		limit := new(item.ID)
		for id, value := range read(t) {
			*limit = id
			if !takeBefore(limit) || !take(id, value) {
				return
			}
		}
		takeBefore(nil)
	}
}

// readAlso checks the other counters of a list's entries.
func readAlso(from *wire.Entries, counters item.CounterSet) (proof.Columns, error) {
	values, told, n := from.GetValues(), from.GetAlso(), counters.Len()
	if len(told) != n*len(values) {
		return nil, errMalformed
	}
	also := proof.NewColumns(counters, len(values))
	for i, most := range values {
		for place, counter := range counters.All() {
			also[counter][i] = told[i*n+place]
			most = max(most, also[counter][i])
		}
		if most == 0 || most > item.MaxValue {
			return nil, errMalformed
		}
	}
	return also, nil
}

// mayBeOne reports whether a name's value in one of some bounds' counters, and another that may be rough, can stand for the same.
func mayBeOne(b *proof.Bounds, counter proof.Values, place int, other uint64, rough bool) bool {
	least, most := b.Range(counter, place)
	return other <= most && (least <= other || rough && least <= proof.MostOf(other))
}

// allowsAlso reports whether the other counters of some items are those that the report has for its names.
func (r *Report) allowsAlso(also proof.Columns, rough *proof.Rough, id func(i int) item.ID) bool {
	for counter, column := range also {
		given := r.AlsoOf(counter)
		for i := 0; given.Len() > 0 && i < len(column); i++ {
			if at, named := r.Names.Index(id(i)); named && !mayBeOne(&r.Bounds, given, at, column[i], rough.Has(i)) {
				return false
			}
		}
	}
	return true
}

// NewAlsoValues returns how many values of the other counters the report must send whole, since its base lacks them.
func (r *Request) NewAlsoValues() (n int) {
	for _, counter := range item.CounterSet(r.Ask.Also).All() {
		if r.names != nil && (r.base == nil || r.base.AlsoOf(counter).Len() == 0) {
			n += r.names.Len()
		}
	}
	return n
}
