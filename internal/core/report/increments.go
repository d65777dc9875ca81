package report

// A report's values travel as increments from those of its base, plainly or in their names' units.

import (
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

// fold returns the number that travels for a rise or a fall of at least 1, modulo 2^50.
// If signed, it puts the upper half of that range into the even numbers, so that a small fall is short.
func fold(step uint64, signed bool) uint64 {
	step &= item.MaxValue
	if signed {
		step = (step<<1 ^ -(step / (item.MaxValue/2 + 1))) & item.MaxValue
	}
	return step - 1
}

func unfold(n uint64, signed bool) uint64 {
	n++
	if signed {
		return n>>1 ^ -(n & 1)
	}
	return n
}

// packIncrements gives a difference the steps from some old values to the draft's.
func (d *draft) packIncrements(told *wire.Difference, old columns, counters item.CounterSet) {
	told.Signed = hasFallen(old.values, d.values)
	for _, counter := range counters.All() {
		told.Signed = told.Signed || hasFallen(old.also[counter], d.also[counter])
	}
	var multiples []wire.Pair
	units := d.units.list()
	pack := func(column int, old, now []uint64) []byte {
		var others []wire.Pair
		for slot, value := range now {
			switch step := int64(value - old[slot]); {
			case step == 0:
			case units != nil && isUnit(units[slot]) && step%int64(units[slot]) == 0:
				n := fold(uint64(step/int64(units[slot])), told.Signed)
				multiples = append(multiples, wire.Pair{At: uint32(column*len(now) + slot), N: n})
			default:
				others = append(others, wire.Pair{At: uint32(slot), N: fold(uint64(step), told.Signed)})
			}
		}
		return wire.Pack(others)
	}
	told.Increments = pack(0, old.values, d.values)
	for place, counter := range counters.All() {
		told.Also = append(told.Also, pack(1+place, old.also[counter], d.also[counter]))
	}
	told.Multiples = wire.Pack(multiples)
}

func hasFallen(old, now []uint64) bool {
	for i := range old {
		if now[i] < old[i] {
			return true
		}
	}
	return false
}

// increment adds to the draft's values what packIncrements made.
func (d *draft) increment(told *wire.Difference, counters item.CounterSet) error {
	var all [1 + item.MaxColumns][]uint64
	all[0] = d.values
	err := d.addPlain(d.values, told.Increments, told.Signed)
	for place, counter := range counters.All() {
		all[1+place] = d.also[counter]
		if err == nil {
			err = d.addPlain(d.also[counter], told.Also[place], told.Signed)
		}
	}
	if err != nil || len(told.Multiples) == 0 {
		return err
	}
	units, rest, first := d.units.list(), all[:], 0
	d.pairs.Reset(told.Multiples, len(units)*(1+counters.Len()))
	for batch := d.pairs.Next(); len(batch) > 0; batch = d.pairs.Next() {
		for _, p := range batch {
			for int(p.At)-first >= len(units) {
				rest, first = rest[1:], first+len(units)
			}
			value := &rest[0][int(p.At)-first]
			*value = (*value + unfold(p.N, told.Signed)*units[int(p.At)-first]) & item.MaxValue
		}
	}
	return d.pairs.Err()
}

func (w *workspace) addPlain(values []uint64, packed []byte, signed bool) error {
	w.pairs.Reset(packed, len(values))
	for batch := w.pairs.Next(); len(batch) > 0; batch = w.pairs.Next() {
		for _, p := range batch {
			values[p.At] = (values[p.At] + unfold(p.N, signed)) & item.MaxValue
		}
	}
	return w.pairs.Err()
}
