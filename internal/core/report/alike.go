package report

import (
	"slices"

	"github.com/fernway/treetop/internal/core/wire"
)

// An Alike answers for many stand-ins that have the same counts. Each has its own line of
// bases, so a base is not forgotten when one of them moves on. It is not safe for concurrent use.
type Alike struct {
	reporter *Reporter
	// views has at most perView reports of each, the newest last.
	views   map[uint32][]*Report
	perView int
	// Ceilings is set to how many a report has whenever one is kept.
	Ceilings int
}

// ForAlike returns the Alike of so many branches.
func (r *Reporter) ForAlike(branches int) *Alike {
	return &Alike{reporter: r, views: map[uint32][]*Report{}, perView: mostBases + 2*branches}
}

// Answer is that of a Reporter.
func (a *Alike) Answer(t Table, ask *wire.Ask, send func(*wire.Tell) error, also ...Table) error {
	return a.reporter.answer(t, also, ask, a, send)
}

func (a *Alike) find(tag uint32, digest uint64) *Report {
	wanted := func(r *Report) bool { return r.digest == digest }
	if i := slices.IndexFunc(a.views[tag], wanted); i >= 0 {
		return a.views[tag][i]
	}
	for _, reports := range a.views {
		if i := slices.IndexFunc(reports, wanted); i >= 0 {
			return reports[i]
		}
	}
	return nil
}

func (a *Alike) keep(tag uint32, r *Report) {
	a.Ceilings = r.Ceilings.Len()
	a.views[tag] = append(slices.Delete(a.views[tag], 0, max(0, len(a.views[tag])+1-a.perView)), r)
}
