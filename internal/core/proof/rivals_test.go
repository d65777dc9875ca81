package proof

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// Nothing sets memory aside for a verdict, and in an outage many are made at once.
func TestAnOutageTakesNoMemoryForEachCeiling(t *testing.T) {
	const branches, each = 100, 10_000
	q, all := &Question{Bits: item.FingerprintBits, Start: time.Unix(1, 0)}, []*Bounds{}
	for b := range branches {
		ceilings := make([]Ceiling, each)
		for i := range ceilings {
			ceilings[i] = NewCeiling(item.Fingerprint(i*branches+b), 1)
		}
		ceilings[0] += 100
		q.Branches = append(q.Branches, fmt.Sprint(b))
		all = append(all, &Bounds{Source: Source{Branch: q.Branches[b]}, Names: NoNames, Cover: Cover{Ceilings: PackCeilings(ceilings)}, Singles: PackCeilings(ceilings), Bits: q.Bits})
	}
	sum := Add(q, NewNames([]item.ID{{Lo: 1}, {Lo: 2}}), all)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	sum.Judge(1, Evidence{Key: func(item.ID) string { return "" }})
	runtime.ReadMemStats(&after)
	if bytes := after.TotalAlloc - before.TotalAlloc; bytes > 4*branches*each {
		t.Errorf("the verdict took %d bytes, which is more than the ceilings do", bytes)
	}
}

// A sum that is made from another shares its search, whether that has been made or not, and for whatever cut.
func TestASumThatIsMadeFromAnotherHasItsOwnPeaks(t *testing.T) {
	const bits = 4
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 3))
		all := make([]*Bounds, 1+r.IntN(6))
		for b := range all {
			bounds := &Bounds{Names: NewNames([]item.ID{{Hi: r.Uint64()}}), Values: PackValues([]uint64{r.Uint64N(24)}), Bits: bits}
			bounds.Threshold, bounds.Residual, bounds.Cells = r.Uint64N(20), r.Uint64N(3)/2, Cells{uint8(r.IntN(3)), item.Level(r.IntN(16))}
			bounds.Unweighed = r.Uint64N(1 + bounds.Threshold)
			var ceilings []Ceiling
			for fp := r.IntN(1 << bits); fp < 1<<bits; fp += 1 + r.IntN(8) {
				ceilings = append(ceilings, NewCeiling(item.Fingerprint(fp), item.Level(r.IntN(16))))
			}
			bounds.Ceilings, all[b] = PackCeilings(ceilings).above(bounds.Threshold), bounds
		}
		q := &Question{Branches: make([]string, len(all)), Bits: bits}
		whole := Add(q, all[0].Names, all)
		if r.IntN(4) > 0 {
			whole.Peaks(1 + r.Uint64N(30))
		}
		lighter, _ := whole.lightened()
		for _, made := range []*Sum{lighter, whole.Without([]int{r.IntN(len(all))})} {
			fresh, cut := Add(q, whole.names, made.branches), 1+r.Uint64N(60)
			want := make([]uint64, 1<<bits)
			for fp := range want {
				for _, cover := range fresh.covers {
					want[fp] += cover.Excess(item.Fingerprint(fp))
				}
			}
			peaks, below := made.Peaks(cut)
			for _, peak := range peaks {
				if peak.Excess != want[peak.Fingerprint] {
					t.Fatalf("seed %d: %v should have %d", seed, peak, want[peak.Fingerprint])
				}
				want[peak.Fingerprint] = 0
			}
			if below < slices.Max(want) || below >= cut {
				t.Fatalf("seed %d, at %d: %d below, want at least %d", seed, cut, below, slices.Max(want))
			}
			if made.thresholdSum != fresh.thresholdSum || !slices.Equal(made.given, fresh.given) || !slices.Equal(made.rough, fresh.rough) || !slices.Equal(made.unknown, fresh.unknown) {
				t.Fatalf("seed %d: the thresholds or names differ from those of a fresh sum", seed)
			}
		}
	}
}
