package plan

import (
	"testing"

	"pgregory.net/rapid"
)

func TestARoofBoundsEveryItemAndLosesToItsReport(t *testing.T) {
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
