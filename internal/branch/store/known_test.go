package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestKnownAmountsAgainstAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(tier.Seed(t), 1))
	for _, slots := range []uint32{3, 1000, rows.MaxSlots} {
		var known knownAmounts
		want := map[uint32]uint64{}
		for range 100 {
			more := rng.IntN(1 + rng.IntN(200))
			known.makeRoom(more)
			for range more {
				slot := rng.Uint32N(slots)
				if _, found := want[slot]; !found {
					want[slot] = rng.Uint64() & rows.ValueMask >> rng.IntN(rows.ValueBits+1)
				}
				known.put(slot, want[slot])
			}
			for _, slot := range append(slices.Collect(maps.Keys(want)), 0, rng.Uint32N(slots)) {
				amount, found := known.get(slot)
				if wanted, has := want[slot]; amount != wanted || found != has {
					t.Fatalf("slot %d has %d (%t), want %d (%t)", slot, amount, found, wanted, has)
				}
			}
		}
		if !slices.Equal(slices.Sorted(slices.Values(known.slots())), slices.Sorted(maps.Keys(want))) || known.count != len(want) {
			t.Errorf("it lists %d slots of %d", len(known.slots()), len(want))
		}
	}
}
