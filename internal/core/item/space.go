package item

import (
	"fmt"
	"slices"
	"strings"
)

// A Space is a set of keys with counters of its own. The same requests count once in each space,
// under a key that says something else about them. No space adds to another's sums.
type Space uint8

// The spaces. Their numbers are stored, so new ones go at the end.
const (
	Objects Space = iota
	Statuses
	Types
	Origins
	Clients
	Agents
	// Spaces is how many there are.
	Spaces
)

var spaceNames = [Spaces]string{"", "status", "type", "origin", "client", "agent"}

// SpaceNames returns the names of the spaces other than that of objects, with or without the personal ones.
func SpaceNames(personal bool) (names []string) {
	for of := Objects + 1; of < Spaces; of++ {
		if personal || !of.Personal() {
			names = append(names, of.Name())
		}
	}
	return names
}

// ParseSpace returns the space that has a name. That of objects is empty.
func ParseSpace(name string) (Space, error) {
	if i := slices.Index(spaceNames[:], name); i >= 0 {
		return Space(i), nil
	}
	// With a copy here, a caller that has only bytes need not put them in the heap.
	return 0, fmt.Errorf("of must be one of %s, or empty for objects, not %.40q", strings.Join(SpaceNames(true), ", "), strings.Clone(name))
}

// Name returns what ParseSpace reads. The space must be below Spaces.
func (s Space) Name() string { return spaceNames[s] }

// Personal reports whether the space's keys say something about a person.
func (s Space) Personal() bool { return s == Clients || s == Agents }

// NotGET ends the key, among the Statuses, of a path at which a cache has served stored replies to another method than GET or HEAD.
// An object's key does not say its method, so only this tells a form's target from what a GET can load.
const NotGET = " (not GET)"
