package question

// The most that is known of each branch of a month's report.

import (
	"slices"

	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/window"
)

// fillIn gives each branch its fresh entry, or what is stored if that is more.
// It leaves out the removed branches that are known to have counted nothing.
func (svc *Service) fillIn(c window.Calendar, p totals.Period, branches []*monthsBranch, fresh *totals.Record) []*monthsBranch {
	doubted := map[string]bool{}
	for _, b := range branches {
		e := fresh.Of(b.Name)
		if e != nil {
			b.Sum = totals.SumOf(e, p)
		}
		if e == nil || !e.IsSettled() {
			doubted[b.Name] = e == nil || e.Flaws != 0 // a large fleet always has a new branch, which needs no hours
		}
	}
	stored, err := svc.Totals.MonthSums(c, p, doubted, func(branch string, since, until int64) bool {
		return slices.ContainsFunc(svc.Ledger.Mark(branch).WrittenOff, func(loss window.Period) bool { return loss.Touches(since, until) })
	})
	svc.NoteTotals(err)
	for _, b := range branches {
		if sum, found := stored[b.Name]; found && !b.inDoubt && sum.Exceeds(b.Sum) {
			b.Sum, b.stored = sum, true
		}
	}
	return slices.DeleteFunc(branches, func(b *monthsBranch) bool {
		return b.removed && b.Whole == p.Until-p.Since && b.Values == [item.MaxCounters]uint64{}
	})
}
