// Package store keeps one branch's counters: durable before they are
// acknowledged, and readable at pinned snapshots while updates flow.
//
// Every key is bound to a slot, a small number. Memory holds one row for each
// slot (the key's id and its counters) and an index from ids to slots. The
// keys themselves stay on disk, sorted, since only prefixes and winners need
// them. docs/internals/format.md describes the files.
//
// Under it are the packages rows (that memory), manifest (all else that the store knows), disk (the
// folder, its log and its files of blocks), tail (the keys that have left memory), spaces (the counts by status,
// client and so on) and backup.
//
// One fact carries most of the design: a slot's counters only ever rise.
//
//   - A snapshot is the live rows, less the changes in an undo log (snapshot.go).
//   - The slots above a floor now include those above it at any snapshot, so one
//     short list serves every reader of the largest values (head.go).
//   - A window is a subtraction: the rows, less their values at a baseline (baseline.go).
//   - A slot that has not moved since the oldest baseline is 0 in every window, so
//     it can pass to a new key without being reset (forget.go).
//
// Baselines stay on disk too, mostly as the increase since an earlier one (copies.go), so a window
// takes next to no memory (span.go). What was learned about a selection is kept (tally.go), and
// brought up to date from a log of recent changes. Which slots it has is known from prefixes
// (filter.go), or from one pass over the keys (pass.go, sieve.go), as are their groups (tree.go).
// An index of words spares a filter most of that pass (wordfiles.go), and one that drops few keys scans only those (remainder.go).
// The widest directories are kept ready, and share their scans (wide.go, shared.go).
// Long work lets short reads pass (pace.go), and slows a flood (throttle.go).
// The number of keys has a limit (full.go).
//
// Memory holds only so many keys. The counts of the smallest move to the tail, on disk, and then
// their slots are freed too (moving.go, editions.go). A table adds up the two (table.go).
//
// The store knows which lineage it holds (lineage.go), and what it lacks of others (debts.go,
// adoption.go). It keeps a note of how far it has got outside its folder (note.go).
//
// Times come from the machine's uptime, and count only once two clocks have agreed
// on what it stands for (manifest/timeline.go, clock.go). Keys age only by time that has surely passed (ageing.go).
//
// One goroutine writes the log and changes the rows (commit.go), another writes
// checkpoints (checkpoint.go), and two get ready for the next questions (upkeep.go).
// Three more move keys to the tail, free their slots and merge its files. One has personal counts expire (personal.go).
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/uptime"
)

const (
	// DefaultKeyLimit is about 100 GB of disk.
	DefaultKeyLimit = 1_000_000_000
	// MaxKeyLimit keeps the counts of a histogram within 32 bits.
	MaxKeyLimit = 2_000_000_000
	// DefaultMemoryKeys is about 300 MB of memory with four counters.
	DefaultMemoryKeys = 5_200_000
	// MaxMemoryKeys leaves slots for the keys that come while others move, and for one more batch.
	MaxMemoryKeys = 20_000_000
	mostBound     = rows.MaxSlots - maxUpdates - 1
)

// Options say where a store lives and whose it is.
type Options struct {
	Dir    string
	Branch string
	Secret item.Secret
	// Counters names the counters. Nil means item.DefaultCounters. A folder that has only the first few gains the rest.
	Counters []string
	// Hour is the time between baselines, in whole seconds. Zero means an hour.
	Hour time.Duration
	// Retention is how far back questions may reach. Zero forgets nothing.
	Retention time.Duration
	// AwaitFleet means that Hour and Retention may be mistyped. Nothing is then forgotten by them until MatchFleet.
	AwaitFleet bool
	// Shorten is a person's word that the folder may forget by Retention, though it has kept more.
	Shorten bool
	// KeyLimit is how many keys make the store full (full.go). Zero means DefaultKeyLimit.
	KeyLimit int
	// MemoryKeys is how many keys memory holds before some move to the disk (moving.go). Zero means DefaultMemoryKeys.
	MemoryKeys int

	// Each of these has the obvious default.
	Now        func() time.Time
	Uptime     func() uptime.Reading
	FS         vfs.FS
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	limits limits
}

