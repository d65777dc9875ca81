package proof

import (
	"cmp"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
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
	holders []holding
	covered uint64
	// also has the sum of each other counter that the pages have had, by its position.
	also []uint64
	// sorted means that the holders rise. wanted is set only while the subtotals are being sifted.
	sorted, wanted bool
}

// Entry returns the item, with the sum as its value.
func (t *Subtotal) Entry() Entry { return t.entry }

// Holders returns the branches that have given a value.
func (t *Subtotal) Holders() []uint16 {
	branches := make([]uint16, len(t.holders))
	for i, h := range t.holders {
		branches[i] = uint16(h.branch())
	}
	return branches
}

// Values yields each of those branches, with its value.
func (t *Subtotal) Values() iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		for _, h := range t.holders {
			if !yield(h.branch(), h.value()) {
				return
			}
		}
	}
}

// find sorts the holders, and returns the place of branch b among them.
func (t *Subtotal) find(b int) (at int, holds bool) {
	if !t.sorted {
		slices.Sort(t.holders)
		t.sorted = true
	}
	return slices.BinarySearchFunc(t.holders, b, func(h holding, b int) int { return h.branch() - b })
}

// A holding is one branch's part of a subtotal, kept so that it can be taken out if the branch is lost later.
// Holdings sort by branch.
type holding uint64

func newHolding(b int, value uint64) holding { return holding(uint64(b)*(item.MaxValue+1) + value) }

func (h holding) branch() int   { return int(h / (item.MaxValue + 1)) }
func (h holding) value() uint64 { return uint64(h % (item.MaxValue + 1)) }

// An Opening is the fingerprints that a list is asked for. It never changes.
type Opening struct{ fingerprints []item.Fingerprint }

// NewOpening takes fingerprints in any order. With none, it opens every item.
func NewOpening(fps []item.Fingerprint) *Opening {
	return &Opening{slices.Compact(slices.Sorted(slices.Values(fps)))}
}

// Everything opens every item.
var Everything = NewOpening(nil)

// Fingerprints returns a copy of the fingerprints, in order.
func (o *Opening) Fingerprints() []item.Fingerprint { return slices.Clone(o.fingerprints) }

// Has reports whether fp is among them.
func (o *Opening) Has(fp item.Fingerprint) bool {
	_, has := slices.BinarySearch(o.fingerprints, fp)
	return has
}

// A Page is a piece of one branch's list, with what the branch was asked to list.
type Page struct {
	Source
	// The list has every item under the Opening, by fingerprints of so many Bits, that is above the Floor.
	Opening *Opening
	Bits    int
	Floor   uint64
	// Number counts the list's pages from 0, and More means that others follow.
	Number int
	More   bool
	// Entries are in id order, and Also has their other counters. Such a list leaves out only the items that are 0 in all.
	Entries []Entry
	Also    Columns
	// Skipped has the items that the list leaves out because the branch has sent them before. Only the first page has any.
	Skipped []Entry
}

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
	question *Question
	// pass is what the present pass has asked for.
	pass *Opening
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
	// kept has the final subtotals, of which the first sifted have been through sift.
	kept   []*Subtotal
	sifted int
	sift   func([]*Subtotal) (keep []*Subtotal)
	// dropped stands for all the subtotals that were not kept: none of them is a stronger rival.
	dropped Row
}

// A reader is how far one branch's lists have come.
type reader struct {
	floor uint64
	// finished counts the passes that it has listed to the end.
	finished        int
	active, started bool
	// pages counts those of the present pass.
	pages int
	// heard means that it has sent a page in some pass. All were from one snapshot, and some lacked these counters.
	heard    bool
	snapshot Snapshot
	lacks    item.CounterSet
	last     item.ID
	// span is how much of the id space its newest page covered.
	span uint64
	// pending counts its entries since the horizon last moved.
	pending int
}

// maxPending is dozens of pages. Ids are hashes, so an honest list passes the horizon within a few.
const maxPending = 1 << 16

// NewList returns an empty list. Floors has one for each branch, or is nil for floors of 0.
// Sift returns those of some final subtotals that are worth keeping; if it is nil, all are.
func NewList(q *Question, floors []uint64, sift func([]*Subtotal) (keep []*Subtotal)) *List {
	l := &List{
		question: q, readers: make([]reader, len(q.Branches)), sift: sift,
		opened: map[item.Fingerprint]bool{}, open: map[item.ID]*Subtotal{},
	}
	for b, floor := range floors {
		l.readers[b].floor = floor
		l.floor += floor
	}
	return l
}

// Open begins a pass by some branches over fingerprints that are not open yet.
func (l *List) Open(branches []int, o *Opening) {
	l.Subtotals()
	l.opening = map[item.Fingerprint]bool{}
	for _, fp := range o.fingerprints {
		l.opening[fp] = !l.Opened(fp)
		l.opened[fp] = true
	}
	l.pass, l.all = o, l.all || len(o.fingerprints) == 0
	l.passes, l.horizon, l.behind = l.passes+1, 0, len(branches)
	for _, b := range branches {
		r := &l.readers[b]
		r.active, r.started, r.pages, r.last, r.span, r.pending = true, false, 0, item.ID{}, 0, 0
	}
}

