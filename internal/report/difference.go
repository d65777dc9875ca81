package report

import (
	"cmp"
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
var nothing = &Report{Bounds: proof.Bounds{Names: proof.NoNames}, names: newShortNames(nil, Form{})}

// carry returns what the branch's copy of a base has for some new names, and its ceilings. A wider base
// gives no ceilings: most are for other keys, and would cost more to remove than the rest to send.
func (w *workspace) carry(base *Report, wider bool, m match, counters item.CounterSet) (c columns, ceilings proof.Ceilings) {
	c = columns{m.carry(w, base.bySlot(w, base.Values, func(s *stray) uint64 { return s.value })), proof.NewColumns(counters, 0)}
	for _, counter := range counters.All() {
		c.also[counter] = m.carry(w, base.bySlot(w, base.AlsoOf(counter), func(s *stray) uint64 { return s.also[counter] }))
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
	old, packed := r.carry(base, wider, base.names.match(r.names), counters)
	d = &wire.Difference{FromNothing: base == nothing, Signed: hasFallen(old.values, r.values), Shared: r.shared && len(r.ceilings) > 0}
	for _, counter := range counters.All() {
		d.Signed = d.Signed || hasFallen(old.also[counter], r.also[counter])
	}
	d.Increments = packIncrements(old.values, r.values, d.Signed)
	for _, counter := range counters.All() {
		d.Also = append(d.Also, packIncrements(old.also[counter], r.also[counter], d.Signed))
	}
	for slot := range r.values {
		if r.holds(slot) && !old.holds(slot) {
			fresh++
		}
	}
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

// increment adds to some values what packIncrements made.
func increment(values []uint64, packed []byte, signed bool) error {
	return wire.Unpack(packed, len(values), func(p wire.Pair) {
		if signed {
			p.N = p.N>>1 ^ -(p.N & 1)
		}
		values[p.At] = (values[p.At] + p.N) & item.MaxValue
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
		base, m = nothing, nothing.names.match(r.names)
	}
	added := wire.Count(d.Added) + wire.Count(d.AddedCells)
	if d.CellShift >= uint32(bits) || d.CellShift > 0 && ask.CellCap == 0 {
		return nil, errMalformed
	}
	if base == nil || added > int(ask.MostCeilings) || d.Shift >= item.Levels || d.Raised >= item.Levels-ask.Threshold || d.Size > item.Levels ||
		len(d.Also) != counters.Len() || len(d.Syndromes)%locatorBytes != 0 || len(d.Syndromes) > locatorBytes*mostStrangers || len(d.Twins.GetValues()) > mostTwins {
		return nil, errMalformed
	}
	w := workspaces.Get().(*workspace)
	defer w.release()
	old, carried := w.carry(base, ask.WiderBase, m, counters)
	made := &draft{workspace: w, columns: old, names: r.names, threshold: item.Level(ask.Threshold + d.Raised), shared: d.Shared, bits: bits, size: base.size, lots: d.Lots}
	if d.CellShift > 0 {
		made.cells = proof.Cells{Shift: uint8(d.CellShift), Cap: item.Level(ask.CellCap)}
	}
	if d.Size > 0 {
		made.size = item.Level(d.Size - 1)
	}
	made.expect(base, m)
	err := increment(made.values, d.Increments, d.Signed)
	for place, counter := range counters.All() {
		err = cmp.Or(err, increment(made.also[counter], d.Also[place], d.Signed))
	}
	was, count, ok := item.LevelOf(base.Told().Threshold), carried.Len(), true
	if count > 0 && len(d.Added)+len(d.AddedCells)+len(d.Changed) == 0 && d.Shift == 0 && made.threshold <= was {
		made.packed, made.ceilingsDigest = carried, base.ceilingsDigest
	} else {
		w.ceilings = slices.Grow(w.ceilings[:0], added+count)
		made.ceilings, ok = move(w.ceilings, carried, was, made.threshold, d, bits)
		count = len(made.ceilings)
	}
	if err != nil || !ok || count > int(ask.MostCeilings) {
		return nil, errMalformed
	}
	twins, twinsAlso, err := readRows(d.Twins, item.Secret{}, false, counters)
	if err != nil {
		return nil, err
	}
	report := made.seal()
	if !made.verify(d, report.digest) {
		return nil, errDigest
	}
	report.digest = d.Digest
	if err := made.resolve(report, twins, twinsAlso); err != nil {
		return nil, err
	}
	if made.lots != 0 {
		report.sent = cmp.Or(report.sent, new(report.Ceilings))
		report.Lift(ask.Lift, made.lots, r.permit)
	}
	return report, nil
}

// move returns the ceilings that d makes of the carried ones, which are above the level was. It
// builds them in an empty buffer that has room for the carried and the added ones.
func move(buffer []proof.Ceiling, carried proof.Ceilings, was, threshold item.Level, d *wire.Difference, bits int) (merged []proof.Ceiling, valid bool) {
	// The carried ceilings go to the end of the buffer, so that the merge never overtakes them.
	room := wire.Count(d.Added) + wire.Count(d.AddedCells)
	old := carried.AppendTo(buffer[room:room])
	if d.Shift > 0 {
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
	add := func(packed []byte, shift uint32) error {
		room -= wire.Count(packed)
		merged = buffer[room:room]
		err := wire.UnpackBatches(packed, 1<<bits>>shift, func(added []wire.Pair) {
			merged, old, valid = mergeAdded(merged, old, valid, added, shift, threshold)
		})
		if len(merged) > 0 {
			old = append(merged, old...)
		}
		return err
	}
	errAdded := cmp.Or(add(d.Added, 0), add(d.AddedCells, d.CellShift))
	return old, valid && errChanged == nil && errAdded == nil
}

// mergeAdded appends some added ceilings, and the old ones up to the last of them. It returns the other old ones too.
func mergeAdded(merged, old []proof.Ceiling, valid bool, added []wire.Pair, shift uint32, threshold item.Level) (_, _ []proof.Ceiling, _ bool) {
	for _, p := range added {
		fp := item.Fingerprint(p.At << (shift % 32))
		if len(old) > 0 && old[0].Fingerprint() <= fp {
			n := proof.Before(old, fp+1)
			merged, old = append(merged, old[:n]...), old[n:]
		}
		level := uint64(threshold) + p.N + 1
		merged, valid = proof.Raise(merged, proof.NewCeiling(fp, item.Level(level))), valid && level < item.Levels
	}
	return merged, old, valid
}
