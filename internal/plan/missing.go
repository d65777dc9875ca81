package plan

import (
	"slices"

	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

const (
	// More work, or an older snapshot, is worth it if that makes over one row in doubtedRows certain.
	doubtedRows = 20
	// A listing is too old for that once its branch's total has grown by this factor. Smaller counts would make any row certain.
	outgrown = 1.5
)

// judgeAgain looks for a verdict with more certain rows, if the missing branches have left
// many in doubt. It is thorough, and it takes the catalogue's listings in place of the reports
// that were borrowed from other views. Those are newer, but were made for a higher cut.
func (q *Query) judgeAgain(evidence proof.Evidence) {
	enough := certainRows(q.result.Verdict) + len(q.result.Rows())/doubtedRows
	if enough >= len(q.result.Rows()) {
		return
	}
	sum, reports := q.sum, slices.Clone(q.reports)
	for _, b := range q.absent {
		m := &q.members[b]
		snapshot, total, listed := q.Catalogue.Surveyed(m.Number)
		if listed && 0 < m.Total && m.Total <= outgrown*total && m.said == nil && m.Last == nil && m.Other.Snapshot != snapshot {
			reports[b] = q.Catalogue.report(m.Number, q.Prefix)
		}
	}
	if !slices.Equal(reports, q.reports) {
		sum = proof.Add(q.names, boundsOf(reports), q.bits())
	}
	evidence.Thorough = true
	if verdict := sum.Judge(q.k, evidence); sum == q.sum || certainRows(verdict) > enough {
		q.result.Verdict, q.result.Reports = verdict, reports
	}
}

func certainRows(v proof.Verdict) int {
	return len(slices.DeleteFunc(v.Rows(), func(row proof.Row) bool { return !v.Certain(row) }))
}

func boundsOf(reports []*report.Report) []*proof.Bounds {
	bounds := make([]*proof.Bounds, len(reports))
	for b, r := range reports {
		if r != nil {
			bounds[b] = &r.Bounds
		}
	}
	return bounds
}
