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
	c := new(column)
	return c, c.add(fileOf(block), 0, new([]byte))
}

func fileOf(block []byte) *blockFile {
	f := folder{vfs.NewMem(), ""}
	must(0, f.writeBlocks("column", func(w *blockWriter) error { w.add(block); return nil }))
	return must(f.openBlocks("column"))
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
	packed.appendChunk(&chunks[0])
	wantError(t, packed.appendBlock(fileOf(chunks[1].append(nil)), 0, new([]byte)), nil)
	packed.appendChunk(&chunks[2])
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
		packed := newPackedColumn(1)
		defer packed.free()
		if _, err := readBack(block); err == nil || packed.appendBlock(fileOf(block), 0, new([]byte)) == nil {
			t.Errorf("%s was read", what)
		}
	}
}
