package topk

import (
	"math"
	"sync"

	"github.com/fernway/treetop/internal/item"
)

// A tally adds up the exact values that branches have listed for one item.
type tally struct {
	entry
	// holders are the branches whose value is in the sum.
	holders []uint16
}

// A listing merges the lists of all branches in bounded memory, however long
// they are.
//
// Lists arrive in id order, so an item's tally is final once every branch has
// passed its id, and can then be dropped if it cannot matter. To keep branches
// in step, one that has passed the horizon is paused. When all have, the final
// tallies are sifted and the horizon moves on by one page of the densest list.
// So no branch has more than about two pages among the open tallies.
type listing struct {
	mu      sync.Mutex
	open    map[item.ID]*tally
	settled []*tally
	// sift returns the final tallies that are worth keeping.
	sift func([]*tally) []*tally

	readers []reader
	horizon uint64
	behind  int           // active readers at or before the horizon
	moved   chan struct{} // closed when the horizon moves
}

// A reader is how far one branch's list has come.
type reader struct {
	active, started bool
	last            item.ID
	// span is how much of the id space its newest page covered.
	span uint64
	// pending counts its entries since the horizon last moved.
	pending int
}

// maxPending is dozens of pages. Ids are hashes, so an honest list passes the horizon within a few.
const maxPending = 1 << 16

func newListing(branches int, sift func([]*tally) []*tally) *listing {
	return &listing{open: map[item.ID]*tally{}, sift: sift, readers: make([]reader, branches), moved: make(chan struct{})}
}

// expect announces a list from branch b. All lists are announced before any arrives.
func (l *listing) expect(b int) {
	l.readers[b] = reader{active: true}
	l.behind++
}

// count adds one value to its item's tally.
func (l *listing) count(b int, e entry) {
	t := l.open[e.id]
	if t == nil {
		t = &tally{entry: entry{id: e.id}}
		l.open[e.id] = t
	}
	t.value += e.value
	t.holders = append(t.holders, uint16(b))
	if e.key != "" {
		t.key = e.key
	}
}

// page takes the next page of branch b's list.
func (l *listing) page(b int, entries []entry, more bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.readers[b]
	if len(entries) > 0 {
		if r.started && entries[0].id.Compare(r.last) <= 0 {
			return errMalformed
		}
		last := entries[len(entries)-1].id
		r = reader{started: true, last: last, span: last.Hi - r.last.Hi, pending: r.pending + len(entries)}
		if more && r.pending > maxPending {
			return errMalformed
		}
	}
	for _, e := range entries {
		l.count(b, e)
	}
	r.active = more
	l.move(b, r)
	return nil
}

// abandon stops waiting for branch b. What it has listed stays counted.
func (l *listing) abandon(b int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.move(b, reader{})
}

func (l *listing) isBehind(r reader) bool { return r.active && r.last.Hi <= l.horizon }

// move records a reader's progress, and advances the horizon if it was the last one behind.
func (l *listing) move(b int, to reader) {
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
		l.horizon = 0
		return
	}
	l.settle(func(id item.ID) bool { return id.Hi < passed })
	l.horizon = saturate(passed, step)
	for i, r := range l.readers {
		if l.readers[i].pending = 0; l.isBehind(r) {
			l.behind++
		}
	}
	close(l.moved)
	l.moved = make(chan struct{})
}

func (l *listing) settle(final func(item.ID) bool) {
	for id, t := range l.open {
		if final(id) {
			l.settled = append(l.settled, t)
			delete(l.open, id)
		}
	}
	l.settled = l.sift(l.settled)
}

// close ends a round's lists, and returns the tallies that were kept.
func (l *listing) close() []*tally {
	l.settle(func(item.ID) bool { return true })
	return l.settled
}

// paused returns nil if branch b's next page is wanted, or else a channel that
// closes when it is worth asking again.
func (l *listing) paused(b int) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.readers[b]; r.active && !l.isBehind(r) {
		return l.moved
	}
	return nil
}

// saturate adds two upper bounds. Bounds that count a branch twice may pass 64 bits.
func saturate(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }
