package proof

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// In a large fleet some branch is nearly always missing, and may be unbounded. The others are still
// a fleet, whose top k has a proof of its own: the same one, with the missing branches taken out of
// the sum and the list. An incomplete verdict lists that top k, and bounds it over all branches.

// Without returns the sum of all but some branches. It takes time only for those, and shares s's search for peaks.
func (s *Sum) Without(places []int) *Sum {
	gone := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(places))), func(b int) bool { return s.branches[b] == nil })
	return s.replacing(gone, make([]*Bounds, len(gone)), 0)
}

// replacing returns the sum in which each of some distinct branches, all of which have bounds, has others or none.
// That must add no more than gain to any fingerprint's excess.
func (s *Sum) replacing(places []int, bounds []*Bounds, gain uint64) *Sum {
	if len(places) == 0 {
		return s
	}
	rest := &Sum{
		named: newNamed(s.names), question: s.question, bits: s.bits, branches: slices.Clone(s.branches), covers: slices.Clone(s.covers),
		lifted: s.lifted, below: unsearched,
	}
	// In an outage nearly all of the whole's peaks are theirs.
	if 2*len(places) < len(s.branches) {
		rest.whole, rest.replaced, rest.gain = s, places, gain
	}
	for _, b := range places {
		rest.add(s.branches[b])
	}
	for i := range s.given {
		rest.given[i], rest.unknown[i] = s.given[i]-rest.given[i], s.unknown[i]-rest.unknown[i]
		rest.rough[i] = s.rough[i] - rest.rough[i]
	}
	for i, b := range places {
		rest.branches[b], rest.covers[b] = nil, Cover{}
		if bounds[i] != nil {
			rest.put(b, bounds[i], rest.add(bounds[i]))
		}
	}
	rest.addThresholds()
	return rest
}

// search finds a sum's peaks. If it can, it takes the whole's, and changes the excess of the branches that were replaced.
func (s *Sum) search(cut uint64) (peaks []Peak, below uint64) {
	// A search of the whole for a lower cut would take longer than one of s.
	shared := s.whole != nil && (saturate(s.whole.below, s.gain) < cut || s.gain == 0 && !s.replacedMakeManyPeaks(cut))
	if shared {
		peaks, below = s.whole.Peaks(cut - s.gain)
		below = saturate(below, s.gain)
	}
	if !shared || below >= cut {
		return findPeaks(s.covers, s.bits, cut)
	}
	slices.SortFunc(peaks, byFingerprint)
	for _, b := range s.replaced {
		old, walk := s.whole.covers[b].Walk(), s.covers[b].Walk()
		for i := range peaks {
			peaks[i].Excess += walk.Excess(peaks[i].Fingerprint) - old.Excess(peaks[i].Fingerprint)
		}
	}
	return slices.DeleteFunc(peaks, func(p Peak) bool { return p.Excess == 0 }), below
}

// ceilingsPerPeak is about how many ceilings a search sums in the time that one peak takes. It sets only the speed.
const ceilingsPerPeak = 256

// replacedMakeManyPeaks reports whether the whole's peaks at a cut would take longer than a search of s, by those that the replaced branches make alone.
func (s *Sum) replacedMakeManyPeaks(cut uint64) bool {
	ceilings, peaks := tableLen, 0
	for i := range s.covers {
		ceilings += s.covers[i].Ceilings.Len()
	}
	for _, b := range s.replaced {
		cover := s.whole.covers[b]
		for level, n := range cover.Ceilings.Levels() {
			if n > 0 && item.Level(level).Ceiling()-cover.Threshold >= cut {
				peaks += int(n)
			}
		}
	}
	return peaks*ceilingsPerPeak > ceilings
}

// Without ends a pass, and returns the list as if some branches had listed nothing. It is only to be read.
// What they added to the dropped subtotals stays, which makes that bound no less true.
func (l *List) Without(places []int) *List {
	l.Subtotals()
	rest, gone, heard := new(*l), make([]bool, len(l.readers)), false
	rest.readers, rest.sift = slices.Clone(l.readers), nil
	for _, b := range places {
		gone[b], heard = true, heard || l.readers[b].heard
		rest.floor, rest.readers[b] = rest.floor-rest.readers[b].floor, reader{}
	}
	rest.open = maps.Clone(l.open)
	if !heard {
		return rest
	}
	isGone := func(h holding) bool { return gone[h.branch()] }
	for id, t := range l.open {
		if !slices.ContainsFunc(t.holders, isGone) {
			continue
		}
		less := &Subtotal{entry: t.entry, covered: t.covered, holders: slices.DeleteFunc(slices.Clone(t.holders), isGone)}
		for _, h := range t.holders {
			if isGone(h) {
				less.entry.Value, less.covered = less.entry.Value-h.value(), less.covered-l.readers[h.branch()].floor
			}
		}
		rest.open[id] = less
	}
	return rest
}

