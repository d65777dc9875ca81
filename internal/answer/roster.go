package answer

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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
}

// ErrWhere is wrapped by the error of a question whose Where is the asker's to mend.
var ErrWhere = errors.New("where")

// Select returns the places of the branches that have, for every label in where, one of its values.
func (r *Roster) Select(where map[string][]string) ([]int, error) {
	places := make([]int, len(r.Entries))
	for place := range places {
		places[place] = place
	}
	labels := slices.Sorted(maps.Keys(where))
	for _, label := range labels {
		if label != "name" && !slices.Contains(r.Labels, label) {
			return nil, fmt.Errorf("%w: the roster has no label %q; it has %s", ErrWhere, label, strings.Join(append([]string{"name"}, r.Labels...), ", "))
		}
		wanted := map[string]bool{}
		for _, value := range where[label] {
			wanted[value] = true
		}
		places = slices.DeleteFunc(places, func(place int) bool {
			if label == "name" {
				return !wanted[r.Entries[place].Name]
			}
			return !wanted[r.Entries[place].Labels[label]]
		})
	}
	if len(places) == 0 {
		return nil, fmt.Errorf("%w: no branch on the roster has such a %s; 'treetop branches' lists them", ErrWhere, strings.Join(labels, " and "))
	}
	return places, nil
}
