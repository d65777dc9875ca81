package report

// A branch gives each short name the values of its item that has that name. It cannot know whether
// that is the item that was meant. So each item has a witness, a 61-bit hash of its whole id, and the
// branch sends syndromes of the witnesses of the items that it took. The coordinator compares those
// with the witnesses that it expects. That shows which names were taken for strangers, and
// the strangers' fingerprints. Their values become ceilings, and the items that were meant have 0.
//
// Where a branch has several items with one name, it gives that name nothing, and lists those twins whole.
//
// If there are more strangers than the syndromes can locate, the report is garbled and is not used.

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

const (
	// A report has room to locate so many strangers that more turn up only once in 2^guessBits reports,
	// which costs a round. In a second round it would cost an exact answer, so there it happens once in 2^sureBits.
	guessBits, sureBits = 18, 42
	// mostStrangers and mostTwins bound a report. An honest branch reaches them only if it has far outgrown the names' form.
	mostStrangers, mostTwins = 64, 256
	// locatorBytes are the two syndromes that locate one stranger.
	locatorBytes = 16
)

// roomFor returns how many strangers a report must be able to locate. It stops beyond mostStrangers.
//
// A pair of a name and another item with its prefix makes a stranger only if their salted hashes agree
// too, whoever chose the name. The branch counts the misses, which are the pairs whose hashes differ.
func (f Form) roomFor(misses float64, sure bool) (room int) {
	tolerated := math.Ldexp(1, -guessBits)
	if sure {
		tolerated = math.Ldexp(1, -sureBits)
	}
	// With n strangers there were misses + n pairs, so the chance is at most ((misses + n) / 2^Hash)^n / n!.
	for orders := 1.0; room <= mostStrangers; room++ {
		n := float64(room + 1)
		orders *= n
		if math.Pow(math.Ldexp(misses+n, -f.Hash), n) <= tolerated*orders {
			break
		}
	}
	return room
}

// A lookup is what a branch finds for some names, beside the values in its draft.
type lookup struct {
	// ids has all its items that have one of the names, rising.
	ids   []item.ID
	twins *wire.Entries
	// misses counts the pairs of an item and a name that have the same prefix and different hashes.
	misses int
}

// lookUp gives a draft the values and witnesses of its names, in each counter. It fails if the names are too short to be of use.
// Sure names were chosen for this very snapshot's items, which are no more for having moved to the disk since.
func (d *draft) lookUp(t Table, o others, sure bool) (l lookup, ok bool) {
	form, short := d.names.form, d.names.short
	d.values, d.witnesses, d.also = make([]uint64, len(short)), make([]uint64, len(short)), proof.NewColumns(o.counters, len(short))
	prefixes := make([]item.Fingerprint, len(short))
	for slot, name := range short {
		prefixes[slot] = form.prefixOf(name)
	}
	searched := slices.Compact(slices.Clone(prefixes))
	read := func(t Table) iter.Seq2[item.ID, uint64] { return t.Under(searched, form.Prefix) }
	if form.Prefix < searchedPrefix && len(short) > 0 {
		if tooMany := func(t Table) bool { return sizeOf(t).Ceiling() > 16*listedItems }; !sure && tooMany(t) || slices.ContainsFunc(o.tables, tooMany) {
			return l, false
		}
		read = func(t Table) iter.Seq2[item.ID, uint64] { return t.Above(0) }
	}
	// Those of the name in some slot are holders[slot].
	holders, first := make([]int32, len(short)), 0
	var slots []int32
	var rows []uint64
	for id, values := range o.merge(t, read) {
		prefix := id.Fingerprint(form.Prefix)
		for first < len(short) && prefixes[first] < prefix {
			first++
		}
		if first == len(short) || prefixes[first] != prefix {
			continue
		}
		name, witness := form.shorten(id)
		for slot := first; slot < len(short) && prefixes[slot] == prefix; slot++ {
			if short[slot] != name {
				l.misses++
				continue
			}
			holders[slot], d.witnesses[slot] = holders[slot]+1, witness
			l.ids, slots, rows = append(l.ids, id), append(slots, int32(slot)), append(rows, values[:1+len(o.tables)]...)
		}
		if len(l.ids) > len(short)+mostTwins {
			return l, false
		}
	}
	twins := &wire.Entries{}
	for i, slot := range slots {
		values := rows[i*(1+len(o.tables)):][:1+len(o.tables)]
		if holders[slot] > 1 {
			twins.Ids, twins.Values, twins.Also = l.ids[i].Append(twins.Ids), append(twins.Values, values[0]), append(twins.Also, values[1:]...)
			l.twins = twins
			continue
		}
		d.values[slot] = values[0]
		for place, counter := range o.counters.All() {
			d.also[counter][slot] = values[1+place]
		}
	}
	return l, len(twins.Values) <= mostTwins
}

