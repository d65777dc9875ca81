//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/client"
)

// A branch that has often been restarted comes up on an empty folder, as when its volume is not mounted,
// and acknowledges a batch that has no producer. The coordinator sees that. Then the old disk is back.
func TestAnOldDiskDoesNotHideAnonymousBatches(t *testing.T) {
	t.Parallel()
	for _, accepted := range []bool{false, true} {
		t.Run(fmt.Sprint("the first loss is accepted: ", accepted), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setHour(0)
			c := r.coordinator(0)
			const days = 24
			for day := 1; day <= days; day++ {
				r.setHour(24 * day)
				b := r.branch("b1")
				b.send("", 0, "/a", 1)
				c.awaitTop("", fmt.Sprint("exact /a=", day))
				b.stop()
				c.await("b1", client.StateDown)
			}
			r.copyDir("old", "b1")

			r.wipe("b1")
			b := r.branch("b1")
			c.await("b1", client.StateBehind, "behind")
			if accepted {
				must(c.api.AcceptLoss(t.Context(), "b1", "the disk is gone"))(t)
			}
			b.send("", 0, "/b", 1000)
			c.awaitSeq("b1", 1)
			if accepted {
				c.want("", "exact /b=1000")
			}
			b.stop()
			c.await("b1", client.StateDown)

			r.copyDir("b1", "old")
			r.branch("b1")
			c.awaitConnected("b1")
			if answer := c.top(""); answer.Status == client.Exact {
				t.Errorf("the coordinator has seen the batch with /b=1000, which is lost, but says %q", summary(answer))
			}
		})
	}
}
