package plan

import (
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

// An item that every branch holds a little of leads at few of them, so the sum
// of the values on the branches' lists ranks it far too low. But if the i-th
// fastest branch lists its depth/i largest items, then an item of any total is on
// about as many lists whether one branch holds it or thousands. Each value that
// is seen then stands for those of its size that the shorter lists hide, as in
// the Horvitz-Thompson estimator. Estimates pick names; only lower bounds prove.

// listDepth returns how many leaders the i-th fastest branch lists, counting from 0.
func listDepth(depth float64, i int) int { return int(depth / float64(i+1)) }

// A list is how much traffic a branch has, the largest value that it did not list, and its region.
type list struct {
	weight, rest float64
	region       string
}

// An estimator knows which fraction of the traffic is at branches whose lists show
// a value of some size, relative to the branch's traffic.
type estimator struct {
	// standsFor has 1 over that fraction, by sizeBin.
	standsFor [sizeBins]float32
	scales    []scale
	// regions is by their numbers, of which 0 is for none.
	regions []region
}

// A region has a share of the traffic, and its lists can hide at most rests of an item.
type region struct {
	share float32
	rests float64
}

// A scale has 1 over a list's traffic, its share of all the lists' traffic, 1 over that share, and its region's number.
type scale struct {
	perWeight, share, standsFor float32
	region                      int32
}

const (
	sizeBins = 1 << 10
	// leastShown bounds what one value can stand for.
	leastShown = 1e-6
	// An item is taken for a whole region's if it is large at regionSpread of that. Its total then grows by this power of the holders' traffic.
	regionSpread, regionPower = 0.2, 0.75
)

// sizeBin puts a ratio on a scale of four steps to each doubling.
func sizeBin(ratio float32) uint32 { return math.Float32bits(ratio) >> 21 % sizeBins }

func newEstimator(lists []list) *estimator {
	weights := make([]float64, len(lists))
	for i, l := range lists {
		weights[i] = l.weight
	}
	most, all := outsized*report.TotalCap(weights), 0.0
	for _, l := range lists {
		all += min(l.weight, most)
	}
	e, numbers := &estimator{scales: make([]scale, len(lists)), regions: make([]region, 1)}, map[string]int32{}
	var from [sizeBins]float32
	for i, l := range lists {
		weight := min(l.weight, most)
		share := float32(weight / max(all, 1))
		number := numbers[l.region]
		if number == 0 && l.region != "" {
			number, e.regions = int32(len(e.regions)), append(e.regions, region{})
			numbers[l.region] = number
		}
		e.regions[number].share += share
		e.regions[number].rests += l.rest
		e.scales[i] = scale{float32(1 / max(weight, 1)), share, 1 / min(1, max(share, leastShown)), number}
		from[sizeBin(float32(l.rest)*e.scales[i].perWeight)] += share
	}
	var shown float32
	for bin, share := range from {
		shown += share
		e.standsFor[bin] = 1 / min(1, max(shown, leastShown))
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
	// share is the holders' share of the traffic, and region theirs if all are in one.
	share  float32
	region int32
}

// observe adds to o a value from one of the lists, but not to its lower bound.
func (e *estimator) observe(o *observed, value float32, list int) {
	s := &e.scales[list]
	// Positive floats are in the order of their bits, which compare without a branch.
	standsFor := math.Float32frombits(min(math.Float32bits(e.standsFor[sizeBin(value*s.perWeight)]), math.Float32bits(s.standsFor)))
	hidden := value * (standsFor - 1)
	o.hidden, o.most = o.hidden+hidden, math.Float32frombits(max(math.Float32bits(o.most), math.Float32bits(hidden)))
	if o.holders == 0 {
		o.region = s.region
	} else if o.region != s.region {
		o.region = 0
	}
	o.share += s.share
	o.seen, o.spread, o.holders = o.seen+value, o.spread+s.share*standsFor, o.holders+1
}

// mayReach reports whether o's candidate could have so much as its high. It costs far less than making that.
func (e *estimator) mayReach(o *observed, high float64) bool {
	most := 1.001*o.seen + 2.5*(o.hidden-o.most)
	return float64(most) >= high || o.holders > 1 && o.region != 0 && float64(most*e.regions[o.region].share) >= high*float64(o.share)
}

// with adds what the runners-up have under o's fingerprint. That may be of another item, so it leaves the lower bound.
func (o observed) with(r observed) observed {
	if r.region != o.region {
		o.region = 0
	}
	return observed{o.lower, o.seen + r.seen, o.hidden + r.hidden, max(o.most, r.most), o.spread + r.spread, o.holders + r.holders, o.share + r.share, o.region}
}

// A candidate is an item that might be named.
type candidate struct {
	id item.ID
	// lower is the sum of the values that were seen. The total is likely to be from low to high.
	lower     uint64
	low, high float64
	// spread is the fraction of the branches at which it is large.
	spread float64
	// beside is what has been seen of other items with its fingerprint. Among the thousands
	// that come near a large k's cut, some two usually share one, and would survive together.
	beside float32
	// lent means that another view has named it, and knows its total.
	lent bool
	// nameless means that it is only a runner-up, so that its id has just the fingerprint, and lower is its value at one branch.
	nameless bool
}

func knownCandidate(id item.ID, total uint64) candidate {
	return candidate{id: id, lower: total, low: float64(total), high: float64(total), spread: 1}
}

// margin is by what factor the total may yet be above high: among thousands of rough estimates, some are far out.
func (c candidate) margin() float64 { return 1 + 0.7*(c.high-c.low)/max(c.high, 1) }

func (c candidate) proven() uint64 { return c.lower }

// candidate leaves out what the largest value stands for, so that an item which
// one branch holds alone is not taken for one that all do.
func (e *estimator) candidate(o *observed, id item.ID) candidate {
	hidden, doubt := float64(max(0, o.hidden-o.most)), 1/math.Sqrt(float64(o.holders))
	seen := max(float64(o.lower), float64(o.seen))
	c := candidate{id: id, lower: o.lower, low: seen + hidden*(1-doubt/2), high: seen + hidden*(1+1.5*doubt)}
	if o.holders > 1 {
		c.spread = min(1, float64(o.spread))
	}
	// A region has few long lists, so what its short ones hide may be on none. The branches that do not show the item are taken to have less of it.
	if r := e.regions[o.region]; o.holders > 1 && o.region != 0 && o.spread >= regionSpread*r.share {
		whole := seen * math.Pow(float64(r.share/max(o.share, leastShown)), regionPower)
		c.high = max(c.high, min(whole, seen+r.rests))
	}
	return c
}

// An observedTally has what has been observed of some items.
type observedTally struct {
	numbering
	observed []observed
}

func (t *observedTally) of(id item.ID) *observed {
	number, isNew := t.number(id)
	if isNew {
		t.observed = append(slices.Grow(t.observed[:number], cap(t.ids)-number), observed{})
	}
	return &t.observed[number]
}

// steadyTotal returns about the sum of a histogram's items, if the few largest count only as the next does.
// Under a narrow prefix one huge object can be most of a branch's bytes, and says nothing of its other items.
func steadyTotal(h *item.Histogram) (total float64) {
	highest := h.Leaving(min(leastLeaders, h.Above(0)/4), 0)
	for level, n := range h {
		total += float64(n) * float64(min(item.Level(level), highest).Ceiling())
	}
	return total
}

// leadingCandidates returns the n best of the present members' leaders.
func (r *rounds) leadingCandidates(n int) []candidate {
	lists, rest, count := make([]list, 0, len(r.members)), make([]report.Leaders, 0, len(r.members)), 0
	for _, b := range r.present() {
		if l := r.members[b].leaders(); l != nil {
			lists, rest = append(lists, list{steadyTotal(l.Histogram), float64(l.Beyond), r.members[b].Region}), append(rest, *l)
			count += len(l.Entries) + len(l.Runners)
		}
	}
	e, best, bits := newEstimator(lists), shortlist{n: n}, r.bits()
	idOf := func(fp item.Fingerprint) item.ID { return item.ID{Hi: uint64(fp) << (64 - bits)} }
	// The lists are in order of id, and are taken one range at a time.
	var seen, runners, together observedTally
	rangeBits := min(rangeBitsFor(count), bits)
	for part := range item.Fingerprint(1) << rangeBits {
		seen.reset()
		runners.reset()
		for i := range rest {
			entries, ups := rest[i].Entries, rest[i].Runners
			for ; len(ups) > 0 && ups[0].Fingerprint()>>(bits-rangeBits) == part; ups = ups[1:] {
				o, value := runners.of(idOf(ups[0].Fingerprint())), ups[0].Least()
				e.observe(o, float32(value), i)
				o.lower = max(o.lower, value)
			}
			for ; len(entries) > 0 && entries[0].ID.Hi>>(64-rangeBits) == uint64(part); entries = entries[1:] {
				o := seen.of(entries[0].ID)
				e.observe(o, float32(entries[0].Value), i)
				o.lower += entries[0].Value
			}
			rest[i].Entries, rest[i].Runners = entries, ups
		}
		named := make([]bool, len(runners.ids))
		together.reset()
		for number, id := range seen.ids {
			if o := &seen.observed[number]; e.mayReach(o, best.floor/4) {
				together.of(idOf(id.Fingerprint(bits))).seen += o.seen
			}
		}
		for number, id := range seen.ids {
			o, fp := seen.observed[number], idOf(id.Fingerprint(bits))
			if up, found := runners.find(fp); found {
				o, named[up] = o.with(runners.observed[up]), true
			}
			if e.mayReach(&o, best.floor) {
				c := e.candidate(&o, id)
				c.beside = max(0, together.of(fp).seen-seen.observed[number].seen)
				best.add(c)
			}
		}
		for number, id := range runners.ids {
			if o := &runners.observed[number]; !named[number] && e.mayReach(o, best.floor) {
				c := e.candidate(o, id)
				c.nameless = true
				best.add(c)
			}
		}
	}
	return best.sorted()
}
