package plan

import (
	"encoding/gob"
	"errors"
	"io"
	"slices"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// Guesses, reports and catalogues are written out so that a coordinator that
// restarts is soon fast again, and can still bound a branch that is away. The
// caller checks what it reads for damage. Branches' numbers do not outlive a
// process, so reading takes the new number for each of the old.

var errArchive = errors.New("its parts do not fit together")

type archivedView struct {
	K            int
	Tau          uint64
	Alpha, Items float64
	Since        int64
	Names        []item.ID
	Keys         map[item.ID]string
	Thresholds   map[int]archivedThreshold
	// Units has one for each of the Names, or is nil.
	Units []uint64
}

type archivedThreshold struct {
	Level, Cap item.Level
	Ceilings   uint32
}

// WriteView writes a view's guess, which may be nil, and its reports, which are by the branch's number.
func WriteView(w io.Writer, g *Guess, reports []*report.Report) error {
	a := archivedView{Thresholds: map[int]archivedThreshold{}}
	if g != nil {
		a.K, a.Items, a.Tau, a.Alpha, a.Names, a.Keys = g.K, g.items, g.Tau, g.alpha, g.names.IDs(), g.keys
		a.Since = g.since
		if g.encoding != nil {
			a.Units = g.unitsFor(g.names)
		}
		for number, t := range g.branches {
			if t.set {
				a.Thresholds[number] = archivedThreshold{t.level, t.cap, t.ceilings}
			}
		}
	}
	encoder := gob.NewEncoder(w)
	return errors.Join(encoder.Encode(a), report.WriteReports(encoder, reports))
}

// ReadView reads what WriteView wrote. The reports bound their branches, but are no bases.
func ReadView(r io.Reader, numbers []int) (g *Guess, reports map[int]*report.Report, err error) {
	var a archivedView
	decoder := gob.NewDecoder(r)
	if err := decoder.Decode(&a); err != nil {
		return nil, nil, err
	}
	if a.K > 0 {
		g = &Guess{K: a.K, Tau: a.Tau, names: proof.NewNames(a.Names), keys: a.Keys, items: a.Items, alpha: a.Alpha, since: a.Since}
		if len(a.Units) == g.names.Len() && !slices.ContainsFunc(a.Units, func(unit uint64) bool { return unit > item.MaxValue }) {
			g.encoding = &report.Encoding{Names: g.names, Units: a.Units}
		}
	}
	for number, t := range a.Thresholds {
		if g == nil || number >= len(numbers) {
			return nil, nil, errArchive
		}
		g.setThreshold(numbers[number], threshold{t.Ceilings, t.Level, t.Cap, true})
	}
	// Every branch would refuse so many names, and so the guess would never be replaced.
	if len(a.Names) > report.MaxNames {
		g = nil
	}
	saved, err := report.ReadReports(decoder)
	reports = map[int]*report.Report{}
	for number, r := range saved {
		if number >= len(numbers) {
			return nil, nil, errArchive
		}
		reports[numbers[number]] = r
	}
	return g, reports, err
}

// WriteCatalogue writes a catalogue that is not nil.
func WriteCatalogue(w io.Writer, c *Catalogue) error {
	return report.WriteListings(gob.NewEncoder(w), c.Dictionary, c.listings)
}

// ReadCatalogue reads what WriteCatalogue wrote.
func ReadCatalogue(r io.Reader, secret item.Secret, numbers []int) (*Catalogue, error) {
	dictionary, saved, err := report.ReadListings(gob.NewDecoder(r), secret)
	if err != nil {
		return nil, err
	}
	var listings []*report.Listing
	for number, l := range saved {
		if number >= len(numbers) {
			return nil, errArchive
		}
		listings = grown(listings, numbers[number])
		listings[numbers[number]] = l
	}
	return newCatalogue(dictionary, listings), nil
}

// grown returns list with room for an entry at index.
func grown[T any](list []T, index int) []T {
	return append(list, make([]T, max(0, index+1-len(list)))...)
}
