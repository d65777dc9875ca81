package store

// Reading windows from baselines. Baselines are read from their files, through the kernel's cache, and are not
// held in memory: each takes up to three bytes a slot for one counter, and dashboards use dozens. A read of any
// number of slots costs at most one pass over the files, and the few slots that each question needs are
// remembered.

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
)

// A spanKey is one counter over a window, whose edges are baselines named by seq.
type spanKey struct {
	counter  int
	sinceSeq uint64
	untilSeq uint64 // 0 if the window is still open
	// moved is zero unless the tail may have some of the window.
	moved movedInfo
}

// readsBaselines reports whether the values are anything but the rows' counters.
func (k spanKey) readsBaselines() bool { return k.sinceSeq != 0 || k.ended() || k.moved.Number != 0 }

func (k spanKey) ended() bool { return k.untilSeq != 0 }

// A span is what the tallies of one spanKey share. In it a slot has a fixed amount, which the
// baselines give: its value if the window has ended, and otherwise its counter at the start.
type span struct {
	spanKey
	// Guarded by Store.mu.
	tallies []*tally
	usedAt  time.Duration

	mu sync.Mutex
	// known has the fixed amounts of the slots that short reads have needed. It starts afresh when they are too many.
	known knownAmounts
}

// value returns the value of a slot that has a counter and a fixed amount.
func (k spanKey) value(counter, fixed uint64) uint64 {
	if k.ended() {
		return fixed
	}
	return counter - fixed
}

func (sp *span) bytes() int {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.known.bytes()
}

// inWindow turns the counters of some slots into their values in the window. The slots of a short read are remembered.
func (sp *span) inWindow(p *Snapshot, slots []uint32, values []uint64, short bool) error {
	if !sp.readsBaselines() {
		return nil
	}
	fetch := func(p *Snapshot, slots []uint32) ([]uint64, error) { return sp.fetch(p, slots, p.paceLong) }
	if short && len(slots) < p.store.opts.limits.knownSlots {
		fetch = sp.recall
	}
	fixed, err := fetch(p, slots)
	for i := range fixed {
		values[i] = sp.value(values[i], fixed[i])
	}
	return err
}

