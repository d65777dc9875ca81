package store

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/item"
)

// tallyIdle is how long a tally follows updates after its last question.
const tallyIdle = 2 * time.Hour

// A tallyKey is a selection with its times turned into baselines, named by seq.
type tallyKey struct {
	counter  int
	prefix   string
	sinceSeq uint64
	untilSeq uint64 // 0 if the window is still open
}

// A tally is what the store remembers about a selection that was asked about
// lately, kept current as updates apply so that asking again needs no scan. It
// describes the live rows; a Table takes out what came after its snapshot.
// Tallies are a cache. Their fields are guarded by Store.mu.
type tally struct {
	tallyKey
	filter *filter // nil: every key
	// A window that has ended has its values in ended. One that is open has what came before it in before.
	ended, before *increase
	holders       int // open tables
	usedAt        time.Time

	// build is held to count the tally or to change its heads' slots.
	build sync.Mutex
	// summary covers the slots below counted, which ends at allSlots.
	counted uint32
	summary summary
	heads   []*head
}

const allSlots = math.MaxUint32

type summary struct {
	levels item.Histogram // entry 0 is meaningless
	// The sum of the values, which can pass 64 bits.
	sumHi, sumLo uint64
}

// move replaces one value by another.
func (s *summary) move(from, to uint64) {
	s.levels[item.LevelOf(from)]--
	s.levels[item.LevelOf(to)]++
	s.addToSum(to)
	var borrow uint64
	s.sumLo, borrow = bits.Sub64(s.sumLo, from, 0)
	s.sumHi -= borrow
}

func (s *summary) addToSum(v uint64) {
	var carry uint64
	s.sumLo, carry = bits.Add64(s.sumLo, v, 0)
	s.sumHi += carry
}

// selected turns a slot's counter into its value in the selection.
func (t *tally) selected(slot uint32, counter uint64) uint64 {
	if t.filter != nil && !t.filter.has(slot) {
		return 0
	}
	if t.ended != nil {
		return t.ended.at(slot)
	}
	if t.before != nil {
		return counter - t.before.at(slot)
	}
	return counter
}

// counts reports whether the summary covers a slot.
func (t *tally) counts(slot uint32) bool {
	return slot < t.counted && (t.filter == nil || t.filter.has(slot))
}

// follow notes that a slot's counter has risen.
func (t *tally) follow(r *rows, slot uint32, from, to uint64) {
	if !t.counts(slot) {
		return
	}
	if t.before == nil {
		t.rise(r, slot, from, to)
	} else if base, ok := t.before.lookUp(slot); ok {
		t.rise(r, slot, from-base, to-base)
	} else {
		t.before.deferUpdate(slot, from)
	}
}

// rise notes that a slot's value in the selection has risen.
func (t *tally) rise(r *rows, slot uint32, from, to uint64) {
	t.summary.move(from, to)
	for i := len(t.heads) - 1; i >= 0; i-- {
		if h := t.heads[i]; from <= h.floor && h.floor < to {
			if h.risen = append(h.risen, slot); len(h.risen) > h.room {
				t.raise(r, i)
			}
		}
	}
}

// live reads the live values of up to readSlots slots that pass the filter. The caller holds Store.mu.
func (t *tally) live(r *rows, slots []uint32, values []uint64) {
	if t.ended == nil {
		r.load(slots, t.counter, values)
	}
	t.inWindow(slots, values)
}

// inWindow turns the counters of up to readSlots slots into their values in the window.
func (t *tally) inWindow(slots []uint32, values []uint64) {
	if t.ended != nil {
		t.ended.gather(slots, values)
		return
	}
	var base [readSlots]uint64
	if t.before != nil {
		t.before.gather(slots, base[:])
	}
	for i := range slots {
		values[i] = values[i]&item.MaxValue - base[i]
	}
}

// increase returns what the window needs in memory, or nil.
func (t *tally) increase() *increase { return cmp.Or(t.ended, t.before) }

// tallies holds the store's tallies, and the parts that they share.
type tallies struct {
	all       map[tallyKey]*tally
	following [item.MaxCounters][]*tally
	// standing has each counter's selection with no prefix and no window. It is read every few
	// seconds, so it is not dropped to make room. With a retention, its increase is unloaded like any other.
	standing  [item.MaxCounters]tallyKey
	prefixes  prefixes
	increases []*increase
}

