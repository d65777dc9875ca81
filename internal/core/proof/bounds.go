// Package proof decides what an answer may claim: bounds in, verdict out. All
// that exactness rests on is here, and docs/internals/proof.md follows it step by step.
//
//  1. [Bounds] is what one branch has said about one snapshot.
//  2. A [Sum] adds up the bounds of all branches.
//  3. A [List] adds up the exact values that branches list under some fingerprints.
//  4. [Sum.Judge] turns those into a [Verdict], which no other package can make or change.
//
// The package does not know how the names, thresholds and fingerprints were
// chosen. A poor choice makes the verdict inexact, never wrong. Nor does it take its
// caller's word for what was read: bounds and pages carry their [Source], which is held against the [Question].
package proof

import (
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// Names is a set of items, in rising order of id. It never changes, so many
// branches' bounds can share one.
type Names struct{ ids []item.ID }

// NoNames is the empty set.
var NoNames = NewNames(nil)

// NewNames takes over ids, which may be in any order and may repeat.
func NewNames(ids []item.ID) *Names {
	slices.SortFunc(ids, item.ID.Compare)
	return &Names{slices.Compact(ids)}
}

// IDs returns the items in order. The caller must not change them.
func (n *Names) IDs() []item.ID { return n.ids }

// Len returns how many items there are.
func (n *Names) Len() int { return len(n.ids) }

// Index returns an item's place among the IDs.
func (n *Names) Index(id item.ID) (i int, named bool) {
	for end := len(n.ids); i < end; {
		if middle := (i + end) / 2; n.ids[middle].Hi < id.Hi || n.ids[middle].Hi == id.Hi && n.ids[middle].Lo < id.Lo {
			i = middle + 1
		} else {
			end = middle
		}
	}
	return i, i < len(n.ids) && n.ids[i] == id
}

// A Match says how one set of names differs from another.
type Match struct {
	// Dropped has the places in the first set of the items that the second lacks.
	Dropped []int
	// kept has the items of both, and added those of the second alone.
	kept, added []matchedRun
}

// A matchedRun is n items that follow one another in both sets, starting at from in the first and at to in the second.
type matchedRun struct{ from, to, n int }

// NewMatch compares two sets.
func NewMatch(from, to *Names) *Match {
	a, b := from.ids, to.ids
	m := Match{Dropped: make([]int, 0, max(0, len(a)-len(b)))}
	for i, j := 0, 0; i < len(a) || j < len(b); {
		switch {
		case j == len(b) || i < len(a) && a[i].Compare(b[j]) < 0:
			m.Dropped, i = append(m.Dropped, i), i+1
		case i == len(a) || a[i] != b[j]:
			r := matchedRun{to: j}
			for j++; j < len(b) && (i == len(a) || b[j].Hi < a[i].Hi); {
				j++
			}
			r.n = j - r.to
			m.added = append(m.added, r)
		default:
			r := matchedRun{from: i, to: j}
			for i < len(a) && j < len(b) && a[i] == b[j] {
				i, j, r.n = i+1, j+1, r.n+1
			}
			m.kept = append(m.kept, r)
		}
	}
	return new(m)
}

// AddValues adds, to the sums for the second set's items, the values that they have in the first.
func (m *Match) AddValues(second []uint64, first Values) {
	for _, r := range m.kept {
		if r.n > shortRun {
			first.addTo(second[r.to:][:r.n], r.from)
			continue
		}
		for i := range r.n {
			second[r.to+i] += first.At(r.from + i)
		}
	}
}

// Copy gives the second set's items the numbers that they have in the first, which may have none.
func (m *Match) Copy(second, first []uint64) {
	for i := 0; i < len(m.kept) && len(first) > 0; i++ {
		r := m.kept[i]
		copy(second[r.to:], first[r.from:][:r.n])
	}
}

// The values of a shortRun are quicker read one by one.
const shortRun = 3

// A Ceiling says that no unnamed item under a fingerprint is above a level.
// Ceilings sort by fingerprint, and then by level.
type Ceiling uint32

// NewCeiling packs a fingerprint and a level.
func NewCeiling(fp item.Fingerprint, level item.Level) Ceiling {
	return Ceiling(fp)<<8 | Ceiling(level)
}

// Fingerprint returns the fingerprint that c is about.
func (c Ceiling) Fingerprint() item.Fingerprint { return item.Fingerprint(c >> 8) }

// Level returns how high c is.
func (c Ceiling) Level() item.Level { return item.Level(c) }

// Raise appends c to ceilings in rising order of fingerprint, or merges it with the last.
func Raise(ceilings []Ceiling, c Ceiling) []Ceiling {
	if last := len(ceilings) - 1; last >= 0 && ceilings[last].Fingerprint() == c.Fingerprint() {
		ceilings[last] = max(ceilings[last], c)
		return ceilings
	}
	return append(ceilings, c)
}

// Before returns how many of some ceilings in rising order come before a fingerprint.
// Fingerprints are hashes, so it starts where an even spread would put that one.
func Before(ceilings []Ceiling, fp item.Fingerprint) int {
	if len(ceilings) == 0 || ceilings[0].Fingerprint() >= fp {
		return 0
	}
	first, last := ceilings[0].Fingerprint(), ceilings[len(ceilings)-1].Fingerprint()
	if last < fp {
		return len(ceilings)
	}
	// Once these loops have ended, ceilings[low] is before fp and ceilings[high] is not.
	low := int(uint64(len(ceilings)-1) * uint64(fp-first) / uint64(last-first))
	high := low
	for step := 4; ceilings[low].Fingerprint() >= fp; step *= 2 {
		low, high = max(low-step, 0), low
	}
	for step := 4; ceilings[high].Fingerprint() < fp; step *= 2 {
		low, high = high, min(high+step, len(ceilings)-1)
	}
	for n := high - low; n > 1; n -= n / 2 {
		low += n / 2 * isBefore(ceilings[low+n/2], fp)
	}
	return low + 1
}

// from returns some rising ceilings without those that come before fp. It is for a loop that passes few at a step.
func from(ceilings []Ceiling, fp item.Fingerprint) []Ceiling {
	for len(ceilings) > 0 && ceilings[0].Fingerprint() < fp {
		ceilings = ceilings[1:]
	}
	return ceilings
}

// isBefore returns 1 if c comes before fp, or else 0. A processor could not foresee which, so it takes no branch.
func isBefore(c Ceiling, fp item.Fingerprint) int { return int(uint32(c.Fingerprint()-fp) >> 31) }

// Merge returns the higher ceiling under each fingerprint of two lists in rising order. Only b may have several under one.
func Merge(a, b []Ceiling) []Ceiling { return MergeInto(nil, a, b) }

// MergeInto is Merge in some room that it overwrites, if that is enough. It is quickest if b is the shorter.
func MergeInto(room, a, b []Ceiling) []Ceiling {
	merged := slices.Grow(room[:0], len(a)+len(b))
	for _, c := range b {
		// A processor cannot foresee the length of a short copy, so a whole stretch is copied, and then cut.
		if end := c.Fingerprint() + 1; len(a) >= len(stretch{}) && a[len(stretch{})-1].Fingerprint() >= end {
			n := (*stretch)(a).before(end)
			merged, a = append(merged, a[:len(stretch{})]...)[:len(merged)+n], a[n:]
		} else {
			n := Before(a, end)
			merged, a = append(merged, a[:n]...), a[n:]
		}
		merged = Raise(merged, c)
	}
	return append(merged, a...)
}

type stretch [64]Ceiling

// before is Before for a fingerprint that the last ceiling does not come before.
func (s *stretch) before(fp item.Fingerprint) int {
	n := 16 * (isBefore(s[15], fp) + isBefore(s[31], fp) + isBefore(s[47], fp)) & 48
	n += 4 * (isBefore(s[n+3], fp) + isBefore(s[n+7], fp) + isBefore(s[n+11], fp)) & 12
	return n + isBefore(s[n], fp) + isBefore(s[n+1], fp) + isBefore(s[n+2], fp)
}

// A Cover bounds items by fingerprint: an item is at most its fingerprint's
// ceiling or its cell's, whichever is higher, or the threshold if there is neither.
type Cover struct {
	Threshold uint64
	// Every ceiling is above the threshold.
	Ceilings Ceilings
	Cells    Cells
}

// Excess returns by how much the bound for fp is above the threshold.
func (c Cover) Excess(fp item.Fingerprint) uint64 {
	w := c.Walk()
	return w.Excess(fp)
}

// Bounds bound every item at one snapshot of one branch. They never change.
// No value is above item.MaxValue, so a sum over a roster fits 64 bits.
type Bounds struct {
	Source
	// Each of the Names has exactly its value, unless it is among the Rough, which may be nil.
	Names  *Names
	Values Values
	Rough  *Rough
	// Also has the values of the Names in some other counters, by the counter's position. The rest are empty.
	Also []Values
	// Cover holds for all other items, with fingerprints of so many Bits.
	Cover
	// Under a ceiling that is among the Singles, only one such item is above the threshold.
	Singles Ceilings
	// Residual, unless it is 0, bounds the sum of all such items that are not above the threshold.
	Residual uint64
	// Sharers is 0 unless the bounds are composed of pieces (compose.go). Their cover then holds for the Names too, the excess
	// of a single ceiling may be divided among so many items, and the residual leaves out up to Unweighed of each item.
	Sharers   int
	Unweighed uint64
	Bits      int
	// lifted is nil, or has a tighter cover that holds only in a Sum (census.go).
	lifted *lifted
}

// Of returns the least and the most that an item can have.
func (b *Bounds) Of(id item.ID) (lower, upper uint64) {
	if i, named := b.Names.Index(id); named {
		return b.Range(b.Values, i)
	}
	return 0, b.Threshold + b.Excess(id.Fingerprint(b.Bits))
}

// AlsoOf returns the values of the Names in one of the other counters, or none.
func (b *Bounds) AlsoOf(counter int) Values {
	if counter >= len(b.Also) {
		return Values{}
	}
	return b.Also[counter]
}

// Beyond takes a match from b's names to some others, and returns a cover for every
// item that is not among those: the values of the dropped names become ceilings.
func (b *Bounds) Beyond(match *Match) Cover { return b.with(b.dropped(match)) }

// with returns the cover with some more ceilings, which are in order of fingerprint.
func (c Cover) with(more []Ceiling) Cover {
	if len(more) > 0 {
		c.Ceilings = ownCeilings(Merge(c.Ceilings.list(), more))
	}
	return c
}

// dropped returns a ceiling for each of the dropped names that is above the threshold, in order of fingerprint.
func (b *Bounds) dropped(match *Match) []Ceiling {
	if b.Sharers > 0 || len(match.Dropped) == 0 {
		return nil
	}
	ceilings := make([]Ceiling, 0, len(match.Dropped))
	for _, i := range match.Dropped {
		if _, value := b.Range(b.Values, i); value > b.Threshold {
			ceilings = append(ceilings, NewCeiling(b.Names.ids[i].Fingerprint(b.Bits), item.LevelOf(value)))
		}
	}
	return ceilings
}
