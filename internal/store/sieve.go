package store

// Selections with a filter or a depth. Unlike prefixes, these are no range of the sorted keys and do not
// nest. So the first read goes through every key that has the prefix, and notes for each slot whether it is
// kept, and in which group. New keys are added as they are bound. All counters and windows share the result.

import (
	"bytes"
	"cmp"
	"math/bits"
	"sync/atomic"

	"github.com/fernway/treetop/internal/item"
)

// keysKey is the part of a selection that is about keys.
type keysKey struct {
	prefix string
	filter item.Filter
	depth  int
}

// A sieve knows which slots a keysKey keeps, and their groups. It is guarded by Store.mu.
type sieve struct {
	matcher *item.Matcher
	users   int // tallies
	ready   bool

	// kept has a bit for each slot. It is nil until loading begins.
	kept []uint64
	// Groups are numbered from 1, and a slot in group 0 is an item by itself. While few slots are in groups, those are
	// in grouped. After that planes has every slot's group: a byte in each, from the lowest, and as many as the groups need.
	grouped map[uint32]uint32
	planes  [][]uint8
	groups  groupIndex
	// members has a slot that was in each group. Readers replace one that no longer is, atomically.
	members []uint32
}

// groupedBytes is what an entry of sieve.grouped takes, with the map's spare room.
const groupedBytes = 16

func (sv *sieve) bytes() int {
	return sv.matcher.Bytes() + 8*len(sv.kept)*(1+8*len(sv.planes)) + groupedBytes*len(sv.grouped) + sv.groups.bytes() + 4*cap(sv.members)
}

// has reports whether a slot is kept by the sieve, which may be nil.
func (sv *sieve) has(slot uint32) bool { return sv == nil || sv.kept[slot/64]>>(slot%64)&1 == 1 }

// groupOf returns a slot's group in the sieve, which may be nil.
func (sv *sieve) groupOf(slot uint32) (group uint32) {
	if sv == nil {
		return 0
	}
	if sv.planes == nil {
		return sv.grouped[slot]
	}
	for i, plane := range sv.planes {
		group |= uint32(plane[slot]) << (8 * i)
	}
	return group
}

// appendKept appends the slots from first, which is a multiple of 64, to end that are kept.
func (sv *sieve) appendKept(slots []uint32, first, end uint32) []uint32 {
	for ; first < end; first += 64 {
		for word := sv.kept[first/64] & (1<<min(end-first, 64) - 1); word != 0; word &= word - 1 {
			slots = append(slots, first+uint32(bits.TrailingZeros64(word)))
		}
	}
	return slots
}

// cover makes room for a slot and all before it.
func (sv *sieve) cover(slot uint32) {
	more := int(slot/64) + 1 - len(sv.kept)
	if more <= 0 {
		return
	}
	sv.kept = append(sv.kept, make([]uint64, more)...)
	for i := range sv.planes {
		sv.planes[i] = append(sv.planes[i], make([]uint8, 64*more)...)
	}
}

// number returns the number of the group with an id, which may be new.
func (sv *sieve) number(id item.ID) uint32 {
	group := sv.groups.find(id)
	if group == 0 {
		group, sv.members = sv.groups.add(id), append(sv.members, 0)
	}
	return group
}

func (sv *sieve) keep(slot, group uint32) {
	sv.kept[slot/64] |= 1 << (slot % 64)
	if group > 0 {
		sv.members[group-1] = slot
	}
	switch {
	case sv.planes != nil:
		sv.setInPlanes(slot, group)
	case group == 0:
		delete(sv.grouped, slot)
	default:
		sv.grouped[slot] = group
	}
	if groupedBytes*len(sv.grouped) > 64*len(sv.kept) { // which is more than a plane
		for slot, group := range sv.grouped {
			sv.setInPlanes(slot, group)
		}
		sv.grouped = nil
	}
}

func (sv *sieve) setInPlanes(slot, group uint32) {
	for group>>(8*len(sv.planes)) > 0 {
		sv.planes = append(sv.planes, make([]uint8, 64*len(sv.kept)))
	}
	for i, plane := range sv.planes {
		plane[slot] = uint8(group >> (8 * i))
	}
}

// admit notes that a slot has a key.
func (sv *sieve) admit(slot uint32, key []byte, secret item.Secret) {
	if sv.kept == nil {
		return
	}
	sv.cover(slot)
	if !sv.matcher.Keeps(key) {
		sv.kept[slot/64] &^= 1 << (slot % 64)
		return
	}
	var group uint32
	if text := sv.matcher.Group(key); text != nil {
		group = sv.number(secret.ID(text))
	}
	sv.keep(slot, group)
}

