package report

// A name must tell a branch which of its items is meant, if any. A whole id would, but takes 128
// bits, where about 11 more than it takes to count the branch's selected items will nearly always do.
// So a name travels as a few bits of its id and a few of a salted hash. An item that has the name
// of another is a stranger, and strangers.go says how the coordinator finds those.

import (
	"math"
	"math/bits"
	"slices"

	"github.com/dchest/siphash"
	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
)

// A Form says how an id is shortened to a name: to its first Prefix bits, and then Hash bits of a hash
// of the whole id. Nobody who does not know the Salt can make up an id with the name of another.
type Form struct {
	Prefix, Hash int
	Salt         uint32
}

const (
	leastPrefix, leastHash, mostHash = 10, 6, 26
	// A branch finds the names' items under their prefixes if those have searchedPrefix bits. Shorter ones
	// cover too much of its index, so it goes through all the selected items, which should be at most listedItems.
	searchedPrefix, listedItems = 18, 1 << 13
	// A form is outgrown when a report is expected to have more than tolerableStrangers.
	tolerableStrangers = 8
	// strangerBytes is about what one stranger adds to all of a view's later reports.
	strangerBytes = 250
)

// NewForm returns the form that takes the fewest bytes for so many names, at a branch with so many selected items.
// With also, its other counters must be found too, and nobody has counted their items.
func NewForm(names int, items float64, also, sure bool) Form {
	if also && sure {
		items = max(items, 1<<item.FingerprintBits)
	} else if also {
		items = max(items, 1<<searchedPrefix-1)
	}
	f := Form{Prefix: min(max(bits.Len64(uint64(items)), leastPrefix), item.FingerprintBits)}
	if items > listedItems {
		f.Prefix = max(f.Prefix, searchedPrefix)
	}
	best, least := f, math.Inf(1)
	for f.Hash = mostHash; f.Hash >= leastHash && f.strangers(names, items) <= tolerableStrangers/4; f.Hash-- {
		// The way up is the busier.
		room := f.roomFor(f.misses(names, items), sure)
		if bytes := f.Bytes(names) + 2*locatorBytes*float64(room) + strangerBytes*f.strangers(names, items); bytes < least {
			best, least = f, bytes
		}
	}
	return best
}

// Unlisted is so many items that their form never has a branch list them all. It is for a branch that has not said how many it has.
const Unlisted = listedItems + 1

// misses estimates how often some names have the prefix of another of a branch's items.
func (f Form) misses(names int, items float64) float64 {
	return math.Ldexp(float64(names)*items, -f.Prefix)
}

// strangers estimates how many of some names a branch takes for other items.
func (f Form) strangers(names int, items float64) float64 {
	return math.Ldexp(f.misses(names, items), -f.Hash)
}

// Suits reports whether the form can still serve for so many names and items.
func (f Form) Suits(names int, items float64) bool {
	return f.strangers(names, items) <= tolerableStrangers && (f.Prefix >= searchedPrefix || items <= 4*listedItems)
}

// Bytes estimates so many names on the wire.
func (f Form) Bytes(names int) float64 {
	return float64(names) * (max(0, float64(f.Prefix+f.Hash)-math.Log2(float64(names+1))) + 1.6) / 8
}

func (f Form) prefixOf(name uint64) item.Fingerprint { return item.Fingerprint(name >> f.Hash) }

// shorten returns an id's name and its witness. The witness has the rest of the id's fingerprint, and is filled up with more of the hash.
func (f Form) shorten(id item.ID) (name, witness uint64) {
	var text [item.IDBytes]byte
	first, second := siphash.Hash128(uint64(f.Salt), 0, id.Append(text[:0]))
	rest := item.FingerprintBits - f.Prefix
	witness = id.Hi<<f.Prefix>>(64-rest)<<(witnessBits-rest) | second>>(64-witnessBits+rest)
	return uint64(id.Fingerprint(f.Prefix))<<f.Hash | first>>(64-f.Hash), reduce(witness)
}

// fingerprint returns that of the item with a name and a witness.
func (f Form) fingerprint(name, witness uint64, bits int) item.Fingerprint {
	rest := item.FingerprintBits - f.Prefix
	return (f.prefixOf(name)<<rest | item.Fingerprint(witness>>(witnessBits-rest))) >> (item.FingerprintBits - bits)
}

// ShortNames are names as they travel. Their order is not that of the ids, and two ids may have one name.
type ShortNames struct {
	form Form
	// short rises strictly. A name's slot is its index there.
	short  []uint64
	digest uint64

	// Only a coordinator has the rest. Slots and witnesses are by an id's place among the
	// Names, and meant has for each slot the witness of one of its ids.
	*proof.Names
	slots            []int32
	witnesses, meant []uint64
	// toSlots takes the place of each of those ids to its slot, and toPlaces takes it back.
	toSlots, toPlaces match
}

