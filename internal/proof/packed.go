package proof

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
)

// Values and ceilings are most of a coordinator's memory, so both are kept packed. A list is cut into
// blocks of 64 numbers, and each number takes only as many bits as the largest in its block. Nothing is
// rounded: unpacking gives back exactly what was packed, so the proof can treat both as plain lists.

const blockLen = 64

// padding follows the last number, so that any number can be read or written as one word.
const padding = 8

// put writes some numbers of up to 56 bits each, from the lowest bit of data[0] upwards.
func put(data []byte, numbers []uint64, width uint) {
	var word uint64
	var used uint
	for _, number := range numbers {
		word |= number << (used % 64)
		used += width
		if used >= 64 {
			binary.LittleEndian.PutUint64(data, word)
			used -= 64
			data, word = data[8:], number>>((width-used)%64)
		}
	}
	binary.LittleEndian.PutUint64(data, word)
}

// get reads the i-th of the numbers that put has written.
func get(data []byte, i int, width uint) uint64 {
	at := uint(i) * width
	return binary.LittleEndian.Uint64(data[at/8:at/8+8]) >> (at % 8) & (1<<(width%64) - 1)
}

// addNumbers adds one of those numbers to each sum, starting with the first-th. Kept apart, its loop stays in registers.
//
//go:noinline
func addNumbers(sums []uint64, data []byte, first int, width uint) {
	at, mask := uint(first)*width, uint64(1)<<(width%64)-1
	for i := range sums {
		sums[i] += binary.LittleEndian.Uint64(data[at/8:at/8+8:at/8+8]) >> (at % 8) & mask
		at += width
	}
}

// A block says where some numbers are in a list's data, and how many bits each takes.
type block struct {
	start uint32
	width uint8
}

// next returns the block that follows b, which has n numbers.
func (b block) next(n int) block { return block{start: b.start + uint32(n*int(b.width)+7)/8} }

// blocksFor returns how many blocks n numbers take.
func blocksFor(n int) int { return (n + blockLen - 1) / blockLen }

// inBlock returns the part of a list that goes into its i-th block.
func inBlock[N any](list []N, i int) []N { return list[i*blockLen : min((i+1)*blockLen, len(list))] }

// Values is a packed list of values. It never changes, and the zero Values is empty.
type Values struct {
	n      int
	blocks []block
	data   []byte
}

// PackValues copies some values, of which none is above item.MaxValue.
func PackValues(values []uint64) Values {
	if len(values) == 0 {
		return Values{}
	}
	v, b := Values{n: len(values), blocks: make([]block, blocksFor(len(values)))}, block{}
	for i := range v.blocks {
		part := inBlock(values, i)
		b.width = uint8(bits.Len64(slices.Max(part)))
		v.blocks[i], b = b, b.next(len(part))
	}
	v.data = make([]byte, b.start+padding)
	for i, b := range v.blocks {
		if b.width > 0 {
			put(v.data[b.start:], inBlock(values, i), uint(b.width))
		}
	}
	return v
}

// Len returns how many values there are.
func (v Values) Len() int { return v.n }

// Bytes returns the memory that they take.
func (v Values) Bytes() int { return 8*len(v.blocks) + len(v.data) }

// At returns the i-th value.
func (v Values) At(i int) uint64 {
	b := v.blocks[i/blockLen]
	return get(v.data[b.start:], i%blockLen, uint(b.width))
}

// Unpack returns a copy of the values.
func (v Values) Unpack() []uint64 { return v.AddTo(make([]uint64, v.n)) }

// AddTo adds each value to its sum, and returns the sums.
func (v Values) AddTo(sums []uint64) []uint64 {
	v.addTo(sums, 0)
	return sums
}

// addTo adds one value to each of the sums, starting with the value at from.
func (v Values) addTo(sums []uint64, from int) {
	for len(sums) > 0 {
		b, first := v.blocks[from/blockLen], from%blockLen
		n := min(len(sums), blockLen-first)
		if b.width > 0 {
			addNumbers(sums[:n], v.data[b.start:], first, uint(b.width))
		}
		sums, from = sums[n:], from+n
	}
}

// Ceilings is a packed list of ceilings whose fingerprints strictly rise. It never changes, and the zero Ceilings is empty.
type Ceilings struct {
	n      int
	blocks []ceilingBlock
	data   []byte
}

// A ceilingBlock is a block with one number for each ceiling. Its low levelBits say how far the level is above the block's lowest.
// The other bits say how far the fingerprint is from the one before.
type ceilingBlock struct {
	start            uint32
	width, levelBits uint8
	// base has the block's first fingerprint and its lowest level.
	base Ceiling
}

// PackCeilings copies some ceilings whose fingerprints strictly rise.
func PackCeilings(ceilings []Ceiling) Ceilings {
	if len(ceilings) == 0 {
		return Ceilings{}
	}
	c, b := Ceilings{n: len(ceilings), blocks: make([]ceilingBlock, blocksFor(len(ceilings)))}, block{}
	for i := range c.blocks {
		part := inBlock(ceilings, i)
		lowest, levelBits, gapBits := measure(part)
		b.width = gapBits + levelBits
		c.blocks[i], b = ceilingBlock{b.start, b.width, levelBits, NewCeiling(part[0].Fingerprint(), lowest)}, b.next(len(part))
	}
	c.data = make([]byte, b.start+padding)
	for i, b := range c.blocks {
		b.pack(c.data[b.start:], inBlock(ceilings, i))
	}
	return c
}

