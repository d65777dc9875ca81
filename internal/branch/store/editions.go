package store

// The tail on disk, as the store keeps it. An edition is a tail together with a copy of the counters that says how
// much of each slot's is in that tail. Memory counts only the rest.
//
// So moving counts to the tail changes no row. It makes a new edition, which a checkpoint then saves and gives to
// new tables. An edition is made from the oldest open snapshot, so it serves that one and all later ones. Open
// tables go on with the old edition, which gives the same answers. Only when the last of those has closed are the
// slots freed, just as those that a retention has emptied (forget.go).

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/tail"
	"github.com/fernway/treetop/internal/core/item"
)

// editionInfo is what the state file says of an edition.
type editionInfo struct {
	// Last is at least the number of every file of the tail that a state file has ever named.
	Last  uint64          `json:"last"`
	Moved movedInfo       `json:"moved"`
	Dead  uint64          `json:"dead"`
	Runs  []tail.PartInfo `json:"runs"`
}

// movedInfo describes a copy of the counters as they were when each slot's last moved. That was at most at batch Seq.
type movedInfo struct {
	Number   uint64 `json:"number"`
	Seq      uint64 `json:"seq"`
	Slots    uint32 `json:"slots"`
	Counters int32  `json:"counters"`
	// Keys is how many have moved in all, counting each time.
	Keys int64 `json:"keys"`
}

func (info *editionInfo) files() (names []string) {
	if info.Moved.Number > 0 {
		names = append(names, disk.FileName(disk.MovedKind, info.Moved.Number), disk.FileName(disk.DeadKind, info.Dead))
	}
	for _, run := range info.Runs {
		names = append(names, disk.FileName(disk.RunKind, run.Number))
	}
	return names
}

// An edition never changes.
type edition struct {
	editionInfo
	*tail.Tail
	adopted chan struct{} // closed once a checkpoint has saved it
}

// movedAfter returns the copy that a window needs if it starts at a baseline. One that is newer than the copy needs none.
func (t *edition) movedAfter(since uint64) movedInfo {
	if since >= t.Moved.Seq {
		return movedInfo{}
	}
	return t.Moved
}

// fileOf returns the run with a name, or nil.
func (t *edition) fileOf(name string) *runFile {
	for _, run := range t.Tail.Runs() {
		if file := run.File().(*runFile); file.Name == name {
			return file
		}
	}
	return nil
}

// editions has the store's editions. It is changed under Store.mu, and loses one only under filesMu too.
type editions struct {
	config tail.Config
	// now is the one for new tables, which the last checkpoint has. Next is waiting for a checkpoint, or is nil.
	now       atomic.Pointer[edition]
	next      *edition
	adoptedAt time.Time // of the last move
	// open has all whose files are kept.
	open []*edition
	// last is the last number given to new files, and making has those that are still being written.
	last   uint64
	making []uint64
	// turn is held from reading the newest edition until its successor has been saved.
	turn chan struct{}
}

func (s *Store) initEditions() {
	paced := func(pace func()) func() error {
		return func() error {
			pace()
			select {
			case <-s.stop:
				return ErrClosed
			default:
				return nil
			}
		}
	}
	es := &s.editions
	es.config = tail.Config{
		Secret: s.opts.Secret, Counters: len(s.opts.Counters), Limits: s.opts.limits.tail,
		Read: paced(s.pace.read), Background: paced(s.paceMerge),
		Moving: paced(s.pace.background),
	}
	es.open = []*edition{{Tail: tail.Empty(&es.config)}}
	es.now.Store(es.open[0])
	es.turn = make(chan struct{}, 1)
	s.mover.moveDue, s.mover.freeDue, s.mover.mergeDue = make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)
}

