package proof

// Only the winners need exact values. So a report may give some names roughly: it repeats an earlier
// value for as long as the true one is at most a sixteenth higher, and has the same level. Counters
// take an hour or so to grow by that much, so such a name costs next to nothing.

import "github.com/fernway/treetop/internal/core/item"

// roughShift gives that sixteenth.
const roughShift = 4

// Rough says which of some names have rough values, in every counter. It never changes, and the reports of a round share one.
type Rough struct{ ByPlace []bool }

// Has reports whether the name at a place is rough. R may be nil.
func (r *Rough) Has(place int) bool { return r != nil && r.ByPlace[place] }

// MostOf returns the most that a rough value can stand for.
func MostOf(rough uint64) uint64 {
	return min(rough+rough>>roughShift, item.LevelOf(rough).Ceiling())
}

// Range returns the least and the most that the name at a place can have in a counter, of which the bounds have these values.
func (b *Bounds) Range(values Values, place int) (lower, upper uint64) {
	value := values.At(place)
	if b.Rough.Has(place) {
		return value, MostOf(value)
	}
	return value, value
}

// addRough adds, to the sums for the second set's items, the values of those that are rough in the first.
func (m *Match) addRough(second []uint64, first Values, rough *Rough) {
	for i := 0; rough != nil && i < len(m.kept); i++ {
		r := m.kept[i]
		for j := range r.n {
			if rough.Has(r.from + j) {
				second[r.to+j] += first.At(r.from + j)
			}
		}
	}
}

// RoughExcess bounds how far the rough values of the i-th name are together below the true ones.
func (n named) RoughExcess(i int) uint64 { return n.rough[i] >> roughShift }

// roughSums adds up the bounds that have a sum's own names and share a Rough, so that each value is read only once.
type roughSums map[*Rough][]uint64

// mostRoughSums bounds their memory, as when an outage brings in old reports of many rounds.
const mostRoughSums = 8

// take adds some bounds, if they are of that kind.
func (sums roughSums) take(b *Bounds, names *Names) bool {
	if b.Rough == nil || b.Names != names || sums[b.Rough] == nil && len(sums) == mostRoughSums {
		return false
	}
	if sums[b.Rough] == nil {
		sums[b.Rough] = make([]uint64, names.Len())
	}
	b.Values.AddTo(sums[b.Rough])
	return true
}

// addTo does what named.add would have done with all that were taken.
func (sums roughSums) addTo(n named) {
	for rough, values := range sums {
		for i, value := range values {
			n.given[i] += value
			if rough.Has(i) {
				n.rough[i] += value
			}
		}
	}
}
