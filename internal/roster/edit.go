package roster

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"strconv"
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

// versionLine matches what WithVersion adds, also after a spreadsheet has padded it with commas.
var versionLine = regexp.MustCompile(`(?m)^# edited from roster version ([0-9]{1,18}),*\r?$`)

// WithVersion adds a line to a roster's CSV that says which version it is, so
// that an edited copy can be stored on the condition that it is still current.
func WithVersion(text []byte, version int64) []byte {
	return fmt.Appendf(text, "# edited from roster version %d\n", version)
}

// CutVersion blanks that line out, and returns its version or 0.
func CutVersion(text []byte) (csv []byte, version int64) {
	if match := versionLine.FindSubmatch(text); match != nil {
		version, _ = strconv.ParseInt(string(match[1]), 10, 64) // 18 digits fit
	}
	return versionLine.ReplaceAll(text, nil), version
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
