package sparse

import (
	"math/rand/v2"
	"testing"
)

func TestAColumnEqualsAnArrayFromEmptyToFull(t *testing.T) {
	const slots = 2*bandSlots + 70
	c, want, rng := New(slots), make([]uint64, slots), rand.New(rand.NewPCG(1, 2))
	defer c.Free()
	for n, next := range rng.Perm(slots) {
		for _, slot := range []int{next, rng.IntN(slots)} {
			add := 1 + rng.Uint64N(1<<40)
			*c.At(uint32(slot)) += add
			want[slot] += add
		}
		if n&(n-1) != 0 && n != slots-1 {
			continue
		}
		for slot := range uint32(slots) {
			if got := c.Get(slot); got != want[slot] || c.Present(slot &^ 63)[0]>>(slot%64)&1 != min(got, 1) {
				t.Fatalf("after %d changes slot %d has %d, want %d", 2*n+2, slot, got, want[slot])
			}
		}
	}
}
