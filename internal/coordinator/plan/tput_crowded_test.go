package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestOneBranchsTiedKeysGetNoOtherListedByTPUT(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	sites := tabulate(3, 300, "/k/%d", func(i, _ int) uint64 { return 1 + 50/uint64(1+i) })
	for i := range maxSurvivorBytes/longKey + 100 {
		sites[0].history[0][fmt.Sprint("/own/", i, strings.Repeat("x", longKey))] = 100_000
	}
	sites[0].reporter = report.NewReporter(reporttest.Secret, report.PageBytes)
	d := newDesk(sites, plainLink)
	branches := d.branches(0)
	if result := d.run(d.tput(0, 10, branches, .5), 0, branches).finish(t, 10); slices.ContainsFunc(result.OverBudget, func(b int) bool { return b != 0 }) {
		t.Errorf("%v are over budget", result.OverBudget)
	}
}

// Here it is the replies that would not fit the coordinator's memory.
func TestTPUTListsOnlyTheBranchesThatCrowdItsLastRound(t *testing.T) {
	t.Parallel()
	for rogues, want := range map[int][]int{0: nil, 1: {0}, 2: {0, 1}, 6: {0, 1, 2, 3, 4, 5}} {
		sites := tabulate(6, 300, "/k/%d", func(i, _ int) uint64 { return 1 + 5000/uint64(1+i) })
		for b := range rogues {
			// These tie with the fifth of the honest keys, so that four of those survive too.
			for i := range 1000 {
				sites[b].history[0][fmt.Sprint("/own/", b, "/", i)] = 6 * 1001
			}
		}
		d := newDesk(sites, plainLink)
		branches := d.branches(0)
		job := d.tput(0, 10, branches, .5)
		job.Replies = 500 * 6 * valueBytes
		result := d.run(job, 0, branches).finish(t, 10)
		if !slices.Equal(result.OverBudget, want) {
			t.Errorf("with %d such branches %v are over budget", rogues, result.OverBudget)
		}
		if top := result.Rows()[0]; rogues < 6 && (top.Key != "/k/0" || top.Lower != top.Upper) {
			t.Errorf("with %d such branches the leader is %+v", rogues, top)
		}
	}
}

// Every survivor is also a leader of an honest branch, which gives next to nothing of its total.
func TestABranchThatRaisesTheOthersKeysGetsNoOtherListedByTPUT(t *testing.T) {
	t.Parallel()
	sites := tabulate(6, 1, "/k/%d", func(int, int) uint64 { return 1 })
	for b, s := range sites[1:] {
		for i := range 50 {
			key := fmt.Sprint("/own/", b, "/", i)
			s.history[0][key], sites[0].history[0][key] = 2, 100_000
		}
	}
	d := newDesk(sites, plainLink)
	branches := d.branches(0)
	job := d.tput(0, 50, branches, .5)
	job.Replies = 200 * 6 * valueBytes
	if result := d.run(job, 0, branches).finish(t, 50); !slices.Equal(result.OverBudget, []int{0}) {
		t.Errorf("%v are over budget", result.OverBudget)
	}
}
