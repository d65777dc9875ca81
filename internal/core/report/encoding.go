package report

// A coordinator can give each name two numbers that make its values shorter. Both ends keep them with
// the report, so they travel once.
//
// Most replies for an object have the same size, so its bytes rise by multiples of that: its unit. An
// increment that is a multiple travels as the quotient, in about 4 bits in place of 20. Any other
// travels as it is, so a wrong unit costs only the bytes that it took to send it.
//
// Only a question's winners need exact values. A name's priority is the higher, the nearer it is to the
// top, and each ask says from which priority it wants exact values. The others may be rough (proof.Rough).

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// TopPriority is that of a name that is exact for every question.
const TopPriority = 15

// An Encoding has the units and priorities of some names, by their places. It never changes.
type Encoding struct {
	Names *proof.Names
	// Units is nil, or has 0 for a name without one. Priorities is nil if all values are always exact.
	Units, Priorities []uint64
}

// For returns new lists of the units and priorities of other names. One that e lacks has no unit, and TopPriority. E may be nil.
func (e *Encoding) For(names *proof.Names) *Encoding {
	moved := &Encoding{Names: names, Units: make([]uint64, names.Len())}
	if e == nil {
		return moved
	}
	match := proof.NewMatch(e.Names, names)
	match.Copy(moved.Units, e.Units)
	if e.Priorities != nil {
		moved.Priorities = slices.Repeat([]uint64{TopPriority}, names.Len())
		match.Copy(moved.Priorities, e.Priorities)
	}
	return moved
}

// Bytes is about its memory, with the forms of it that reports share. E may be nil.
func (e *Encoding) Bytes() int {
	if e == nil {
		return 0
	}
	return 3 * 8 * (len(e.Units) + len(e.Priorities))
}

// A slotEncoding is an Encoding by the slots of a report's short names. It never changes.
type slotEncoding struct {
	// Each list is nil if it has only zeros.
	units, priorities []uint64
	// digest is 0 if both are.
	digest uint64
	// from is what a coordinator has made it of.
	from *Encoding
}

// plain is the encoding that has no units and no priorities.
var plain = new(slotEncoding)

// newSlotEncoding takes over its lists.
func newSlotEncoding(units, priorities []uint64, from *Encoding) *slotEncoding {
	e := &slotEncoding{units: nilIfZeros(units), priorities: nilIfZeros(priorities), from: from}
	if e.units != nil || e.priorities != nil {
		e.digest = xxh3.HashSeed(littleEndian(e.units), xxh3.Hash(littleEndian(e.priorities))) | 1
	}
	return e
}

func nilIfZeros(list []uint64) []uint64 {
	if !slices.ContainsFunc(list, func(n uint64) bool { return n != 0 }) {
		return nil
	}
	return list
}

// bySlot returns the encoding of some short names. Where ids share a slot, it has the highest of their priorities.
func (e *Encoding) bySlot(names *ShortNames) *slotEncoding {
	own, units, priorities := e.For(names.Names), make([]uint64, len(names.short)), make([]uint64, len(names.short))
	for place, slot := range names.slots {
		units[slot] = own.Units[place]
		if own.Priorities != nil {
			priorities[slot] = max(priorities[slot], own.Priorities[place])
		}
	}
	return newSlotEncoding(units, priorities, e)
}

// carry returns new lists of the units and priorities that some n names take over from a base.
// An ask with all the names can be answered without the base, and one for exact values needs no priorities.
func (e *slotEncoding) carry(m match, n int, ask *wire.ReportAsk) (units, priorities []uint64) {
	w := newWorkspace()
	defer w.release()
	units, priorities = make([]uint64, n), make([]uint64, n)
	if ask.PrefixBits == 0 {
		copy(units, m.carry(w, e.units, n))
		if ask.ExactFrom > 0 {
			copy(priorities, m.carry(w, e.priorities, n))
		}
	}
	return units, priorities
}

// HasPriorities reports whether the branch's copy of a base has any.
func (r *Report) HasPriorities() bool { return r.encoding.priorities != nil }

