package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

func fileOf(block []byte) *blockBuffer {
	f := folder{vfs.NewMem(), ""}
	must(0, f.writeBlocks("column", func(w *blockWriter) error { w.add(block); return nil }))
	return &blockBuffer{blockFile: must(f.openBlocks("column"))}
}

func TestAColumnOfAnyWidthAndDensitySurvivesItsFile(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	chunks := [7]column{}
	for i := range rows.ChunkSlots {
		chunks[0][i] = item.MaxValue >> (i / 64) // it ends in zeros
		chunks[1][i] = item.MaxValue - uint64(i)
		for j, oneIn := range []int{1, 2, 5, 40} {
			if rng.IntN(oneIn) == 0 {
				chunks[2+j][i] = rng.Uint64() & item.MaxValue >> (i / packSlots % (rows.ValueBits + 1))
			}
		}
	}
	for i := range chunks {
		want, got := &chunks[i], new(column)
		file, packed := fileOf(want.append(nil)), new(packedColumn)
		wantError(t, packed.read(file, 0), nil)
		if err := got.add(file, 0); err != nil || *got != *want {
			t.Errorf("the file has another column %d (%v)", i, err)
		}
		for slot := range uint32(rows.ChunkSlots) {
			if got := packed.at(slot); got != want[slot] {
				t.Fatalf("slot %d of chunk %d is %d, want %d", slot, i, got, want[slot])
			}
		}
	}
	if size := len(chunks[5].append(nil)); size > chunkRuns+rows.ChunkSlots/40*9 {
		t.Errorf("a value in one slot of 40 takes %d bytes", size)
	}
}

func TestAMalformedColumnIsDamage(t *testing.T) {
	for what, block := range map[string][]byte{
		"a run that is cut short":  {2, 1, 1, 1},
		"a mask that is cut short": {sparseRun + 2, 1},
		"a run that is too wide":   append([]byte{rows.ValueBits + 1}, make([]byte, packedBytes(packSlots, rows.ValueBits+1))...),
		"a run too many":           slices.Repeat([]byte{0}, chunkRuns+1),
	} {
		if new(column).add(fileOf(block), 0) == nil {
			t.Errorf("%s was read", what)
		}
	}
}
