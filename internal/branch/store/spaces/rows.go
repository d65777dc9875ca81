package spaces

import (
	"bytes"
	"encoding/binary"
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

// A cursor reads rows. Its key is valid until the next call of next.
type cursor struct {
	coding.Decoder
	key    []byte
	values values
	// size is the bytes of the row.
	size int
}

func (r rows) cursor() *cursor { return &cursor{Decoder: coding.Decoder{Rest: r}} }

func (c *cursor) next() bool {
	before := len(c.Rest)
	if before == 0 {
		return false
	}
	shared, rest := c.FrontCoded()
	set := c.Uvarint()
	if shared > uint64(len(c.key)) || set > uint64(everyCounter) {
		c.Fail()
		return false
	}
	c.key, c.values = append(c.key[:shared], rest...), values{}
	for _, counter := range item.CounterSet(set).All() {
		c.values[counter] = min(c.Uvarint(), tooLarge)
	}
	c.size = before - len(c.Rest)
	return !c.Bad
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
	var set item.CounterSet
	for c, value := range v {
		if value > 0 {
			set = set.With(c)
		}
	}
	w.rows = binary.AppendUvarint(coding.AppendFrontCoded(w.rows, key, coding.SharedPrefix(w.last, key)), uint64(set))
	for _, c := range set.All() {
		w.rows = binary.AppendUvarint(w.rows, v[c])
	}
	w.last = append(w.last[:0], key...)
}

// plus returns the sum of two lists of rows.
func (r rows) plus(other rows) rows {
	if len(r) == 0 {
		return other
	} else if len(other) == 0 {
		return r
	}
	w, a, b := newWriter(), r.cursor(), other.cursor()
	for inA, inB := a.next(), b.next(); inA || inB; {
		switch order := bytes.Compare(a.key, b.key); {
		case inA && inB && order == 0:
			a.values.add(&b.values)
			w.add(a.key, &a.values)
			inA, inB = a.next(), b.next()
		case inA && (!inB || order < 0):
			w.add(a.key, &a.values)
			inA = a.next()
		default:
			w.add(b.key, &b.values)
			inB = b.next()
		}
	}
	return w.finish()
}
