package coordinator_test

import (
	"errors"
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
)

// The only coordinator loses its disk, and no branch, not even the thief, was there to hear of the revocation.
func TestARevocationThatNoBranchHasWitnessedOutlivesTheOnlyDisk(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 100) {
		return
	}
	r := newSerialRig(t, 1, "b1")
	c := r.coordinator(0)
	thief := r.branch("b1")
	thief.send("", 0, "/forged", 1000)
	serial := c.await("b1", client.StateUp).Serial
	thief.stop()
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial, Reason: "stolen"}))(t)
	c.stop()
	r.wipe("coordinator0")
	r.branch("b1")
	c = r.coordinator(0)
	if got := c.exactFromAnOldDisk(); got == string(client.Exact)+" /forged=1000" {
		t.Errorf("b1 is revoked, but the answer is %q", got)
	}
}

func TestARevokedBranchWitnessesItsOwnRevocation(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.branch("b1").send("", 0, "/forged", 1000)
	stampOtherThan := func(old string) (stamp string) {
		r.eventually(func() error {
			text, _ := os.ReadFile(r.path("b1/stamp"))
			stamp = string(text)
			if stamp == old {
				return errors.New("b1 has no new stamp")
			}
			return nil
		})
		return stamp
	}
	first := stampOtherThan("")
	if !must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: c.await("b1", client.StateUp).Serial}))(t).Unwitnessed {
		t.Error("a thief can throw its stamp away, but passes for a witness")
	}
	stampOtherThan(first)
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.await("b1", client.StateUp)
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
}
