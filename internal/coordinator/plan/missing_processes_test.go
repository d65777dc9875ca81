package plan

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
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

func TestNoBoundIsComposedBeforeAReportThatWasRefused(t *testing.T) {
	record := &outline.Record{Roofs: []item.Roof{{Open: true}}}
	record.Head = proof.Source{Branch: "a", Asked: time.Unix(3, 0), Snapshot: proof.Snapshot{Epoch: 3, Seq: 30}}
	record.Earlier, record.Edges = map[uint64]uint64{1: 10, 2: 20}, item.Edges{{Time: item.NoWindow}}
	of := func(epoch uint64) *report.Report {
		source := proof.Source{Branch: "a", Snapshot: proof.Snapshot{Epoch: epoch, Seq: 10 * epoch}, Asked: time.Unix(int64(epoch), 0)}
		return &report.Report{Bounds: proof.Bounds{Source: source, Names: proof.NoNames}}
	}
	q := NewQuery(Fleet{}, 1, []Branch{{Name: "a", Absent: true, Record: record, Forgotten: outline.Point{Epoch: 1, Seq: 10}}}, Options{Start: time.Unix(1000, 0)})
	m := &q.members[0]
	m.Moved, m.Last = of(1), of(2)
	m.Moved.Bits, m.Last.Bits = q.bits(), q.bits()
	if got := q.standIn(0); got == nil || got.Snapshot.Seq < 20 {
		t.Errorf("a branch that was counted at batch 20 is bounded by %+v", got)
	}
}
