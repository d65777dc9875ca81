package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"
)

// Pools, by who can be asked for their items.
const (
	chainWide     = 0 // every branch
	novelties     = 1 // every branch, but only in a flash crowd
	firstRegional = 2
	firstPrivate  = firstRegional + Regions
)

const medianSize = 20e3

// synthetic is traffic in which an item's rate at a branch is the product of the
// branch's weight, the pool's share, the rank's popularity and the branch's
// taste for that item.
type synthetic struct {
	*zipf
	*tree
	spec     Spec
	shape    Shape
	branches []profile
	// Quantiles of taste (mean 1) and of size.
	tastes, sizes []float32
	sizeSeed      stream
	// crowdSize is large, so that the crowd leads in bytes as it does in requests.
	crowdSize uint64
	// leaders is set only if there is churn: see leadingRates.
	leaders []float64
}

// A profile is one branch's part of the distribution.
type profile struct {
	weight       float64
	taste, loads stream
	cache        cache
	stock        []stock
	// walk is how many batches it takes to load every shelf once.
	walk uint64
}

// A stock is a shelf with its traffic.
type stock struct {
	Shelf
	// share is the shelf's part of the branch's requests; mass is the sum of its ranks' popularity.
	share, mass float64
	// place counts the ranks of the branch's earlier shelves. scales turn popularity into the requests of each walk of the load.
	place  int
	scales [2]float64
}

func newSynthetic(spec Spec, shape Shape) (*synthetic, []Branch, error) {
	if spec.Branches < 1 || spec.Counters < 1 || spec.Age < 0 || spec.Today < 0 {
		return nil, nil, errors.New("there must be at least one branch and one counter, and the age must not be negative")
	}
	all := spec.Branches
	spec.Branches = cmp.Or(spec.Models, all)
	s := &synthetic{
		zipf: newZipf(shape.Skew, int(shape.Crowd), spec.Counters), tree: newTree(spec.Seed, shape), spec: spec, shape: shape,
		tastes:   quantiles(1<<8, func(z float64) float64 { return math.Exp(shape.Taste*z - shape.Taste*shape.Taste/2) }),
		sizes:    quantiles(1<<16, func(z float64) float64 { return max(1, medianSize*math.Exp(shape.Sizes*z)) }),
		sizeSeed: newStream(spec.Seed, forSize, 0), crowdSize: uint64(medianSize * math.Exp(3*shape.Sizes)),
	}
	r := newStream(spec.Seed, forWeight, 0)
	weights := withMeanOne(spec.Branches, func(int) float64 { return math.Exp(shape.Spread * normalQuantile(r.float())) })
	scales := withMeanOne(spec.Branches, func(int) float64 { return math.Pow(10, shape.Lopsided*r.float()) })
	branches := make([]Branch, spec.Branches)
	for i, weight := range withMeanOne(spec.Branches, func(i int) float64 { return weights[i] * scales[i] }) {
		p := s.newProfile(i, weight, float64(spec.Counters)*scales[i])
		s.branches = append(s.branches, p)
		b := Branch{Name: fmt.Sprintf("b%04d", i), Weight: weight, LoadBatches: p.walk}
		for _, st := range p.stock {
			b.Shelves = append(b.Shelves, st.Shelf)
		}
		if s.shape.Churn > 0 {
			b.Shelves = append(b.Shelves, Shelf{novelties, noveltyCount})
		}
		if spec.Today > 0 {
			b.LoadBatches, b.TodayBatches = 2*p.walk, p.walk
		}
		branches[i] = b
	}
	if shape.Churn > 0 {
		s.leaders = s.leadingRates()
	}
	for i := spec.Branches; i < all; i++ {
		s.branches, branches = append(s.branches, s.branches[i%spec.Branches]), append(branches, branches[i%spec.Branches])
		branches[i].Name = fmt.Sprintf("b%04d", i)
	}
	return s, branches, nil
}

// withMeanOne draws n values, and scales them to a mean of 1.
func withMeanOne(n int, draw func(i int) float64) []float64 {
	values, sum := make([]float64, n), 0.0
	for i := range values {
		values[i] = draw(i)
		sum += values[i]
	}
	for i := range values {
		values[i] *= float64(n) / sum
	}
	return values
}

func (s *synthetic) newProfile(branch int, weight, counters float64) profile {
	p := profile{weight: weight, taste: newStream(s.spec.Seed, forTaste, uint64(branch))}
	p.loads, p.cache = newStream(s.spec.Seed, forLoad, uint64(branch)), newCache(s.spec.Seed, branch)
	sum, rows := 0.0, 0
	for _, part := range []struct {
		pool         int
		keys, appeal float64
	}{
		{chainWide, s.shape.Overlap, s.shape.Appeal},
		{firstRegional + branch%Regions, s.shape.Regional, 1},
		{firstPrivate + branch, 1 - s.shape.Overlap - s.shape.Regional, 1},
	} {
		if part.keys < 1e-9 {
			continue
		}
		st := stock{Shelf: Shelf{uint32(part.pool), max(1, int(counters*part.keys+.5))}}
		st.mass, st.place = s.mass(st.Len), rows
		st.share = part.keys * part.appeal * st.mass
		sum, rows = sum+st.share, rows+st.Len
		p.stock = append(p.stock, st)
	}
	for i := range p.stock {
		st := &p.stock[i]
		st.share /= sum
		for walk, d := range []time.Duration{s.spec.Age, s.spec.Today} {
			st.scales[walk] = s.spec.Rate * weight * d.Seconds() * st.share / st.mass
		}
	}
	p.walk = uint64((rows + loadRows - 1) / loadRows)
	return p
}

