package proof_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/proof/prooftest"
)

// roughen lowers some of the trial's named values as far as a rough value may be, or less far. Some branches share their Rough.
func (t *trial) roughen() (lowered int) {
	shared := map[*proof.Names]*proof.Rough{}
	for _, b := range t.bounds {
		if b == nil || t.IntN(4) == 0 {
			continue
		}
		if shared[b.Names] == nil || t.IntN(3) == 0 {
			shared[b.Names] = new(proof.Rough)
			for range b.Names.Len() {
				shared[b.Names].ByPlace = append(shared[b.Names].ByPlace, t.IntN(2) == 0)
			}
		}
		list := b.Values.Unpack()
		for i, value := range list {
			for step := value / 16; shared[b.Names].Has(i) && step > 0 && t.IntN(20) > 0; step /= 2 {
				if proof.MostOf(list[i]-step) >= value {
					list[i], lowered = list[i]-step, lowered+1
				}
			}
		}
		b.Values, b.Rough = values(list...), shared[b.Names]
	}
	return lowered
}

func TestNoRoughValueMakesAVerdictWrong(t *testing.T) {
	t.Parallel()
	exact := uint64(0)
	for seed := range *trials {
		tr := newTrial(seed, seed%2 == 0)
		if tr.roughen() == 0 {
			continue
		}
		k, totals := pick(tr.Rand, 1, 1, 2, 3, 30), tr.totals()
		v := tr.judge(k, tr.IntN(4) > 0)
		_, amongAnswered := prooftest.CheckAnswered(v, k, func(b int) map[string]uint64 { return tr.counts[b] })
		if err := cmp.Or(prooftest.Check(v, k, totals), prooftest.Check(v.Top(1), 1, totals), amongAnswered); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		if v.Exact() {
			exact++
		}
	}
	if exact < *trials/500 {
		t.Errorf("only %d verdicts were exact, so little was tested", exact)
	}
}

func TestARoughValueKeepsItsLevel(t *testing.T) {
	t.Parallel()
	for rough, want := range map[uint64]uint64{0: 0, 15: 15, 17: 18, 1025: 1089, 1270: 1280, 1280: 1280, item.MaxValue - 1: item.MaxValue} {
		if got := proof.MostOf(rough); got != want {
			t.Errorf("%d stands for at most %d, want %d", rough, got, want)
		}
	}
}

// There are more kinds of Rough than a sum adds up together.
func TestRoughValuesAreSummedOnceAndTakenOutAgain(t *testing.T) {
	t.Parallel()
	names := proof.NewNames([]item.ID{{Hi: 1}, {Hi: 2}})
	var branches []*proof.Bounds
	for range 20 {
		b := &proof.Bounds{Names: names, Values: values(1600, 1600), Rough: &proof.Rough{ByPlace: []bool{false, true}}, Bits: 24}
		branches = append(branches, b, b)
	}
	whole := add(names, branches, 24)
	for n, sum := range map[uint64]*proof.Sum{40: whole, 38: whole.Without([]int{0, 39})} {
		exact, most := sum.Named(0)
		lower, upper := sum.Named(1)
		if got, want := []uint64{exact, most, lower, upper}, []uint64{1600 * n, 1600 * n, 1600 * n, 1700 * n}; !slices.Equal(got, want) {
			t.Errorf("%d branches: got %v, want %v", n, got, want)
		}
	}
}

// The ranked counter is too small to be rough, so only the other one keeps the verdict from being exact.
func TestAnotherCounterOfARoughNameIsARange(t *testing.T) {
	t.Parallel()
	names, q := proof.NewNames([]item.ID{idOf("a")}), anonymous(1, 24)
	q.Also = 1 << 1
	for rough, upper := range map[bool]uint64{false: 1100, true: 1100 + 1100/16} {
		b := &proof.Bounds{Names: names, Values: values(10), Also: []proof.Values{{}, values(1100)}, Rough: &proof.Rough{ByPlace: []bool{rough}}, Bits: 24}
		v := proof.Add(q, names, []*proof.Bounds{b}).Judge(1, proof.Evidence{Key: func(item.ID) string { return "a" }})
		if got := v.Also(1, 0); got != (proof.Amount{Lower: 1100, Upper: upper, Bounded: true}) || v.Exact() == rough {
			t.Errorf("rough is %v: got %+v, and exact is %v", rough, got, v.Exact())
		}
	}
}

func TestComposedBoundsKeepAReportsValuesRough(t *testing.T) {
	t.Parallel()
	id := idOf("a")
	report := &proof.Bounds{Names: proof.NewNames([]item.ID{id}), Values: values(1600), Rough: &proof.Rough{ByPlace: []bool{true}}}
	if lower, upper := (&proof.Bounds{Names: proof.NoNames}).Naming(report).Of(id); lower != 1600 || upper != 1700 {
		t.Errorf("got %d to %d", lower, upper)
	}
}

// The subtotal has the values of both branches, though only the first has answered.
func TestAMissingBranchsListLeavesTheOthersRoughValuesARange(t *testing.T) {
	t.Parallel()
	h := newHearing()
	for b, bounds := range h.bounds {
		bounds.Names, bounds.Values, bounds.Also = proof.NewNames([]item.ID{idOf("/p/x")}), values(49), []proof.Values{{}, values(1600)}
		bounds.Cover, bounds.Rough, h.pages[b][0].Also = proof.Cover{}, &proof.Rough{ByPlace: []bool{true}}, proof.Columns{nil, {1650}}
	}
	h.e.GivenUp, h.pages[1] = []int{1}, h.pages[1][:1]
	v := h.judge()
	for counter, want := range []uint64{50, 1650} {
		if got, known := v.Answered(counter, 0); known && got != want {
			t.Errorf("counter %d is %d at the branch that answered, not %d", counter, want, got)
		}
	}
	if got := v.Also(1, 0); !got.Bounded || got.Lower > 3300 || got.Upper < 3300 {
		t.Errorf("3300 is bounded by %+v", got)
	}
}
