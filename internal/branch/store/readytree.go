package store

// The ready tree. Reading every key takes several times as long as a scan, so upkeep does that before anybody asks. It puts
// every directory and every path in the nested tree (tree.go), which then serves each depth and prefix, also by path.
// That costs two bytes a slot. If the directories do not fit those, it leaves out the paths or the deepest levels, and
// questions about those read the keys themselves.

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

const (
	// After a failure, upkeep waits for readyRetry before it reads the keys again.
	readyRetry = 10 * time.Minute
	// For extentLife it remembers what did not fit.
	extentLife = 6 * time.Hour
	// everyLevel is deeper than any key.
	everyLevel = math.MaxUint16
	// If not every level fits, at most fewLevels are kept. That bounds the tries, each of which may read all keys.
	fewLevels = 12
)

// errTooWide means that an extent has more directories than upkeep may keep.
var errTooWide = errors.New("the directories are too many to keep ready")

// An extent says what a tree has of every key: its directories down to a level, and perhaps its path.
type extent struct {
	levels int
	paths  bool
}

var fullExtent = extent{everyLevel, true}

// A wholeReach is a reach of all keys, to an extent.
type wholeReach struct {
	extent
	keyReading
}

// readyTree is upkeep's part of the tallies.
type readyTree struct {
	// held is the tree of which upkeep is a user, or nil.
	held *tree
	// next is the extent to read until nextUntil. After that it is the full one.
	next                extent
	nextUntil, notUntil time.Duration
	// changes is how many had been logged when upkeep last looked for a flood.
	changes uint64
}

// cut returns the text of the deepest directory that a key has in the extent. That of a path ends in the question mark.
func (e extent) cut(key []byte) []byte {
	end := bytes.LastIndexByte(key, '/') + 1
	if e.levels < everyLevel {
		for extra := bytes.Count(key, []byte{'/'}) - e.levels; extra > 0; extra-- {
			end = bytes.LastIndexByte(key[:end-1], '/') + 1
		}
	}
	if path := item.PathOf(key); e.paths && len(path) < len(key) {
		end = max(end, len(path)+1)
	}
	return key[:end]
}

// readyReach returns a reach for a selection's Prefix and Depth, if the tree has those groups of all keys. The tree may be nil.
func (tr *tree) readyReach(sel item.Selection) *reach {
	if tr == nil || tr.whole == nil || !tr.whole.ready {
		return nil
	}
	if sel.Depth == eachDirectory {
		return &reach{each: &tr.whole.extent, keyReading: keyReading{ready: true}}
	}
	r := &reach{prefix: sel.Prefix, level: strings.Count(sel.Prefix, "/") + sel.Slashes(), paths: sel.Paths(), keyReading: keyReading{ready: true}}
	if sel.Slashes() == 0 {
		r.level = everyLevel
	}
	if r.paths && !tr.whole.paths || !r.paths && r.level > tr.whole.levels {
		return nil
	}
	return r
}

// treeWithPaths returns the nested tree if it has the path of every key, or else nil.
func (ts *tallies) treeWithPaths() *tree {
	if tr := ts.servingTree(treeKind{}); tr.readyReach(item.Selection{Depth: item.ByPath}) != nil {
		return tr
	}
	return nil
}

// holdReady makes upkeep a user of one tree, or with nil of none.
func (ts *tallies) holdReady(tr *tree) {
	if tr != nil {
		tr.users, tr.admitted = tr.users+1, 0
	}
	was := ts.ready.held
	ts.ready.held = tr
	if was != nil {
		ts.dropSums(tr)
		ts.releaseTree(was)
	}
}

// leavesReadyRoom reports whether upkeep may hold a tree. It gives way to questions that need large ones.
func (ts *tallies) leavesReadyRoom(limits *limits) bool {
	return !slices.ContainsFunc(ts.trees, func(tr *tree) bool {
		return tr.overgrown() || !tr.flat() && len(tr.ids) > limits.readyDirectories
	})
}

// reviewReady lets go of the ready tree if others need the room. So it does once a load has brought
// so many keys that placing each has cost as much as making the tree again.
func (ts *tallies) reviewReady() {
	if tr := ts.ready.held; tr != nil && (!ts.leavesReadyRoom(tr.limits) || tr.admitted > max(loadingKeys, int(tr.lastSlot)/4)) {
		ts.holdReady(nil)
	}
}

// warmTree makes the ready tree, unless there is one.
func (s *Store) warmTree() {
	for errors.Is(s.makeReadyTree(), errTooWide) {
	}
	s.warmSums()
}

func (s *Store) makeReadyTree() error {
	p, ts := s.Pin(), &s.tallies
	defer p.Close()
	var tr *tree
	var whole *wholeReach
	err := p.write(func() {
		now, next := s.uptime(), ts.ready.next
		if now >= ts.ready.nextUntil {
			next = fullExtent
		}
		switch serving := ts.servingTree(treeKind{}); {
		case !ts.leavesReadyRoom(&s.opts.limits):
			ts.holdReady(nil)
		case serving != nil && serving.whole != nil:
			ts.holdReady(serving)
		case now >= ts.ready.notUntil && next != extent{}:
			tr, whole = ts.treeOf(treeKind{}, &s.opts, now), &wholeReach{extent: next}
			tr.whole = whole
			tr.users++
		}
	})
	if tr == nil {
		return err
	}
	reader := &wholeDeepening{deepening: deepening{tree: tr}, wholeReach: whole}
	err = p.readKeysOnce("", keyReaders{reader}, func() error { return nil })
	_ = s.whileOpen(func() {
		switch {
		case whole.ready:
			ts.holdReady(tr)
		case errors.Is(err, errTooWide):
			// No table relies on what was read. If some hold the tree, it is now overgrown, and so soon makes way.
			tr.whole, tr.spoilt = nil, true
			ts.ready.next, ts.ready.nextUntil = tr.narrower(whole.extent), s.uptime()+extentLife
		default:
			tr.whole, ts.ready.notUntil = nil, s.uptime()+readyRetry
		}
		ts.releaseTree(tr)
	})
	return err
}

