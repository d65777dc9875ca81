package store

import "math/bits"

// knownAmounts has the fixed amounts of some slots. A dashboard's first poll enters 50,000, and each
// poll looks up as many. A linear-probing table does that in a third of a map's time.
type knownAmounts struct {
	// A cell has its slot plus 1, or 0. Their number is a power of two, and a quarter are free.
	cells []slotValue
	count int
}

func (k *knownAmounts) bytes() int { return sizeOf[slotValue]() * len(k.cells) }

// cell returns the one that has a slot, or else would. There must be some.
func (k *knownAmounts) cell(slot uint32) *slotValue {
	for i := uint64(slot*0x9e3779b1) * uint64(len(k.cells)) >> 32; ; i = (i + 1) & uint64(len(k.cells)-1) {
		if c := &k.cells[i]; c.slot == slot+1 || c.slot == 0 {
			return c
		}
	}
}

func (k *knownAmounts) get(slot uint32) (amount uint64, found bool) {
	if k.count == 0 {
		return 0, false
	}
	c := k.cell(slot)
	return c.fixed(), c.slot != 0
}

// makeRoom must precede so many calls of put.
func (k *knownAmounts) makeRoom(more int) {
	if needed := (k.count + more) * 4 / 3; more > 0 && needed >= len(k.cells) {
		old := k.cells
		k.cells = make([]slotValue, 1<<bits.Len(uint(needed)))
		for _, c := range old {
			if c.slot != 0 {
				*k.cell(c.slot - 1) = c
			}
		}
	}
}

func (k *knownAmounts) put(slot uint32, amount uint64) {
	if c := k.cell(slot); c.slot == 0 {
		*c, k.count = newSlotValue(slot+1, 0, amount), k.count+1
	}
}

func (k *knownAmounts) slots() []uint32 {
	slots := make([]uint32, 0, k.count)
	for _, c := range k.cells {
		if c.slot != 0 {
			slots = append(slots, c.slot-1)
		}
	}
	return slots
}