// loadEdition opens the checkpoint's edition.
func (s *Store) loadEdition() (err error) {
	info := s.saved.Tail
	if info.Moved.Number == 0 {
		return nil
	}
	var runs []*tail.Run
	defer func() {
		for i := 0; err != nil && i < len(runs); i++ {
			runs[i].Close()
		}
	}()
	for _, part := range info.Runs {
		run, err := openRun(s.folder, part.RunInfo)
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	dead, err := s.folder.OpenBlocks(disk.FileName(disk.DeadKind, info.Dead))
	if err != nil {
		return err
	}
	defer dead.Close()
	t := &edition{editionInfo: info}
	t.Tail, err = tail.Open(&s.editions.config, info.Runs, runs, &runFile{BlockFile: dead})
	if err == nil {
		s.editions.now.Store(t)
		s.editions.open, s.editions.last = []*edition{t}, info.Last
	}
	return err
}

// newest returns the edition that the next checkpoint saves.
func (es *editions) newest() *edition {
	if es.next != nil {
		return es.next
	}
	return es.now.Load()
}

func (es *editions) adopt(saved *edition) {
	if saved == es.next {
		if saved.Moved != es.now.Load().Moved {
			es.adoptedAt = time.Now()
		}
		es.now.Store(saved)
		es.next = nil
		close(saved.adopted)
	}
}

// keepOnly closes the runs of all other editions.
func (es *editions) keepOnly(kept []*edition) {
	for _, t := range es.open {
		for _, run := range t.Tail.Runs() {
			if !slices.ContainsFunc(kept, func(t *edition) bool { return slices.Contains(t.Tail.Runs(), run) }) {
				run.Close()
			}
		}
	}
	es.open = kept
}

// useEdition keeps the files of an edition, or with nil of the present one, until the snapshot closes. The caller holds Store.mu.
func (p *Snapshot) useEdition(e *edition) *edition {
	e = cmp.Or(e, p.store.editions.now.Load())
	p.editions = append(p.editions, e)
	return e
}

// pinEdition returns the present edition, and a snapshot that keeps its files. The caller closes that soon.
func (s *Store) pinEdition() (*Snapshot, *edition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.pinLocked(s.opts.Now(), true)
	return p, p.useEdition(nil)
}

// oldestEdition returns the one in use that has moved least. The caller holds s.mu.
func (s *Store) oldestEdition() *edition {
	oldest := s.editions.now.Load()
	for _, p := range s.undo.pins {
		for _, e := range p.editions {
			if e.Moved.Number < oldest.Moved.Number {
				oldest = e
			}
		}
	}
	return oldest
}

// openMoved opens the copy of some edition, unless that is no longer in use.
func (s *Store) openMoved(m movedInfo) (*copyReader, error) {
	if m.Number == 0 {
		return &copyReader{}, nil
	}
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	s.mu.RLock()
	kept := slices.ContainsFunc(s.editions.open, func(e *edition) bool { return e.Moved == m })
	s.mu.RUnlock()
	if !kept {
		return nil, ErrSnapshotLost
	}
	return openCopy(s.folder, disk.FileName(disk.MovedKind, m.Number), manifest.Baseline{Slots: m.Slots, Counters: int(m.Counters)}, new(manifest.Manifest))
}

// beginFiles returns the number for the files of a new edition. They are not tidied away until end is called.
func (s *Store) beginFiles() (number uint64, end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	es := &s.editions
	es.last++
	number, es.making = es.last, append(es.making, es.last)
	return number, func() {
		s.mu.Lock()
		es.making = without(es.making, number)
		s.mu.Unlock()
		s.mover.untidy.Store(true)
		wake(s.mover.mergeDue)
	}
}

// takeTurn waits until nobody else is making the next edition.
func (s *Store) takeTurn() (end func(), _ error) {
	select {
	case s.editions.turn <- struct{}{}:
		return func() { <-s.editions.turn }, nil
	case <-s.stop:
		return nil, ErrClosed
	}
}

// publish makes a tail the store's, and returns once a checkpoint has saved it. The caller has the turn.
// Fresh is the run that only this tail has, or nil. It is closed after a failure.
func (s *Store) publish(number uint64, cold *tail.Tail, fresh *tail.Run, moved movedInfo) error {
	err := s.folder.WriteBlocks(disk.FileName(disk.DeadKind, number), func(w *disk.BlockWriter) error { return cold.WriteDead(tailWriter(w)) })
	if err != nil {
		if fresh != nil {
			fresh.Close()
		}
		return err
	}
	es := &s.editions
	s.mu.Lock()
	t := &edition{editionInfo{es.last, moved, number, cold.Info()}, cold, make(chan struct{})}
	es.open = append(es.open, t)
	s.mu.Unlock()
	s.rehearseEdition(t)
	s.mu.Lock()
	es.next = t
	s.mu.Unlock()
	s.askForCheckpoint()
	select {
	case <-t.adopted:
		return nil
	case <-s.stop:
		return ErrClosed
	}
}

func (s *Store) askForCheckpoint() {
	s.resave.Store(true)
	s.queue.signal()
}

// tidyTail closes the editions that no table uses, and removes the tail's files that no other has.
func (s *Store) tidyTail() error {
	// Whatever is listed first is by then being made, or is in an edition, or never will be.
	names, err := s.folder.FS.List(s.folder.Dir)
	var keep []string
	es := &s.editions
	s.filesMu.Lock()
	s.mu.Lock()
	es.keepOnly(slices.DeleteFunc(slices.Clone(es.open), func(t *edition) bool { return !s.usesEdition(t) }))
	for _, t := range es.open {
		keep = append(keep, t.files()...)
	}
	for t := range s.tallies.all {
		if t.holders == 0 && !slices.ContainsFunc(es.open, func(e *edition) bool { return e.movedAfter(t.sinceSeq) == t.moved }) {
			s.tallies.drop(t)
		}
	}
	making := slices.Clone(es.making)
	s.mu.Unlock()
	s.filesMu.Unlock()
	for _, name := range names {
		kind, number, ours := disk.ParseName(strings.TrimSuffix(name, disk.TempSuffix))
		if ours && disk.IsTailKind(kind) && !slices.Contains(keep, name) && !slices.Contains(making, number) {
			// The name may be that of a temporary file which has been renamed since.
			if failure := s.folder.FS.Remove(s.folder.Path(name)); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

// usesEdition reports whether an edition's files must be kept. The caller holds s.mu.
func (s *Store) usesEdition(t *edition) bool {
	es := &s.editions
	return t == es.now.Load() || t == es.next || slices.Contains(es.making, t.Dead) ||
		slices.ContainsFunc(s.undo.pins, func(p *Snapshot) bool { return slices.Contains(p.editions, t) })
}

// distinctKeys counts once the keys that are in both memory and the tail, if the tail can be read. The caller may read the rows.
func (s *Store) distinctKeys() int {
	keys, cold := s.keys(), s.editions.now.Load()
	const steps = 256
	var slots []uint32
	for i := uint64(0); i < steps && len(cold.editionInfo.Runs) > 0; i++ {
		slots = s.rows.Within(slots[:0], []uint64{i * (1 << 64 / steps)}, 1<<64/steps-1)
		ids := make([]item.ID, len(slots))
		for i, slot := range slots {
			ids[i] = s.rows.ID(slot)
		}
		slices.SortFunc(ids, item.ID.Compare)
		totals, _ := cold.Totals(ids, s.manifest.Horizon) // damage is reported with the file
		for _, total := range totals {
			if total != [item.MaxCounters]uint64{} {
				keys--
			}
		}
	}
	return keys
}

// A runFile is a block file as the tail reads it.
type runFile struct {
	*disk.BlockFile
	// mu is held to read, and held for writing to close.
	mu     sync.RWMutex
	closed bool
	// patch is set once a backup has failed.
	patch atomic.Pointer[backup.Patch]
}

func openRun(f disk.Folder, info tail.RunInfo) (*tail.Run, error) {
	file, err := f.OpenBlocks(disk.FileName(disk.RunKind, info.Number))
	if err != nil {
		return nil, err
	}
	vfs.RandomReadsOption.Apply(file.File)
	run, err := tail.OpenRun(info, &runFile{BlockFile: file})
	if err != nil {
		file.Close()
	}
	return run, err
}

// The kernel would read ahead from a column into the text beside it, so it is told not to. Only after longStretch bytes in a row is it asked to.
const longStretch = 512 << 10

func (f *runFile) Reader(ahead bool) func(int) ([]byte, error) {
	blocks := disk.BlockBuffer{BlockFile: f.BlockFile, Ahead: ahead}
	var start, asked int64 // of the stretch that is being read, and the end of what the kernel has been asked for
	return func(block int) ([]byte, error) {
		f.mu.RLock()
		defer f.mu.RUnlock()
		if f.closed {
			return nil, ErrSnapshotLost
		}
		end := blocks.End
		b, err := blocks.Get(block)
		if at := f.Offsets[blocks.End]; blocks.First != end && blocks.End != end {
			start, asked = at, at
		} else if at-start > longStretch && asked-at < longStretch {
			asked = max(asked, at) + 2*longStretch
			_ = f.File.Prefetch(asked-2*longStretch, 2*longStretch) // only a hint
		}
		if err == nil && backup.IsFiller(b) {
			return nil, f.Malformed(block)
		}
		return b, err
	}
}

func (f *runFile) Size() int64 { return f.BlockFile.Size }

func (f *runFile) Close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.closed {
		f.closed = true
		f.BlockFile.Close()
	}
}

func (f *runFile) member() (backup.Member, error) {
	return backup.MemberOf(f.BlockFile, f.patch.Load())
}

// findBadRuns gives each run the patch with which later backups will copy it (salvage.go).
func (s *Store) findBadRuns() {
	s.mu.Lock()
	p := s.pinLocked(s.opts.Now(), false)
	e := p.useEdition(nil)
	s.mu.Unlock()
	defer p.Close()
	for _, run := range e.Tail.Runs() {
		f := run.File().(*runFile)
		again, err := f.OpenAgain(true)
		if err != nil {
			continue
		}
		patch := s.findBadBlocks(again)
		again.Close()
		if block, contents := run.Index(); patch.IsBad(block) {
			patch.Remade[block] = contents
		}
		f.patch.Store(patch)
		if len(patch.Bad) > 0 {
			s.opts.Logger.Warn("a file of the tail is damaged; the next backups may lack the counts of some keys", "file", f.Name, "blocks", len(patch.Bad))
		}
	}
}

// tailWriter returns w as the tail writes to it.
func tailWriter(w *disk.BlockWriter) tail.Writer {
	var buf []byte
	return func(block []byte) error {
		buf = w.Add(append(buf, block...))
		return w.Err
	}
}
