package plan

import (
	"testing"

	"github.com/fernway/treetop/internal/core/report"
)

// The two are on the same batches, and the one without the other counter was taken later.
func TestAMissingBranchKeepsItsOtherCountersIfItHasCountedNothingSince(t *testing.T) {
	d := newDesk(tabulate(2, 3, "/%d", func(i, _ int) uint64 { return 1 + uint64(i) }), plainLink)
	options, branches := d.options(0, 20), d.branches(0)
	options.Also = options.Also.With(1)
	q := NewQuery(d.Fleet, 1, branches, options)
	d.run(q, 0, branches).finish(t, 1)
	with, without := q.reports[1], *q.reports[1]
	without.Also = nil
	without.Snapshot.TakenAtMillis++
	for _, pair := range [][2]*report.Report{{with, &without}, {&without, with}} {
		branches[1].Last, branches[1].Other = pair[0], pair[1]
		if NewQuery(d.Fleet, 1, branches, options).standIn(1) != with {
			t.Error("it takes the report without the other counter")
		}
	}
}
