package proof

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/item"
)

// BenchmarkPeaks sums about as many ceilings as a question on all keys of the reference fleet has.
func BenchmarkPeaks(b *testing.B) {
	random, covers := rand.New(rand.NewPCG(1, 2)), make([]Cover, 2400)
	for i := range covers {
		for range 128 << random.IntN(4) {
			covers[i].Ceilings = append(covers[i].Ceilings, NewCeiling(item.Fingerprint(random.IntN(1<<item.FingerprintBits)), item.Level(1+random.IntN(20))))
		}
		slices.Sort(covers[i].Ceilings)
	}
	for b.Loop() {
		findPeaks(covers, item.FingerprintBits, 1<<40)
	}
}
