//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// afterAnEarlyThief has a revoked machine dial a restored coordinator before any witness, and returns the answer once an empty machine has taken its place.
// The first machine's batches came before its revocation if they are honest, and otherwise after.
func afterAnEarlyThief(t *testing.T, honest bool) string {
	r := newRig(t, 1, "a1", "b1")
	if honest {
		r.startThief().stop()
	}
	r.coordinator(0).loseRevocationsButReceipts(r.serialOf("a1"))
	r.awaitInFile("b1/receipts", r.serialOf("a1"), true)
	if !honest {
		r.startThief().stop()
	}
	thief, c := r.branch("a1", func(c *branch.Config) { c.Dir = r.path("thief") }), r.coordinator(0)
	r.awaitInFile("coordinator0/fleet.db", "thief", true)
	r.branch("b1")
	c.await("a1", client.StateDown, "certificate_refused")
	c.accept()
	thief.stop()
	must(r.authority.Issue("a1", pki.DefaultLifetime))(t)
	r.branch("a1")
	c.awaitConnected("a1")
	return summary(c.top(""))
}

func TestARevokedMachineThatDialsBeforeAnyWitnessLeavesNoDebt(t *testing.T) {
	if knownbug.Open(t, 568, "owes a thief's batches") {
		return
	}
	if got := afterAnEarlyThief(t, false); got != "exact" {
		t.Errorf("the next machine owes a thief's batches: %s", got)
	}
}

func TestWhatAMachineAcknowledgedBeforeItsLostRevocationIsOwed(t *testing.T) {
	if got := afterAnEarlyThief(t, true); got != "incomplete a1:behind" {
		t.Errorf("got %s without the acknowledged batches", got)
	}
}
