package plan

import (
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/report"
)

// mostOutlined is how many missing branches a query reads outlines for. With more away, few rows would be certain even so.
const mostOutlined = 128

// standIn returns what bounds branch b at an earlier snapshot, or nil. That is its newest report that covers the question, or else what its
// record makes of pieces, which is at least as new. Its listing counts as a report on the question's prefix.
func (q *Query) standIn(b int) (best *report.Report) {
	m := &q.members[b]
	reports := []*report.Report{m.Last, m.Other, q.Catalogue.report(m.Number, q.Selection.Prefix)}
	allowed := false // any that is newer than an allowed one is allowed too
	forgotten := m.Forgotten
	for _, r := range reports {
		if !q.admits(b, r) || m.Record.Outdates(&r.Source) {
			continue
		}
		allowed = allowed || m.Record.Allows(&r.Source, m.Forgotten)
		if q.prefers(r, best) {
			best = r
		}
	}
	if !allowed {
		// Nothing may be composed at a snapshot before a report that is refused.
		if best != nil && best.Snapshot.Seq > forgotten.Seq {
			forgotten = m.Record.Later(forgotten, best.Snapshot)
		}
		best = nil
	}
	if m.Record == nil {
		return best
	}
	bounds := boundsOf(append(reports, m.Moved))
	known := outline.Known{Reports: bounds[:2], Listing: bounds[2], Moved: bounds[3], Forgotten: forgotten}
	if l := q.Catalogue.listing(m.Number); l != nil && q.Selection.Depth != 0 {
		known.Listing = l.Groups(q.Selection, q.Secret)
	}
	if best != nil {
		known.Newest = &best.Bounds
	}
	q.outlined++
	if q.outlined <= mostOutlined {
		known.Shelf = q.Shelf
	}
	if composed := m.Record.Bound(q.question, b, known); composed != nil {
		return &report.Report{Bounds: *composed}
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

func (q *Query) admits(b int, r *report.Report) bool {
	return r != nil && q.question.Admits(b, &r.Bounds)
}

// totalsOf returns the totals of those reports that are on the question's own selection, and whether any is an estimate.
func (q *Query) totalsOf(reports []*report.Report) (totals []float32, sampled bool) {
	totals = make([]float32, len(reports))
	for b, r := range reports {
		if r != nil && r.Selection == q.Selection {
			totals[b], sampled = float32(r.Total), sampled || r.Sampled
		}
	}
	return totals, sampled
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
