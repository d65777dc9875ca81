package roster

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
)

// The reasons for which an edit of the roster is refused.
var (
	ErrStale      = errors.New("the roster has changed since this copy was taken")
	ErrRemoves    = errors.New("this roster leaves out branches")
	ErrOverwrites = errors.New("this roster changes branches, and does not say which version it was made from")
	ErrTooLarge   = errors.New("this roster is too large to store")
)

// SetRoster stores a roster, and returns how it differs from the one that it replaced.
// The version is new unless nothing changed. The edit's conditions are checked
// against the store, in the same atomic step as the write, and not against memory,
// which may lag behind another coordinator.
func (l *Ledger) SetRoster(ctx context.Context, roster *Roster, edit client.RosterEdit) (change client.RosterChange, err error) {
	err = l.change(ctx, func(v *view) (next *fleetstate.State, err error) {
		next, change, err = v.replaceRoster(roster, edit)
		if next == v.state && l.copy != nil {
			next = next.NoteResent(l.process)
		}
		return next, err
	})
	return change, err
}

// ResentElsewhere rises whenever another coordinator has taken a roster that changed nothing.
func (l *Ledger) ResentElsewhere() int64 { return l.state().ResentBesides(l.process) }

// A File is a coordinator's roster file.
type File struct {
	Roster *Roster
	// From is the version that the file says it was edited from, or 0.
	From int64
	// Last is the Digest of the file as this coordinator read it before, or 0 if it never did.
	Last uint64
	// Matched is the latest version that had the text of Last while the file still did. It is 0 if none is known to have.
	Matched int64
	// Asked means that a person has asked for the file to be applied now.
	Asked bool
	// AskedAt is the version that was in force then, or 0. The request does not cover a later one.
	AskedAt int64
	// Resent, if set, is what ResentElsewhere was when the reload was asked for. If that has risen, nothing is applied.
	Resent *int64
}

// FileNoteKey, in a coordinator's own store, holds the SHA-256 of the roster file as that coordinator last read it, which starts with File.Last.
// Eight bytes with File.Matched follow it.
const FileNoteKey = "roster-file"

// The reasons for which a start leaves its roster file alone.
var (
	ErrNotEdited = errors.New("the file has not been edited since it was applied or first read")
	ErrMayUndo   = errors.New("nothing shows that the file was edited from the roster in force, so it may undo a change")
)

// ErrSentMeanwhile means that a reload has given way.
var ErrSentMeanwhile = errors.New("a roster was sent over HTTP while the reload waited, and stays in force: send SIGHUP again to apply the file")

// ApplyFile makes a file the roster, whatever that was, if there is none, or the file was asked for, or is an edit of the version in force.
func (l *Ledger) ApplyFile(ctx context.Context, file File) (change client.RosterChange, err error) {
	err = l.change(ctx, func(v *view) (next *fleetstate.State, err error) {
		edit := client.RosterEdit{Remove: true, Overwrite: true}
		if version := v.roster.Version; len(v.roster.Entries) > 0 {
			if file.Resent != nil && v.state.ResentBesides(l.process) > *file.Resent {
				return nil, ErrSentMeanwhile
			}
			if !file.Asked || file.AskedAt != 0 && version > file.AskedAt {
				applied := max(v.state.Files[file.Roster.Digest()], v.state.Files[file.Roster.exportDigest(file.From)])
				if err := file.follows(v.roster, applied); err != nil {
					return nil, err
				}
			}
			// The line need not be kept up to date while this file alone changes the roster.
			if v.state.Files[file.Last] != version {
				edit.IfVersion = file.From
			}
		}
		next, change, err = v.replaceRoster(file.Roster, edit)
		if err != nil {
			return nil, err
		}
		return next.NoteFile(file.Roster.Digest()), nil
	})
	return change, err
}

// follows returns nil if the file was edited from the stored roster, and after that was stored. It can then undo no change but by intent.
// The text alone does not show that: the edit may have been stored by other means, and taken back.
// applied is the version at which a file with this text was last applied, or could have been exported, or 0. Such a text may have come back from a backup.
func (f File) follows(stored *Roster, applied int64) error {
	switch {
	case f.Last == 0 || f.Last == f.Roster.Digest():
		return ErrNotEdited
	case f.From == stored.Version, f.Matched == stored.Version && stored.Digest() == f.Last && applied == 0:
		return nil
	}
	return ErrMayUndo
}

