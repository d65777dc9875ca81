package store

// Committing. One goroutine takes all the requests that are waiting, as a
// group, and in turn
//
//  1. plans: decides each request against the state that those before it will
//     leave, and encodes the accepted ones as entries of the log;
//  2. writes the entries and syncs them, then the watermark (disk/log.go), and then the note (note.go);
//  3. applies them, by decoding them as recovery would;
//  4. replies.
//
// Nothing that a reader can see changes before step 3, so no snapshot shows
// what a crash could undo, and a failed write needs no rollback. Refusals wait
// for the sync too, since "duplicate" may rest on a batch of the same group.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/item"
)

// requestBytes is charged to the queue for each request, so that empty ones
// are bounded too.
const requestBytes = 1024

// arenaBytes holds the entries of nearly any group that has no large batch.
const arenaBytes = 2 * largeBytes

type request struct {
	plan    func(*group) (Receipt, error)
	bytes   int
	batch   *Batch // nil if it is not one, and then it shares no group
	receipt Receipt
	err     error
	done    chan struct{}
}

type queue struct {
	wake    chan struct{}
	mu      sync.Mutex
	waiting []*request
	bytes   int // of requests that are waiting or being committed
}

// committer is the state that only the committing goroutine touches.
type committer struct {
	log     *disk.LogWriter
	process *repair.Process
	noting
	// runs has the ids of the process's runs. The last is for the next batch.
	runs []uint64
	// excused has the skips that have passed for mistakes since the time was last confirmed (reverts.go).
	excused map[string]manifest.ExcusedSkip
	// doubts has the debts that a failed write kept out of the log.
	doubts map[string]uint64
	// Since the last checkpoint began: the log's bytes, and the changes that wait
	// for the next, which are new baselines, keys to forget and segments to remove.
	logged  int64
	changes int
	// checkpointed is closed when the checkpoint under way ends; nil if none is.
	checkpointed chan struct{}
	// unfinished is a checkpoint that Open has begun, and found no room for.
	unfinished *checkpoint
	// sinceUpkeep counts the updates since upkeep was last asked for.
	sinceUpkeep int
	warned      bool
	prefetched  uint64
	// Batches wait until paidAt, but none for over patience. Waited is set if some have since the last group (throttle.go).
	patience time.Duration
	paidAt   time.Time
	waited   bool
	// groupTime is about the longest that the last few groups have taken.
	groupTime time.Duration
	// arena is outside the heap, and holds each group's entries in turn.
	arena []byte
}

// Apply adds a batch to the counters. It returns once the batch is synced and
// Pin sees it. If ctx ends first the batch may still apply, and whatever happens it
// cannot be used again. It refuses with *SkipError, *TakenError, ErrInvalid, *OverflowError, *RivalError,
// ErrOverloaded, ErrDisk, ErrFull or ErrCondition.
func (s *Store) Apply(ctx context.Context, b *Batch) (Receipt, error) {
	if err := b.check(); err != nil {
		b.Discard()
		return Receipt{}, err
	}
	withheld := b.finishSpaces()
	receipt, err := s.submit(ctx, &request{batch: b, bytes: requestBytes + b.bytes(), plan: func(g *group) (Receipt, error) { return g.addRepeated(b) }})
	receipt.Withheld = withheld
	return receipt, err
}

// alone runs plan on the committer as a group of its own, and waits until what
// it logged has applied.
func (s *Store) alone(plan func(*group)) error {
	_, err := s.submit(context.Background(), &request{plan: func(g *group) (Receipt, error) {
		plan(g)
		return Receipt{}, nil
	}})
	return err
}

func (s *Store) submit(ctx context.Context, r *request) (Receipt, error) {
	r.done = make(chan struct{})
	q := &s.queue
	q.mu.Lock()
	if r.batch != nil && q.bytes > 0 && q.bytes+r.bytes > s.opts.limits.queueBytes {
		q.mu.Unlock()
		r.batch.Discard()
		return Receipt{}, ErrOverloaded
	}
	q.waiting, q.bytes = append(q.waiting, r), q.bytes+r.bytes
	q.mu.Unlock()
	q.signal()
	select {
	case <-r.done:
		return r.receipt, r.err
	case <-ctx.Done():
		return Receipt{}, ctx.Err()
	case <-s.stop:
		return Receipt{}, ErrClosed
	}
}