// recall returns the fixed amounts of some slots. It fetches only those that the span does not remember, and
// remembers them.
func (sp *span) recall(p *Snapshot, slots []uint32) ([]uint64, error) {
	fixed := make([]uint64, len(slots))
	var unknown []uint32
	var places []int
	sp.mu.Lock()
	for i, slot := range slots {
		amount, found := sp.known.get(slot)
		if !found {
			unknown, places = append(unknown, slot), append(places, i)
		}
		fixed[i] = amount
	}
	sp.mu.Unlock()
	fetched, err := sp.fetchFew(p, unknown)
	if err != nil {
		return nil, err
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.known.count+len(unknown) > p.store.opts.limits.knownSlots {
		sp.known = knownAmounts{}
	}
	sp.known.makeRoom(len(unknown))
	for i, place := range places {
		fixed[place] = fetched[i]
		sp.known.put(unknown[i], fetched[i])
	}
	return fixed, nil
}

// fetchFew is fetch for the slots that a question names. It reads no baseline for those that have had nothing here in
// the window, or never anything in a rare counter, since the rows give their amounts.
func (k spanKey) fetchFew(p *Snapshot, slots []uint32) ([]uint64, error) {
	fixed, done := make([]uint64, len(slots)), 0
	left, places := make([]uint32, 0, len(slots)), make([]int32, 0, len(slots))
	err := p.inChunks(slots, func(chunk []uint32) {
		r := p.store.rows
		r.Load(chunk, k.counter, rows.ValueMask, fixed[done:])
		for _, slot := range chunk {
			if fixed[done] > 0 && r.Touched.Has(k.sinceSeq, slot) {
				left, places = append(left, slot), append(places, int32(done))
			} else if k.ended() {
				fixed[done] = 0
			}
			done++
		}
	})
	if err != nil {
		return nil, err
	}
	fetched, err := k.fetch(p, left, p.paceShort)
	for i, amount := range fetched {
		fixed[places[i]] = amount
	}
	return fixed, err
}

// isWorthRemembering reports whether a head is short enough that its span may remember all its slots.
func (p *Snapshot) isWorthRemembering(slots int) bool {
	return slots <= p.store.opts.limits.knownSlots/16
}

// remember takes the fixed amounts that a scan has met, unless they would leave questions under half of the room.
func (sp *span) remember(met []slotValue, room int) {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.known.count+len(met) > room/2 {
		return
	}
	sp.known.makeRoom(len(met))
	for _, it := range met {
		sp.known.put(it.slot, it.fixed())
	}
}

func (sp *span) knownSlots() []uint32 {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	return sp.known.slots()
}

func (sp *span) forgetKnown() {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	sp.known = knownAmounts{}
}

// fetch returns the fixed amounts of some slots, which may repeat. It reads each of their chunks once.
func (k spanKey) fetch(p *Snapshot, slots []uint32, pace func()) ([]uint64, error) {
	if len(slots) == 0 {
		return nil, nil
	}
	r, err := k.open(p)
	if err != nil {
		return nil, err
	}
	defer r.close()
	places, chunks := byChunk(slots)
	if 3*chunks > max(r.later.chunks, r.moved.chunks) {
		r.readAhead()
	}
	fixed := make([]uint64, len(slots))
	var some []uint32
	var amounts []uint64
	for len(places) > 0 {
		pace()
		some, amounts = some[:0], amounts[:0]
		for _, place := range places {
			if slots[place]/rows.ChunkSlots != slots[places[0]]/rows.ChunkSlots {
				break
			}
			some, amounts = append(some, slots[place]), append(amounts, 0)
		}
		if err := r.read(some, amounts); err != nil {
			return nil, err
		}
		for i, amount := range amounts {
			fixed[places[i]] = amount
		}
		places = places[len(some):]
	}
	return fixed, nil
}

// byChunk returns the places of some slots in their list, in the order of the slots' chunks, and how many chunks those are.
func byChunk(slots []uint32) (places []int32, chunks int) {
	next := make([]int32, slices.Max(slots)/rows.ChunkSlots+1)
	for _, slot := range slots {
		next[slot/rows.ChunkSlots]++
	}
	var before int32
	for chunk, n := range next {
		next[chunk], before, chunks = before, before+n, chunks+int(min(n, 1))
	}
	places = make([]int32, len(slots))
	for place, slot := range slots {
		places[next[slot/rows.ChunkSlots]] = int32(place)
		next[slot/rows.ChunkSlots]++
	}
	return places, chunks
}

// A spanReader reads fixed amounts, as one baseline less an earlier one. For an open window those are its start and seq 0.
// What has moved to the tail counts as if it had come before every baseline.
type spanReader struct {
	spanKey
	later, earlier, moved *copyReader
	less, gone            []uint64
}

func (k spanKey) open(p *Snapshot) (_ *spanReader, err error) {
	later, earlier := k.sinceSeq, uint64(0)
	if k.ended() {
		later, earlier = k.untilSeq, k.sinceSeq
	}
	r := &spanReader{spanKey: k}
	r.later, err = p.openBaseline(later)
	if err == nil {
		r.earlier, err = p.openBaseline(earlier)
	}
	if err == nil {
		r.moved, err = p.store.openMoved(k.moved)
	}
	if err != nil {
		r.close()
		return nil, err
	}
	if k.moved.Number == 0 {
		dropShared(r.later, r.earlier)
	}
	return r, nil
}

func (r *spanReader) close() {
	for _, copy := range []*copyReader{r.later, r.earlier, r.moved} {
		if copy != nil {
			copy.close()
		}
	}
}

func (r *spanReader) readAhead() {
	r.later.readAhead()
	r.earlier.readAhead()
	r.moved.readAhead()
}

// read fills fixed with the amounts of some slots, which are all in one chunk.
func (r *spanReader) read(slots []uint32, fixed []uint64) error {
	if r.earlier.chunks == 0 && r.moved.chunks == 0 {
		return r.later.pick(slots, r.counter, fixed)
	}
	r.less, r.gone = roomFor(r.less[:0], len(slots))[:len(slots)], roomFor(r.gone[:0], len(slots))[:len(slots)]
	err := cmp.Or(r.later.pick(slots, r.counter, fixed), r.earlier.pick(slots, r.counter, r.less), r.moved.pick(slots, r.counter, r.gone))
	for i, gone := range r.gone {
		fixed[i] = max(fixed[i], gone)
		if r.ended() {
			fixed[i] -= max(r.less[i], gone)
		}
	}
	return err
}
