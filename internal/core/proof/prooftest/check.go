// Package prooftest holds a verdict against the true totals.
package prooftest

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fernway/treetop/internal/core/proof"
)

// Check returns the first claim of a verdict on the top k that the totals refute, or nil.
func Check(v proof.Verdict, k int, totals map[string]uint64) error {
	truth := ranked(totals)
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
	for _, row := range v.Outsiders() {
		if total := totals[row.Key]; listed[row.Key] || total < row.Lower || bounded && total > row.Upper {
			return fmt.Errorf("the outsider %v is listed, or has the total %d", row, total)
		}
	}
	return nil
}

func ranked(totals map[string]uint64) (truth []proof.Row) {
	for key, total := range totals {
		if total > 0 {
			truth = append(truth, proof.Row{Key: key, Lower: total, Upper: total})
		}
	}
	slices.SortFunc(truth, func(a, b proof.Row) int { return cmp.Or(cmp.Compare(b.Lower, a.Lower), cmp.Compare(a.Key, b.Key)) })
	return truth
}

// CheckAnswered is Check for the claims about the branches that answered. It takes each branch's counts, by place.
// Closed means that all of their top k is listed, with exact shares, and is called certain among them.
func CheckAnswered(v proof.Verdict, k int, counts func(b int) map[string]uint64) (closed bool, _ error) {
	asked := v.Question().Also.With(v.Question().Selection.Counter)
	answered, sound := map[string]uint64{}, map[string]uint64{}
	for b, p := range v.Parts() {
		if p.Missing {
			continue
		}
		for key, value := range counts(b) {
			answered[key] += value
			if !p.Source.Lacks(asked) {
				sound[key] += value
			}
		}
	}
	theirs := ranked(answered)
	for _, row := range theirs[:min(k, len(theirs))] {
		if v.AnsweredIsProven() && !slices.ContainsFunc(v.Rows(), func(r proof.Row) bool { return v.Share(r) == row }) {
			return false, fmt.Errorf("the top of the branches that answered is called proven, but lacks %v", row)
		}
	}
	top := ranked(sound)
	top = top[:min(k, len(top))]
	certain, proven := v.CertainAmongAnswered(asked), 0
	for i, row := range v.Rows() {
		share, total := v.Share(row), answered[row.Key]
		if total < share.Lower || total > share.Upper {
			return false, fmt.Errorf("%v has %d at the branches that answered", share, total)
		}
		if certain[i] && !slices.ContainsFunc(top, func(r proof.Row) bool { return r.Key == row.Key }) {
			return false, fmt.Errorf("%v is called certain among the branches that answered, but their top is %v", row, top)
		}
		if certain[i] && share.Lower == share.Upper {
			proven++
		}
		delete(answered, row.Key)
	}
	for key, total := range answered {
		if total > v.AnsweredRest() {
			return false, fmt.Errorf("%s is unlisted, and has %d at the branches that answered, above the bound %d", key, total, v.AnsweredRest())
		}
	}
	return v.AnsweredIsProven() && proven == len(top), nil
}
