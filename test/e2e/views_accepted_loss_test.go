//go:build e2e

package e2e

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// "Once accept-loss has returned, no report from before the loss bounds the branch."
// The coordinator's saved views must keep that promise even if its store has not heard of the acceptance.
func TestASavedReportFromBeforeAnAcceptedLossDoesNotReturnAfterARestart(t *testing.T) {
	t.Parallel()
	// The guide says that accept-loss still works while etcd is down.
	t.Run("accepted while etcd was down", func(t *testing.T) {
		r := newRig(t, 1, "a", "b")
		etcd := r.useEtcd()
		c, b := loseADiskWhoseReportIsSaved(r, func() {})
		etcd.Kill()
		if _, err := c.api.AcceptLoss(t.Context(), "b", "the disk died"); err != nil {
			t.Log("refusing is one way to keep the promise:", err)
			return
		}
		b.stop()
		c.await("b", client.StateDown)
		c.stop()
		etcd.Restart()
		wantNoSavedReportOfTheLostDisk(r)
	})
	// The guide says to back up fleet.db.
	t.Run("fleet.db restored from its backup", func(t *testing.T) {
		r := newRig(t, 1, "a", "b")
		var backup []byte
		c, b := loseADiskWhoseReportIsSaved(r, func() { backup = must(os.ReadFile(r.path("coordinator0/fleet.db")))(t) })
		must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
		b.stop()
		c.stop()
		r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
		wantNoSavedReportOfTheLostDisk(r)
	})
}

func TestAForgottenAcceptanceLeavesTheOtherBranchesBounded(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.send("p", 1, "/v/kept", 10)
	b.send("p", 1, "/v/lost", 5)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want("k=1", "exact /v/kept=10")
	a.stop()
	b.stop()
	c.stop()
	backup := must(os.ReadFile(r.path("coordinator0/fleet.db")))(t)
	r.wipe("b")
	c, b = r.coordinator(0), r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	b.stop()
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	c = r.coordinator(0)
	r.branch("b")
	c.await("b", client.StateUp)
	if _, bounded := c.top("k=1").Snapshots["a"]; !bounded {
		t.Error("a has no snapshot, though it was counted and has lost nothing")
	}
}

// The mark uses its generations a second time, and the saved reports must not be taken for new ones.
func TestReportsStayVoidAndNewOnesHoldAfterAForgottenAcceptance(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	var backup []byte
	c, b := loseADiskWhoseReportIsSaved(r, func() { backup = must(os.ReadFile(r.path("coordinator0/fleet.db")))(t) })
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	b.stop()
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	r.check(os.WriteFile(r.path("coordinator0/accepted.json"), []byte(`{"b":1}`), 0o600)) // as e805e1da wrote it
	wantNoSavedReportOfTheLostDisk(r).stop()

	c, b = r.coordinator(0), r.branch("b")
	b.send("q", 1, "/v/new", 500)
	c.awaitTop("k=1", "exact /v/new=500")
	b.stop()
	c.stop()
	c = r.coordinator(0)
	c.await("a", client.StateUp)
	if a := c.want("k=1", "incomplete b:unreachable"); a.Snapshots["b"].Seq != 1 || a.UnlistedUpper == nil || *a.UnlistedUpper < 500 {
		t.Errorf("b is at %+v, and other keys have at most %v: want the bounds of its new report", a.Snapshots["b"], a.UnlistedUpper)
	}

	r.wipe("b")
	b = r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "it died again"))(t)
	b.stop()
	c.stop()
	wantNoSavedReportOfTheLostDisk(r)
}