// next takes the requests for one group. Batches stay in the queue if held.
// A group ends once it is large, so a batch that planning consumes is its last.
func (q *queue) next(held bool) []*request {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.IndexFunc(q.waiting, func(r *request) bool { return r.batch == nil }); i >= 0 {
		r := q.waiting[i]
		q.waiting = slices.Delete(q.waiting, i, i+1)
		return []*request{r}
	}
	if held {
		return nil
	}
	n := 0
	for bytes := 0; n < len(q.waiting) && bytes <= largeBytes; n++ {
		bytes += q.waiting[n].bytes
	}
	requests := slices.Clone(q.waiting[:n])
	q.waiting = slices.Delete(q.waiting, 0, n)
	return requests
}

// longestWait returns for how long the first request in the queue has waited, if that is a batch.
// Ended is the longest that any will have waited at its end, if they start now and each group takes some time.
func (q *queue) longestWait(each time.Duration) (waited, ended time.Duration, _ bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 || q.waiting[0].batch == nil {
		return 0, 0, false
	}
	now, bytes := time.Now(), 0
	for _, r := range q.waiting {
		if r.batch != nil {
			ended = max(ended, now.Sub(r.batch.came)+each*time.Duration(1+bytes/largeBytes))
			bytes += min(r.bytes, largeBytes)
		}
	}
	return now.Sub(q.waiting[0].batch.came), ended, true
}

func (q *queue) signal() { wake(q.wake) }

// wake leaves a token for a goroutine, unless it has one waiting.
func wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (s *Store) commitLoop() {
	c := &s.committer
	c.arena = allocate[byte](arenaBytes)
	defer free(&c.arena)
	var patience <-chan time.Time
	for {
		// An empty event finds out when a failing disk is well again, in case
		// nobody sends batches to a branch that says it cannot take them.
		var probe <-chan time.Time
		if s.logErr != nil {
			probe = time.After(s.opts.limits.retry)
		}
		select {
		case <-s.stop:
		case <-probe:
			g := s.newGroup(nil)
			g.addEvent(manifest.Event{})
			_ = s.write(g) // s.logErr has it
		case <-c.checkpointed:
			c.checkpointed = nil
			s.noteCheckpoint()
		case <-patience:
		case <-s.queue.wake:
		}
		select {
		case <-s.stop: // whoever is still in the queue has given up
			return
		default:
		}
		s.logTime()
		s.tidySpaces()
		held, refusal := s.paceCheckpoints()
		patience = nil
		delay, known := s.delay()
		if delay > 0 && !held {
			held, patience, c.waited = true, time.After(delay), true
		}
		if requests := s.queue.next(held || !known); len(requests) > 0 {
			began := time.Now()
			s.commit(requests, refusal)
			c.groupTime = max(time.Since(began), c.groupTime*3/4)
			s.queue.signal()
		}
	}
}

func (s *Store) commit(requests []*request, refusal error) {
	g := s.newGroup(refusal)
	bytes := 0
	for _, r := range requests {
		r.receipt, r.err = r.plan(g)
		bytes += r.bytes
	}
	err := s.write(g)
	s.queue.mu.Lock()
	s.queue.bytes -= bytes
	s.queue.mu.Unlock()
	for _, r := range requests {
		if err != nil {
			r.receipt, r.err = Receipt{}, err
		}
		if r.batch != nil {
			r.batch.Discard()
		}
		close(r.done)
	}
}

