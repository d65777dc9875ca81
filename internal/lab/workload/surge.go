package workload

import "math"

const (
	// A surge starts every surgeGap seconds, and lasts longestSurge at most.
	surgeGap     = 15.0
	longestSurge = 600.0
	// noveltyCount is how many flash crowds pass before their keys repeat.
	noveltyCount = 1 << 12
)

// A surge is extra traffic for one item. It is sized against the loaded counts,
// so that it changes the top 100 within a run however old the counters are.
type surge struct {
	item Item
	// region is -1 for the whole chain.
	region  int
	seconds float64
	// rate is requests a second at a branch of weight 1.
	rate float64
}

// surge returns the nth surge. Half are new leaders: an item from deep in the
// chain-wide catalogue climbs for minutes. The rest are flash crowds: a key that
// nobody has seen takes off within a minute or two, everywhere or in one region.
func (s *synthetic) surge(n int) surge {
	r := newStream(s.spec.Seed, forSurge, uint64(n))
	chain := s.branches[0].stock[0]
	var sg surge
	if n%2 == 0 {
		sg = surge{item: NewItem(chainWide, chain.Len/10+r.intn(chain.Len-chain.Len/10)), region: -1, seconds: longestSurge * (.3 + .7*r.float())}
	} else {
		sg = surge{item: NewItem(novelties, n/2%noveltyCount), region: -1, seconds: 20 + 100*r.float()}
	}
	// It gathers what the chain-wide item at a rank from 3 to 300 had at the start.
	rank := int(3 * math.Pow(100, r.float()))
	sg.rate = s.spec.Rate * s.spec.Age.Seconds() * chain.share * s.popularity(rank) / chain.mass / sg.seconds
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
	for i := int(max(0, now-longestSurge) / surgeGap); float64(i)*surgeGap <= now; i++ {
		sg := s.surge(i)
		if now >= float64(i)*surgeGap+sg.seconds || sg.region >= 0 && sg.region != branch%Regions {
			continue
		}
		if requests := r.poisson(sg.rate * interval * p.weight * s.tasteFor(p, sg.item)); requests > 0 {
			rows = append(rows, s.update(sg.item, requests))
		}
	}
	return rows
}
