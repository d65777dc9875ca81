package plan

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/item"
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

// An estimator knows which fraction of the traffic is at branches whose lists show
// a value of some size, relative to the branch's traffic.
type estimator struct {
	// weight is that of all lists, and none counts for more than most.
	weight, most float64
	// shown is by sizeBin.
	shown [sizeBins]float32
}

const sizeBins = 1 << 10

// sizeBin puts a ratio on a scale of four steps to each doubling.
func sizeBin(value, weight float64) int {
	return int(math.Float32bits(float32(value/max(weight, 1))) >> 21 % sizeBins)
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
		bin := sizeBin(l.rest, l.weight)
		e.shown[bin] += float32(l.weight / max(e.weight, 1))
	}
	for bin := 1; bin < sizeBins; bin++ {
		e.shown[bin] += e.shown[bin-1]
	}
	return e
}

// An observed item gathers the values that are on the lists.
type observed struct {
	// lower is the sum of those that came with the id, and seen that of all.
	lower uint64
	seen  float32
	// hidden is what they stand for at other branches, and most the largest part of that.
	hidden, most float32
	spread       float32
	holders      int32
}

// observe returns o with one more value, from a branch with so much traffic.
func (e *estimator) observe(o observed, value uint64, weight float64) observed {
	weight = min(weight, e.most)
	own := float32(weight / max(e.weight, 1))
	shown := min(1, max(e.shown[sizeBin(float64(value), weight)], own, 1e-6))
	hidden := float32(value) * (1/shown - 1)
	o.lower, o.hidden, o.most = o.lower+value, o.hidden+hidden, max(o.most, hidden)
	o.seen, o.spread, o.holders = o.seen+float32(value), o.spread+own/shown, o.holders+1
	return o
}

// with adds what the runners-up have under o's fingerprint. That may be of another item, so it leaves the lower bound.
func (o observed) with(r observed) observed {
	return observed{o.lower, o.seen + r.seen, o.hidden + r.hidden, max(o.most, r.most), o.spread + r.spread, o.holders + r.holders}
}

// A candidate is an item that might be named.
type candidate struct {
	id item.ID
	// lower is the sum of the values that were seen. The total is likely to be from low to high.
	lower     uint64
	low, high float64
	// spread is the fraction of the branches at which it is large.
	spread float64
	// lent means that another view has named it, and knows its total. Such an item is named if it only might survive.
	lent bool
	// nameless means that it is only a runner-up, so that its id has just the fingerprint, and lower is its value at one branch.
	nameless bool
}

func knownCandidate(id item.ID, total uint64) candidate {
	return candidate{id: id, lower: total, low: float64(total), high: float64(total), spread: 1}
}

func (c candidate) proven() uint64 { return c.lower }

// candidate leaves out what the largest value stands for, so that an item which
// one branch holds alone is not taken for one that all do.
func (o observed) candidate(id item.ID) candidate {
	hidden, doubt := float64(max(0, o.hidden-o.most)), 1/math.Sqrt(float64(o.holders))
	seen := max(float64(o.lower), float64(o.seen))
	c := candidate{id: id, lower: o.lower, low: seen + hidden*(1-doubt/2), high: seen + hidden*(1+1.5*doubt)}
	if o.holders > 1 {
		c.spread = min(1, float64(o.spread))
	}
	return c
}

// rangeBitsFor returns by how many of their ids' first bits so many entries are to be divided, for a map of each part to stay in the processor's cache.
func rangeBitsFor(entries int) int { return bits.Len(uint(entries / (32 << 10))) }

// leadingCandidates returns the n best of the present members' leaders.
func (r *rounds) leadingCandidates(n int) []candidate {
	var lists []list
	leading := slices.DeleteFunc(r.present(), func(b int) bool { return r.members[b].leaders() == nil })
	for _, b := range leading {
		lists = append(lists, list{r.members[b].said.Total, float64(r.members[b].leaders().Beyond)})
	}
	e, seen, runners := newEstimator(lists), map[item.ID]observed{}, map[item.Fingerprint]observed{}
	// The lists are in order of id, and are taken one range at a time.
	best, rest, count := shortlist{n: n}, make([]report.Leaders, len(leading)), 0
	for i, b := range leading {
		rest[i] = *r.members[b].leaders()
		count += len(rest[i].Entries) + len(rest[i].Runners)
	}
	rangeBits := min(rangeBitsFor(count), r.bits())
	for part := range item.Fingerprint(1) << rangeBits {
		clear(seen)
		clear(runners)
		for i := range rest {
			l := &rest[i]
			for ; len(l.Runners) > 0 && l.Runners[0].Fingerprint()>>(r.bits()-rangeBits) == part; l.Runners = l.Runners[1:] {
				runner := l.Runners[0]
				before := runners[runner.Fingerprint()]
				o := e.observe(before, runner.Least(), lists[i].weight)
				o.lower = max(before.lower, runner.Least())
				runners[runner.Fingerprint()] = o
			}
			for ; len(l.Entries) > 0 && l.Entries[0].ID.Hi>>(64-rangeBits) == uint64(part); l.Entries = l.Entries[1:] {
				entry := &l.Entries[0]
				seen[entry.ID] = e.observe(seen[entry.ID], entry.Value, lists[i].weight)
			}
		}
		for id, o := range seen {
			best.add(o.with(runners[id.Fingerprint(r.bits())]).candidate(id))
		}
		for id := range seen {
			delete(runners, id.Fingerprint(r.bits()))
		}
		for fp, o := range runners {
			c := o.candidate(item.ID{Hi: uint64(fp) << (64 - r.bits())})
			c.nameless = true
			best.add(c)
		}
	}
	return best.sorted()
}

// A shortlist keeps the n candidates that might be the largest, of any number that it is given.
type shortlist struct {
	n    int
	kept []candidate
	// last is the n-th as of the latest sort, once there have been so many.
	last *candidate
}

func (s *shortlist) add(c candidate) {
	if s.last == nil || byPromise(c, *s.last) < 0 {
		s.kept = append(s.kept, c)
	}
	if len(s.kept) == 2*s.n {
		s.sorted()
	}
}

// sorted returns them, the best first.
func (s *shortlist) sorted() []candidate {
	slices.SortFunc(s.kept, byPromise)
	if len(s.kept) >= s.n {
		s.kept, s.last = s.kept[:s.n], new(s.kept[s.n-1])
	}
	return s.kept
}

func byPromise(a, b candidate) int {
	if a.high != b.high {
		return cmp.Compare(b.high, a.high)
	}
	return a.id.Compare(b.id)
}

// merged returns the n best of some estimates and some candidates whose totals are known. Those replace any estimate of theirs.
func merged(estimates, known []candidate, n int) []candidate {
	best, isKnown := shortlist{n: n}, map[item.ID]bool{}
	for _, c := range known {
		best.add(c)
		isKnown[c.id] = true
	}
	for _, c := range estimates {
		if !isKnown[c.id] {
			best.add(c)
		}
	}
	return best.sorted()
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
