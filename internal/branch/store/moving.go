package store

// Moving keys to the tail (editions.go). Once memory has more than MemoryKeys, one goroutine moves a quarter of them:
// the smallest, and rather those that are idle. Another merges the tail's runs. Neither holds up an update, but
// if new keys come faster than they can move, batches are first slowed and at last refused.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
)

var errNothingMoves = errors.New("no key in memory can move to the disk")

type mover struct {
	moveDue, freeDue, mergeDue chan struct{}
	// failure is why memory could not be relieved, until it has been.
	failure atomic.Pointer[error]
	// base is the fewest keys that memory has had since the start. A folder may open with far more than MemoryKeys.
	base atomic.Int64
	// blocker is the snapshot that was too old for the last move to find any keys in it. It is guarded by Store.mu, as is blockedAt.
	blocker   *Snapshot
	blockedAt time.Time
	// untidy is set if the folder may have files of the tail that nobody needs, and rewrite if the file of the dead may be damaged.
	untidy, rewrite atomic.Bool
	// crowded is set if the last group left memory well over MemoryKeys.
	crowded atomic.Bool
	// reserveUsed counts the keys that have come in since memory became full. Only the committer uses it.
	reserveUsed int
	// A batch has been refused until memory is down to wantedKeys. If it is not sent again, that lapses at wantedUntil, an uptime.
	wantedKeys, wantedUntil atomic.Int64
}

func (m *mover) failed() error {
	if err := m.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// forgot is told how forget has ended.
func (m *mover) forgot(err error) {
	if err != nil {
		m.failure.Store(&err)
	} else {
		m.failure.Store(nil)
	}
	wake(m.moveDue)
	wake(m.mergeDue)
}

// aim returns how many keys make a move due. After the first move it is lower, which leaves a bulk load more
// keys to bring while the next is at work.
func (s *Store) aim() int {
	if until := s.mover.wantedUntil.Load(); until != 0 && int64(s.uptime()) < until {
		return min(int(s.mover.wantedKeys.Load()), s.opts.MemoryKeys)
	}
	if s.editions.now.Load().Moved.Number == 0 {
		return s.opts.MemoryKeys
	}
	return s.opts.MemoryKeys - s.opts.MemoryKeys/8
}

// excess returns by how many keys memory is over MemoryKeys. The caller may read the rows.
func (s *Store) excess() int {
	base := min(s.mover.base.Load(), int64(s.rows.Keys))
	s.mover.base.Store(base)
	return s.rows.Keys - max(s.opts.MemoryKeys, int(base))
}

// hurried reports whether batches have lately waited for a move. Merges are then fewer and larger.
func (s *Store) hurried() bool { return s.pace.hurried() }

// memoryFull says why memory takes no more keys, or returns nil.
func (g *group) memoryFull() error {
	if g.excess()+g.bound.keys < g.opts.limits.spareKeys && g.rows.Keys+g.bound.keys < mostBound {
		return nil
	}
	g.mu.RLock()
	err := cmp.Or(g.mover.failed(), g.checkpointErr)
	g.mu.RUnlock()
	switch {
	case err == nil:
		return ErrOverloaded
	case !isLasting(err):
		return fmt.Errorf("%w: moving keys out of memory: %w", ErrDisk, err)
	case g.rows.Keys+g.bound.keys < mostBound: // waiting would not help
		return nil
	}
	return fmt.Errorf("%w: %w", ErrFull, err)
}

// makeRoomFor refuses a batch of very many new keys until enough others have moved to the disk. Memory's usual limit
// is checked between batches, and one batch can have several times the spare room.
func (g *group) makeRoomFor(b *Batch) error {
	keys, most := g.rows.Keys+g.bound.keys, g.opts.MemoryKeys+g.opts.limits.spareKeys
	if b.count <= g.opts.limits.manyKeys {
		return nil
	}
	// Ids are hashes, so one in so many is a fair sample.
	const sampled = 64
	sample := map[item.ID]bool{}
	for run := range b.runs {
		g.pace.step()
		for i := range run {
			if id := run[i].ID; id.Lo%sampled == 0 {
				if _, known := g.find(id); !known {
					sample[id] = true
				}
			}
		}
	}
	coming := sampled * len(sample)
	// Until it is in a file, a new key takes the memory of two.
	wanted := max(most-2*coming, g.opts.MemoryKeys/3)
	ready := keys <= wanted && g.leaving() <= 0
	if coming <= g.opts.limits.manyKeys || ready || g.mover.failed() != nil {
		g.mover.wantedUntil.Store(0)
		return nil
	}
	g.mover.wantedKeys.Store(int64(wanted))
	g.mover.wantedUntil.Store(int64(g.uptime() + time.Minute))
	wake(g.mover.moveDue)
	return ErrOverloaded
}

// shedPinsFor closes the questions' snapshots if very many new keys are about to take freed slots. Each would need an entry
// of the undo log, which cannot be spilled in the middle of a batch. The caller holds s.mu.
func (s *Store) shedPinsFor(newKeys int) {
	if min(newKeys, int(s.rows.Slots())-s.rows.Keys) <= 2*s.opts.limits.manyKeys {
		return
	}
	for _, p := range slices.Clone(s.undo.pins) {
		if !p.internal {
			p.closeLocked()
			s.metrics.snapshotsShed.Inc()
		}
	}
}

// isLasting reports whether a move has failed for what the store holds, and not for the state of its disk.
func isLasting(err error) bool {
	return disk.IsDamage(err) || errors.Is(err, errNothingMoves) || errors.Is(err, tail.ErrNoText)
}

var errNoRoom = fmt.Errorf("the disk has too little room for a new file of the tail: %w", syscall.ENOSPC)

// leaving returns how many keys have moved and still have their slots. After a start that is all that ever have,
// until forget has looked.
func (s *Store) leaving() int {
	return int(s.editions.now.Load().Moved.Keys - s.forgetting.moved.Load())
}

// moveDue reports whether too many keys are staying in memory, and a move could help.
func (s *Store) moveDue() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.rows.Keys-s.leaving() > s.aim() && (s.mover.blocker == nil || s.mover.blocker.closed)
}

