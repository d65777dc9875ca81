package plan

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/report/reporttest"
)

func TestOneBranchsTiedKeysGetNoOtherListedByTPUT(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 285) {
		return
	}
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
