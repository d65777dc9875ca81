//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/testkit/knownbug"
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

// The coordinator goes back to a copy from before a rotation, with its certificate. b1 has missed the rotation, and b2 was added after it.
func TestAWitnessFromAfterARotationShowsThatTheRosterIsOld(t *testing.T) {
	t.Parallel()
	for _, rotations := range []int{1, 5, 16} {
		t.Run(fmt.Sprint(rotations), func(t *testing.T) {
			t.Parallel()
			goBackToBeforeRotations(t, rotations)
		})
	}
}

func goBackToBeforeRotations(t *testing.T, rotations int) {
	r := newSerialRig(t, 1, "b1")
	identity := r.authority.Path(pki.Coordinator)
	certificate := must(os.ReadFile(identity))(t)
	c := r.coordinator(0)
	c.awaitLoaded()
	c.stop()
	r.check(os.Link(r.path("coordinator0/fleet.db"), r.path("snapshot")))
	for range rotations {
		r.authority = must(pki.Rotate(r.path("pki"), false))(t)
	}
	must(r.authority.Issue("b2", pki.DefaultLifetime))(t)
	c = r.coordinator(0)
	c.awaitLoaded()
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	b2 := r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
	c.stop()
	r.check(os.Rename(r.path("snapshot"), r.path("coordinator0/fleet.db")))
	r.check(os.WriteFile(identity, certificate, 0o600))
	c = r.coordinator(0)
	r.branch("b2").send("p", 1, "/b", 100)
	time.Sleep(2 * time.Second) // for b2 to dial first
	r.branch("b1").send("p", 1, "/a", 1)
	c.await("b1", client.StateUp)
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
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
