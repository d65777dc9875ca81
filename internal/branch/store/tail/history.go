package tail

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/fernway/treetop/internal/core/coding"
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
//
// Few keys have the last counters. So a history leaves out the empty lists at its end, and in a column
// the byte emptyLists and a uvarint stand for that many.
const emptyLists = 1

// append encodes a history, and may reorder it. Pieces with no edge between them become one, and those
// before the horizon are left out. It appends nothing if no piece is left.
func (e Edges) append(b []byte, history []Piece) []byte {
	history = slices.DeleteFunc(history, func(p Piece) bool { return p.Cut <= e.Horizon || p.Value == 0 })
	if len(history) == 0 {
		return b
	}
	slices.SortFunc(history, func(a, b Piece) int { return cmp.Or(a.Counter-b.Counter, cmp.Compare(a.Cut, b.Cut)) })
	for counter := 0; len(history) > 0; counter++ {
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

// readList reads one counter's list, and appends its pieces to a history.
func readList(d *coding.Decoder, history []Piece, counter int, cuts []uint64) []Piece {
	for head := uint64(1); head&1 == 1; {
		head = d.Uvarint()
		if head == 0 {
			break
		}
		if head/2-1 >= uint64(len(cuts)) {
			d.Fail()
			break
		}
		history = append(history, Piece{counter, cuts[head/2-1], d.Uvarint()})
	}
	return history
}

// appendEmpty appends so many empty lists to a column.
func appendEmpty(column []byte, lists int) []byte {
	if lists <= 2 {
		return append(column, "\x00\x00"[:lists]...)
	}
	return binary.AppendUvarint(append(column, emptyLists), uint64(lists))
}

// A columnReader reads the lists of a column in turn.
type columnReader struct {
	coding.Decoder
	empty uint64 // lists that come before the rest
}

func (c *columnReader) list(history []Piece, counter int, cuts []uint64) []Piece {
	if c.empty == 0 && len(c.Rest) > 0 && c.Rest[0] == emptyLists {
		c.Take(1)
		c.empty = c.Uvarint()
	}
	if c.empty > 0 {
		c.empty--
		return history
	}
	return readList(&c.Decoder, history, counter, cuts)
}

// A places is a range of the places of a run's cuts: those that a window has.
type places struct{ first, count uint64 }

// readSums reads a list for each of the values, and gives it the sum of the pieces at some places.
// A first read of a window spends nearly all its time here.
func readSums(d *coding.Decoder, values []uint64, in places) {
	b, at := d.Rest, 0
	next := func() (v uint64) {
		for shift := uint(0); at < len(b); shift += 7 {
			c := b[at]
			at++
			v |= uint64(c&0x7f) << (shift & 63)
			if c < 0x80 {
				return v
			}
		}
		d.Bad = true
		return 0
	}
	for i := 0; i < len(values); i++ {
		// Most lists are one piece, with a head of one byte. Its value is read with no branch on its length.
		if at+9 <= len(b) && b[at]&0x81 == 0 && b[at] != 0 {
			if word, n := coding.UvarintIn(binary.LittleEndian.Uint64(b[at+1:])); n <= 8 {
				if uint64(b[at])/2-1-in.first >= in.count {
					word = 0
				}
				values[i], at = word, at+1+n
				continue
			}
		}
		head := next()
		if head == emptyLists {
			n := int(min(max(next(), 1), uint64(len(values)-i)))
			clear(values[i:][:n])
			i += n - 1
			continue
		}
		var sum uint64
		for ; head != 0; head = next() {
			if v := next(); head/2-1-in.first < in.count {
				sum += v
			}
			if head&1 == 0 {
				break
			}
		}
		values[i] = sum
	}
	d.Rest = b[at:]
}

// history decodes all of a record's pieces, and appends them.
func (r *RunInfo) history(history []Piece, encoded []byte) (_ []Piece, ok bool) {
	d := coding.Decoder{Rest: encoded}
	for counter := 0; counter < r.Counters && len(d.Rest) > 0; counter++ {
		history = readList(&d, history, counter, r.Cuts)
	}
	return history, !d.Bad && len(d.Rest) == 0
}

// valueOf returns what a record's history has for a counter at some places.
func valueOf(encoded []byte, counter int, in places) uint64 {
	var value [1]uint64
	for d := (coding.Decoder{Rest: encoded}); counter >= 0; counter-- {
		if len(d.Rest) == 0 {
			return 0
		}
		readSums(&d, value[:], in)
	}
	return value[0]
}
