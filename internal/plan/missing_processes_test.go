package plan

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/outline"
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// A record cannot tell whether a middle process's report is newer than what was forgotten of the first. One of the first's can show it.
func TestAMiddleProcessesReportStandsInWhereAnOlderOneMay(t *testing.T) {
	start, record := time.Unix(1000, 0), new(outline.Record)
	record.Head.Snapshot = proof.Snapshot{Epoch: 3, Seq: 30}
	for forgotten, stands := range map[uint64]bool{10: true, 11: false} {
		branch := Branch{Name: "a", Absent: true, Record: record, Forgotten: outline.Point{Epoch: 1, Seq: forgotten}}
		q := NewQuery(Fleet{}, 1, []Branch{branch}, Options{Start: start})
		of := func(epoch uint64) *report.Report {
			source := proof.Source{Branch: "a", Snapshot: proof.Snapshot{Epoch: epoch, Seq: 10 * epoch}, Asked: time.Unix(int64(epoch), 0)}
			return &report.Report{Bounds: proof.Bounds{Source: source, Names: proof.NoNames, Bits: q.bits()}}
		}
		first, middle := of(1), of(2)
		for _, order := range [][2]*report.Report{{first, middle}, {middle, first}} {
			q.members[0].Last, q.members[0].Other = order[0], order[1]
			if got := q.standIn(0); stands && got != middle || !stands && got != nil {
				t.Errorf("with batch %d forgotten, it is bounded by %+v", forgotten, got)
			}
		}
	}
}
