//go:build e2e

package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/enrol"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// The list has the serial number that an operator revokes after a theft.
func TestALostJoinThatWasWrittenOffLeavesNoOldSerialNumberInTheList(t *testing.T) {
	if knownbug.Open(t, 610) {
		return
	}
	r := newRig(t, 1, "b1")
	c, path := r.coordinator(0), r.path("coordinator0/fleet.db")
	c.awaitReady()
	var older []byte
	for range 2 {
		older = must(os.ReadFile(path))(t)
		r.check(os.Remove(r.authority.Path("b1")))
		invitation := must(enrol.ParseInvitation(must(c.api.Invite(t.Context(), "b1", time.Hour))(t).Text))(t)
		must(enrol.Join(t.Context(), invitation, r.addrs, r.authority.Path("b1")))(t)
	}
	r.branch("b1")
	r.awaitStamp("b1")
	c.stop()
	r.check(os.WriteFile(path, older, 0o600))
	c = r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	must(c.api.AcceptRoster(t.Context(), "no backup"))(t)
	time.Sleep(25 * time.Second) // the rest of the wait for witnesses
	c.wantReply("GET", "/v1/invitations", "", 200, c.await("b1", client.StateUp).Serial)
}