func (s *Store) moveLoop() {
	s.retrying(s.mover.moveDue, "moving keys to the disk", func() (bool, error) {
		wake(s.mover.freeDue)
		s.mu.RLock()
		crowded := s.rows.Keys > s.aim()
		s.mu.RUnlock()
		return crowded, s.moveIfDue()
	})
}

// freeLoop asks for a checkpoint once no snapshot needs the slots of the keys that have moved, since they are
// freed after one. It does not wait for the next move, as a full memory would refuse batches all that time.
func (s *Store) freeLoop() {
	var asked int64
	var askedAt time.Time
	s.retrying(s.mover.freeDue, "freeing slots", func() (bool, error) {
		crowded, freeable := s.freeable()
		if crowded && freeable > s.forgetting.moved.Load() && (asked != freeable || time.Since(askedAt) > 30*s.opts.limits.retry) {
			asked, askedAt = freeable, time.Now()
			s.askForCheckpoint()
		}
		return crowded, nil
	})
}

// freeable reports whether memory has too many keys, and how many have moved for every open table.
// If it has far too many, it closes the snapshots that have been in the way for a while. Updates come first.
func (s *Store) freeable() (crowded bool, moved int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, patience := s.editions.now.Load(), 15*s.opts.limits.retry
	if s.excess() >= s.opts.limits.spareKeys { // every batch with a new key is being refused meanwhile
		patience = 3 * s.opts.limits.retry
	}
	for _, p := range slices.Clone(s.undo.pins) {
		reads := slices.ContainsFunc(p.editions, func(e *edition) bool { return e.Moved.Number < now.Moved.Number })
		inTheWay := reads && time.Since(s.editions.adoptedAt) > patience || p == s.mover.blocker && time.Since(s.mover.blockedAt) > patience
		if inTheWay && !p.internal && s.excess() > s.opts.limits.spareKeys*2/3 {
			p.closeLocked()
			s.metrics.snapshotsShed.Inc()
		}
	}
	return s.rows.Keys > s.aim(), s.oldestEdition().Moved.Keys
}

