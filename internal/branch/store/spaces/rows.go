package spaces

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// rows has some keys in rising order. Each is front-coded, and followed by uvarints: a set of the
// counters that are not 0, and their values.
type rows []byte

// values has one for each counter. A sum stops at tooLarge.
type values [item.MaxCounters]uint64

const tooLarge = item.MaxValue + 1

func (v *values) add(other *values) {
	for c := range v {
		v[c] = min(v[c]+other[c], tooLarge)
	}
}

// appendTo appends the values as a row has them.
func (v *values) appendTo(r rows) rows {
	var set item.CounterSet
	for c, value := range v {
		if value > 0 {
			set = set.With(c)
		}
	}
	r = binary.AppendUvarint(r, uint64(set))
	for _, c := range set.All() {
		r = binary.AppendUvarint(r, v[c])
	}
	return r
}

// A cursor reads rows. Its key is valid until the next call of next.
type cursor struct {
	coding.Decoder
	key    []byte
	values values
	// coded is the set and the values as the row has them.
	coded []byte
	// size is the bytes of the row.
	size int
}

func (r rows) cursor() *cursor { return &cursor{Decoder: coding.Decoder{Rest: r}} }

func (c *cursor) next() bool {
	if !c.nextKey() {
		return false
	}
	c.decode()
	return !c.Bad
}

// nextKey is next, but does not set values. Most rows of a merge are only copied.
func (c *cursor) nextKey() bool {
	before := len(c.Rest)
	if before == 0 {
		return false
	}
	shared, rest := c.FrontCoded()
	coded := c.Rest
	set := c.Uvarint()
	end, left := len(coded)-len(c.Rest), bits.OnesCount64(set)
	for ; left > 0 && end < len(coded); end++ {
		left -= int(^coded[end] >> 7) // a uvarint ends in a byte below 128
	}
	if c.Bad || shared > uint64(len(c.key)) || set > uint64(everyCounter) || left > 0 {
		c.Fail()
		return false
	}
	c.key, c.coded, c.Rest = append(c.key[:shared], rest...), coded[:end], coded[end:]
	c.size = before - len(c.Rest)
	return true
}

func (c *cursor) decode() {
	rest := c.Rest
	c.Rest, c.values = c.coded[:cap(c.coded)], values{} // numbers are read faster with bytes after them
	for _, counter := range item.CounterSet(c.Uvarint()).All() {
		c.values[counter] = min(c.Uvarint(), tooLarge)
	}
	if !c.Bad {
		c.Rest = rest
	}
}

// sound reports whether the rows can be read to their end.
func (r rows) sound() bool {
	c := r.cursor()
	for c.next() {
		if len(c.key) == 0 {
			return false
		}
	}
	return !c.Bad
}

// A writer makes rows. It must be given rising keys.
type writer struct {
	rows rows
	last []byte
}

var writers = sync.Pool{New: func() any { return new(writer) }}

func newWriter() *writer { return writers.Get().(*writer) }

// finish returns a copy of its rows, which has no spare room. The writer must not be used after.
func (w *writer) finish() rows {
	all := bytes.Clone(w.rows)
	w.rows, w.last = w.rows[:0], w.last[:0]
	writers.Put(w)
	return all
}

func (w *writer) add(key []byte, v *values) {
	w.addKey(key)
	w.rows = v.appendTo(w.rows)
}

func (w *writer) addKey(key []byte) {
	shared := coding.SharedPrefix(w.last, key)
	w.rows, w.last = coding.AppendFrontCoded(w.rows, key, shared), append(w.last[:shared], key[shared:]...)
}

// copyRow adds the row that a cursor is at.
func (w *writer) copyRow(c *cursor) {
	w.addKey(c.key)
	w.rows = append(w.rows, c.coded...)
}

// plus returns the sum of two lists of rows.
func (r rows) plus(other rows) rows {
	if len(r) == 0 {
		return other
	} else if len(other) == 0 {
		return r
	}
	w, a, b := newWriter(), r.cursor(), other.cursor()
	for inA, inB := a.nextKey(), b.nextKey(); inA || inB; {
		switch order := bytes.Compare(a.key, b.key); {
		case inA && inB && order == 0:
			a.decode()
			b.decode()
			a.values.add(&b.values)
			w.add(a.key, &a.values)
			inA, inB = a.nextKey(), b.nextKey()
		case inA && (!inB || order < 0):
			w.copyRow(a)
			inA = a.nextKey()
		default:
			w.copyRow(b)
			inB = b.nextKey()
		}
	}
	return w.finish()
}
