package store

// Selections with a depth. A key's group is one of its directories: its text up to and including some slash.
// A directory's level is how many slashes it has, so a selection's groups are all of one level.
//
// One tree serves all such selections. It has the directories that have been asked about and those above
// them, and for each slot the deepest of them that its key is in. A slot's group is that directory or one above it.
// The first question about a level under a prefix reads the keys with that prefix, and so makes the tree deeper there.
// Nothing is ever taken out of a tree. Once it is overgrown it is dropped, and the next question starts another.
//
// The path of a key with a query (paths.go) counts as one more of its directories. It ends at the question mark, and has
// its parent's level. Upkeep makes the tree whole beforehand, as far as that fits (readytree.go). Where it lacks paths, each
// level of those has a flat tree of its own. So has a level whose groups fit a tree only without the directories above them.

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/sys/offheap"
)

const (
	// mostReaches bounds the work that a tree has with each new key.
	mostReaches = 256
	// lowNumbers is how many directories need only two bytes a slot.
	lowNumbers = 1 << 16
	// overgrownFor leaves time for the later rounds of the question that made a tree overgrown.
	overgrownFor = 30 * time.Second
	// pathsFor is how long the tree of whole paths outlasts its last question, if it is overgrown. There is only one.
	pathsFor = time.Hour
)

// errTreeFull means that other selections have left a tree no room for this one.
var errTreeFull = errors.New("the tree of directories is full")

// errTooNested means that a selection has filled a tree with the directories above its groups.
var errTooNested = errors.New("the groups need a flat tree")

// A tree is guarded by Store.mu. Its arrays are outside the heap.
type tree struct {
	kind    treeKind
	secret  item.Secret
	limits  *limits
	users   int // tallies, and those who are reading it for some other end
	reaches []*reach
	whole   *wholeReach // or nil
	// spoilt is set if upkeep has filled it to no end, and hasPaths if some directory is a path.
	spoilt, hasPaths bool
	// admitted counts the keys that have been bound since upkeep last found no load under way.
	admitted int
	// unasked counts the directories that new keys have brought for the whole reach. A key can bring a thousand.
	unasked int
	// keptUntil is when the tree is dropped if it is overgrown.
	usedAt, keptUntil time.Duration

	// These are by a directory's number, and are only ever appended to. Number 0 is the empty text, at level 0.
	ids         []item.ID
	directories []directory
	// index is a table like rows.index, with numbers in place of slots. It is at most half full.
	index []uint32

	// low and high have the two parts of each slot's directory. High costs nothing until a number needs it.
	low  []uint16
	high []uint8
	// lastSlot is the highest that they have been written for.
	lastSlot uint32

	// Directories are mostly added in order, and so have the parent of the one before.
	lastParent     uint32
	lastParentText []byte

	prefetched uint64
}

type directory struct {
	parent uint32
	// member is a slot that was in it. Readers replace one that no longer is, atomically.
	member uint32
	level  uint16
	// In the nested tree, queried is set for a path and for the directories in its query.
	isPath, queried bool
}

// A reach says that the tree goes down to a level under a prefix: for new keys at once, and for all once it is ready.
type reach struct {
	prefix  string
	level   int
	paths   bool          // of the nested tree are its groups, where they are above its level
	matcher *item.Matcher // nil if the tree's whole reach does its work
	keyReading
	// each is set if all the directories of an extent are groups (readysums.go).
	each *extent
	// added is how many directories the reading of its keys has added, and addedGroups how many of those are at its level.
	added, addedGroups int
}

// isGroup reports whether a directory is one of the reach's groups. A key's is the deepest of them.
func (r *reach) isGroup(d *directory) bool {
	if r.each != nil {
		return d.isPath && r.each.paths || !d.isPath && int(d.level) <= r.each.levels
	}
	if r.paths && d.queried {
		return d.isPath && int(d.level) < r.level
	}
	return !d.isPath && int(d.level) == r.level
}

// A treeKind says what a tree holds. The zero treeKind is the tree of nested directories, and all others are flat.
type treeKind struct {
	// level is where a flat tree cuts its keys, or 0 if only at their queries.
	level int
	paths bool
}

var wholePaths = treeKind{paths: true}

func (tr *tree) flat() bool { return tr.kind != treeKind{} }

