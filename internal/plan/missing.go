package plan

import (
	"cmp"
	"slices"

	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

const (
	// More work, or an older snapshot, is worth it if that makes over one row in doubtedRows certain.
	doubtedRows = 20
	// A report is too old for that once its branch's total has grown by this factor. Smaller counts would make any row certain.
	outgrown = 1.5
)

// standIn returns the best report of branch b on an earlier snapshot, or nil. That is the newest on the question's
// own selection. Next comes its listing in the catalogue, and then a report on more keys, whose largest may be among the others.
func (q *Query) standIn(b int) *report.Report {
	m := &q.members[b]
	var own, wider *report.Report
	for _, r := range []*report.Report{m.Last, m.Other} {
		switch {
		case !q.admits(b, r):
		case r.Selection != q.Selection:
			wider = r
		case own == nil || isNewer(r, own):
			own = r
		}
	}
	if own != nil {
		return own
	}
	// The listing is no better than the wider report if the branch has since outgrown it.
	_, surveyed, _ := q.Catalogue.Surveyed(m.Number)
	if listed := q.Catalogue.report(m.Number, q.Selection.Prefix); q.admits(b, listed) && (wider == nil || wider.Total <= 2*surveyed) {
		return listed
	}
	return wider
}

func (q *Query) admits(b int, r *report.Report) bool {
	return r != nil && q.question.Admits(b, &r.Bounds)
}

// isNewer compares two reports of one branch. Those from an archive have only the branch's word for their age.
func isNewer(a, b *report.Report) bool {
	return cmp.Or(a.Asked.Compare(b.Asked), cmp.Compare(a.Snapshot.TakenAtMillis, b.Snapshot.TakenAtMillis)) > 0
}

// totalsOf returns the totals of those reports that are on the question's own selection.
func (q *Query) totalsOf(reports []*report.Report) []float32 {
	totals := make([]float32, len(reports))
	for b, r := range reports {
		if r != nil && r.Selection == q.Selection {
			totals[b] = float32(r.Total)
		}
	}
	return totals
}

// judgeAgain looks for a verdict with more certain rows, if the missing branches have left many in doubt.
// It is thorough, and it tries closer reports in place of those that were borrowed from other views.
func (q *Query) judgeAgain(evidence proof.Evidence) {
	enough := certainRows(q.result.Verdict) + len(q.result.Rows())/doubtedRows
	if enough >= len(q.result.Rows()) {
		return
	}
	sum, reports := q.sum, slices.Clone(q.reports)
	for _, b := range q.absent {
		if other := q.members[b].Other; other != nil && reports[b] == other {
			reports[b] = cmp.Or(q.closerReport(b), other)
		}
	}
	if !slices.Equal(reports, q.reports) {
		sum = proof.Add(q.question, q.names, boundsOf(reports))
	}
	evidence.Thorough = true
	if verdict := sum.Judge(q.k, evidence); sum == q.sum || certainRows(verdict) > enough {
		q.result.Verdict, q.result.Totals = verdict, q.totalsOf(reports)
	}
}

// closerReport returns the view's own last report of branch b, or else its listing. Those are older than another
// view's report, but that was made for a higher cut. It returns nil if the branch has since outgrown them.
func (q *Query) closerReport(b int) *report.Report {
	m := &q.members[b]
	if q.admits(b, m.Last) {
		if m.Other.Selection != m.Last.Selection || m.Other.Total > outgrown*m.Last.Total {
			return nil
		}
		return m.Last
	}
	snapshot, total, _ := q.Catalogue.Surveyed(m.Number)
	listed := q.Catalogue.report(m.Number, q.Selection.Prefix)
	if !q.admits(b, listed) || m.Total == 0 || m.Total > outgrown*total || m.Other.Snapshot == snapshot {
		return nil
	}
	return listed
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
