package plan

import (
	"io"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
)

// What another coordinator has sent is read as saved files are, but is not trusted as they are.

// ReadGuess reads what WriteView wrote without reports. It leaves out any key that is not its item's.
func ReadGuess(r io.Reader, secret item.Secret, numbers []int) (*Guess, error) {
	g, _, err := ReadView(r, numbers)
	if err != nil || g == nil {
		return nil, err
	}
	// A branch would refuse such a threshold, and be missing from the answer.
	if g.K > MaxK || slices.ContainsFunc(g.branches, func(t threshold) bool { return max(t.level, t.cap) >= item.Levels }) {
		return nil, errArchive
	}
	maps.DeleteFunc(g.keys, func(id item.ID, key string) bool { return secret.ID([]byte(key)) != id })
	return g, nil
}

// ReadGuide reads what WriteCatalogue wrote, as a catalogue that guides plans and bounds no branch.
func ReadGuide(r io.Reader, secret item.Secret, numbers []int) (*Catalogue, error) {
	c, err := ReadCatalogue(r, secret, numbers)
	if err != nil {
		return nil, err
	}
	for number, l := range c.listings {
		c.listings[number] = l.AsGuide()
	}
	return c, nil
}
