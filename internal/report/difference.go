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

// carry returns the base's values for the new names, and its ceilings for all
// other items. Both ends must get the same, so it compares names as a branch has
// them. The caller may change the values, but not the ceilings.
func carry(base *Report, names *ShortNames) (values []uint64, ceilings []proof.Ceiling) {
	if base.names.digest == names.digest {
		return slices.Clone(base.Values), base.Ceilings
	}
	values, shared := make([]uint64, names.Len()), proof.NoNames
	// Names of different widths cannot be compared at a branch.
	if base.names.width == names.width {
		shared = names.short
	}
	old := base.Bounds
	old.Names = base.names.short
	proof.Join(old.Names, shared, func(i, j int) {
		if i >= 0 && j >= 0 {
			values[j] = base.Values[i]
		}
	})
	return values, old.Beyond(shared).Ceilings
}

// shifted returns a carried ceiling's level.
func shifted(level item.Level, shift uint32) item.Level {
	if level <= exactLevels {
		return level
	}
	return item.Level(min(uint32(level)+shift, item.Levels-1))
}

// bestShift returns the shift that leaves the most ceilings right or one level too high.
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
	return best
}

// difference returns the message that turns base into r, and loosens r's ceilings
// where that makes it shorter. It assumes nothing about how the two are related.
func difference(base, r *Report) *wire.Difference {
	var increments, changed []wire.Pair
	values, carried := carry(base, r.names)
	for i, old := range values {
		if r.Values[i] != old {
			increments = append(increments, wire.Pair{At: uint32(i), N: (r.Values[i] - old) & item.MaxValue})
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
		FromNothing: base == nothing, Shift: shift, Increments: wire.Pack(increments), Changed: wire.Pack(changed),
		Added: wire.PackFunc(len(added), func(i int) wire.Pair {
			return wire.Pair{At: uint32(added[i].Fingerprint()), N: uint64(added[i].Level() - threshold - 1)}
		}),
	}
}

var errDigest = errors.New("its report does not match its digest")

// apply returns the report that d makes of base, given what was asked for.
func apply(base *Report, d *wire.Difference, names *ShortNames, ask *wire.ReportAsk, bits int) (*Report, error) {
	if d.FromNothing {
		base = nothing
	}
	room := wire.Count(d.Added)
	if base == nil || room > int(ask.MostCeilings) || d.Shift >= item.Levels || d.Raised >= item.Levels-ask.Threshold {
		return nil, errMalformed
	}
	threshold := item.Level(ask.Threshold + d.Raised)
	values, carried := carry(base, names)
	r := &Report{names: names, Bounds: proof.Bounds{Names: names.Names, Values: values, Cover: proof.Cover{Threshold: threshold.Ceiling()}, Bits: bits}}
	errValues := wire.Unpack(d.Increments, len(values), func(p wire.Pair) { values[p.At] = (values[p.At] + p.N) & item.MaxValue })

	// The carried ceilings go to the end of the slice, so that merging the added ones in needs no second.
	merged := make([]proof.Ceiling, room, room+len(carried))
	for _, c := range carried {
		if level := shifted(c.Level(), d.Shift); level > threshold {
			merged = append(merged, proof.NewCeiling(c.Fingerprint(), level))
		}
	}
	old, valid := merged[room:], true
	errChanged := wire.Unpack(d.Changed, len(old), func(p wire.Pair) {
		level := int64(old[p.At].Level()) + int64(p.N/2+1)*(1-2*int64(p.N%2))
		valid = valid && level >= int64(threshold) && level < item.Levels
		old[p.At] = proof.NewCeiling(old[p.At].Fingerprint(), item.Level(level))
	})
	merged = merged[:0]
	keepBelow := func(limit uint64) {
		for ; len(old) > 0 && uint64(old[0].Fingerprint()) < limit; old = old[1:] {
			if old[0].Level() > threshold {
				merged = append(merged, old[0])
			}
		}
	}
	errAdded := wire.Unpack(d.Added, 1<<bits, func(p wire.Pair) {
		keepBelow(uint64(p.At) + 1)
		level := uint64(threshold) + p.N + 1
		merged, valid = proof.Raise(merged, proof.NewCeiling(item.Fingerprint(p.At), item.Level(level))), valid && level < item.Levels
	})
	keepBelow(1 << bits)
	if !valid || errValues != nil || errChanged != nil || errAdded != nil || len(merged) > int(ask.MostCeilings) {
		return nil, errMalformed
	}
	if r.Ceilings = merged; cap(merged) > len(merged)+len(merged)/8 {
		r.Ceilings = slices.Clone(merged)
	}
	var matched uint64
	for i, id := range names.IDs() {
		if values[i] > 0 {
			matched += id.Lo
		}
	}
	if r.seal(matched); r.digest != d.Digest {
		return nil, errDigest
	}
	return r, nil
}