func (s *Store) moveIfDue() error {
	if !s.moveDue() {
		return nil
	}
	// A long merge tidies nothing, and each edition that it leaves open keeps its caches. The merger will meet any failure too.
	_ = s.tidyTail()
	end, err := s.takeTurn()
	if err != nil {
		return err
	}
	defer end()
	var old *Snapshot
	s.mu.RLock()
	if pins := s.undo.pins; len(pins) > 0 && pins[0].Seq() < s.manifest.Seq {
		old = pins[0]
	}
	unfiled := s.fresh.len() > 0 || s.frozen != nil
	s.mu.RUnlock()
	err = s.move()
	nothing := errors.Is(err, errNothingMoves)
	if nothing && unfiled { // keys move only from files
		s.askForCheckpoint()
	}
	switch {
	case nothing && old != nil:
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.mover.blocker == nil { // else they are one crowd of old snapshots
			s.mover.blockedAt = time.Now()
		}
		s.mover.blocker = old
		return nil
	case nothing && unfiled:
		return nil
	case err != nil && !errors.Is(err, ErrSnapshotLost):
		s.mover.failure.Store(&err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mover.blocker = nil
	return err
}

func (s *Store) mergeLoop() {
	s.retrying(s.mover.mergeDue, "merging the keys on the disk", func() (bool, error) {
		s.mu.RLock()
		untidy := slices.ContainsFunc(s.editions.open, func(t *edition) bool { return !s.usesEdition(t) })
		s.mu.RUnlock()
		if s.mover.untidy.Swap(false) || untidy {
			if err := s.tidyTail(); err != nil {
				s.mover.untidy.Store(true)
				return false, err
			}
		}
		return false, s.mergeIfDue()
	})
}

// nextMerge leaves half the room on the disk alone.
func (s *Store) nextMerge() (m *tail.Merge) {
	if len(s.editions.now.Load().editionInfo.Runs) > 0 {
		now := s.editions.now.Load() // first, so that the snapshot is no older than those that it was made from
		_ = s.withOldest(func(p *Snapshot) error {
			m = now.NextMerge(p.edges(), s.room()/2, s.hurried())
			return nil
		})
	}
	return m
}

// mergeIfDue runs on one goroutine. Its sources stay open, since only it takes runs out of the tail.
func (s *Store) mergeIfDue() (err error) {
	m := s.nextMerge()
	if m == nil && (!s.mover.rewrite.Load() || s.editions.now.Load().Moved.Number == 0) {
		return nil
	}
	number, endFiles := s.beginFiles()
	defer endFiles()
	var run *tail.Run
	if m != nil && m.Keys > 0 {
		run, err = writeRun(s.folder, number, func(add tail.Writer) (tail.RunInfo, error) { return m.Write(number, add, disk.IsDamage) })
		if err != nil {
			return err
		}
	}
	endTurn, err := s.takeTurn()
	if err != nil {
		if run != nil {
			run.Close()
		}
		return err
	}
	defer endTurn()
	now := s.editions.now.Load()
	cold := now.Tail
	if m != nil {
		cold = m.Result(cold, run)
	}
	err = s.publish(number, cold, run, now.Moved)
	if err == nil {
		s.mover.rewrite.Store(false)
	}
	return err
}

// rehearsal bounds the time for which a new edition is kept from questions, so that it can learn what they will ask.
const rehearsal = 2 * time.Minute

// rehearseEdition reads from a new edition what has been asked of the old. Without that, each move would make every familiar
// question a first-time one, and in a large fleet some branch has always just moved.
func (s *Store) rehearseEdition(t *edition) {
	began, old := time.Now(), s.editions.now.Load()
	more := func() bool {
		return time.Since(began) < rehearsal && !s.hurried() && s.editions.config.Background() == nil
	}
	if t.Tail == old.Tail || !more() {
		return
	}
	t.Rehearse(old.Tail, more)
	s.mu.RLock()
	tallies := slices.SortedFunc(maps.Keys(s.tallies.all), func(a, b *tally) int { return cmp.Compare(b.usedAt, a.usedAt) })
	s.mu.RUnlock()
	for _, was := range tallies {
		if was.moved == t.movedAfter(was.sinceSeq) || !more() {
			continue
		}
		s.rehearse(was, func(p *Snapshot) (*Table, error) {
			table, err := p.hotTableOf(was.tallyKey, t)
			if err == nil {
				err = p.write(func() { table.tally.usedAt = was.usedAt })
			}
			return table, err
		})
	}
}
