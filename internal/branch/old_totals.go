package branch

import (
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// readOldTotals serves a read of all traffic between midnights that are too old for the store to have each key's counts.
func (s *session) readOldTotals(p *pin, read *wire.Read, send func(*wire.Part) error) (served bool, _ error) {
	selection, lookup := read.Selection.Item(), read.Ask.GetLookup()
	if !report.IsSums(lookup) {
		return false, nil
	}
	totals, err := p.OldTotals(selection)
	if totals == nil || err != nil {
		return err != nil, err
	}
	values := make([]uint64, s.counters.Load())
	for counter := range values {
		if !s.hides(counter) && (string(lookup) == item.AllKeys || counter == selection.Counter) {
			values[counter] = totals.Sums[counter]
		}
	}
	tell := &wire.Tell{Values: values, Unnamed: report.TellUnnamed(s.withoutHidden(totals.Unnamed)), LostSince: totals.Lost.Since, LostUntil: totals.Lost.Until}
	return true, send(&wire.Part{SinceSeq: totals.SinceSeq, Ahead: p.Seq() - totals.Seq, Tell: tell})
}
