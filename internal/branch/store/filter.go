package store

// Which slots have a prefix. Each prefix in use gets a one-byte code, and each slot stores the code of the longest
// such prefix that its key has. That is enough, because two prefixes either nest or have no key in common. One
// byte a slot serves 255 prefixes, where a bitmap for each would serve eight.

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// prefixes has the codes of the slots. Its fields but loading are guarded by Store.mu.
type prefixes struct {
	// loading is held to give a filter a code, or to take one away.
	loading sync.Mutex
	// codes is outside the heap. It is nil until there is a filter, and then has every slot.
	codes []uint8
	// coded has the filters that have a code, the longest prefix first. One stays until its code is needed.
	coded []*filter
	// waiting has the other filters that some tally uses.
	waiting []*filter
	// recodings counts the times that a code has been given or taken away.
	recodings uint64
	wide      wideDirectories
}

// A filter is the set of slots whose keys have a prefix. Its fields are guarded by Store.mu.
type filter struct {
	*prefixes
	prefix string
	users  int // tallies
	usedAt time.Duration
	code   uint8 // 0 while it has none
	ready  bool  // all its slots have a code that it covers
	// covers is 1 for its own code and for those of the longer prefixes that start with it.
	covers [256]uint8
	// nested is set unless it has only ever covered its own, as most have.
	nested bool
	// loggedFrom is where each log of changes ended as it became ready. The codes that are logged from there on serve it.
	loggedFrom [item.MaxCounters]uint64
}

// has reports whether a slot passes the filter, which may be nil.
func (f *filter) has(slot uint32) bool { return f == nil || f.covers[f.codes[slot]] == 1 }

// keep takes a bit for each slot from first on, and leaves those that pass the filter, which may be nil.
func (f *filter) keep(first uint32, words []uint64) {
	if f == nil || !f.nested && keepRare(f.codes[first:min(int(first)+64*len(words), len(f.codes))], f.code, words) {
		return
	}
	for i, word := range words {
		switch codes := f.codes[int(first)+64*i:]; {
		case word == 0:
		case len(codes) >= 64:
			words[i] &= f.among((*[64]uint8)(codes))
		default:
			words[i] &= choose(codes, &f.covers)
		}
	}
}

// keepRare is keep for the codes of at most a chunk, if few of them are the one wanted. The library finds those several times as fast.
func keepRare(codes []uint8, code uint8, words []uint64) (rare bool) {
	n := bytes.Count(codes, []byte{code})
	if n > len(words) {
		return false
	}
	var found rows.SlotSet
	for at := -1; n > 0; n-- {
		at += 1 + bytes.IndexByte(codes[at+1:], code)
		found[at/64] |= 1 << (at % 64)
	}
	for i := range words {
		words[i] &= found[i]
	}
	return true
}

// among returns a bit for each code that passes the filter.
func (f *filter) among(codes *[64]uint8) uint64 {
	if f.nested {
		return choose(codes[:], &f.covers)
	}
	return equal(codes, f.code)
}

// equal returns a bit for each byte that is a code. It compares eight at once.
func equal(b *[64]uint8, code uint8) (word uint64) {
	const ones, low = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	for i := 56; i >= 0; i -= 8 {
		x := binary.LittleEndian.Uint64(b[i:]) ^ ones*uint64(code)
		zeros := ^((x&low + low) | x | low) >> 7
		word = word<<8 | zeros*0x0102040810204080>>56
	}
	return word
}

// choose looks up each of the first 64 bytes of b in a table of zeros and ones, and returns the results as the
// bits of a word.
func choose(b []uint8, table *[256]uint8) (word uint64) {
	if len(b) < 64 {
		var padded [64]uint8
		return choose(append(padded[:0], b...)[:64], table) & (1<<len(b) - 1)
	}
	for i := 56; i >= 0; i -= 8 {
		e := (*[8]uint8)(b[i:])
		word = word<<8 | uint64(table[e[0]]|table[e[1]]<<1|table[e[2]]<<2|table[e[3]]<<3|table[e[4]]<<4|table[e[5]]<<5|table[e[6]]<<6|table[e[7]]<<7)
	}
	return word
}