// addAnswered gives an incomplete verdict its parts over fewer branches.
func (s *Sum) addAnswered(v *Verdict, list *List, key func(item.ID) string) {
	var missing, listed []int
	for b, p := range v.parts {
		if p.Missing {
			missing = append(missing, b)
		} else {
			v.overflow = saturate(v.overflow, p.Source.Unnamed.Overflow(s.question.Selection.Counter))
		}
		if p.Missing || p.Source.Lacks(s.question.counters()) {
			listed = append(listed, b)
		}
	}
	without := func(places []int) *Verdict {
		part := &Verdict{question: s.question, k: v.k, parts: v.parts, bounded: true}
		s.Without(places).bound(part, list.Without(places), key)
		return part
	}
	if len(missing) > 0 {
		v.answered = without(missing)
		v.shares = make(map[string]Row, len(v.answered.rows))
		for _, row := range v.answered.rows {
			v.shares[row.Key] = row
		}
	}
	if len(listed) > len(missing) {
		v.sound = without(listed)
	}
}

func (row Row) listable() bool { return row.Key != "" && row.Lower > 0 }

// places returns those of the rows that are to be listed, in order: the top k of
// the branches that answered, and if those have fewer items, the best of the others.
func (v Verdict) places() (places []int) {
	first := map[string]bool{}
	if v.answered != nil {
		for _, row := range v.answered.rows {
			first[row.Key] = true
		}
	}
	spare := v.k - len(first)
	for i, row := range v.rows {
		if first[row.Key] {
			places = append(places, i)
		} else if row.listable() && spare > 0 {
			places, spare = append(places, i), spare-1
		}
	}
	return places
}

// outsidersAmong returns those of some unlisted rows that are in the top k by their lower bounds.
func (v Verdict) outsidersAmong(unlisted []Row) (outsiders []Row) {
	if v.answered == nil {
		return nil
	}
	slices.SortFunc(unlisted, ByRank)
	for _, row := range unlisted {
		above, _ := slices.BinarySearchFunc(v.rows, row, ByRank)
		if row.listable() && above+len(outsiders) < v.k {
			outsiders = append(outsiders, row)
		}
	}
	return outsiders
}

// Share bounds a listed row's total over just the branches that answered.
func (v Verdict) Share(row Row) Row {
	if v.answered != nil {
		row = v.shares[row.Key]
	}
	row.Upper = saturate(row.Upper, v.overflow)
	return row
}

// AnsweredRest bounds the total, over just the branches that answered, of every item that is not among the Rows.
func (v Verdict) AnsweredRest() uint64 {
	return saturate(cmp.Or(v.answered, &v).rival.Upper, v.overflow)
}

// AnsweredIsProven reports whether the Rows have the true top k of the branches that answered, and each of those its exact Share.
func (v Verdict) AnsweredIsProven() bool {
	part := *cmp.Or(v.answered, &v)
	part.complete, part.also = true, [item.MaxColumns][]Amount{}
	return part.Exact() && v.overflow == 0
}

// Outsiders returns the items that are not among the Rows, but would be in the top k by their lower
// bounds, which count the missing branches at their old snapshots. The caller must not change them.
func (v Verdict) Outsiders() []Row { return v.outsiders }

// CertainAmongAnswered reports, for each of the Rows, whether it is proven to be in the top k
// of the branches that are not Missing, and lack nothing in some of the question's counters.
func (v Verdict) CertainAmongAnswered(counters item.CounterSet) []bool {
	certain := make([]bool, len(v.rows))
	// The proof is over the branches that lack nothing in any of them.
	if slices.ContainsFunc(v.parts, func(p Part) bool {
		return !p.Missing && p.Source.Lacks(counters) != p.Source.Lacks(v.question.counters())
	}) {
		return certain
	}
	part, proven := cmp.Or(v.sound, v.answered, &v), map[string]bool{}
	for _, row := range part.rows {
		proven[row.Key] = part.Certain(row)
	}
	for i, row := range v.rows {
		certain[i] = proven[row.Key]
	}
	return certain
}
