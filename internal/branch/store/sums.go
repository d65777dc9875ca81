package store

// The sum of a counter over all keys. Every increment is added to some slot, and no slot's counter ever
// falls, not even when its key moves to the tail or is forgotten. So the sum in a window is that of all
// slots at its end, less that at its start. The rows keep the first, and each baseline's file has its own.

import (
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
