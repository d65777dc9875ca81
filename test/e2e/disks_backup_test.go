//go:build e2e

package e2e

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
)

// A disk loses a batch that no coordinator has seen, of a producer that calls once a week. The branch is connected
// and covers its mark for two days, and is then backed up and restored. At last the producer shows the gap, and replays.
// From then on the branch knows that the batch came at some time after that producer's first.
func TestARestoreHidesNoLossThatWasAboveTheMark(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	b.send("weekly", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")
	r.setHour(1)
	b = r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	b.send("weekly", 2, "/b", 1000)
	b.stop()

	r.copyDir("b1", "old")
	b = r.branch("b1")
	c.await("b1", client.StateUp)
	for batch, hour := range []int{2, 3, 4, 40} {
		r.setHour(hour)
		b.send("busy", batch+1, "/q", 1)
		c.top("")
	}
	backup := must(b.api.Backup(t.Context()))(t)
	must(store.Restore(vfs.Default, r.path("restored"), backup))(t)
	r.check(backup.Close())
	b.stop()
	c.await("b1", client.StateDown)

	r.copyDir("b1", "restored")
	b = r.branch("b1")
	b.send("busy", 5, "/q", 1)
	b.wantReply("POST", "/v1/updates?producer=weekly&batch=3", "key\trequests\tbytes_saved\n", 409, `"expected_batch":2`)
	b.send("weekly", 2, "/b", 1000)
	b.send("weekly", 3, "/a", 1)
	c.awaitTop("", "exact /b=1000 /q=5 /a=2")
	if answer := c.top(window(1, 2)); answer.Status == client.Exact && summary(answer) != "exact /b=1000" {
		t.Errorf("that hour had /b=1000, but the answer is %q", summary(answer))
	}
}
