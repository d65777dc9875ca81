package proof

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

// Ceilings is a list of ceilings whose fingerprints strictly rise. It never changes, and the zero Ceilings is empty.
//
// A tenth of a window's ceilings change between two polls, and to unpack and pack them takes several times as long as
// to change and sum them. So a list is plain, unless it is so long that a few views of such lists would fill the memory.
// It is then cut into blocks, and each ceiling takes only as many bits as the largest in its block. Nothing is rounded.
type Ceilings struct {
	plain  []Ceiling
	packed *packedCeilings
}

// mostPlain sets only the speed and the memory.
const mostPlain = 1 << 14

type packedCeilings struct {
	n      int
	blocks []ceilingBlock
	data   []byte
}

// A ceilingBlock has a number of so many bits for each ceiling. Its low levelBits say how far the level is above the block's lowest.
// The other bits say how far the fingerprint is from the one before.
type ceilingBlock struct {
	start            uint32
	width, levelBits uint8
	// base has the block's first fingerprint and its lowest level.
	base Ceiling
}

// PackCeilings copies some ceilings whose fingerprints strictly rise.
func PackCeilings(ceilings []Ceiling) Ceilings {
	if len(ceilings) <= mostPlain {
		return Ceilings{plain: append([]Ceiling(nil), ceilings...)}
	}
	return Ceilings{packed: packCeilings(ceilings)}
}

// ownCeilings is PackCeilings for a list that it may keep.
func ownCeilings(ceilings []Ceiling) Ceilings {
	// Bytes does not count the spare room.
	if len(ceilings) == 0 || len(ceilings) > mostPlain || cap(ceilings) > len(ceilings)+len(ceilings)/8 {
		return PackCeilings(ceilings)
	}
	return Ceilings{plain: ceilings}
}

func packCeilings(ceilings []Ceiling) *packedCeilings {
	c, end := &packedCeilings{n: len(ceilings), blocks: make([]ceilingBlock, blocksFor(len(ceilings)))}, 0
	for i := range c.blocks {
		part := inBlock(ceilings, i)
		lowest, levelBits, gapBits := measure(part)
		c.blocks[i] = ceilingBlock{uint32(end), gapBits + levelBits, levelBits, NewCeiling(part[0].Fingerprint(), lowest)}
		end += (len(part)*int(gapBits+levelBits) + 7) / 8
	}
	c.data = make([]byte, end+padding)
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

// pack writes the numbers, of at most 32 bits each, from the lowest bit of data[0] upwards.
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
func (c Ceilings) Len() int {
	if c.packed != nil {
		return c.packed.n
	}
	return len(c.plain)
}

// Bytes returns the memory that they take.
func (c Ceilings) Bytes() int {
	if c.packed != nil {
		return 12*len(c.packed.blocks) + len(c.packed.data)
	}
	return 4 * len(c.plain)
}

// Prefetch asks the processor for the first of them.
func (c Ceilings) Prefetch() { prefetch.Slice(c.plain) }

// Unpack returns a copy of the ceilings.
func (c Ceilings) Unpack() []Ceiling { return c.AppendTo(nil) }

// list is Unpack for a caller that only reads them.
func (c Ceilings) list() []Ceiling {
	if c.packed == nil {
		return c.plain
	}
	return c.Unpack()
}

// AppendTo appends the ceilings to a list.
func (c Ceilings) AppendTo(list []Ceiling) []Ceiling {
	p := c.packed
	if p == nil {
		return append(list, c.plain...)
	}
	list = slices.Grow(list, p.n)[:len(list)+p.n]
	for i := range p.blocks {
		p.unpackBlock(i, inBlock(list[len(list)-p.n:], i))
	}
	return list
}

// Levels counts the ceilings by level.
func (c Ceilings) Levels() *item.Histogram {
	counts, walk := new(item.Histogram), Cover{Ceilings: c}.Walk()
	for some := walk.from(0); len(some) > 0; some = walk.after(some) {
		for _, c := range some {
			counts[c.Level()]++
		}
	}
	return counts
}

// unpackBlock fills a list with the first ceilings of the i-th block.
func (c *packedCeilings) unpackBlock(i int, list []Ceiling) {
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
	// What is left is plain[at:], or else unpacked[at:n] of the block before next, and the later blocks.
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

// from returns the first ceiling whose fingerprint is at least fp, and some that follow it. It returns none if there is no such ceiling.
func (w *Walk) from(fp item.Fingerprint) []Ceiling {
	plain, c := w.cover.Ceilings.plain, w.cover.Ceilings.packed
	if c == nil {
		w.at += Before(plain[w.at:], fp)
		return plain[w.at:]
	}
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

// after is from for the ceilings that follow some others.
func (w *Walk) after(some []Ceiling) []Ceiling { return w.from(some[len(some)-1].Fingerprint() + 1) }
