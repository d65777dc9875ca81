package proof

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/fernway/treetop/internal/core/item"
)

// A missing branch may have a few large items that nobody else has heard of. If
// each could stand for any number of items, it would leave no smaller row certain.
// But a single ceiling stands for one item, which can push only one row out of the top k.

// singlesWith takes the ceilings of some dropped names, and returns those of the cover with them that stand for only one item.
func (b *Bounds) singlesWith(named []Ceiling) Ceilings {
	if len(named) == 0 && b.Singles.Len() == b.Ceilings.Len() {
		return b.Ceilings
	}
	own, singles, cell := b.Ceilings.list(), b.Singles.list(), lastCell{cover: &b.Cover}
	found := make([]Ceiling, 0, len(singles)+len(named))
	for len(own)+len(named) > 0 {
		var c Ceiling
		var single bool
		if len(named) == 0 || len(own) > 0 && own[0].Fingerprint() <= named[0].Fingerprint() {
			c, own = own[0], own[1:]
			cell.pass(c)
			singles = from(singles, c.Fingerprint())
			single = len(singles) > 0 && singles[0] == c
		} else {
			// A cell's ceiling may be for another item under the same fingerprint.
			c, named, single = named[0], named[1:], cell.spill(named[0].Fingerprint()) == 0
		}
		for len(named) > 0 && named[0].Fingerprint() == c.Fingerprint() {
			named, single = named[1:], false
		}
		if single {
			found = append(found, c)
		}
	}
	return ownCeilings(found)
}

// A singleSum is the part of a fingerprint's excess that comes from so many single ceilings.
type singleSum struct {
	excess   uint64
	ceilings int
}

// A singleCover has ceilings whose excess goes to at most so many items.
type singleCover struct {
	Cover
	sharers int
}

// singles returns the single ceilings of each branch that has not finished a list. Those that have just
// answered on the question's names are left out: they are thousands, and none of their ceilings makes a rival.
func (s *Sum) singles(list *List, parts []Part) (singles []singleCover) {
	for b, bounds := range s.branches {
		if bounds != nil && list.readers[b].finished < max(1, list.passes) && (parts[b].Missing || bounds.Names != s.names) {
			singles = append(singles, singleCover{Cover{Threshold: bounds.Threshold, Ceilings: bounds.singlesWith(bounds.dropped(s.match(bounds.Names)))}, max(1, bounds.Sharers)})
		}
	}
	return singles
}

// singleSums adds up the single ceilings under each of some peaks, which are in order of fingerprint.
func singleSums(singles []singleCover, peaks []Peak) []singleSum {
	sums := make([]singleSum, len(peaks))
	for _, cover := range singles {
		// In an outage there are millions of either kind, so each list is searched for the next of the other.
		walk := cover.Walk()
		for i := 0; i < len(peaks); {
			rest := walk.from(peaks[i].Fingerprint)
			if len(rest) == 0 {
				break
			} else if c := rest[0]; c.Fingerprint() == peaks[i].Fingerprint {
				sum := sums[i]
				sums[i] = singleSum{sum.excess + c.Level().Ceiling() - cover.Threshold, sum.ceilings + cover.sharers}
			}
			skipped, _ := slices.BinarySearchFunc(peaks[i+1:], Peak{Fingerprint: rest[0].Fingerprint()}, byFingerprint)
			i += 1 + skipped
		}
	}
	return sums
}

// rivals bounds the items that have neither a name nor a subtotal.
type rivals struct {
	// singles is nil if no ceiling is to count as single.
	singles func() []singleCover
	// Each of the few stands for one item, and many for all the others. None is stronger than all.
	few       []Row
	many, all Row
}

// add takes some items that are each at most base plus their fingerprint's excess: a peak's, or else below.
// Each single ceiling goes to one item, so the j-th largest under a peak has at most a j-th of that sum.
func (r *rivals) add(base Row, peaks []Peak, below uint64) {
	above := func(excess uint64) Row { return Row{Key: base.Key, Upper: saturate(base.Upper, excess)} }
	r.many, r.all = stronger(r.many, above(below)), stronger(r.all, above(below))
	if len(peaks) == 0 {
		return
	}
	var singles []singleCover
	if r.singles != nil {
		singles = r.singles()
	}
	slices.SortFunc(peaks, byFingerprint)
	for i, s := range singleSums(singles, peaks) {
		peak := peaks[i]
		rest := peak.Excess - s.excess
		r.many, r.all = stronger(r.many, above(rest)), stronger(r.all, above(peak.Excess))
		for j := 1; j <= s.ceilings; j++ {
			excess := rest + s.excess/uint64(j)
			if excess <= below {
				break
			}
			r.few = append(r.few, above(excess))
		}
	}
}

