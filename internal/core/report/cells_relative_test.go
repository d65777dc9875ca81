package report

import (
	"testing"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestARelativeCapIsAMultipleOfAnyThreshold(t *testing.T) {
	t.Parallel()
	for threshold := range item.Level(item.Levels) {
		got := capOf(&wire.ReportAsk{CellCap: 4, RelativeCap: true}, threshold)
		if want := item.LevelOf(min(2*threshold.Ceiling(), item.MaxValue)); got != want {
			t.Errorf("four quarter doublings above level %d are level %d, not %d", threshold, got, want)
		}
	}
}

func TestABranchThatPicksItsThresholdStillHasCells(t *testing.T) {
	t.Parallel()
	size := func(levels uint32) int {
		r := reportOn(nil)
		r.Ask.Report.Threshold, r.Ask.Report.MostCeilings, r.Ask.Report.CellCap, r.Ask.Report.RelativeCap = 0, 300, levels, true
		page := tell(t, NewReporter(secret, PageBytes), reporttest.NewTable(harmonic(3000, 100_000)), r.Ask)[0]
		if reply, err := read(r, Snapshot{}, page); err != nil || !reply.Reported {
			t.Fatalf("the report was not taken: %v", err)
		}
		return len(page.Report.Added) + len(page.Report.AddedCells)
	}
	if whole, celled := size(0), size(6); 3*celled > 2*whole {
		t.Errorf("its ceilings took %d bytes, and %d without cells", celled, whole)
	}
}
