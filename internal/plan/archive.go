package plan

import (
	"encoding/gob"
	"errors"
	"io"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// Guesses, reports and catalogues are written out so that a coordinator that
// restarts is soon fast again, and can still bound a branch that is away. The
// caller checks what it reads for damage. Branches' numbers do not outlive a
// process, so reading takes the new number for each of the old.

// archivedCeilings is how many ceilings a view's report keeps in an archive.
const archivedCeilings = 512

var errArchive = errors.New("its parts do not fit together")

type archivedView struct {
	K            int
	Tau          uint64
	Alpha, Items float64
	Names        []item.ID
	Keys         map[item.ID]string
	Thresholds   map[int]archivedThreshold
	// ReportNames has each set of names that some of the Reports share.
	ReportNames [][]item.ID
	Reports     map[int]archivedReport
}

type archivedThreshold struct {
	Level    item.Level
	Ceilings uint32
}

type archivedReport struct {
	Snapshot    report.Snapshot
	Total       float64
	Names, Bits int
	Values      []uint64
	Cover       proof.Cover
}

// WriteView writes a view's guess, which may be nil, and its reports, which are by the branch's number.
func WriteView(w io.Writer, g *Guess, reports []*report.Report) error {
	a, places := archivedView{Thresholds: map[int]archivedThreshold{}, Reports: map[int]archivedReport{}}, map[*proof.Names]int{}
	if g != nil {
		a.K, a.Items, a.Tau, a.Alpha, a.Names, a.Keys = g.K, g.items, g.Tau, g.alpha, g.names.IDs(), g.keys
		for number, t := range g.branches {
			if t.set {
				a.Thresholds[number] = archivedThreshold{t.level, t.ceilings}
			}
		}
	}
	for number, r := range reports {
		if r == nil {
			continue
		}
		if _, known := places[r.Names]; !known {
			places[r.Names], a.ReportNames = len(a.ReportNames), append(a.ReportNames, r.Names.IDs())
		}
		a.Reports[number] = archivedReport{r.Snapshot, r.Total, places[r.Names], r.Bits, r.Values, r.Coarsened(archivedCeilings).Cover}
	}
	return gob.NewEncoder(w).Encode(a)
}

// ReadView reads what WriteView wrote. The reports bound their branches, but are no bases.
func ReadView(r io.Reader, numbers []int) (g *Guess, reports map[int]*report.Report, err error) {
	var a archivedView
	if err := gob.NewDecoder(r).Decode(&a); err != nil {
		return nil, nil, err
	}
	if a.K > 0 {
		g = &Guess{K: a.K, Tau: a.Tau, names: proof.NewNames(a.Names), keys: a.Keys, items: a.Items, alpha: a.Alpha}
	}
	for number, t := range a.Thresholds {
		if g == nil || number >= len(numbers) {
			return nil, nil, errArchive
		}
		g.setThreshold(numbers[number], threshold{t.Ceilings, t.Level, true})
	}
	names := make([]*proof.Names, len(a.ReportNames))
	for i, ids := range a.ReportNames {
		names[i] = proof.NewNames(ids)
	}
	reports = map[int]*report.Report{}
	for number, r := range a.Reports {
		if number >= len(numbers) || r.Names >= len(names) || len(r.Values) != names[r.Names].Len() {
			return nil, nil, errArchive
		}
		reports[numbers[number]] = &report.Report{
			Snapshot: r.Snapshot, Total: r.Total, Bounds: proof.Bounds{Names: names[r.Names], Values: r.Values, Cover: r.Cover, Bits: r.Bits},
		}
	}
	return g, reports, nil
}

// A catalogue is its keys and directories, and then each listing on its own, since gob holds a whole value in memory.
type archivedCatalogue struct {
	Keys        []string
	Directories []item.Directories
	Listings    int
}

// An archivedListing has, in place of its outline's directories, their place among the catalogue's.
type archivedListing struct {
	Number, Directories int
	Listing             listing
}

// WriteCatalogue writes a catalogue that is not nil.
func WriteCatalogue(w io.Writer, c *Catalogue) error {
	a, places := archivedCatalogue{Keys: c.keys}, map[*string]int{}
	var listings []archivedListing
	for number, l := range c.listings {
		if l == nil {
			continue
		}
		outline, dirs := *l.Outline, l.Outline.Directories
		if _, known := places[&dirs[0]]; !known {
			places[&dirs[0]], a.Directories = len(a.Directories), append(a.Directories, dirs)
		}
		listings = append(listings, archivedListing{number, places[&dirs[0]], *l})
		outline.Directories, listings[a.Listings].Listing.Outline = nil, &outline
		a.Listings++
	}
	encoder := gob.NewEncoder(w)
	err := encoder.Encode(a)
	for i := 0; err == nil && i < len(listings); i++ {
		err = encoder.Encode(listings[i])
	}
	return err
}

// ReadCatalogue reads what WriteCatalogue wrote.
func ReadCatalogue(r io.Reader, secret item.Secret, numbers []int) (*Catalogue, error) {
	var a archivedCatalogue
	decoder := gob.NewDecoder(r)
	if err := decoder.Decode(&a); err != nil {
		return nil, err
	}
	entries := make([]entry, len(a.Keys))
	for i, key := range a.Keys {
		entries[i] = entry{key, secret.ID([]byte(key))}
	}
	c := newCatalogue(entries)
	for range a.Listings {
		var saved archivedListing
		if err := decoder.Decode(&saved); err != nil {
			return nil, err
		}
		l := &saved.Listing
		if n := len(l.Items); saved.Number >= len(numbers) || n != len(l.Values) || n > 0 && int(l.Items[n-1]) >= len(c.keys) || l.Histogram == nil ||
			l.Outline == nil || saved.Directories >= len(a.Directories) || len(l.Outline.Ends) != len(a.Directories[saved.Directories]) {
			return nil, errArchive
		}
		l.Outline.Directories, c.listings = a.Directories[saved.Directories], grown(c.listings, numbers[saved.Number])
		c.listings[numbers[saved.Number]] = l
	}
	c.sumUp()
	return c, nil
}

// grown returns list with room for an entry at index.
func grown[T any](list []T, index int) []T {
	return append(list, make([]T, max(0, index+1-len(list)))...)
}
