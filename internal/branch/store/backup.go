package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/window"
)

// Backup writes a tar archive of the store, with every batch acknowledged before the call. Updates and checkpoints
// go on meanwhile. It fails if it meets a damaged block, and then mends what it can for the next.
func (s *Store) Backup(ctx context.Context, w io.Writer) error { return s.backUp(ctx, w, true) }

// BackupWithoutPersonal is Backup for a copy that may be kept for longer than personal counts may. A store
// that is restored from it says that those are gone.
func (s *Store) BackupWithoutPersonal(ctx context.Context, w io.Writer) error {
	return s.backUp(ctx, w, false)
}

func (s *Store) backUp(ctx context.Context, w io.Writer, personal bool) (err error) {
	// A repair may end, or a loss be found, while the files are being opened.
	lacks := s.shortfall()
	members, err := s.openMembers(personal)
	lacks = cmp.Or(lacks, s.shortfall())
	defer func() {
		for _, m := range members {
			m.File.Close()
		}
		if disk.IsUnreadable(err) {
			s.noteDamage(err)
			s.findBadKeys()
			s.findBadRuns()
			s.mend()
		}
	}()
	if err != nil {
		return err
	}
	return backup.Write(ctx, w, members, lacks, s.opts.Now)
}

// shortfall says what a backup would lack now, or returns "".
func (s *Store) shortfall() string {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.manifest.Shortfall()
}

func (s *Store) openMembers(personal bool) (members []backup.Member, _ error) {
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	s.mu.RLock()
	end, closed := s.logEnd, s.closed
	s.mu.RUnlock()
	if closed {
		return nil, ErrClosed
	}
	salvageable := s.salvageable()
	open := func(f disk.Folder, name string) (backup.Member, error) {
		if i := slices.IndexFunc(s.keyFiles, func(k *keyFile) bool { return k.Name == name }); i >= 0 {
			return s.keyFiles[i].member()
		}
		if file := s.editions.now.Load().fileOf(name); file != nil {
			return file.member()
		}
		if slices.Contains(salvageable, name) {
			return s.salvageBaseline(name)
		}
		if kind, _, _ := disk.ParseName(name); kind == disk.DigestsKind {
			from, err := s.digestsOrBlank(name)
			if err != nil {
				return backup.Member{}, err
			}
			f = from
		}
		b, err := f.OpenBlocks(name)
		if err != nil {
			return backup.Member{}, err
		}
		return backup.Blocks(b), nil
	}
	add := func(f disk.Folder, name string) error {
		m, err := open(f, name)
		if err == nil {
			members = append(members, m)
		}
		return err
	}
	for _, name := range s.saved.files() {
		if err := add(s.folder, name); err != nil {
			return members, err
		}
	}
	// A checkpoint may have started a segment since the last batch.
	if end.Segment < s.saved.Segment {
		end = disk.LogEnd{Segment: s.saved.Segment}
	}
	for ; end.Segment >= s.saved.Segment; end.Segment-- {
		seg, err := s.folder.OpenSegment(end.Segment)
		if err != nil {
			return members, err
		}
		seg.Synced = end.Length
		if !personal {
			seg.Edit = withholdPersonal
		}
		members = append(members, backup.Segment(seg))
		end.Length = seg.Previous
	}
	// The state file on disk may already be that of the next checkpoint.
	inMemory := disk.Folder{FS: vfs.NewMem()}
	saved := *s.saved
	if !personal {
		saved.spaces, _ = saved.spaces.Expire(window.AllExpired)
	}
	err := writeState(inMemory, &saved)
	if err == nil {
		err = add(inMemory, disk.StateName)
	}
	return members, err
}

// A Report describes a data folder in which nothing is damaged.
type Report struct {
	Branch    string    `json:"branch"`
	Counters  []string  `json:"counters"`
	Seq       uint64    `json:"seq"`
	LastBatch time.Time `json:"last_batch,omitzero"`
	Keys      int       `json:"keys"`
	Baselines int       `json:"baselines"`
	Behind    bool      `json:"behind"`
	// KeysWithoutText is at most how many keys had lost their text to damage when a backup was made.
	KeysWithoutText int `json:"keys_without_text,omitempty"`
	// LacksBaseline is set if damage had taken part of a baseline that could not be dropped when a backup was made.
	LacksBaseline bool `json:"lacks_baseline,omitempty"`
	// LacksCounts is set if damage had taken the counts or the text of some keys that were not in memory.
	LacksCounts bool `json:"lacks_counts,omitempty"`
	// NextBatch is each producer's first batch that the folder lacks.
	NextBatch map[string]uint64 `json:"next_batch"`
}