// limits bound the store's memory and files. They affect cost, and but for spaceBytes never an answer.
type limits struct {
	spaceBytes       int   // of the rows of each space other than that of objects
	denseCounters    int   // that every row has room for
	queueBytes       int   // batches waiting for the log
	minLogBytes      int64 // a checkpoint is never due sooner
	maxLogBytes      int64 // nor later
	freshBytes       int   // new keys held in memory until a checkpoint
	keyFiles         int
	sortKeys         int // new keys that are sorted in one step; at most 1<<16
	invertSlots      int // whose ranks in a new key file are found in one pass
	undoEntries      int // by which the undo log may grow before it is compacted
	keptUndo         int // in the heap, once compacted, if they cannot be spilled
	checkpointUndo   int // since a checkpoint began, before batches wait for it
	changes          int // of one counter that are kept for tallies to catch up with
	headSlots        int // a longer result is streamed from the index
	gatherSlots      int // for which a long read of a window goes to the baselines at once
	placedChunks     int // whose slots' directories a walk notes at once
	knownSlots       int // whose values in the baselines a span remembers
	tallies          int
	cacheBytes       int           // of all tallies, spans and sieves
	manyKeys         int           // new in one batch, beyond which memory makes room for them first
	treeBytes        int           // of all trees, before one grows
	groups           int           // directories in a tree, beyond which it serves no question
	keptDirectories  int           // beyond which a tree is not kept
	readyDirectories int           // in a tree that upkeep keeps ready
	codes            int           // prefixes at once; at most 255
	wideDirectories  int           // of those, how many upkeep keeps ready
	warmRest         time.Duration // between looks for what to get ready
	retry            time.Duration // after a failed checkpoint
	moveKeys         int           // in one move to the tail
	spareKeys        int           // that memory takes beyond MemoryKeys while others move
	patience         time.Duration // for which a batch is held, so that moves and checkpoints keep up
	digestFiles      uint64        // kept from before the last contact with a coordinator
	tail             tail.Limits
}

var defaultLimits = limits{
	denseCounters: 4, queueBytes: 48 << 20, minLogBytes: 1 << 20, maxLogBytes: 32 << 20, freshBytes: 10 << 20, keyFiles: 48,
	sortKeys: 1 << 12, invertSlots: 1 << 18, digestFiles: 1024, spaceBytes: 4 << 20,
	undoEntries: 3 << 17, keptUndo: 1 << 21, checkpointUndo: 1 << 18, changes: 1 << 17,
	headSlots: 1 << 18, gatherSlots: 1 << 15, placedChunks: 256, knownSlots: 1 << 15, tallies: 1024, cacheBytes: 20 << 20,
	treeBytes: 80 << 20, groups: 5 << 18, keptDirectories: 1 << 18, readyDirectories: lowNumbers, codes: 255, wideDirectories: 32, warmRest: warmEvery, retry: time.Second,
	moveKeys: 1_300_000, spareKeys: 700_000, manyKeys: 700_000, patience: 650 * time.Millisecond, tail: tail.DefaultLimits,
}

