package store

import (
	"encoding/binary"
	"math/bits"

	"github.com/fernway/treetop/internal/item"
)

// A column is one counter of one chunk of slots.
type column [chunkSlots]uint64

// In files and in memory alike, a column is packed: each run of packSlots values
// takes as many bits each as the largest of them needs. Unlike varints, that is
// read without a branch that depends on the values, and from any slot.
const (
	packSlots = 16
	// packRoom is how far beyond its start the packing or unpacking of a run may reach.
	packRoom = 128 + 8
	// Two values of up to pairBits fit one word, at whatever bit of a byte they start.
	pairBits = 28
)

type run = [packSlots]uint64

func packedBytes(width uint) int { return int(width) * packSlots / 8 }

func widthOf(v *run) uint {
	all := v[0] | v[1] | v[2] | v[3] | v[4] | v[5] | v[6] | v[7] | v[8] | v[9] | v[10] | v[11] | v[12] | v[13] | v[14] | v[15]
	return uint(bits.Len64(all & item.MaxValue))
}

// pack writes a run at the start of b, and may overwrite the rest of packRoom.
func pack(b []byte, values *run, width uint) {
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
	for i := 0; i < packSlots; i += 2 {
		put(values[i]|values[i+1]<<width, 2*width)
	}
}

// unpack adds the run at the start of b to values.
func unpack(b []byte, values *run, width uint) {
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

func (c *column) run(i int) *run { return (*run)(c[i*packSlots:]) }

func (c *column) subtract(other *column) {
	for i := range c {
		c[i] -= other[i]
	}
}

// append encodes the column as a block of a file: each run after a byte with its
// width, up to the last that is not all zeros.
func (c *column) append(b []byte) []byte {
	end := len(b)
	for i := range chunkSlots / packSlots {
		width := widthOf(c.run(i))
		b = append(roomFor(b, 1+packRoom), byte(width))
		pack(b[len(b):cap(b)], c.run(i), width)
		if b = b[:len(b)+packedBytes(width)]; width > 0 {
			end = len(b)
		}
	}
	return b[:end]
}

// add adds the column in a block of a file to c.
func (c *column) add(f *blockFile, block int, buf *[]byte) error {
	b, err := f.read(block, buf)
	if err != nil {
		return err
	}
	decode := c.addPacked
	if f.format < packedFormat {
		decode = c.addVarints
	}
	if !decode(b) {
		return f.malformed(block)
	}
	return nil
}

func (c *column) addPacked(b []byte) (ok bool) {
	return eachRun(b, func(i int, run []byte, width uint) { unpack(run, c.run(i), width) })
}

// eachRun passes on the runs of a block, which must have packRoom of capacity after it.
func eachRun(b []byte, f func(i int, run []byte, width uint)) (ok bool) {
	at := 0
	for i := range chunkSlots / packSlots {
		var width uint
		if at < len(b) {
			width, at = uint(b[at]), at+1
		}
		if width > valueBits || at+packedBytes(width) > len(b) {
			return false
		}
		f(i, b[at:cap(b)], width)
		at += packedBytes(width)
	}
	return at == len(b)
}

// pickFromBlock fills values with those of some rising slots, from the packed column of their chunk.
func pickFromBlock(f *blockFile, block int, buf *[]byte, slots []uint32, values []uint64) error {
	b, err := f.read(block, buf)
	if err == nil && !eachRun(b, func(i int, packed []byte, width uint) {
		for ; len(slots) > 0 && int(slots[0]%chunkSlots/packSlots) == i; slots, values = slots[1:], values[1:] {
			values[0] = readBits(packed, slots[0]%packSlots*uint32(width), uint32(width))
		}
	}) {
		err = f.malformed(block)
	}
	return err
}

func readBits(b []byte, bit, width uint32) uint64 {
	return binary.LittleEndian.Uint64(b[bit/8:bit/8+8]) >> (bit % 8) & (1<<(width&63) - 1)
}

// addVarints reads a column of formats 1 and 2, in which a 0 is followed by the number of further zeros.
func (c *column) addVarints(b []byte) (ok bool) {
	d, i := decoder{rest: b}, uint64(0)
	for ; i < chunkSlots && len(d.rest) > 0; i++ {
		v := d.uvarint()
		if c[i] += v; v == 0 {
			i += min(d.uvarint(), chunkSlots)
		}
	}
	return i == chunkSlots && len(d.rest) == 0 && !d.bad
}

// A packedColumn is one counter of many chunks, outside the heap. Slots beyond them are 0.
type packedColumn struct {
	// directory has a word for each four runs: where the first starts in data, above a byte for each width.
	directory []uint64
	data      []byte
}

const directorySlots = 4 * packSlots

func newPackedColumn(chunks int) packedColumn {
	slots := chunks * chunkSlots
	c := packedColumn{allocate[uint64](slots / directorySlots)[:0], allocate[byte](slots*valueBits/8 + packRoom)[:0]}
	useHugePages(c.data)
	return c
}

func (c *packedColumn) bytes() int { return 8*len(c.directory) + len(c.data) }

func (c *packedColumn) free() {
	free(&c.directory)
	free(&c.data)
}

// trim gives back the rest of the last huge page.
func (c *packedColumn) trim() { discard(c.data[len(c.data):cap(c.data)]) }

// addRun notes that run i of a chunk has been written at the end of data.
func (c *packedColumn) addRun(i int, width uint) {
	if i%4 == 0 {
		c.directory = append(c.directory, uint64(len(c.data))<<32)
	}
	c.directory[len(c.directory)-1] |= uint64(width) << (uint(i) % 4 * 8)
	c.data = c.data[:len(c.data)+packedBytes(width)]
}

func (c *packedColumn) appendChunk(values *column) {
	for i := range chunkSlots / packSlots {
		width := widthOf(values.run(i))
		pack(c.data[len(c.data):cap(c.data)], values.run(i), width)
		c.addRun(i, width)
	}
}

// appendBlock is appendChunk for the column in a block of a file, which it need not unpack.
func (c *packedColumn) appendBlock(f *blockFile, block int, buf *[]byte) error {
	b, err := f.read(block, buf)
	if err == nil && !eachRun(b, func(i int, run []byte, width uint) {
		copy(c.data[len(c.data):cap(c.data)], run[:packedBytes(width)])
		c.addRun(i, width)
	}) {
		err = f.malformed(block)
	}
	return err
}

// chunk fills values with the chunk that starts at a slot.
func (c *packedColumn) chunk(first uint32, values *column) {
	clear(values[:])
	if int(first/directorySlots) >= len(c.directory) {
		return
	}
	data := c.data[:cap(c.data)]
	for i, word := range c.directory[first/directorySlots:][:chunkSlots/directorySlots] {
		at := int(word >> 32)
		for j := range 4 {
			width := uint(uint8(word >> (8 * j)))
			unpack(data[at:], values.run(4*i+j), width)
			at += packedBytes(width)
		}
	}
}

// locate returns the bit of data at which a slot's value starts, and its width.
func (c *packedColumn) locate(slot uint32) (bit, width uint32) {
	if int(slot/directorySlots) >= len(c.directory) {
		return 0, 0
	}
	word, shift := c.directory[slot/directorySlots], slot/packSlots%4*8
	// Multiplying puts in each byte the sum of the widths before it, which is at most 3 × valueBits.
	before := uint32(word) * 0x01010100 >> shift & 0xff
	width = uint32(word) >> shift & 0xff
	return uint32(word>>32)*8 + before*packSlots + slot%packSlots*width, width
}

func (c *packedColumn) read(bit, width uint32) uint64 { return readBits(c.data, bit, width) }

func (c *packedColumn) at(slot uint32) uint64 { return c.read(c.locate(slot)) }

// gather is at for up to readSlots scattered slots, in two loops that each wait for many cache lines at once.
func (c *packedColumn) gather(slots []uint32, values []uint64) {
	var bits, widths [readSlots]uint32
	for i, slot := range slots {
		bits[i], widths[i] = c.locate(slot)
	}
	for i := range slots {
		values[i] = c.read(bits[i], widths[i])
	}
}
