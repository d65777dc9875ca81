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
func (svc *Service) fillIn(stored *totals.Hindsight, p totals.Period, branches []*monthsBranch, fresh *totals.Record) []*monthsBranch {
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
	sums, err := stored.MonthSums(p, doubted, svc.hasWrittenOff)
	svc.NoteTotals(err)
	for _, b := range branches {
		if sum, found := sums[b.Name]; found && !b.inDoubt && sum.Exceeds(b.Sum) {
			b.Sum, b.stored = sum, true
		}
	}
	return slices.DeleteFunc(branches, func(b *monthsBranch) bool {
		return b.removed && b.Whole == p.Until-p.Since && b.Values == [item.MaxCounters]uint64{}
	})
}

func (svc *Service) hasWrittenOff(branch string, since, until int64) bool {
	return slices.ContainsFunc(svc.Ledger.Mark(branch).WrittenOff, func(loss window.Period) bool { return loss.Touches(since, until) })
}

// hindsight returns what reads the stored totals for a month, once the branches have given their fresh ones, or have all refused it as not kept.
func (svc *Service) hindsight(c window.Calendar, fresh *totals.Record, notKept bool) *totals.Hindsight {
	current := svc.roster()
	return svc.Totals.Hindsight(c, func(branch string) totals.Heard {
		mark := svc.Ledger.Mark(branch)
		heard := totals.Heard{Gone: true, WrittenOff: mark.WrittenOff, HadLoss: len(mark.Forgiven) > 0}
		if heard.HadLoss && svc.hasWrittenOff(branch, fresh.Since, fresh.Until) {
			return heard
		}
		heard.Gone = notKept || fresh.Of(branch) != nil || !hasEntry(current, branch)
		if mark.Coverage != nil {
			heard.Seq = mark.Coverage.Seq
		}
		for _, tip := range mark.Tips {
			heard.Seq = max(heard.Seq, tip.Seq)
		}
		if r := svc.Engine.Record(branch); r != nil && r.Head.Snapshot.Seq >= heard.Seq && r.Head.Generation >= mark.Since {
			heard.Seq, heard.Edges, heard.LastFlaw = r.Head.Snapshot.Seq, slices.Concat(r.Edges, r.Further), r.LastFlaw()
		}
		return heard
	})
}
