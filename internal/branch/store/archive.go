package store

// Reading a backup without restoring it: whether it is sound, and whether it has all that another has.

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/backup"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/lineage"
)

// Shortfall says what the backup lacks besides what its fields report, or returns "".
func (a *Archive) Shortfall() string { return a.manifest.Shortfall() }

// Flaw says what the backup lacks of all that its branch once had, or returns "".
func (a *Archive) Flaw() string {
	switch {
	case a.LacksCounts:
		return "the branch has lost some counts to damage"
	case a.KeysWithoutText > 0:
		return "the branch has lost the text of some keys to damage"
	case a.LacksBaseline:
		return "the branch has lost part of a baseline to damage"
	}
	return a.Shortfall()
}

// IsOwnBackup reports whether a file is a backup of this branch. It reads little of the file.
func (s *Store) IsOwnBackup(file *os.File) (bool, error) {
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	f, err := backup.Open(io.NewSectionReader(file, 0, info.Size()))
	if err != nil {
		return false, err
	}
	st, err := readState(f)
	if err != nil {
		return false, err
	}
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	return st.owner.is(s.saved.owner), nil
}

func (o owner) is(other owner) bool {
	return o.Branch == other.Branch && o.SecretCheck == other.SecretCheck
}

// CheckBackup is backup.Check for a backup whose state must also be readable.
func CheckBackup(contents io.Reader) error {
	return backup.Check(contents, func(state disk.Folder) error {
		_, err := readState(state)
		return err
	})
}

// An Archive is what a backup holds.
type Archive struct {
	owner    owner
	manifest *manifest.Manifest
	// These three are as in a Report.
	KeysWithoutText int
	LacksBaseline   bool
	LacksCounts     bool
	fillers         []filler
}

// ReadArchive checks every block of a backup. If it finds damage, it returns with the error as much
// as it could learn of the batches, or nil if that is nothing.
func ReadArchive(contents *io.SectionReader) (*Archive, error) {
	f, err := backup.Open(contents)
	if err != nil {
		return nil, err
	}
	st, err := readState(f)
	if err != nil {
		return nil, err
	}
	a := &Archive{owner: st.owner, manifest: st.Manifest.Copy()}
	_, _, err = f.ReplayLog(st.Segment, false, a.follow)
	if err != nil && !disk.IsDamage(err) { // it may have many more batches
		return nil, err
	}
	var failures []error
	a.fillers, failures = verifyFiles(f, st)
	a.KeysWithoutText, a.LacksBaseline, a.LacksCounts = keysOf(a.fillers), lacksBaseline(a.fillers), lacksCounts(a.fillers)
	return a, cmp.Or(err, cmp.Or(failures...))
}

// ReadArchiveFile is ReadArchive for all of a file.
func ReadArchiveFile(file *os.File) (*Archive, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return ReadArchive(io.NewSectionReader(file, 0, info.Size()))
}

// follow applies an entry of the log to the manifest alone.
func (a *Archive) follow(entry []byte) error {
	if len(entry) == 0 {
		return disk.ErrMalformed
	}
	d := coding.Decoder{Rest: entry[1:]}
	if entry[0] != manifest.EventEntry {
		h, err := manifest.ReadBatchHeader(&d, entry[0])
		if err == nil {
			a.manifest.AddBatch(h)
		}
		return err
	}
	var e manifest.Event
	if err := json.Unmarshal(d.Rest, &e); err != nil {
		return err
	}
	e.Upgrade(a.manifest, len(a.owner.Counters))
	a.manifest.AddEvent(&e)
	return nil
}

const stillMendable = "which a restore of that file may still mend, unless you give them up with 'treetop accept-loss'"

// Lacks says why the backup is no substitute for an older one, or returns nil if it goes on from that one.
func (a *Archive) Lacks(older *Archive) error {
	has, had := a.manifest, older.manifest
	if had.Seq == 0 {
		return nil
	}
	if !a.owner.is(older.owner) {
		return fmt.Errorf("it is the backup of another branch, %q", older.owner.Branch)
	}
	tip := lineage.Tip{Point: lineage.Point{Run: cmp.Or(had.Runs.Last(), lineage.Root), Seq: had.Seq}, Digest: had.Digests.Last()}
	if has.Seq >= had.Seq+uint64(len(has.Digests)) {
		tip.Digest = 0 // an Archive does not read its files of digests
	}
	holds := has.LeadsThrough(tip)
	// All folders of older formats have the same run, and no digests.
	for producer, last := range had.Producers {
		now := has.Producers[producer]
		holds = holds && (anonymous.Is(producer) || now.Batch > last.Batch || now.Batch == last.Batch && now.Seq == last.Seq)
	}
	if !holds {
		return fmt.Errorf("it has %d batches, and the branch's %d do not go on from those, as after the loss of a disk", had.Seq, has.Seq)
	}
	// A restore can replay only the numbers that are free in its backup.
	for _, producer := range slices.Sorted(maps.Keys(has.Owed)) {
		if _, reported := repair.Reporter(producer); reported && had.Owed[producer] == 0 {
			return fmt.Errorf("the branch has empty batches in place of lost ones (%s), %s", producer, stillMendable)
		}
	}
	if has.Unheard[repair.Reused] && !had.Unheard[repair.Reused] {
		return errors.New("the branch has other batches in place of lost ones, " + stillMendable)
	}
	for _, edge := range has.LostEdges() {
		if _, hadBaseline := had.BaselineAt(edge.Seq); hadBaseline {
			return errors.New("it has a baseline that the branch has lost to damage")
		}
	}
	for _, f := range a.fillers {
		kind, seq, _ := disk.ParseName(f.file)
		_, hadBaseline := had.BaselineAt(seq)
		switch {
		case slices.Contains(older.fillers, f):
		case kind == disk.KeysKind:
			return fmt.Errorf("it may have the text of keys that the branch has lost to damage, which are up to %d", a.KeysWithoutText)
		case disk.IsTailKind(kind):
			return errors.New("it may have counts that the branch has lost to damage")
		case hadBaseline:
			return errors.New("it may have a baseline that the branch has lost to damage")
		}
	}
	return nil
}
