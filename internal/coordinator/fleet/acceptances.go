package fleet

// An accepted loss is in its branch's mark. If the coordinators' disks go back while that branch is off, they would
// bound it by reports of its lost disk. So the other branches keep the newest acceptances among their receipts.

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/core/window"
)

// The branches are spread over acceptanceReceipts, so that an acceptance changes only a small one. Each has room for acceptancesPerReceipt.
const acceptanceReceipts, acceptancesPerReceipt = 8, 12

// NoteAcceptances brings the receipts of accepted losses up to date with the marks.
func (f *Fleet) NoteAcceptances() {
	own := &f.receipts
	own.noting.Lock()
	defer own.noting.Unlock()
	periods := f.ledger.WrittenOff()
	maps.DeleteFunc(periods, func(branch string, _ []window.Period) bool {
		mark := f.ledger.Mark(branch)
		return len(mark.Forgiven) == 0 && mark.Since == 0 // it has had only gaps, which void no report
	})
	if maps.EqualFunc(periods, own.writtenOff, slices.Equal) {
		return
	}
	own.writtenOff = periods
	last := func(branch string) int64 { return periods[branch][len(periods[branch])-1][1] }
	receipts := map[string]receiptText{}
	for _, branch := range slices.SortedFunc(maps.Keys(periods), func(a, b string) int { return cmp.Or(cmp.Compare(last(b), last(a)), cmp.Compare(a, b)) }) {
		name := "accepted/" + strconv.Itoa(fleetstate.Shard(branch)%acceptanceReceipts)
		if receipts[name].WrittenOff == nil {
			receipts[name] = receiptText{WrittenOff: map[string][]window.Period{}}
		}
		if len(receipts[name].WrittenOff) < acceptancesPerReceipt {
			receipts[name].WrittenOff[branch] = periods[branch]
		}
	}
	own.mu.Lock()
	defer own.mu.Unlock()
	own.acceptances, own.all = receipts, nil
	own.changes.Add(1)
}

// recallAcceptances gives the marks any written-off periods that they lack, and voids the reports of those branches.
// It forgives no batch, since only the branch can say which it still had.
func (f *Fleet) recallAcceptances(shown map[string][]window.Period) {
	for branch, periods := range shown {
		mark := f.ledger.Mark(branch)
		if slices.Equal(window.Unite(slices.Concat(mark.WrittenOff, periods), window.MaxWrittenOff), mark.WrittenOff) {
			continue
		}
		f.log.Warn("a branch has shown an accepted loss that the fleet's store lacks", "of", branch)
		mark.WrittenOff, mark.Generation, mark.Unused, mark.Since = periods, mark.Generation+1, mark.Unused+1, mark.Generation+1
		f.ledger.Raise(branch, mark)
	}
}
