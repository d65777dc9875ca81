package report

// A report's values travel as increments from those of its base, plainly, in their names' units, or as predicted (predicted.go).

import (
	"cmp"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// leastWithheld is the fewest increments that are worth making a report rough for. An exact one may save a round.
const leastWithheld = 8

// mayBeRough reports whether a slot's priority is below the ask's.
func (d *draft) mayBeRough(slot int) bool {
	return d.encoding.priorities == nil || d.encoding.priorities[slot] < uint64(d.exactFrom)
}

// withhold leaves the names of low priority their old values, where those are still roughly right. It reports whether it has left any.
// A rough value has the level of the true one, so a stranger's is as good for a ceiling.
func (d *draft) withhold(old columns) bool {
	if d.exactFrom == 0 {
		return false
	}
	type kept struct {
		value *uint64
		old   uint64
	}
	var withheld []kept
	find := func(old, now []uint64) {
		for slot, value := range now {
			if was := old[slot]; value > was && d.mayBeRough(slot) && value <= proof.MostOf(was) {
				withheld = append(withheld, kept{&now[slot], was})
			}
		}
	}
	find(old.values, d.values)
	for counter, column := range d.also {
		find(old.also.Of(counter), column)
	}
	if len(withheld) < leastWithheld {
		return false
	}
	for _, k := range withheld {
		*k.value = k.old
	}
	return true
}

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
	if d.mayPredict {
		told.Predicted = d.predict(&old, counters, told.Rough)
	}
	told.Signed = hasFallen(old.values, d.values)
	for _, counter := range counters.All() {
		told.Signed = told.Signed || hasFallen(old.also[counter], d.also[counter])
	}
	plain, multiples := d.steps(old.values, d.values, told.Signed, nil, 0)
	told.Increments = wire.Pack(plain)
	for place, counter := range counters.All() {
		plain, multiples = d.steps(old.also[counter], d.also[counter], told.Signed, multiples, 1+place)
		told.Also = append(told.Also, wire.Pack(plain))
	}
	told.Multiples = wire.Pack(multiples)
}

// steps returns the plain increments of the column at some place, and appends the others to some multiples.
func (d *draft) steps(old, now []uint64, signed bool, multiples []wire.Pair, column int) (plain, _ []wire.Pair) {
	units := d.encoding.units
	for slot, value := range now {
		switch step := int64(value - old[slot]); {
		case step == 0:
		case units != nil && units[slot] > 1 && step%int64(units[slot]) == 0:
			multiples = append(multiples, wire.Pair{At: uint32(column*len(now) + slot), N: fold(uint64(step/int64(units[slot])), signed)})
		default:
			plain = append(plain, wire.Pair{At: uint32(slot), N: fold(uint64(step), signed)})
		}
	}
	return plain, multiples
}

// plainBytes returns the length of one column's steps.
func (d *draft) plainBytes(old, now []uint64) int {
	plain, multiples := d.steps(old, now, hasFallen(old, now), nil, 0)
	return len(wire.Pack(plain)) + len(wire.Pack(multiples))
}

// valueBytes returns the length of all of a difference's increments.
func valueBytes(told *wire.Difference) int {
	n := len(told.Increments) + len(told.Multiples) + len(told.Predicted)
	for _, also := range told.Also {
		n += len(also)
	}
	return n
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
	if len(told.Predicted) == 0 {
		return d.addSteps(told, counters)
	}
	in, old := wire.NewCodeReader(told.Predicted), d.clone(d.values)
	units := d.readUnits(&in)
	d.addPredicted(&in, d.values, func() []float64 { return d.rankedBasis(old, units, told.Rough) })
	err := d.addSteps(told, counters)
	for _, counter := range counters.All() {
		d.addPredicted(&in, d.also[counter], func() []float64 { return d.basis(old, d.values, units) })
	}
	return cmp.Or(err, in.Err())
}

// addSteps adds the increments that were not predicted.
func (d *draft) addSteps(told *wire.Difference, counters item.CounterSet) error {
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
	units, rest, first := d.encoding.units, all[:], 0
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
