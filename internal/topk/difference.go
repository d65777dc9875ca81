package topk

import (
	"errors"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/wire"
)

// nothing is the base of a report that has none.
var nothing = &Report{roll: emptyRoll}

// difference returns the message that turns base into r. It assumes nothing
// about how the two are related; it is merely short when values rose a little.
func difference(base, r *Report) *wire.Difference {
	var increments, changed, added []wire.Pair
	for i, old := range base.valuesOn(r.roll) {
		if r.values[i] != old {
			increments = append(increments, wire.Pair{At: uint32(i), N: (r.values[i] - old) & item.MaxValue})
		}
	}
	threshold, now := item.LevelOf(r.threshold), r.ceilings
	add := func() {
		added = append(added, wire.Pair{At: uint32(now[0].fingerprint()), N: uint64(now[0].level() - threshold - 1)})
		now = now[1:]
	}
	for i, old := range base.ceilings {
		for len(now) > 0 && now[0].fingerprint() < old.fingerprint() {
			add()
		}
		var level item.Level
		if len(now) > 0 && now[0].fingerprint() == old.fingerprint() {
			level, now = now[0].level(), now[1:]
		}
		if lapses := level == 0 && old.level() <= threshold; level != old.level() && !lapses {
			changed = append(changed, wire.Pair{At: uint32(i), N: uint64(level - old.level() - 1)})
		}
	}
	for len(now) > 0 {
		add()
	}
	return &wire.Difference{
		Digest: r.digest, FromNothing: base == nothing,
		Increments: wire.Pack(increments), Changed: wire.Pack(changed), Added: wire.Pack(added),
	}
}

var errDigest = errors.New("its report does not match its digest")

// applyDifference returns the report that d makes of base, for the roll and threshold that were asked for.
func applyDifference(base *Report, d *wire.Difference, names *roll, threshold item.Level, bits int) (*Report, error) {
	if d.FromNothing {
		base = nothing
	}
	if base == nil || wire.Count(d.Added) > maxCeilings {
		return nil, errMalformed
	}
	r := &Report{roll: names, values: base.valuesOn(names), cover: cover{threshold: threshold.Ceiling()}, bits: bits}
	errValues := wire.Unpack(d.Increments, len(r.values), func(p wire.Pair) {
		r.values[p.At] = (r.values[p.At] + p.N) & item.MaxValue
	})

	// The base's ceilings go to the end of the slice, so that merging the added ones in needs no second.
	room := wire.Count(d.Added)
	merged := make([]ceiling, room+len(base.ceilings))
	old := merged[room:]
	copy(old, base.ceilings)
	valid := true
	errChanged := wire.Unpack(d.Changed, len(old), func(p wire.Pair) {
		level := old[p.At].level() + item.Level(p.N) + 1
		old[p.At], valid = newCeiling(old[p.At].fingerprint(), level), valid && level < item.Levels
	})
	merged = merged[:0]
	keepBelow := func(limit uint64) {
		for ; len(old) > 0 && uint64(old[0].fingerprint()) < limit; old = old[1:] {
			if old[0].level() > threshold {
				merged = append(merged, old[0])
			}
		}
	}
	errAdded := wire.Unpack(d.Added, 1<<bits, func(p wire.Pair) {
		keepBelow(uint64(p.At) + 1)
		level := uint64(threshold) + p.N + 1
		merged, valid = raise(merged, newCeiling(item.Fingerprint(p.At), item.Level(level))), valid && level < item.Levels
	})
	keepBelow(1 << bits)
	if !valid || errValues != nil || errChanged != nil || errAdded != nil || len(merged) > maxCeilings {
		return nil, errMalformed
	}
	r.ceilings = merged
	if r.seal(); r.digest != d.Digest {
		return nil, errDigest
	}
	return r, nil
}
