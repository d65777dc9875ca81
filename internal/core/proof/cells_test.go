package proof_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
)

// The last seeds have so many ceilings that cells lie across the borders between tables.
func TestPeaksAndWalksCountWhatCellsSpill(t *testing.T) {
	t.Parallel()
	for seed := range uint64(102) {
		r := rand.New(rand.NewPCG(seed, 2))
		bits, copies, dense := pick(r, 2, 9, 17), 1, seed >= 100
		if dense {
			bits, copies = 18, 4
		}
		want := make([]uint64, 1<<bits)
		var branches []*proof.Bounds
		for range 4 {
			b := &proof.Bounds{Names: proof.NoNames, Bits: bits}
			b.Threshold, b.Cells = r.Uint64N(3), proof.Cells{Shift: uint8(r.IntN(bits)), Cap: item.Level(r.IntN(25))}
			levels, step := make([]item.Level, len(want)), 1<<r.IntN(bits)
			if dense {
				step = 1
			}
			for fp := r.IntN(step); fp < len(levels); fp += 1 + r.IntN(step) {
				levels[fp], levels[pick(r, fp, fp>>b.Cells.Shift<<b.Cells.Shift)] = item.Level(3+r.IntN(20)), item.Level(3+r.IntN(20))
			}
			var ceilings []proof.Ceiling
			for fp, level := range levels {
				if level > 0 {
					ceilings = append(ceilings, proof.NewCeiling(item.Fingerprint(fp), level))
				}
			}
			b.Ceilings = packed(ceilings...)
			walk := b.Walk()
			for fp, level := range levels {
				level = max(level, min(b.Cells.Cap, levels[fp>>b.Cells.Shift<<b.Cells.Shift]))
				excess := max(level.Ceiling(), b.Threshold) - b.Threshold
				if r.IntN(8) == 0 && walk.Excess(item.Fingerprint(fp)) != excess {
					t.Fatalf("seed %d: %d should have %d", seed, fp, excess)
				}
				want[fp] += uint64(copies) * excess
			}
			branches = append(branches, slices.Repeat([]*proof.Bounds{b}, copies)...)
		}
		cut := 1 + r.Uint64N(1+slices.Max(want))
		reach := len(slices.DeleteFunc(slices.Clone(want), func(excess uint64) bool { return excess < cut }))
		peaks, below := add(proof.NoNames, branches, bits).Peaks(cut)
		for _, peak := range peaks {
			if peak.Excess != want[peak.Fingerprint] || peak.Excess < cut {
				t.Fatalf("seed %d, at %d: %v should have %d", seed, cut, peak, want[peak.Fingerprint])
			}
			want[peak.Fingerprint] = 0
		}
		if most := slices.Max(want); below < most || below >= cut && (below > most || reach < 8000) {
			t.Fatalf("seed %d, at %d: %d below, want at least %d", seed, cut, below, most)
		}
	}
}

// Small cells make many tables, which large ones cover whole.
func TestCellsOfEverySizeLieAcrossTables(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 3))
		bits, n, shifts := 19, 1+r.IntN(6), []int{1, 16 + r.IntN(3), r.IntN(19)}
		want := make([]uint64, 1<<bits)
		var branches []*proof.Bounds
		for _, shift := range shifts {
			b := &proof.Bounds{Names: proof.NoNames, Bits: bits}
			b.Cells = proof.Cells{Shift: uint8(shift), Cap: item.Level(1 + r.IntN(12))}
			ceilings := make([]proof.Ceiling, n)
			for i := range ceilings {
				fp := item.Fingerprint(r.IntN(len(want)))
				ceilings[i] = proof.NewCeiling(pick(r, fp, b.Cells.First(fp)), item.Level(1+r.IntN(14)))
			}
			ceilings = proof.Merge(nil, slices.Sorted(slices.Values(ceilings)))
			levels := make([]item.Level, len(want))
			for _, c := range ceilings {
				fp := c.Fingerprint()
				for other := fp; b.Cells.First(other) == fp; other++ {
					levels[other] = min(c.Level(), b.Cells.Cap)
				}
				levels[fp] = max(levels[fp], c.Level())
			}
			for fp, level := range levels {
				want[fp] += level.Ceiling()
			}
			b.Ceilings = packed(ceilings...)
			branches = append(branches, b)
		}
		cut := 1 + r.Uint64N(slices.Max(want))
		peaks, below := add(proof.NoNames, branches, bits).Peaks(cut)
		for _, peak := range peaks {
			if peak.Excess != want[peak.Fingerprint] || peak.Excess < cut {
				t.Fatalf("seed %d, at %d: %v should have %d", seed, cut, peak, want[peak.Fingerprint])
			}
			want[peak.Fingerprint] = 0
		}
		if most := slices.Max(want); below < most || below >= cut && below > most {
			t.Fatalf("seed %d, at %d: %d below, want at least %d", seed, cut, below, most)
		}
	}
}

// Every bucket with a ceiling seems to reach the cut, by what its cell spills. There are too many to be gathered for their turns.
func TestNothingIsCountedAgainInALaterTurn(t *testing.T) {
	t.Parallel()
	ceilings := make([]proof.Ceiling, 1<<19+1)
	for i := range ceilings {
		ceilings[i] = proof.NewCeiling(item.Fingerprint(16*i), 2)
	}
	b := &proof.Bounds{Names: proof.NoNames, Bits: 24, Cover: proof.Cover{Ceilings: packed(ceilings...), Cells: proof.Cells{Shift: 22, Cap: 1}}}
	if peaks, below := add(proof.NoNames, []*proof.Bounds{b}, 24).Peaks(3); len(peaks) > 0 || below != 2 {
		t.Errorf("%d peaks, and %d below", len(peaks), below)
	}
}
