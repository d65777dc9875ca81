package store

// The store's part of manifest/losses.go.

import (
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// lossIn returns the losses that were written off in a selection's window, which has the batches since+1 to until.
// It refuses a window that may have a batch of another time, or may lack one that was replayed. A replay does no harm to a
// window that holds both the loss and all of the replay, nor to any window if each batch has gone back to its own time.
func (p *Snapshot) lossIn(sel item.Selection, since, until uint64) (writtenOff item.Loss, _ error) {
	l := p.manifest
	add := func(lost window.Period) {
		if writtenOff.Any() {
			lost[0] = min(lost[0], writtenOff.Since)
		}
		writtenOff = item.Loss{Since: lost[0], Until: max(lost[1], writtenOff.Until)}
	}
	for _, lost := range l.EarlierLosses {
		if lost.Touches(sel.Since, sel.Until) {
			add(lost)
		}
	}
	for _, lost := range l.Losses {
		lacksLines := lost.LinesFrom != 0
		endsBefore := sel.Until != 0 && l.PlacedAfter(until, lost.FromSeq) && !(lacksLines && lost.LinesFrom < sel.Until)
		startsAfter := !lost.Ongoing && sel.Since > lost.To.Unix
		startsBefore := sel.Since == 0 || l.PlacedAfter(since, lost.FromSeq) && !lost.Older
		endsAfter := sel.Until == 0 || sel.Until > lost.To.Unix && (p.confirmed || !lost.To.Provisional)
		switch {
		case endsBefore:
		case startsAfter && lost.To.Provisional && !p.confirmed:
			return item.Loss{}, ErrTimeUnknown
		case startsAfter:
		case sel.Since != 0 && lost.Moved.Overlaps(since, until) && (lost.Older || !l.PlacedAfter(since, lost.FromSeq)):
			return item.Loss{}, ErrWindowLost
		case !l.IsReplayed(lost):
			add(l.PeriodOf(lost, p.confirmed))
		case lost.IsMended() && startsBefore && endsAfter: // even a log's batch may go to another time than at first, if its clock was wrong
		default:
			return item.Loss{}, ErrWindowLost
		}
	}
	return writtenOff, nil
}
