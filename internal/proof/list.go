package proof

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/item"
)

// An Entry is one item's exact value at one branch. Its key may be unknown.
type Entry struct {
	ID    item.ID
	Value uint64
	Key   string
}

// A Subtotal adds up the values that branches have listed for one item.
type Subtotal struct {
	entry Entry
	// holders are the branches whose value is in the sum, and covered is the sum of their floors.
	holders []uint16
	covered uint64
	// also has the sum of each other counter that the pages have had, by its position.
	also []uint64
}

// Entry returns the item, with the sum as its value.
func (t *Subtotal) Entry() Entry { return t.entry }

// Holders returns the branches that have given a value. The caller must not change them.
func (t *Subtotal) Holders() []uint16 { return t.holders }

// A List merges the branches' lists in bounded memory, however long they are.
// In each pass, a branch lists every item under the pass's fingerprints that is
// above its floor.
//
// Lists arrive in id order, so an item's subtotal is final once every branch has
// passed its id, and can then be dropped in exchange for a bound. To keep branches
// in step, one that has passed the horizon is paused. When all have, the final
// subtotals are sifted and the horizon moves on by one page of the densest list.
// So no branch has more than about two pages among the open subtotals.
type List struct {
	bits int
	// opened is the fingerprints of all passes, and opening those of the present one. If all is set, they are everything.
	opened, opening map[item.Fingerprint]bool
	all             bool
	passes          int
	// floor is the sum of the readers' floors.
	floor   uint64
	readers []reader
	horizon uint64
	// behind counts the active readers at or before the horizon.
	behind int

	open map[item.ID]*Subtotal
	kept []*Subtotal
	sift func([]*Subtotal) (keep int)
	// dropped stands for all the subtotals that were not kept: none of them is a stronger rival.
	dropped Row
}

// A reader is how far one branch's lists have come.
type reader struct {
	floor uint64
	// finished counts the passes that it has listed to the end.
	finished        int
	active, started bool
	// heard means that it has sent a page in some pass.
	heard bool
	last  item.ID
	// span is how much of the id space its newest page covered.
	span uint64
	// pending counts its entries since the horizon last moved.
	pending int
}

// maxPending is dozens of pages. Ids are hashes, so an honest list passes the horizon within a few.
const maxPending = 1 << 16

// NewList returns a list with a floor for each branch. Sift puts the subtotals
// that are worth keeping first, and returns how many they are.
func NewList(floors []uint64, bits int, sift func([]*Subtotal) (keep int)) *List {
	l := &List{
		bits: bits, readers: make([]reader, len(floors)), sift: sift,
		opened: map[item.Fingerprint]bool{}, open: map[item.ID]*Subtotal{},
	}
	for b, floor := range floors {
		l.readers[b].floor = floor
		l.floor += floor
	}
	return l
}

// Open begins a pass by some branches over fingerprints that are not open yet.
func (l *List) Open(branches []int, fps []item.Fingerprint) {
	l.Subtotals()
	l.opening = map[item.Fingerprint]bool{}
	for _, fp := range fps {
		l.opening[fp] = !l.Opened(fp)
	}
	for _, fp := range fps {
		l.opened[fp] = true
	}
	l.passes, l.horizon, l.behind = l.passes+1, 0, len(branches)
	for _, b := range branches {
		r := l.readers[b]
		l.readers[b] = reader{floor: r.floor, finished: r.finished, heard: r.heard, active: true}
	}
}

// OpenAll begins a list's only pass, over every item.
func (l *List) OpenAll(branches []int) {
	l.all = true
	l.Open(branches, nil)
}

// Opened reports whether some pass has been over a fingerprint.
func (l *List) Opened(fp item.Fingerprint) bool { return l.all || l.opened[fp] }

// inPass reports whether the present pass is the first to cover an item. Any later one would count it twice.
func (l *List) inPass(id item.ID) bool {
	return l.all && l.passes == 1 || l.opening[id.Fingerprint(l.bits)]
}

// Count adds a value that branch b gives outside its pages, and only once: either
// before the list's first page, or for one of the Subtotals before the next pass.
// It ignores an item whose fingerprint is not open, of which silence says nothing.
func (l *List) Count(b int, e Entry) {
	if !l.Opened(e.ID.Fingerprint(l.bits)) {
		return
	}
	t := l.subtotal(e.ID)
	t.entry.Value += e.Value
	t.entry.Key = cmp.Or(t.entry.Key, e.Key)
	t.holders, t.covered = append(t.holders, uint16(b)), t.covered+l.readers[b].floor
}

