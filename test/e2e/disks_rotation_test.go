//go:build e2e

package e2e

import (
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/fleetstate"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The coordinator's machine is stolen, so its disk is lost and every stamp is under a stolen authority.
func TestAnEmptyDiskIsNoticedAfterATheft(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.check(os.WriteFile(r.path("stolen.pem"), must(os.ReadFile(r.authority.Path(pki.Coordinator)))(t), 0o600))
	b1 := loseAnEdit(r)
	must(pki.Rotate(r.path("pki"), true))(t)
	c := r.coordinator(0)
	c.await("b1", client.StateUp)
	c.wantReply("GET", "/v1/top", "", 503, "accept-roster")
	must(c.api.AcceptRoster(t.Context(), "the machine was stolen"))(t)
	c.awaitTop("", "exact /a=1")

	// The thief cannot stop the answers a second time.
	b1.stop()
	c.await("b1", client.StateDown)
	forged := fleetstate.Stamp{Era: 99, Number: 99, Version: 99}.Bytes()
	r.check(os.WriteFile(r.path("b1/stamp"), must(pki.Load(r.path("stolen.pem")))(t).Seal(forged), 0o600))
	r.branch("b1")
	c.await("b1", client.StateUp)
	c.want("", "exact /a=1")
}