// Shorten gives each id its name in some form.
func Shorten(names *proof.Names, form Form) *ShortNames {
	each, witnesses := make([]uint64, names.Len()), make([]uint64, names.Len())
	for i, id := range names.IDs() {
		each[i], witnesses[i] = form.shorten(id)
	}
	n := newShortNames(slices.Compact(slices.Sorted(slices.Values(each))), form)
	n.Names, n.slots, n.witnesses, n.meant = names, make([]int32, len(each)), witnesses, make([]uint64, len(n.short))
	for i, name := range each {
		slot, _ := slices.BinarySearch(n.short, name)
		n.slots[i], n.meant[slot] = int32(slot), witnesses[i]
	}
	for i, slot := range n.slots {
		if witnesses[i] == n.meant[slot] {
			n.toSlots, n.toPlaces = n.toSlots.with(i, int(slot)), n.toPlaces.with(int(slot), i)
		}
	}
	return n
}

func newShortNames(short []uint64, form Form) *ShortNames {
	seed := uint64(form.Salt)<<32 | uint64(form.Hash<<8|form.Prefix)
	return &ShortNames{form: form, short: short, digest: xxh3.HashSeed(littleEndian(short), seed), Names: proof.NoNames}
}

// find returns the slot of the name that an id has, if that is among them.
func (n *ShortNames) find(id item.ID) (slot int, named bool) {
	name, _ := n.form.shorten(id)
	return slices.BinarySearch(n.short, name)
}

func (n *ShortNames) mayName(id item.ID) bool {
	if len(n.short) == 0 {
		return false
	}
	_, named := n.find(id)
	return named
}

// A match says where the numbers of one list go in another.
type match []matchedRun

// A matchedRun is n numbers that follow one another in both lists.
type matchedRun struct{ from, to, n int }

// with returns the match with one more number.
func (m match) with(from, to int) match {
	if last := len(m) - 1; last >= 0 && m[last].from+m[last].n == from && m[last].to+m[last].n == to {
		m[last].n++
		return m
	}
	return append(m, matchedRun{from, to, 1})
}

// match takes each slot to that of the same name among some new names. Those of different forms have nothing in common.
func (n *ShortNames) match(to *ShortNames) (m match) {
	for old, slot := 0, 0; n.form == to.form && old < len(n.short) && slot < len(to.short); {
		switch a, b := n.short[old], to.short[slot]; {
		case a < b:
			old++
		case a > b:
			slot++
		default:
			m, old, slot = m.with(old, slot), old+1, slot+1
		}
	}
	return m
}

// carry returns a list of n numbers, which are 0 unless they come from the old list.
// That may be empty, and may itself be returned.
func (m match) carry(w *workspace, old []uint64, n int) []uint64 {
	if len(old) == n && len(m) == 1 && m[0].n == n {
		return old
	}
	carried := w.zeros(n)
	for i := 0; i < len(m) && len(old) > 0; i++ {
		copy(carried[m[i].to:], old[m[i].from:][:m[i].n])
	}
	return carried
}

// unmatched returns the places in a list of n numbers to which nothing goes. The runs must rise.
func (m match) unmatched(n int) (places []uint64) {
	at := 0
	for _, r := range append(slices.Clip(m), matchedRun{to: n}) {
		for ; at < r.to; at++ {
			places = append(places, uint64(at))
		}
		at += r.n
	}
	return places
}

// A Renaming says how to get from one set of short names to another. The
// requests of a round share one for each set that their bases have.
type Renaming struct {
	to *ShortNames
	// Only one of drop and keep travels.
	drop, keep, add []byte
	added           int
	whole           bool
	// matches has, for the names of each base that it was asked with, how they differ from the new ones.
	matches map[*ShortNames]match
}

// from returns how a base's names differ from the new ones. It is not safe for concurrent use.
func (r *Renaming) from(names *ShortNames) match {
	if r.matches == nil {
		r.matches = map[*ShortNames]match{}
	}
	if _, known := r.matches[names]; !known {
		r.matches[names] = names.match(r.to)
	}
	return r.matches[names]
}

// Whole names every item, so that the branch can answer whatever it has forgotten.
func Whole(names *ShortNames) *Renaming {
	return &Renaming{to: names, add: wire.PackSet(names.short), added: len(names.short), whole: true}
}

