package proof

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/sys/prefetch"
)

// Values is a packed list of values. It never changes, and the zero Values is empty.
//
// The list is cut into blocks, and each value takes only as many bytes as the largest in its block.
// Nothing is rounded, so the proof can treat it as a plain list.
type Values struct {
	n int
	// data starts with a head for each block: where its values start << 3 | the bytes of each. All is little-endian.
	data []byte
}

const (
	blockLen  = 64
	headBytes = 4
	// padding follows the last number of a list, so that a window can start at any.
	padding = 40
	// blockBytes is more than a block of values can take.
	blockBytes = 8 * blockLen
)

// A window has room to read or write four values as whole words, with one check of the list's bounds.
type window [padding]byte

func windowAt(data []byte, at uint) *window { return (*window)(data[at : at+padding : at+padding]) }

func (w *window) get(at uint) uint64        { return binary.LittleEndian.Uint64(w[at%32:]) }
func (w *window) put(at uint, value uint64) { binary.LittleEndian.PutUint64(w[at%32:], value) }

// blocksFor returns how many blocks n numbers take.
func blocksFor(n int) int { return (n + blockLen - 1) / blockLen }

// inBlock returns the part of a list that goes into its i-th block.
func inBlock[N any](list []N, i int) []N { return list[i*blockLen : min((i+1)*blockLen, len(list))] }

// PackValues copies some values, of which none is above item.MaxValue.
func PackValues(values []uint64) Values {
	return Values{len(values), slices.Clone(appendValues(nil, values))}
}

// A Packer has room that is reused from one list to the next. It is not safe for concurrent use.
type Packer struct{ buffer []byte }

// Pack is PackValues for some values and their other counters, in some room.
func (p *Packer) Pack(room Room, values []uint64, others Columns) (_ Values, also []Values) {
	p.buffer = appendValues(p.buffer[:0], values)
	ends := append(make([]int, 0, 16), len(p.buffer))
	for _, column := range others {
		p.buffer = appendValues(p.buffer, column)
		ends = append(ends, len(p.buffer))
	}
	data, also := room.ForValues(len(p.buffer), len(others))
	copy(data, p.buffer)
	for counter, column := range others {
		also[counter] = Values{len(column), data[ends[counter]:ends[counter+1]]}
	}
	return Values{len(values), data[:ends[0]]}, also
}

func appendValues(data []byte, values []uint64) []byte {
	if len(values) == 0 {
		return data
	}
	start, blocks := len(data), blocksFor(len(values))
	data = slices.Grow(data, blocks*(headBytes+blockBytes)+padding)
	list, end := data[start:cap(data)], blocks*headBytes
	for i := range blocks {
		part := inBlock(values, i)
		width := putBlock(list[end:], part)
		binary.LittleEndian.PutUint32(list[i*headBytes:], uint32(end<<3|width))
		end += width * len(part)
	}
	clear(list[end : end+padding])
	return data[:start+end+padding]
}

// putBlock writes a block's values, and returns the bytes of each. Kept apart, its loops stay in registers.
//
//go:noinline
func putBlock(data []byte, values []uint64) int {
	var all uint64
	for _, value := range values {
		all |= value
	}
	width, at, i := uint(bits.Len64(all)+7)/8, uint(0), 0
	for ; i < len(values)-3; i, at = i+4, at+4*width {
		w, four := windowAt(data, at), values[i:i+4:i+4]
		w.put(0, four[0])
		w.put(width, four[1])
		w.put(2*width, four[2])
		w.put(3*width, four[3])
	}
	for ; i < len(values); i, at = i+1, at+width {
		windowAt(data, at).put(0, values[i])
	}
	return int(width)
}

// block returns the data from the i-th value on, and the bytes of each in its block.
func (v Values) block(i int) (data []byte, width uint) {
	head := uint(binary.LittleEndian.Uint32(v.data[uint(i)/blockLen*headBytes:]))
	return v.data[head>>3+uint(i)%blockLen*(head%8):], head % 8
}

// Len returns how many values there are.
func (v Values) Len() int { return v.n }

// Bytes returns the memory that they take.
func (v Values) Bytes() int { return len(v.data) }

// Prefetch asks the processor for them.
func (v Values) Prefetch() { prefetch.Slice(v.data) }

// At returns the i-th value.
func (v Values) At(i int) uint64 {
	data, width := v.block(i)
	return binary.LittleEndian.Uint64(data) & (1<<(8*width%64) - 1)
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
		n := min(len(sums), blockLen-from%blockLen)
		if data, width := v.block(from); width > 0 {
			addBlock(sums[:n], data, width)
		}
		sums, from = sums[n:], from+n
	}
}

//go:noinline
func addBlock(sums []uint64, data []byte, width uint) {
	mask, at, i := uint64(1)<<(8*width%64)-1, uint(0), 0
	for ; i < len(sums)-3; i, at = i+4, at+4*width {
		w, four := windowAt(data, at), sums[i:i+4:i+4]
		four[0] += w.get(0) & mask
		four[1] += w.get(width) & mask
		four[2] += w.get(2*width) & mask
		four[3] += w.get(3*width) & mask
	}
	for ; i < len(sums); i, at = i+1, at+width {
		sums[i] += windowAt(data, at).get(0) & mask
	}
}