// kindFor returns the kind of tree that serves a selection. Directories get a flat one if they need it, or have needed it.
func (ts *tallies) kindFor(sel item.Selection, needsFlat bool) treeKind {
	if ts.servingTree(treeKind{}).readyReach(sel) != nil {
		return treeKind{}
	}
	if sel.Slashes() == 0 {
		return wholePaths
	}
	flat := treeKind{strings.Count(sel.Prefix, "/") + sel.Slashes(), sel.Paths()}
	serves := func(tr *tree) bool {
		return tr.kind == flat && slices.ContainsFunc(tr.reaches, func(r *reach) bool { return r.prefix == sel.Prefix })
	}
	if flat.paths || needsFlat || slices.ContainsFunc(ts.trees, serves) {
		return flat
	}
	return treeKind{}
}

// servingTree returns the tree of a kind that serves new tables, or nil.
func (ts *tallies) servingTree(kind treeKind) *tree {
	if i := slices.IndexFunc(ts.trees, func(tr *tree) bool { return tr.kind == kind && !tr.full() }); i >= 0 {
		return ts.trees[i]
	}
	return nil
}

// treeOf is servingTree, but makes one if need be, and notes its use.
func (ts *tallies) treeOf(kind treeKind, opts *Options, now time.Duration) *tree {
	tr := ts.servingTree(kind)
	if tr == nil {
		tr = newTree(opts, kind)
		ts.trees = append(ts.trees, tr)
	}
	tr.usedAt = now
	if kind == wholePaths && len(tr.reaches) <= mostReaches {
		tr.keptUntil = now + pathsFor
	} else if !tr.overgrown() {
		tr.keptUntil = now + overgrownFor
	} else {
		tr.keptUntil = min(tr.keptUntil, now+overgrownFor)
	}
	return tr
}

func newTree(opts *Options, kind treeKind) *tree {
	most := opts.limits.groups + 2*item.MaxKeyBytes // the key that fills a tree may bring a directory with each byte
	tr := &tree{
		kind: kind, secret: opts.Secret, limits: &opts.limits, ids: allocate[item.ID](most)[:1], directories: allocate[directory](most)[:1],
		index: allocate[uint32](4), low: allocate[uint16](rows.MaxSlots + 1), high: allocate[uint8](rows.MaxSlots + 1),
	}
	offheap.UseHugePages(tr.ids)
	offheap.UseHugePages(tr.directories)
	return tr
}

// releaseTree frees a tree when its last user has gone.
func (ts *tallies) releaseTree(tr *tree) {
	tr.users--
	if tr.users == 0 {
		ts.trees = without(ts.trees, tr)
		tr.free()
	}
}

func (tr *tree) free() {
	free(&tr.ids)
	free(&tr.directories)
	free(&tr.index)
	free(&tr.low)
	free(&tr.high)
}

// bytes returns the memory that the tree has touched.
func (tr *tree) bytes() int {
	perSlot := 2
	if len(tr.ids) > lowNumbers {
		perSlot++
	}
	return len(tr.ids)*(sizeOf[item.ID]()+sizeOf[directory]()) + 4*len(tr.index) + perSlot*int(tr.lastSlot)
}