// hold returns the tally for a key, and keeps it until its table or the snapshot closes.
// The caller holds Store.mu.
func (ts *tallies) hold(p *Snapshot, key tallyKey) *tally {
	t := ts.all[key]
	if t == nil {
		t = &tally{tallyKey: key}
		if key.prefix != "" {
			t.filter = ts.prefixes.use(key.prefix)
		}
		if key.untilSeq != 0 {
			t.ended = ts.increase(increaseKey{key.counter, key.sinceSeq, key.untilSeq})
		} else if key.sinceSeq != 0 {
			t.before = ts.increase(increaseKey{key.counter, 0, key.sinceSeq})
		}
		if ts.all == nil {
			ts.all = map[tallyKey]*tally{}
		}
		ts.all[key] = t
	}
	if t.usedAt = p.takenAt; t.filter != nil {
		t.filter.usedAt = p.takenAt
	}
	p.held = append(p.held, t)
	t.holders++
	if inc := t.increase(); inc != nil {
		inc.holders, inc.usedAt = inc.holders+1, p.takenAt
	}
	return t
}

// letGo undoes one hold.
func (t *tally) letGo() {
	t.holders--
	if inc := t.increase(); inc != nil {
		inc.holders--
	}
}

func (ts *tallies) increase(key increaseKey) *increase {
	i := slices.IndexFunc(ts.increases, func(inc *increase) bool { return inc.increaseKey == key })
	if i < 0 {
		i, ts.increases = len(ts.increases), append(ts.increases, &increase{increaseKey: key, loading: make(chan struct{}, 1), sparse: sparse{zeroFrom: allSlots}})
	}
	ts.increases[i].users++
	return ts.increases[i]
}

// bytes returns the memory that dropping tallies can free.
func (ts *tallies) bytes() int {
	size := ts.headBytes()
	for _, inc := range ts.increases {
		size += inc.bytes()
	}
	return size
}

// headBytes allows for the garbage that a larger heap lets pile up.
func (ts *tallies) headBytes() (size int) {
	for _, t := range ts.all {
		for _, h := range t.heads {
			size += 5 * (cap(h.slots) + cap(h.risen))
		}
	}
	return size
}

// readingIncrease reports whether an open table holds an increase that could go once it closes.
func (ts *tallies) readingIncrease() bool {
	return slices.ContainsFunc(ts.increases, func(inc *increase) bool { return inc.loaded && inc.holders > 0 })
}

// unload makes the least recently used increases sparse until there is room, and returns those
// that are then too many.
func (ts *tallies) unload(room int) (surplus []*increase) {
	slices.SortStableFunc(ts.increases, func(a, b *increase) int { return a.usedAt.Compare(b.usedAt) })
	for _, inc := range ts.increases {
		if inc.holders == 0 && inc.loaded && ts.bytes() > room {
			inc.unload()
		}
		if inc.holders == 0 && !inc.loaded {
			surplus = append(surplus, inc)
		}
	}
	return surplus[:max(0, len(surplus)-mostSparse)]
}

// evict unloads increases to make room. Then it drops idle tallies, and the least recently used while
// the rest are over a limit. It is called whenever something was built. The caller holds Store.mu.
func (ts *tallies) evict(most, room int, now time.Time) {
	surplus := ts.unload(room)
	var unheld []*tally
	for _, t := range ts.all {
		if t.holders == 0 && t.tallyKey != ts.standing[t.counter] {
			unheld = append(unheld, t)
		}
	}
	slices.SortFunc(unheld, func(a, b *tally) int { return a.usedAt.Compare(b.usedAt) })
	size := ts.bytes()
	for _, t := range unheld {
		if len(ts.all) > most || size > room || now.Sub(t.usedAt) > tallyIdle || slices.Contains(surplus, t.increase()) {
			ts.drop(t)
			size = ts.bytes()
		}
	}
}

// dropOldestFilter drops the tallies of the filter with a class that has been unused for
// longest, and returns it. It returns nil if open tables hold them all.
func (ts *tallies) dropOldestFilter() (oldest *filter) {
	var held [256]bool
	for _, t := range ts.all {
		if t.filter != nil && t.holders > 0 {
			held[t.filter.class] = true
		}
	}
	for _, f := range ts.prefixes.classified {
		if !held[f.class] && (oldest == nil || f.usedAt.Before(oldest.usedAt)) {
			oldest = f
		}
	}
	for _, t := range ts.all {
		if oldest != nil && t.filter == oldest {
			ts.drop(t)
		}
	}
	return oldest
}

func (ts *tallies) drop(t *tally) {
	delete(ts.all, t.tallyKey)
	ts.following[t.counter] = without(ts.following[t.counter], t)
	if t.filter != nil {
		t.filter.release()
	}
	if inc := t.increase(); inc != nil {
		if inc.users--; inc.users == 0 {
			ts.increases = without(ts.increases, inc)
			inc.unload()
		}
	}
}

func without[T comparable](list []T, x T) []T {
	return slices.DeleteFunc(list, func(y T) bool { return y == x })
}
