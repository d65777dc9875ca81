package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/item"
)

// readBack adds a block, as a file has it, to a column of zeros.
func readBack(block []byte) (*column, error) {
	f, c := folder{vfs.NewMem(), ""}, new(column)
	must(0, f.writeBlocks("column", func(w *blockWriter) error { w.add(block); return nil }))
	return c, c.add(must(f.openBlocks("column")), 0, new([]byte))
}

func TestAColumnOfAnyWidthSurvivesItsFileAndItsPacking(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	chunks := [4]column{}
	for i := range chunkSlots {
		chunks[0][i] = rng.Uint64() & item.MaxValue >> (i / packSlots % (valueBits + 1)) * rng.Uint64N(2)
		chunks[1][i] = item.MaxValue >> (i / 64) // it ends in zeros
		chunks[2][i] = item.MaxValue - uint64(i)
	}
	packed := newPackedColumn(3) // the last is beyond it
	defer packed.free()
	for i := range chunks[:3] {
		packed.appendChunk(&chunks[i])
	}
	for i := range chunks {
		want, first := &chunks[i], uint32(i*chunkSlots)
		got, err := readBack(want.append(nil))
		if err != nil || *got != *want {
			t.Errorf("the file has another column %d (%v)", i, err)
		}
		if packed.chunk(first, got); *got != *want {
			t.Errorf("chunk %d unpacks to other values", i)
		}
		for slot := range uint32(chunkSlots) {
			if packed.gather([]uint32{first + slot}, got[:]); got[0] != want[slot] || packed.at(first+slot) != want[slot] {
				t.Fatalf("slot %d of chunk %d is %d and %d, want %d", slot, i, got[0], packed.at(first+slot), want[slot])
			}
		}
	}
}

func TestAMalformedColumnIsDamage(t *testing.T) {
	for what, block := range map[string][]byte{
		"a run that is cut short": {2, 1, 1, 1},
		"a run that is too wide":  append([]byte{valueBits + 1}, make([]byte, packedBytes(valueBits+1))...),
		"a run too many":          slices.Repeat([]byte{0}, chunkSlots/packSlots+1),
	} {
		if _, err := readBack(block); err == nil {
			t.Errorf("%s was read", what)
		}
	}
}