// Opened reports whether some pass has been over a fingerprint.
func (l *List) Opened(fp item.Fingerprint) bool { return l.all || l.opened[fp] }

// inPass reports whether the present pass is the first to cover an item. Any later one would count it twice.
func (l *List) inPass(id item.ID) bool {
	return l.all && l.passes == 1 || l.opening[id.Fingerprint(l.question.Bits)]
}

// count adds a value of branch b to its item's subtotal.
func (l *List) count(b int, e Entry) {
	t := l.subtotal(e.ID)
	t.entry.Value += e.Value
	t.entry.Key = cmp.Or(t.entry.Key, e.Key)
	t.holders, t.covered, t.sorted = append(t.holders, newHolding(b, e.Value)), t.covered+l.readers[b].floor, false
}

// Supplement takes values that branch b has given after the last pass, as in TPUT's third round.
// It counts those of the items that have a subtotal, unless the branch is already among their holders.
func (l *List) Supplement(b int, from Source, entries []Entry) error {
	r := &l.readers[b]
	if r.active || !r.heard || !l.takes(b, from) {
		return ErrPage
	}
	for _, e := range entries {
		t := l.open[e.ID]
		if t == nil {
			continue
		}
		at, holds := t.find(b)
		if !holds {
			l.count(b, e)
			t.holders = slices.Insert(t.holders[:len(t.holders)-1], at, newHolding(b, e.Value))
		}
		t.sorted = true
	}
	return nil
}

// takes reports whether values from some source can be added to those of branch b.
func (l *List) takes(b int, from Source) bool {
	r := &l.readers[b]
	return from.Branch == l.question.Branches[b] && from.Selection == l.question.Selection && (!r.heard || from.Snapshot == r.snapshot)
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

// Page takes the next page of branch b's list. After an error the caller abandons the branch.
func (l *List) Page(b int, p Page) error {
	r := l.readers[b]
	asked := p.Opening == l.pass && p.Bits == l.question.Bits && p.Floor <= r.floor
	if !r.active || !asked || !l.takes(b, p.Source) || p.Number != r.pages {
		return ErrPage
	}
	r.pending += len(p.Entries)
	if p.More && r.pending > maxPending {
		return ErrPage
	}
	from := r.last.Hi
	for _, e := range p.Entries {
		if r.started && e.ID.Compare(r.last) <= 0 || !l.inPass(e.ID) {
			return ErrPage
		}
		r.started, r.last, r.span = true, e.ID, e.ID.Hi-from
	}
	if slices.ContainsFunc(p.Skipped, func(e Entry) bool { return !l.inPass(e.ID) }) {
		return ErrPage
	}
	for _, e := range p.Skipped {
		l.count(b, e)
	}
	for i, e := range p.Entries {
		// An item that is listed for its other counters alone does not make the branch a holder.
		if p.Also == nil || e.Value > 0 {
			l.count(b, e)
		}
		if p.Also != nil {
			l.subtotal(e.ID).addAlso(p.Also, i)
		}
	}
	for _, counter := range l.question.Also.All() {
		if p.Also.Of(counter) == nil {
			r.lacks = r.lacks.With(counter)
		}
	}
	r.active, r.pages, r.heard, r.snapshot = p.More, r.pages+1, true, p.Snapshot
	if !p.More {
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
	l.behind--
	if l.behind > 0 {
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
	// Sifting looks at all that are kept, so doing it for every page would take quadratic time.
	if len(l.kept) > l.sifted+l.sifted/8 {
		l.siftKept()
	}
	l.horizon = saturate(passed, step)
	for b, r := range l.readers {
		l.readers[b].pending = 0
		if l.isBehind(r) {
			l.behind++
		}
	}
}

// settle moves the final subtotals to those that are kept.
func (l *List) settle(final func(item.ID) bool) {
	before := len(l.kept)
	for id, t := range l.open {
		if final(id) {
			l.kept = append(l.kept, t)
			delete(l.open, id)
		}
	}
	// The map's order must not decide which of some ties are kept.
	slices.SortFunc(l.kept[before:], func(a, b *Subtotal) int { return a.entry.ID.Compare(b.entry.ID) })
}

// siftKept exchanges the final subtotals that are not worth keeping for a bound.
func (l *List) siftKept() {
	if l.sift == nil {
		return
	}
	// Sift works on a copy, so that it can lose no subtotal without its bound being noted.
	for _, t := range l.sift(slices.Clone(l.kept)) {
		t.wanted = true
	}
	l.kept = slices.DeleteFunc(l.kept, func(t *Subtotal) bool {
		wanted := t.wanted
		t.wanted = false
		if !wanted {
			l.dropped = stronger(l.dropped, Row{Key: t.entry.Key, Upper: l.Upper(t)})
		}
		return !wanted
	})
	l.sifted = len(l.kept)
}

// Subtotals ends a pass, abandoning any branch that has not finished it, and
// returns the subtotals that were kept. Supplement can still add to them.
func (l *List) Subtotals() []*Subtotal {
	for b := range l.readers {
		l.readers[b].active = false
	}
	l.settle(func(item.ID) bool { return true })
	l.siftKept()
	kept := l.kept
	for _, t := range kept {
		l.open[t.entry.ID] = t
	}
	l.kept, l.sifted = nil, 0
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