// write makes a group durable and then visible.
func (s *Store) write(g *group) error {
	defer close(g.ended)
	newKeys := g.bound.keys
	freeScratch(&g.bound.cells)
	defer freeScratch(&g.largeEntry)
	c := &s.committer
	// Even "duplicate" is an acknowledgement, and may rest on an entry that only the next segment can vouch for.
	if len(g.entries) == 0 && len(c.log.Stranded) == 0 && !(g.duplicates && c.log.Resumed) {
		// A crash may have come between the log and the note, so a start saves it in any case.
		if len(c.found) > 0 && !s.unsure {
			if err := c.saveNote(g.manifest); err != nil {
				return s.logFailed(nil, err)
			}
			c.found, c.copied = nil, false
		}
		return nil
	}
	if c.ready != nil {
		if err := c.ready(); err != nil {
			return s.logFailed(g.manifest, err)
		}
	}
	began := time.Now()
	written, err := c.log.Append(g.entries, func() error { return c.saveNote(g.manifest) })
	if errors.Is(err, fs.ErrNotExist) { // only memory has what was in that segment
		c.changes++
	}
	if err != nil {
		return s.logFailed(g.manifest, err)
	}
	s.metrics.syncSeconds.Observe(time.Since(began).Seconds())
	s.metrics.updates.Add(float64(g.updates))
	c.logged += written
	c.doubts, c.found, c.copied = nil, nil, false
	if g.accepted != nil {
		c.process.Accepted(g.accepted)
	}
	for _, o := range g.offers {
		c.process.Applied(o)
	}

	if !s.rows.HasRoom(newKeys) {
		s.growIndex(newKeys)
	}
	s.mu.Lock()
	s.shedPinsFor(newKeys)
	s.manifest = s.manifest.Copy()
	for _, entry := range g.entries {
		if err := s.apply(entry); err != nil {
			panic(fmt.Sprintf("store: an entry that was planned does not apply: %v", err))
		}
	}
	mustSpill := s.shedUndo()
	s.charge(g.updates)
	recovered := s.logErr != nil
	s.logEnd, s.logErr, s.doubted, s.unsure = c.log.End, nil, false, false
	s.unlogged = nil
	s.mu.Unlock()

	if mustSpill {
		s.spillUndo()
	}
	if recovered {
		s.opts.Logger.Info("the disk takes writes again")
	}
	near := Health{Used: s.used(), KeyLimit: s.opts.KeyLimit}.NearKeyLimit()
	if near && !c.warned {
		s.opts.Logger.Warn("the branch is nearing its key limit; set a retention for the fleet", "keys", s.used(), "limit", s.opts.KeyLimit)
	}
	c.warned = near
	s.askForUpkeep(g.updates)
	if s.rows.Keys > s.aim() {
		wake(s.mover.moveDue)
	}
	return nil
}

// growIndex makes room for more keys. Readers go on with the old index meanwhile.
func (s *Store) growIndex(more int) {
	s.mu.RLock() // a checkpoint may be changing the slots' homes
	index := s.rows.LargerIndex(more, func() {
		s.mu.RUnlock()
		s.pace.step()
		s.mu.RLock()
	})
	s.mu.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	free(&s.rows.Index)
	s.rows.Index = index
}

// logFailed keeps what a failed write had planned to log of a loss, if planned is not nil.
func (s *Store) logFailed(planned *manifest.Manifest, cause error) error {
	err := fmt.Errorf("%w: %w", ErrDisk, cause)
	planned = cmp.Or(planned, s.manifest)
	doubts := s.manifest.Lacks(s.manifest, planned.Owed)
	for producer, batch := range s.committer.doubts { // the group may have planned to pay them
		doubts[producer] = max(doubts[producer], batch)
	}
	s.committer.doubts = doubts
	s.mu.Lock()
	first := s.logErr == nil
	s.logErr, s.doubted = err, s.doubted || planned.Behind()
	s.unlogged = doubts
	s.mu.Unlock()
	if first {
		s.opts.Logger.Error("refusing updates", "error", err)
	}
	return err
}

// A group is the requests that share one sync of the log (a group commit), and the entries planned for them.
type group struct {
	*Store
	manifest   *manifest.Manifest // as the entries will leave it
	now        int64
	ended      chan struct{} // closed once it has applied or failed
	refusal    error         // if set, no batch is taken
	entries    [][]byte
	updates    int
	duplicates bool
	// largeEntry is the one of them that is scratch, if any.
	largeEntry []byte
	arenaUsed  int

	// Once they are logged, the process is told of the numbered batches, and of what an acceptance wrote off.
	offers   []repair.Offer
	accepted map[string]uint64
	// afterAcceptance is set by OweAfterAcceptance.
	afterAcceptance bool

	usedBefore int // of the key limit
	bound      boundKeys
	nextSlot   uint32 // ≤ the slot of the next new key
	batches    []*Batch
	sum        uint64 // of the batches' sums
}

func (s *Store) newGroup(refusal error) *group {
	g := &group{Store: s, refusal: refusal, manifest: s.manifest.Copy(), usedBefore: s.used()}
	g.keepTime()
	g.age()
	g.applyNotes()
	if doubts := s.committer.doubts; len(doubts) > 0 {
		g.owe(doubts, nil, 0)
	}
	g.judgeExcusedSkips()
	g.dropJudgedSkips()
	return g
}

