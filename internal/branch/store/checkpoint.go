package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/branch/store/spaces"
	"github.com/fernway/treetop/internal/core/item"
)

// mergeWidth is how many key files become one when there are too many.
const mergeWidth = 8

// Once a checkpoint has mergeKeysAtOnce keys to rewrite, further worn files wait for the next.
const mergeKeysAtOnce = 1 << 19

// mostUnsaved is how many baselines may be waiting for their files. A checkpoint frees no room
// until it has written them all, so this bounds the room that a branch needs after a full disk.
const mostUnsaved = 2

// An owner says whose counters a folder holds.
type owner struct {
	Branch string `json:"branch"`
	// SecretCheck tells fleets' secrets apart without giving one away.
	SecretCheck string   `json:"secret_check"`
	Counters    []string `json:"counters"`
}

// A state is a checkpoint: the contents of the state file, which names the rest.
type state struct {
	owner
	// Number names the values file; 0 means that there is none yet.
	Number uint64 `json:"number"`
	// Segment is the first segment of the log that is not in the checkpoint.
	Segment  uint64             `json:"segment"`
	Slots    uint32             `json:"slots"`
	KeyFiles []keyFileInfo      `json:"key_files"`
	Manifest *manifest.Manifest `json:"ledger"`
	// Allowance is Store.allowance.
	Allowance int64                `json:"allowance,omitempty"`
	Tail      editionInfo          `json:"tail,omitzero"`
	Digests   manifest.DigestFiles `json:"digest_files,omitzero"`
	// spaces is in the blocks after the first.
	spaces *spaces.History
}

// files lists what the state needs besides itself and the log.
func (st *state) files() []string {
	names := append(baselineFiles(st.Tail.files(), st.Manifest), st.Digests.Names()...)
	if st.Number > 0 {
		names = append(names, disk.FileName(disk.ValuesKind, st.Number))
	}
	for _, k := range st.KeyFiles {
		names = append(names, disk.FileName(disk.KeysKind, k.Number))
	}
	return names
}

func baselineFiles(names []string, l *manifest.Manifest) []string {
	for _, m := range l.Baselines {
		if m.Seq > 0 {
			names = append(names, disk.FileName(disk.BaselineKind, m.Seq))
		}
	}
	return names
}

// writeState makes a checkpoint the one from which recovery starts.
func writeState(f disk.Folder, st *state) error {
	text, err := json.Marshal(st)
	if err == nil {
		err = f.Sync() // the files that it names come first
	}
	if err == nil {
		err = f.WriteBlocks(disk.StateName, func(w *disk.BlockWriter) error {
			w.Add(text)
			for _, block := range st.spaces.Blocks() {
				w.Add(block)
			}
			return nil
		})
	}
	if err == nil {
		err = f.Sync()
	}
	return err
}

func readState(f disk.Folder) (*state, error) {
	file, err := f.OpenBlocks(disk.StateName)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := file.Read(0, new([]byte))
	if err != nil {
		return nil, err
	}
	st := new(state)
	if json.Unmarshal(text, st) != nil || st.Manifest == nil || st.Slots > rows.MaxSlots {
		return nil, file.Malformed(0)
	}
	st.Manifest.Upgrade(len(st.Counters))
	return st, st.readSpaces(file)
}

// backlog measures the updates that are in the log and in no checkpoint. Its unit is the amount that makes a
// checkpoint due, which grows with the store because the cost of a checkpoint does.
func (s *Store) backlog() int64 {
	return max(s.committer.logged/s.dueBytes(), int64(s.fresh.bytes()/s.opts.limits.freshBytes))
}

func (s *Store) dueBytes() int64 {
	return min(max(32*int64(s.rows.Keys), s.opts.limits.minLogBytes), s.opts.limits.maxLogBytes)
}

// checkpointLag measures how far batches have run ahead of the checkpoints. From 1 on they are
// slowed, and from 2 on held. The caller holds s.mu.
func (s *Store) checkpointLag() float64 {
	h, limits := &s.undo, &s.opts.limits
	lag := max(float64(s.committer.logged)/float64(s.dueBytes())-1, float64(s.fresh.bytes())/float64(limits.freshBytes))
	if s.committer.checkpointed != nil {
		lag = max(lag, float64(h.internalEntries())/float64(limits.checkpointUndo))
	}
	return lag
}

func (s *Store) checkpointDue() bool {
	return s.backlog() > 0 || s.committer.changes > 0 || s.addingCounters()
}