// Bytes is the renaming's length on the wire.
func (r *Renaming) Bytes() int { return len(r.drop) + len(r.keep) + len(r.add) }

// Form is that of the new names.
func (r *Renaming) Form() Form { return r.to.form }

// Added is how many names it carries.
func (r *Renaming) Added() int { return r.added }

// A Renamer finds the shortest way to some names from those of each base.
type Renamer struct {
	names *proof.Names
	known map[*ShortNames]*Renaming
	// byForm lets all the new reports of one form share their names.
	byForm map[Form]*ShortNames
	whole  map[Form]*Renaming
}

// NewRenamer returns a Renamer towards names.
func NewRenamer(names *proof.Names) *Renamer {
	return &Renamer{names, map[*ShortNames]*Renaming{}, map[Form]*ShortNames{}, map[Form]*Renaming{}}
}

// Whole is the renaming for a branch without a base.
func (r *Renamer) Whole(form Form) *Renaming {
	if r.whole[form] == nil {
		r.whole[form] = Whole(r.shorten(form))
	}
	return r.whole[form]
}

func (r *Renamer) shorten(form Form) *ShortNames {
	if r.byForm[form] == nil {
		r.byForm[form] = Shorten(r.names, form)
	}
	return r.byForm[form]
}

// Keeps reports whether the names include all of a report's.
func (r *Renamer) Keeps(old *Report) bool {
	return old.Names == r.names || len(proof.NewMatch(old.Names, r.names).Dropped) == 0
}

// From returns the renaming for a branch that has kept base.
func (r *Renamer) From(base *Report) *Renaming {
	from := base.names
	if r.known[from] == nil {
		r.known[from] = r.newRenaming(from)
	}
	return r.known[from]
}

func (r *Renamer) newRenaming(from *ShortNames) *Renaming {
	if from.Names == r.names && r.byForm[from.form] == nil {
		r.byForm[from.form] = from
	}
	to := r.shorten(from.form)
	renaming := &Renaming{to: to}
	dropped, added := to.match(from).unmatched(len(from.short)), renaming.from(from).unmatched(len(to.short))
	for i, slot := range added {
		added[i] = to.short[slot]
	}
	renaming.drop, renaming.add, renaming.added = wire.PackSet(dropped), wire.PackSet(added), len(added)
	if kept := len(from.short) - len(dropped); 0 < kept && kept < len(dropped) {
		renaming.drop, renaming.keep = nil, wire.PackSet(otherSlots(dropped, len(from.short)))
	}
	return renaming
}

// asBaseFor returns what an ask takes of a report: all of it, or only its names and what goes with those.
func (r *Report) asBaseFor(ask *wire.ReportAsk) *Report {
	if r == nil || !ask.NamesOnly {
		return r
	}
	return &Report{Bounds: nothing.Bounds, names: r.names, digest: r.digest, encoding: r.encoding}
}

// otherSlots returns those of n slots that are not in a set.
func otherSlots(set []uint64, n int) []uint64 {
	others := make([]uint64, 0, n-len(set))
	for slot := range uint64(n) {
		if len(set) > 0 && set[0] == slot {
			set = set[1:]
		} else {
			others = append(others, slot)
		}
	}
	return others
}

// keptSlots returns those of a base's n slots that an ask still names.
func keptSlots(ask *wire.ReportAsk, n int) ([]uint64, error) {
	if len(ask.Keep) > 0 {
		return wire.UnpackSet(ask.Keep, uint64(n), n)
	}
	dropped, err := wire.UnpackSet(ask.Drop, uint64(n), n)
	return otherSlots(dropped, n), err
}

// rename is the branch's side of a Renaming. Base is nil if it has none.
func rename(base *Report, ask *wire.ReportAsk) (*ShortNames, error) {
	var from []uint64
	form := Form{int(ask.PrefixBits), int(ask.HashBits), ask.Salt}
	if form.Prefix == 0 {
		from, form = base.names.short, base.names.form
		if len(ask.Drop)+len(ask.Keep)+len(ask.Add) == 0 {
			return base.names, nil
		}
	}
	if form.Prefix > item.FingerprintBits || form.Hash > mostHash {
		return nil, errMalformed
	}
	kept, err := keptSlots(ask, len(from))
	if err != nil {
		return nil, errMalformed
	}
	short, err := wire.UnpackSet(ask.Add, 1<<(form.Prefix+form.Hash), MaxNames-len(kept))
	if err != nil {
		return nil, errMalformed
	}
	for _, slot := range kept {
		short = append(short, from[slot])
	}
	slices.Sort(short)
	return newShortNames(slices.Compact(short), form), nil
}
