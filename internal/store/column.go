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

// add adds the column in a block of a file to c.
func (c *column) add(f *blockFile, block int, buf *[]byte) error {
	b, err := f.read(block, buf)
	if err != nil {
		return err
	}
	d := decoder{rest: b}
	i := uint64(0)
	for ; i < chunkSlots && len(d.rest) > 0; i++ {
		if v := d.uvarint(); v != 0 {
			c[i] += v
		} else {
			i += min(d.uvarint(), chunkSlots)
		}
	}
	if d.bad || i != chunkSlots || len(d.rest) > 0 {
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

func (b *loadedBaseline) pack(c *column) {
	for first := 0; first < len(c); first += 64 {
		var all uint64
		for _, v := range c[first : first+64] {
			all |= v
		}
		width, start := bits.Len64(all), len(b.words)
		words := b.words[start : start+width+2]
		for i, v := range c[first : first+64] {
			bit := i * width
			words[bit/64] |= v << (bit % 64)
			words[bit/64+1] |= v >> (64 - bit%64)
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
	var loaded bool
	var held int
	err := p.write(func() {
		if loaded = b.starts != nil; !loaded {
			s.evict(3*int(p.slots), p.takenAt) // about what this one will take
			held = s.tallies.bytes()
		}
	})
	if err != nil || loaded {
		return err
	}
	if held > 6*s.opts.limits.spareBytes { // all of it for questions under way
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