// FromFile reports whether a stored roster was put in force by some coordinator's file.
func (l *Ledger) FromFile(r *Roster) bool { return l.state().Files[r.Digest()] == r.Version }

// Digest identifies what a roster says, whatever its version.
func (r *Roster) Digest() uint64 { return fleetstate.Digest(r.CSV()) }

// exportDigest identifies what a roster says together with its version line.
func (r *Roster) exportDigest(version int64) uint64 { return r.Digest() + uint64(version) }

// replaceRoster returns the view's own state if the roster says the same as the one in force.
func (v *view) replaceRoster(roster *Roster, edit client.RosterEdit) (*fleetstate.State, client.RosterChange, error) {
	change, text := v.roster.compare(roster), roster.CSV()
	change.Version = v.roster.Version
	// An edit that changes nothing needs no permission, so a request whose reply was lost may be sent again.
	if bytes.Equal(v.roster.CSV(), text) {
		return v.state, change, nil
	}
	if len(text) > MaxBytes {
		return nil, change, fmt.Errorf("%w: as it is written out, it takes %d bytes, and may take %d", ErrTooLarge, len(text), MaxBytes)
	}
	change.Version++
	packed := compress(text)
	if len(packed) > maxPackedRoster {
		return nil, change, fmt.Errorf("%w: compressed, it takes %d KiB, and may take %d", ErrTooLarge, len(packed)>>10, maxPackedRoster>>10)
	}
	// The roster that is replaced may have been exported to a file, which could come back.
	return v.state.NoteFile(v.roster.exportDigest(v.roster.Version)).SetRoster(packed, rand.Uint64), change, permit(edit, v.roster.Version, change)
}

// maxPackedRoster, in base64, is just within what etcd takes in one write.
const maxPackedRoster = 1 << 20

func compress(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(text) // a Buffer cannot fail
	_ = w.Close()
	return packed.Bytes()
}

func decompress(packed []byte) ([]byte, error) {
	reader, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// unpackRoster has no limit on size, since format 1 could store a roster that had grown past MaxBytes as it was written out.
func unpackRoster(stored fleetstate.Roster) (roster *Roster, err error) {
	// A recovery that finds no roster keeps only the version.
	if len(stored.CSV) == 0 {
		return &Roster{Version: stored.Version}, nil
	}
	text, err := decompress(stored.CSV)
	if err == nil {
		roster, err = parse(text)
	}
	if err != nil {
		return nil, fmt.Errorf("the stored roster is damaged: %w", err)
	}
	roster.Version = stored.Version
	_ = roster.takeClosures() // an earlier release took any text in that column, which then stays a label
	return roster, nil
}

// compare says what replacing r with next would do.
func (r *Roster) compare(next *Roster) client.RosterChange {
	change := client.RosterChange{Branches: len(next.Entries), Added: next.without(r), Removed: r.without(next), Changed: []string{}}
	for _, entry := range next.Entries {
		closedAlike := formatClosures(r.closures[entry.Name]) == formatClosures(next.closures[entry.Name])
		if old, ok := r.Find(entry.Name); ok && (old.Kbps != entry.Kbps || !maps.Equal(old.Labels, entry.Labels) || !closedAlike) {
			change.Changed = append(change.Changed, entry.Name)
		}
	}
	return change
}

// without returns the names that are on r and not on other.
func (r *Roster) without(other *Roster) []string {
	names := []string{}
	for _, entry := range r.Entries {
		if _, ok := other.Find(entry.Name); !ok {
			names = append(names, entry.Name)
		}
	}
	return names
}

// permit says why a change to the stored version goes beyond what an edit asked for.
func permit(edit client.RosterEdit, version int64, change client.RosterChange) error {
	switch {
	case edit.IfVersion != 0 && edit.IfVersion != version:
		return fmt.Errorf("%w, from version %d to %d", ErrStale, edit.IfVersion, version)
	case len(change.Removed) > 0 && !edit.Remove:
		return fmt.Errorf("%w (%s)", ErrRemoves, SomeNames(change.Removed))
	case len(change.Changed) > 0 && edit.IfVersion == 0 && !edit.Overwrite:
		return fmt.Errorf("%w (%s)", ErrOverwrites, SomeNames(change.Changed))
	}
	return nil
}

// SomeNames lists the first few names, for a message.
func SomeNames(names []string) string {
	const most = 10
	switch {
	case len(names) == 0:
		return "none"
	case len(names) > most:
		return fmt.Sprintf("%s and %d more", SomeNames(names[:most]), len(names)-most)
	}
	return strings.Join(names, ", ")
}
