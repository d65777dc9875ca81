package topk

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

// The wait that an answer asks for must be enough, whatever the first try left behind.
func TestTheWaitThatIsQuotedSuffices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		if rapid.Bool().Draw(t, "flat") {
			w.value = func(r *rand.Rand, _ int) uint64 { return 900 + r.Uint64N(200) }
		}
		branches := rapid.SampledFrom([]int{1, 3, 12}).Draw(t, "branches")
		rate := rapid.SampledFrom([]float64{30, 300, 3000}).Draw(t, "rate")
		askTwice(t, w, branches, rate, rapid.SampledFrom([]int{1, 10, 100}).Draw(t, "k"))
	})
	// Few leaders among many keys say least about how many will survive.
	for seed := range uint64(8 * len(valueLaws)) {
		w := &world{rand: rand.New(rand.NewPCG(seed, 1)), keys: 1500, value: valueLaws[seed/8]}
		askTwice(t, w, []int{3, 12}[seed%2], 30, []int{1, 10}[seed/2%2])
	}
}

// askTwice asks without a wait and then, if need be, with the one that was quoted.
func askTwice(t failer, w *world, branches int, rate float64, k int) {
	sites := w.sites(branches)
	v, budget, story := &view{reports: make([]*Report, len(sites))}, 20.0, ""
	for try := range 2 {
		members := v.branches(sites, func() Link { return Link{RTT: .5, Up: rate, Down: rate, Share: 1} })
		a := NewAdaptive(k, testSecret, members, Options{View: 1, Memory: v.memory, Budget: budget})
		run := newRun(a.Question, sites, w.rand.Uint64(), 0)
		if run.finish(t).Exact {
			return
		}
		story += fmt.Sprintf("\ntry %d, within %.0f s:", try, budget)
		for _, round := range run.rounds {
			story += " " + round.Purpose
		}
		v.learn(a.Lesson())
		budget = a.Needed()
	}
	t.Fatalf("%s\nand now it asks for %.0f s", story, budget)
}

// Ceilings prove nothing here, so every fingerprint survives to the last round,
// and needs its key. That must not cost several times what listing the ids would have.
func TestFlatDataCostsLittleMoreThanItsList(t *testing.T) {
	const items, rate = 10_000, 6000
	for _, branches := range []int{4, 12} {
		r := rand.New(rand.NewPCG(1, 2))
		var sites []*site
		for b := range branches {
			counts := map[string]uint64{}
			for i := range items {
				counts[fmt.Sprintf("/flat/%040d", i)] = 900 + r.Uint64N(200)
			}
			sites = append(sites, newSite(fmt.Sprint("b", b), counts))
			sites[b].reporter.pageBytes = pageBytes
		}
		v := &view{reports: make([]*Report, branches)}
		members := v.branches(sites, func() Link { return Link{RTT: .5, Up: rate, Down: rate, Share: 1} })
		a := NewAdaptive(100, testSecret, members, Options{Budget: 2.5 * items * entryBytes / rate})
		if !newRun(a.Question, sites, 1, 0).finish(t).Exact {
			t.Errorf("%d branches: over a budget of %.0f s, and asks for %.0f s", branches, a.Budget, a.Needed())
		}
	}
}
