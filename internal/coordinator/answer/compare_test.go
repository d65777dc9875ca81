package answer

import (
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

func TestARoughValueIsNoTotalOfTheBranchesThatAnswered(t *testing.T) {
	names := proof.NewNames([]item.ID{reporttest.Secret.ID([]byte("/a"))})
	q := &proof.Question{Start: now, Secret: reporttest.Secret, Bits: item.FingerprintBits, Branches: []string{"b00"}, Also: 0b10}
	for _, isRough := range []bool{false, true} {
		bounds := &proof.Bounds{
			Source: proof.Source{Branch: "b00", Asked: now}, Names: names, Bits: q.Bits, Rough: &proof.Rough{ByPlace: []bool{isRough}},
			Values: proof.PackValues([]uint64{1}), Also: []proof.Values{{}, proof.PackValues([]uint64{90000})},
		}
		verdict := proof.Add(q, names, []*proof.Bounds{bounds}).Judge(1, proof.Evidence{Key: func(item.ID) string { return "/a" }})
		if got := (Question{Also: q.Also}).answered(&client.Item{Lower: 1}, &verdict, 0, counters, false); (got == nil) != isRough {
			t.Errorf("rough %t: got %+v", isRough, got)
		}
	}
}

func TestABranchIsLeftOutOfARiseForItsTrueReason(t *testing.T) {
	for reason, want := range map[item.Reason]string{item.NotKept: "personal data", item.NotCounted: "did not count this key space", item.LinesLost: "lacks lines"} {
		s := &proof.Source{Before: &proof.Earlier{}}
		s.Before.Unnamed.Set(0, 0, reason)
		if got := Unlike(s).Detail; !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
