package store

import (
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// boundKeys indexes the new keys of a group that is being planned: they have slots, but are not in the rows yet.
// It stores only where each key lies in the group's log entries, which have its id and slot. A map would take five
// times the memory, and one batch can bring millions of keys.
type boundKeys struct {
	// entries has the entry of each batch. The last may still be growing.
	entries [][]byte
	// cells is a linear-probing table. A cell has the first bits of an id, then its entry and its offset there,
	// or is 0. keys ≤ 0.75 × len(cells).
	cells []uint64
	keys  int
}

// A group has at most 1 + largeBytes/requestBytes entries, and the largest body makes one of under 256 MiB.
const (
	entryBits, offsetBits = 11, 30
	placeMask             = 1<<(entryBits+offsetBits) - 1
)

func (b *boundKeys) find(id item.ID) (uint32, bool) {
	if b.keys == 0 {
		return 0, false
	}
	for i := rows.FirstCell(id.Hi&^placeMask, len(b.cells)); b.cells[i] != 0; i = rows.NextCell(i, len(b.cells)) {
		if (b.cells[i]^id.Hi)&^placeMask != 0 {
			continue
		}
		place := b.cells[i] & placeMask
		d := coding.Decoder{Rest: b.entries[place>>offsetBits][place&(1<<offsetBits-1):]}
		if slot := uint32(d.Uvarint() >> updateFlags); d.ID() == id {
			return slot, true
		}
	}
	return 0, false
}

// add notes that the update at an offset of the last entry binds an id.
func (b *boundKeys) add(id item.ID, offset int) {
	if 4*(b.keys+1) > 3*len(b.cells) {
		b.rebuild(max(2*len(b.cells), 64))
	}
	b.insert(id.Hi&^placeMask | uint64(len(b.entries)-1)<<offsetBits | uint64(offset))
}

func (b *boundKeys) insert(cell uint64) {
	i := rows.FirstCell(cell&^placeMask, len(b.cells))
	for b.cells[i] != 0 {
		i = rows.NextCell(i, len(b.cells))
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