func (o *Options) complete() error {
	if o.Counters == nil {
		o.Counters = item.DefaultCounters()
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	if o.Uptime == nil {
		o.Uptime = uptime.Now
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.Hour = cmp.Or(o.Hour, time.Hour)
	o.KeyLimit = cmp.Or(o.KeyLimit, DefaultKeyLimit)
	o.MemoryKeys = cmp.Or(o.MemoryKeys, DefaultMemoryKeys)
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.limits = cmp.Or(o.limits, defaultLimits)
	switch {
	case len(o.Counters) == 0 || len(o.Counters) > item.MaxCounters:
		return fmt.Errorf("name 1 to %d counters, not %d", item.MaxCounters, len(o.Counters))
	case o.Hour < 0 || o.Hour%time.Second != 0:
		return fmt.Errorf("the hour must be a whole number of seconds, not %v", o.Hour)
	case o.Retention != 0 && o.Retention < o.Hour:
		return fmt.Errorf("the retention must be 0 or at least one hour (%v), not %v", o.Hour, o.Retention)
	case o.KeyLimit < 0 || o.KeyLimit > MaxKeyLimit:
		return fmt.Errorf("the key limit must be 1 to %d, not %d", MaxKeyLimit, o.KeyLimit)
	case o.MemoryKeys < 0 || o.MemoryKeys > MaxMemoryKeys:
		return fmt.Errorf("the keys in memory must be 1 to %d, not %d", MaxMemoryKeys, o.MemoryKeys)
	}
	return nil
}

// A Store is one branch's counters. Its methods are safe for concurrent use.
type Store struct {
	zones atomic.Pointer[parsedZones]

	opts    Options
	folder  disk.Folder
	lock    io.Closer
	owner   owner
	otherID item.ID // of item.OtherKey
	metrics *metrics
	// toWatermark has recovery leave out what was surely never acknowledged.
	toWatermark bool
	// loggedCounters is how many increments an update has in the log. Once a checkpoint has been written, that is all.
	loggedCounters int
	// savedCounters has the names in the state file, for the committer.
	savedCounters []string

	queue     queue
	committer committer
	workers   sync.WaitGroup
	stop      chan struct{}
	closeOnce sync.Once
	pace      pacer
	upkeepDue chan struct{}
	caughtUp  chan struct{}
	editions  editions
	mover     mover

	// Locks are taken in this order: a tally's; scanTurn, keysTurn or that of the prefixes; filesMu; mu.

	// scanTurn is held to scan, and keysTurn to read many keys. Several at once would all end late, and each would need its own memory.
	scanTurn, keysTurn sync.Mutex

	// filesMu is held to read files, and held for writing to retire them.
	// Updates never wait for it.
	filesMu  sync.RWMutex
	saved    *state  // the last checkpoint
	savedAt  *uint64 // its generation, if this process has written it
	keyFiles []*keyFile
	// keyFileBytes is their size.
	keyFileBytes atomic.Int64

	// matched is set once a coordinator has shown the same hour and retention.
	matched atomic.Bool
	// disputed is set while the last to speak has a longer retention, or none.
	disputed atomic.Bool
	// toldOfRetention is set once the log says why a shorter retention is not acted on.
	toldOfRetention atomic.Bool
	// resave asks for a checkpoint, since the last may rest on a damaged file.
	resave atomic.Bool
	// spoiled names the damaged baselines that mend last found.
	spoiled    atomic.Pointer[[]string]
	forgetting forgetting
	// diskLow is set while the disk has little room.
	diskLow atomic.Bool
	// allowance is how many more bytes baselines may take as increases, before one is whole again.
	allowance atomic.Int64
	// filed has the digests that have left the manifest's trail.
	filed manifest.FiledDigests

	// mu guards the rest. Nobody holds it over I/O, and readers let go of it
	// every few thousand rows. Only the committer changes the manifest, the rows'
	// values and logErr, so it reads them without the lock.
	mu     sync.RWMutex
	closed bool
	// epoch, too, is changed only by the committer.
	epoch    uint64
	manifest *manifest.Manifest
	logEnd   disk.LogEnd // of the entries that have applied
	rows     *rows.Rows
	fresh    *freshKeys // bound since the last checkpoint began
	frozen   *freshKeys // being written by a checkpoint, or nil
	undo     undoLog
	recapper recapper
	spaces   *spaces.History
	personal atomic.Pointer[window.Personal] // from KeepPersonal, and needs no lock
	changes  [item.MaxCounters]changeLog
	hearing  hearing
	boundary boundary
	// passed is from PassLogs. answered is the newest end of a window that a snapshot has given as whole, and needs no lock.
	passed   *int64
	logsHeld bool // from HoldLogs
	answered atomic.Int64
	tallies  tallies
	unsaved  map[uint64]*Snapshot // baselines that have no file yet, by seq
	// knownRevision is from HearRevision, and needs no lock.
	knownRevision atomic.Uint64
	// doubted is set while evidence of a loss could not be written down, and unlogged has that evidence.
	doubted  bool
	unlogged map[string]uint64
	// unsure is set while the last batches, or their watermark, may be only in the page cache.
	unsure                bool
	logErr, checkpointErr error
	damage                error
}

// Open opens the store in opts.Dir, creating it if need be. It refuses a folder
// that is in use, damaged, or of another branch or secret, or that has other counters.
func Open(opts Options) (*Store, error) {
	if err := opts.complete(); err != nil {
		return nil, err
	}
	s := newStore(opts)
	err := s.open()
	if errors.Is(err, errPastWatermark) {
		_ = s.release() // no write is outstanding
		s = newStore(opts)
		s.toWatermark = true
		err = s.open()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening %s: %w", opts.Dir, err), s.release())
	}
	if opts.Registerer != nil {
		if err := opts.Registerer.Register(s.metrics); err != nil {
			return nil, errors.Join(err, s.release())
		}
	}
	s.committer.process = repair.Start(s.manifest)
	s.beginEpoch()
	s.recallExcusedSkips()
	s.warmMemory()
	if s.addingCounters() {
		s.queue.signal()
	}
	s.workers.Go(s.commitLoop)
	s.workers.Go(s.upkeepLoop)
	s.workers.Go(s.warmLoop)
	s.workers.Go(s.expiryLoop)
	s.workers.Go(s.moveLoop)
	s.workers.Go(s.freeLoop)
	s.workers.Go(s.mergeLoop)
	return s, nil
}

func newStore(opts Options) *Store {
	s := &Store{
		opts:      opts,
		folder:    disk.Folder{FS: opts.FS, Dir: opts.Dir},
		otherID:   opts.Secret.ID(otherKey),
		stop:      make(chan struct{}),
		unsaved:   map[uint64]*Snapshot{},
		pace:      pacer{began: time.Now()},
		upkeepDue: make(chan struct{}, 1),
		caughtUp:  make(chan struct{}, 1),
	}
	s.tallies = tallies{all: map[*tally]struct{}{}, spans: map[spanKey]*span{}, sieves: map[sieveKey]*sieve{}}
	s.queue.wake = make(chan struct{}, 1)
	s.initEditions()
	s.metrics = newMetrics(s)
	return s
}

// Close stops the store. All that was acknowledged is already on disk, so it
// writes nothing. Tables that are still in use fail with ErrClosed.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		close(s.stop)
		s.workers.Wait()
		if s.opts.Registerer != nil {
			s.opts.Registerer.Unregister(s.metrics)
		}
		err = s.release()
	})
	return err
}

