package store

// Selections with contains, exclude or suffix. Unlike prefixes, these are no range of the sorted keys and do not
// nest. So the first read notes a bit for each slot. It asks the key files' indexes of words (wordfiles.go), and reads
// the keys that those leave in doubt. New keys are added as they are bound. All counters, windows and depths share the result.

import (
	"math"
	"math/bits"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/words"
	"github.com/fernway/treetop/internal/core/item"
)

type sieveKey struct {
	prefix string
	filter item.Filter
}

// A sieve knows which slots a prefix and a filter keep. It is guarded by Store.mu.
type sieve struct {
	sieveKey
	matcher *item.Matcher
	users   int // tallies and snapshots
	// expected is how many of those are snapshots.
	expected int
	keyReading
	// kept has a bit for each slot. It is nil until loading begins.
	kept []uint64
}

func (sv *sieve) bytes() int { return sv.matcher.Bytes() + 8*cap(sv.kept) }

// has reports whether a slot is kept by the sieve, which may be nil. A free slot may be either.
func (sv *sieve) has(slot uint32) bool { return sv == nil || sv.kept[slot/64]>>(slot%64)&1 == 1 }

// word returns a bit for each of the 64 slots from a multiple of 64, as has would.
func (sv *sieve) word(first uint32) uint64 {
	if sv == nil {
		return math.MaxUint64
	}
	return sv.kept[first/64]
}

// usual returns a word of the bits that slots have until their keys are read, which need note only the exceptions.
// Texts to exclude usually keep most keys, and the others few.
func (sv *sieve) usual() uint64 {
	if sv.sieveKey == (sieveKey{filter: item.Filter{Exclude: sv.filter.Exclude}}) {
		return math.MaxUint64
	}
	return 0
}

// cover makes room for a slot and all before it.
func (sv *sieve) cover(slot uint32) {
	if more := int(slot/64) + 1 - len(sv.kept); more > 0 {
		sv.kept = append(sv.kept, slices.Repeat([]uint64{sv.usual()}, more)...)
	}
}

func (sv *sieve) set(slot uint32, kept bool) {
	sv.kept[slot/64] &^= 1 << (slot % 64)
	if kept {
		sv.kept[slot/64] |= 1 << (slot % 64)
	}
}

// admit notes that a slot has been bound to a key.
func (sv *sieve) admit(slot uint32, key []byte) {
	if sv.kept != nil {
		sv.cover(slot)
		sv.set(slot, sv.matcher.Keeps(key))
	}
}

// useSieve returns the sieve of some keys, and keeps it until releaseSieve.
func (ts *tallies) useSieve(keys sieveKey) *sieve {
	if ts.sieves[keys] == nil {
		ts.sieves[keys] = &sieve{sieveKey: keys, matcher: item.Selection{Prefix: keys.prefix, Filter: keys.filter}.Matcher()}
	}
	ts.sieves[keys].users++
	return ts.sieves[keys]
}

func (ts *tallies) releaseSieve(sv *sieve) {
	sv.users--
	if sv.users == 0 {
		delete(ts.sieves, sv.sieveKey)
	}
}

// Expect says that a selection will be read, perhaps in several rounds. If there is room, the snapshot keeps its sieves
// until it closes, and other reads' passes take them along. So a read that waits for memory needs no pass of its own.
func (p *Snapshot) Expect(sel item.Selection) {
	if sel.Space != item.Objects || sel.Check() != nil {
		return
	}
	ts := &p.store.tallies
	_ = p.write(func() { // the read meets any failure
		for _, part := range partsOf(sel) {
			keys := sieveKey{part.Prefix, part.Filter}
			hasRoom := (ts.expected+1)*int(p.slots)/8 <= p.store.opts.limits.cacheBytes
			if hasRoom && part.Filter != (item.Filter{}) && !slices.Contains(p.expected, ts.sieves[keys]) {
				sv := ts.useSieve(keys)
				p.expected, sv.expected, ts.expected = append(p.expected, sv), sv.expected+1, ts.expected+1
			}
		}
	})
}

// releaseExpected undoes Expect. The caller holds Store.mu.
func (p *Snapshot) releaseExpected() {
	ts := &p.store.tallies
	for _, sv := range p.expected {
		sv.expected, ts.expected = sv.expected-1, ts.expected-1
		ts.releaseSieve(sv)
	}
	p.expected = nil
}

// A sifting is the keyReader of a sieve.
type sifting struct {
	*sieve
	sifter     *item.Sifter // made when it is first needed
	exceptions []uint32
	words      wordSearch
}

// consult asks a file's index about some keys of the block of slots that has a rank. It leaves in unread those
// that must still be read, and returns the exceptions among the others. The caller holds filesMu.
func (f *sifting) consult(file *keyFile, rank int, unread *keySet) (exceptions keySet) {
	if f.words.search == nil {
		f.words.search = words.NewSearch(f.filter)
	}
	sure, maybe := f.words.around(file, rank)
	for i := 0; sure != nil && i < len(unread); i++ {
		unsure := maybe[i] &^ sure[i]
		exceptions[i] = (sure[i] ^ f.usual()) & unread[i] &^ unsure
		unread[i] &= unsure
	}
	return exceptions
}

// except notes as exceptions those of some slots that have a bit in a word.
func (f *sifting) except(slots []uint32, word uint64) {
	if word == math.MaxUint64 {
		f.exceptions = append(f.exceptions, slots[:64]...)
		return
	}
	for ; word != 0; word &= word - 1 {
		f.exceptions = append(f.exceptions, slots[bits.TrailingZeros64(word)])
	}
}

func (f *sifting) begin(r *rows.Rows) { f.cover(r.Slots()) }

func (f *sifting) look(slots []uint32, keys *item.Keys, which uint64) {
	if f.sifter == nil {
		f.sifter = f.matcher.Sifter()
	}
	f.except(slots, (f.sifter.KeepsEach(keys)^f.usual())&which)
}

func (f *sifting) decidedBy(start []byte) bool { return f.matcher.Excludes(start) }

func (f *sifting) lookAtStart(slots []uint32, _ []byte) {
	if f.usual() != 0 {
		f.exceptions = append(f.exceptions, slots...)
	}
}

func (f *sifting) learn(r *rows.Rows, home uint8) error {
	f.cover(r.Slots()) // a sieve that has been dropped since it joined the pass hears of no new slots
	if f.usual() == 0 {
		markAtHome(f.kept, f.exceptions, r.Home, home)
	} else {
		unmarkAtHome(f.kept, f.exceptions, r.Home, home)
	}
	f.exceptions = f.exceptions[:0]
	return nil
}
