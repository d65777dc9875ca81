package proof

// A question adds up the pieces of each missing branch, and those have thousands of ceilings. All
// their lists are in order of fingerprint, so each step here is one pass, and none searches or sorts.

import (
	"math"

	"github.com/fernway/treetop/internal/core/item"
)

// addPieces returns bounds on the sum of some pieces' values, without a source but for what is unnamed. It returns nil if a group may be beyond the scale.
func addPieces(pieces []*Bounds, s item.Selection) *Bounds {
	whole := &Bounds{Names: NoNames}
	parts := make([][]excessPart, 0, len(pieces))
	// The whole has the cells of the first piece that has any. A later one's count as a threshold.
	var celled Cover
	for _, p := range pieces {
		match := NewMatch(p.Names, NoNames)
		if p.Cells.Shift > 0 && celled.Cells.Shift > 0 {
			p = p.withoutCells()
		}
		named := p.dropped(match)
		cover, singles := p.with(named), p.singlesWith(named)
		if cover.Cells.Shift > 0 {
			celled = cover
		}
		parts = append(parts, partsOf(cover, singles.list()))
		whole.Threshold, whole.Sharers = saturate(whole.Threshold, p.Threshold), whole.Sharers+max(p.Sharers, min(singles.Len(), 1))
		// A piece that has no residual keeps its threshold when the others' are weighed.
		if p.Residual > 0 {
			whole.Residual, whole.Unweighed = saturate(whole.Residual, saturate(p.Residual, p.smallNames())), saturate(whole.Unweighed, p.Unweighed)
		} else {
			whole.Unweighed = saturate(whole.Unweighed, p.Threshold)
		}
		whole.Unnamed.Set(s.Counter, whole.Unnamed.Amount(s.Counter).Plus(p.Unnamed.Amount(s.Counter)), 0)
	}
	if whole.Residual == math.MaxUint64 {
		whole.Residual = 0
	}
	if !whole.setCeilings(addParts(parts), celled) {
		if s.Depth != 0 {
			return nil
		}
		// No key has more at one branch.
		*whole = Bounds{Source: whole.Source, Names: NoNames, Cover: Cover{Threshold: item.MaxValue}}
	}
	return whole
}

// smallNames returns the sum of the named values that are not above the threshold.
func (b *Bounds) smallNames() (sum uint64) {
	for i := range b.Values.Len() {
		if least, most := b.Range(b.Values, i); least <= b.Threshold {
			sum = saturate(sum, most)
		}
	}
	return sum
}

// An excessPart is by how much some pieces' ceilings under one fingerprint are above their thresholds and what their cells spill.
type excessPart struct {
	fingerprint item.Fingerprint
	// single means that each of those ceilings is.
	single bool
	excess uint64
}

// partsOf returns one for each of a cover's ceilings. The singles are some of those.
func partsOf(cover Cover, singles []Ceiling) []excessPart {
	parts, cell := make([]excessPart, cover.Ceilings.Len()), lastCell{cover: &cover}
	for i, c := range cover.Ceilings.list() {
		fp, excess := c.Fingerprint(), c.Level().Ceiling()-cover.Threshold
		cell.pass(c)
		singles = from(singles, fp)
		parts[i] = excessPart{fp, len(singles) > 0 && singles[0].Fingerprint() == fp, excess - min(excess, cell.spill(fp))}
	}
	return parts
}

// addParts merges some lists, and adds up their parts under each fingerprint.
func addParts(lists [][]excessPart) []excessPart {
	switch len(lists) {
	case 0:
		return nil
	case 1:
		return lists[0]
	}
	a, b := addParts(lists[:len(lists)/2]), addParts(lists[len(lists)/2:])
	sums := make([]excessPart, 0, len(a)+len(b))
	for len(a) > 0 && len(b) > 0 {
		switch x, y := a[0], b[0]; {
		case x.fingerprint < y.fingerprint:
			sums, a = append(sums, x), a[1:]
		case x.fingerprint > y.fingerprint:
			sums, b = append(sums, y), b[1:]
		default:
			sums, a, b = append(sums, excessPart{x.fingerprint, x.single && y.single, saturate(x.excess, y.excess)}), a[1:], b[1:]
		}
	}
	return append(append(sums, a...), b...)
}

// setCeilings gives each fingerprint its part above the threshold, and what one piece's cells spill onto it. It reports whether all are on the scale.
func (b *Bounds) setCeilings(parts []excessPart, celled Cover) bool {
	if celled.Cells.Shift > 0 {
		most := saturate(b.Threshold, celled.spillOf(NewCeiling(0, celled.Cells.Cap)))
		b.Cells = Cells{celled.Cells.Shift, item.LevelOf(min(most, item.MaxValue))}
	}
	all, singles := make([]Ceiling, len(parts)), make([]Ceiling, 0, len(parts))
	unseen, cell := celled.Ceilings.list(), lastCell{cover: &celled}
	for i, p := range parts {
		for ; len(unseen) > 0 && unseen[0].Fingerprint() <= p.fingerprint; unseen = unseen[1:] {
			cell.pass(unseen[0])
		}
		spill := cell.spill(p.fingerprint)
		most := saturate(saturate(b.Threshold, spill), p.excess)
		if most > item.MaxValue {
			return false
		}
		all[i] = NewCeiling(p.fingerprint, item.LevelOf(most))
		if p.single && spill == 0 {
			singles = append(singles, all[i])
		}
	}
	b.Ceilings, b.Singles = ownCeilings(all), ownCeilings(singles)
	return b.Threshold <= item.MaxValue
}