// Verify reads all of a stopped branch's data folder, and changes nothing. It
// returns a *DamageError for each damaged file, joined.
func Verify(fs vfs.FS, dir string) (*Report, error) {
	f, lock, err := disk.Folder{FS: fs, Dir: dir}.Lock(syscall.LOCK_SH)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	st, err := readState(f)
	if err != nil {
		return nil, err
	}
	return verifyFolder(f, st)
}

func verifyFolder(f disk.Folder, st *state) (*Report, error) {
	opts := Options{Dir: f.Dir, FS: f.FS, Counters: st.Counters}
	if err := opts.complete(); err != nil {
		return nil, err
	}
	fillers, failures := verifyFiles(f, st)
	s := newStore(opts)
	s.saved = st
	defer s.release()
	_, err := s.recover()
	if err != nil && !slices.ContainsFunc(failures, func(known error) bool { return known.Error() == err.Error() }) {
		failures = append(failures, err)
	}
	if len(failures) > 0 {
		return nil, errors.Join(failures...)
	}
	l := s.manifest
	report := &Report{Branch: st.Branch, Counters: st.Counters, Seq: l.Seq, Keys: s.distinctKeys(), Baselines: len(l.Baselines), Behind: l.Behind(), KeysWithoutText: keysOf(fillers), NextBatch: map[string]uint64{}}
	report.LacksBaseline, report.LacksCounts = lacksBaseline(fillers), lacksCounts(fillers)
	if l.Seq > 0 {
		report.LastBatch = time.Unix(l.LastBatch.Unix, 0).UTC()
	}
	for producer, last := range l.Producers {
		if !anonymous.Is(producer) {
			report.NextBatch[producer] = last.Batch + 1
		}
	}
	return report, nil
}

// verifyFiles reads every block of a checkpoint. It returns the fillers, and an error for each bad file.
func verifyFiles(f disk.Folder, st *state) (fillers []filler, failures []error) {
	for _, name := range st.files() {
		keys := 0
		if i := slices.IndexFunc(st.KeyFiles, func(k keyFileInfo) bool { return disk.FileName(disk.KeysKind, k.Number) == name }); i >= 0 {
			keys = st.KeyFiles[i].Keys
		}
		lost, err := findFillers(f, name, keys)
		fillers = append(fillers, lost...)
		if err != nil {
			failures = append(failures, err)
		}
	}
	return fillers, failures
}

// Restore unpacks a backup into a folder that holds no store, and verifies it. Beside its note, the
// store then owes just what came after the backup. Otherwise it is behind until a mark has vouched
// for it and each producer has shown how far it had got, so no producer may have begun since the backup.
func Restore(fs vfs.FS, dir string, contents io.Reader) (*Report, error) {
	return restore(fs, dir, contents, manifest.Event{Change: repair.Change{Restored: true}})
}

// RestoreUnconfirmed is Restore without that knowledge. A producer may have begun that neither the backup
// nor any mark knows of, so without its note the store is behind until the loss is accepted.
func RestoreUnconfirmed(fs vfs.FS, dir string, contents io.Reader) (*Report, error) {
	return restore(fs, dir, contents, manifest.Event{Change: repair.Change{Restored: true, Doubt: []string{repair.Unconfirmed}}})
}

func restore(fs vfs.FS, dir string, contents io.Reader, restored manifest.Event) (_ *Report, err error) {
	f := disk.Folder{FS: fs, Dir: dir}
	if err := f.Create(); err != nil {
		return nil, err
	}
	f, lock, err := f.Lock(syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if names, err := f.StoreFiles(); err != nil || len(names) > 0 {
		return nil, errors.Join(err, fmt.Errorf("%s is not empty; move it aside, or restore into another folder", dir))
	}
	defer func() {
		if err != nil {
			names, _ := f.StoreFiles()
			for _, name := range names {
				_ = f.FS.Remove(f.Path(name)) // without a state file, what is left cannot be opened
			}
		}
	}()

	var st *state
	inMemory, err := backup.Unpack(f, contents)
	if err == nil {
		st, err = readState(inMemory)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the backup: %w", err)
	}
	if err := f.AppendSegment(st.Segment, restored.Encode()); err != nil {
		return nil, err
	}
	report, err := verifyFolder(f, st)
	if err != nil {
		return nil, err
	}
	return report, writeState(f, st)
}