// use returns the filter for a prefix, and keeps it until release.
func (ps *prefixes) use(prefix string) *filter {
	all := slices.Concat(ps.coded, ps.waiting)
	i := slices.IndexFunc(all, func(f *filter) bool { return f.prefix == prefix })
	if i < 0 {
		i, all = len(all), append(all, &filter{prefixes: ps, prefix: prefix})
		ps.waiting = append(ps.waiting, all[i])
	}
	all[i].users++
	return all[i]
}

func (f *filter) release() {
	f.users--
	if f.users == 0 {
		f.waiting = without(f.waiting, f)
	}
}

// codeOf returns the code that a key should have.
func (ps *prefixes) codeOf(key []byte) uint8 {
	for _, f := range ps.coded {
		if hasPrefix(key, f.prefix) {
			return f.code
		}
	}
	return 0
}

// codeAt returns the code that a slot has.
func (ps *prefixes) codeAt(slot uint32) uint8 {
	if ps.codes == nil {
		return 0
	}
	return ps.codes[slot]
}

// admit notes that a slot has been bound to a key.
func (ps *prefixes) admit(slot uint32, key []byte) {
	if ps.codes != nil {
		ps.codes = ps.codes[:max(len(ps.codes), int(slot)+1)]
		ps.codes[slot] = ps.codeOf(key)
	}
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
	s, ready := p.store, false
	check := func() { ready = f.ready }
	if err := p.read(check); err != nil || ready {
		return err
	}
	f.loading.Lock()
	defer f.loading.Unlock()
	if err := p.read(check); err != nil || ready {
		return err
	}
	if err := f.takeCode(p); err != nil {
		return err
	}
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	members := allocate[uint64](rows.MaxSlots/64 + 1)
	defer free(&members)
	if err := p.findInFiles(f.prefix, members); err != nil {
		return err
	}
	return f.assignCode(p, members)
}

// assignCode gives the filter's code to the members found in files, and to those in memory,
// but for those that have a longer prefix. The caller holds filesMu.
func (f *filter) assignCode(p *Snapshot, members []uint64) error {
	s := p.store
	err := s.eachChunkLocked(p.write, func(first, end int) {
		var inMemory [256]uint8 // a slot that has since passed to a new key has one of these homes
		for _, fresh := range s.keysInMemory() {
			inMemory[fresh.home] = 1
		}
		for i := first / 64; 64*i < end; i++ {
			for word := members[i]; word != 0; word &= word - 1 {
				if slot := 64*i + bits.TrailingZeros64(word); inMemory[s.rows.Home[slot]]|f.covers[f.codes[slot]] == 0 {
					f.codes[slot] = f.code
				}
			}
		}
	})
	if err != nil {
		return err
	}
	return p.write(func() {
		for _, fresh := range s.keysInMemory() {
			for i, slot := range fresh.slots {
				if f.covers[f.codes[slot]] == 0 && hasPrefix(fresh.key(i), f.prefix) {
					f.codes[slot] = f.code
				}
			}
		}
		f.ready = true
		for counter := range s.changes {
			f.loggedFrom[counter] = s.changes[counter].end
		}
	})
}

// eachChunkLocked calls f under a lock for each chunk of the slots, also of those that are added meanwhile.
func (s *Store) eachChunkLocked(lock func(func()) error, f func(first, end int)) (err error) {
	for first, end := 0, 0; err == nil && end == first; first += rows.ChunkSlots {
		s.pace.read()
		err = lock(func() {
			end = min(first+rows.ChunkSlots, int(s.rows.Slots()))
			f(first, end)
		})
	}
	return err
}

