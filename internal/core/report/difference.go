package report

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// Counters grow together, so a base predicts the next report well once all its
// ceilings have been shifted up by the same few levels. A difference says only
// where that prediction fails. A ceiling that is one level too high is still
// true, and stays.

// exactLevels is the highest level that stands for a single value. Up to it, ceilings are neither shifted nor left loose.
const exactLevels = 8

// nothing is the base of a report that has none.
var nothing = &Report{Bounds: proof.Bounds{Names: proof.NoNames}, names: newShortNames(nil, Form{}), encoding: plain}

// carry returns what the branch's copy of a base has for some new names, and its ceilings. A wider base
// gives no ceilings: most are for other keys, and would cost more to remove than the rest to send.
func (w *workspace) carry(base *Report, wider bool, m match, n int, counters item.CounterSet) (c columns, ceilings proof.Ceilings) {
	clear(w.others[:])
	c.values = m.carry(w, base.bySlot(w, base.Values, func(s *stray) uint64 { return s.value }), n)
	for _, counter := range counters.All() {
		c.also = w.others[:counter+1]
		c.also[counter] = m.carry(w, base.bySlot(w, base.AlsoOf(counter), func(s *stray) uint64 { return s.also[counter] }), n)
	}
	if wider {
		return c, proof.Ceilings{}
	}
	return c, *cmp.Or(base.sent, &base.Ceilings)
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

// difference returns the message that turns base into r, and loosens r's ceilings where that makes it shorter.
// It assumes nothing about how the two are related. It also counts the names that r holds and the base did not.
func difference(base *Report, wider bool, r *draft, counters item.CounterSet) (d *wire.Difference, fresh int) {
	var changed []wire.Pair
	old, packed := r.carry(base, wider, base.names.match(r.names), len(r.values), counters)
	d = &wire.Difference{FromNothing: base == nothing, Shared: r.shared && len(r.ceilings) > 0}
	d.Rough = r.withhold(old)
	for slot := range r.values {
		if r.holds(slot) && !old.holds(slot) {
			fresh++
		}
	}
	r.packIncrements(d, old, counters)
	if r.size != base.size {
		d.Size = 1 + uint32(r.size)
	}
	carried := packed.Unpack()
	shift, threshold, now := bestShift(carried, r.ceilings), r.threshold, r.ceilings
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
		addBelow(uint64(old.Fingerprint()))
		if len(now) > 0 && now[0].Fingerprint() == old.Fingerprint() {
			is = now[0].Level()
			if is > exactLevels && was == is+1 {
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
	addBelow(1 << r.bits)
	d.Shift, d.Changed = shift, wire.Pack(changed)
	var ofCells []proof.Ceiling
	d.CellShift = uint32(r.cells.Shift)
	if d.CellShift > 0 {
		ofCell := func(c proof.Ceiling) bool { return r.cells.First(c.Fingerprint()) == c.Fingerprint() }
		ofCells = slices.DeleteFunc(slices.Clone(added), func(c proof.Ceiling) bool { return !ofCell(c) })
		added = slices.DeleteFunc(added, ofCell)
	}
	d.Added, d.AddedCells = packAdded(added, 0, threshold), packAdded(ofCells, d.CellShift, threshold)
	return d, fresh
}

// packAdded leaves out so many of each fingerprint's last bits.
func packAdded(added []proof.Ceiling, shift uint32, threshold item.Level) []byte {
	return wire.PackFunc(len(added), func(i int) wire.Pair {
		return wire.Pair{At: uint32(added[i].Fingerprint() >> shift), N: uint64(added[i].Level() - threshold - 1)}
	})
}

var errDigest = errors.New("its report does not match its digest")

// apply returns the report that d makes of the request's base.
func (r *Request) apply(d *wire.Difference, bits int) (*Report, error) {
	base, m, ask, counters := r.base, r.match, r.Ask.Report, item.CounterSet(r.Ask.Also)
	if d.Digest == 0 {
		return nil, errDigest
	}
	if d.FromNothing {
		base, m = nothing, nil
	}
	added := wire.Count(d.Added) + wire.Count(d.AddedCells)
	if d.CellShift >= uint32(bits) || d.CellShift > 0 && ask.CellCap == 0 || d.Rough && r.rough == nil {
		return nil, errMalformed
	}
	if base == nil || added > int(ask.MostCeilings) || d.Shift >= item.Levels || d.Raised >= item.Levels-ask.Threshold || d.Size > item.Levels ||
		len(d.Also) != counters.Len() || len(d.Syndromes)%locatorBytes != 0 || len(d.Syndromes) > locatorBytes*mostStrangers || len(d.Twins.GetValues()) > mostTwins {
		return nil, errMalformed
	}
	base.prefetch(added+len(d.Changed) > 0)
	w := newWorkspace()
	defer w.release()
	old, carried := w.carry(base, ask.WiderBase, m, len(r.names.short), counters)
	made := &draft{workspace: w, columns: old, names: r.names, encoding: r.encoding, exactFrom: ask.ExactFrom, threshold: item.Level(ask.Threshold + d.Raised), shared: d.Shared, bits: bits, size: base.size, lots: d.Lots}
	if d.CellShift > 0 {
		made.cells = proof.Cells{Shift: uint8(d.CellShift), Cap: capOf(ask, made.threshold)}
	}
	if d.Size > 0 {
		made.size = item.Level(d.Size - 1)
	}
	made.expect(base, m)
	err := made.increment(d, counters)
	was, count, ok := item.LevelOf(base.Told().Threshold), carried.Len(), true
	if count > 0 && len(d.Added)+len(d.AddedCells)+len(d.Changed) == 0 && d.Shift == 0 && made.threshold <= was {
		made.packed, made.ceilingsDigest = carried, base.ceilingsDigest
		if base.bare {
			made.packed = carried.MovedTo((*Slab)(nil))
		}
	} else {
		made.ceilings, ok = w.move(carried, was, made.threshold, d, bits)
		count = len(made.ceilings)
	}
	if err != nil || !ok || count > int(ask.MostCeilings) {
		return nil, errMalformed
	}
	var twins []proof.Entry
	var twinsAlso proof.Columns
	if d.Twins != nil {
		twins, twinsAlso, err = readRows(d.Twins, item.Secret{}, false, counters)
	}
	if err != nil {
		return nil, err
	}
	made.slab = r.Slab
	report := made.seal()
	if !made.verify(d, report.digest) {
		return nil, errDigest
	}
	report.digest = d.Digest
	if base != nothing {
		report.incrementBytes = base.incrementBytes + float32(valueBytes(d))
	}
	if d.Rough {
		report.Rough = r.rough
	}
	if err := made.resolve(report, twins, twinsAlso); err != nil {
		return nil, err
	}
	if made.lots != 0 {
		report.sent = cmp.Or(report.sent, new(report.Ceilings))
		report.Lift(ask.Lift, made.lots, r.permit)
	}
	return report, nil
}

// prefetch asks the processor for the report's values, and perhaps its ceilings, so that it waits for them all at once.
func (r *Report) prefetch(ceilings bool) {
	r.Values.Prefetch()
	if ceilings {
		r.Ceilings.Prefetch()
	}
	for _, values := range r.Also {
		values.Prefetch()
	}
}

// move returns the ceilings that d makes of the carried ones, which are above the level was.
func (w *workspace) move(carried proof.Ceilings, was, threshold item.Level, d *wire.Difference, bits int) (_ []proof.Ceiling, valid bool) {
	w.carried = carried.AppendTo(w.carried[:0])
	old := w.carried
	if d.Shift > 0 {
		var levels [256]item.Level
		for level := range item.Levels {
			levels[level] = shifted(item.Level(level), d.Shift)
		}
		for i, c := range old {
			old[i] = proof.NewCeiling(c.Fingerprint(), levels[c.Level()])
		}
	}
	if threshold > was {
		old = keepAbove(old, threshold)
	}
	old, valid = w.change(old, d.Changed, threshold)
	if !valid || !w.readAdded(&w.whole, d.Added, bits, 0, threshold) || !w.readAdded(&w.ofCells, d.AddedCells, bits, d.CellShift, threshold) {
		return nil, false
	}
	return merge(&w.merged, old, merge(&w.added, w.whole, w.ofCells)), true
}

// merge returns one of two lists if the other is empty, and else merges them in some room.
func merge(room *[]proof.Ceiling, a, b []proof.Ceiling) []proof.Ceiling {
	if len(a) < len(b) {
		a, b = b, a
	}
	if len(b) == 0 {
		return a
	}
	*room = proof.MergeInto(*room, a, b)
	return *room
}

// change moves some ceilings in place, and removes those that fall to the threshold.
func (w *workspace) change(ceilings []proof.Ceiling, packed []byte, threshold item.Level) (_ []proof.Ceiling, valid bool) {
	// Those that are kept are ceilings[:kept] and ceilings[rest:].
	kept, rest := 0, 0
	w.pairs.Reset(packed, len(ceilings))
	for batch := w.pairs.Next(); len(batch) > 0; batch = w.pairs.Next() {
		for _, p := range batch {
			c := &ceilings[p.At]
			level := int64(c.Level()) + int64(p.N/2+1)*(1-2*int64(p.N%2))
			if level < int64(threshold) || level >= item.Levels {
				return nil, false
			}
			*c = proof.NewCeiling(c.Fingerprint(), item.Level(level))
			if level == int64(threshold) {
				kept, rest = kept+copy(ceilings[kept:], ceilings[rest:p.At]), int(p.At)+1
			}
		}
	}
	return append(ceilings[:kept], ceilings[rest:]...), w.pairs.Err() == nil
}

// readAdded reads into a list what packAdded made.
func (w *workspace) readAdded(into *[]proof.Ceiling, packed []byte, bits int, shift uint32, threshold item.Level) (valid bool) {
	added, highest := slices.Grow((*into)[:0], wire.Count(packed)), uint64(0)
	w.pairs.Reset(packed, 1<<bits>>shift)
	for batch := w.pairs.Next(); len(batch) > 0; batch = w.pairs.Next() {
		for _, p := range batch {
			level := uint64(threshold) + p.N + 1
			added, highest = append(added, proof.NewCeiling(item.Fingerprint(p.At<<(shift%32)), item.Level(level))), max(highest, level)
		}
	}
	*into = added
	return highest < item.Levels && w.pairs.Err() == nil
}