// holds reports whether a slot is above 0 in any counter.
func (c *columns) holds(slot int) bool {
	return c.values[slot] > 0 || slices.ContainsFunc(c.also, func(column []uint64) bool { return column != nil && column[slot] > 0 })
}

// weighted returns the list whose syndromes travel: for each slot that is held, its witness times one more than its value.
// A rogue can get any ids named. The values keep it from choosing some whose mismatches cancel at every branch.
func (d *draft) weighted() []uint64 {
	list := d.zeros(len(d.values))
	for slot, value := range d.values {
		if d.holds(slot) {
			list[slot] = times(d.witnesses[slot], value+1)
		}
	}
	return list
}

// firstSyndrome is that of the weighted list.
func (d *draft) firstSyndrome() (sum uint64) {
	held := d.values
	if len(d.also) > 0 {
		held = d.clone(held)
	}
	for _, column := range d.also {
		for slot, value := range column {
			held[slot] |= value
		}
	}
	for first := 0; first < len(held); first += safeProducts {
		sum = plus(sum, weightedSum(d.witnesses[first:min(first+safeProducts, len(held))], d.values[first:], held[first:]))
	}
	return sum
}

// A witness times a weight has at most 112 bits, so safeProducts of them can be added before the sum is reduced.
const safeProducts = 1 << 12

//go:noinline
func weightedSum(witnesses, values, held []uint64) uint64 {
	var high, low uint64
	values, held = values[:len(witnesses)], held[:len(witnesses)]
	for i, witness := range witnesses {
		h, l := bits.Mul64(witness, values[i]+-held[i]>>63)
		l, carry := bits.Add64(low, l, 0)
		high, _ = bits.Add64(high, h, carry)
		low = l
	}
	return reduce(high<<(64-witnessBits) + low>>witnessBits + low&prime)
}

// attest adds to a difference the digest of its report, and syndromes with room for so many strangers. The first goes into the digest.
func (d *draft) attest(told *wire.Difference, digest uint64, room int) {
	sums := syndromes(d.weighted(), 1+2*room)
	told.Digest = digest ^ sums[0]
	for _, sum := range sums[1:] {
		told.Syndromes = binary.LittleEndian.AppendUint64(told.Syndromes, sum)
	}
}

// expect gives a draft that still has the base's values the witnesses that the branch is expected to have found: those
// that it had in the base where that held the name, and elsewhere those that are meant.
func (d *draft) expect(base *Report, m match) {
	d.witnesses = d.names.meant
	if base.names == d.names && len(base.strays) == 0 {
		return
	}
	old := d.clone(base.names.meant)
	for _, s := range base.strays {
		old[s.slot] = s.witness
	}
	for _, r := range m {
		meant := d.names.meant[r.to:][:r.n]
		for i, witness := range old[r.from:][:r.n] {
			if witness != meant[i] && d.holds(r.to+i) {
				d.doubt(r.to+i, witness)
			}
		}
	}
}

// doubt gives a slot a witness that may not be the one that was meant.
func (d *draft) doubt(slot int, witness uint64) {
	if d.doubted == nil {
		d.witnesses = d.clone(d.witnesses)
	}
	d.witnesses[slot], d.doubted = witness, append(d.doubted, slot)
}

// verify corrects the witnesses by what the branch has attested. It fails unless the branch has a report with that digest, and all its strangers are found.
func (d *draft) verify(told *wire.Difference, digest uint64) bool {
	sums := append(make([]uint64, 0, 16), told.Digest^digest)
	for sum := range slices.Chunk(told.Syndromes, 8) {
		sums = append(sums, binary.LittleEndian.Uint64(sum))
	}
	if slices.Max(sums) >= prime {
		return false
	} else if sums[0] == d.firstSyndrome() {
		return true
	}
	found, ok := d.mismatches(d.weighted(), sums)
	for _, m := range found {
		d.doubt(m.at, plus(d.witnesses[m.at], over(m.by, d.values[m.at]+1)))
	}
	return ok
}

