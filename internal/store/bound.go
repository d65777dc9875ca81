package store

import (
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/store/coding"
)

// boundKeys indexes the new keys of a group that is being planned: they have slots, but are not in the rows yet.
// It stores only where each key lies in the group's log entries, which have its id and slot. A map would take five
// times the memory, and one batch can bring millions of keys.
type boundKeys struct {
	// entries has the entry of each batch. The last may still be growing.
	entries [][]byte
	// cells is a linear-probing table of entry<<32 | offset, or 0. keys ≤ 0.75 × len(cells).
	cells []uint64
	keys  int
}

func (b *boundKeys) at(cell uint64) (uint32, item.ID) {
	d := coding.Decoder{Rest: b.entries[cell>>32][uint32(cell):]}
	return uint32(d.Uvarint() >> updateFlags), d.ID()
}

func (b *boundKeys) find(id item.ID) (uint32, bool) {
	if b.keys == 0 {
		return 0, false
	}
	for i := firstCell(id.Hi, len(b.cells)); b.cells[i] != 0; i = nextCell(i, len(b.cells)) {
		if slot, other := b.at(b.cells[i]); other == id {
			return slot, true
		}
	}
	return 0, false
}

// add notes that the update at an offset of the last entry binds a key.
func (b *boundKeys) add(offset int) {
	if 4*(b.keys+1) > 3*len(b.cells) {
		b.rebuild(max(2*len(b.cells), 64))
	}
	b.insert(uint64(len(b.entries)-1)<<32 | uint64(offset))
}

func (b *boundKeys) insert(cell uint64) {
	_, id := b.at(cell)
	i := firstCell(id.Hi, len(b.cells))
	for b.cells[i] != 0 {
		i = nextCell(i, len(b.cells))
	}
	b.cells[i] = cell
	b.keys++
}

func (b *boundKeys) rebuild(cells int) {
	old := b.cells
	b.cells, b.keys = scratch[uint64](cells), 0
	for _, cell := range old {
		if cell != 0 {
			b.insert(cell)
		}
	}
	freeScratch(&old)
}
