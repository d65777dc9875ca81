package proof

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/core/item"
)

// someLength favours the lengths at the ends of blocks.
func someLength(r *rand.Rand) int {
	return max(0, blockLen*r.IntN(4)+[]int{-1, 0, 1, r.IntN(blockLen)}[r.IntN(4)])
}

func TestPackedValuesAgreeWithAPlainList(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 1))
		plain, rarity := make([]uint64, someLength(r)), 1<<r.IntN(8)
		most := uint64(item.MaxValue) >> r.IntN(51)
		for i := range plain {
			if r.IntN(rarity) == 0 {
				plain[i] = min(most, r.Uint64N(2*most+1))
			}
		}
		data := PackValues(plain).Packed()
		packed, whole := PackedValues(len(plain), data)
		if _, passes := PackedValues(len(plain), data[:int(seed)%max(len(data), 1)]); !whole || passes && len(plain) > 0 {
			t.Fatalf("seed %d: the list is whole: %t; a part of it: %t", seed, whole, passes)
		}
		if got := packed.Unpack(); packed.Len() != len(plain) || !slices.Equal(got, plain) {
			t.Fatalf("seed %d: %v became %v", seed, plain, got)
		}
		from := r.IntN(len(plain) + 1)
		sums := slices.Repeat([]uint64{7}, r.IntN(len(plain)-from+1))
		packed.addTo(sums, from)
		for i, sum := range sums {
			if want := plain[from+i]; sum != 7+want || packed.At(from+i) != want {
				t.Fatalf("seed %d: value %d is %d, and added to 7 gives %d; want %d", seed, from+i, packed.At(from+i), sum, want)
			}
		}
	}
}

func TestPackedCeilingsAgreeWithAPlainList(t *testing.T) {
	t.Parallel()
	const end = 1 << item.FingerprintBits
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 1))
		var plain []Ceiling
		n, step, lowest := someLength(r), 1<<r.IntN(item.FingerprintBits+1), 2+r.IntN(item.Levels-2)
		levels := 1 + r.IntN(item.Levels-lowest)
		// The probes are each ceiling's fingerprint and its neighbours.
		excess, probes := map[item.Fingerprint]uint64{}, []item.Fingerprint{0, end}
		for fp := item.Fingerprint(r.IntN(step)); fp < end && len(plain) < n; fp += item.Fingerprint(1 + r.IntN(step)) {
			level := item.Level(lowest + r.IntN(levels))
			plain, probes = append(plain, NewCeiling(fp, level)), append(probes, max(fp, 1)-1, fp, fp+1)
			excess[fp] = level.Ceiling() - 1
		}
		slices.Sort(probes)
		cover := Cover{Threshold: 1, Ceilings: PackCeilings(plain)}
		if seed%3 > 0 {
			cover.Ceilings = Ceilings{packed: packCeilings(plain)}
		}
		if got := cover.Ceilings.AppendTo([]Ceiling{7}); cover.Ceilings.Len() != len(plain) || got[0] != 7 || !slices.Equal(got[1:], plain) {
			t.Fatalf("seed %d: %x became %x", seed, plain, got)
		}
		walk := cover.Walk()
		for i, stride := 0, 1<<r.IntN(9); i < len(probes); i += r.IntN(stride + 2) {
			fp := probes[i]
			if walked := walk.Excess(fp); walked != excess[fp] || cover.Excess(fp) != excess[fp] {
				t.Fatalf("seed %d: %x has %d, and %d in a walk; want %d", seed, fp, cover.Excess(fp), walked, excess[fp])
			}
		}
	}
}

func TestAMergeHasTheHigherCeilingUnderEachFingerprint(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 2))
		end := 1 << r.IntN(item.FingerprintBits+1)
		highest := func(list []Ceiling) (highest []Ceiling) {
			for _, c := range slices.Sorted(slices.Values(list)) {
				highest = Raise(highest, c)
			}
			return highest
		}
		draw := func() (list []Ceiling) {
			for range r.IntN(1 << r.IntN(8)) {
				list = append(list, NewCeiling(item.Fingerprint(1<<item.FingerprintBits-1-r.IntN(end)), item.Level(r.IntN(item.Levels))))
			}
			return slices.Sorted(slices.Values(list))
		}
		a, b := highest(draw()), draw()
		if got, want := MergeInto(draw(), a, b), highest(slices.Concat(a, b)); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %x and %x give %x", seed, a, b, got)
		}
	}
}

// A branch has many small counts, and few of the named items.
func TestHardTrafficIsPackedSmall(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	var ceilings []Ceiling
	for fp := 0; fp < 1<<item.FingerprintBits; fp += 1 + int(500*r.ExpFloat64()) {
		ceilings = append(ceilings, NewCeiling(item.Fingerprint(fp), item.Level(1+r.ExpFloat64())))
	}
	if each := float64(PackCeilings(ceilings).Bytes()) / float64(len(ceilings)); each > 2.1 {
		t.Errorf("a ceiling takes %.2f bytes", each)
	}
	values := make([]uint64, 4000)
	values[1234] = item.MaxValue
	if size := PackValues(values).Bytes(); size > 1000 {
		t.Errorf("one value among %d zeros takes %d bytes", len(values), size)
	}
}
