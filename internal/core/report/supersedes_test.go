package report

import (
	"testing"

	"github.com/fernway/treetop/internal/core/proof"
)

func TestASavedReportFromAfterALossSupersedesOneWithAHigherSeq(t *testing.T) {
	before := &Report{Bounds: proof.Bounds{Source: proof.Source{Snapshot: Snapshot{Epoch: 1, Seq: 100}}}}
	after := &Report{Bounds: proof.Bounds{Source: proof.Source{Snapshot: Snapshot{Epoch: 2, Seq: 3}, Generation: 1}}}
	if !after.Supersedes(before) || before.Supersedes(after) {
		t.Error("the report from before the loss wins")
	}
}
