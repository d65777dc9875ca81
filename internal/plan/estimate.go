package plan

import (
	"cmp"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// An item that every branch holds a little of leads at few of them, so the sum
// of the values on the branches' lists ranks it far too low. But if the i-th
// fastest branch lists its depth/i largest items, then an item of any total is on
// about as many lists whether one branch holds it or thousands. Each value that
// is seen then stands for those of its size that the shorter lists hide, as in
// the Horvitz-Thompson estimator. Estimates pick names; only lower bounds prove.

// listDepth returns how many leaders the i-th fastest branch lists, counting from 0.
func listDepth(depth float64, i int) int { return int(depth / float64(i+1)) }

// A list is how much traffic a branch has, and the largest value that it did not list.
type list struct{ weight, rest float64 }

// An estimator knows which share of the traffic is at branches whose lists show
// a value of some size, relative to the branch's traffic.
type estimator struct {
	// weight is that of all lists, and none counts for more than most.
	weight, most float64
	// shown is by sizeClass.
	shown [sizeClasses]float32
}

const sizeClasses = 1 << 10

// sizeClass puts a ratio on a scale of four steps to each doubling.
func sizeClass(value, weight float64) int {
	return int(math.Float32bits(float32(value/max(weight, 1))) >> 21 % sizeClasses)
}

func newEstimator(lists []list) *estimator {
	weights := make([]float64, len(lists))
	for i, l := range lists {
		weights[i] = l.weight
	}
	e := &estimator{most: outsized * report.TotalCap(weights)}
	for _, l := range lists {
		e.weight += min(l.weight, e.most)
	}
	for _, l := range lists {
		l.weight = min(l.weight, e.most)
		class := sizeClass(l.rest, l.weight)
		e.shown[class] += float32(l.weight / max(e.weight, 1))
	}
	for class := 1; class < sizeClasses; class++ {
		e.shown[class] += e.shown[class-1]
	}
	return e
}

// An observed item gathers the values that are on the lists.
type observed struct {
	lower uint64
	// hidden is what they stand for at other branches, and most the largest part of that.
	hidden, most float32
	spread       float32
	holders      int32
}

func (e *estimator) observe(o *observed, value uint64, weight float64) {
	weight = min(weight, e.most)
	own := float32(weight / max(e.weight, 1))
	shown := min(1, max(e.shown[sizeClass(float64(value), weight)], own, 1e-6))
	hidden := float32(value) * (1/shown - 1)
	o.lower, o.hidden, o.most = o.lower+value, o.hidden+hidden, max(o.most, hidden)
	o.spread, o.holders = o.spread+own/shown, o.holders+1
}

// A candidate is an item that might be named.
type candidate struct {
	id item.ID
	// lower is the sum of the values that were seen. The total is likely to be from low to high.
	lower     uint64
	low, high float64
	// spread is the share of the branches at which it is large.
	spread float64
	// lent means that the branches have its name and value in the lender's reports.
	lent bool
}

func (c candidate) proven() uint64 { return c.lower }

// candidate leaves out what the largest value stands for, so that an item which
// one branch holds alone is not taken for one that all do.
func (o observed) candidate(id item.ID) candidate {
	hidden, doubt := float64(max(0, o.hidden-o.most)), 1/math.Sqrt(float64(o.holders))
	if off("estimator") {
		hidden = 0
	}
	c := candidate{id: id, lower: o.lower, low: float64(o.lower) + hidden*(1-doubt/2), high: float64(o.lower) + hidden*(1+1.5*doubt)}
	if o.holders > 1 {
		c.spread = min(1, float64(o.spread))
	}
	return c
}

// leadingCandidates returns the n best of the present members' leaders.
func (r *rounds) leadingCandidates(n int) []candidate {
	var entries [][]proof.Entry
	var lists []list
	for _, b := range r.present() {
		if m := &r.members[b]; m.leaders() != nil {
			entries, lists = append(entries, m.leaders().Entries), append(lists, list{m.said.Total, float64(m.leaders().Rest)})
		}
	}
	e, best := newEstimator(lists), shortlist{n: n}
	var seen []observed
	for g := range groups(entries) {
		seen = append(seen[:0], make([]observed, len(g.ids))...)
		for _, l := range g.listed {
			e.observe(&seen[l.item], l.value, lists[l.list].weight)
		}
		for i, id := range g.ids {
			best.add(seen[i].candidate(id))
		}
	}
	return bestCandidates(best.kept, n)
}

// A shortlist keeps at least the n candidates that might be the largest, of any number that it is given.
type shortlist struct {
	n    int
	kept []candidate
	// cut is the least high that can still be among those, and left how many were kept when it was found.
	cut  float64
	left int
}

func (s *shortlist) add(c candidate) {
	if c.high >= s.cut {
		s.kept = append(s.kept, c)
		if len(s.kept) > 2*max(s.n, s.left) {
			s.trim()
		}
	}
}

func (s *shortlist) trim() {
	if len(s.kept) > s.n {
		s.cut = kthOf(s.kept, s.n, func(c candidate) float64 { return c.high })
		s.kept = slices.DeleteFunc(s.kept, func(c candidate) bool { return c.high < s.cut })
	}
	s.left = len(s.kept)
}

// bestCandidates returns the n that might be the largest, in that order.
func bestCandidates(all []candidate, n int) []candidate {
	s := shortlist{n: n, kept: all}
	s.trim()
	slices.SortFunc(s.kept, func(a, b candidate) int {
		if a.high != b.high {
			return cmp.Compare(b.high, a.high)
		}
		return a.id.Compare(b.id)
	})
	return s.kept[:min(len(s.kept), n)]
}

// kth returns the k-th largest of values, and at least 1. It sorts them.
func kth[T uint64 | float64](values []T, k int) T {
	if len(values) < k {
		return 1
	}
	slices.Sort(values)
	return max(1, values[len(values)-k])
}

// kthOf returns the k-th largest of some figure of the candidates, and at least 1.
func kthOf[T uint64 | float64](candidates []candidate, k int, figure func(candidate) T) T {
	values := make([]T, len(candidates))
	for i, c := range candidates {
		values[i] = figure(c)
	}
	return kth(values, k)
}
