package workload

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// Catalogues, by who can be asked for their items.
const (
	chainWide     = 0 // every branch
	novelties     = 1 // every branch, but only in a flash crowd
	firstRegional = 2
	firstPrivate  = firstRegional + Regions
)

// A shape says how a branch's traffic and counters split over the chain-wide,
// regional and private catalogues.
type shape struct {
	name              string
	traffic, counters [3]float64
	// lopsided spreads the branches' traffic and counters evenly over five powers of ten.
	lopsided bool
	// drifting adds surges to the live traffic.
	drifting bool
	// flat gives all items the same popularity and size.
	flat bool
}

var shapes = []shape{
	{name: "shared", traffic: [3]float64{1, 0, 0}, counters: [3]float64{1, 0, 0}},
	{name: "mixed", traffic: [3]float64{.3, .3, .4}, counters: [3]float64{.3, .3, .4}},
	{name: "buried", traffic: [3]float64{.005, 0, .995}, counters: [3]float64{.05, 0, .95}},
	{name: "disjoint", traffic: [3]float64{0, 0, 1}, counters: [3]float64{0, 0, 1}},
	{name: "lopsided", traffic: [3]float64{.3, .3, .4}, counters: [3]float64{.3, .3, .4}, lopsided: true},
	{name: "drifting", traffic: [3]float64{.3, .3, .4}, counters: [3]float64{.3, .3, .4}, drifting: true},
	{name: "flat", traffic: [3]float64{1, 0, 0}, counters: [3]float64{1, 0, 0}, flat: true},
}

// Shapes returns the names of the shapes of synthetic traffic.
func Shapes() []string {
	var names []string
	for _, s := range shapes {
		names = append(names, s.name)
	}
	return names
}

// The standard deviations of three logarithms, and the median object.
const (
	weightSpread = 0.7 // of a branch's traffic
	tasteSpread  = 0.5 // of an item's popularity from branch to branch
	sizeSpread   = 1.5 // of an object's size
	medianSize   = 20e3
)

// synthetic is traffic in which an item's rate at a branch is the product of the
// branch's weight, the catalogue's share, the rank's popularity (Zipf, 0.8) and
// the branch's taste for that item.
type synthetic struct {
	spec     Spec
	shape    shape
	branches []profile
	// Quantiles of taste (mean 1) and of size, and the popularity of the first ranks.
	tastes, sizes, head []float32
	sizeSeed, keySeed   stream
}

// A profile is one branch's part of the distribution.
type profile struct {
	weight float64
	taste  stream
	stock  []stock
	// walk is how many batches it takes to load every shelf once.
	walk uint64
}

// A stock is a shelf with its traffic.
type stock struct {
	Shelf
	// share is the shelf's part of the branch's requests; mass is the sum of its ranks' popularity.
	share, mass float64
}

func newSynthetic(spec Spec) (*synthetic, []Branch, error) {
	at := slices.IndexFunc(shapes, func(s shape) bool { return s.name == spec.Shape })
	if at < 0 {
		return nil, nil, fmt.Errorf("no shape is called %q: choose one of %s", spec.Shape, strings.Join(Shapes(), ", "))
	}
	if spec.Branches < 1 || spec.Counters < 1 || spec.Age < 0 || spec.Today < 0 {
		return nil, nil, errors.New("there must be at least one branch and one counter, and the age must not be negative")
	}
	s := &synthetic{
		spec: spec, shape: shapes[at],
		tastes:   quantiles(1<<8, func(z float64) float64 { return math.Exp(tasteSpread*z - tasteSpread*tasteSpread/2) }),
		sizes:    quantiles(1<<16, func(z float64) float64 { return medianSize * math.Exp(sizeSpread*z) }),
		head:     make([]float32, min(spec.Counters, 1<<17)),
		sizeSeed: newStream(spec.Seed, forSize, 0), keySeed: newStream(spec.Seed, forKey, 0),
	}
	for rank := range s.head {
		s.head[rank] = float32(s.mass(rank+1) - s.mass(rank))
	}
	branches := make([]Branch, spec.Branches)
	for i, weight := range s.weights() {
		p := s.newProfile(i, weight)
		s.branches = append(s.branches, p)
		b := Branch{Name: fmt.Sprintf("b%04d", i), Weight: weight, LoadBatches: p.walk}
		for _, st := range p.stock {
			b.Shelves = append(b.Shelves, st.Shelf)
		}
		if s.shape.drifting {
			b.Shelves = append(b.Shelves, Shelf{novelties, noveltyCount})
		}
		if spec.Today > 0 {
			b.LoadBatches, b.TodayBatches = 2*p.walk, p.walk
		}
		branches[i] = b
	}
	return s, branches, nil
}