// loseADiskWhoseReportIsSaved has b report a large key, which the coordinator saves, and then come back empty.
func loseADiskWhoseReportIsSaved(r *rig, meanwhile func()) (c, b node) {
	c, a, b := r.coordinator(0), r.branch("a"), r.branch("b")
	a.send("p", 1, "/v/kept", 10)
	b.send("p", 1, "/v/lost", 1_000_000)
	c.await("a", client.StateUp)
	c.await("b", client.StateUp)
	c.want("k=1", "exact /v/lost=1000000")
	b.stop()
	c.stop()
	meanwhile()
	r.wipe("b")
	c, b = r.coordinator(0), r.branch("b")
	c.await("a", client.StateUp)
	c.await("b", client.StateBehind, "behind")
	return c, b
}

func wantNoSavedReportOfTheLostDisk(r *rig) node {
	r.Helper()
	c := r.coordinator(0)
	c.await("a", client.StateUp)
	answer := c.want("k=1", "incomplete b:unreachable")
	if top := answer.Items[0]; top.Key != "/v/kept" || answer.Snapshots["b"].Seq > 0 {
		r.Errorf("accept-loss had returned, yet b is counted at seq %d of the disk that died: %s has at least %d, and is certain=%v",
			answer.Snapshots["b"].Seq, top.Key, top.Lower, top.Certain)
	}
	return c
}

// A coordinator that has only heard of the acceptance keeps the promise too, when both of its stores go back.
func TestASavedReportDoesNotReturnAtACoordinatorThatOnlyHeardOfTheAcceptance(t *testing.T) {
	r := newRig(t, 2, "a", "b")
	etcd := r.useEtcd()
	var backup []byte
	c, b := loseADiskWhoseReportIsSaved(r, func() { backup = must(os.ReadFile(r.path("coordinator0/fleet.db")))(t) })
	other := r.coordinator(1)
	other.await("b", client.StateBehind, "behind")
	must(other.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	b.stop()
	other.stop()
	r.eventually(func() error {
		if _, marks := c.do("GET", "/debug/marks", ""); !strings.Contains(marks, `"forgiven"`) {
			return errors.New("the coordinator has not heard of the acceptance")
		}
		return nil
	})
	c.stop()
	etcd.Kill()
	etcd.Wipe()
	etcd.Restart()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	c = r.coordinator(0)
	c.accept()
	c.stop()
	wantNoSavedReportOfTheLostDisk(r)
}

func TestALoneCoordinatorThatGoesBackStillKnowsWhatWasWrittenOff(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]func(*rig){
		"fleet.db":         func(r *rig) { r.check(os.Rename(r.path("old/fleet.db"), r.path("coordinator0/fleet.db"))) },
		"the whole folder": func(r *rig) { r.copyDir("coordinator0", "old") },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "a", "b")
			c, b := loseADiskWhoseReportIsSaved(r, func() { r.copyDir("old", "coordinator0") })
			must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
			b.stop()
			c.stop()
			putBack(r)
			for range 2 {
				c = wantNoSavedReportOfTheLostDisk(r)
				if got := c.top("").WrittenOff; len(got) != 1 || got[0].Branch != "b" {
					t.Errorf("written_off is %+v, want b", got)
				}
				c.stop()
			}
		})
	}
}

func TestAnAcceptedLossOutlastsTheCoordinatorsFolderAndNote(t *testing.T) {
	r := newRig(t, 1, "a", "b").withoutNotes()
	c, b := loseADiskWhoseReportIsSaved(r, func() { r.copyDir("old", "coordinator0") })
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	b.stop()
	c.stop()
	r.copyDir("coordinator0", "old")
	for range 2 {
		c = wantNoSavedReportOfTheLostDisk(r)
		if got := c.top("").WrittenOff; len(got) != 1 || got[0].Branch != "b" {
			t.Errorf("written_off is %+v, want b", got)
		}
		c.stop()
	}
	c = r.coordinator(0)
	b = r.branch("b")
	c.await("b", client.StateUp)
	// A second loss is noticed, and can be accepted.
	b.send("later", 1, "/v/later", 1)
	c.awaitTop("prefix=/v/later", "exact /v/later=1")
	b.stop()
	r.wipe("b")
	r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died again"))(t)
	c.await("b", client.StateUp)
}
