package proof_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
)

// lift has a trial's branch declare some pages of lots, and then keep quiet in those that it takes to be permitted. It may be wrong about which those are.
func (t *trial) lift(b int, census *proof.Census) {
	first := census.NewPermit("", 1+t.Uint64N(2))
	held, bits, quiet := first, first.Terms().Bits, map[proof.Lot]bool{}
	for range 1 + t.IntN(3) {
		var lots []proof.Lot
		for lot := range proof.Lot(1) << bits {
			if !quiet[lot] && t.IntN(4) > 0 {
				lots = append(lots, lot)
			}
		}
		next, refused := census.Extend(held, lots)
		if t.IntN(6) == 0 { // the answer is lost
			continue
		} else if t.IntN(8) == 0 { // or is that of a copy of the census
			refused = nil
		}
		held = next
		for i, lot := range lots {
			quiet[lot] = !slices.Contains(refused, uint64(i))
		}
	}
	var digest uint64
	for lot, isQuiet := range quiet {
		if isQuiet {
			digest += proof.LotDigest(lot, bits, first.Number())
		}
	}
	bounds, lift, above := t.bounds[b], t.value(), 0
	var ceilings []proof.Ceiling
	for _, key := range t.keys {
		most := bounds.Threshold
		if quiet[proof.LotOf(idOf(key), bits)] {
			most += lift
		}
		if value := t.counts[b][key]; value > most && !slices.Contains(bounds.Names.IDs(), idOf(key)) {
			ceilings, above = proof.Raise(ceilings, proof.NewCeiling(t.fp(key), item.LevelOf(value))), above+1
		}
	}
	bounds.Ceilings, bounds.Singles, bounds.Cells = packed(ceilings...), packed(), proof.Cells{}
	if above == len(ceilings) {
		bounds.Singles = bounds.Ceilings
	}
	bounds.Lift(lift, digest, pick(t.Rand, first, first, held, held, nil))
}

func TestNoLiftMakesAVerdictWrong(t *testing.T) {
	t.Parallel()
	spared := uint64(0)
	for seed := range *trials {
		tr := newTrial(seed, seed%2 == 0)
		terms := proof.Terms{Bits: 1 + tr.IntN(4), Holders: pick[uint8](tr.Rand, 1, 1, 2)}
		census, other, alone := proof.NewCensus(terms), proof.NewCensus(terms), uint64(0)
		for b, bounds := range tr.bounds {
			if bounds != nil {
				tr.lift(b, pick(tr.Rand, census, census, census, other))
				alone += bounds.Threshold
			}
		}
		if proof.Add(tr.q, tr.names, tr.bounds).Thresholds() < alone {
			spared++
		}
		for _, k := range []int{1, 2, 5} {
			if err := cmp.Or(prooftest.Check(tr.judge(k, true), k, tr.totals()), prooftest.Check(tr.judge(k, false), k, tr.totals())); err != nil {
				t.Fatalf("seed %d, k = %d: %v", seed, k, err)
			}
		}
	}
	if spared < *trials/20 {
		t.Errorf("a census lowered only %d sums, so little was tested", spared)
	}
}

func TestOnlyABranchsOwnPermitSparesItsLift(t *testing.T) {
	terms, names := proof.Terms{Bits: 4, Holders: 2}, []string{"a", "b", "c", "d"}
	for name, test := range map[string]struct {
		// spoil may change what the first branch's report names.
		spoil func(digest *uint64, p **proof.Permit, second *proof.Permit)
		want  uint64
	}{
		"its own":   {func(*uint64, **proof.Permit, *proof.Permit) {}, 4 + 30 + 40},
		"none":      {func(_ *uint64, p **proof.Permit, _ *proof.Permit) { *p = nil }, 4 + 10 + 30 + 40},
		"more lots": {func(d *uint64, _ **proof.Permit, _ *proof.Permit) { *d += proof.LotDigest(9, 4, 1) }, 4 + 10 + 30 + 40},
		"another branch's": {func(d *uint64, p **proof.Permit, second *proof.Permit) {
			*d, *p = second.Digest(), second
		}, 4 + 10 + 30 + 40},
		"another census's": {func(_ *uint64, p **proof.Permit, _ *proof.Permit) {
			twin := proof.NewCensus(terms)
			if foreign, _ := twin.Extend(*p, []proof.Lot{5}); foreign != nil {
				t.Error("a census has extended another's permit")
			}
			*p, _ = twin.Extend(twin.NewPermit("a", 1), []proof.Lot{0})
		}, 4 + 10 + 30 + 40},
	} {
		census := proof.NewCensus(terms)
		var permits []*proof.Permit
		var branches []*proof.Bounds
		for b, branch := range names {
			p, _ := census.Extend(census.NewPermit(branch, 1), []proof.Lot{proof.Lot(b)})
			permits = append(permits, p)
		}
		for b, p := range permits {
			digest := p.Digest()
			if b == 0 {
				test.spoil(&digest, &p, permits[1])
			}
			bounds := &proof.Bounds{Source: proof.Source{Branch: names[b]}, Names: proof.NoNames, Cover: proof.Cover{Threshold: 1}, Bits: 8}
			bounds.Lift(uint64(10*(b+1)), digest, p)
			branches = append(branches, bounds)
		}
		branches = append(branches, &proof.Bounds{Names: proof.NoNames, Bits: 8})
		sum := proof.Add(&proof.Question{Branches: append(names, ""), Secret: secret, Bits: 8}, proof.NoNames, branches)
		if got, rest := sum.Thresholds(), sum.Without([]int{1, 3}).Thresholds(); got != test.want || rest != 2+10+30 {
			t.Errorf("%s: the thresholds count %d, not %d, and %d without two branches", name, got, test.want, rest)
		}
	}
}
