package wire

import (
	"testing"

	"github.com/fernway/treetop/internal/lineage"
)

// Bug 494.
func TestAClaimKeepsItsOrigin(t *testing.T) {
	want := lineage.Claim{Batch: 5, Sum: 7, Origin: 1<<32 - 1}
	if got := NewTip(lineage.Tip{Claims: map[string]lineage.Claim{"job": want}}).Lineage().Claims["job"]; got != want {
		t.Errorf("the claim arrived as %+v, want %+v", got, want)
	}
}

func TestAClaimKeepsTheFirstBatchOfItsOrigin(t *testing.T) {
	want := lineage.Claim{Batch: 5, Sum: 7, Origin: 9, OriginFrom: 3}
	if got := NewTip(lineage.Tip{Claims: map[string]lineage.Claim{"job": want}}).Lineage().Claims["job"]; got != want {
		t.Errorf("the claim arrived as %+v, want %+v", got, want)
	}
}

func TestAClaimKeepsItsTagAndEarlierOrigins(t *testing.T) {
	want := lineage.Claim{Batch: 5, Sum: 7, Tag: 11, Earlier: "AQQJAAAA"}
	if got := NewTip(lineage.Tip{Claims: map[string]lineage.Claim{"job": want}}).Lineage().Claims["job"]; got != want {
		t.Errorf("the claim arrived as %+v, want %+v", got, want)
	}
}
