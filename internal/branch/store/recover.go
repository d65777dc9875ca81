package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/item"
)

// errPastWatermark says that the log ends in entries which were never acknowledged, and that there is no room to make them last.
var errPastWatermark = errors.New("no room for the entries after the watermark")

func (s *Store) open() (err error) {
	began := time.Now()
	if err := s.folder.Create(); err != nil {
		return err
	}
	s.folder, s.lock, err = s.folder.Lock(syscall.LOCK_EX)
	if err != nil {
		return err
	}
	check := s.opts.Secret.ID([]byte("\x00whose folder"))
	s.owner = owner{s.opts.Branch, fmt.Sprintf("%016x", check.Hi), s.opts.Counters}
	if err := initialize(s.folder, s.owner, s.ownPolicy()); err != nil {
		return err
	}
	s.saved, err = readState(s.folder)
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
	if err := s.folder.Sync(); err != nil {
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
	unsure := newest.RenewWatermark() != nil && sameBoot
	s.committer.log = newest.Resume(s.saved.Segment)
	err = s.committer.log.MoveStranded()
	if lacksRoom(err) && newest.Conclusive {
		return errPastWatermark
	} else if lacksRoom(err) {
		// They may have been acknowledged, so they stay. Until they are sure to last, nothing is acknowledged, and no answer counts them.
		_ = s.logFailed(nil, err) // s.logErr has it
		s.unsure = sameBoot
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrDisk, err)
	}
	// The head of a next segment does as well as the watermark. Without either, the folder can be backed up, but not counted.
	if unsure && s.committer.log.End.Segment == newest.Number {
		if err := s.committer.log.Rotate(); err != nil {
			_ = s.logFailed(nil, err) // s.logErr has it
			s.unsure = true
		}
	}
	s.logEnd = s.committer.log.End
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
		"behind", s.manifest.Behind(), "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// initialize starts a store in a folder that has never held a batch.
func initialize(f disk.Folder, o owner, first manifest.Policy) error {
	names, err := f.FS.List(f.Dir)
	if err != nil || slices.Contains(names, disk.StateName) {
		return err
	}
	for _, name := range names {
		if _, _, ours := disk.ParseName(name); !ours {
			continue
		}
		info, err := f.FS.Stat(f.Path(name))
		if err != nil {
			return err
		}
		if name != disk.FileName(disk.LogKind, 1) || info.Size() > disk.LogHeadBytes {
			return f.Damage(disk.StateName, 0, "the file is missing")
		}
	}
	log := &disk.LogWriter{Folder: f}
	defer log.Close()
	if err := log.Rotate(); err != nil {
		return err
	}
	return writeState(f, &state{owner: o, Segment: 1, Manifest: &manifest.Manifest{FirstPolicy: first}, spaces: spaces.Begin(0)})
}

// recover loads the checkpoint s.saved and replays the log. It writes nothing,
// and returns the newest segment, closed.
func (s *Store) recover() (*disk.Segment, error) {
	s.manifest, s.loggedCounters = s.saved.Manifest.Copy(), len(s.saved.Counters)
	s.filed.Folder, s.filed.Failed, s.manifest.Filed = s.folder, s.noteDamage, &s.filed
	s.filed.Saved.Store(new(s.saved.Digests))
	s.manifest.Upgrade5()
	s.manifest.AssumeHindsight()
	s.savedCounters, s.spaces = s.saved.Counters, s.saved.spaces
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
		if _, err := s.folder.FS.Stat(s.folder.Path(name)); errors.Is(err, fs.ErrNotExist) {
			return nil, s.folder.Damage(name, 0, "the file is missing")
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
	saved, err := openCopy(s.folder, disk.FileName(disk.ValuesKind, st.Number), manifest.Baseline{Slots: st.Slots, Counters: counters}, st.Manifest)
	if err != nil {
		return nil, err
	}
	defer saved.close()
	file, values := &saved.files[0].BlockBuffer, new(disk.Column)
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
			return nil, file.Malformed(0)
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
func readFreeSlots(f *disk.BlockBuffer, block int, isFree *disk.Column) error {
	clear(isFree[:])
	if f.Format >= disk.BasedFormat {
		return isFree.Add(f, block)
	}
	homes, err := f.Get(block)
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
		k, err := openKeyFile(s.folder, info)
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
			return s.folder.Damage(disk.StateName, disk.HeaderBytes, "its key files lack the key of slot %d", slot)
		}
	}
	r.RebuildIndex(0)
	s.weighKeyFiles()
	return nil
}

// A checkpoint is due once the log has mostSegments segments. Each start may add one, so a branch that takes no
// batches would otherwise collect them for ever.
const mostSegments = 4

func (s *Store) replay() (*disk.Segment, error) {
	newest, bytes, err := s.folder.ReplayLog(s.saved.Segment, s.toWatermark, func(entry []byte) error {
		err := s.apply(entry)
		if err == nil {
			s.tidySpaces()
		}
		return err
	})
	if err == nil && newest.Number-s.saved.Segment >= mostSegments {
		s.committer.changes++
	}
	s.committer.logged += bytes
	return newest, err
}
