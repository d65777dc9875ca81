package topk

import (
	"testing"

	"pgregory.net/rapid"
)

func TestTPUTAgreesWithBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorld(t)
		sites := w.sites(rapid.IntRange(1, 20).Draw(t, "branches"))
		lossRate := rapid.SampledFrom([]float64{0, 0, .02, .3}).Draw(t, "loss")
		branches := make([]Branch, len(sites))
		for i, s := range sites {
			branches[i] = Branch{Name: s.name, Absent: w.rand.Float64() < lossRate}
		}
		q := NewTPUT(rapid.IntRange(1, 50).Draw(t, "k"), testSecret, branches, rapid.Float64Range(1e-9, 1).Draw(t, "alpha"))
		r := newRun(q, sites, w.rand.Uint64(), lossRate)
		for r.step(t) {
			for _, s := range sites {
				s.add(w.counts(s.name))
			}
		}
		if result := r.finish(t); len(result.OverBudget) > 0 {
			t.Fatalf("a small question is over budget")
		}
	})
}
