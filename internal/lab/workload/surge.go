package workload

import (
	"math"
	"slices"
)

const (
	// A surge ends as large as the item at a rank from highestSurge to lowestSurge.
	highestSurge, lowestSurge = 3, 300
	// noveltyCount is how many surges pass before new keys repeat.
	noveltyCount = 1 << 13
)

// A surge is extra traffic for one item. It is sized against the counts so far,
// so that it changes the top 100 within a run however old the counters are.
type surge struct {
	item Item
	// region is -1 for the whole chain.
	region  int
	seconds float64
	// rate is requests a second at a branch of weight 1.
	rate float64
}

// leadingRates returns the requests a second of the fleet's lowestSurge most
// popular items, falling, as a mean over the branches.
func (s *synthetic) leadingRates() []float64 {
	byPool := map[uint32][]float64{}
	for i := range s.branches {
		p := &s.branches[i]
		for _, st := range p.stock {
			if byPool[st.Pool] == nil {
				byPool[st.Pool] = make([]float64, lowestSurge)
			}
			rates, scale := byPool[st.Pool], s.spec.Rate*p.weight*st.share/st.mass/float64(len(s.branches))
			for rank := range min(st.Len, lowestSurge) {
				rates[rank] += scale * s.popularity(rank) * s.tasteFor(p, NewItem(st.Pool, rank))
			}
		}
	}
	var all []float64
	for _, rates := range byPool {
		all = append(all, rates...)
	}
	slices.Sort(all)
	slices.Reverse(all)
	return slices.Clone(all[:lowestSurge])
}

// surgeTimes returns the seconds from one surge to the next, and the most that
// one lasts: ten minutes, or down to two where they come fast.
func (s *synthetic) surgeTimes() (gap, longest float64) {
	gap = 60 / s.shape.Churn
	return gap, min(max(40*gap, 120), 600)
}

// surge returns the nth surge. Half are new leaders: a chain-wide item climbs for
// minutes, from deep in the pool if there is one. The rest are flash crowds: a key
// that nobody has seen takes off within a minute or two, everywhere or in one region.
func (s *synthetic) surge(n int) surge {
	r := newStream(s.spec.Seed, forSurge, uint64(n))
	gap, longest := s.surgeTimes()
	sg := surge{item: NewItem(novelties, n%noveltyCount), region: -1, seconds: 20 + 100*r.float()}
	if n%2 == 0 {
		sg.seconds = longest * (.3 + .7*r.float())
		if chain := s.branches[0].stock[0]; chain.Pool == chainWide {
			sg.item = NewItem(chainWide, chain.Len/10+r.intn(chain.Len-chain.Len/10))
		}
	}
	rank := int(highestSurge * math.Exp(math.Log(lowestSurge/highestSurge)*r.float()))
	ageAtEnd := (s.spec.Age + s.spec.Today).Seconds() + float64(n)*gap + sg.seconds
	sg.rate = s.leaders[rank-1] * ageAtEnd / sg.seconds
	if regions := min(Regions, s.spec.Branches); n%4 == 3 {
		sg.region = r.intn(regions)
		sg.rate *= float64(regions)
	}
	return sg
}

// appendSurges adds one row to a branch's nth live batch for each surge under way.
func (s *synthetic) appendSurges(rows []Update, branch int, n uint64, r *stream) []Update {
	p := &s.branches[branch]
	interval := s.spec.Interval.Seconds()
	now := float64(n) * interval
	gap, longest := s.surgeTimes()
	for i := int(max(0, now-longest) / gap); float64(i)*gap <= now; i++ {
		sg := s.surge(i)
		if now >= float64(i)*gap+sg.seconds || sg.region >= 0 && sg.region != branch%Regions {
			continue
		}
		// In a lopsided fleet, a small branch has only the start of the chain-wide pool.
		if sg.item.Pool() == chainWide && sg.item.Rank() >= p.stock[0].Len {
			continue
		}
		if requests := r.poisson(sg.rate * interval * p.weight * s.tasteFor(p, sg.item)); requests > 0 {
			rows = append(rows, s.update(sg.item, requests))
		}
	}
	return rows
}