// IncrementBytes returns how many bytes the values of a base and of its bases have taken, but for the first.
func (r *Report) IncrementBytes() float64 { return float64(r.incrementBytes) }

// An EncodingSender gives an encoding to the requests of one round. Those with like bases share the work and the memory.
// It is not safe for concurrent use.
type EncodingSender struct {
	encoding  *Encoding
	exactFrom uint32
	rough     *proof.Rough
	bySlot    map[*ShortNames]*slotEncoding
	changes   map[encodingStep]encodingChanges
}

// An encodingStep leads from a base's names and encoding to some new names.
type encodingStep struct {
	old      *slotEncoding
	from, to *ShortNames
}

type encodingChanges struct{ units, priorities []byte }

// NewEncodingSender returns a sender of an encoding, which may be nil, for requests on some names.
// They ask for exact values from a priority on, or with 0 for all.
func NewEncodingSender(e *Encoding, names *proof.Names, exactFrom int) *EncodingSender {
	s := &EncodingSender{encoding: e, bySlot: map[*ShortNames]*slotEncoding{}, changes: map[encodingStep]encodingChanges{}}
	switch {
	case e == nil || e.Priorities == nil:
	case exactFrom == 0:
		s.encoding = &Encoding{Names: e.Names, Units: e.Units}
	default:
		s.exactFrom, s.rough = uint32(exactFrom), &proof.Rough{ByPlace: make([]bool, names.Len())}
		for place, priority := range e.For(names).Priorities {
			s.rough.ByPlace[place] = priority < uint64(exactFrom)
		}
	}
	return s
}

// AddTo follows AskForReport. It adds what differs from the base's encoding, and returns the length of that on the wire.
func (s *EncodingSender) AddTo(r *Request) int {
	ask, step := r.Ask.Report, encodingStep{old: plain, to: r.names}
	ask.ExactFrom, r.rough = s.exactFrom, s.rough
	if ask.PrefixBits == 0 {
		step.old, step.from = r.base.encoding, r.base.names
	}
	if step.old.from == s.encoding && step.from == step.to && (s.encoding != nil || step.old.digest == 0) {
		r.encoding = step.old
		return 0
	}
	if s.bySlot[r.names] == nil {
		s.bySlot[r.names] = s.encoding.bySlot(r.names)
	}
	r.encoding = s.bySlot[r.names]
	changes, known := s.changes[step]
	if !known {
		units, priorities := step.old.carry(r.match, len(r.names.short), ask)
		changes = encodingChanges{packChanges(units, r.encoding.units), packChanges(priorities, r.encoding.priorities)}
		s.changes[step] = changes
	}
	// The old one may be shared with reports that stay.
	if step.from == step.to && r.encoding.digest == step.old.digest && s.exactFrom == 0 {
		r.encoding = step.old
	}
	ask.Units, ask.Priorities = changes.units, changes.priorities
	return len(ask.Units) + len(ask.Priorities)
}

// packChanges returns the numbers that differ from the old ones. Now may be nil.
func packChanges(old, now []uint64) []byte {
	var changes []wire.Pair
	for slot, was := range old {
		var n uint64
		if now != nil {
			n = now[slot]
		}
		if n != was {
			changes = append(changes, wire.Pair{At: uint32(slot), N: n})
		}
	}
	return wire.Pack(changes)
}

// takeEncoding is the branch's side of an EncodingSender.
func takeEncoding(base *Report, names *ShortNames, ask *wire.ReportAsk) (*slotEncoding, error) {
	old := base.encoding
	if len(ask.Units)+len(ask.Priorities) == 0 && (old.digest == 0 || base.names == names && (ask.ExactFrom > 0 || old.priorities == nil)) {
		return old, nil
	}
	units, priorities := old.carry(base.names.match(names), len(names.short), ask)
	if wire.Unpack(ask.Units, len(units), func(p wire.Pair) { units[p.At] = p.N }) != nil ||
		wire.Unpack(ask.Priorities, len(units), func(p wire.Pair) { priorities[p.At] = p.N }) != nil {
		return nil, errMalformed
	}
	return newSlotEncoding(units, priorities, nil), nil
}
