//go:build e2e

package e2e

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
)

// SHARE is of all the traffic that the question covers. A row's bounds include a missing
// branch's counts, so they must not be divided by a total that leaves that branch out.
func TestSharesOfAnIncompleteAnswerAreOfTheSameBranches(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c, a, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	a.post(allCounters + "/v/1\t10\t0\t0\t0\n/v/2\t10\t0\t0\t0\n/v/3\t80\t0\t0\t0\n")
	b.post(allCounters + "/v/1\t490\t0\t0\t0\n/v/2\t290\t0\t0\t0\n/v/3\t120\t0\t0\t0\n")
	c.awaitTop("by=requests", "exact /v/1=500 /v/2=300 /v/3=200")
	b.stop()
	c.await("b1", client.StateDown)

	// The shares are 50%, 30% and 20%, or 10%, 10% and 80% at the branch that answers.
	question := client.Question{By: "requests", Prefix: "/v/"}
	answer := c.want("by=requests&prefix=/v/", "incomplete b1:unreachable")
	table, sum := display.Page{Now: time.Now()}.Top(question, answer, 10), 0.0
	for _, found := range regexp.MustCompile(`(?m)([\d.]+)%.*/v/\d$`).FindAllStringSubmatch(table, -1) {
		sum += must(strconv.ParseFloat(found[1], 64))(t)
	}
	if sum > 100.1 {
		t.Errorf("the shares add up to %.0f%%, since all_traffic is %v:\n%s", sum, answer.AllTraffic, table)
	}
}
