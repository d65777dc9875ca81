//go:build e2e

package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/branch"
)

// A URL becomes the most popular of all after one of its branches is full. An exact answer must have it, with all its requests.
func TestAURLThatIsNewToAFullBranchIsNotMissingFromAnExactAnswer(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	r.branch("b1").post(allCounters + "/new\t1\t10\t0\t0\n")
	log := r.shipTo(r.branch("b2", func(config *branch.Config) { config.KeyLimit = 2 }).url)
	serve := func(second int, url string, times int) {
		must(log.WriteString(strings.Repeat(fmt.Sprintf("::1 - - [%d] \"GET %s HTTP/1.1\" 200 10 HIT\n", second, url), times)))(t)
	}
	serve(1, "/a", 3)
	serve(2, "/b", 2)
	c.awaitSummary("by=requests", "exact /a=3 /b=2 /new=1")
	serve(3, "/new", 100)
	serve(4, "/a", 1)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		answer := c.top("by=requests")
		if got := bounds(answer); strings.Contains(got, "/a=4") {
			if got != "incomplete b2:full /a=4..116 /b=2..114 /new=1..113 rest=112" {
				t.Errorf("/new had 101 requests, and the answer is %q", got)
			}
			return
		}
	}
	t.Error("the last line was not counted")
}
