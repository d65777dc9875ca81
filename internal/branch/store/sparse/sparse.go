// Package sparse keeps a column of numbers of which most are 0.
//
// A bit says which slots have a number. The numbers of each band of slots lie side by side, at the
// start of room for the whole band. That room is outside the heap, where a page costs nothing until
// it is written. So a column takes 8 bytes for each number and under half a byte for each slot,
// however few or many have one, and it never moves or grows.
package sparse

import (
	"math/bits"

	"github.com/fernway/treetop/internal/sys/offheap"
)

// A wider band wastes less of its last page, and has more numbers to shift for a new one.
const bandSlots, bandWords = 1 << 14, bandSlots / 64

// A Column has a number for each slot. Only At changes it.
type Column struct {
	// present has a bit for each slot. For each of its words, before counts the band's bits in earlier ones.
	present []uint64
	before  []uint16
	numbers []uint64
}

// New returns a column of so many zeros, which the caller frees.
func New(slots int) *Column {
	words := (slots/bandSlots + 1) * bandWords
	return &Column{offheap.MakeThin[uint64](words), offheap.MakeThin[uint16](words), offheap.MakeThin[uint64](64 * words)}
}

// Free gives back the column's memory.
func (c *Column) Free() {
	offheap.Release(&c.present)
	offheap.Release(&c.before)
	offheap.Release(&c.numbers)
}

// Present returns a bit for each slot from a multiple of 64 on. Those whose bit is clear are 0.
func (c *Column) Present(first uint32) []uint64 { return c.present[first/64:] }

func (c *Column) has(slot uint32) bool { return c.present[slot/64]>>(slot%64)&1 == 1 }

// place returns where a slot's number is, or would be.
func (c *Column) place(slot uint32) int {
	return int(slot&^(bandSlots-1)) + int(c.before[slot/64]) + bits.OnesCount64(c.present[slot/64]&(1<<(slot%64)-1))
}

// Get returns a slot's number.
func (c *Column) Get(slot uint32) uint64 {
	if !c.has(slot) {
		return 0
	}
	return c.numbers[c.place(slot)]
}

// At makes room for a slot's number if it has none. The pointer is valid until the next call.
func (c *Column) At(slot uint32) *uint64 {
	place := c.place(slot)
	if !c.has(slot) {
		band := int(slot / bandSlots)
		last := (band+1)*bandWords - 1
		end := band*bandSlots + int(c.before[last]) + bits.OnesCount64(c.present[last])
		copy(c.numbers[place+1:end+1], c.numbers[place:end])
		c.numbers[place] = 0
		c.present[slot/64] |= 1 << (slot % 64)
		later := c.before[slot/64+1 : last+1]
		for i := range later {
			later[i]++
		}
	}
	return &c.numbers[place]
}