// takeCode gives the filter a code if it has none. The caller holds f.loading.
func (f *filter) takeCode(p *Snapshot) error {
	if f.code != 0 { // an earlier load failed
		return nil
	}
	s := p.store
	// Codes are given in order, and one is only ever taken away to be given again.
	code := len(f.coded) + 1
	if code > s.opts.limits.codes {
		freed, err := s.freeCode()
		if err != nil {
			return err
		}
		code = int(freed)
	}
	return s.whileOpen(func() {
		if f.codes == nil {
			f.codes = allocate[uint8](rows.MaxSlots)[:s.rows.Slots()]
		}
		f.code, f.waiting, f.coded = uint8(code), without(f.waiting, f), append(f.coded, f)
		f.recodings++
		slices.SortFunc(f.coded, func(a, b *filter) int { return len(b.prefix) - len(a.prefix) })
		for _, other := range f.coded {
			other.covers[code], f.covers[other.code] = startsWith(f, other), startsWith(other, f)
			if other != f {
				other.nested, f.nested = other.nested || other.covers[code] == 1, f.nested || f.covers[other.code] == 1
			}
		}
	})
}

func startsWith(f, other *filter) uint8 {
	if strings.HasPrefix(f.prefix, other.prefix) {
		return 1
	}
	return 0
}

// freeCode drops the filter that has been unused for longest, and gives its slots the code of the next
// shorter prefix. No other filter's members change. It does not depend on a snapshot, which could be lost halfway.
func (s *Store) freeCode() (code uint8, err error) {
	ps, heir := &s.tallies.prefixes, uint8(0)
	err = s.whileOpen(func() {
		if oldest := s.tallies.dropOldestFilter(); oldest != nil {
			ps.coded = without(ps.coded, oldest)
			ps.recodings++
			code, heir = oldest.code, ps.codeOf([]byte(oldest.prefix))
		}
	})
	if err != nil || code == 0 {
		return 0, cmp.Or(err, ErrOverloaded)
	}
	bequeath := func(rest []uint8) {
		for i := bytes.IndexByte(rest, code); i >= 0; i = bytes.IndexByte(rest, code) {
			for rest = rest[i:]; len(rest) > 0 && rest[0] == code; rest = rest[1:] {
				rest[0] = heir
			}
		}
	}
	err = s.eachChunkLocked(s.whileOpen, func(first, end int) { bequeath(ps.codes[first:end]) })
	return code, cmp.Or(err, s.whileOpen(func() {
		for _, log := range s.changes {
			for _, page := range log.pages {
				bequeath(page.codes[:])
			}
		}
	}))
}

// findInFiles sets the bit of each slot whose key has a prefix and is in a file. Where most of a
// file's keys have it, it sets all of that file's and reads only the others. The caller holds filesMu.
func (p *Snapshot) findInFiles(prefix string, members []uint64) error {
	s := p.store
	var mostly [256]uint8 // 1 for the home of such a file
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
				return p.read(func() { markAtHome(members, slots, s.rows.Home, file.Home) })
			})
			if err != nil {
				return err
			}
		}
	}
	if mostly == [256]uint8{} {
		return nil
	}
	// A slot that is forgotten meanwhile may end up either way. It is 0 until admit hears of its next key.
	return s.eachChunkLocked(p.read, func(first, end int) {
		for i := first / 64; 64*i < end; i++ {
			members[i] ^= choose(s.rows.Home[64*i:], &mostly)
		}
	})
}

// markAtHome sets the bits of those slots that have a home.
func markAtHome(members []uint64, slots []uint32, homes []uint8, home uint8) {
	for _, slot := range slots {
		if int(slot) < len(homes) && homes[slot] == home {
			members[slot/64] |= 1 << (slot % 64)
		}
	}
}

// unmarkAtHome clears the bits of those slots that have a home.
func unmarkAtHome(members []uint64, slots []uint32, homes []uint8, home uint8) {
	for _, slot := range slots {
		if int(slot) < len(homes) && homes[slot] == home {
			members[slot/64] &^= 1 << (slot % 64)
		}
	}
}
