//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/enrol"
)

func (n node) joinAs(name, identity string) {
	invitation := must(enrol.ParseInvitation(must(n.api.Invite(n.Context(), name, time.Hour))(n).Text))(n)
	must(enrol.Join(n.Context(), invitation, n.addrs, identity))(n)
}

// lowerAfterALostJoin has a join replace a machine that counted 1,000, and the store lose that join. Another branch has counted 1.
// If the coordinator restarts first, it no longer knows the serial number of the machine's identity, which was issued by hand.
// If that machine had joined too, the lost join leaves no receipt but that of its revocation.
func lowerAfterALostJoin(t *testing.T, restart, joined bool) uint64 {
	r := newRig(t, 1, "a1", "b1")
	c := r.coordinator(0)
	if joined {
		c.awaitLoaded()
		c.joinAs("a1", r.authority.Path("a1"))
	}
	a1 := r.branch("a1")
	r.branch("b1").send("p", 1, "/a", 1)
	a1.send("p", 1, "/a", 1000)
	c.awaitTop("", "exact /a=1001")
	a1.stop()
	if restart {
		c.stop()
		c = r.coordinator(0)
		c.awaitReady()
	}
	backup := must(c.api.BackupFleet(t.Context()))(t)
	c.joinAs("a1", r.path("joined.pem"))
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "c0ffee", Force: true}))(t)
	r.awaitInFile("b1/receipts", "c0ffee", true)
	r.awaitInFile("b1/receipts", "supplanted", !joined)
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	c = r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	c.awaitConnected("b1")
	c.accept()
	c.awaitReply("/v1/revocations", "c0ffee")
	c.await("b1", client.StateUp)
	return uint64(c.top("").Items[0].Lower)
}

func TestReceiptsVoidTheReportsOfAMachineThatALostJoinReplaced(t *testing.T) {
	if got := lowerAfterALostJoin(t, false, false); got != 1 {
		t.Errorf("the lower bound is %d", got)
	}
}

func TestARevocationsReceiptAloneVoidsTheReportsOfAReplacedMachine(t *testing.T) {
	if got := lowerAfterALostJoin(t, false, true); got != 1 {
		t.Errorf("the lower bound is %d", got)
	}
}

func TestALostJoinThatRevokedNothingStillVoidsReports(t *testing.T) {
	if got := lowerAfterALostJoin(t, true, false); got != 1 {
		t.Errorf("the lower bound is %d", got)
	}
}

func TestALoneCoordinatorsBackupRevivesNoAcceptedLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	var backup []byte
	for run := range 5 {
		b := r.branch("b1")
		b.send("old", run+1, "/old", 1)
		c.awaitTop("", fmt.Sprint("exact /old=", run+1))
		if run == 0 {
			backup = must(c.api.BackupFleet(t.Context()))(t)
		}
		b.stop()
	}
	r.wipe("b1")
	b := r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "the disk died"))(t)
	b.send("new", 1, "/new", 100)
	c.awaitTop("", "exact /new=100")
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	r.coordinator(0).awaitTop("", "exact /new=100")
}
