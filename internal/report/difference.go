package report

import (
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/wire"
)

// Counters grow together, so a base predicts the next report well once all its
// ceilings have been shifted up by the same few levels. A difference says only
// where that prediction fails. A ceiling that is one level too high is still
// true, and stays.

// exactLevels is the highest level that stands for a single value. Up to it, ceilings are neither shifted nor left loose.
const exactLevels = 8

// nothing is the base of a report that has none.
var nothing = &Report{Bounds: proof.Bounds{Names: proof.NoNames}, names: Shorten(proof.NoNames, 1)}

// carry returns the base's values for n new names, and its ceilings for all
// other items. The caller may change the values, but not the ceilings. Most ceilings
// of a wider base are for other keys, and would cost more to remove than the rest to send.
func carry(base *Report, wider bool, match *proof.Match, n int) (values []uint64, ceilings []proof.Ceiling) {
	values = make([]uint64, n)
	if match.CopyValues(values, base.Values); wider {
		return values, nil
	}
	return values, base.Beyond(match).Ceilings
}

// shifted returns a carried ceiling's level.
func shifted(level item.Level, shift uint32) item.Level {
	if level <= exactLevels {
		return level
	}
	return item.Level(min(uint32(level)+shift, item.Levels-1))
}

// A shift loosens the ceilings that have not risen by up to a quarter, which can make an item
// survive. So it must spare the difference at least one in worthShifting of them.
const worthShifting = 16

// bestShift returns the shift that leaves the most ceilings right or one level too high, or 0 if that saves little.
func bestShift(old, now []proof.Ceiling) (best uint32) {
	var rises [item.Levels + 1]int // of ceilings that have risen by the index less 1
	for _, c := range old {
		for len(now) > 0 && now[0].Fingerprint() < c.Fingerprint() {
			now = now[1:]
		}
		if len(now) > 0 && now[0].Fingerprint() == c.Fingerprint() && c.Level() > exactLevels && now[0].Level()+1 >= c.Level() {
			rises[now[0].Level()+1-c.Level()]++
		}
	}
	for shift := range uint32(item.Levels) {
		if rises[shift]+rises[shift+1] > rises[best]+rises[best+1] {
			best = shift
		}
	}
	if saved := rises[best] + rises[best+1] - rises[0] - rises[1]; saved < len(old)/worthShifting {
		return 0
	}
	return best
}

// difference returns the message that turns base into r, and loosens r's ceilings
// where that makes it shorter. It assumes nothing about how the two are related.
func difference(base *Report, wider bool, r *Report, counters item.CounterSet) *wire.Difference {
	var changed []wire.Pair
	var also [][]byte
	match := base.names.match(r.names)
	values, carried := carry(base, wider, match, r.names.Len())
	signed := hasFallen(values, r.Values)
	for counter, old := range carryAlso(base, match, counters, r.names.Len()) {
		if old != nil {
			also = append(also, packIncrements(old, r.Also[counter], signed))
		}
	}
	shift, threshold, now := bestShift(carried, r.Ceilings), item.LevelOf(r.Threshold), r.Ceilings
	added := make([]proof.Ceiling, 0, max(len(now)-len(carried), 0))
	addBelow := func(limit uint64) {
		for ; len(now) > 0 && uint64(now[0].Fingerprint()) < limit; now = now[1:] {
			added = append(added, now[0])
		}
	}
	at := uint32(0)
	for _, old := range carried {
		was, is := shifted(old.Level(), shift), threshold
		if was <= threshold {
			continue
		}
		if addBelow(uint64(old.Fingerprint())); len(now) > 0 && now[0].Fingerprint() == old.Fingerprint() {
			if is = now[0].Level(); is > exactLevels && was == is+1 {
				is, now[0] = was, proof.NewCeiling(old.Fingerprint(), was)
			}
			now = now[1:]
		}
		if is > was {
			changed = append(changed, wire.Pair{At: at, N: 2 * uint64(is-was-1)})
		} else if is < was {
			changed = append(changed, wire.Pair{At: at, N: 2*uint64(was-is) - 1})
		}
		at++
	}
	addBelow(1 << r.Bits)
	return &wire.Difference{
		FromNothing: base == nothing, Shift: shift, Signed: signed,
		Increments: packIncrements(values, r.Values, signed), Also: also, Changed: wire.Pack(changed),
		Added: wire.PackFunc(len(added), func(i int) wire.Pair {
			return wire.Pair{At: uint32(added[i].Fingerprint()), N: uint64(added[i].Level() - threshold - 1)}
		}),
	}
}

func hasFallen(old, now []uint64) bool {
	for i := range old {
		if now[i] < old[i] {
			return true
		}
	}
	return false
}

