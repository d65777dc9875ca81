package proof

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// BenchmarkPeaks sums about as many ceilings as a small and a large question on all keys of the reference fleet have.
func BenchmarkPeaks(b *testing.B) {
	for _, least := range []int{128, 2048} {
		random, covers, total := rand.New(rand.NewPCG(1, 2)), make([]Cover, 2400), 0
		for i := range covers {
			var ceilings []Ceiling
			for range least << random.IntN(4) {
				ceilings = append(ceilings, NewCeiling(item.Fingerprint(random.IntN(1<<item.FingerprintBits)), item.Level(1+random.IntN(20))))
			}
			slices.Sort(ceilings)
			covers[i].Ceilings = PackCeilings(Merge(nil, ceilings))
			total += covers[i].Ceilings.Len()
		}
		b.Run(fmt.Sprint(total), func(b *testing.B) {
			for b.Loop() {
				findPeaks(covers, item.FingerprintBits, 1<<40)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*total), "ns/ceiling")
		})
	}
}

// BenchmarkJudgeWithLateBranches has 500 of 2,400 branches miss a list under 6,000 fingerprints, each with a name or a subtotal.
func BenchmarkJudgeWithLateBranches(b *testing.B) {
	const bits, late = item.FingerprintBits, 500
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(n int) *Names {
		ids := make([]item.ID, n)
		for i := range ids {
			ids[i] = item.ID{Hi: random.Uint64(), Lo: random.Uint64()}
		}
		return NewNames(ids)
	}
	names, older, listed := draw(3000), draw(3000), draw(3000)
	branches, all := make([]*Bounds, 2400), make([]int, 2400)
	for i := range branches {
		all[i], branches[i] = i, &Bounds{Names: names, Values: PackValues(make([]uint64, names.Len())), Bits: bits}
		if i < late/2 {
			branches[i].Names = older
		}
		var ceilings []Ceiling
		for _, id := range draw(5000).ids {
			ceilings = Raise(ceilings, NewCeiling(id.Fingerprint(bits), 1))
		}
		branches[i].Ceilings = PackCeilings(ceilings)
	}
	var fps []item.Fingerprint
	var page []Entry
	for i, id := range listed.ids {
		fps, page = append(fps, id.Fingerprint(bits), names.ids[i].Fingerprint(bits)), append(page, Entry{ID: id, Value: 1})
	}
	q, opening := &Question{Branches: make([]string, len(all)), Bits: bits}, NewOpening(fps)
	list := NewList(q, nil, nil)
	list.Open(all, opening)
	for i := late; i < len(all); i++ {
		if err := list.Page(i, Page{Opening: opening, Bits: bits, Entries: page}); err != nil {
			b.Fatal(err)
		}
	}
	sum := Add(q, names, branches)
	for b.Loop() {
		sum.Judge(1000, Evidence{List: list, Key: func(item.ID) string { return "" }})
	}
}

// BenchmarkNarrowQuestionBesideOutlines plans and judges a question on few keys, while 24 of 2,400 branches are missing.
func BenchmarkNarrowQuestionBesideOutlines(b *testing.B) {
	q, names, branches, missing := besideOutlines(2400, 24, 20_000)
	b.ReportAllocs()
	for b.Loop() {
		whole := Add(q, names, branches)
		whole.Without(missing).Peaks(item.Level(30).Ceiling())
		whole.Judge(10, Evidence{GivenUp: missing, Key: func(item.ID) string { return "" }})
	}
}