// Expect gives an item of the present pass a subtotal even if no branch lists it. It comes before the first page.
func (l *List) Expect(id item.ID) {
	if l.inPass(id) {
		l.subtotal(id)
	}
}

func (l *List) subtotal(id item.ID) *Subtotal {
	t := l.open[id]
	if t == nil {
		t = &Subtotal{entry: Entry{ID: id}}
		l.open[id] = t
	}
	return t
}

// ErrPage means that a page was not asked for, is out of order, has an item from outside the pass, or gets nowhere.
var ErrPage = errors.New("it listed an item twice, or one that it was not asked for")

// Page takes the next page of branch b's list. Also has the entries' Columns: every page of a list has the same counters,
// and leaves out only the items that are 0 in all. After an error the caller abandons the branch.
func (l *List) Page(b int, entries []Entry, more bool, also ...[]uint64) error {
	r := l.readers[b]
	if r.pending += len(entries); !r.active || more && r.pending > maxPending {
		return ErrPage
	}
	from := r.last.Hi
	for _, e := range entries {
		if r.started && e.ID.Compare(r.last) <= 0 || !l.inPass(e.ID) {
			return ErrPage
		}
		r.started, r.last, r.span = true, e.ID, e.ID.Hi-from
	}
	for i, e := range entries {
		// An item that is listed for its other counters alone does not make the branch a holder.
		if also == nil || e.Value > 0 {
			l.Count(b, e)
		}
		if also != nil {
			l.subtotal(e.ID).addAlso(also, i)
		}
	}
	if r.active, r.heard = more, true; !more {
		r.finished++
	}
	l.move(b, r)
	return nil
}

// Abandon stops waiting for branch b. What it has listed stays counted.
func (l *List) Abandon(b int) {
	r := l.readers[b]
	r.active = false
	l.move(b, r)
}

// Paused reports whether branch b's next page should wait for the others.
func (l *List) Paused(b int) bool { return l.readers[b].active && !l.isBehind(l.readers[b]) }

func (l *List) isBehind(r reader) bool { return r.active && r.last.Hi <= l.horizon }

// move records a reader's progress, and advances the horizon if it was the last one behind.
func (l *List) move(b int, to reader) {
	wasBehind := l.isBehind(l.readers[b])
	l.readers[b] = to
	if !wasBehind || l.isBehind(to) {
		return
	}
	if l.behind--; l.behind > 0 {
		return
	}
	passed, step, active := uint64(math.MaxUint64), uint64(math.MaxUint64), false
	for _, r := range l.readers {
		if r.active {
			passed, step, active = min(passed, r.last.Hi), min(step, r.span), true
		}
	}
	if !active {
		return
	}
	l.settle(func(id item.ID) bool { return id.Hi < passed })
	l.horizon = saturate(passed, step)
	for b, r := range l.readers {
		if l.readers[b].pending = 0; l.isBehind(r) {
			l.behind++
		}
	}
}

// settle sifts the final subtotals together with those kept before.
func (l *List) settle(final func(item.ID) bool) {
	for id, t := range l.open {
		if final(id) {
			l.kept = append(l.kept, t)
			delete(l.open, id)
		}
	}
	keep := l.sift(l.kept)
	for _, t := range l.kept[keep:] {
		l.dropped = stronger(l.dropped, Row{Key: t.entry.Key, Upper: l.Upper(t)})
	}
	l.kept = slices.Delete(l.kept, keep, len(l.kept))
}

// Subtotals ends a pass, abandoning any branch that has not finished it, and
// returns the subtotals that were kept. Count can still add to them.
func (l *List) Subtotals() []*Subtotal {
	for b := range l.readers {
		l.readers[b].active = false
	}
	l.settle(func(item.ID) bool { return true })
	kept := l.kept
	for _, t := range kept {
		l.open[t.entry.ID] = t
	}
	l.kept = nil
	return kept
}

// Upper bounds an item's total over the branches that finish every pass: each
// of them that has not given a value has at most its floor.
func (l *List) Upper(t *Subtotal) uint64 { return t.entry.Value + (l.floor - t.covered) }

// Dropped is like Upper for all the items that have no subtotal. Its key is
// empty unless every such item with that bound has that key or a later one.
func (l *List) Dropped() Row { return stronger(l.dropped, Row{Upper: l.floor}) }

// saturate adds two upper bounds. Bounds that count a branch twice may pass 64 bits.
func saturate(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
