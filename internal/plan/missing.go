package plan

import (
	"github.com/fernway/treetop/internal/proof"
	"github.com/fernway/treetop/internal/report"
)

// standIn returns the newest report that bounds branch b at an earlier snapshot, or nil. Its listing counts as a report on the question's prefix.
func (q *Query) standIn(b int) (best *report.Report) {
	m := &q.members[b]
	bounds := func(r *report.Report) bool { return q.admits(b, r) && (m.Outdated == nil || !m.Outdated(r)) }
	for _, r := range []*report.Report{m.Last, m.Other, q.Catalogue.report(m.Number, q.Selection.Prefix)} {
		if bounds(r) && q.prefers(r, best) {
			best = r
		}
	}
	if best == nil && bounds(m.Roof) {
		return m.Roof
	}
	return best
}

// prefers is Supersedes, but of two reports on the same batches it takes the one that has more of the question's other counters.
func (q *Query) prefers(r, other *report.Report) bool {
	if other != nil && r.Snapshot.Epoch == other.Snapshot.Epoch && r.Snapshot.Seq == other.Snapshot.Seq {
		if more := q.othersIn(r) - q.othersIn(other); more != 0 {
			return more > 0
		}
	}
	return r.Supersedes(other)
}

func (q *Query) othersIn(r *report.Report) (n int) {
	for _, counter := range q.also.All() {
		if counter < len(r.Also) && r.Also[counter].Len() > 0 {
			n++
		}
	}
	return n
}

func (q *Query) roofsOfStandIns() map[int]*report.Report {
	roofs := map[int]*report.Report{}
	for b := range q.members {
		if r := q.members[b].standIn; r != nil {
			roofs[b] = r.Roof()
		}
	}
	return roofs
}

func (q *Query) admits(b int, r *report.Report) bool {
	return r != nil && q.question.Admits(b, &r.Bounds)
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

func boundsOf(reports []*report.Report) []*proof.Bounds {
	bounds := make([]*proof.Bounds, len(reports))
	for b, r := range reports {
		if r != nil {
			bounds[b] = &r.Bounds
		}
	}
	return bounds
}
