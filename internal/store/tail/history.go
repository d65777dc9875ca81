package tail

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/item"
)

// A Piece is what one counter of a key gained in the batches up to Cut, since the edge before that.
// It is in the window of batches since+1 to until if since < Cut ≤ until.
type Piece struct {
	Counter    int
	Cut, Value uint64
}

// Edges are the numbers of batches at which windows may start and end, as far as one snapshot knows.
// Any later snapshot's edges are among them, or at least the last of them.
type Edges struct {
	// Horizon is the first. What came before it is in no window.
	Horizon uint64
	// Cuts are the others, rising. The last is the snapshot's own.
	Cuts []uint64
}

// cutsUpTo returns how many of some rising cuts are at most seq.
func cutsUpTo(cuts []uint64, seq uint64) int {
	return sort.Search(len(cuts), func(i int) bool { return cuts[i] > seq })
}

// In a file, a history is a list for each counter. A list is the byte 0, or for each piece two uvarints:
// 2 × (the place of its cut + 1), plus 1 if another piece follows; and its value.

// append encodes a history, and may reorder it. Pieces with no edge between them become one, and those
// before the horizon are left out. It appends nothing if no piece is left.
func (e Edges) append(b []byte, history []Piece, counters int) []byte {
	history = slices.DeleteFunc(history, func(p Piece) bool { return p.Cut <= e.Horizon || p.Value == 0 })
	if len(history) == 0 {
		return b
	}
	slices.SortFunc(history, func(a, b Piece) int { return cmp.Or(a.Counter-b.Counter, cmp.Compare(a.Cut, b.Cut)) })
	for counter := range counters {
		more := func() bool { return len(history) > 0 && history[0].Counter == counter }
		if !more() {
			b = append(b, 0)
		}
		for more() {
			place, _ := slices.BinarySearch(e.Cuts, history[0].Cut)
			var value uint64
			for ; more() && history[0].Cut <= e.Cuts[place]; history = history[1:] {
				value += history[0].Value
			}
			head := 2 * uint64(place+1)
			if more() {
				head++
			}
			b = binary.AppendUvarint(binary.AppendUvarint(b, head), value)
		}
	}
	return b
}

// A decoder reads fields from bytes. After the first bad one it returns zeros.
type decoder struct {
	rest []byte
	bad  bool
}

func (d *decoder) uvarint() uint64 {
	v, n := binary.Uvarint(d.rest)
	if n <= 0 {
		d.rest, d.bad = nil, true
		return 0
	}
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) take(n uint64) []byte {
	if n > uint64(len(d.rest)) {
		d.rest, d.bad = nil, true
		return nil
	}
	b := d.rest[:n]
	d.rest = d.rest[n:]
	return b
}

func (d *decoder) bytes() []byte { return d.take(d.uvarint()) }

func appendBytes(b, text []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(text))), text...)
}

// list reads one counter's list, and appends its pieces to a history.
func (d *decoder) list(history []Piece, counter int, cuts []uint64) []Piece {
	for head := uint64(1); head&1 == 1; {
		head = d.uvarint()
		if head == 0 {
			break
		}
		if head/2-1 >= uint64(len(cuts)) {
			d.rest, d.bad = nil, true
			break
		}
		history = append(history, Piece{counter, cuts[head/2-1], d.uvarint()})
	}
	return history
}

// A places is a range of the places of a run's cuts: those that a window has.
type places struct{ first, count uint64 }

// sums reads a list for each of the values, and gives it the sum of the pieces at some places.
// A first read of a window spends nearly all its time here.
func (d *decoder) sums(values []uint64, in places) {
	b, at := d.rest, 0
	next := func() (v uint64) {
		for shift := uint(0); at < len(b); shift += 7 {
			c := b[at]
			at++
			v |= uint64(c&0x7f) << (shift & 63)
			if c < 0x80 {
				return v
			}
		}
		d.bad = true
		return 0
	}
	for i := range values {
		// Most lists are one piece, with a head of one byte. Its value is read with no branch on its length.
		if at+9 <= len(b) && b[at]&0x81 == 0 && b[at] != 0 {
			word := binary.LittleEndian.Uint64(b[at+1:])
			if ends := ^word & 0x8080808080808080; ends != 0 {
				word &= ends ^ (ends - 1)
				word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
				word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
				word = word&0x0fffffff | word&0x0fffffff00000000>>4
				if uint64(b[at])/2-1-in.first >= in.count {
					word = 0
				}
				values[i], at = word, at+2+bits.TrailingZeros64(ends)/8
				continue
			}
		}
		var sum uint64
		for head := next(); head != 0; head = next() {
			if v := next(); head/2-1-in.first < in.count {
				sum += v
			}
			if head&1 == 0 {
				break
			}
		}
		values[i] = sum
	}
	d.rest = b[at:]
}

// history decodes all of a record's pieces, and appends them.
func (r *RunInfo) history(history []Piece, encoded []byte) (_ []Piece, ok bool) {
	d := decoder{rest: encoded}
	for counter := range r.Counters {
		history = d.list(history, counter, r.Cuts)
	}
	return history, !d.bad && len(d.rest) == 0
}

// value returns what a record's history has for a counter at some places.
func (r *RunInfo) value(encoded []byte, counter int, in places) uint64 {
	if counter >= r.Counters {
		return 0
	}
	var values [item.MaxCounters]uint64
	d := decoder{rest: encoded}
	d.sums(values[:counter+1], in)
	return values[counter]
}
