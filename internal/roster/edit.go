package roster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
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
	_, err = l.commit(ctx, rosterKey, func(stored *record) (err error) {
		before := stored.Roster
		change, err = l.replace(stored, roster, edit)
		if stored.Roster == before && l.own != l.shared {
			stored.noteResent(l.seat.id)
		}
		return err
	})
	return change, err
}

// A File is a coordinator's roster file.
type File struct {
	Roster *Roster
	// From is the version that the file says it was edited from, or 0.
	From int64
	// Last is the Digest of the file as this coordinator read it before, or 0 if it never did.
	Last uint64
	// Matched is the latest version that had the text of Last while the file still did. It is 0 if none is known to have, or else NotNoted.
	Matched int64
	// Asked means that a person has asked for the file to be applied now.
	Asked bool
	// AskedAt is the version that was in force then, or 0. The request does not cover a later one.
	AskedAt int64
	// Resent, if set, is what ResentElsewhere was when the reload was asked for. If that has risen, nothing is applied.
	Resent *int64
}

// NotNoted is File.Matched in a folder of an earlier build.
const NotNoted = -1

// FileNoteKey, in a coordinator's own store, holds the SHA-256 of the roster file as that coordinator last read it, which starts with File.Last.
// Eight bytes with File.Matched follow it, unless an earlier build wrote it.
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
	id := file.Roster.Digest()
	_, err = l.commit(ctx, rosterKey, func(stored *record) (err error) {
		edit := client.RosterEdit{Remove: true, Overwrite: true}
		isFirst := stored.Roster == nil
		if !isFirst {
			if file.Resent != nil && stored.resentBesides(l.seat.id) > *file.Resent {
				return ErrSentMeanwhile
			}
			if !file.Asked || file.AskedAt != 0 && stored.Roster.Version > file.AskedAt {
				if err := file.follows(stored.Roster); err != nil {
					return err
				}
			}
			// The line need not be kept up to date while this file alone changes the roster.
			if stored.Files[file.Last] != stored.Roster.Version {
				edit.IfVersion = file.From
			}
		}
		change, err = l.replace(stored, file.Roster, edit)
		// Only the file that began the store has version 1, which checkFirstMerge relies on.
		if isFirst || change.Version > 1 {
			stored.merge(record{Files: map[uint64]int64{id: change.Version}})
		}
		return err
	})
	return change, err
}

// follows returns nil if the file was edited from the stored roster, and after that was stored. It can then undo no change but by intent.
// The text alone does not show that: the edit may have been stored by other means, and taken back.
func (f File) follows(stored *storedRoster) error {
	id := f.Roster.Digest()
	if f.Last == 0 || f.Last == id {
		return ErrNotEdited
	} else if f.From == stored.Version {
		return nil
	}
	current, err := stored.unpack()
	if err != nil {
		return fmt.Errorf("the stored roster is damaged: %w", err)
	}
	unchanged := f.Matched == stored.Version
	if f.Matched == NotNoted {
		// Only a history that goes back to version 1 can show that the roster never had this edit.
		unchanged = !stored.writesOff(1) && !slices.Contains(stored.Earlier, 0) && !slices.Contains(stored.Earlier, id)
	}
	if !unchanged || current.Digest() != f.Last {
		return ErrMayUndo
	}
	return nil
}

// FromFile reports whether a stored roster was put in force by some coordinator's file.
func (l *Ledger) FromFile(r *Roster) bool {
	id := r.Digest()
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.all.Files[id] == r.Version
}

func (l *Ledger) replace(stored *record, roster *Roster, edit client.RosterEdit) (change client.RosterChange, err error) {
	old, earlier := &Roster{}, []uint64(nil)
	if stored.Roster != nil {
		old, err = stored.Roster.unpack()
		if err != nil {
			return change, fmt.Errorf("the stored roster is damaged: %w", err)
		}
		earlier = append([]uint64{old.Digest()}, stored.Roster.Earlier...)
	}
	change = old.compare(roster)
	change.Version = old.Version
	isChange := !bytes.Equal(old.CSV(), roster.CSV())
	if l.forks(roster, isChange) {
		return change, ErrOutdated
	}
	// An edit that changes nothing needs no permission, so a request whose reply was lost may be sent again.
	if !isChange {
		return change, nil
	}
	if n := len(roster.CSV()); n > MaxBytes {
		return change, fmt.Errorf("%w: as it is written out, it takes %d bytes, and may take %d", ErrTooLarge, n, MaxBytes)
	}
	change.Version++
	before := stored.Roster
	stored.Roster = packRoster(roster, change.Version)
	if before != nil {
		stored.Roster.Unforgiven = before.Unforgiven
	}
	stored.Roster.Earlier = earlier[:min(len(earlier), keptRosters)]
	if n := len(stored.Roster.CSV); n > maxPackedRoster {
		return change, fmt.Errorf("%w: compressed, it takes %d KiB, and may take %d", ErrTooLarge, n>>10, maxPackedRoster>>10)
	}
	return change, permit(edit, old.Version, change)
}

// compare says what replacing r with next would do.
func (r *Roster) compare(next *Roster) client.RosterChange {
	change := client.RosterChange{Branches: len(next.Entries), Added: next.without(r), Removed: r.without(next), Changed: []string{}}
	for _, entry := range next.Entries {
		if old, ok := r.Find(entry.Name); ok && (old.Kbps != entry.Kbps || !maps.Equal(old.Labels, entry.Labels)) {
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
