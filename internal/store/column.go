package store

import (
	"encoding/binary"
	"math/bits"
	"sync"
)

// A column is one counter of one chunk of slots.
type column [chunkSlots]uint64

// append encodes the column as varints, with each run of zeros as a 0 and its length.
func (c *column) append(b []byte) []byte {
	for i := 0; i < len(c); {
		b = binary.AppendUvarint(b, c[i])
		if i++; c[i-1] == 0 {
			first := i
			for i < len(c) && c[i] == 0 {
				i++
			}
			b = binary.AppendUvarint(b, uint64(i-first))
		}
	}
	return b
}

// shortUvarint decodes the varint at the start of a word, and returns its length.
// It has no branch to mispredict, and a counter's fifty bits always fit.
func shortUvarint(word uint64) (uint64, int) {
	last := ^word & 0x8080808080808080
	word &= last ^ (last - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x0fffffff | word>>32<<28, bits.TrailingZeros64(last)/8 + 1
}

// add adds the column in a block of a file to c.
func (c *column) add(f *blockFile, block int, buf *[]byte) error {
	b, err := f.read(block, buf)
	if err != nil {
		return err
	}
	padded, at, i := b[:len(b)+8], 0, uint64(0)
	for ; i < chunkSlots && at < len(b); i++ {
		word := binary.LittleEndian.Uint64(padded[at:])
		v, n := shortUvarint(word)
		c[i] += v
		if v == 0 { // one byte, and then the length of the run
			v, n = shortUvarint(word >> 8)
			i, n = i+min(v, chunkSlots), n+1
		}
		at += n
	}
	if i != chunkSlots || at != len(b) {
		return f.malformed(block)
	}
	return nil
}

// A loadedBaseline is one counter of every slot at a baseline, in memory. Each 64 slots
// are packed to the width of their largest value. Its fields are guarded by
// Store.mu.
type loadedBaseline struct {
	seq     uint64
	counter int
	users   int // tallies
	loading sync.Mutex
	// Group g is words[starts[g]:starts[g+1]], and so many words hold 64 values
	// of as many bits. Both are nil until it is loaded.
	starts []uint32
	words  []uint64
}

func (b *loadedBaseline) bytes() int { return 4*len(b.starts) + 8*len(b.words) }

func (b *loadedBaseline) free() {
	free(&b.starts)
	free(&b.words)
}

func (b *loadedBaseline) at(slot uint32) uint64 {
	group := int(slot / 64)
	if group+1 >= len(b.starts) {
		return 0
	}
	start := b.starts[group]
	width := b.starts[group+1] - start
	bit := slot % 64 * width
	pair := b.words[start+bit/64:][:2] // spare words at the end keep this in range
	return (pair[0]>>(bit%64) | pair[1]<<(64-bit%64)) & (1<<width - 1)
}

// subtract takes the baseline from the values of some slots. A scan has whole groups, which unpack faster.
func (b *loadedBaseline) subtract(slots []uint32, values []uint64) {
	for i := 0; i < len(slots); {
		first, group := slots[i], int(slots[i]/64)
		if first%64 != 0 || i+64 > len(slots) || group+1 >= len(b.starts) || !consecutive(slots[i:i+64]) {
			values[i] -= b.at(first)
			i++
			continue
		}
		words, width := b.words[b.starts[group]:], uint(b.starts[group+1]-b.starts[group])
		run, mask := (*[64]uint64)(values[i:]), uint64(1)<<width-1
		for j, bit := 0, uint(0); j < 64; j, bit = j+1, bit+width {
			run[j] -= (words[bit/64]>>(bit%64) | words[bit/64+1]<<1<<(63-bit%64)) & mask
		}
		i += 64
	}
}

func consecutive(slots []uint32) bool {
	for i, slot := range slots {
		if slot != slots[0]+uint32(i) {
			return false
		}
	}
	return true
}

func (b *loadedBaseline) pack(c *column) {
	for first := 0; first < len(c); first += 64 {
		var all uint64
		for _, v := range c[first : first+64] {
			all |= v
		}
		width, start := bits.Len64(all), len(b.words)
		words := b.words[start : start+width]
		var word uint64
		at, used := 0, uint(0)
		for _, v := range c[first : first+64] {
			word |= v << (used % 64)
			if used += uint(width); used >= 64 {
				used -= 64
				words[at], word, at = word, v>>((uint(width)-used)%64), at+1
			}
		}
		b.words, b.starts = b.words[:start+width], append(b.starts, uint32(start+width))
	}
}

// load reads the counter from the baseline, unless that is done.
func (b *loadedBaseline) load(p *Snapshot) error {
	if b == nil {
		return nil
	}
	b.loading.Lock()
	defer b.loading.Unlock()
	s := p.store
	var loaded, overloaded bool
	err := p.write(func() {
		if loaded = b.starts != nil; !loaded {
			s.evict(3*int(p.slots), p.takenAt)            // about what this one will take
			overloaded = s.tallies.bytes() > 6*s.budget() // all of it for reads under way
		}
	})
	if err != nil || loaded {
		return err
	}
	if overloaded {
		return ErrOverloaded
	}

	m, err := p.openBaseline(b.seq)
	if err != nil {
		return err
	}
	defer m.close()
	groups := m.chunks * chunkSlots / 64
	packed := loadedBaseline{starts: allocate[uint32](groups + 1)[:1], words: allocate[uint64](groups*64 + 2)[:0]}
	defer packed.free()
	values := new(column)
	for chunk := range m.chunks {
		if err := m.column(chunk, b.counter, values); err != nil {
			return err
		}
		packed.pack(values)
	}
	return p.write(func() {
		b.starts, b.words = packed.starts, packed.words[:len(packed.words)+2]
		packed.starts, packed.words = nil, nil
		s.evict(0, p.takenAt)
	})
}
