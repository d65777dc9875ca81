package proof

import (
	"math"
	"slices"
)

// A Sum is what the bounds of all branches add up to. It is made afresh for
// every proof, so no running total can go wrong as branches come and go.
type Sum struct {
	names *Names
	bits  int
	// branches has nil for a branch of which nothing is known.
	branches []*Bounds
	// The total of the i-th name is from exact[i], the sum over the branches that
	// have named it, to that plus unknown[i], the sum of the others' upper bounds.
	exact, unknown []uint64

	// The total of an item that is not named is at most floor, the sum of the
	// thresholds, plus the sum of its fingerprint's excess in covers.
	covers []Cover
	floor  uint64
	// peaks has some fingerprints' excess, and below bounds that of all others.
	peaks []Peak
	below uint64
}

// mostMatches bounds the memory of Add when many branches have names of their own.
const mostMatches = 64

// Add sums the bounds of the branches, whose fingerprints all have so many bits.
// The names need not be those that the branches were asked for.
func Add(names *Names, branches []*Bounds, bits int) *Sum {
	s := &Sum{
		names: names, bits: bits, branches: slices.Clone(branches), covers: make([]Cover, len(branches)), below: math.MaxUint64,
		exact: make([]uint64, names.Len()), unknown: make([]uint64, names.Len()),
	}
	// Most branches share their names, so those are compared with the question's only once.
	matches := map[*Names]*Match{}
	for b, bounds := range branches {
		if bounds == nil {
			continue
		}
		match := matches[bounds.Names]
		if match == nil {
			if len(matches) == mostMatches {
				clear(matches)
			}
			match = NewMatch(bounds.Names, names)
			matches[bounds.Names] = match
		}
		match.addValues(s.exact, bounds.Values)
		for _, i := range match.Added {
			s.unknown[i] += bounds.Threshold + bounds.Excess(names.ids[i].Fingerprint(bits))
		}
		s.covers[b] = bounds.Beyond(match)
		s.floor += bounds.Threshold
	}
	return s
}

// Names returns the items that are summed one by one.
func (s *Sum) Names() *Names { return s.names }

// Named bounds the total of the i-th name.
func (s *Sum) Named(i int) (lower, upper uint64) { return s.exact[i], s.exact[i] + s.unknown[i] }

// Cover returns a branch's cover for the items that are not named. The caller must not change it.
func (s *Sum) Cover(b int) Cover { return s.covers[b] }

// Peaks returns the fingerprints whose excess is at least cut ≥ 1, or about
// MaxPeaks of them, and a bound on the excess of all others. That is under cut
// unless some peaks were left out, and then it is the highest of those.
func (s *Sum) Peaks(cut uint64) (peaks []Peak, below uint64) {
	if s.below >= cut {
		s.peaks, s.below = findPeaks(s.covers, s.bits, cut)
	}
	return slices.Clone(s.peaks), s.below
}
