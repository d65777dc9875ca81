package store

import "github.com/fernway/treetop/internal/item"

// boundKeys finds the keys that a group has given slots to, which the rows do not
// have yet. Their ids and slots are in the group's entries, so it holds only where:
// a map would take five times as much, and one batch can bring millions.
type boundKeys struct {
	// entries has the entry of each batch. The last may still be growing.
	entries [][]byte
	// cells is a linear-probing table of entry<<32 | offset, or 0. keys ≤ 0.75 × len(cells).
	cells []uint64
	keys  int
}

func (b *boundKeys) at(cell uint64) (uint32, item.ID) {
	d := decoder{rest: b.entries[cell>>32][uint32(cell):]}
	return uint32(d.uvarint() >> 1), d.id()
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

// dropLast forgets the last entry and its keys.
func (b *boundKeys) dropLast() {
	b.entries = b.entries[:len(b.entries)-1]
	b.rebuild(len(b.cells))
}

func (b *boundKeys) rebuild(cells int) {
	old := b.cells
	b.cells, b.keys = scratch[uint64](cells), 0
	for _, cell := range old {
		if cell != 0 && int(cell>>32) < len(b.entries) {
			b.insert(cell)
		}
	}
	freeScratch(&old)
}
