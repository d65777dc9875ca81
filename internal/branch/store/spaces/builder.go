package spaces

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/item"
)

// mostUnsorted updates, or as many bytes of their keys as a space has room for, are sorted at a time.
const mostUnsorted = 1 << 14

// A Builder takes one batch's updates in the spaces. However many they are, it holds little more than Room for each space.
type Builder struct {
	// Room is as in Rules.
	Room   int
	spaces [item.Spaces]building
}

type building struct {
	batchPart
	*pending // or nil
}

// pending has the updates that are yet to be sorted. It is used again, since it is most of what a batch would allocate.
type pending struct {
	keys     []byte
	unsorted []update
}

var spare = sync.Pool{New: func() any { return new(pending) }}

type update struct {
	start, end int // of its key
	values     values
}

// A batchPart is what one batch has of one space.
type batchPart struct {
	named, partial item.CounterSet
	// withheld means that the batch had some, which the branch may not store.
	withheld bool
	rows     rows
}

// Add takes an update, whose key passes item.CheckKey and whose increments are at most item.MaxValue. It copies both.
func (b *Builder) Add(of item.Space, key []byte, increments []uint64) {
	s := &b.spaces[of]
	if s.pending == nil {
		s.pending = spare.Get().(*pending)
	}
	u := update{start: len(s.keys), end: len(s.keys) + len(key)}
	copy(u.values[:], increments)
	s.keys, s.unsorted = append(s.keys, key...), append(s.unsorted, u)
	if len(s.unsorted) == mostUnsorted || len(s.keys) > b.Room {
		s.sort(b.Room)
	}
}

// Name says which counters the batch has in a space, and which it has for only part of its traffic.
func (b *Builder) Name(of item.Space, named, partial item.CounterSet) {
	b.spaces[of].named, b.spaces[of].partial = named, partial
}

// HasPartial reports whether the batch has only part of its traffic in some space.
func (b *Builder) HasPartial() bool {
	for of := range b.spaces {
		if b.spaces[of].partial != 0 {
			return true
		}
	}
	return false
}

func (s *building) sort(room int) {
	if s.pending == nil {
		return
	}
	key := func(u *update) []byte { return s.keys[u.start:u.end] }
	slices.SortFunc(s.unsorted, func(x, y update) int { return bytes.Compare(key(&x), key(&y)) })
	w := newWriter()
	for i := range s.unsorted {
		if u := &s.unsorted[i]; i+1 < len(s.unsorted) && bytes.Equal(key(u), key(&s.unsorted[i+1])) {
			s.unsorted[i+1].values.add(&u.values)
		} else {
			w.add(key(u), &u.values)
		}
	}
	s.keys, s.unsorted = s.keys[:0], s.unsorted[:0]
	spare.Put(s.pending)
	s.rows, s.pending = s.rows.plus(w.finish()), nil
	if len(s.rows) > room {
		s.rows = s.rows.trim(room / 2)
	}
}

// A Set has a bit for each of some spaces.
type Set uint8

// Names returns theirs.
func (set Set) Names() (names []string) {
	for of := range item.Spaces {
		if set>>of&1 == 1 {
			names = append(names, of.Name())
		}
	}
	return names
}

// Finish returns the batch's parts as the log has them, which is no bytes if it has none. Each is the uvarints
// 2 × its space + withheld, named and partial, and then its rows as bytes. It also returns the spaces
// that it has withheld: unless personal is set, it has nothing of a personal one but that.
func (b *Builder) Finish(personal bool) (parts []byte, withheld Set) {
	for of := item.Objects + 1; of < item.Spaces; of++ {
		s := &b.spaces[of]
		if s.named|s.partial == 0 {
			continue
		}
		if of.Personal() && !personal && s.named != 0 {
			*s, withheld = building{}, withheld|1<<of
		}
		s.sort(b.Room)
		for _, n := range []uint64{uint64(of)<<1 | uint64(withheld>>of&1), uint64(s.named), uint64(s.partial)} {
			parts = binary.AppendUvarint(parts, n)
		}
		parts = coding.AppendBytes(parts, s.rows)
	}
	return parts, withheld
}

func readParts(text []byte) (parts [item.Spaces]batchPart, ok bool) {
	d := coding.Decoder{Rest: text}
	for len(d.Rest) > 0 {
		word := d.Uvarint()
		p := batchPart{item.CounterSet(d.Uvarint()), item.CounterSet(d.Uvarint()), word&1 == 1, d.Bytes()}
		if word>>1 >= uint64(item.Spaces) {
			return parts, false
		}
		parts[word>>1] = p
	}
	return parts, !d.Bad
}