func (s *Store) release() error {
	s.filesMu.Lock()
	defer s.filesMu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	free(&s.tallies.prefixes.codes)
	for _, tr := range s.tallies.trees {
		tr.free()
	}
	s.undo.dropAll()
	s.rows.Free()
	s.fresh.free()
	s.frozen.free()
	for _, f := range s.keyFiles {
		f.Close()
	}
	s.editions.keepOnly(nil)
	s.committer.log.Close()
	if s.lock == nil {
		return nil
	}
	return s.lock.Close()
}

// NextBatch returns the number that the producer's next batch must have.
func (s *Store) NextBatch(producer string) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.Producers[producer].Batch + 1
}

// Health is what an operator should know about a store.
type Health struct {
	// Keys counts twice a key that has counts both in memory and in the tail.
	Keys int
	// DiskLow is set while the disk has little room left.
	DiskLow bool
	// Used is Keys, or more if they are long. The store is full once it reaches KeyLimit.
	Used, KeyLimit int
	// DiskError is why the last write failed, until one succeeds.
	DiskError error
	// Damage is the first damage that a reader has met.
	Damage error
	// Behind is set while acknowledged batches are, or may be, missing.
	Behind bool
	// Owed is the batch that each producer's replay must reach.
	Owed map[string]uint64
	// Unheard lists the producers that have not called since the disk was found to be old. A name that starts with "~" is another doubt.
	Unheard []string
	// Disputed is set from DisputeRetention until MatchFleet.
	Disputed bool
}

// Unvouched reports whether the store was restored, and waits for Vouch.
func (h Health) Unvouched() bool { return slices.Contains(h.Unheard, repair.Unvouched) }

// Unconfirmed reports whether the store was restored, and only a person can say that it lacks no producer.
func (h Health) Unconfirmed() bool { return slices.Contains(h.Unheard, repair.Unconfirmed) }

// AwaitsProducers reports whether some producer has yet to call.
func (h Health) AwaitsProducers() bool {
	return slices.ContainsFunc(h.Unheard, func(name string) bool { return !anonymous.Is(name) })
}

// BeyondReplay reports whether the store lacks batches that no replay can give it.
func (h Health) BeyondReplay() bool {
	return slices.ContainsFunc(slices.AppendSeq(slices.Clip(h.Unheard), maps.Keys(h.Owed)), func(name string) bool {
		return !repair.Replayable(name) && name != repair.Unvouched && name != repair.Unconfirmed
	})
}

// NearKeyLimit reports whether it is time to set a retention or raise the limit.
func (h Health) NearKeyLimit() bool { return h.Used >= h.KeyLimit-h.KeyLimit/4 }

// Seq returns how many batches the store has applied.
func (s *Store) Seq() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.Seq
}

// Epoch returns the epoch that a receipt would name now.
func (s *Store) Epoch() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.epoch
}

// Health returns the store's present condition.
func (s *Store) Health() Health {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Health{
		Keys: s.keys(), DiskLow: s.diskLow.Load(), Used: s.used(), KeyLimit: s.opts.KeyLimit,
		DiskError: cmp.Or(s.logErr, s.checkpointErr), Damage: s.damage, Disputed: s.disputed.Load(),
		Behind: s.doubted || s.unsure || s.manifest.Behind(),
		Owed:   maps.Clone(s.manifest.Owed), Unheard: slices.Sorted(maps.Keys(s.manifest.Unheard)),
	}
}

// noteDamage makes damage that one reader met known to the operator.
func (s *Store) noteDamage(err error) {
	if !disk.IsDamage(err) {
		return
	}
	s.mu.Lock()
	first := s.damage == nil
	s.damage = cmp.Or(s.damage, err)
	s.mu.Unlock()
	if first {
		s.opts.Logger.Error("the data folder is damaged", "error", err)
		s.resave.Store(true)
		s.queue.signal()
	}
}
