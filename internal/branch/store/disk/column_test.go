package disk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

func fileOf(t *testing.T, block []byte) *BlockBuffer {
	f := Folder{vfs.NewMem(), ""}
	if err := f.WriteBlocks("column", func(w *BlockWriter) error { w.Add(block); return nil }); err != nil {
		t.Fatal(err)
	}
	file, err := f.OpenBlocks("column")
	if err != nil {
		t.Fatal(err)
	}
	return &BlockBuffer{BlockFile: file}
}

func TestAColumnOfAnyWidthAndDensitySurvivesItsFile(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	chunks := [7]Column{}
	for i := range rows.ChunkSlots {
		chunks[0][i] = item.MaxValue >> (i / 64) // it ends in zeros
		chunks[1][i] = item.MaxValue - uint64(i)
		for j, oneIn := range []int{1, 2, 5, 40} {
			if rng.IntN(oneIn) == 0 {
				chunks[2+j][i] = rng.Uint64() & item.MaxValue >> (i / PackSlots % (rows.ValueBits + 1))
			}
		}
	}
	for i := range chunks {
		want, got := &chunks[i], new(Column)
		file, packed := fileOf(t, want.Append(nil)), new(PackedColumn)
		if err := packed.Read(file, 0); err != nil {
			t.Fatal(err)
		}
		if err := got.Add(file, 0); err != nil || *got != *want {
			t.Errorf("the file has another column %d (%v)", i, err)
		}
		var slots []uint32
		for slot := range uint32(rows.ChunkSlots) {
			slots = append(slots, rows.ChunkSlots+slot)
		}
		clear(got[:])
		packed.AddEach(slots, got[:])
		if *got != *want {
			t.Errorf("slot by slot, the file has another column %d", i)
		}
	}
	if size := len(chunks[5].Append(nil)); size > chunkRuns+rows.ChunkSlots/40*9 {
		t.Errorf("a value in one slot of 40 takes %d bytes", size)
	}
}

func TestAMalformedColumnIsDamage(t *testing.T) {
	for what, block := range map[string][]byte{
		"a run that is cut short":  {2, 1, 1, 1},
		"a mask that is cut short": {sparseRun + 2, 1},
		"a run that is too wide":   append([]byte{rows.ValueBits + 1}, make([]byte, packedBytes(PackSlots, rows.ValueBits+1))...),
		"a run too many":           slices.Repeat([]byte{0}, chunkRuns+1),
	} {
		if new(Column).Add(fileOf(t, block), 0) == nil {
			t.Errorf("%s was read", what)
		}
	}
}
