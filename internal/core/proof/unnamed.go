package proof

import (
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// Reports, lists and the verdict that Judge makes of them speak of what branches have counted by name. A full branch has
// had more: see item.Unnamed. No further round could find that, so it is added only once the rounds are over.

// Lacks reports whether the branch has had traffic in some of the counters that is in none of its items.
func (s *Source) Lacks(counters item.CounterSet) bool { return s.Lost.Any() || s.HasUnnamed(counters) }

// HasUnnamed is Lacks for the traffic of the snapshot's own batches, which is all that bounds speak of.
func (s *Source) HasUnnamed(counters item.CounterSet) bool {
	for _, counter := range counters.All() {
		if counter >= item.MaxCounters {
			counter = s.Selection.Counter
		}
		if most, _ := s.Unnamed.Most(counter); most > 0 {
			return true
		}
	}
	return false
}

// WithUnnamed returns the verdict on all the traffic of its snapshots. Every item may have had all that is unnamed, and
// none has had less than was counted. So upper bounds rise by the same amount, and lower bounds stay.
func (v Verdict) WithUnnamed() Verdict {
	ranked := v.question.Selection.Counter
	var slack, carry uint64
	var short item.CounterSet
	for _, p := range v.parts {
		if p.Source == nil {
			continue
		}
		most, bounded := p.Source.Unnamed.Most(ranked)
		slack, v.bounded = saturate(slack, most), v.bounded && bounded
		for _, counter := range v.question.counters().All() {
			if p.Source.HasUnnamed(item.CounterSet(0).With(counter)) {
				short = short.With(counter)
			}
		}
	}
	for _, counter := range short.All() {
		v.also[counter] = unbounded(v.also[counter])
	}
	if slack == 0 {
		return v
	}
	raise := func(rows []Row) []Row {
		rows = slices.Clone(rows)
		for i := range rows {
			rows[i].Upper, carry = bits.Add64(rows[i].Upper, slack, 0)
			v.bounded = v.bounded && carry == 0
		}
		return rows
	}
	v.rows, v.outsiders, v.strongest = raise(v.rows), raise(v.outsiders), raise(v.strongest)
	// A key that no branch has counted may tie with any rival, and may be the first of all keys.
	v.rival = raise([]Row{{Upper: v.rival.Upper}})[0]
	for i := range v.strongest {
		v.strongest[i].Key = ""
	}
	v.large, v.residuals, v.safe, v.complete = nil, 0, 0, false
	return v
}

func unbounded(amounts []Amount) []Amount {
	amounts = slices.Clone(amounts)
	for i := range amounts {
		amounts[i].Bounded = false
	}
	return amounts
}