// packIncrements works modulo 2^50. If signed, it folds the upper half of that range into the odd numbers, so that a small fall is short.
func packIncrements(old, now []uint64, signed bool) []byte {
	var increments []wire.Pair
	for i := range old {
		n := (now[i] - old[i]) & item.MaxValue
		if signed {
			n = (n<<1 ^ -(n / (item.MaxValue/2 + 1))) & item.MaxValue
		}
		if n != 0 {
			increments = append(increments, wire.Pair{At: uint32(i), N: n})
		}
	}
	return wire.Pack(increments)
}

// increment adds what packIncrements made to the values of the request's names, and returns their part of the seal.
func (r *Request) increment(values []uint64, packed []byte, signed bool) (matched uint64, err error) {
	err = wire.Unpack(packed, len(values), func(p wire.Pair) {
		if signed {
			p.N = p.N>>1 ^ -(p.N & 1)
		}
		values[p.At] = (values[p.At] + p.N) & item.MaxValue
	})
	for i, id := range r.names.IDs() {
		matched += id.Lo * min(values[i], 1)
	}
	return matched, err
}

var errDigest = errors.New("its report does not match its digest")

// apply returns the report that d makes of the request's base.
func (r *Request) apply(d *wire.Difference, bits int) (*Report, error) {
	base, match, ask := r.base, r.match, r.Ask.Report
	if d.FromNothing {
		base, match = nothing, &proof.Match{}
	}
	if base == nil || wire.Count(d.Added) > int(ask.MostCeilings) || d.Shift >= item.Levels || d.Raised >= item.Levels-ask.Threshold {
		return nil, errMalformed
	}
	threshold := item.Level(ask.Threshold + d.Raised)
	values, ceilings := carry(base, ask.WiderBase, match, r.names.Len())
	counters := item.CounterSet(r.Ask.Also)
	matched, err := r.increment(values, d.Increments, d.Signed)
	if err != nil || len(d.Also) != counters.Len() {
		return nil, errMalformed
	}
	also := carryAlso(base, match, counters, len(values))
	for place, counter := range counters.All() {
		more, err := r.increment(also[counter], d.Also[place], d.Signed)
		if err != nil {
			return nil, errMalformed
		}
		matched, also[counter] = matched+more, shareZeros(also[counter])
	}
	ceilings, ok := move(ceilings, item.LevelOf(base.Threshold), threshold, d, bits)
	if !ok || len(ceilings) > int(ask.MostCeilings) {
		return nil, errMalformed
	}
	if cap(ceilings) > len(ceilings)+len(ceilings)/8+16 {
		ceilings = slices.Clone(ceilings)
	}
	made := &Report{names: r.names, Bounds: proof.Bounds{Names: r.names.Names, Values: shareZeros(values), Also: also, Cover: proof.Cover{Threshold: threshold.Ceiling(), Ceilings: ceilings}, Bits: bits}}
	if made.seal(matched); made.digest != d.Digest {
		return nil, errDigest
	}
	return made, nil
}

// move returns the ceilings that d makes of the carried ones, which are above the level was.
// Most differences touch few of them, and the others are copied in bulk, or shared with the base.
func move(carried []proof.Ceiling, was, threshold item.Level, d *wire.Difference, bits int) (merged []proof.Ceiling, valid bool) {
	if d.Shift == 0 && threshold <= was && len(d.Changed)+len(d.Added) == 0 {
		return carried, true
	}
	// The carried ceilings go to the end of the slice, so that merging the added ones in needs no second.
	room := wire.Count(d.Added)
	merged = make([]proof.Ceiling, room+len(carried))
	old := merged[room:]
	if copy(old, carried); d.Shift > 0 {
		for i, c := range old {
			old[i] = proof.NewCeiling(c.Fingerprint(), shifted(c.Level(), d.Shift))
		}
	}
	if threshold > was {
		old = keepAbove(old, threshold)
	}
	valid, lapsed := true, false
	errChanged := wire.Unpack(d.Changed, len(old), func(p wire.Pair) {
		level := int64(old[p.At].Level()) + int64(p.N/2+1)*(1-2*int64(p.N%2))
		valid, lapsed = valid && level >= int64(threshold) && level < item.Levels, lapsed || level == int64(threshold)
		old[p.At] = proof.NewCeiling(old[p.At].Fingerprint(), item.Level(level))
	})
	if lapsed {
		old = keepAbove(old, threshold)
	}
	merged = merged[:0]
	errAdded := wire.Unpack(d.Added, 1<<bits, func(p wire.Pair) {
		if n := proof.Before(old, item.Fingerprint(p.At+1)); n > 0 {
			merged, old = append(merged, old[:n]...), old[n:]
		}
		level := uint64(threshold) + p.N + 1
		merged, valid = proof.Raise(merged, proof.NewCeiling(item.Fingerprint(p.At), item.Level(level))), valid && level < item.Levels
	})
	return append(merged, old...), valid && errChanged == nil && errAdded == nil
}
