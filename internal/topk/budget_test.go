package topk

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

// On flat data the wait that an answer asks for must be enough, whatever the first
// try left behind. With skew it rests on a guess of the survivors, and may be short once.
func TestTheWaitThatIsQuotedSuffices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, tries := drawWorld(t), 3
		if rapid.Bool().Draw(t, "flat") {
			w.value, tries = func(r *rand.Rand, _ int) uint64 { return 900 + r.Uint64N(200) }, 2
		}
		sites := w.sites(rapid.SampledFrom([]int{1, 3, 12}).Draw(t, "branches"))
		rate := rapid.SampledFrom([]float64{30, 300, 3000}).Draw(t, "rate")
		k := rapid.SampledFrom([]int{1, 10, 100}).Draw(t, "k")
		v, budget, story := &view{reports: make([]*Report, len(sites))}, 20.0, ""
		for try := range tries {
			branches := v.branches(sites, func() Link { return Link{RTT: .5, Up: rate, Down: rate, Share: 1} })
			a := NewAdaptive(k, testSecret, branches, Options{View: 1, Memory: v.memory, Budget: budget})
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
	})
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
