package topk

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/item"
)

// An item that every branch holds a little of leads at few of them, so partial
// sums rank it far too low. Fast links have time to spare in the first round,
// and some of them, the scouts, send many more leaders. Their sums, scaled up to
// the fleet, estimate each total. Estimates pick names; only lower bounds prove.
const (
	// One branch in scoutShare is a scout, but at least leastScouts.
	scoutShare, leastScouts = 12, 16
	// A scout sends from leastScouting to mostScouting times as many leaders as the others.
	leastScouting, mostScouting = 3, 8
	// However slow its link, a branch sends k leaders or leastLeaders.
	leastLeaders = 100
	// mostCandidates × k are looked at, to tell how many would survive.
	mostCandidates = 12
	// shardBits splits the ids among goroutines.
	shardBits = 3
)

// allotLeaders decides how many leaders each branch would send, and returns how long that takes.
func (p *Adaptive) allotLeaders() (seconds float64) {
	var present []int
	var times []float64
	for b := range p.parts {
		if br := &p.branches[b]; !br.Absent {
			present, times = append(present, b), append(times, br.Link.seconds(0, float64(p.depth*entryBytes)))
		}
	}
	if len(present) == 0 {
		return 0
	}
	// For a large k the slowest quarter send fewer. The rest hold enough of the traffic to bound τ.
	slices.Sort(times)
	least := min(p.depth, leastLeaders)
	seconds = max(times[len(times)*3/4], p.slowest(func(l Link, _ int) float64 { return l.seconds(0, float64(least*entryBytes)) }))
	spare := make([]int, len(p.parts))
	for _, b := range present {
		l := p.branches[b].Link
		p.parts[b].depth = p.depth
		if l.seconds(0, float64(p.depth*entryBytes)) > seconds {
			p.parts[b].depth = min(p.depth, max(least, int((seconds-l.RTT)*l.Up/entryBytes)))
		}
		spare[b] = int(min((seconds-l.RTT)*l.Up/2/entryBytes, l.UpCredit/4/entryBytes, MaxK))
	}
	able := slices.DeleteFunc(present, func(b int) bool { return spare[b] < leastScouting*p.depth })
	slices.SortStableFunc(able, func(a, b int) int { return cmp.Compare(spare[b], spare[a]) })
	for _, b := range able[:min(len(able), max(leastScouts, len(p.parts)/scoutShare))] {
		p.parts[b].depth = min(spare[b], mostScouting*p.depth)
	}
	return seconds
}

// A candidate is an item of which some branches have told the value.
type candidate struct {
	id    item.ID
	lower uint64
	// estimate ≥ lower guesses its total, and spread the part of the branches at which it is large.
	estimate, spread float64
}

// candidates returns the items that might be named, the best estimate first.
func (p *Adaptive) candidates() []candidate {
	var traffic, scouted, scouts float64
	for b, part := range p.parts {
		if br := &p.branches[b]; !br.Absent {
			if traffic += br.report.Total; part.scouting(p.depth) {
				scouted, scouts = scouted+br.report.Total, scouts+1
			}
		}
	}
	var shards [1 << shardBits][]candidate
	var wg sync.WaitGroup
	for shard := range shards {
		wg.Go(func() { shards[shard] = p.shardCandidates(shard, traffic/max(scouted, 1), scouts) })
	}
	wg.Wait()
	all := slices.Concat(shards[:]...)
	// What the reports say of the roll is summed already.
	for i, id := range p.roll.ids {
		all = append(all, candidate{id: id, lower: p.lower[i], estimate: float64(p.lower[i])})
	}
	return bestCandidates(all, mostCandidates*p.depth+200)
}

// scouting reports whether the branch was a scout, and has sent its leaders.
func (part part) scouting(depth int) bool { return part.depth > depth && part.leaders != nil }

// shardCandidates sums the leaders that start with the shard's bits and are not on the roll.
func (p *Adaptive) shardCandidates(shard int, scale, scouts float64) []candidate {
	type sum struct {
		id              item.ID
		lower, scouted  uint64
		holders, scouts int32
	}
	var sums []sum
	index := map[item.ID]int32{}
	for b, part := range p.parts {
		if p.branches[b].Absent {
			continue
		}
		first, _ := slices.BinarySearchFunc(part.leaders, entry{id: item.ID{Hi: uint64(shard) << (64 - shardBits)}}, byID)
		for _, e := range part.leaders[first:] {
			if int(e.id.Fingerprint(shardBits)) != shard {
				break
			}
			i, known := index[e.id]
			if !known {
				i, sums = int32(len(sums)), append(sums, sum{id: e.id})
				index[e.id] = i
			}
			s := &sums[i]
			if s.lower, s.holders = s.lower+e.value, s.holders+1; part.scouting(p.depth) {
				s.scouted, s.scouts = s.scouted+e.value, s.scouts+1
			}
		}
	}
	for _, id := range p.roll.ids {
		if i, known := index[id]; known {
			sums[i].lower = 0
		}
	}
	candidates, present := make([]candidate, 0, len(sums)), float64(p.present())
	for _, s := range sums {
		c := candidate{s.id, s.lower, float64(s.lower), float64(s.holders) / present}
		if s.scouts > 1 {
			// A sample of few holders is discounted by its standard error.
			c.estimate = max(c.estimate, float64(s.scouted)*scale*(1-1/math.Sqrt(float64(s.scouts))))
			c.spread = max(c.spread, float64(s.scouts)/scouts)
		}
		if c.lower > 0 {
			candidates = append(candidates, c)
		}
	}
	return bestCandidates(candidates, mostCandidates*p.depth+200)
}

// bestCandidates returns the n with the highest estimates, in that order.
func bestCandidates(all []candidate, n int) []candidate {
	// Most candidates are far from the best, and dropping them first is cheaper than sorting them.
	if stride := len(all) / (4 * n); stride > 1 {
		var sample []uint64
		for i := 0; i < len(all); i += stride {
			sample = append(sample, uint64(min(all[i].estimate, 1<<63)))
		}
		cut := float64(kth(sample, n)) - 1
		all = slices.DeleteFunc(all, func(c candidate) bool { return c.estimate < cut })
	}
	slices.SortFunc(all, func(a, b candidate) int { return cmp.Or(cmp.Compare(b.estimate, a.estimate), a.id.Compare(b.id)) })
	return all[:min(len(all), n)]
}
