package proof

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/fernway/treetop/internal/item"
)

// A missing branch may have a few large items that nobody else has heard of. If
// each could stand for any number of items, it would leave no smaller row certain.
// But a single ceiling stands for one item, which can push only one row out of the top k.

// singlesBeyond returns those of the ceilings of Beyond that stand for only one item.
func (b *Bounds) singlesBeyond(match *Match) []Ceiling {
	all := append(b.dropped(match), b.Ceilings...)
	for _, c := range b.Ceilings {
		if _, single := slices.BinarySearch(b.Singles, c); !single {
			all = append(all, c) // a second time, so that it is not alone
		}
	}
	slices.Sort(all)
	return alone(all)
}

// A share is the part of a fingerprint's excess that comes from so many single ceilings.
type share struct {
	excess   uint64
	ceilings int
}

// shares adds up the single ceilings of the branches that have not finished a list.
// Those that have the question's names are left out, since they seldom have any.
func (s *Sum) shares(list *List) map[item.Fingerprint]share {
	shares := map[item.Fingerprint]share{}
	for b, bounds := range s.branches {
		if bounds == nil || list.readers[b].finished >= max(1, list.passes) || len(bounds.Singles) == 0 && bounds.Names == s.names {
			continue
		}
		for _, c := range bounds.singlesBeyond(s.match(bounds.Names)) {
			sum := shares[c.Fingerprint()]
			shares[c.Fingerprint()] = share{sum.excess + c.Level().Ceiling() - bounds.Threshold, sum.ceilings + 1}
		}
	}
	return shares
}

// rivals bounds the items that have neither a name nor a subtotal.
type rivals struct {
	shares map[item.Fingerprint]share
	// Each of the few stands for one item, and many for all the others. None is stronger than all.
	few       []Row
	many, all Row
}

// add takes some items that are each at most base plus their fingerprint's excess: a peak's, or else below.
// Each single ceiling goes to one item, so the j-th largest under a peak has at most a j-th of that share.
func (r *rivals) add(base Row, peaks []Peak, below uint64) {
	above := func(excess uint64) Row { return Row{Key: base.Key, Upper: saturate(base.Upper, excess)} }
	r.many, r.all = stronger(r.many, above(below)), stronger(r.all, above(below))
	for _, peak := range peaks {
		s := r.shares[peak.Fingerprint]
		rest := peak.Excess - s.excess
		r.many, r.all = stronger(r.many, above(rest)), stronger(r.all, above(peak.Excess))
		for j := 1; j <= s.ceilings; j++ {
			r.few = append(r.few, above(rest+s.excess/uint64(j)))
		}
	}
}

// strongest bounds the n items that could rank highest, in that order. It takes the rivals
// under the open fingerprints and the rows, and adds the rivals under all other fingerprints.
func (s *Sum) strongest(r *rivals, rows []Row, list *List, n int) []Row {
	first := func(rows []Row) []Row {
		rows = slices.Concat(rows, r.few, slices.Repeat([]Row{r.many}, n))
		slices.SortFunc(rows, func(a, b Row) int { return cmp.Or(cmp.Compare(b.Upper, a.Upper), strings.Compare(a.Key, b.Key)) })
		r.few = nil
		return slices.Clone(rows[:n])
	}
	if rows = first(rows); list.all {
		return rows
	}
	last := rows[n-1].Upper
	peaks, below := s.Peaks(max(1, last-min(last, s.floor)))
	r.add(Row{Upper: s.floor}, slices.DeleteFunc(peaks, func(p Peak) bool { return list.opened[p.Fingerprint] }), below)
	return first(rows)
}

// A missing branch's threshold is added to the bound of every rival, since any one
// may have that much. But not all can: the branch's small items add up to only so much.

// withoutSmall bounds the k+1 strongest items as if the branches that have a Small had no small values, and returns the sum of those.
func (s *Sum) withoutSmall(k int, e Evidence) (large []Row, small uint64) {
	branches := slices.Clone(s.branches)
	for b, bounds := range branches {
		if bounds != nil && bounds.Small > 0 {
			branches[b], small = new(*bounds), saturate(small, bounds.Small)
			branches[b].Threshold = 0
		}
	}
	e.Thorough = false
	if small == 0 {
		return nil, 0
	}
	return Add(s.question, s.names, branches).Judge(k, e).strongest, small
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
		return needed <= v.small
	})
	if safe == 0 {
		return 0
	}
	return v.rows[safe-1].Lower
}
