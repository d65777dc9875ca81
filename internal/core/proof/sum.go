package proof

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/sys/prefetch"
)

// A Sum is what the bounds of all branches add up to. It is made afresh for
// every proof, so no running total can go wrong as branches come and go.
type Sum struct {
	named
	question *Question
	bits     int
	// branches has nil for a branch of which nothing is known.
	branches []*Bounds
	// lifted is false if none of them has a lift.
	lifted bool

	// The total of an item that is not named is at most thresholdSum, plus its fingerprint's excess in each of the covers.
	covers       []Cover
	thresholdSum uint64
	// peaks has some fingerprints' excess, and below bounds that of all others. They were last searched for at cut.
	peaks      []Peak
	below, cut uint64
	// whole, unless it is nil, is a sum that differs only in the replaced branches. No fingerprint's excess is over gain above its excess there.
	whole    *Sum
	replaced []int
	gain     uint64
}

// unsearched is below before any peaks have been looked for.
const unsearched = math.MaxUint64

// named adds up some branches' bounds on each of some names.
type named struct {
	names *Names
	// The total of the i-th name is at least given[i], the sum over the branches that have named it, of which rough[i] was given roughly.
	// It is at most that, a sixteenth of rough[i], and unknown[i], the sum of the others' upper bounds.
	given, rough, unknown []uint64
	// Most branches share their names, so those are compared with these only once.
	matches map[*Names]*Match
}

// mostMatches bounds the memory of the matches when many branches have names of their own.
const mostMatches = 64

func newNamed(names *Names) named {
	return named{names, make([]uint64, names.Len()), make([]uint64, names.Len()), make([]uint64, names.Len()), map[*Names]*Match{}}
}

// match compares a branch's names with n's.
func (n named) match(from *Names) *Match {
	match := n.matches[from]
	if match == nil {
		if len(n.matches) == mostMatches {
			clear(n.matches)
		}
		match = NewMatch(from, n.names)
		n.matches[from] = match
	}
	return match
}

// add returns the match of the bounds' names.
func (n named) add(bounds *Bounds) *Match {
	match := n.match(bounds.Names)
	match.AddValues(n.given, bounds.Values)
	match.addRough(n.rough, bounds.Values, bounds.Rough)
	if len(match.added) == 0 || bounds.Threshold == 0 && bounds.Ceilings.Len() == 0 {
		return match
	}
	walk := bounds.Walk()
	for _, r := range match.added {
		for i := r.to; i < r.to+r.n; i++ {
			n.unknown[i] += bounds.Threshold + walk.Excess(n.names.ids[i].Fingerprint(bounds.Bits))
		}
	}
	return match
}

// Named bounds the total of the i-th name.
func (n named) Named(i int) (lower, upper uint64) {
	return n.given[i], saturate(n.given[i]+n.unknown[i], n.RoughExcess(i))
}

// Add sums the bounds of the question's branches, which are given by place. It leaves out any
// that the question does not admit. The names need not be those that the branches were asked for.
func Add(q *Question, names *Names, given []*Bounds) *Sum {
	branches := make([]*Bounds, len(q.Branches))
	s := &Sum{named: newNamed(names), question: q, bits: q.Bits, branches: branches, covers: make([]Cover, len(branches)), below: unsearched}
	roughs := roughSums{}
	for b, bounds := range given {
		if next := prefetchAfter(given, b); next != nil {
			next.Values.Prefetch()
		}
		switch {
		case !q.Admits(b, bounds):
		case roughs.take(bounds, names):
			s.put(b, bounds, s.match(names))
		default:
			s.put(b, bounds, s.add(bounds))
		}
	}
	roughs.addTo(s.named)
	s.addThresholds()
	return s
}

// put takes the bounds of a branch that has none yet, and the match with which their values have been added.
func (s *Sum) put(b int, bounds *Bounds, match *Match) {
	s.branches[b], s.covers[b] = bounds, bounds.besideLifts(match)
	s.lifted = s.lifted || bounds.lifted != nil
}

// prefetchAfter is for a loop over some bounds, which have long left the processor's cache. It asks for
// those of a later step, and returns those of a nearer one, or nil, so that the caller can ask for their lists.
func prefetchAfter(all []*Bounds, b int) *Bounds {
	const near, far = 3, 8
	if b+far >= len(all) {
		return nil
	}
	prefetch.Of(all[b+far])
	return all[b+near]
}

func (s *Sum) addThresholds() {
	if s.lifted {
		s.thresholdSum = lifts(s.branches)
	}
	for _, cover := range s.covers {
		s.thresholdSum += cover.Threshold
	}
}

// Thresholds returns the most that an item can have if it has neither a name nor a ceiling.
func (s *Sum) Thresholds() uint64 { return s.thresholdSum }

// Names returns the items that are summed one by one.
func (s *Sum) Names() *Names { return s.names }

// Cover returns a branch's cover for the items that are not named. The caller must not change it.
func (s *Sum) Cover(b int) Cover { return s.covers[b] }

// Peaks returns the fingerprints whose excess is at least cut ≥ 1, and a bound on the excess of all others.
// That is under cut unless there are too many peaks, and then it is the highest of those that were left out.
func (s *Sum) Peaks(cut uint64) (peaks []Peak, below uint64) {
	if s.below >= cut && s.cut != cut {
		s.peaks, s.below = s.search(cut)
		s.cut = cut
	}
	return slices.Clone(s.peaks), s.below
}