func (s *synthetic) tasteFor(p *profile, it Item) float64 {
	return float64(s.tastes[p.taste.fork(uint64(it))>>56])
}

func (s *synthetic) size(it Item) uint64 {
	if it.Rank() < s.crowd && it.Pool() != novelties {
		return s.crowdSize
	}
	return uint64(int64(s.sizes[s.sizeSeed.fork(uint64(it))>>48]))
}

// update returns the row for so many requests of an item.
func (s *synthetic) update(it Item, requests uint64) Update {
	return Update{it, Values{requests, requests * s.size(it)}}
}

// load walks the branch's shelves in order, loadRows to a batch: once for Age, and again for Today.
func (s *synthetic) load(rows []Update, branch int, n uint64) []Update {
	p := &s.branches[branch]
	from, walk := int(n%p.walk)*loadRows, n/p.walk
	for i := range p.stock {
		st := &p.stock[i]
		for rank := max(from-st.place, 0); rank < min(from-st.place+loadRows, st.Len); rank++ {
			rows = append(rows, Update{Item: NewItem(st.Pool, rank)})
			if !s.drawLoaded(&rows[len(rows)-1], p, st, walk, n) {
				rows = rows[:len(rows)-1]
			}
		}
	}
	return rows
}

// drawLoaded fills in the row of an item in the load's batch n, unless it has no request.
func (s *synthetic) drawLoaded(u *Update, p *profile, st *stock, walk, n uint64) bool {
	it := u.Item
	r := p.loads.fork(n).fork(uint64(it))
	requests := r.poisson(st.scales[walk] * s.popularity(it.Rank()) * s.tasteFor(p, it))
	if requests == 0 {
		if (st.place+it.Rank())%loadRows != 0 {
			return false
		}
		requests = 1 // no batch is empty
	}
	size := s.size(it)
	u.Values[0], u.Values[1] = requests, requests*size
	if s.hasPartialReplies() {
		s.cutShort(u, size, &r)
	}
	p.cache.countLoadedMisses(u, size, n)
	return true
}

func (s *synthetic) loaded(branch int, it Item, first, end uint64) (sum Values) {
	p := &s.branches[branch]
	for i := range p.stock {
		st := &p.stock[i]
		if st.Pool != it.Pool() || it.Rank() >= st.Len {
			continue
		}
		for walk, n := uint64(0), uint64((st.place+it.Rank())/loadRows); n < end; walk, n = walk+1, n+p.walk {
			if u := (Update{Item: it}); n >= first && s.drawLoaded(&u, p, st, walk, n) {
				sum.Add(u.Values, 1)
			}
		}
	}
	return sum
}

// live draws items by popularity, and keeps each with a chance in proportion to the branch's taste.
func (s *synthetic) live(rows []Update, branch int, n uint64) []Update {
	p := &s.branches[branch]
	r := newStream(s.spec.Seed, forLive, uint64(branch)).fork(n)
	first, keenest := len(rows), float64(s.tastes[len(s.tastes)-1])
	// Most tries are not kept. They go through short loops without a branch that is hard to foresee, so that they overlap.
	var tried [64]Item
	var masses [len(tried)]float64
	var shelves, kept [len(tried)]uint8
	for left := s.spec.batchRows(p.weight, &r); left > 0; {
		tries, n := min(len(tried), 4*left), 0
		for i := range tries {
			draw := r.skip(2 * i)
			u, at := draw.float(), 0
			for next := 1; next < len(p.stock); next++ {
				share := p.stock[next-1].share
				past := oneIf(at == next-1) & oneIf(u > share)
				u, at = u-math.Float64frombits(math.Float64bits(share)&uint64(-past)), at+past
			}
			shelves[i], masses[i] = uint8(at), u/p.stock[at].share*p.stock[at].mass
		}
		for i := range tries {
			st := &p.stock[shelves[i]]
			tried[i] = NewItem(st.Pool, min(s.rankAt(masses[i]), st.Len-1))
		}
		for i := range tries {
			draw := r.skip(2*i + 1)
			kept[n] = uint8(i)
			n += oneIf(draw.float()*keenest < s.tasteFor(p, tried[i]))
		}
		if n >= left {
			n, tries = left, int(kept[left-1])+1
		}
		for _, i := range kept[:n] {
			rows = append(rows, s.update(tried[i], 1))
		}
		r, left = r.skip(2*tries), left-n
	}
	if s.shape.Churn > 0 {
		rows = s.appendSurges(rows, branch, n, &r)
	}
	for i := first; i < len(rows) && s.hasPartialReplies(); i++ {
		s.cutShort(&rows[i], s.size(rows[i].Item), &r)
	}
	return rows
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
