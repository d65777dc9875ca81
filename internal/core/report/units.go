package report

// Most replies for an object have the same size, so its bytes rise by multiples of that. A name may
// therefore have a unit, which the coordinator chooses and both ends keep with the report. An increment
// that is a multiple of its unit travels as the quotient: about 4 bits in place of 20. Any other
// travels as it is, so a wrong unit costs only the bytes that it took to send it.

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// Units has a unit for some items. It never changes, and nil has none.
type Units struct {
	names *proof.Names
	// byPlace is 0 for a name that has none.
	byPlace []uint64
}

// NewUnits takes over a unit, or 0, for each name. It returns nil if all are 0.
func NewUnits(names *proof.Names, byPlace []uint64) *Units {
	if !slices.ContainsFunc(byPlace, isUnit) {
		return nil
	}
	return &Units{names, byPlace}
}

func isUnit(unit uint64) bool { return unit > 1 }

// For returns a new list of the units of some names.
func (u *Units) For(names *proof.Names) []uint64 {
	units := make([]uint64, names.Len())
	if u != nil {
		proof.NewMatch(u.names, names).AddValues(units, proof.PackValues(u.byPlace))
	}
	return units
}

// Bytes is about the memory of the units, with the forms of them that reports share.
func (u *Units) Bytes() int {
	if u == nil {
		return 0
	}
	return 3 * 8 * len(u.byPlace)
}

// slotUnits are the units of a report's short names. They never change, and nil has none.
type slotUnits struct {
	bySlot []uint64
	digest uint64
	// from is what a coordinator has made them of.
	from *Units
}

// newSlotUnits takes over a list. It returns nil if that has no unit.
func newSlotUnits(bySlot []uint64, from *Units) *slotUnits {
	if !slices.ContainsFunc(bySlot, isUnit) {
		return nil
	}
	return &slotUnits{bySlot, xxh3.Hash(littleEndian(bySlot)), from}
}

func (u *slotUnits) list() []uint64 {
	if u == nil {
		return nil
	}
	return u.bySlot
}

// carry returns a new list of n units, by the slots of some new names.
func (u *slotUnits) carry(m match, n int) []uint64 {
	w := newWorkspace()
	defer w.release()
	return append(make([]uint64, 0, n), m.carry(w, u.list(), n)...)
}

// A UnitSender gives the requests of one round their units. Those with like bases share the work and the memory.
// It is not safe for concurrent use.
type UnitSender struct {
	units   *Units
	bySlot  map[*ShortNames]*slotUnits
	changes map[unitsStep][]byte
}

// A unitsStep leads from a base's names and units to some new names.
type unitsStep struct {
	units    *slotUnits
	from, to *ShortNames
}

// NewUnitSender returns a sender of some units, which may be nil.
func NewUnitSender(units *Units) *UnitSender {
	return &UnitSender{units, map[*ShortNames]*slotUnits{}, map[unitsStep][]byte{}}
}

// AddTo follows AskForReport. It adds the units in which the base differs, and returns their length on the wire.
func (s *UnitSender) AddTo(r *Request) int {
	step := unitsStep{to: r.names}
	if r.Ask.Report.PrefixBits == 0 {
		step.units, step.from = r.base.units, r.base.names
	}
	if step.units == nil && s.units == nil || step.units != nil && step.units.from == s.units && step.from == step.to {
		r.units = step.units
		return 0
	}
	units, known := s.bySlot[r.names]
	if !known {
		bySlot := make([]uint64, len(r.names.short))
		for place, unit := range s.units.For(r.names.Names) {
			bySlot[r.names.slots[place]] = unit
		}
		units = newSlotUnits(bySlot, s.units)
		s.bySlot[r.names] = units
	}
	changes, known := s.changes[step]
	if !known {
		changes = packUnits(step.units.carry(r.match, len(r.names.short)), units.list())
		s.changes[step] = changes
	}
	r.units, r.Ask.Report.Units = units, changes
	return len(changes)
}

// packUnits returns the units that differ from the old ones. Now may be nil.
func packUnits(old, now []uint64) []byte {
	var changes []wire.Pair
	for slot, was := range old {
		var unit uint64
		if now != nil {
			unit = now[slot]
		}
		if unit != was {
			changes = append(changes, wire.Pair{At: uint32(slot), N: unit})
		}
	}
	return wire.Pack(changes)
}

// takeUnits is the branch's side of a UnitSender.
func takeUnits(base *Report, names *ShortNames, ask *wire.ReportAsk) (*slotUnits, error) {
	if ask.PrefixBits > 0 {
		base = nothing
	}
	if len(ask.Units) == 0 && (base.units == nil || base.names == names) {
		return base.units, nil
	}
	bySlot := base.units.carry(base.names.match(names), len(names.short))
	if wire.Unpack(ask.Units, len(bySlot), func(p wire.Pair) { bySlot[p.At] = p.N }) != nil {
		return nil, errMalformed
	}
	return newSlotUnits(bySlot, nil), nil
}