// measure returns the lowest level of a block's ceilings, and the bits that their levels and the gaps between their fingerprints need.
func measure(ceilings []Ceiling) (lowest item.Level, levelBits, gapBits uint8) {
	before := ceilings[0] >> 8
	low, high, gaps := Ceiling(0xff), Ceiling(0), Ceiling(0)
	for _, c := range ceilings {
		low, high = min(low, c&0xff), max(high, c&0xff)
		gaps |= c>>8 - before
		before = c >> 8
	}
	return item.Level(low), uint8(bits.Len32(uint32(high - low))), uint8(bits.Len32(uint32(gaps)))
}

// pack does the work of put without a branch, since a ceiling's number has at most 32 bits.
func (b ceilingBlock) pack(data []byte, ceilings []Ceiling) {
	before, lowest, levels, width := b.base>>8, b.base&0xff, Ceiling(1)<<b.levelBits, uint(b.width)
	var word uint64
	var at uint
	for _, c := range ceilings {
		word |= uint64((c>>8-before)*levels+c&0xff-lowest) << (at % 8)
		binary.LittleEndian.PutUint64(data[at/8:at/8+8:at/8+8], word)
		word >>= (at%8 + width) & 56
		before, at = c>>8, at+width
	}
}

// Len returns how many ceilings there are.
func (c Ceilings) Len() int { return c.n }

// Bytes returns the memory that they take.
func (c Ceilings) Bytes() int { return 12*len(c.blocks) + len(c.data) }

// Unpack returns a copy of the ceilings.
func (c Ceilings) Unpack() []Ceiling { return c.AppendTo(nil) }

// AppendTo appends the ceilings to a list.
func (c Ceilings) AppendTo(list []Ceiling) []Ceiling {
	list = slices.Grow(list, c.n)[:len(list)+c.n]
	for i := range c.blocks {
		c.unpackBlock(i, inBlock(list[len(list)-c.n:], i))
	}
	return list
}

// unpackBlock fills a list with the first ceilings of the i-th block.
func (c *Ceilings) unpackBlock(i int, list []Ceiling) {
	b := c.blocks[i]
	data, base, width, levelBits := c.data[b.start:], b.base, uint(b.width), b.levelBits%32
	levelMask := Ceiling(1)<<levelBits - 1
	gapMask, gapUnit, at := Ceiling(uint64(1)<<(width%64)-1)&^levelMask, Ceiling(1<<8)>>levelBits, uint(0)
	for j := range list {
		number := Ceiling(binary.LittleEndian.Uint64(data[at/8:at/8+8:at/8+8]) >> (at % 8))
		base += number & gapMask * gapUnit
		list[j], at = base+number&levelMask, at+width
	}
}

// A Walk reads a cover at fingerprints that never fall from one call to the next. It unpacks only the blocks that it needs, and each once.
type Walk struct {
	cover Cover
	// unpacked[at:n] is what is left of the block before next.
	unpacked    [blockLen]Ceiling
	at, n, next int
	// spilled is the excess of the cell that ends before cellEnd.
	spilled uint64
	cellEnd item.Fingerprint
}

// Walk returns a walk that starts at the first fingerprint.
func (c Cover) Walk() Walk { return Walk{cover: c} }

// Excess returns by how much the bound for fp is above the threshold.
func (w *Walk) Excess(fp item.Fingerprint) uint64 {
	spill := w.spill(fp)
	return max(spill, w.own(fp))
}

// own returns the excess of fp's own ceiling.
func (w *Walk) own(fp item.Fingerprint) uint64 {
	if rest := w.from(fp); len(rest) > 0 && rest[0].Fingerprint() == fp {
		return rest[0].Level().Ceiling() - w.cover.Threshold
	}
	return 0
}

// from returns the first ceiling whose fingerprint is at least fp, and the rest of its block. It returns none if there is no such ceiling.
func (w *Walk) from(fp item.Fingerprint) []Ceiling {
	c := &w.cover.Ceilings
	for w.n == 0 || w.unpacked[w.n-1].Fingerprint() < fp {
		if w.next == len(c.blocks) {
			return nil
		}
		// A block can be skipped if the one after it starts at or before fp.
		later := c.blocks[w.next+1:]
		if len(later) > 0 && later[0].base.Fingerprint() <= fp {
			w.next += sort.Search(len(later), func(i int) bool { return later[i].base.Fingerprint() > fp })
		}
		w.at, w.n = 0, min(blockLen, c.n-w.next*blockLen)
		c.unpackBlock(w.next, w.unpacked[:w.n])
		w.next++
	}
	w.at += Before(w.unpacked[w.at:w.n], fp)
	return w.unpacked[w.at:w.n]
}
