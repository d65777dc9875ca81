package workload

import "math/bits"

const (
	// The chance of a miss grows by missesPerDoubling each time that an item's rank doubles:
	// from 2% for the first item to 42% for the millionth.
	missesPerDoubling = 0.02
	// One item in uncacheableEvery, however popular, is missed with uncacheableChance.
	uncacheableEvery, uncacheableChance = 32, 0.8
)

// countMisses fills in the misses of a branch's batch n, and leaves the other counters as they are.
// A row's bytes_saved is what its requests save on average, so a miss fetches more than that: the whole object.
func (w *Workload) countMisses(rows []Update, branch int, n uint64) {
	caches, items := newStream(w.Spec.Seed, forCache, uint64(branch%Regions)), newStream(w.Spec.Seed, forCache, Regions)
	r := newStream(w.Spec.Seed, forMiss, uint64(branch)).fork(n)
	// Some regions have smaller caches than others.
	perDoubling := missesPerDoubling * (.6 + .8*caches.float())
	for i := range rows {
		u := &rows[i]
		chance := perDoubling * float64(bits.Len(uint(u.Item.Rank()))+1)
		if items.fork(uint64(u.Item))%uncacheableEvery == 0 {
			chance = uncacheableChance
		}
		requests := float64(u.Values[0])
		if misses := uint64(requests*chance + r.float()); misses > 0 {
			size := float64(u.Values[1]) / requests / (1 - chance)
			u.Values[2], u.Values[3] = misses, uint64(float64(misses)*size)
		}
	}
}
