package schedule

import (
	"testing"

	"github.com/fernway/treetop/internal/core/report"
)

func TestAViewKeepsTheNewerSnapshotThoughItsJobStartedFirst(t *testing.T) {
	at := func(seq uint64) *report.Report {
		r := new(report.Report)
		r.Snapshot.Epoch, r.Snapshot.Seq = 1, seq
		return r
	}
	for _, pins := range [][2]uint64{{1, 2}, {2, 1}} {
		v := new(view)
		for _, pin := range pins {
			v.keep(0, at(10-pin), pin)
		}
		if got := v.report(0).Snapshot.Seq; got != 9 {
			t.Errorf("with replies in the order %v, it keeps seq %d", pins, got)
		}
	}
}
