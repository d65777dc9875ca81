package store

import (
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
	filter       *filter         // nil: every key
	since, until *loadedBaseline // nil: zeros, and the live rows
	holders      int             // open tables
	usedAt       time.Time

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
	var carry, borrow uint64
	s.sumLo, carry = bits.Add64(s.sumLo, to, 0)
	s.sumLo, borrow = bits.Sub64(s.sumLo, from, 0)
	s.sumHi += carry - borrow
}

func (s *summary) addChunk(values []uint64) {
	var sum, carry uint64 // chunkSlots × MaxValue < 2^64
	for _, v := range values {
		s.levels[item.LevelOf(v)]++
		sum += v
	}
	s.sumLo, carry = bits.Add64(s.sumLo, sum, 0)
	s.sumHi += carry
}

// selected turns a slot's counter into its value in the selection.
func (t *tally) selected(slot uint32, counter uint64) uint64 {
	if t.filter != nil && !t.filter.has(slot) {
		return 0
	}
	if t.until != nil {
		counter = t.until.at(slot)
	}
	if t.since != nil {
		counter -= t.since.at(slot)
	}
	return counter
}

// follow notes that a slot's counter has risen.
func (t *tally) follow(slot uint32, from, to uint64) {
	if slot >= t.counted || t.filter != nil && !t.filter.has(slot) {
		return
	}
	if t.since != nil {
		base := t.since.at(slot)
		from, to = from-base, to-base
	}
	t.summary.move(from, to)
	for i := len(t.heads) - 1; i >= 0; i-- {
		if h := t.heads[i]; from <= h.floor && h.floor < to {
			if h.risen = append(h.risen, slot); len(h.risen) > h.room {
				t.heads = slices.Delete(t.heads, i, i+1)
			}
		}
	}
}

// A scan holds the selected slots of one chunk, and their live values.
type scan struct {
	slots  [chunkSlots]uint32
	values column
}

// read fills the scan with a chunk of a tally. The caller holds Store.mu.
func (sc *scan) read(t *tally, r *rows, first uint32) ([]uint32, []uint64) {
	slots, end := sc.slots[:0], min(first+chunkSlots, r.slots())
	if t.filter == nil {
		for slot := first; slot < end; slot++ {
			slots = append(slots, slot)
		}
	} else {
		for ; first < end; first += 64 {
			for members := t.filter.word(first); members != 0; members &= members - 1 {
				slots = append(slots, first+uint32(bits.TrailingZeros64(members)))
			}
		}
	}
	values := sc.values[:len(slots)]
	t.live(r, slots, values)
	return slots, values
}

// live reads the live values of slots that pass the filter. The caller holds Store.mu.
func (t *tally) live(r *rows, slots []uint32, values []uint64) {
	if t.until == nil {
		r.load(slots, t.counter, values)
	}
	t.inWindow(slots, values)
}

// inWindow turns the counters of some slots into their values in the window.
func (t *tally) inWindow(slots []uint32, values []uint64) {
	values = values[:len(slots)]
	for i := range values {
		values[i] &= item.MaxValue
	}
	if t.until != nil {
		for i, slot := range slots {
			values[i] = t.until.at(slot)
		}
	}
	if t.since != nil {
		t.since.subtract(slots, values)
	}
}

// count makes the summary cover every slot. Updates go on meanwhile: follow
// takes those behind the scan, and the scan meets the others. The caller holds
// t.build, which with the read lock makes it the only one to touch the summary.
func (t *tally) count(p *Snapshot) error {
	s := p.store
	if t.counted == allSlots {
		return nil
	}
	err := p.write(func() {
		if following := &s.tallies.following[t.counter]; t.until == nil && !slices.Contains(*following, t) {
			*following = append(*following, t)
		}
	})
	for sc := new(scan); err == nil && t.counted != allSlots; {
		err = p.read(func() {
			_, values := sc.read(t, s.rows, t.counted)
			t.summary.addChunk(values)
			if t.counted += chunkSlots; t.counted >= s.rows.slots() {
				t.counted = allSlots
			}
		})
	}
	return err
}

