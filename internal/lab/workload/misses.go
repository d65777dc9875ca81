package workload

import "math/bits"

const (
	// The chance of a miss grows by missesPerDoubling each time that an item's rank doubles:
	// from 2% for the first item to 42% for the millionth.
	missesPerDoubling = 0.02
	// One item in uncacheableEvery, however popular, is missed with uncacheableChance.
	uncacheableEvery, uncacheableChance = 32, 0.8
)

// A cache decides which of a branch's requests miss.
type cache struct {
	items, draws stream
	perDoubling  float64
}

func newCache(seed uint64, branch int) cache {
	// Some regions have smaller caches than others.
	region := newStream(seed, forCache, uint64(branch%Regions))
	return cache{newStream(seed, forCache, Regions), newStream(seed, forMiss, uint64(branch)), missesPerDoubling * (.6 + .8*region.float())}
}

func (c *cache) chance(it Item) float64 {
	if c.items.fork(uint64(it))%uncacheableEvery == 0 {
		return uncacheableChance
	}
	return c.perDoubling * float64(bits.Len(uint(it.Rank()))+1)
}

// fetched returns the bytes that a miss fetches. A request saves only part of an object on average, and a miss fetches all of it.
func fetched(saved uint64, chance float64) uint64 {
	return uint64(int64(float64(int64(saved)) / (1 - chance)))
}

// countMisses fills in the misses of a row, each of whose requests saves so many bytes. draw is uniform from 0 to 1.
func (c *cache) countMisses(u *Update, saved uint64, draw float64) {
	chance := c.chance(u.Item)
	misses := uint64(int64(float64(int64(u.Values[0]))*chance + draw))
	u.Values[2], u.Values[3] = misses, misses*fetched(saved, chance)
}

// countLoadedMisses is countMisses for a row of the load's batch n, from 0. Its draw does not depend on the other rows.
func (c *cache) countLoadedMisses(u *Update, saved, n uint64) {
	r := c.draws.fork(n<<52 ^ uint64(u.Item))
	c.countMisses(u, saved, r.float())
}

// countLiveMisses is countMisses for the rows of a branch's batch n.
func (c *cache) countLiveMisses(rows []Update, n uint64) {
	r := c.draws.fork(n)
	for i := range rows {
		u := &rows[i]
		c.countMisses(u, u.Values[1]/u.Values[0], r.float())
	}
}
