package store

// The sum of a counter over all keys. Every increment is added to some slot, and no slot's counter ever
// falls, not even when its key moves to the tail or is forgotten. So the sum in a window is that of all
// slots at its end, less that at its start. The rows keep the first, and each baseline's file has its own.

import (
	"errors"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/branch/store/rows"
	"github.com/fernway/treetop/internal/core/item"
)

// KnownSum returns the sum of a selection's values, if that needs no scan.
func (p *Snapshot) KnownSum(sel item.Selection) (sum uint64, known bool) {
	if sel != (item.Selection{Counter: sel.Counter, Since: sel.Since, Until: sel.Until}) || sel.Counter < 0 || sel.Counter >= item.MaxCounters {
		return 0, false
	}
	since, until, _, err := p.window(sel)
	start, knowsStart := p.sumsAt(since)
	end, knowsEnd := p.sumsAt(until)
	return end[sel.Counter] - start[sel.Counter], err == nil && knowsStart && knowsEnd && end[sel.Counter] < rows.SumTooLarge
}

func (p *Snapshot) sumsAt(seq uint64) (sums rows.Sums, known bool) {
	if seq == p.Seq() {
		return p.sums, true
	}
	r, err := p.openBaseline(seq)
	if err != nil { // a scan will meet it again
		return sums, false
	}
	defer r.close()
	if r.pin != nil {
		return r.pin.sums, true
	}
	copy(sums[:], r.sums)
	return sums, seq == 0 || r.sums != nil
}

// Totals are the sums over all keys of the batches SinceSeq+1 to Seq. Lost and Unnamed are as for a table.
type Totals struct {
	SinceSeq, Seq uint64
	Sums          rows.Sums
	Lost          item.Loss
	Unnamed       item.Unnamed
}

// OldTotals serves a selection of all keys that has no table, because only the sums are kept of one of its midnights.
// It returns nil for any other.
func (p *Snapshot) OldTotals(sel item.Selection) (*Totals, error) {
	l := p.manifest
	if len(l.PackedMidnights) == 0 || sel != (item.Selection{Counter: sel.Counter, Since: sel.Since, Until: sel.Until}) {
		return nil, nil
	} else if _, _, _, err := p.window(sel); !errors.Is(err, ErrWindowNotKept) {
		return nil, nil
	}
	midnights := l.Midnights()
	since, until, lost, err := p.windowWith(sel, midnights)
	if err != nil {
		return nil, err
	}
	var ends [2]rows.Sums
	for end, seq := range [...]uint64{since, until} {
		known := true
		if i := slices.IndexFunc(midnights, func(b manifest.Baseline) bool { return b.Seq == seq }); i >= 0 {
			ends[end] = midnights[i].Day.Sums
		} else {
			ends[end], known = p.sumsAt(seq)
		}
		if !known || slices.Max(ends[end][:]) == rows.SumTooLarge {
			return nil, nil
		}
	}
	t := &Totals{SinceSeq: since, Seq: until, Lost: lost}
	for counter := range t.Sums {
		t.Sums[counter] = ends[1][counter] - ends[0][counter]
	}
	around, _ := p.keptAround(sel.Since, 0)
	t.Unnamed, err = p.unnamedIn(sel, since, until, item.Window{Since: around})
	return t, err
}
