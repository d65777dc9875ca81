package item

import (
	"iter"
	"math/bits"
	"slices"
)

// DefaultCounters returns the counters of a fleet that names none of its own.
func DefaultCounters() []string { return append(TrafficCounters(), ErrorCounters()...) }

// TrafficCounters returns the default counters that nearly every key has.
func TrafficCounters() []string { return []string{"requests", "bytes_saved", "misses", "bytes_missed"} }

// ErrorCounters returns the counters of the replies of two classes of status.
func ErrorCounters() []string { return []string{"errors_4xx", "errors_5xx"} }

// MissCounters returns the counters that say why requests missed, and how long their fetches took.
func MissCounters() []string { return []string{"expired", "uncacheable", "fetch_ms"} }

// ReadyCounters is how many of a fleet's counters, from the first, are kept ready for questions
// whether anyone asks or not. Until they are ranked by, the others are only surveyed, so that they bound a branch that goes away.
const ReadyCounters = 2

// Extends reports whether a list of counters is an earlier one, or that with more at its end.
// Counters are only ever added, so a position means the same on every node that has it.
func Extends(counters, earlier []string) bool {
	return len(earlier) <= len(counters) && slices.Equal(counters[:len(earlier)], earlier)
}

// A CounterSet has a bit for each of some positions in the fleet's list of counters. A question's may also have Before and Now.
type CounterSet uint16

// Counters returns the set without Before and Now.
func (s CounterSet) Counters() CounterSet { return s % (1 << MaxCounters) }

// With returns the set with one more counter.
func (s CounterSet) With(counter int) CounterSet { return s | 1<<counter }

// Has reports whether a counter is in the set.
func (s CounterSet) Has(counter int) bool { return s>>counter&1 == 1 }

// Len returns how many counters the set has.
func (s CounterSet) Len() int { return bits.OnesCount16(uint16(s)) }

// Within reports whether a node that has so many counters has all of the set.
func (s CounterSet) Within(counters int) bool { return s>>counters == 0 }

// All yields the counters in rising order, each after its place in the set.
func (s CounterSet) All() iter.Seq2[int, int] {
	return func(yield func(place, counter int) bool) {
		for place, rest := 0, uint16(s); rest != 0 && yield(place, bits.TrailingZeros16(rest)); {
			place, rest = place+1, rest&(rest-1)
		}
	}
}

// A Ratio is worked out from two counters, and means something only if they count the same traffic.
type Ratio struct {
	counters [2]string
	parts    func(a, b float64) (part, whole float64)
}

// HitRatio is the share of requests that the cache served itself, and ByteHitRatio that of bytes.
var (
	HitRatio     = Ratio{[2]string{"requests", "misses"}, func(all, missed float64) (float64, float64) { return all - missed, all }}
	ByteHitRatio = Ratio{[2]string{"bytes_saved", "bytes_missed"}, func(saved, missed float64) (float64, float64) { return saved, saved + missed }}
)

// Of returns the ratio of some exact totals, by name. It returns nil if one is lacking, or if they make no share from 0 to 1.
func (r Ratio) Of(totals map[string]uint64) *float64 {
	a, hasA := totals[r.counters[0]]
	b, hasB := totals[r.counters[1]]
	if part, whole := r.parts(float64(a), float64(b)); hasA && hasB && whole > 0 && part >= 0 {
		return new(part / whole)
	}
	return nil
}

// LeftOut returns the counters that miss something because a batch names only some.
//
// The default counters all count a cache's requests, so a batch that names one of the TrafficCounters
// leaves out the other defaults. Any other counter may have a producer of its own, and is left out only
// by the batches that come before the first to name it.
func LeftOut(counters []string, named, everNamed CounterSet) CounterSet {
	var all, traffic, errors CounterSet
	for counter, name := range counters {
		all = all.With(counter)
		if slices.Contains(TrafficCounters(), name) {
			traffic = traffic.With(counter)
		} else if slices.Contains(ErrorCounters(), name) {
			errors = errors.With(counter)
		}
	}
	concerned := all &^ traffic &^ errors &^ everNamed
	if named&traffic != 0 {
		concerned |= traffic | errors
	} else if named&errors != 0 {
		concerned |= errors
	}
	return concerned &^ named
}
