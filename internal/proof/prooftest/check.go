// Package prooftest holds a verdict against the true totals.
package prooftest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/proof"
)

// Check returns the first claim of a verdict on the top k that the totals refute, or nil.
func Check(v proof.Verdict, k int, totals map[string]uint64) error {
	var truth []proof.Row
	for key, total := range totals {
		if total > 0 {
			truth = append(truth, proof.Row{Key: key, Lower: total, Upper: total})
		}
	}
	slices.SortFunc(truth, func(a, b proof.Row) int { return cmp.Or(cmp.Compare(b.Lower, a.Lower), cmp.Compare(a.Key, b.Key)) })
	top, rows := truth[:min(k, len(truth))], v.Rows()
	if v.Exact() && !slices.Equal(rows, top) {
		return fmt.Errorf("the exact rows are\n%v, but the top is\n%v", rows, top)
	}
	rest, bounded := v.Rest()
	listed := map[string]bool{}
	for i, row := range rows {
		total := totals[row.Key]
		if i >= k || listed[row.Key] || i > 0 && row.Lower > rows[i-1].Lower {
			return fmt.Errorf("the rows are too many, repeated or out of order: %v", rows)
		}
		if row.Lower == 0 || total < row.Lower || bounded && total > row.Upper {
			return fmt.Errorf("%v has the total %d", row, total)
		}
		if v.Certain(row) && !slices.Contains(top, proof.Row{Key: row.Key, Lower: total, Upper: total}) {
			return fmt.Errorf("%v is called certain, but the top is %v", row, top)
		}
		listed[row.Key] = true
	}
	for _, row := range truth {
		if bounded && !listed[row.Key] && row.Lower > rest {
			return fmt.Errorf("%v is unlisted, and above the bound %d", row, rest)
		}
	}
	return nil
}