// evictTrees drops the trees that have been unused for longest, while all together are over their limit. It spares
// those that tables hold, and the one that was used last, whose question may have more rounds to come.
func (ts *tallies) evictTrees(mostBytes int) {
	ts.reviewReady()
	size := 0
	for _, tr := range ts.trees {
		size += tr.bytes()
	}
	if size <= mostBytes {
		return
	}
	users := map[*tree][]*tally{}
	for t := range ts.all {
		users[t.tree] = append(users[t.tree], t)
	}
	byAge := slices.SortedStableFunc(slices.Values(ts.trees), func(a, b *tree) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, tr := range byAge[:len(byAge)-1] {
		if size <= mostBytes || tr == ts.ready.held || slices.ContainsFunc(users[tr], func(t *tally) bool { return t.holders > 0 }) {
			continue
		}
		size -= tr.bytes()
		for _, t := range users[tr] {
			ts.drop(t)
		}
	}
}

func (tr *tree) overgrown() bool {
	return len(tr.ids) > tr.limits.keptDirectories || len(tr.reaches) > mostReaches || tr.spoilt
}

// full reports whether the tree serves no new question.
func (tr *tree) full() bool {
	return len(tr.ids) > tr.limits.groups || tr.unasked > tr.limits.readyDirectories
}

// expired reports whether to drop the tree's tallies.
func (tr *tree) expired(now time.Duration) bool {
	return tr.full() || tr.overgrown() && now > tr.keptUntil
}

// findReach returns a reach that serves a selection or else nil, and its level.
func (tr *tree) findReach(prefix string, depth int) (_ *reach, level int) {
	if r := tr.readyReach(item.Selection{Prefix: prefix, Depth: depth}); r != nil {
		return r, r.level
	}
	level = strings.Count(prefix, "/") + depth
	if tr.flat() {
		level = 1
	}
	for _, r := range tr.reaches {
		if r.level == level && (r.prefix == prefix || r.ready && strings.HasPrefix(prefix, r.prefix)) {
			return r, level
		}
	}
	return nil, level
}

// isReady reports whether the tree already has every group of a selection.
func (tr *tree) isReady(prefix string, depth int) bool {
	r, _ := tr.findReach(prefix, depth)
	return r != nil && r.ready
}

// reachFor returns a reach that serves a selection.
func (tr *tree) reachFor(prefix string, depth int) *reach {
	r, level := tr.findReach(prefix, depth)
	if r == nil {
		r = &reach{prefix: prefix, level: level, matcher: item.Selection{Prefix: prefix, Depth: depth}.Matcher()}
		tr.reaches = append(tr.reaches, r)
	}
	return r
}

func (tr *tree) directoryOf(slot uint32) uint32 {
	if len(tr.ids) <= lowNumbers { // even a page of zeros takes a miss to find
		return uint32(tr.low[slot])
	}
	return uint32(tr.low[slot]) | uint32(tr.high[slot])<<16
}

// prefetchKept reads the directories of some of a page's slots, in a loop that waits for many cache lines at once. The tree may be nil.
func (tr *tree) prefetchKept(page *changePage, kept uint64) {
	var sum uint16
	for ; tr != nil && tr.low != nil && kept != 0; kept &= kept - 1 {
		sum += tr.low[page.slots[bits.TrailingZeros64(kept)]]
	}
	runtime.KeepAlive(sum)
}

func (tr *tree) put(slot, number uint32) {
	tr.low[slot], tr.lastSlot = uint16(number), max(tr.lastSlot, slot)
	if high := uint8(number >> 16); len(tr.ids) > lowNumbers && tr.high[slot] != high {
		tr.high[slot] = high
	}
}

// deepen puts a slot in one of its key's directories, unless it is in a deeper one. Those have higher numbers.
func (tr *tree) deepen(slot, number uint32) { tr.put(slot, max(number, tr.directoryOf(slot))) }

// groupOf returns the number of a slot's group in a reach, or 0 if it has none.
func (tr *tree) groupOf(slot uint32, r *reach) uint32 {
	if tr.low == nil { // upkeep is still at work on a tally that has been dropped
		return 0
	}
	number := tr.directoryOf(slot)
	for number > 0 && !r.isGroup(&tr.directories[number]) {
		number = tr.directories[number].parent
	}
	return number
}

// find returns the number of the directory or else the path with an id, or 0. A path may have the text of its parent.
func (tr *tree) find(id item.ID, isPath bool) uint32 {
	n, tag := len(tr.index), rows.CellTag(id.Hi)
	for i := rows.FirstCell(id.Hi, n); tr.index[i] != 0; i = rows.NextCell(i, n) {
		if cell := tr.index[i]; cell&^rows.SlotMask == tag && tr.ids[cell&rows.SlotMask-1] == id && (tr.flat() || tr.directories[cell&rows.SlotMask-1].isPath == isPath) {
			return cell&rows.SlotMask - 1
		}
	}
	return 0
}

// eachUnder calls f with the number of each directory that has a fingerprint.
func (tr *tree) eachUnder(fp item.Fingerprint, bits int, f func(number uint32)) {
	n, start := len(tr.index), uint64(fp)<<(64-bits)
	i := rows.FirstCell(start, n)
	more := rows.FirstCell(start|^uint64(0)>>bits, n) - i
	for seen := 0; seen < n && (seen <= more || tr.index[i] != 0); seen, i = seen+1, rows.NextCell(i, n) {
		if cell := tr.index[i]; cell != 0 && tr.ids[cell&rows.SlotMask-1].Fingerprint(bits) == fp {
			f(cell&rows.SlotMask - 1)
		}
	}
}

// isPath reports whether a directory's text is that of a path in the nested tree.
func (tr *tree) isPath(text []byte) bool {
	return !tr.flat() && len(text) > 0 && text[len(text)-1] == '?'
}

// idOf returns the id of a directory's text.
func (tr *tree) idOf(text []byte) item.ID {
	if tr.isPath(text) {
		text = text[:len(text)-1]
	}
	return tr.secret.ID(text)
}

// number returns the number of a directory that a slot is in, and adds it and those above it if need be.
func (tr *tree) number(id item.ID, text []byte, slot uint32) uint32 {
	isPath := tr.isPath(text)
	number := tr.find(id, isPath)
	if number > 0 || len(text) == 0 {
		return number
	}
	if !tr.flat() {
		if above := fullExtent.cut(text[:len(text)-1]); !bytes.Equal(above, tr.lastParentText) {
			tr.lastParent = tr.number(tr.idOf(above), above, slot)
			tr.lastParentText = append(tr.lastParentText[:0], above...)
		}
	}
	parent := tr.lastParent
	if 2*len(tr.ids) >= len(tr.index) {
		free(&tr.index)
		tr.index = allocate[uint32](4 * len(tr.ids))
		offheap.UseHugePages(tr.index)
		for i, id := range tr.ids[1:] {
			rows.InsertCell(tr.index, id, uint32(1+i))
		}
	}
	number = uint32(len(tr.ids))
	rows.InsertCell(tr.index, id, number)
	tr.ids = append(tr.ids, id)
	above := &tr.directories[parent]
	d := directory{parent, slot, above.level + 1, isPath, isPath || above.queried}
	if isPath {
		d.level, tr.hasPaths = above.level, true
	}
	tr.directories = append(tr.directories, d)
	return number
}

// isAbove reports whether a slot has yet to be put in a directory of some level. A full tree is left as it is. Only
// snapshots from before it was full can have tables in it, and to those the keys that it then misses are 0.
func (tr *tree) isAbove(slot uint32, level int) bool {
	return int(tr.directories[tr.directoryOf(slot)].level) < level && !tr.full()
}

// admit notes that a slot has been bound to a key.
func (tr *tree) admit(slot uint32, key []byte) {
	tr.put(slot, 0)
	tr.admitted++
	if tr.whole != nil && !tr.full() {
		text, had := tr.whole.cut(key), len(tr.ids)
		tr.put(slot, tr.number(tr.idOf(text), text, slot))
		tr.unasked += len(tr.ids) - had
	}
	for _, r := range tr.reaches {
		if !hasPrefix(key, r.prefix) {
			continue
		}
		if text := r.matcher.Group(key); text != nil && tr.isAbove(slot, r.level) {
			tr.put(slot, tr.number(tr.secret.ID(text), text, slot))
		}
	}
}

// memberOf returns a slot whose key is in a directory. There is one while the directory has a value at an open snapshot.
// The caller holds Store.mu, if only for reading.
func (tr *tree) memberOf(r *rows.Rows, number uint32) (slot uint32, found bool) {
	d := &tr.directories[number]
	isMember := func(slot uint32) bool {
		above := tr.directoryOf(slot)
		for above > number {
			above = tr.directories[above].parent
		}
		return above == number && r.Home[slot] != 0
	}
	if !isMember(atomic.LoadUint32(&d.member)) {
		tr.findMembers(r)
	}
	slot = atomic.LoadUint32(&d.member)
	return slot, isMember(slot)
}

// findMembers gives a member to every directory that has one, since keys are forgotten many at a time.
func (tr *tree) findMembers(r *rows.Rows) {
	found := make([]bool, len(tr.directories))
	for slot, home := range r.Home {
		for n := tr.directoryOf(uint32(slot)); home != 0 && !found[n]; n = tr.directories[n].parent {
			found[n] = true
			atomic.StoreUint32(&tr.directories[n].member, uint32(slot))
		}
	}
}