// load reads the keys that the store has, unless that is done or there is no sieve. A key that is met twice does no harm.
func (sv *sieve) load(p *Snapshot, prefix string) error {
	if sv == nil {
		return nil
	}
	s, ready := p.store, false
	check := func() { ready = sv.ready }
	if err := p.read(check); err != nil || ready {
		return err
	}
	s.siftTurn.Lock()
	defer s.siftTurn.Unlock()
	if err := p.read(check); err != nil || ready {
		return err
	}
	s.evict()
	if err := p.write(func() { sv.cover(s.rows.slots()) }); err != nil {
		return err
	}
	err := s.eachKeyInMemory(p.write, func(fresh *freshKeys, first, end int) {
		for i := first; i < end; i++ {
			sv.admit(fresh.slot(i), fresh.key(i), s.opts.Secret)
		}
	}, s.pace.read)
	if err == nil {
		err = s.eachKeyFile(func(file *keyFile) func() (bool, error) {
			return (&sifting{sieve: sv, p: p, prefix: prefix, keys: keyCursor{file: file}}).step
		}, s.pace.read)
	}
	return cmp.Or(err, p.write(func() { sv.ready = err == nil }))
}

// A sifting is the loading of one key file into a sieve.
type sifting struct {
	*sieve
	p         *Snapshot
	prefix    string
	keys      keyCursor
	rank, end int // of the keys that are left; end is 0 before the first step
	slots     []uint32
	buf       []byte

	// Of the step in hand: the slots that are kept, and the ids of their groups. The keys of a group are adjacent.
	found []sifted
	ids   []item.ID
}

type sifted struct {
	slot  uint32
	group int // how many of sifting.ids there are up to its own, or 0 if it has none
}

// step sifts the keys of one block of slots.
func (f *sifting) step() (more bool, err error) {
	file, s := f.keys.file, f.p.store
	if f.end == 0 {
		f.rank, f.end, err = file.ranksWithPrefix(f.prefix)
		f.keys.blocks.ahead = true
	}
	if err != nil || f.rank == f.end {
		return false, err
	}
	f.slots, err = file.slotsAround(f.rank, f.slots, &f.buf)
	if err != nil {
		return false, err
	}
	f.found, f.ids = f.found[:0], f.ids[:0]
	var lastGroup []byte
	for end := min(f.end, (f.rank/slotsPerBlock+1)*slotsPerBlock); f.rank < end; f.rank++ {
		key, err := f.keys.at(f.rank)
		if err != nil {
			return false, err
		}
		if !f.matcher.Keeps(key) {
			continue
		}
		found := sifted{slot: f.slots[f.rank%slotsPerBlock]}
		if lastGroup != nil && bytes.HasPrefix(key, lastGroup) {
			found.group = len(f.ids)
		} else if text := f.matcher.Group(key); text != nil {
			f.ids, lastGroup = append(f.ids, s.opts.Secret.ID(text)), append(lastGroup[:0], text...)
			found.group = len(f.ids)
		}
		f.found = append(f.found, found)
	}
	var groups int
	err = f.p.write(func() {
		f.keepFound(s.rows.home, file.Home)
		groups = len(f.groups.ids)
	})
	if groups > s.opts.limits.groups {
		return false, ErrTooManyGroups
	}
	return f.rank < f.end, err
}

// keepFound keeps the step's slots whose keys are still those in the file.
func (f *sifting) keepFound(homes []uint8, home uint8) {
	last, number := 0, uint32(0)
	f.groups.prefetch(f.ids)
	for _, found := range f.found {
		if int(found.slot) >= len(homes) || homes[found.slot] != home {
			continue
		}
		if found.group != last {
			last, number = found.group, 0
			if last > 0 {
				number = f.number(f.ids[last-1])
			}
		}
		f.keep(found.slot, number)
	}
}

// memberOf returns a slot whose key is in a group. There is one while the group has a value at an open snapshot.
// The caller holds Store.mu, if only for reading.
func (sv *sieve) memberOf(r *rows, group uint32) (slot uint32, found bool) {
	isMember := func(slot uint32) bool { return sv.has(slot) && sv.groupOf(slot) == group && r.home[slot] != 0 }
	slot = atomic.LoadUint32(&sv.members[group-1])
	for next := uint32(0); !isMember(slot) && next < r.slots(); next++ {
		slot = next
	}
	atomic.StoreUint32(&sv.members[group-1], slot)
	return slot, isMember(slot)
}