// paceCheckpoints begins a checkpoint if one is due, and keeps batches from
// running so far ahead that memory, the log or the next checkpoint would grow
// without bound. They are held while the checkpoint is at work, and refused while it is failing.
func (s *Store) paceCheckpoints() (held bool, refusal error) {
	c := &s.committer
	if s.resave.Swap(false) {
		c.changes++
	}
	if c.checkpointed == nil && s.checkpointDue() {
		refusal = s.beginCheckpoint()
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.forgetting.inTheWay.Store(s.backlog() > 0)
	lag := s.checkpointLag()
	if s.addingCounters() || len(s.unsaved) >= mostUnsaved {
		lag = 2
	}
	if lag < 1 {
		return false, nil
	}
	if s.checkpointErr != nil {
		refusal = fmt.Errorf("%w: %w", ErrDisk, s.checkpointErr)
	}
	return refusal == nil && lag >= 2, refusal
}

// A checkpoint saves the store as it was at the start of a segment of the log.
type checkpoint struct {
	*Store
	pin       *Snapshot
	edition   *edition
	baselines []*Snapshot // still to be saved, oldest first
	state     state
	// merging holds the key files that merged replaces.
	merging []*keyFile
	merged  keyFileInfo
	// planFailed is set if one of them has turned out to be damaged.
	planFailed bool
	// homes maps a slot's home in memory to its home in the checkpoint.
	homes [256]uint8
}

// beginCheckpoint runs on the committer. It fixes the state that the checkpoint will save, and leaves the writing
// to another goroutine.
func (s *Store) beginCheckpoint() error {
	cp := s.committer.unfinished
	s.committer.unfinished = nil
	if cp == nil {
		var err error
		cp, err = s.newCheckpoint()
		if err != nil {
			return err
		}
	}
	done := make(chan struct{})
	s.committer.checkpointed = done
	s.workers.Go(func() {
		defer close(done)
		cp.run()
	})
	return nil
}

func (s *Store) newCheckpoint() (*checkpoint, error) {
	c := &s.committer
	if err := c.log.Rotate(); err != nil {
		return nil, s.logFailed(nil, err)
	}
	s.mu.Lock()
	cp := &checkpoint{Store: s, pin: s.pinLocked(s.opts.Now(), true), edition: s.editions.newest()}
	for _, seq := range slices.Sorted(maps.Keys(s.unsaved)) {
		cp.baselines = append(cp.baselines, s.unsaved[seq])
	}
	s.frozen, s.fresh = s.fresh, &freshKeys{home: s.unusedHome()}
	s.mu.Unlock()
	cp.state = state{owner: s.owner, Number: s.saved.Number + 1, Segment: c.log.End.Segment, Slots: cp.pin.slots, Manifest: cp.pin.manifest}
	cp.state.Tail = cp.edition.editionInfo
	cp.state.spaces = cp.pin.spaces
	c.logged, c.changes = 0, 0
	return cp, nil
}

// unusedHome returns a home that no keys have.
func (s *Store) unusedHome() (home uint8) {
	for home = 1; ; home++ {
		if !slices.ContainsFunc(s.keyFiles, func(k *keyFile) bool { return k.Home == home }) &&
			!slices.ContainsFunc(s.keysInMemory(), func(f *freshKeys) bool { return f != nil && f.home == home }) {
			return home
		}
	}
}

// run tries until the checkpoint is written or the store closes. Each try
// writes the same files, so it does not matter how far the one before it got.
func (cp *checkpoint) run() {
	began := time.Now()
	cp.plan()
	for failures := 0; ; failures++ {
		err := cp.write()
		for err != nil && cp.planFailed {
			cp.noteDamage(err)
			cp.plan()
			err = cp.write()
		}
		if err != nil {
			cp.noteDamage(err)
			err = fmt.Errorf("writing a checkpoint: %w", err)
		}
		cp.mu.Lock()
		cp.checkpointErr = err
		cp.mu.Unlock()
		if err == nil {
			break
		}
		if failures == 0 {
			cp.opts.Logger.Error("a checkpoint failed, and will be tried again", "error", err)
			cp.queue.signal() // batches that were held must now be refused
		}
		if !cp.awaitRetry(err, failures, 0) {
			return
		}
	}
	cp.pin.Close()
	cp.metrics.checkpointSeconds.Observe(time.Since(began).Seconds())
	if err := errors.Join(cp.sweep(), cp.forget()); err != nil && !errors.Is(err, ErrClosed) {
		cp.noteDamage(err)
		cp.opts.Logger.Warn("tidying failed, and will be tried again after the next checkpoint", "error", err)
	}
}

// plan chooses the key files to merge: those of which a third is forgotten, and
// some of like size if there are too many. A damaged one stays as it is until all its keys are forgotten.
func (cp *checkpoint) plan() {
	cp.merging, cp.state.KeyFiles, cp.homes, cp.planFailed = nil, nil, [256]uint8{}, false
	var live [256]int
	for first := uint32(0); first < cp.pin.slots; first += rows.ChunkSlots {
		cp.pace.background()
		cp.mu.RLock()
		for _, home := range cp.rows.Home[first:min(first+rows.ChunkSlots, cp.pin.slots)] {
			live[home]++
		}
		cp.mu.RUnlock()
	}
	cp.mu.RLock()
	cp.merged = keyFileInfo{Number: 2*cp.state.Number + 1, Home: cp.unusedHome()}
	cp.mu.RUnlock()

	files := slices.SortedStableFunc(slices.Values(cp.keyFiles), func(a, b *keyFile) int { return cmp.Compare(live[a.Home], live[b.Home]) })
	var crowd []*keyFile
	mostFiles, mostKeys := cp.opts.limits.keyFiles, mergeKeysAtOnce
	if cp.hurried() { // batches wait for a long checkpoint, and moves will soon have emptied these files
		mostFiles, mostKeys = mostFiles*3/2, mostKeys/4
	}
	if sound := slices.DeleteFunc(slices.Clone(files), func(k *keyFile) bool { return k.unmergeable }); len(sound) >= mostFiles {
		crowd = mostAlike(sound, &live)
	}
	for _, k := range files {
		worn := cp.isWorn(k, k.Keys-live[k.Home]) && len(cp.merging) < mergeWidth && cp.merged.Keys < mostKeys && !k.unmergeable
		if worn || live[k.Home] == 0 || slices.Contains(crowd, k) {
			cp.merging = append(cp.merging, k)
			cp.merged.Keys += live[k.Home]
			cp.homes[k.Home] = cp.merged.Home
		} else {
			cp.state.KeyFiles = append(cp.state.KeyFiles, k.keyFileInfo)
			cp.homes[k.Home] = k.Home
		}
	}
	cp.homes[cp.frozen.home] = cp.frozen.home
	for _, info := range []keyFileInfo{cp.frozenInfo(), cp.merged} {
		if info.Keys > 0 {
			cp.state.KeyFiles = append(cp.state.KeyFiles, info)
		}
	}
}

// isWorn reports whether a third of a file's keys have been forgotten. If the files are
// so large that they make the store full, it is enough that those may be a third of its bytes.
// Each move to the tail takes a quarter of every file, so in a bulk load it waits for two thirds.
func (cp *checkpoint) isWorn(k *keyFile, forgotten int) bool {
	if cp.hurried() {
		return 3*forgotten >= 2*k.Keys
	}
	full := cp.storedBytes()/keyBytes >= int64(cp.opts.KeyLimit)
	return 3*forgotten >= k.Keys || full && 3*item.MaxKeyBytes*int64(forgotten) >= k.Size
}

// mostAlike chooses mergeWidth key files of similar size to merge. Of the runs of neighbours in order of size, it
// takes the one whose sum is the highest multiple of its largest file, so that each key is seldom rewritten.
// Merging the smallest files instead would copy one file again and again for a trickle of new keys.
func mostAlike(files []*keyFile, live *[256]int) (best []*keyFile) {
	width, mostGrowth := min(mergeWidth, len(files)), 0.0
	for end := width; end <= len(files); end++ {
		keys := 0
		for _, k := range files[end-width : end] {
			keys += live[k.Home]
		}
		growth := float64(keys+1) / float64(live[files[end-1].Home]+1)
		if growth > mostGrowth {
			best, mostGrowth = files[end-width:end], growth
		}
	}
	return best
}

func (cp *checkpoint) frozenInfo() keyFileInfo {
	return keyFileInfo{Number: 2 * cp.state.Number, Home: cp.frozen.home, Keys: cp.frozen.len()}
}

func (cp *checkpoint) write() error {
	for ; len(cp.baselines) > 0; cp.baselines = cp.baselines[1:] {
		pin := cp.baselines[0]
		if err := pin.saveBaseline(); err != nil {
			return err
		}
		cp.mu.Lock()
		delete(cp.unsaved, pin.Seq())
		pin.closeLocked()
		cp.mu.Unlock()
	}
	if err := cp.fileDigests(); err != nil {
		return err
	}
	cp.state.Allowance = cp.allowance.Load()
	err := cp.pin.saveValues(disk.FileName(disk.ValuesKind, cp.state.Number), cp.writeFreeSlots)
	if err != nil {
		return err
	}
	var added []*keyFile
	add := func(info keyFileInfo, source func() keySource) error {
		if info.Keys == 0 {
			return nil
		}
		k, err := cp.pin.writeKeyFile(info, source())
		if err == nil {
			added = append(added, k)
		}
		return err
	}
	order := scratch[uint16](cp.frozen.len())
	err = add(cp.frozenInfo(), func() keySource { return cp.frozen.sorted(order, cp.opts.limits.sortKeys, cp.pace.background) })
	freeScratch(&order)
	if err == nil {
		err = add(cp.merged, cp.mergedKeys)
	}
	if err == nil {
		err = writeState(cp.folder, &cp.state)
	}
	if err != nil {
		for _, k := range added {
			k.Close()
		}
		return err
	}
	cp.adopt(added)
	return nil
}

// writeFreeSlots writes a column for each chunk, with a 1 for each slot that has no key.
func (cp *checkpoint) writeFreeSlots(w *disk.BlockWriter) {
	var block []byte
	isFree := new(disk.Column)
	for first := uint32(0); first < cp.pin.slots; first += rows.ChunkSlots {
		cp.pace.background()
		clear(isFree[:])
		cp.mu.RLock()
		for i, home := range cp.rows.Home[first:min(first+rows.ChunkSlots, cp.pin.slots)] {
			if cp.homes[home] == 0 {
				isFree[i] = 1
			}
		}
		cp.mu.RUnlock()
		block = w.Add(isFree.Append(block))
	}
}

// mergedKeys returns the keys of the merging files that are not forgotten.
func (cp *checkpoint) mergedKeys() keySource {
	var sources []keySource
	for _, k := range cp.merging {
		if k.unmergeable { // all its keys are forgotten
			continue
		}
		next := k.source(func(slots []uint32) error {
			cp.pace.background()
			cp.mu.RLock()
			defer cp.mu.RUnlock()
			for i, slot := range slots {
				if !cp.rows.IsAt(slot, k.Home) {
					slots[i] = unwanted
				}
			}
			return nil
		})
		sources = append(sources, func() ([]byte, uint32, error) {
			key, slot, err := next()
			// A disk that fails every read must not use up the 256 homes.
			if disk.IsDamage(err) || disk.IsUnreadable(err) && len(cp.state.KeyFiles) < len(cp.homes)/2 {
				k.unmergeable, cp.planFailed = true, true
			}
			return key, slot, err
		})
	}
	return mergeKeys(sources)
}

// adopt makes readers use the key files that the checkpoint has written.
func (cp *checkpoint) adopt(added []*keyFile) {
	cp.filesMu.Lock()
	defer cp.filesMu.Unlock()
	saved := cp.state
	cp.saved, cp.savedAt = &saved, new(cp.pin.generation)
	cp.filed.Saved.Store(new(saved.Digests))
	for _, k := range cp.merging {
		cp.keyFiles = without(cp.keyFiles, k)
		k.Close()
	}
	cp.keyFiles = append(cp.keyFiles, added...)
	cp.weighKeyFiles()
	// Whoever needs to know which file is a slot's home holds filesMu.
	for first := uint32(0); cp.merged.Keys > 0 && first < cp.state.Slots; first += rows.ChunkSlots {
		cp.pace.step()
		cp.mu.Lock()
		homes := cp.rows.Home[first:min(first+rows.ChunkSlots, cp.state.Slots)]
		for i, home := range homes {
			if cp.homes[home] == cp.merged.Home {
				homes[i] = cp.merged.Home
			}
		}
		cp.mu.Unlock()
	}
	cp.mu.Lock()
	cp.frozen.free()
	cp.frozen = nil
	cp.editions.adopt(cp.edition)
	cp.mu.Unlock()
}

// sweep removes the files that neither the last checkpoint nor a snapshot needs. The tail's are left to tidyTail.
func (s *Store) sweep() error {
	s.filesMu.Lock()
	keep, segment := s.saved.files(), s.saved.Segment
	s.mu.RLock()
	for _, p := range s.undo.pins {
		keep = baselineFiles(keep, p.manifest)
	}
	s.mu.RUnlock()
	s.filesMu.Unlock()
	names, err := s.folder.FS.List(s.folder.Dir)
	for _, name := range names {
		base, temporary := strings.CutSuffix(name, disk.TempSuffix)
		kind, number, ours := disk.ParseName(base)
		if kind == disk.LogKind && number >= segment { // the committer may be starting it
			continue
		}
		if ours && !disk.IsTailKind(kind) && (temporary || !slices.Contains(keep, name)) {
			// A file that is to have no name may have lost it since the list was made.
			if failure := s.folder.FS.Remove(s.folder.Path(name)); !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}
