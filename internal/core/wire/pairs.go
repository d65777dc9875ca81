package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"
)

// A Pair is a number at a position: a level at a fingerprint, an increment at
// an index, a count at a level.
type Pair struct {
	At uint32
	// N is at most MaxN.
	N uint64
}

// MaxN is the largest number that a Pair can carry.
const MaxN = 1<<maxOrder - 1

const (
	maxOrder = 50
	// A quotient below escape is written in unary, which suits the geometric
	// gaps between random positions. Larger ones cost only their logarithm,
	// which suits heavy-tailed values.
	escape = 3
)

// ErrPairs means that bytes are not a packing of pairs within the caller's limit.
var ErrPairs = errors.New("malformed pairs")

// Pack encodes pairs whose positions strictly rise. No pairs take no bytes.
func Pack(pairs []Pair) []byte { return PackFunc(len(pairs), func(i int) Pair { return pairs[i] }) }

// PackFunc is Pack for n pairs that the caller holds in some smaller form.
func PackFunc(n int, pair func(i int) Pair) []byte {
	if n == 0 {
		return nil
	}
	gap := func(i int) uint64 {
		if i == 0 {
			return uint64(pair(0).At)
		}
		return uint64(pair(i).At - pair(i-1).At - 1)
	}
	gapOrder, order := bestOrder(n, gap), bestOrder(n, func(i int) uint64 { return pair(i).N })
	w := bitWriter{out: binary.AppendUvarint(make([]byte, 0, 8+2*n), uint64(n))}
	w.write(uint64(gapOrder), 6)
	w.write(uint64(order), 6)
	for i := range n {
		w.code(gap(i), gapOrder)
		w.code(pair(i).N, order)
	}
	w.write(0, 7)
	return w.out
}

// Unpack calls each for every pair in data, in order, and allocates nothing.
// It fails at the first position that is not below limit.
func Unpack(data []byte, limit int, each func(Pair)) error {
	var r PairReader
	r.Reset(data, limit)
	for batch := r.Next(); len(batch) > 0; batch = r.Next() {
		for _, p := range batch {
			each(p)
		}
	}
	return r.Err()
}

// A PairReader is Unpack for some pairs at a time.
type PairReader struct {
	bitReader
	gaps, numbers order
	// So many pairs are left, and the next one's position is from next to limit-1.
	left, next, limit uint64
	batch             [64]Pair
	// text has the bytes of one batch of short pairs, where they can be read without a check of the bounds.
	text [textBytes + 8]byte
}

const textBytes = 512

// An order says how many low bits of a code are written plainly. Its unit is 2 to that power.
type order struct {
	bits       uint
	unit, mask uint64
}

func (r *bitReader) order() order {
	bits := uint(r.read(6))
	return order{bits, 1 << bits, 1<<bits - 1}
}

// Reset starts on some data, whose positions must be below limit.
func (r *PairReader) Reset(data []byte, limit int) {
	count, header := binary.Uvarint(data)
	r.bitReader = bitReader{in: data[max(header, 0):]}
	r.gaps, r.numbers = r.order(), r.order()
	r.left, r.next, r.limit = count, 0, min(uint64(limit), math.MaxUint32+1)
	r.failed = len(data) > 0 && header <= 0 || max(r.gaps.bits, r.numbers.bits) > maxOrder
}

// Next returns some more pairs, which overwrite the last. It returns none at the end, or after an error.
func (r *PairReader) Next() []Pair {
	batch := r.batch[:min(r.left, uint64(len(r.batch)))]
	for n := 0; n < len(batch) && !r.failed; n++ {
		n += r.shortPairs(batch[n:])
		if n < len(batch) {
			at, number := r.next+r.code(int(r.gaps.bits)), r.code(int(r.numbers.bits))
			batch[n], r.next, r.failed = Pair{uint32(at), number}, at+1, r.failed || number > MaxN
		}
		r.failed = r.failed || r.next > r.limit || r.at > 8*len(r.in)
	}
	if r.failed {
		return nil
	}
	r.left -= uint64(len(batch))
	return batch
}

// Err returns ErrPairs if the data that has been read is malformed.
func (r *PairReader) Err() error {
	if r.failed {
		return ErrPairs
	}
	return nil
}

// Count returns how many pairs data claims, but no more than could fit in it.
func Count(data []byte) int {
	count, _ := binary.Uvarint(data)
	return int(min(count, 4*uint64(len(data))))
}

