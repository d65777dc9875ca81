//go:build e2e

package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
)

func (r *rig) restore(name, backup string) {
	r.wipe(name)
	must(store.Restore(vfs.Default, r.path(name), strings.NewReader(backup)))(r)
}

// loseDiskAfterBackup has b1 take a batch from p, a backup, and then the first batch of q. It stops b1,
// once the coordinator has counted both, and returns a function that restores the backup.
func loseDiskAfterBackup(c node) (restore func()) {
	b := c.branch("b1")
	b.send("p", 1, "/a", 1)
	_, backup := b.do("GET", "/v1/backup", "")
	b.send("q", 1, "/a", 10)
	c.awaitSummary("", "exact /a=11")
	b.stop()
	return func() { c.restore("b1", backup) }
}

func (n node) owes(producer string) func() error {
	return func() error {
		if _, text := n.do("GET", "/readyz", ""); !strings.Contains(text, `"owed":{"`+producer) {
			return errors.New("the branch says " + text)
		}
		return nil
	}
}

func TestTheUsualRestoreNeedsOnlyAReplay(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	restore := loseDiskAfterBackup(c)
	for range 2 {
		restore()
		b := r.branch("b1")
		b.send("p", 2, "/b", 1)
		c.await("b1", client.StateBehind, "behind")
		c.want("", "incomplete b1:behind")
		b.send("q", 1, "/a", 10)
		c.awaitSummary("", "exact /a=11 /b=1")
		b.stop()
		c.await("b1", client.StateDown)
	}
}

func TestARestoreThatLacksNothingNeedsNoReplay(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.awaitSummary("", "exact /a=1")
	_, backup := b.do("GET", "/v1/backup", "")
	b.stop()
	r.restore("b1", backup)
	r.branch("b1").send("p", 2, "/a", 10)
	c.awaitSummary("", "exact /a=11")
}

// No disk knows of q any more.
func TestARestoreThatMeetsNoMarkWaitsForAnAdministrator(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"nothing", "an empty folder", "another restore"} {
		t.Run("after "+before, func(t *testing.T) {
			r := newRig(t, 1, "b1").withoutNotes()
			c := r.coordinator(0)
			restore := loseDiskAfterBackup(c)
			c.stop()
			r.wipe("coordinator0")
			c = r.coordinator(0)
			switch before {
			case "an empty folder":
				r.wipe("b1")
				b := r.branch("b1")
				c.await("b1", client.StateUp)
				b.stop()
			case "another restore":
				restore()
				// Its batch leaves the next restore a debt, and paying that vouches for nothing.
				b := r.branch("b1")
				b.send("p", 2, "/b", 1)
				c.awaitSeq("b1", 2)
				b.stop()
			}

			// The marks that the restored branch raises vouch for nothing, however often either end restarts.
			restore()
			for batch := range 3 {
				b := r.branch("b1")
				if batch == 0 && before == "another restore" {
					r.eventually(b.owes("p"))
				}
				b.send("p", 2+batch, "/b", 1)
				c.awaitSeq("b1", uint64(2+batch))
				c.want("", "incomplete b1:behind")
				c.await("b1", client.StateBehind, "behind", "unvouched")
				b.stop()
				c.stop()
				c = r.coordinator(0)
			}

			b := r.branch("b1")
			b.send("q", 1, "/a", 10)
			c.await("b1", client.StateBehind, "behind", "unvouched")
			must(c.api.AcceptLoss(t.Context(), "b1", "every producer has replayed"))(t)
			c.want("", "exact /a=11 /b=3")
			c.await("b1", client.StateUp)
		})
	}
}

// The coordinators share no store. The one without a mark is met first, and is the only one left at the end.
func TestOneCoordinatorsMarkVouchesAtAll(t *testing.T) {
	r := newRig(t, 2, "b1")
	knowing := r.coordinator(0)
	restore := loseDiskAfterBackup(knowing)
	knowing.stop()
	restore()
	c, b := r.coordinator(1), r.branch("b1")
	b.send("p", 2, "/b", 1)
	c.awaitSeq("b1", 2)
	c.want("", "incomplete b1:behind")
	c.await("b1", client.StateBehind, "behind", "unvouched")

	knowing = r.coordinator(0)
	c.await("b1", client.StateBehind, "behind")
	knowing.stop()
	b.stop()
	// Until it is down, the coordinator shows the state of the old connection.
	c.await("b1", client.StateDown)
	b = r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	c.want("", "incomplete b1:behind")
	b.send("q", 1, "/a", 10)
	c.awaitSummary("", "exact /a=11 /b=1")
}

// The coordinator's mark vouches, but q began while the link was down.
func TestARestoreWaitsForAPersonUnlessTheyHaveRuledOutNewProducers(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.awaitSummary("", "exact /a=1")
	_, backup := b.do("GET", "/v1/backup", "")
	b.stop()
	b = r.branch("b1", func(config *branch.Config) { config.Coordinators = nil })
	b.send("q", 1, "/b", 1000)
	b.stop()

	r.wipe("b1")
	must(store.RestoreUnconfirmed(vfs.Default, r.path("b1"), strings.NewReader(backup)))(t)
	b = r.branch("b1")
	b.send("p", 2, "/a", 1)
	c.await("b1", client.StateBehind, "behind", "unvouched")
	c.want("", "incomplete b1:behind")
	b.send("q", 1, "/b", 1000)
	must(c.api.AcceptLoss(t.Context(), "b1", "every producer has replayed"))(t)
	c.want("", "exact /b=1000 /a=2")
}
