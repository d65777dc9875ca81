package proof

import (
	"cmp"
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

// besideOutlines returns some branches with few and low ceilings, but for the first few, which have so many high ones each.
func besideOutlines(n, outlined, each int) (q *Question, names *Names, branches []*Bounds, missing []int) {
	random := rand.New(rand.NewPCG(1, 2))
	q, names = &Question{Bits: item.FingerprintBits, Start: time.Unix(1, 0)}, NewNames([]item.ID{{Lo: 1}})
	for b := range n {
		ceilings, lowest := make([]Ceiling, 100), 1
		if b < outlined {
			ceilings, lowest, missing = make([]Ceiling, each), 40, append(missing, b)
		}
		for i := range ceilings {
			ceilings[i] = NewCeiling(item.Fingerprint(random.IntN(1<<q.Bits)), item.Level(lowest+int(min(60, 4*random.ExpFloat64()))*lowest/40))
		}
		slices.Sort(ceilings)
		packed := PackCeilings(Merge(nil, ceilings))
		q.Branches = append(q.Branches, fmt.Sprint(b))
		branches = append(branches, &Bounds{
			Source: Source{Branch: q.Branches[b]}, Names: names, Values: PackValues([]uint64{1}), Cover: Cover{Ceilings: packed}, Singles: packed, Bits: q.Bits,
		})
	}
	return q, names, branches, missing
}

// An outline's ceilings are all far above a narrow question's rows. Neither a plan nor a verdict needs more than a few of them.
func TestOutlinesOfMissingBranchesMakeNoDeepSearch(t *testing.T) {
	const k = 10
	q, names, branches, missing := besideOutlines(40, 8, 5000)
	evidence := Evidence{GivenUp: missing, Key: func(item.ID) string { return "" }}
	whole := Add(q, names, branches)
	whole.Without(missing).Peaks(item.Level(30).Ceiling())
	got := whole.Judge(k, evidence)
	if len(whole.peaks) > 50*k {
		t.Errorf("the whole has found %d peaks for a top %d", len(whole.peaks), k)
	}

	peaks, below := Add(q, names, branches).Peaks(1)
	if below > 0 {
		t.Fatalf("some peaks of up to %d were left out", below)
	}
	slices.SortFunc(peaks, func(a, b Peak) int { return cmp.Compare(b.Excess, a.Excess) })
	if got.rival.Upper != peaks[0].Excess {
		t.Errorf("the rival has %d, want %d", got.rival.Upper, peaks[0].Excess)
	}
	// A sum that has all its peaks gives them to the verdict, whatever the cut.
	deep := Add(q, names, branches)
	deep.Peaks(1)
	if want := deep.Judge(k, evidence); !slices.Equal(got.strongest, want.strongest) || got.AnsweredRest() != want.AnsweredRest() {
		t.Errorf("the strongest are %v and the rest %d, want %v and %d", got.strongest, got.AnsweredRest(), want.strongest, want.AnsweredRest())
	}
}

// A search that had to leave peaks out would only leave them out again.
func TestASearchIsNotRepeatedForTheSameCut(t *testing.T) {
	spilling := Cover{Ceilings: PackCeilings([]Ceiling{NewCeiling(0, 5)}), Cells: Cells{Shift: 15, Cap: 5}}
	sum := Add(&Question{Branches: []string{""}, Bits: 24}, NoNames, []*Bounds{{Names: NoNames, Cover: spilling, Bits: 24}})
	if _, below := sum.Peaks(1); below == 0 {
		t.Fatal("no peak was left out")
	}
	first := &sum.peaks[0]
	sum.Peaks(1)
	if &sum.peaks[0] != first {
		t.Error("it searched again")
	}
	sum.Peaks(2)
	if &sum.peaks[0] == first {
		t.Error("it did not search for another cut, which may leave fewer out")
	}
}
