package coordinator_test

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
)

// The only coordinator loses its disk, and no branch but the thief was there to hear of the revocation.
func TestARevocationThatNoBranchHasWitnessedOutlivesTheOnlyDisk(t *testing.T) {
	if knownbug.Open(t, 100) {
		return
	}
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	revokeStolenBranch(c)
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	if got := c.exactFromAnOldDisk(); got == string(client.Exact)+" /forged=1000" {
		t.Errorf("b1 is revoked, but the answer is %q", got)
	}
}
