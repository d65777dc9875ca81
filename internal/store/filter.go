package store

import (
	"math/bits"
	"sync"
)

// A filter is the set of slots whose keys have a prefix. Its fields are guarded
// by Store.mu.
type filter struct {
	prefix  string
	users   int // tallies
	loading sync.Mutex
	ready   bool
	bits    []uint64 // outside the heap, with room for every slot
}

// word returns the members among the 64 slots around one.
func (f *filter) word(slot uint32) uint64 {
	if int(slot/64) < len(f.bits) {
		return f.bits[slot/64]
	}
	return 0
}

func (f *filter) has(slot uint32) bool { return f.word(slot)>>(slot%64)&1 == 1 }

// count returns how many members there are among the words that cover some slots.
func (f *filter) count(first, end uint32) (n int) {
	for ; first < end; first += 64 {
		n += bits.OnesCount64(f.word(first))
	}
	return n
}

// admit notes that a slot has been bound to a key.
func (f *filter) admit(slot uint32, key []byte) {
	if !hasPrefix(key, f.prefix) {
		if f.has(slot) {
			f.bits[slot/64] &^= 1 << (slot % 64)
		}
		return
	}
	for int(slot/64) >= len(f.bits) {
		f.bits = append(f.bits, 0)
	}
	f.bits[slot/64] |= 1 << (slot % 64)
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// load finds the filter's members, unless that is done. In a key file they are
// one range. Keys bound meanwhile are still in memory at the end, since holding
// filesMu keeps a checkpoint from finishing.
func (f *filter) load(p *Snapshot) error {
	if f == nil {
		return nil
	}
	f.loading.Lock()
	defer f.loading.Unlock()
	if f.ready {
		return nil
	}
	s := p.store
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	members := allocate[uint64](maxSlots/64 + 1)
	defer free(&members)
	if err := p.findInFiles(f.prefix, members); err != nil {
		return err
	}
	return p.write(func() {
		f.bits, f.ready, members = members[:s.rows.slots()/64+1], true, nil
		for _, fresh := range s.keysInMemory() {
			for slot, key := range fresh.all {
				f.admit(slot, key)
			}
		}
		s.evict(p.takenAt)
	})
}

// findInFiles sets the bit of each slot whose key has a prefix and is in a file. Where most of a
// file's keys have it, it sets all of that file's and reads only the others. The caller holds filesMu.
func (p *Snapshot) findInFiles(prefix string, members []uint64) error {
	s := p.store
	var mostly [256]uint64 // 1 for the home of such a file
	for _, file := range s.keyFiles {
		first, end, err := file.ranksWithPrefix(prefix)
		if err != nil {
			return err
		}
		ranges := [][2]int{{first, end}}
		if 2*(end-first) > file.Keys {
			ranges, mostly[file.Home] = [][2]int{{0, first}, {end, file.Keys}}, 1
		}
		s.pace.read()
		for _, ranks := range ranges {
			err := file.slotsOfRanks(ranks[0], ranks[1], func(slots []uint32) error {
				s.pace.read()
				return p.read(func() { markAtHome(members, slots, s.rows.home, file.Home) })
			})
			if err != nil {
				return err
			}
		}
	}
	// A slot that is forgotten meanwhile may end up either way. It is 0 until admit hears of its next key.
	for first, done := 0, mostly == [256]uint64{}; !done; first += chunkSlots {
		s.pace.read()
		err := p.read(func() {
			homes := s.rows.home[first:min(first+chunkSlots, len(s.rows.home))]
			invertHomes(members[first/64:], homes, &mostly)
			done = len(homes) < chunkSlots
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// markAtHome sets the bits of those slots that have a home.
func markAtHome(members []uint64, slots []uint32, homes []uint8, home uint8) {
	for _, slot := range slots {
		if int(slot) < len(homes) && homes[slot] == home {
			members[slot/64] |= 1 << (slot % 64)
		}
	}
}

// invertHomes inverts the bit of each slot whose home is chosen.
func invertHomes(members []uint64, homes []uint8, chosen *[256]uint64) {
	for i := 0; i < len(homes); i += 64 {
		var word uint64
		for j := min(i+64, len(homes)) - 1; j >= i; j-- {
			word = word<<1 | chosen[homes[j]]
		}
		members[i/64] ^= word
	}
}
