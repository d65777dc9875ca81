package answer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fernway/treetop/internal/sys/textfile"
)

// A Roster is the branches that there are, at one time. It never changes.
type Roster struct {
	Version int64
	// Labels are those that a question may select by, beside the name.
	Labels []string
	// Entries is sorted by name. A branch's place is its index here.
	Entries []Entry
}

// An Entry is one branch on a Roster.
type Entry struct {
	Name   string
	Labels map[string]string
	// Kbps is the rate of its link.
	Kbps int
}

// ErrWhere is wrapped by the error of a question whose Where is the asker's to mend.
var ErrWhere = errors.New("where")

// Label returns the roster's spelling of a label, which a question may give in any case.
func (r *Roster) Label(asked string) (string, bool) {
	known := append([]string{"name"}, r.Labels...)
	if slices.Contains(known, asked) {
		return asked, true
	}
	i := slices.IndexFunc(known, func(label string) bool { return textfile.Fold(label) == textfile.Fold(asked) })
	if i < 0 {
		return "", false
	}
	return known[i], true
}

// condition reads a key of a question's Where, which is all before the "=". So that of LABEL!=VALUE ends in "!".
func (r *Roster) condition(asked string) (label string, negated, ok bool) {
	label, ok = r.Label(asked)
	if !ok && strings.HasSuffix(asked, "!") {
		label, ok = r.Label(strings.TrimSuffix(asked, "!"))
		return label, true, ok
	}
	return label, false, ok
}

// Select returns the places of the branches that have, for every label in where, one of its values, or none if the label ends in "!".
func (r *Roster) Select(where map[string][]string) ([]int, error) {
	places := make([]int, len(r.Entries))
	for place := range places {
		places[place] = place
	}
	labels := slices.Sorted(maps.Keys(where))
	for _, asked := range labels {
		label, negated, ok := r.condition(asked)
		if !ok {
			return nil, fmt.Errorf("%w: the roster has no label %q; it has %s", ErrWhere, strings.TrimSuffix(asked, "!"), strings.Join(append([]string{"name"}, r.Labels...), ", "))
		}
		var values []string
		for spelling, more := range where {
			if other, otherNegated, _ := r.condition(spelling); other == label && otherNegated == negated {
				values = append(values, more...)
			}
		}
		has, _ := r.having(label, values)
		places = slices.DeleteFunc(places, func(place int) bool { return has[place] == negated })
		if negated && len(places) == 0 {
			return nil, fmt.Errorf("%w: %s= leaves out every branch that was asked for", ErrWhere, asked)
		}
	}
	if len(places) == 0 {
		return nil, fmt.Errorf("%w: no branch on the roster has such a %s; 'treetop branches' lists them", ErrWhere, strings.Join(labels, " and "))
	}
	return places, nil
}

// CheckValues refuses a new question's value that no branch has. It may be a misspelling, and the
// answer would silently lack the branches that were meant. Select takes such a value, since a view
// outlives changes to the roster.
func (r *Roster) CheckValues(where map[string][]string) error {
	for _, asked := range slices.Sorted(maps.Keys(where)) {
		label, _, ok := r.condition(asked)
		if !ok {
			continue
		}
		if _, unknown := r.having(label, where[asked]); unknown != nil {
			return fmt.Errorf("%w: no branch on the roster has the %s %.80q; 'treetop branches' lists them", ErrWhere, label, unknown[0])
		}
	}
	return nil
}

// having says for each place whether its label has one of the values, in any case, and which values no place has.
// Names that differ only in case are different branches, so a name that is spelt exactly means just one.
func (r *Roster) having(label string, values []string) (has []bool, unknown []string) {
	has, found := make([]bool, len(r.Entries)), map[string]bool{}
	for _, value := range values {
		place, exact := slices.BinarySearchFunc(r.Entries, value, func(e Entry, name string) int { return strings.Compare(e.Name, name) })
		if label == "name" && exact {
			has[place] = true
		} else {
			found[textfile.Fold(value)] = false
		}
	}
	if len(found) == 0 {
		return has, nil
	}
	// Few spellings are shared by many branches, and each is folded once.
	wanted := map[string]bool{}
	for place, entry := range r.Entries {
		value := entry.Name
		if label != "name" {
			value = entry.Labels[label]
		}
		matches, seen := wanted[value]
		if !seen {
			folded := textfile.Fold(value)
			_, matches = found[folded]
			wanted[value] = matches
			if matches {
				found[folded] = true
			}
		}
		has[place] = has[place] || matches
	}
	for _, value := range values {
		if matched, folded := found[textfile.Fold(value)]; folded && !matched {
			unknown = append(unknown, value)
		}
	}
	return has, unknown
}
