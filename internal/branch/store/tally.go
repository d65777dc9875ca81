package store

// A tally is what the store remembers about a selection, so that asking again needs no scan: the histogram
// and the sum of its values, and lists of the largest (head.go). It describes one position in its
// counter's log of changes. A scan makes it at a snapshot's position, and the log takes it on to a
// later snapshot's. If the log no longer reaches back far enough, it is scanned again.
//
// So updates do no work for any selection, and losing a tally costs time and never an answer.

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/core/item"
)

// A tallyKey is a selection with its times turned into baselines.
type tallyKey struct {
	spanKey
	keys  sieveKey
	depth int
	tree  *tree // if it has a depth
}

type tally struct {
	tallyKey
	span *span
	// It has a filter if it has only a prefix, a sieve if it has texts, and neither if it has every key.
	filter *filter
	sieve  *sieve
	reach  *reach // if it has a tree
	// Guarded by Store.mu.
	holders int // open tables
	usedAt  time.Duration

	// mayMove is the open window that was last asked for. Upkeep has made ready the one that follows it at the time movedFor.
	mayMove   atomic.Pointer[item.Selection]
	movedFor  atomic.Int64
	headBytes atomic.Int64
	// wasScanned is as of the last unlock.
	wasScanned atomic.Bool

	mu       sync.Mutex // guards the rest
	position uint64
	summary  summary
	// shared means that some table has the summary's groups, so that they must be copied before they change.
	shared bool
	// heads is empty until there has been a scan. The first is the deep one.
	heads []*tallyHead
	// listed is how many items the last read of the largest needed.
	listed int
}