// bestOrder returns the number of low bits to write plainly, judging by a sample.
func bestOrder(n int, value func(int) uint64) (best int) {
	var buffer [128]uint64
	sample, widths := buffer[:min(n, len(buffer))], 0
	for i := range sample {
		sample[i] = value(i * n / len(sample))
		widths += bits.Len64(sample[i])
	}
	least, mean := math.MaxInt, widths/len(sample)
	for order := max(0, mean-2); order <= min(maxOrder, mean+2); order++ {
		size := 0
		for _, x := range sample {
			size += CodeBits(x, order)
		}
		if size < least {
			least, best = size, order
		}
	}
	return best
}

// Bits fill each byte from its lowest bit up.
type bitWriter struct {
	out     []byte
	pending uint64
	n       int // < 8 between calls
}

// write appends the low n ≤ 56 bits of x.
func (w *bitWriter) write(x uint64, n int) {
	w.pending |= x & (1<<n - 1) << w.n
	for w.n += n; w.n >= 8; w.n -= 8 {
		w.out = append(w.out, byte(w.pending))
		w.pending >>= 8
	}
}

func (w *bitWriter) code(x uint64, order int) {
	if q := x >> order; q < escape {
		w.write(1<<q, int(q)+1)
	} else {
		width := bits.Len64(q-escape+1) - 1
		w.write(1<<(escape+width), escape+width+1)
		w.write(q-escape+1, width)
	}
	w.write(x, order)
}

type bitReader struct {
	in []byte
	// at is in bits. It may pass the end, which the caller must check.
	at     int
	failed bool
}

// peek returns at least the next 57 bits, with zeros past the end.
func (r *bitReader) peek() uint64 {
	rest := r.in[min(r.at>>3, len(r.in)):]
	if len(rest) < 8 {
		var padded [8]byte
		copy(padded[:], rest)
		return binary.LittleEndian.Uint64(padded[:]) >> (r.at & 7)
	}
	return binary.LittleEndian.Uint64(rest) >> (r.at & 7)
}

func (r *bitReader) read(n int) uint64 {
	x := r.peek() & (1<<n - 1)
	r.at += n
	return x
}

func (r *bitReader) code(order int) uint64 {
	zeros := bits.TrailingZeros64(r.peek())
	r.at += zeros + 1
	q := uint64(zeros)
	if width := zeros - escape; width+order > maxOrder {
		r.failed = true
		return 0
	} else if width >= 0 {
		q = 1<<width + r.read(width) + escape - 1
	}
	return q<<order | r.read(order)
}

// tableBits is the length of the longest quotient in the table.
const tableBits = 12

// quotients has the quotient that each string of bits starts with << 8 | its length. One that is too long has the length 64.
var quotients = func() (table [1 << tableBits]uint16) {
	for i := range table {
		r := bitReader{in: []byte{byte(i), byte(i >> 8)}}
		q := r.code(0)
		table[i] = uint16(q<<8) | uint16(r.at)
		if r.at > tableBits {
			table[i] = 64
		}
	}
	return table
}()

// shortPairs does the work of code several times faster, for as many pairs as it can, and returns how many
// that is. It stops at a pair that one word does not hold with the next quotient.
func (r *PairReader) shortPairs(into []Pair) (n int) {
	// Past the end of the input the text is nonsense, but the caller refuses a batch that gets there.
	start := min(r.at/8, len(r.in))
	copy(r.text[:len(into)*shortPairBits/8+16], r.in[start:])
	n, bits := r.readText(into, uint(r.at%8))
	r.at += int(bits) - r.at%8
	return n
}

// shortPairBits is the most that a short pair takes.
const shortPairBits = 57 - tableBits

// readText reads short pairs from some bit of the text on, and returns the bit that follows them. Kept apart, its loop stays in registers.
//
//go:noinline
func (r *PairReader) readText(into []Pair, at uint) (n int, end uint) {
	ahead := binary.LittleEndian.Uint64(r.text[:]) >> (at % 8)
	for n := range into {
		// The first quotient comes from the last word, so that it need not wait for this one to be loaded.
		gap := uint(quotients[ahead%(1<<tableBits)])
		word := binary.LittleEndian.Uint64(r.text[at/8%textBytes:]) >> ((at%8 + gap) % 64)
		position := r.next + uint64(gap>>8)*r.gaps.unit + word&r.gaps.mask
		word >>= r.gaps.bits % 64
		number := uint(quotients[word%(1<<tableBits)])
		bits := (gap+number)%256 + r.gaps.bits + r.numbers.bits
		if bits > shortPairBits {
			return n, at
		}
		word >>= number % 64
		into[n] = Pair{uint32(position), uint64(number>>8)*r.numbers.unit + word&r.numbers.mask}
		r.next, at, ahead = position+1, at+bits, word>>(r.numbers.bits%64)
	}
	return len(into), at
}