// A stray is a slot in which the branch's copy of a report differs from what was meant, with what it has there.
type stray struct {
	slot    int
	witness uint64
	value   uint64
	also    [item.MaxColumns]uint64
}

func (d *draft) stray(slot int) stray {
	s := stray{slot: slot, witness: d.witnesses[slot], value: d.values[slot]}
	for counter, column := range d.also {
		if column != nil {
			s.also[counter] = column[slot]
		}
	}
	return s
}

// resolve turns the report that a branch has made into bounds on the items that were meant, and on all others.
func (d *draft) resolve(r *Report, twins []proof.Entry, twinsAlso proof.Columns) error {
	n := d.names
	meant := func(column []uint64) []uint64 {
		if len(d.doubted)+len(twins) > 0 {
			column = d.clone(column) // some values are about to change
		}
		return n.toPlaces.carry(d.workspace, column, n.Len())
	}
	named := columns{meant(d.values), make(proof.Columns, len(d.also), item.MaxColumns)}
	for counter, column := range d.also {
		if column != nil {
			named.also[counter] = meant(column)
		}
	}
	var more []proof.Ceiling
	bound := func(fp item.Fingerprint, value uint64) {
		if value > d.threshold.Ceiling() {
			more = append(more, proof.NewCeiling(fp, item.LevelOf(value)))
		}
	}
	slices.Sort(d.doubted)
	for _, slot := range slices.Compact(d.doubted) {
		witness := d.witnesses[slot]
		if witness == n.meant[slot] || !d.holds(slot) {
			continue
		}
		r.strays = append(r.strays, d.stray(slot))
		if !n.place(&named, d.stray(slot)) {
			bound(n.form.fingerprint(n.short[slot], witness, d.bits), d.values[slot])
		}
	}
	for t, e := range twins {
		slot, found := n.find(e.ID)
		if !found || d.holds(slot) {
			return errMalformed
		}
		i, isNamed := n.Index(e.ID)
		if !isNamed {
			bound(e.ID.Fingerprint(d.bits), e.Value)
			continue
		}
		r.strays, named.values[i] = append(r.strays, d.stray(slot)), e.Value
		for counter, column := range twinsAlso {
			if column != nil {
				named.also[counter][i] = column[t]
			}
		}
	}
	r.Names = n.Names
	r.Values, r.Also = d.packer.Pack(d.slab, named.values, named.also)
	// A cell's ceiling may be for another item under a stranger's fingerprint.
	inCell := slices.ContainsFunc(more, func(c proof.Ceiling) bool { return r.Excess(c.Fingerprint()) > 0 })
	sent := r.Ceilings
	if len(more) > 0 {
		slices.Sort(more)
		r.sent, r.Ceilings = new(sent), proof.PackCeilings(proof.MergeInto(d.merged, sent.AppendTo(d.carried[:0]), more))
	}
	if !d.shared && !inCell && r.Ceilings.Len() == sent.Len()+len(more) {
		r.Singles = r.Ceilings
	}
	return nil
}

// place gives each id in a stray's slot its values: 0, unless it is the stray's item, as it may be if two ids have one name.
// It reports whether one is.
func (n *ShortNames) place(named *columns, s stray) (found bool) {
	prefix := n.form.prefixOf(n.short[s.slot])
	i, _ := n.Index(item.ID{Hi: uint64(prefix) << (64 - n.form.Prefix)})
	for ; i < n.Len() && n.IDs()[i].Fingerprint(n.form.Prefix) == prefix; i++ {
		if int(n.slots[i]) != s.slot {
			continue
		}
		var own stray
		if n.witnesses[i] == s.witness {
			own, found = s, true
		}
		named.values[i] = own.value
		for counter, column := range named.also {
			if column != nil {
				column[i] = own.also[counter]
			}
		}
	}
	return found
}

// bySlot returns one of a report's columns as the branch has it. Of returns a stray's value in that column.
func (r *Report) bySlot(w *workspace, column proof.Values, of func(*stray) uint64) []uint64 {
	values := column.AddTo(w.zeros(column.Len()))
	if r.names.slots == nil || len(values) == 0 {
		return values
	}
	slotted := r.names.toSlots.carry(w, values, len(r.names.short))
	for i := range r.strays {
		slotted[r.strays[i].slot] = of(&r.strays[i])
	}
	return slotted
}
