package proof

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/item"
)

// BenchmarkPeaks sums about as many ceilings as a small and a large question on all keys of the reference fleet have.
func BenchmarkPeaks(b *testing.B) {
	for _, least := range []int{128, 2048} {
		random, covers, total := rand.New(rand.NewPCG(1, 2)), make([]Cover, 2400), 0
		for i := range covers {
			for range least << random.IntN(4) {
				covers[i].Ceilings = append(covers[i].Ceilings, NewCeiling(item.Fingerprint(random.IntN(1<<item.FingerprintBits)), item.Level(1+random.IntN(20))))
			}
			slices.Sort(covers[i].Ceilings)
			total += len(covers[i].Ceilings)
		}
		b.Run(fmt.Sprint(total), func(b *testing.B) {
			for b.Loop() {
				findPeaks(covers, item.FingerprintBits, 1<<40)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*total), "ns/ceiling")
		})
	}
}
