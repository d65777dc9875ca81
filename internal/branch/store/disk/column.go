package disk

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/coding"
)

// A Column is one counter of one chunk of slots.
type Column [rows.ChunkSlots]uint64

// In a file a column is packed: each run of PackSlots values takes as many bits each as the
// largest of them needs. Unlike varints, that is read from any slot, and without a branch that
// depends on the values. A sparse run has a mask of the values that are not 0, and only those.
const (
	PackSlots = 16
	// packRoom is how far beyond its start the packing or unpacking of a run may reach.
	packRoom = 128 + 8
	// Two values of up to pairBits fit one word, at whatever bit of a byte they start.
	pairBits = 28
	// sparseRun is added to the width in the first byte of a sparse run.
	sparseRun = 0x80
	chunkRuns = rows.ChunkSlots / PackSlots
)

type slotRun = [PackSlots]uint64

func packedBytes(values int, width uint) int { return int((uint(values)*width + 7) / 8) }

func widthOf(v *slotRun) uint {
	all := v[0] | v[1] | v[2] | v[3] | v[4] | v[5] | v[6] | v[7] | v[8] | v[9] | v[10] | v[11] | v[12] | v[13] | v[14] | v[15]
	return uint(bits.Len64(all & rows.ValueMask))
}

// pack writes a run at the start of b, and may overwrite the rest of packRoom.
func pack(b []byte, values *slotRun, width uint) {
	out := (*[packRoom]byte)(b)
	var word uint64
	var at, used uint
	put := func(v uint64, width uint) {
		word |= v << (used & 63)
		binary.LittleEndian.PutUint64(out[at&127:], word)
		used += width
		at, word, used = at+used/8, word>>(used&56), used%8
	}
	if width > pairBits {
		for _, v := range values {
			put(v, width)
		}
		return
	}
	for i := 0; i < PackSlots; i += 2 {
		put(values[i]|values[i+1]<<width, 2*width)
	}
}

// unpack adds the run at the start of b to values.
func unpack(b []byte, values *slotRun, width uint) {
	in, mask := (*[packRoom]byte)(b), uint64(1)<<(width&63)-1
	get := func(bit uint) uint64 { return binary.LittleEndian.Uint64(in[bit/8&127:]) >> (bit % 8) }
	if width > pairBits {
		for i := range values {
			values[i] += get(uint(i)*width) & mask
		}
		return
	}
	pair := func(v *[2]uint64, word uint64) { v[0], v[1] = v[0]+word&mask, v[1]+word>>width&mask }
	pair((*[2]uint64)(values[0:]), get(0))
	pair((*[2]uint64)(values[2:]), get(2*width))
	pair((*[2]uint64)(values[4:]), get(4*width))
	pair((*[2]uint64)(values[6:]), get(6*width))
	pair((*[2]uint64)(values[8:]), get(8*width))
	pair((*[2]uint64)(values[10:]), get(10*width))
	pair((*[2]uint64)(values[12:]), get(12*width))
	pair((*[2]uint64)(values[14:]), get(14*width))
}

func (c *Column) run(i int) *slotRun { return (*slotRun)(c[i*PackSlots:]) }

func (c *Column) Subtract(other *Column) {
	for i := range c {
		c[i] -= other[i]
	}
}

// Append encodes the column as a block of a file: each run in the shorter of its two forms, up to the last that is not all zeros.
func (c *Column) Append(b []byte) []byte {
	end := len(b)
	for i := range chunkRuns {
		b = slices.Grow(b, 3+packRoom)
		values, width := c.run(i), widthOf(c.run(i))
		if width == 0 {
			b = append(b, 0)
			continue
		}
		var nonzero slotRun
		var mask uint16
		n := 0
		for j, v := range values {
			bit := (v | -v) >> 63
			nonzero[n%PackSlots], mask, n = v, mask|uint16(bit)<<j, n+int(bit)
		}
		if 2+packedBytes(n, width) < packedBytes(PackSlots, width) {
			b, values = binary.LittleEndian.AppendUint16(append(b, byte(width)|sparseRun), mask), &nonzero
		} else {
			b, n = append(b, byte(width)), PackSlots
		}
		pack(b[len(b):cap(b)], values, width)
		b = b[:len(b)+packedBytes(n, width)]
		end = len(b)
	}
	return b[:end]
}

// A PackedColumn is a block of a file, with the place of each run in it.
type PackedColumn struct {
	data []byte // has packRoom beyond the block
	Runs [chunkRuns]packedRun
}

