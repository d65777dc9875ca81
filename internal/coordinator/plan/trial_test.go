package plan

import (
	"fmt"
	"slices"
	"testing"
)

// trialOf runs a question up to its last round. Branch 0 has so many leading items of its own, and the others are on slow links.
func trialOf(t *testing.T, shared int, own uint64, thought float64) (*run, *Query) {
	sites := tabulate(3, shared, "/k/%d", func(i, _ int) uint64 { return 1 + 50/uint64(1+i) })
	for i := range own {
		sites[0].history[0][fmt.Sprint("/own/", i)] = 100_000 + i%300
	}
	slow, fast := Link{RTT: .5, Up: 1000, Down: 1000, Share: 1}, Link{RTT: .5, Up: 1e6, Down: 1e6, Share: 1}
	d := newDesk(sites, slow)
	branches := d.branches(0)
	branches[0].Link = fast
	branches[2].Link.Up, branches[2].Link.Down = thought, thought
	q := NewQuery(d.Fleet, 10, branches, d.options(0, 20))
	r := d.run(q, 0, branches)
	r.limit(20, []Link{fast, slow, slow})
	r.step(t)
	r.step(t)
	return r, q
}

func wantOnlyTheOutlierMissing(t *testing.T, r *run, q *Query) {
	t.Helper()
	result := q.Result()
	if !r.lost[1] || !r.lost[2] || !r.rounds[2].Trial {
		t.Fatalf("%s has lost only %v", r.story(), r.lost)
	}
	if err := r.refute(result.Verdict, 10); err != nil || len(result.Rows()) != 10 {
		t.Errorf("%s gives %d rows: %v", r.story(), len(result.Rows()), err)
	}
	for b, part := range result.Parts() {
		if part.Missing != (b == 0) {
			t.Errorf("branch %d is missing: %v", b, part.Missing)
		}
	}
}

func TestATrialThatListsEverythingAndFailsStillGivesRows(t *testing.T) {
	t.Parallel()
	r, q := trialOf(t, 4000, 100_000, 1000)
	// These keys deflate to a third.
	r.links[1].Up, r.links[2].Up = 300, 300
	if r.toEnd(t).rounds[2].Purpose != "everything" {
		t.Fatal(r.story())
	}
	wantOnlyTheOutlierMissing(t, r, q)
}

// Its link is thought to be faster than it is, so its part of the round seemed to fit.
func TestAnOutlierGetsNoBranchListedThatWasNotExpectedToBeLate(t *testing.T) {
	t.Parallel()
	r, q := trialOf(t, 300, 30_000, 16e3)
	wantOnlyTheOutlierMissing(t, r.toEnd(t), q)
}

func TestBranchesThatDieInATrialAreListedAndTheOutlierIsNot(t *testing.T) {
	t.Parallel()
	r, q := trialOf(t, 300, 30_000, 1000)
	r.links, r.dead = nil, []int{1, 2}
	result := r.finish(t, 10)
	if !r.rounds[2].Trial || slices.Contains(q.Result().OverBudget, 0) || result.Parts()[0].Missing {
		t.Errorf("%s has %v over budget", r.story(), result.OverBudget)
	}
}