// narrower returns the extent to try after one that has filled the tree.
func (tr *tree) narrower(e extent) extent {
	var byLevel []int
	paths := 0
	for i := range tr.directories {
		d := &tr.directories[i]
		if d.isPath || int(d.level) > e.levels { // a path brings all the directories above it
			paths++
			continue
		}
		if int(d.level) == len(byLevel) { // each comes after its parent
			byLevel = append(byLevel, 0)
		}
		byLevel[d.level]++
	}
	if e.paths && (e.levels == 0 || 8*paths > len(tr.directories)) {
		return extent{levels: everyLevel}
	}
	// The tree may have had only a few of the keys, so the levels that are left must fit with room to spare.
	e.levels = min(e.levels-1, len(byLevel)-2, fewLevels)
	for level, sum := 0, 0; level <= e.levels; level++ {
		sum += byLevel[level]
		if 2*sum > len(tr.directories) {
			e.levels = level - 1
		}
	}
	e.levels = max(e.levels, 0)
	return e
}

// A wholeDeepening is the keyReader of a wholeReach.
type wholeDeepening struct {
	deepening
	*wholeReach
}

func (d *wholeDeepening) progress() *keyReading { return &d.wholeReach.keyReading }

func (d *wholeDeepening) decidedBy([]byte) bool { return false }

func (d *wholeDeepening) look(slots []uint32, keys *item.Keys, which uint64) {
	having := keys.Adding('/')
	if d.extent.paths {
		having |= keys.Adding('?')
	}
	for which != 0 {
		i := bits.TrailingZeros64(which)
		text := d.cut(keys.Key(i))
		if n := len(d.groups); n == 0 || !bytes.Equal(text, d.groups[n-1].text) {
			d.addGroup(text)
		}
		// The keys that share the text, and add no slash or question mark to it, are in the same directory.
		end := min(bits.Len64(keys.Sharing(i, len(text))&which), i+1+bits.TrailingZeros64(having>>i>>1))
		d.slots = append(d.slots, slots[i:end]...)
		which &^= 1<<end - 1
	}
}

func (d *wholeDeepening) learn(r *rows.Rows, home uint8) error {
	// An eighth is left for new keys, or the tree would soon be made again.
	hasRoom := func() bool { return len(d.ids) <= d.limits.readyDirectories-d.limits.readyDirectories/8 && !d.full() }
	d.eachGroup(r, func(group *foundGroup, slots []uint32) {
		var number uint32
		for _, slot := range slots {
			if !r.IsAt(slot, home) {
				continue
			}
			if number == 0 && hasRoom() {
				number = d.number(group.id, group.text, slot)
			}
			d.deepen(slot, number)
		}
	})
	if !hasRoom() {
		return errTooWide
	}
	return nil
}

// withoutNeedlessPaths takes ByPath from a selection if no key has a query.
func (p *Snapshot) withoutNeedlessPaths(sel item.Selection) item.Selection {
	if sel.Paths() && sel.Filter.Half == 0 {
		_ = p.read(func() { // the read meets any failure
			if tr := p.store.tallies.treeWithPaths(); tr != nil && !tr.hasPaths && p.store.editions.now.Load().Moved.Number == 0 {
				sel.Depth &^= item.ByPath
			}
		})
	}
	return sel
}

// siftHalf makes the table's sieve from the ready tree, if that keeps one half of the keys under a prefix and has no texts.
func (t *Table) siftHalf() error {
	p, sv, ts := t.snapshot, t.tally.sieve, &t.snapshot.store.tallies
	if sv == nil || sv.filter != (item.Filter{Half: sv.filter.Half}) {
		return nil
	}
	var tr *tree
	err := p.write(func() {
		if found := ts.treeWithPaths(); found != nil && !sv.ready {
			tr = found
			tr.users++
		}
	})
	if tr == nil {
		return err
	}
	defer func() { _ = p.store.whileOpen(func() { ts.releaseTree(tr) }) }()
	under, err := p.hotTableOf(tallyKey{spanKey: t.tally.spanKey, keys: sieveKey{prefix: sv.prefix}}, nil)
	if err != nil {
		return err
	}
	defer under.Close()
	if !under.ready() { // perhaps for want of a code, which the keys need not have
		return nil
	}
	// The sieve hears of new keys once it covers a slot. A full tree has missed some, and the keys are then read after all.
	missed, others := false, allocate[uint32](max(cap(tr.directories), lowNumbers))[:0] // 1 for each directory of the other half
	defer free(&others)
	err = p.store.eachChunkLocked(p.write, func(first, end int) {
		sv.cover(p.store.rows.Slots())
		set := rows.AllSlots
		words := set[:blocksFor(end-first, 64)]
		under.tally.filter.keep(uint32(first), words)
		for len(others) < len(tr.directories) {
			others = append(others, 0)
			if tr.directories[len(others)-1].queried != (sv.filter.Half == item.Queried) {
				others[len(others)-1] = 1
			}
		}
		tr.keepZeros(uint32(first), words, others)
		missed = missed || tr.full()
		if !missed {
			copy(sv.kept[first/64:], words)
		}
	})
	if err != nil || missed {
		return err
	}
	return p.write(func() { sv.ready = true })
}
