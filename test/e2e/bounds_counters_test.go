//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// The promise stays-bounded: "A missing branch that a coordinator has counted before has finite bounds",
// for the default plan without a window or a depth. It excepts no counter.
func TestAMissingBranchStaysBoundedByEachOfTheDefaultCounters(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	for _, n := range []node{a, b} {
		n.wantReply("POST", "/v1/updates", "key\trequests\tbytes_saved\tmisses\tbytes_missed\n/a\t5\t300\t2\t200\n", 200, "")
	}
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	time.Sleep(25 * time.Second) // for upkeep, which takes 10 s to reach every counter that it keeps ready
	c.want("also=requests&also=misses&also=bytes_missed", "exact /a=600")
	b.stop()
	c.await("b", client.StateDown)

	for _, by := range []string{"requests", "bytes_saved", "misses", "bytes_missed"} {
		if answer := c.want("by="+by, "incomplete b:unreachable"); answer.Items[0].Upper == nil {
			t.Errorf("by %s nothing bounds b, which was counted a moment ago", by)
		}
	}
}
