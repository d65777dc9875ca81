package wire

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func unpacked(data []byte, limit int) (pairs []Pair, err error) {
	err = Unpack(data, limit, func(p Pair) { pairs = append(pairs, p) })
	return pairs, err
}

func TestPairsSurvivePacking(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		positions := rapid.SliceOfDistinct(rapid.Uint32Max(math.MaxInt32-1), rapid.ID).Draw(t, "positions")
		slices.Sort(positions)
		var pairs []Pair
		for _, at := range positions {
			pairs = append(pairs, Pair{at, rapid.Uint64Max(MaxN).Draw(t, "n")})
		}
		data := Pack(pairs)
		if got, err := unpacked(data, math.MaxInt32); err != nil || !slices.Equal(got, pairs) || Count(data) != len(pairs) {
			t.Fatalf("got %v, %v", got, err)
		}
		if len(pairs) == 0 {
			return
		}
		if _, err := unpacked(data, int(pairs[len(pairs)-1].At)); err == nil {
			t.Fatal("a position at the limit was accepted")
		}
		if _, err := unpacked(data[:len(data)-1], math.MaxInt32); err == nil {
			t.Fatal("a truncated packing was accepted")
		}
	})
}

// Long lists of numbers of every size take the quick way and the slow one by turns.
func TestLongListsSurvivePacking(t *testing.T) {
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 2))
		gapBits, valueBits, spread := r.IntN(12), r.IntN(maxOrder+1), 1+r.IntN(12)
		var pairs []Pair
		for at := uint32(0); len(pairs) < 200; at += 1 + r.Uint32N(1<<(gapBits+r.IntN(spread))) {
			pairs = append(pairs, Pair{at, r.Uint64N(1 << min(maxOrder, valueBits+r.IntN(spread)))})
		}
		if got, err := unpacked(Pack(pairs), math.MaxInt32); err != nil || !slices.Equal(got, pairs) {
			t.Fatalf("seed %d: got %v, %v", seed, got, err)
		}
	}
}

func TestACeilingTakesAboutTwoBytes(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var pairs []Pair
	for at := uint32(0); len(pairs) < 8000; at += 1 + uint32(r.ExpFloat64()*(1<<24)/8000) {
		pairs = append(pairs, Pair{at, uint64(r.ExpFloat64() * 4.5)})
	}
	if perPair := float64(len(Pack(pairs))) / 8000; perPair > 2.1 {
		t.Errorf("%.2f bytes a ceiling", perPair)
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add(Pack([]Pair{{0, 0}, {5, MaxN}, {1 << 20, 77}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		pairs, err := unpacked(data, 1<<24)
		if len(pairs) > Count(data) {
			t.Fatalf("%d pairs from %d bytes", len(pairs), len(data))
		}
		if again, _ := unpacked(Pack(pairs), 1<<24); err == nil && !slices.Equal(again, pairs) {
			t.Fatalf("%v came back as %v", pairs, again)
		}
	})
}

func BenchmarkUnpack(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 2))
	var ceilings, increments []Pair
	for i, at := uint32(0), uint32(0); i < 100_000; i, at = i+1, at+1+uint32(r.ExpFloat64()*2000) {
		ceilings = append(ceilings, Pair{at, uint64(r.ExpFloat64() * 4.5)})
		increments = append(increments, Pair{2*i + r.Uint32N(2), uint64(1e5 * math.Exp(1.5*r.NormFloat64()))})
	}
	for name, pairs := range map[string][]Pair{"ceilings": ceilings, "increments": increments} {
		b.Run(name, func(b *testing.B) {
			data, sum := Pack(pairs), uint64(0)
			for b.Loop() {
				_ = Unpack(data, math.MaxInt32, func(p Pair) { sum += p.N })
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(pairs)), "ns/pair")
		})
	}
}
