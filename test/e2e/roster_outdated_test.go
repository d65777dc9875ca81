//go:build e2e

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/pki"
)

func (r *rig) serialOf(name string) string {
	return pki.Serial(must(pki.Load(r.authority.Path(name)))(r).Certificate())
}

func revoking(serial string) string { return fmt.Sprintf(`{"serial":%q,"force":true}`, serial) }

// revokeBefore starts a branch, has it witness some revocations, and then stops it and the coordinator.
func (c node) revokeBefore(witness string, serials ...string) {
	b := c.branch(witness)
	c.await(witness, client.StateUp)
	for _, serial := range serials {
		c.eventually(func() error {
			revocation, err := c.api.Revoke(c.Context(), client.RevocationRequest{Serial: serial, Force: true})
			if err == nil && revocation.Unwitnessed {
				return errors.New("no branch has a stamp of the revocation")
			}
			return err
		})
	}
	c.stop()
	b.stop()
}

// loseRevocations has b1 witness some revocations by its stamp alone, and then puts back the fleet.db from before them.
func (c node) loseRevocations(serials ...string) {
	c.loseRevocationsButReceipts(serials...)
	c.wipe("b1/receipts")
}

func (c node) loseRevocationsButReceipts(serials ...string) {
	c.awaitLoaded()
	path := c.path("coordinator0/fleet.db")
	older := must(os.ReadFile(path))(c)
	c.revokeBefore("b1", serials...)
	c.check(os.WriteFile(path, older, 0o600))
}

func TestAnOutdatedCoordinatorConfirmsNothingThatItsNewestFleetDBWouldUndo(t *testing.T) {
	r := newRig(t, 1, "b1", "stolen")
	c := r.coordinator(0)
	c.awaitLoaded()
	invitation := must(enrol.ParseInvitation(must(c.api.Invite(t.Context(), "new", time.Hour))(t).Text))(t)
	c.loseRevocations("a1", "a2")
	running := r.openCoordinator(r.coordinatorConfig(0))
	c = r.run(running.URL(), running.Run)
	r.branch("b1")
	c.awaitReply("/readyz", "outdated")

	refused := func(what, method, path, body, part string) {
		if status, text := c.do(method, path, body); status != 503 || !strings.Contains(text, part) {
			t.Errorf("%s got %d %s", what, status, text)
		}
	}
	join := func(patience time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := enrol.Join(ctx, invitation, r.addrs, r.path("new.pem"))
		return err
	}
	if join(3*time.Second) == nil {
		t.Error("a join was granted")
	}
	refused("an invitation", "POST", "/v1/invitations", `{"branch":"other"}`, "out of date")
	refused("an edit", "PUT", "/v1/roster", string(rosterOf("b1", "stolen", "new")), "out of date")
	r.writeRoster("b1", "stolen", "new", "other")
	if err := running.ReloadRoster(t.Context()); !errors.Is(err, roster.ErrOutdated) {
		t.Errorf("SIGHUP got %v", err)
	}

	// A revocation is urgent, so it is in force all the same.
	r.branch("stolen")
	refused("a revocation", "POST", "/v1/revocations", revoking(c.await("stolen", client.StateUp).Serial), "barred")
	c.await("stolen", client.StateDown, "certificate_refused")

	c.accept()
	for _, serial := range []string{"a1", "a2"} {
		c.wantReply("POST", "/v1/revocations", revoking(serial), 200, serial)
	}
	c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("stolen")), 200, "")
	c.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "stolen", "new", "other")), 200, "")
	invitation = must(enrol.ParseInvitation(must(c.api.Invite(t.Context(), "new", time.Hour))(t).Text))(t)
	r.check(join(time.Minute))
}

func TestAnOutdatedCoordinatorDoesNotConfirmItsOldRoster(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	loseAnEdit(r)
	c := r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	c.wantReply("PUT", "/v1/roster?remove=true", string(rosterOf("b1")), 503, "out of date")
}

func TestARevocationOnAnOldDiskIsNotConfirmedBeforeTheWitnessesHaveCome(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.coordinator(0).loseRevocations("a1")
	r.ageFleet(2 * time.Hour) // or a disk with no marks would pass for a new fleet's
	c := r.coordinator(0)
	c.awaitLoaded()
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		if status, text := c.do("POST", "/v1/revocations", revoking("5e1a1")); status != 503 {
			t.Errorf("got %d %s", status, text)
		}
	}()
	time.Sleep(time.Second)
	r.branch("b1")
	<-replied
}

func TestAnInvitationOnAnOldDiskIsNotMadeBeforeTheWitnessesHaveCome(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	b1.send("p", 1, "/b", 1)
	c.awaitTop("", "exact /b=1")
	b1.stop()
	c.loseRevocations("a1")
	c = r.coordinator(0)
	c.awaitLoaded()
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		if status, text := c.do("POST", "/v1/invitations", `{"branch":"new"}`); status != 503 {
			t.Errorf("got %d %s", status, text)
		}
	}()
	time.Sleep(time.Second)
	r.branch("b1")
	<-replied
}
