//go:build e2e

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/anonymous"
)

// The branch and the coordinator both forget an accepted loss, and go on. A disk that remembers it then comes back.
func TestAnAcceptedLossForgivesNoLaterOne(t *testing.T) {
	t.Parallel()
	for _, fate := range []string{"wiped", "restored", "rolled back"} {
		t.Run(fate, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c := r.coordinator(0)
			rollBack(c, "p")
			b := r.branch("b1")
			c.await("b1", client.StateBehind, "behind")
			must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
			c.want("", "exact /a=1")
			_, backup := b.do("GET", "/v1/backup", "")
			b.stop()
			c.stop()
			r.copyDir("accepted", "b1")

			r.keepOnlyTheState("coordinator0")
			r.wipe("b1")
			switch fate {
			case "restored":
				// Without a mark the restore would need an acceptance, which would end generation 0.
				c, b = r.coordinator(0), r.branch("b1")
				b.send("p", 1, "/a", 1)
				c.awaitSummary("", "exact /a=1")
				b.stop()
				c.stop()
				r.restore("b1", backup)
			case "rolled back":
				r.copyDir("b1", "old")
			}
			c, b = r.coordinator(0), r.branch("b1")
			if fate == "wiped" {
				b.send("p", 1, "/a", 1)
			}
			// This batch has the number of the one that was given up.
			b.send("p", 2, "/a", 100)
			c.awaitSeq("b1", 2)
			c.await("b1", client.StateUp)
			c.want("", "exact /a=101")
			b.stop()
			c.await("b1", client.StateDown)

			r.copyDir("b1", "accepted")
			b = r.branch("b1")
			c.awaitSeq("b1", 1)
			// That acceptance takes nothing from the branch's last report, either.
			if answer := c.want("", "incomplete b1:behind"); answer.Snapshots["b1"].Seq != 2 {
				t.Errorf("the branch is bounded by %+v", answer.Snapshots)
			}
			r.eventually(b.knowsItIsBehind)
			b.send("p", 2, "/a", 100)
			c.want("", "exact /a=101")
		})
	}
}

// A branch that has often restarted runs for a while on an empty folder, as when its disk is not mounted, and
// takes a batch without a producer. Then its own disk comes back, without that batch.
func TestAnOldDiskDoesNotHideALaterAnonymousBatch(t *testing.T) {
	t.Parallel()
	for _, loss := range []string{"owed", "accepted"} {
		t.Run(loss, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c := r.coordinator(0)
			for batches := 1; batches <= anonymous.Kept+2; batches++ {
				// The branch notes that it has met a coordinator only as its clock moves on.
				r.clock.Store(time.Now().Unix() + 120*int64(batches))
				b := r.branch("b1")
				b.send("", 0, "/a", 1)
				r.clock.Add(60)
				c.awaitSummary("", fmt.Sprint("exact /a=", batches))
				b.stop()
			}
			r.copyDir("own", "b1")

			r.wipe("b1")
			b := r.branch("b1")
			r.eventually(b.knowsItIsBehind)
			if loss == "accepted" {
				must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
			}
			b.send("", 0, "/b", 100)
			c.awaitSeq("b1", 1)
			b.stop()

			r.copyDir("b1", "own")
			r.branch("b1")
			c.awaitSeq("b1", anonymous.Kept+2)
			c.want("", "incomplete b1:behind")
		})
	}
}
