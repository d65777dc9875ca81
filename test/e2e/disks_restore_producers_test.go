//go:build e2e

package e2e

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
)

// The producer q began after the backup, and the coordinator has lost its marks. The branch knows that
// it is restored, and the coordinator that it has no mark, so both know that nobody can vouch for the branch.
func TestARestoredBranchIsNotCountedWithoutAProducerThatNoDiskKnows(t *testing.T) {
	r := newRig(t, 1, "b1").withoutNotes()
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	backup := must(b.api.Backup(t.Context()))(t)
	must(store.Restore(vfs.Default, r.path("restored"), backup))(t)
	r.check(backup.Close())
	b.send("p", 2, "/a", 10)
	b.send("q", 1, "/b", 1000)
	c.awaitTop("", "exact /b=1000 /a=11")
	b.stop()
	c.stop()

	r.wipe("coordinator0")
	r.copyDir("b1", "restored")
	c, b = r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	b.send("p", 2, "/a", 10)
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("/b=1000 was acknowledged, and nobody has accepted its loss, but the answer is %q", summary(answer))
	}
}
