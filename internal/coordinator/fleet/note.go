package fleet

// A coordinator is its own first witness. It keeps the ledger's stamp in a note outside its data
// folder, so it notices a store that was lost or put back even if no branch has seen the last change.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/sys/durable"
)

// A stampNote is one such file. It has the path of its writer's store, a zero byte and the seal.
// If the stamp is a first roster's, the digests of that roster's branches come first.
type stampNote struct {
	shownStamp
	path     string
	branches []string
	// ours is false while its writer's store exists and is another than this coordinator's.
	ours bool
}

// HearNote holds the note's stamp against the ledger. Call it once that is loaded, and before any answer.
func (f *Fleet) HearNote() {
	_, _, _ = f.dueNote() // KeepNote reports a failure
}

// readNotes returns the note that all heed who are given its path, and the one that this store keeps while that is another's.
// So a copy of a folder has a witness if it is a move, and stops nobody if it is a rehearsal.
// A copy also heeds the notes of the other copies, since any of them may have been the true store.
func (f *Fleet) readNotes() (notes []stampNote, failed error) {
	if f.config.Note == "" {
		return nil, nil
	}
	read := func(path string, mayBeOurs bool) (foreign bool) {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failed = err
			return false
		}
		branches, writer, sealed := splitNote(data)
		theirs, gone := os.Stat(writer)
		own, _ := os.Stat(f.config.Store) // one that is missing is the same as none
		foreign = writer != "" && writer != f.config.Store && !os.SameFile(theirs, own)
		notes = append(notes, stampNote{f.unseal(sealed), path, branches, mayBeOurs && (!foreign || gone != nil)})
		return foreign
	}
	isCopy := read(f.config.Note, true)
	beside := fmt.Sprintf("%s.%08x", f.config.Note, crc32.ChecksumIEEE([]byte(f.config.Store)))
	read(beside, true)
	if isCopy {
		for _, path := range f.notesOfCopies() {
			if path != beside {
				read(path, false)
			}
		}
	}
	return notes, failed
}

var copySuffix = regexp.MustCompile(`^\.[0-9a-f]{8}$`)

// notesOfCopies lists the notes that copied stores keep beside the first.
func (f *Fleet) notesOfCopies() (paths []string) {
	files, _ := os.ReadDir(filepath.Dir(f.config.Note)) // a note that is missed is one witness fewer
	for _, file := range files {
		if suffix, ok := strings.CutPrefix(file.Name(), filepath.Base(f.config.Note)); ok && copySuffix.MatchString(suffix) {
			paths = append(paths, f.config.Note+suffix)
		}
	}
	return paths
}

func splitNote(data []byte) (branches []string, writer string, sealed []byte) {
	head, sealed, _ := bytes.Cut(data, []byte{0})
	writer = strings.TrimLeft(string(head), "0123456789abcdef ")
	return strings.Fields(strings.TrimSuffix(string(head), writer)), writer, sealed
}

// WatchRehearsals returns what deletes the notes that have appeared since the call, and whose stores are gone again.
// A copy that came and went while a lone coordinator ran was no move, and its note would stop a later move to its path.
func (f *Fleet) WatchRehearsals() (drop func()) {
	before := f.notesOfCopies()
	return func() {
		for _, path := range f.notesOfCopies() {
			data, _ := os.ReadFile(path)
			_, writer, _ := splitNote(data)
			// This store's own note may be as new, and is its only witness if its disk has just been lost.
			if _, err := os.Stat(writer); writer != f.config.Store && filepath.IsAbs(writer) && errors.Is(err, fs.ErrNotExist) && !slices.Contains(before, path) {
				_ = os.Remove(path)
			}
		}
	}
}

// branchDigests returns a digest of each branch's name and labels.
func (f *Fleet) branchDigests() (digests []string) {
	for _, e := range f.ledger.Roster().Entries {
		digests = append(digests, fmt.Sprintf("%x", fleetstate.Digest(fmt.Appendf(nil, "%q %q", e.Name, e.Labels))))
	}
	return digests
}

func firstRoster(stamp []byte, authority string) (_ fleetstate.Evidence, is bool) {
	e, _ := fleetstate.ParseEvidence(stamp, authority, false)
	return e, e.Number == 1
}

// DropFalseStart deletes a note that has only a first roster, if the ledger has each of its branches, so that no answer can lack one.
// Any other first roster that the ledger does not know may be lost, or a false start's: unlike reports that there is one.
func (f *Fleet) DropFalseStart() (unlike bool) {
	notes, _ := f.readNotes() // KeepNote reports a failure
	listed := f.branchDigests()
	for _, n := range notes {
		switch e, first := firstRoster([]byte(n.stamp), n.by.Authority); {
		case !n.ours || !first || f.ledger.Knows(e):
		case slices.ContainsFunc(n.branches, func(b string) bool { return !slices.Contains(listed, b) }):
			unlike = true
		default:
			_ = os.Remove(n.path) // if it stays, it can only veto
		}
	}
	return unlike
}

func (f *Fleet) writeNote(path string, stamp []byte) error {
	head := f.config.Store + "\x00"
	if _, first := firstRoster(stamp, ""); first {
		head = strings.Join(f.branchDigests(), " ") + head
	}
	return durable.Replace(path, append([]byte(head), f.seal(stamp)...))
}

// dueNote returns the ledger's stamp and the note that should get it, if it may replace the stamp of each.
func (f *Fleet) dueNote() (stamp []byte, path string, err error) {
	notes, err := f.readNotes()
	replaces := err == nil
	inForce, _ := f.ledger.Stamp()
	for _, n := range notes {
		if _, first := firstRoster(inForce, ""); first && n.ours && n.is(inForce) && len(n.branches) == 0 {
			n.shownStamp = shownStamp{} // an earlier build wrote it with no digests, so it is due again
		}
		stamp = f.replacement(n.shownStamp, "the note "+n.path)
		replaces = replaces && stamp != nil
		if n.ours {
			path = cmp.Or(path, n.path)
		}
	}
	if !replaces {
		return nil, "", err
	}
	return stamp, path, nil
}

// KeepNote brings the note up to date, and waits for that until ctx ends. A failure stops nothing: it only leaves one witness fewer.
func (f *Fleet) KeepNote(ctx context.Context) {
	select {
	case f.noting <- struct{}{}:
	case <-ctx.Done():
		return
	}
	ctx, done := context.WithCancel(ctx)
	go func() {
		defer done()
		defer func() { <-f.noting }()
		due, path, err := f.dueNote()
		if path != "" {
			err = f.writeNote(path, due)
		}
		if err != nil && !f.noteFailed {
			f.log.Warn("cannot keep the coordinator's note, so only branches can show that its store has gone back: give --note a file that it may write, outside --data", "error", err)
		}
		f.noteFailed = err != nil
	}()
	<-ctx.Done()
}
