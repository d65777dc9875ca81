package coordinator_test

import (
	"testing"

	"github.com/fernway/treetop/client"
)

// No coordinator saw the lost batches. A gap shows the loss, and the disk goes back again before any replay.
func TestALossThatOnlyAGapHasShownOutlivesTheDisk(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := lostAboveTheMark(r)
	b.wantReply("POST", "/v1/updates?producer=p&batch=4", emptyBatchAboveTheMark, 409, `"expected_batch":2`)
	c.want("", "incomplete b1:behind")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("b1", "old")
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("the coordinator has listed b1 as behind, and nothing was replayed or accepted since, but the answer is %q", summary(answer))
	}
}