func (g *group) addEvent(e manifest.Event) {
	e.At = g.now
	g.manifest.AddEvent(&e)
	g.entries = append(g.entries, e.Encode())
}

func (g *group) addBatch(b *Batch) (Receipt, error) {
	h := manifest.BatchHeader{Seq: g.manifest.Seq + 1, At: g.now, Producer: b.producer, Number: b.number, Digests: b.digests, Digested: true, Trimmed: true, Spaces: b.parts}
	offer := offerOf(g.manifest, b)
	if b.producer == "" {
		h.Producer, h.Number = anonymous.Producer, g.manifest.Producers[anonymous.Producer].Batch+1
		// No other batch may pass for this one, even with the same contents.
		h.Digests = manifest.Digests{Leading: manifest.Mix(b.digests.Leading+b.digests.Rest+uint64(g.now), g.epoch)}
	} else if receipt, err := g.checkNumber(offer); receipt.Duplicate || err != nil {
		g.duplicates = g.duplicates || receipt.Duplicate
		return receipt, err
	} else if b.condition != nil && !b.condition(g.manifest.PossibleShippers) {
		return Receipt{}, ErrCondition
	} else {
		h.LaterCounters = max(b.counters-manifest.LeadingCounters, 0)
	}
	if g.refusal != nil {
		return Receipt{}, g.refusal
	}
	source, stopped, err := g.admit(b)
	if err != nil {
		return Receipt{}, err
	}
	if err := g.checkRoom(b); err != nil {
		return Receipt{}, err
	}
	if err := g.checkOverflow(b); err != nil {
		return Receipt{}, err
	}
	g.enterRun()
	g.noteReplay(offer)
	slots := g.nextSlot
	h.Origin, h.Placement = g.originOf(offer), g.place(b)
	if !offer.Empty && offer.Producer != "" {
		h.ID = b.id
	}
	if source != nil {
		h.Placement.Source, h.Placement.Gaps = source, append(h.Placement.Gaps, g.dateGaps(stopped, 0)...)
	}
	g.datePersonal(h, b.lines)
	g.revise(h)
	entry := g.encode(h, b)
	g.noteNaming(b)
	g.cutBeforeBatch(max(slots, g.rows.Slots()), h.Placement)
	g.manifest.AddBatch(h)
	g.entries, g.batches = append(g.entries, entry), append(g.batches, b)
	g.offers = append(g.offers, offer)
	g.noteBookmark(b)
	g.updates += b.Len()
	g.sum = min(g.sum+b.sum, item.MaxValue+1)
	return Receipt{Epoch: g.epoch, Seq: h.Seq}, nil
}

func (g *group) find(id item.ID) (uint32, bool) {
	if slot, ok := g.rows.Find(id); ok {
		return slot, true
	}
	return g.bound.find(id)
}

// encode finds or assigns a slot for each update.
func (g *group) encode(h manifest.BatchHeader, b *Batch) []byte {
	var entry []byte
	header := h.Append(nil)
	// Room for every key to be new costs nothing until it is written, and growing would leave copies.
	most := len(header) + len(b.packed) + b.count*(binary.MaxVarintLen32+item.IDBytes) + item.MaxKeyBytes
	switch room := g.committer.arena[g.arenaUsed:]; {
	case most <= len(room):
		entry = room[:0:most]
		g.arenaUsed += most
	case isLarge[byte](len(b.packed)):
		g.largeEntry = scratch[byte](most)
		entry = g.largeEntry[:0]
	}
	entry = append(entry, header...)
	last := len(g.bound.entries)
	g.bound.entries = append(g.bound.entries, entry)
	for run := range b.lastRuns {
		if b.count > pacedUpdates {
			g.paceBatch()
		}
		g.committer.prefetched += g.rows.Prefetch(run)
		for i := range run {
			u := &run[i]
			key, id, slot, known := g.countedAs(b, u)
			if known {
				entry = appendUpdate(entry, slot, id, nil, u.Increments[:b.counters])
				continue
			}
			slot, offset := g.rows.NextFree(g.nextSlot), len(entry)
			entry = appendUpdate(entry, slot, id, key, u.Increments[:b.counters])
			g.bound.entries[last], g.nextSlot = entry, slot+1
			g.bound.add(id, offset)
		}
	}
	return entry
}