// A summary describes the slots that are items by themselves, and has the sums of any groups.
type summary struct {
	groups groupSums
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

// add takes in the items of another summary, which has no groups.
func (s *summary) add(other *summary) {
	for level, n := range &other.levels {
		s.levels[level] += n
	}
	s.addToSum(other.sumLo)
	s.sumHi += other.sumHi
}

func (s *summary) addToSum(v uint64) {
	var carry uint64
	s.sumLo, carry = bits.Add64(s.sumLo, v, 0)
	s.sumHi += carry
}

// unlock notes what the tally now takes, and lets go of t.mu.
func (t *tally) unlock() {
	size := 8 * cap(t.summary.groups)
	for _, h := range t.heads {
		size += 4 * (cap(h.slots) + cap(h.risen))
	}
	t.headBytes.Store(int64(size))
	t.wasScanned.Store(t.scanned())
	t.mu.Unlock()
}

// readKeys reads the keys that the tally's sieve and reach still need. A reach that is not ready always has the
// tally's own prefix, so one pass serves both.
func (t *tally) readKeys(p *Snapshot, failure func() error) error {
	var readers keyReaders
	if t.sieve != nil {
		readers = append(readers, &sifting{sieve: t.sieve})
	}
	if t.tree != nil {
		readers = append(readers, &deepening{tree: t.tree, reach: t.reach})
	}
	return p.readKeysOnce(t.keys.prefix, readers, failure)
}

// isItem reports whether a slot is selected and in no group. The caller holds Store.mu.
func (t *tally) isItem(slot uint32) bool {
	return t.filter.has(slot) && t.sieve.has(slot) && t.groupOf(slot) == 0
}

// groupOf returns the number of a selected slot's group, or 0 if it is an item by itself. The caller holds Store.mu.
func (t *tally) groupOf(slot uint32) uint32 {
	if t.tree == nil {
		return 0
	}
	return t.tree.groupOf(slot, t.reach)
}

func (t *tally) scanned() bool { return len(t.heads) > 0 }

// positionOf returns a snapshot's position. A window that has ended is the same at all of them.
func (t *tally) positionOf(p *Snapshot) uint64 {
	if t.ended() {
		return 0
	}
	return p.changed[t.counter]
}

// summaryAt returns the summary of a snapshot. If the tally has gone beyond that, it takes the later changes out of a copy.
func (t *tally) summaryAt(p *Snapshot) (sum summary, err error) {
	t.mu.Lock()
	defer t.unlock()
	if err := t.advance(p); err != nil {
		return summary{}, err
	}
	position := t.positionOf(p)
	later, err := t.span.changes(p, position, t.position)
	if err == nil && later.first > position {
		later, err = new(spanChanges), t.scan(p)
	} else if err == nil {
		err = cmp.Or(later.choose(p, t, position), later.lookUp(p, t.span))
	}
	if err != nil {
		return summary{}, err
	}
	if t.summary.groups.overflow() {
		return summary{}, ErrGroupOverflow
	}
	sum = t.summary
	shares := len(later.pages) == 0
	if !shares {
		sum.groups = slices.Clone(sum.groups)
	}
	err = later.each(p, t, func(slot uint32, from, to uint64) {
		if group := t.groupOf(slot); group > 0 {
			sum.groups[group-1] -= to - from
		} else {
			sum.move(to, from)
		}
	})
	if err != nil {
		return summary{}, err
	}
	sum.levels[0], t.shared = 0, t.shared || shares
	return sum, nil
}

// advance takes the tally to a snapshot's position, unless it is there or beyond. The caller holds t.mu.
func (t *tally) advance(p *Snapshot) error {
	err := t.catchUp(p)
	if err == nil && !t.scanned() {
		t.takeRemainder(p)
	}
	if err == nil && !t.scanned() {
		err = cmp.Or(t.begin(p), t.catchUp(p))
	}
	if err == nil && !t.scanned() { // the log has just dropped the changes since a shared scan
		err = t.scan(p)
	}
	return err
}

// catchUp applies the logged changes up to a snapshot. Unlike advance it never scans: if the log lacks some
// changes, it marks the tally as unscanned. It also updates the other idle tallies of the same window, since they
// need the same pass over its baseline.
func (t *tally) catchUp(p *Snapshot) error {
	position := t.positionOf(p)
	if !t.scanned() || t.position >= position {
		return nil
	}
	behind, oldest := []*tally{t}, t.position
	if t.readsBaselines() {
		var others []*tally
		_ = p.read(func() { others = without(slices.Clone(t.span.tallies), t) }) // the next read meets any failure
		for _, other := range others {
			if !other.mu.TryLock() {
				continue
			}
			if other.scanned() && other.position < position {
				defer other.unlock()
				behind, oldest = append(behind, other), min(oldest, other.position)
			} else {
				other.unlock()
			}
		}
	}
	changes, err := t.span.changes(p, oldest, position)
	if err != nil {
		return err
	}
	for _, t := range behind {
		if t.position < changes.first {
			t.heads = nil
		} else if err := changes.choose(p, t, t.position); err != nil {
			return err
		}
	}
	if err := changes.lookUp(p, t.span); err != nil {
		return err
	}
	for _, t := range behind {
		if !t.scanned() {
			continue
		}
		if t.shared && len(changes.pages) > 0 {
			t.summary.groups, t.shared = slices.Clone(t.summary.groups), false
		}
		if err := changes.each(p, t, t.rise); err != nil {
			t.heads = nil
			return err
		}
		t.position = position
		if err := t.trimHeads(p); err != nil {
			return err
		}
	}
	return nil
}

// rise notes that a slot's value has risen. The caller holds Store.mu.
func (t *tally) rise(slot uint32, from, to uint64) {
	if group := t.groupOf(slot); group > 0 {
		t.summary.groups.cover(group)
		t.summary.groups.add(group, to-from)
		return
	}
	t.summary.move(from, to)
	for _, h := range t.heads {
		if from <= h.floor && h.floor < to {
			h.risen = append(h.risen, slot)
		}
	}
}

// tallyIdle is how long a tally is kept after its last question.
const tallyIdle = 2 * time.Hour

// uptime is the clock by which tallies and their parts age. Nobody can set it.
func (s *Store) uptime() time.Duration { return s.opts.Uptime().Elapsed }

// tallies holds the store's tallies, and the parts that they share. It is guarded by Store.mu.
type tallies struct {
	all      map[*tally]struct{}
	spans    map[spanKey]*span
	sieves   map[sieveKey]*sieve
	trees    []*tree // of each kind, at most one is not full
	ready    readyTree
	prefixes prefixes
	sharing  sharing
	expected int // the sum of the sieves'
}

// hold returns the tally for a key, and keeps it until its table or the snapshot closes.
func (ts *tallies) hold(p *Snapshot, key tallyKey, needsFlatTree bool) *tally {
	now := p.store.uptime()
	if key.depth > 0 {
		key.tree = ts.treeOf(ts.kindFor(item.Selection{Prefix: key.keys.prefix, Depth: key.depth}, needsFlatTree), &p.store.opts, now)
	}
	t := ts.find(key)
	if t == nil {
		t = ts.add(key)
		defer ts.evict(&p.store.opts.limits, now)
	}
	t.usedAt, t.span.usedAt = now, now
	if t.filter != nil {
		t.filter.usedAt = now
	}
	p.held = append(p.held, t)
	t.holders++
	return t
}

// find returns the tally for a key, or nil.
func (ts *tallies) find(key tallyKey) *tally {
	if sp := ts.spans[key.spanKey]; sp != nil {
		for _, t := range sp.tallies {
			if t.depth == key.depth && t.tree == key.tree && t.keys == key.keys {
				return t
			}
		}
	}
	return nil
}

func (ts *tallies) add(key tallyKey) *tally {
	if ts.spans[key.spanKey] == nil {
		ts.spans[key.spanKey] = &span{spanKey: key.spanKey}
	}
	t := &tally{tallyKey: key, span: ts.spans[key.spanKey]}
	switch keys := key.keys; {
	case keys.filter != item.Filter{}:
		t.sieve = ts.useSieve(keys)
	case keys.prefix != "":
		t.filter = ts.prefixes.use(keys.prefix)
	}
	if t.tree != nil {
		t.reach = t.tree.reachFor(key.keys.prefix, key.depth)
		t.tree.users++
	}
	ts.all[t], t.span.tallies = struct{}{}, append(t.span.tallies, t)
	return t
}

// count reports whether some tally is of a counter.
func (ts *tallies) count(counter int) bool {
	for key := range ts.spans {
		if key.counter == counter {
			return true
		}
	}
	return false
}

func (ts *tallies) drop(t *tally) {
	delete(ts.all, t)
	if t.filter != nil {
		t.filter.release()
	}
	if t.sieve != nil {
		ts.releaseSieve(t.sieve)
	}
	if t.tree != nil {
		ts.releaseTree(t.tree)
	}
	t.span.tallies = without(t.span.tallies, t)
	if len(t.span.tallies) == 0 {
		delete(ts.spans, t.spanKey)
	}
}

// bytes returns the memory that a tally takes, with its part of what it shares. The caller holds Store.mu.
func (t *tally) bytes() int {
	size := int(t.headBytes.Load()) + t.span.bytes()/len(t.span.tallies)
	if t.sieve != nil {
		size += t.sieve.bytes() / t.sieve.users
	}
	return size
}

// passing reports whether the tally uses an overgrown tree, and so will soon be dropped. Such tallies have their
// own memory limit, so that they evict no others.
func (t *tally) passing() bool { return t.tree != nil && t.tree.overgrown() }

func (ts *tallies) bytes() int { return ts.bytesOf(false) + ts.bytesOf(true) }

// bytesOf returns the memory of the tallies that are passing, or of the others.
func (ts *tallies) bytesOf(passing bool) (size int) {
	for t := range ts.all {
		if t.passing() == passing {
			size += t.bytes()
		}
	}
	return size
}

// tallyBytes is about what the smallest tally takes.
const tallyBytes = 2 << 10

// evict drops the tallies that are idle or whose trees have expired. Then, while memory is over its limit, it
// drops the one with the highest product of size and idle time. Dropping the least recently used instead would
// lose every tally when a dashboard's cycle of questions is slightly too large.
func (ts *tallies) evict(limits *limits, now time.Duration) {
	defer ts.evictTrees(limits.treeBytes)
	ts.sharing.evict(now)
	unheld := map[bool][]*tally{} // by whether they are passing
	for t := range ts.all {
		switch {
		case t.holders > 0:
		case now-t.usedAt > tallyIdle || ts.outlived(t, now):
			ts.drop(t)
		default:
			unheld[t.passing()] = append(unheld[t.passing()], t)
		}
	}
	waste := func(t *tally) float64 { return float64(tallyBytes+t.bytes()) * (1 + (now - t.usedAt).Seconds()) }
	shrink := func(passing bool, mostBytes int) {
		for len(unheld[passing]) > 0 && (len(ts.all) > limits.tallies || ts.bytesOf(passing) > mostBytes) {
			worst := slices.MaxFunc(unheld[passing], func(a, b *tally) int { return cmp.Compare(waste(a), waste(b)) })
			unheld[passing] = without(unheld[passing], worst)
			ts.drop(worst)
		}
	}
	shrink(true, 4*8*limits.groups) // the sums of four counters of the largest tree
	shrink(false, limits.cacheBytes)
}

// dropBefore drops the tallies whose windows start before the horizon of every open snapshot. Nobody can ask for those
// again, and in them the next key of a forgotten slot would have the last one's count too.
func (ts *tallies) dropBefore(horizon uint64) {
	for t := range ts.all {
		if t.sinceSeq < horizon && t.holders == 0 {
			ts.drop(t)
		}
	}
}

// dropOldestFilter drops the tallies of the filter with a code that has been unused for
// longest, and returns it. It returns nil if open tables hold them all.
func (ts *tallies) dropOldestFilter() (oldest *filter) {
	var held [256]bool
	for t := range ts.all {
		if t.filter != nil && t.holders > 0 {
			held[t.filter.code] = true
		}
	}
	for _, f := range ts.prefixes.coded {
		if !held[f.code] && (oldest == nil || f.usedAt < oldest.usedAt) {
			oldest = f
		}
	}
	for t := range ts.all {
		if oldest != nil && t.filter == oldest {
			ts.drop(t)
		}
	}
	return oldest
}

func without[T comparable](list []T, x T) []T {
	return slices.DeleteFunc(list, func(y T) bool { return y == x })
}
