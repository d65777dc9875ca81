package store

// Selections with contains, exclude or suffix. Unlike prefixes, these are no range of the sorted keys and do not
// nest. So the first read goes through every key that has the prefix, and notes a bit for each slot.
// New keys are added as they are bound. All counters, windows and depths share the result.

import (
	"math/bits"

	"github.com/fernway/treetop/internal/item"
)

type sieveKey struct {
	prefix string
	filter item.Filter
}

// A sieve knows which slots a prefix and a filter keep. It is guarded by Store.mu.
type sieve struct {
	sieveKey
	matcher *item.Matcher
	users   int // tallies
	ready   bool
	// kept has a bit for each slot. It is nil until loading begins.
	kept []uint64
}

func (sv *sieve) bytes() int { return sv.matcher.Bytes() + 8*cap(sv.kept) }

// has reports whether a slot is kept by the sieve, which may be nil.
func (sv *sieve) has(slot uint32) bool { return sv == nil || sv.kept[slot/64]>>(slot%64)&1 == 1 }

// appendKept appends the kept slots from first, which is a multiple of 64, to end or the next such multiple. Slots after a snapshot are 0 in it.
func (sv *sieve) appendKept(slots []uint32, first, end uint32) []uint32 {
	for ; first < end; first += 64 {
		for word := sv.kept[first/64]; word != 0; word &= word - 1 {
			slots = append(slots, first+uint32(bits.TrailingZeros64(word)))
		}
	}
	return slots
}

// cover makes room for a slot and all before it.
func (sv *sieve) cover(slot uint32) {
	sv.kept = append(sv.kept, make([]uint64, max(int(slot/64)+1-len(sv.kept), 0))...)
}

func (sv *sieve) keep(slot uint32) { sv.kept[slot/64] |= 1 << (slot % 64) }

// admit notes that a slot has been bound to a key.
func (sv *sieve) admit(slot uint32, key []byte) {
	if sv.kept == nil {
		return
	}
	sv.cover(slot)
	sv.kept[slot/64] &^= 1 << (slot % 64)
	if sv.matcher.Keeps(key) {
		sv.keep(slot)
	}
}

// A sifting is the keyReader of a sieve.
type sifting struct {
	*sieve
	found []uint32
}

func (f *sifting) done() *bool { return &f.ready }

func (f *sifting) begin(r *rows) { f.cover(r.slots()) }

func (f *sifting) look(slot uint32, key []byte) {
	if f.matcher.Keeps(key) {
		f.found = append(f.found, slot)
	}
}

func (f *sifting) learn(r *rows, home uint8) error {
	for _, slot := range f.found {
		if r.isAt(slot, home) {
			f.keep(slot)
		}
	}
	f.found = f.found[:0]
	return nil
}
