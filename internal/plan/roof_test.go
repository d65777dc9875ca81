package plan

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/fernway/treetop/internal/report"
)

func TestARoofBoundsEveryItemAndLosesToItsReport(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		d := newDesk(drawWorld(t).sites(3), plainLink)
		branches := d.branches(0)
		q := NewQuery(d.Fleet, 3, branches, d.options(0, 1e9))
		d.run(q, 0, branches).finish(t, 3)
		for b, r := range q.reports {
			roof := r.Roof()
			for _, e := range d.sites[b].table(0, "") {
				if least, most := roof.Of(e.ID); least > e.Value || most < e.Value {
					t.Fatalf("%s is %d, and not from %d to %d", e.Key, e.Value, least, most)
				}
			}
			if roof.Supersedes(r) && !r.Complete() {
				t.Fatalf("the roof of %d supersedes its report", roof.Threshold)
			}
		}
	})
}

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
