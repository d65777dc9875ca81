package wire

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASetIsUnpackedAsItWasPackedAndOnlyWithinItsLimits(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		numbers, limit := map[uint64]bool{}, uint64(1)<<r.IntN(maxOrder+1)
		for range 1 + r.IntN(200) {
			numbers[r.Uint64N(limit)>>(r.IntN(2)*r.IntN(50))] = true
		}
		set := slices.Sorted(maps.Keys(numbers))
		data, last := PackSet(set), set[len(set)-1]
		if got, err := UnpackSet(data, last+1, len(set)); err != nil || !slices.Equal(got, set) {
			t.Fatalf("got %v, %v, want %v", got, err, set)
		}
		_, tooLarge := UnpackSet(data, last, len(set))
		_, tooMany := UnpackSet(data, last+1, len(set)-1)
		_, tooShort := UnpackSet(data[:len(data)-1], last+1, len(set))
		if tooLarge == nil || tooMany == nil || tooShort == nil {
			t.Fatalf("%v: %v, %v, %v", set, tooLarge, tooMany, tooShort)
		}
	}
}