// weights draws the branches' traffic, with a mean of exactly 1.
func (s *synthetic) weights() []float64 {
	r := newStream(s.spec.Seed, forWeight, 0)
	weights, sum := make([]float64, s.spec.Branches), 0.0
	for i := range weights {
		if s.shape.lopsided {
			weights[i] = math.Pow(1e5, r.float())
		} else {
			weights[i] = math.Exp(weightSpread * normalQuantile(r.float()))
		}
		sum += weights[i]
	}
	for i := range weights {
		weights[i] *= float64(len(weights)) / sum
	}
	return weights
}

func (s *synthetic) newProfile(branch int, weight float64) profile {
	p := profile{weight: weight, taste: newStream(s.spec.Seed, forTaste, uint64(branch))}
	counters := float64(s.spec.Counters)
	if s.shape.lopsided {
		counters *= weight
	}
	sum, rows := 0.0, 0
	for kind, catalogue := range []int{chainWide, firstRegional + branch%Regions, firstPrivate + branch} {
		if s.shape.traffic[kind] == 0 {
			continue
		}
		st := stock{Shelf: Shelf{uint32(catalogue), max(1, int(counters*s.shape.counters[kind]+.5))}}
		st.mass = s.mass(st.Len)
		st.share = s.shape.traffic[kind] * st.mass
		sum, rows = sum+st.share, rows+st.Len
		p.stock = append(p.stock, st)
	}
	for i := range p.stock {
		p.stock[i].share /= sum
	}
	p.walk = uint64((rows + loadRows - 1) / loadRows)
	return p
}

// halfRoot is 0.5^0.2.
const halfRoot = 0.8705505632961241

// mass is the popularity of the first n ranks together: the integral of x^-0.8
// from 0.5 to n + 0.5. Its inverse is a fifth power, which makes sampling cheap.
func (s *synthetic) mass(n int) float64 {
	if s.shape.flat {
		return float64(n)
	}
	return 5 * (math.Pow(float64(n)+.5, .2) - halfRoot)
}

// rankAt is the inverse of mass.
func (s *synthetic) rankAt(mass float64) int {
	if s.shape.flat {
		return int(mass)
	}
	x := mass/5 + halfRoot
	return int(x*x*x*x*x - .5)
}

func (s *synthetic) popularity(rank int) float64 {
	switch {
	case rank < len(s.head):
		return float64(s.head[rank])
	case s.shape.flat:
		return 1
	}
	return math.Exp(-.8 * math.Log(float64(rank+1)))
}

func (s *synthetic) tasteFor(p *profile, it Item) float64 {
	return float64(s.tastes[p.taste.fork(uint64(it))>>56])
}

// update returns the row for so many requests of an item.
func (s *synthetic) update(it Item, requests uint64) Update {
	size := uint64(medianSize)
	if !s.shape.flat {
		size = uint64(s.sizes[s.sizeSeed.fork(uint64(it))>>48])
	}
	return Update{it, [2]uint64{requests, requests * size}}
}

// load walks the branch's shelves in order, loadRows to a batch: once for Age, and again for Today.
func (s *synthetic) load(rows []Update, branch int, n uint64) []Update {
	p := &s.branches[branch]
	seed := newStream(s.spec.Seed, forLoad, uint64(branch)).fork(n)
	traffic := s.spec.Rate * p.weight * []time.Duration{s.spec.Age, s.spec.Today}[n/p.walk].Seconds()
	from, before := int(n%p.walk)*loadRows, len(rows)
	for _, st := range p.stock {
		scale := traffic * st.share / st.mass
		for rank := max(from, 0); rank < min(from+loadRows, st.Len); rank++ {
			it := NewItem(st.Catalogue, rank)
			r := seed.fork(uint64(it))
			requests := r.poisson(scale * s.popularity(rank) * s.tasteFor(p, it))
			if len(rows) == before {
				requests = max(requests, 1) // no batch is empty
			}
			if requests > 0 {
				rows = append(rows, s.update(it, requests))
			}
		}
		from -= st.Len
	}
	return rows
}

// live draws items by popularity, and keeps each with a chance in proportion to the branch's taste.
func (s *synthetic) live(rows []Update, branch int, n uint64) []Update {
	p := &s.branches[branch]
	r := newStream(s.spec.Seed, forLive, uint64(branch)).fork(n)
	keenest := float64(s.tastes[len(s.tastes)-1])
	for left := s.spec.batchRows(p.weight, &r); left > 0; {
		st, u := &p.stock[0], r.float()
		for i := 1; i < len(p.stock) && u > st.share; i++ {
			st, u = &p.stock[i], u-st.share
		}
		it := NewItem(st.Catalogue, min(s.rankAt(u/st.share*st.mass), st.Len-1))
		if r.float()*keenest < s.tasteFor(p, it) {
			rows = append(rows, s.update(it, 1))
			left--
		}
	}
	if s.shape.drifting {
		rows = s.appendSurges(rows, branch, n, &r)
	}
	return rows
}
