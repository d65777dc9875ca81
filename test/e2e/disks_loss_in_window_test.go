//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
)

// loseHourOne has the coordinator see a batch in hour 0 and one in hour 1. The branch is then stopped, on its disk from hour 0.
func loseHourOne(r *rig) node {
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.send("p", 1, "/a", 1)
	c.want("", "exact /a=1")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")
	r.setHour(1)
	b = r.branch("b1")
	c.await("b1", client.StateUp)
	b.send("p", 2, "/b", 1000)
	r.setHour(2)
	c.want(window(1, 2), "exact /b=1000")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("b1", "old")
	return c
}

// "Windows that overlap the loss will still list it as missing", says accept-loss. The machine then goes back to the same image again.
func TestAnAcceptedLossSpoilsItsWindowsOnADiskThatWasNeverToldOfIt(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := loseHourOne(r)
	b := r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "batch 2 is gone"))(t)
	c.want(window(1, 2), "incomplete b1:behind")
	b.stop()
	c.await("b1", client.StateDown)

	r.copyDir("b1", "old")
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(window(1, 2)); answer.Status == client.Exact {
		t.Errorf("that hour had /b=1000, but the answer is %q", summary(answer))
	}
}

// The old disk runs cut off for two days, is backed up, and is restored. Only then does it hear of its loss.
func TestARestoreDoesNotShortenAnOlderLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := loseHourOne(r)
	b := r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	for batch, hour := range []int{2, 3, 4, 40} {
		r.setHour(hour)
		b.send("q", batch+1, "/q", 1)
	}
	backup := must(b.api.Backup(t.Context()))(t)
	must(store.Restore(vfs.Default, r.path("restored"), backup))(t)
	r.check(backup.Close())
	b.stop()

	r.copyDir("b1", "restored")
	b = r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	r.eventually(func() error {
		_, err := c.api.AcceptLoss(t.Context(), "b1", "batch 2 is gone")
		return err
	})
	c.want("", "exact /q=4 /a=1")
	if answer := c.top(window(1, 2)); answer.Status == client.Exact {
		t.Errorf("that hour had /b=1000, but the answer is %q", summary(answer))
	}
}

// The loss is accepted while p is still replaying, as when the branch also owes batches that nobody can replay.
func TestAReplayThatOutlastsAnAcceptedLossIsNotNewTraffic(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := loseHourOne(r)
	b := r.branch("b1")
	b.wantReply("POST", "/v1/updates?producer=p&batch=3", "key\trequests\tbytes_saved\n", 409, `"expected_batch":2`)
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "a test"))(t)

	r.setHour(3)
	b.send("p", 2, "/b", 1000)
	if answer := c.top(window(3, 100)); answer.Status == client.Exact && len(answer.Items) > 0 {
		t.Errorf("the batch first arrived in hour 1, and was counted there, but the answer for hour 3 is %q", summary(answer))
	}
}

// The note beside the identity shows a lost batch of a producer that the old folder has never heard of. It came after hour 0.
func TestTheNoteSpoilsNoWindowFromBeforeTheLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1", noted)
	c.await("b1", client.StateUp)
	b.send("p", 1, "/a", 1)
	r.setHour(1)
	b.send("p", 2, "/a", 10)
	r.setHour(2)
	b.send("p", 3, "/a", 100)
	c.awaitTop(window(0, 1), "exact /a=1")
	b.stop()
	r.copyDir("old", "b1")
	r.setHour(3)
	b = r.branch("b1", noted, func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	b.send("late", 1, "/b", 1000)
	b.stop()

	r.copyDir("b1", "old")
	r.setHour(5)
	b = r.branch("b1", noted)
	b.send("p", 4, "/a", 1)
	b.send("late", 1, "/b", 1000)
	c.awaitTop("", "exact /b=1000 /a=112")
	c.want(window(0, 1), "exact /a=1")
	c.want(window(3, 4), "incomplete b1:behind")
}

func TestStartsOnWorseFoldersBeforeARestoreSpoilNoWindow(t *testing.T) {
	r := newRig(t, 1, "b1")
	noted := func(config *branch.Config) { config.ProgressFile = r.path("b1" + branch.ProgressSuffix) }
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1", noted)
	b.send("p", 1, "/a", 0)
	b.stop()
	r.copyDir("older", "b1")
	b = r.branch("b1", noted)
	c.await("b1", client.StateUp)
	b.send("p", 2, "/a", 1)
	r.setHour(1)
	b.send("p", 3, "/a", 10)
	r.setHour(2)
	b.send("p", 4, "/a", 100)
	c.awaitTop(window(0, 1), "exact /a=1")
	b.stop()
	r.copyDir("old", "b1")
	r.setHour(3)
	b = r.branch("b1", noted, func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	b.send("late", 1, "/b", 1000)
	b.stop()

	if err := os.RemoveAll(r.path("b1")); err != nil {
		t.Fatal(err)
	}
	r.branch("b1", noted).stop()
	r.copyDir("b1", "older")
	r.branch("b1", noted).stop()
	r.copyDir("b1", "old")
	r.setHour(5)
	b = r.branch("b1", noted)
	b.send("p", 5, "/a", 1)
	b.send("late", 1, "/b", 1000)
	c.awaitTop("", "exact /b=1000 /a=112")
	c.want(window(0, 1), "exact /a=1")
	c.want(window(3, 4), "incomplete b1:behind")
}