// tallies holds the store's tallies, and the parts that they share.
type tallies struct {
	all       map[tallyKey]*tally
	following [item.MaxCounters][]*tally
	// standing has each counter's selection with no prefix and no window. It is read every
	// few seconds, and new prefixes start from it, so it is never dropped to make room.
	standing  [item.MaxCounters]tallyKey
	filters   []*filter
	baselines []*loadedBaseline
}

// hold returns the tally for a key, and keeps it until its table or the snapshot closes.
// The caller holds Store.mu.
func (ts *tallies) hold(p *Snapshot, key tallyKey) *tally {
	t := ts.all[key]
	if t == nil {
		t = &tally{tallyKey: key, filter: ts.filter(key.prefix), since: ts.baseline(key.sinceSeq, key.counter), until: ts.baseline(key.untilSeq, key.counter)}
		if ts.all == nil {
			ts.all = map[tallyKey]*tally{}
		}
		ts.all[key] = t
	}
	t.usedAt = p.takenAt
	p.held = append(p.held, t)
	t.holders++
	return t
}

func (ts *tallies) filter(prefix string) *filter {
	if prefix == "" {
		return nil
	}
	i := slices.IndexFunc(ts.filters, func(f *filter) bool { return f.prefix == prefix })
	if i < 0 {
		i, ts.filters = len(ts.filters), append(ts.filters, &filter{prefix: prefix})
	}
	ts.filters[i].users++
	return ts.filters[i]
}

func (ts *tallies) baseline(seq uint64, counter int) *loadedBaseline {
	if seq == 0 {
		return nil
	}
	i := slices.IndexFunc(ts.baselines, func(b *loadedBaseline) bool { return b.seq == seq && b.counter == counter })
	if i < 0 {
		i, ts.baselines = len(ts.baselines), append(ts.baselines, &loadedBaseline{seq: seq, counter: counter})
	}
	ts.baselines[i].users++
	return ts.baselines[i]
}

// bytes returns the memory in heads, filters and baselines.
func (ts *tallies) bytes() (size int) {
	for _, t := range ts.all {
		for _, h := range t.heads {
			size += 4 * (cap(h.slots) + cap(h.risen))
		}
	}
	for _, f := range ts.filters {
		size += 8 * len(f.bits)
	}
	for _, b := range ts.baselines {
		size += b.bytes()
	}
	return size
}

// evict drops idle tallies, and the least recently used while the rest are over
// a limit. It is called whenever something was built. The caller holds Store.mu.
func (ts *tallies) evict(most, room int, now time.Time) {
	var unheld []*tally
	for _, t := range ts.all {
		if t.holders == 0 && t.tallyKey != ts.standing[t.counter] {
			unheld = append(unheld, t)
		}
	}
	slices.SortFunc(unheld, func(a, b *tally) int { return a.usedAt.Compare(b.usedAt) })
	size := ts.bytes()
	for _, t := range unheld {
		if len(ts.all) > most || size > room || now.Sub(t.usedAt) > tallyIdle {
			ts.drop(t)
			size = ts.bytes()
		}
	}
}

func (ts *tallies) drop(t *tally) {
	delete(ts.all, t.tallyKey)
	ts.following[t.counter] = without(ts.following[t.counter], t)
	if f := t.filter; f != nil {
		if f.users--; f.users == 0 {
			ts.filters = without(ts.filters, f)
			free(&f.bits)
		}
	}
	for _, b := range []*loadedBaseline{t.since, t.until} {
		if b != nil {
			if b.users--; b.users == 0 {
				ts.baselines = without(ts.baselines, b)
				b.free()
			}
		}
	}
}

func without[T comparable](list []T, x T) []T {
	return slices.DeleteFunc(list, func(y T) bool { return y == x })
}
