package branch

// What a read needs beside its tables, if it is not about objects.

import (
	"net/http"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// errPersonalUnheard is the one reply that neither stores what the fleet forbids, nor loses what it wants.
var errPersonalUnheard = httpapi.Laterf(http.StatusServiceUnavailable,
	"this branch has yet to hear from a coordinator whether it may keep clients and agents; nothing was applied")

// spaceCoverage returns what the batches of a read's windows have counted in its space. It is nil
// for objects, whose coverage is in the reply's standing.
func (s *session) spaceCoverage(p *pin, of item.Space, t *tables) *wire.Coverage {
	if of == item.Objects {
		return nil
	}
	since := t.open[0].SinceSeq()
	for _, table := range t.open {
		since = min(since, table.SinceSeq())
	}
	return wire.NewCoverage(withoutLast(int(s.hidden.Load()), p.SpaceCoverage(of, since)))
}

// spaceTotals is lookUp for the sums over a selection's keys, in all counters or in only its own.
func (s *session) spaceTotals(snap snapshot, selection item.Selection, unnamed *item.Unnamed, onlyOwn bool) ([]uint64, error) {
	totals, lacks, err := snap.SpaceTotals(selection)
	*unnamed = s.withoutHidden(lacks)
	values := make([]uint64, s.counters.Load())
	for counter := range min(len(values), len(totals)) {
		if !s.hides(counter) && (!onlyOwn || counter == selection.Counter) {
			values[counter] = totals[counter]
		}
	}
	return values, err
}
