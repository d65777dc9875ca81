//go:build e2e

package e2e

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// loseTwoChanges leaves b1 with the stamp of the revocation a1, and b2 with that of its own addition, which came later.
// It returns a fleet.db that has only the first, and leaves the coordinator with an empty disk.
func loseTwoChanges(r *rig) (backup []byte) {
	r.writeRoster("b1")
	c := r.coordinator(0)
	c.revokeBefore("b1", "a1")
	backup = must(os.ReadFile(r.path("coordinator0/fleet.db")))(r)
	c = r.coordinator(0)
	c.awaitReady()
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	b2 := r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
	c.stop()
	r.wipe("coordinator0")
	r.ageCoordinatorsCertificate(2 * time.Hour)
	return backup
}

// outdatedByB1 starts a coordinator, and returns once b1 has shown its stamp there.
func outdatedByB1(r *rig) node {
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitReply("/readyz", "outdated")
	return c
}

// refusedOnceB2Dials sends a request, and wants it held until b2 has shown its stamp.
func (n node) refusedOnceB2Dials(meanwhile func(), method, path, body string) {
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		if status, text := n.do(method, path, body); status != 503 || !strings.Contains(text, "out of date") {
			n.Errorf("got %d %s", status, text)
		}
	}()
	meanwhile()
	select {
	case <-replied:
	case <-time.After(2 * time.Second):
	}
	n.branch("b2")
	<-replied
}

// Bug 586.
func TestAnOlderStampDoesNotEndTheWaitForALaterWitness(t *testing.T) {
	t.Parallel()
	for name, request := range map[string][3]string{
		"a question":    {"GET", "/v1/top?wait=1m"},
		"an invitation": {"POST", "/v1/invitations", `{"branch":"new"}`},
		"an edit":       {"PUT", "/v1/roster", string(rosterOf("b1", "b3"))},
	} {
		for _, when := range []string{"before the cure", "after it", "after a restart"} {
			t.Run(name+" "+when, func(t *testing.T) {
				r := newRig(t, 1, "b1", "b2")
				loseTwoChanges(r)
				c := outdatedByB1(r)
				cure := func() { c.wantReply("POST", "/v1/revocations", revoking("a1"), 200, "") }
				meanwhile := func() { time.Sleep(300 * time.Millisecond); cure() }
				if when != "before the cure" {
					cure()
					meanwhile = func() {}
				}
				if when == "after a restart" {
					c.stop()
					c = r.coordinator(0)
					c.awaitLoaded()
				}
				c.refusedOnceB2Dials(meanwhile, request[0], request[1], request[2])
			})
		}
	}
}

// Bug 586. The question is waiting for etcd when another coordinator brings its backup.
func TestAQuestionThatWaitsForACureWaitsForALaterWitnessToo(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	backup := loseTwoChanges(r)
	r.check(os.Mkdir(r.path("coordinator1"), 0o700))
	r.check(os.WriteFile(r.path("coordinator1/fleet.db"), backup, 0o600))
	r.useEtcd()
	outdatedByB1(r).refusedOnceB2Dials(func() {
		time.Sleep(300 * time.Millisecond)
		r.coordinator(1).awaitLoaded()
	}, "GET", "/v1/top?wait=1m", "")
}

// Bug 586.
func TestACoordinatorThatWasCuredInItsWaitBecomesReadyByItself(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.coordinator(0).loseRevocations("a1")
	r.wipe("coordinator0")
	c := outdatedByB1(r)
	c.wantReply("POST", "/v1/revocations", revoking("a1"), 200, "")
	c.want("", "exact")
}

// Bug 587.
func TestAnInvitationOnAnEmptyDiskIsNotMadeBeforeTheWitnessesHaveCome(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	loseTwoChanges(r)
	c := r.coordinator(0)
	c.awaitLoaded()
	c.refusedOnceB2Dials(func() {}, "POST", "/v1/invitations", `{"branch":"new"}`)
}

// Bug 589. The list has the serial number that an operator revokes after a theft.
func TestAnOutdatedCoordinatorListsNoInvitations(t *testing.T) {
	c := newRig(t, 1, "b1").wipedAfterChanges()
	c.wantReply("GET", "/v1/invitations", "", 503, "out of date")
}