type packedRun struct {
	at    uint32 // where its values start in data
	Mask  uint16 // which values it has, unless Width is 0
	Width uint8
}

// parse finds the runs of a block, which must have packRoom of capacity after it.
func (c *PackedColumn) parse(b []byte) (ok bool) {
	data, at, i := b[:cap(b)], 0, 0
	c.data = data
	for ; at < len(b) && i < chunkRuns; i++ {
		first := int(b[at])
		width := first &^ sparseRun
		if width > rows.ValueBits {
			return false
		}
		// Each run starts where the last ends, so a pass over a baseline takes as long as these additions do.
		if uint(first-1) < sparseRun-1 {
			c.Runs[i] = packedRun{uint32(at + 1), math.MaxUint16, uint8(width)}
			at += 1 + PackSlots/8*first
		} else { // empty runs lie at random among sparse ones, and so get no branch of their own
			mask, start := binary.LittleEndian.Uint16(data[at+1:at+3]), at+1+first/sparseRun*2
			c.Runs[i] = packedRun{uint32(start), mask, uint8(width)}
			at = start + packedBytes(bits.OnesCount16(mask), uint(width))
		}
	}
	clear(c.Runs[i:])
	return at == len(b)
}

// AddEach adds to each of some values that of its slot. It has no branch on whether a run has the slot, since none could be foreseen.
func (c *PackedColumn) AddEach(slots []uint32, values []uint64) {
	data, values := c.data, values[:len(slots)]
	for i, slot := range slots {
		r := &c.Runs[slot/PackSlots%chunkRuns]
		upTo := uint32(r.Mask) * toTop[slot%PackSlots]
		bit := uint(bits.OnesCount32(upTo<<1)) * uint(r.Width)
		at := uint(r.at) + bit/8
		values[i] += binary.LittleEndian.Uint64(data[at:at+8]) >> (bit % 8) & lowBits[r.Width] & uint64(int32(upTo)>>31)
	}
}

// These stand in for shifts, which take three times as long unless the build is for a recent processor.
// A mask times toTop[i] has its bit i at the top, and lowBits[n] has the n lowest set.
var toTop, lowBits = func() (toTop [PackSlots]uint32, lowBits [256]uint64) {
	for i := range toTop {
		toTop[i] = 1 << (31 - i)
	}
	for n := range lowBits {
		lowBits[n] = 1<<n - 1
	}
	return toTop, lowBits
}()

func (c *PackedColumn) addTo(values *Column) {
	for i, r := range &c.Runs {
		data, out, width := c.data[r.at:], values.run(i), uint32(r.Width)
		switch {
		case width == 0:
		case r.Mask == math.MaxUint16:
			unpack(data, out, uint(width))
		default:
			for mask, bit := r.Mask, uint32(0); mask != 0; mask, bit = mask&(mask-1), bit+width {
				out[bits.TrailingZeros16(mask)%PackSlots] += readBits(data, bit, width)
			}
		}
	}
}

// Read parses a block of a packed format.
func (c *PackedColumn) Read(f *BlockBuffer, block int) error {
	b, err := f.Get(block)
	if err == nil && !c.parse(b) {
		return f.Malformed(block)
	}
	return err
}

// Add adds the column in a block of a file to c.
func (c *Column) Add(f *BlockBuffer, block int) error {
	if f.Format >= PackedFormat {
		var packed PackedColumn
		err := packed.Read(f, block)
		if err == nil {
			packed.addTo(c)
		}
		return err
	}
	b, err := f.Get(block)
	if err == nil && !c.addVarints(b) {
		return f.Malformed(block)
	}
	return err
}

func readBits(b []byte, bit, width uint32) uint64 {
	return binary.LittleEndian.Uint64(b[bit/8:bit/8+8]) >> (bit % 8) & (1<<(width&63) - 1)
}

// addVarints reads a column of formats 1 and 2, in which a 0 is followed by the number of further zeros.
func (c *Column) addVarints(b []byte) (ok bool) {
	d, i := coding.Decoder{Rest: b}, uint64(0)
	for ; i < rows.ChunkSlots && len(d.Rest) > 0; i++ {
		v := d.Uvarint()
		c[i] += v
		if v == 0 {
			i += min(d.Uvarint(), rows.ChunkSlots)
		}
	}
	return i == rows.ChunkSlots && len(d.Rest) == 0 && !d.Bad
}
