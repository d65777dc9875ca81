package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// errPastWatermark says that the log ends in entries which were never acknowledged, and that there is no room to make them last.
var errPastWatermark = errors.New("no room for the entries after the watermark")

func (s *Store) open() (err error) {
	began := time.Now()
	if err := s.folder.make(); err != nil {
		return err
	}
	s.folder, s.lock, err = s.folder.hold(syscall.LOCK_EX)
	if err != nil {
		return err
	}
	check := s.opts.Secret.ID([]byte("\x00whose folder"))
	s.owner = owner{s.opts.Branch, fmt.Sprintf("%016x", check.Hi), s.opts.Counters}
	if err := s.folder.initialize(s.owner, s.ownPolicy()); err != nil {
		return err
	}
	s.saved, err = s.folder.readState()
	if err != nil {
		return err
	}
	switch theirs := s.saved.owner; {
	case theirs.Branch != s.owner.Branch:
		return fmt.Errorf("the folder belongs to branch %q, not %q; use that branch's identity, or another folder", theirs.Branch, s.owner.Branch)
	case theirs.SecretCheck != s.owner.SecretCheck:
		return fmt.Errorf("the folder belongs to a fleet with another secret; use an identity from that fleet, or another folder")
	case len(s.owner.Counters) < len(theirs.Counters):
		return s.otherCounters()
	}
	// The last run may have died between renaming a file and syncing the folder.
	if err := s.folder.sync(); err != nil {
		return err
	}
	newest, err := s.recover()
	if err != nil {
		return err
	}
	if err := s.checkRenamed(); err != nil {
		return err
	}
	// After a boot, all that can be read is on the disk.
	now := s.opts.Uptime()
	sameBoot := s.manifest.Timeline.Boot == now.Boot || now.OfProcess
	unsure := newest.renewWatermark() != nil && sameBoot
	s.committer.log = newest.resume(s.saved.Segment)
	err = s.committer.log.moveStranded()
	if lacksRoom(err) && newest.conclusive {
		return errPastWatermark
	} else if lacksRoom(err) {
		// They may have been acknowledged, so they stay. Until they are sure to last, nothing is acknowledged, and no answer counts them.
		_ = s.logFailed(nil, err) // s.logErr has it
		s.unsure = sameBoot
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	// The head of a next segment does as well as the watermark. Without either, the folder can be backed up, but not counted.
	if unsure && s.committer.log.end.segment == newest.number {
		if err := s.committer.log.rotate(); err != nil {
			_ = s.logFailed(nil, err) // s.logErr has it
			s.unsure = true
		}
	}
	s.logEnd = s.committer.log.end
	sweep := func() {
		if err := errors.Join(s.sweep(), s.tidyTail()); err != nil {
			s.opts.Logger.Warn("could not remove old files", "error", err)
		}
	}
	if s.addingCounters() {
		sweep() // to make room
	}
	if err := s.addCounters(); err != nil {
		return err
	}
	if !s.addingCounters() { // a checkpoint that has failed may have renamed its state file all the same
		sweep()
	}
	s.mover.base.Store(int64(s.rows.Keys))
	s.opts.Logger.Info("opened the data folder", "dir", s.opts.Dir, "keys", s.keys(), "seq", s.manifest.Seq,
		"behind", s.manifest.behind(), "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// initialize starts a store in a folder that has never held a batch.
func (f folder) initialize(o owner, first policy) error {
	names, err := f.fs.List(f.dir)
	if err != nil || slices.Contains(names, stateName) {
		return err
	}
	for _, name := range names {
		if _, _, ours := parseName(name); !ours {
			continue
		}
		info, err := f.fs.Stat(f.path(name))
		if err != nil {
			return err
		}
		if name != fileName(logKind, 1) || info.Size() > logHeadBytes {
			return f.damage(stateName, 0, "the file is missing")
		}
	}
	log := &logWriter{folder: f}
	defer log.close()
	if err := log.rotate(); err != nil {
		return err
	}
	return f.writeState(&state{owner: o, Segment: 1, Manifest: &manifest{FirstPolicy: first}})
}

// recover loads the checkpoint s.saved and replays the log. It writes nothing,
// and returns the newest segment, closed.
func (s *Store) recover() (*segment, error) {
	s.manifest, s.loggedCounters = s.saved.Manifest.clone(), len(s.saved.Counters)
	s.filed.folder, s.filed.failed, s.manifest.filed = s.folder, s.noteDamage, &s.filed
	s.filed.saved.Store(new(s.saved.Digests))
	s.manifest.upgrade5()
	s.manifest.assumeHindsight()
	s.savedCounters = s.saved.Counters
	s.rows = rows.New(len(s.opts.Counters), min(len(s.opts.Counters), s.opts.limits.denseCounters))
	s.recapper.meter = item.NewMeter(len(s.opts.Counters), s.manifest.Seq)
	s.undo.width = 2 + max(s.rows.Dense, len(s.rows.Sparse))
	s.allowance.Store(s.saved.Allowance)
	free, err := s.loadValues()
	if err != nil {
		return nil, err
	}
	if err := s.loadIDs(free); err != nil {
		return nil, err
	}
	if err := s.loadEdition(); err != nil {
		return nil, err
	}
	for _, name := range baselineFiles(s.saved.Tail.files(), s.manifest) {
		// One that is damaged costs only its windows. One that is missing may have been moved, and can be put back.
		if _, err := s.folder.fs.Stat(s.folder.path(name)); errors.Is(err, fs.ErrNotExist) {
			return nil, s.folder.damage(name, 0, "the file is missing")
		}
	}
	if err := s.settleSixths(); err != nil {
		return nil, err
	}
	s.fresh = &freshKeys{home: s.unusedHome()}
	newest, err := s.replay()
	s.judgeEarlyBatches()
	return newest, err
}

// loadValues loads the checkpoint's counters, and returns which of its slots are free.
func (s *Store) loadValues() (free []bool, _ error) {
	st, r := s.saved, s.rows
	if st.Number == 0 {
		return nil, nil
	}
	counters := len(st.Counters)
	saved, err := s.folder.openCopy(fileName(valuesKind, st.Number), baseline{Slots: st.Slots, Counters: counters}, st.Manifest)
	if err != nil {
		return nil, err
	}
	defer saved.close()
	file, values := &saved.files[0].blockBuffer, new(column)
	free = make([]bool, 0, st.Slots)
	for chunk := range saved.chunks {
		first := uint32(chunk * rows.ChunkSlots)
		n := min(rows.ChunkSlots, st.Slots-first)
		for counter := range counters {
			if err := saved.column(chunk, counter, values); err != nil {
				return nil, err
			}
			for i, v := range values[:n] {
				if v > 0 {
					*r.At(first+uint32(i), counter) = v
					r.Largest = max(r.Largest, v)
					r.Sums.Add(counter, v)
				}
			}
		}
		if r.Largest > maxCounter {
			return nil, file.malformed(0)
		}
		if err := readFreeSlots(file, saved.chunks*counters+chunk, values); err != nil {
			return nil, err
		}
		for _, v := range values[:n] {
			free = append(free, v == 1)
		}
	}
	r.Home = r.Home[:st.Slots]
	return free, nil
}

// readFreeSlots reads a block of a values file that says which slots are free. Formats 1 to 3 have a byte for each slot, which is 0 if it is.
func readFreeSlots(f *blockBuffer, block int, isFree *column) error {
	clear(isFree[:])
	if f.format >= basedFormat {
		return isFree.add(f, block)
	}
	homes, err := f.get(block)
	for i, home := range homes[:min(len(homes), rows.ChunkSlots)] {
		if home == 0 {
			isFree[i] = 1
		}
	}
	return err
}

// loadIDs gives each slot that is not free the id that it has in the newest key file to name it.
func (s *Store) loadIDs(free []bool) error {
	r := s.rows
	var buf []byte
	for _, info := range slices.SortedFunc(slices.Values(s.saved.KeyFiles), func(a, b keyFileInfo) int { return cmp.Compare(a.Number, b.Number) }) {
		k, err := s.folder.openKeyFile(info)
		if err != nil {
			return err
		}
		s.keyFiles = append(s.keyFiles, k)
		for i := range k.firstSlots {
			err := k.eachBinding(i, &buf, func(slot uint32, _ int, id item.ID) {
				if slot < r.Slots() && !free[slot] {
					row := r.Row(slot)
					row[0], row[1], r.Home[slot] = id.Hi, id.Lo, k.Home
				}
			})
			if err != nil {
				return err
			}
		}
	}
	for slot, home := range r.Home {
		if home != 0 {
			r.Keys++
		} else if !free[slot] {
			return s.folder.damage(stateName, headerBytes, "its key files lack the key of slot %d", slot)
		}
	}
	r.RebuildIndex(0)
	s.weighKeyFiles()
	return nil
}

// lastSegment returns the number of the newest segment, which is at least first.
func (f folder) lastSegment(first uint64) (uint64, error) {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		if kind, number, ok := parseName(name); ok && kind == logKind {
			first = max(first, number)
		}
	}
	return first, err
}

// A checkpoint is due once the log has mostSegments segments. Each start may add one, so a branch that takes no
// batches would otherwise collect them for ever.
const mostSegments = 4

func (s *Store) replay() (*segment, error) {
	newest, bytes, err := s.folder.replay(s.saved.Segment, s.toWatermark, s.apply)
	if err == nil && newest.number-s.saved.Segment >= mostSegments {
		s.committer.changes++
	}
	s.committer.logged += bytes
	return newest, err
}

// replay passes on the entries of the log from a segment on. It returns the newest segment, closed, and the size of the log.
func (f folder) replay(first uint64, toWatermark bool, apply func([]byte) error) (_ *segment, bytes int64, _ error) {
	newest, err := f.lastSegment(first)
	if err != nil {
		return nil, 0, err
	}
	current, err := f.openSegment(first)
	if err != nil {
		return nil, 0, err
	}
	defer func() { current.file.Close() }()
	for number := first; number < newest; number++ {
		next, err := f.openSegment(number + 1)
		if err != nil {
			return nil, 0, err
		}
		_, err = current.replay(next.previous, next.previous, apply)
		current.file.Close()
		current = next
		if err != nil {
			return nil, 0, err
		}
		bytes += next.previous
	}
	if current.followed {
		return nil, 0, f.damage(fileName(logKind, newest+1), 0, "the file is missing")
	}
	if toWatermark && current.conclusive {
		current.size = current.synced
	}
	current.end, err = current.replay(current.synced, current.size, apply)
	return current, bytes + current.end, err
}