// strongest bounds the n items that could rank highest, in that order. It takes the rivals
// under the open fingerprints and the rows, and adds the rivals under all other fingerprints, of which n are known to reach least.
func (s *Sum) strongest(r *rivals, rows []Row, list *List, n int, least uint64) []Row {
	first := func(rows []Row) []Row {
		rows = slices.Concat(rows, r.few, slices.Repeat([]Row{r.many}, n))
		slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Upper, a.Upper), strings.Compare(a.Key, b.Key)) })
		r.few = nil
		return slices.Clone(rows[:n])
	}
	rows = first(rows)
	if list.all {
		return rows
	}
	last := max(rows[n-1].Upper, least)
	peaks, below := s.Peaks(max(1, last-min(last, s.thresholdSum)))
	r.add(Row{Upper: s.thresholdSum}, slices.DeleteFunc(peaks, func(p Peak) bool { return list.opened[p.Fingerprint] }), below)
	return first(rows)
}

// reachedByMissing returns an upper bound that n fingerprints reach by the ceilings of one missing branch alone, or 0.
// An outline has ceilings for all of a branch's large keys, and beside the rows of a narrow question each of them is a peak.
func (s *Sum) reachedByMissing(parts []Part, n int) (upper uint64) {
	for b, cover := range s.covers {
		if !parts[b].Missing || cover.Ceilings.Len() < n {
			continue
		}
		counts, level := cover.Ceilings.Levels(), item.Level(item.Levels-1)
		for reached := int(counts[level]); reached < n; reached += int(counts[level]) {
			level--
		}
		upper = max(upper, saturate(s.thresholdSum, level.Ceiling()-cover.Threshold))
	}
	return upper
}

// A missing branch's threshold is added to the bound of every rival, since any one
// may have that much. But not all can: the items that are not above the threshold add up to at most the residual.

// withoutResiduals bounds the k+1 strongest items as if the branches that have a Residual had no items in it, and returns the sum of the residuals.
func (s *Sum) withoutResiduals(v Verdict, list *List, key func(item.ID) string) (large []Row, residuals uint64) {
	lighter, residuals := s.lightened()
	if residuals == 0 {
		return nil, 0
	}
	v.rows = nil
	lighter.bound(&v, list, key)
	return v.strongest, residuals
}

// lightened returns the sum in which each branch that has a Residual has only the threshold that is Unweighed.
func (s *Sum) lightened() (sum *Sum, residuals uint64) {
	var places []int
	var lighter []*Bounds
	var gain uint64
	for b, bounds := range s.branches {
		if bounds != nil && bounds.Residual > 0 {
			light := new(*bounds)
			light.Threshold = bounds.Unweighed
			places, lighter, residuals = append(places, b), append(lighter, light), saturate(residuals, bounds.Residual)
			// A ceiling's excess grows by what the threshold loses. A name that the sum lacks may become a ceiling, and is then rounded up.
			gain += max(item.LevelOf(bounds.Threshold).Ceiling(), light.Threshold) - light.Threshold
		}
	}
	return s.replacing(places, lighter, gain), residuals
}

// leastSafe returns the lowest of the rows' lower bounds that k other items cannot all reach, or 0.
// The k+1 strongest need the least to reach it, and the row itself needs nothing.
func (v Verdict) leastSafe() uint64 {
	if v.large == nil {
		return 0
	}
	safe := sort.Search(len(v.rows), func(i int) bool {
		var needed uint64
		for _, rival := range v.large[:v.k+1] {
			needed = saturate(needed, v.rows[i].Lower-min(v.rows[i].Lower, rival.Upper))
		}
		return needed <= v.residuals
	})
	if safe == 0 {
		return 0
	}
	return v.rows[safe-1].Lower
}
