//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/pki"
)

// loseAnEdit has b1 and b2 witness the addition of b2, and then empties the only coordinator's disk. Its file has only b1.
func loseAnEdit(r *rig) (b1 node) {
	r.writeRoster("b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	b1.send("p", 1, "/a", 1)
	r.branch("b2").send("p", 1, "/b", 1000)
	c.await("b1", client.StateUp)
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	c.awaitTop("", "exact /b=1000 /a=1")
	c.stop()
	r.wipe("coordinator0")
	return b1
}

func TestAnOutdatedCoordinatorSaysSoUntilTheLossIsAccepted(t *testing.T) {
	r := newRig(t, 1, "b1", "b2").withoutNotes()
	loseAnEdit(r).stop()
	r.branch("b1")
	c := r.coordinator(0)
	c.await("b1", client.StateUp)
	for _, path := range []string{"/v1/top", "/v1/item?key=/a", "/v1/history?key=/a", "/v1/roster"} {
		c.wantReply("GET", path, "", 503, "accept-roster")
	}
	c.wantReply("GET", "/readyz", "", 503, "outdated")
	c.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b3")), 503, "out of date")

	// A restart does not make it forget, since it has left the branch's stamp alone.
	c.stop()
	c = r.coordinator(0)
	c.await("b1", client.StateUp)
	if accepted := must(c.api.AcceptRoster(t.Context(), "a test"))(t); accepted.Version != 3 || accepted.Branches != 1 || accepted.Revocations != 0 || len(accepted.WrittenOff) != 1 {
		t.Errorf("got %+v", accepted)
	}
	c.want("", "exact /a=1")

	// b2 still has a stamp from the lost time.
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	c.await("b2", client.StateUp)
	c.want("", "incomplete b3:unreachable")
}

func TestABranchCannotStopAnswersWithAStampOfItsOwn(t *testing.T) {
	r := newRig(t, 1, "changed", "signed")
	c := r.coordinator(0)
	forge := map[string]func(stamp []byte) []byte{
		"changed": func(stamp []byte) []byte { return stamp },
		"signed":  func(stamp []byte) []byte { return must(pki.Load(r.authority.Path("signed")))(t).Seal(stamp[1:33]) },
	}
	for name, forge := range forge {
		b, path := r.branch(name), r.path(name+"/stamp")
		var stamp []byte
		r.eventually(func() (err error) {
			stamp, err = os.ReadFile(path)
			return err
		})
		b.stop()
		c.await(name, client.StateDown)
		genuine := bytes.Clone(stamp)
		stamp[9] += 5 // the number
		stamp[17]++   // the id
		r.check(os.WriteFile(path, forge(stamp), 0o600))
		r.branch(name).send("p", 1, "/a", 1)
		r.eventually(func() error {
			if !bytes.Equal(must(os.ReadFile(path))(t), genuine) {
				return errors.New("the forged stamp has not been replaced")
			}
			return nil
		})
	}
	c.awaitTop("", "exact /a=2")
}

// The only witness has shown its stamp, and is then switched off.
func TestARestartDoesNotMakeACoordinatorForgetThatItIsOutdated(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.outdateAndStop()

	c := r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/roster", "", 503, "out of date")
	must(c.api.AcceptRoster(t.Context(), "a test"))(t)
	c.stop()
	c = r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/roster", "", 200, "b1")
}

// The roster that the coordinator falls back to does not admit the only witness.
func TestARefusedBranchShowsThatTheRosterIsOld(t *testing.T) {
	r := newRig(t, 1, "b1", "b2").withoutNotes()
	r.writeRoster("b1")
	c := r.coordinator(0)
	c.awaitLoaded()
	if change := must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t); !change.Unwitnessed {
		t.Error("no branch is connected, but the change passes for witnessed")
	}
	r.branch("b2").send("p", 1, "/b", 1000)
	c.await("b2", client.StateUp)
	r.eventually(func() error {
		if must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t).Unwitnessed {
			return errors.New("b2 is connected, but the change passes for unwitnessed")
		}
		return nil
	})
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.awaitReply("/v1/roster", "out of date")
	r.branch("b1").send("p", 1, "/a", 1)
	c.await("b1", client.StateUp)
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
	c.accept()
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	c.awaitTop("", "exact /b=1000 /a=1")
}

// b1 falls silent, so accept-roster waits for it, and an edit is stored meanwhile.
func TestAcceptRosterNamesItsOwnVersionThoughAnEditFollows(t *testing.T) {
	r := newRig(t, 1, "b1").withoutNotes()
	var cut atomic.Bool
	c := r.coordinator(0)
	r.branch("b1", func(c *branch.Config) { c.Coordinators = []string{r.cuttableLink(0, &cut)} })
	c.await("b1", client.StateUp)
	lost := must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	r.eventually(func() error {
		if must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t).Unwitnessed {
			return errors.New("b1 lacks the stamp")
		}
		return nil
	})
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.awaitReply("/v1/roster", "out of date")
	cut.Store(true)
	var editing sync.WaitGroup
	defer editing.Wait()
	editing.Go(func() {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for ctx.Err() == nil {
			if _, err := c.api.SetRoster(ctx, rosterOf("b1", "b3", "b4"), client.RosterEdit{}); err == nil {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	})
	if got := must(c.api.AcceptRoster(t.Context(), "a test"))(t); got.Version != lost.Version+1 || got.Branches != 1 {
		t.Errorf("version %d was written off, and accept-roster says that it has made %+v", lost.Version, got)
	}
}

// The only witness is off the old roster, so its certificate is not renewed, and its handshakes never end.
func TestABranchWhoseCertificateNoLongerServesShowsThatTheRosterIsOld(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*rig){
		"a rotation": func(r *rig) { must(pki.Rotate(r.path("pki"), false))(r) },
		"a theft":    func(r *rig) { must(pki.Rotate(r.path("pki"), true))(r) },
		"it has expired": func(r *rig) {
			then := time.Now().Add(-2 * time.Minute)
			synctest.Test(r.T, func(t *testing.T) {
				time.Sleep(time.Until(then))
				must(r.authority.Issue("b2", time.Minute))(t)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			r.writeRoster("b1")
			c := r.coordinator(0)
			c.awaitLoaded()
			r.addWitnessThatLeaves(c)
			c.stop()
			r.wipe("coordinator0")
			spoil(r)
			c = r.coordinator(0)
			r.branch("b2")
			c.awaitReply("/v1/roster", "with roster version 2")
		})
	}
}

// The edit would make a second version 2, and the lost one could then not simply be stored again.
func TestAnOutdatedCoordinatorDoesNotApplyItsRosterFileAtAStart(t *testing.T) {
	r := newRig(t, 1, "b1").withoutNotes()
	r.outdateAndStop()

	r.writeRoster("b1", "b3")
	c := r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/roster", "", 503, "out of date")
	c.wantReply("GET", "/metrics", "", 200, "treetop_roster_version 1\n")
}

// The list has the serial number that an operator revokes after a theft.
func TestAnOutdatedCoordinatorListsNoInvitations(t *testing.T) {
	c := newRig(t, 1, "b1").wipedAfterChanges()
	c.wantReply("GET", "/v1/invitations", "", 503, "out of date")
}

// The lost roster was never edited, and the only branch that is heard before the edit has lost its disk too.
func TestAnEditOnAnEmptyDiskDoesNotBuryTheFleetsFirstRoster(t *testing.T) {
	r := newRig(t, 1, "b1", "b2").withoutNotes()
	c, b2 := r.coordinator(0), r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
	c.stop()
	r.wipe("coordinator0")
	r.writeRoster("b1")
	c = r.coordinator(0)
	r.branch("b1")
	c.awaitTop("", "exact")
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b3"), client.RosterEdit{}))(t)

	r.branch("b2")
	c.awaitReply("/readyz", "outdated")
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
	c.accept()
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{Remove: true}))(t)
	c.awaitTop("", "exact")
}

// The list has the serial number that an operator revokes after a theft, so no other may be admitted.
func TestAMachineWhoseJoinWasWrittenOffIsRefused(t *testing.T) {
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
	c.await("b1", client.StateDown, "certificate_refused")
	c.want("", "incomplete b1:unreachable")
}

// Both machines dial. The one on record lacks all that the other has acknowledged.
func TestAReplacedMachineIsNotCountedAfterTheLaterJoinWasWrittenOff(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, path := r.coordinator(0), r.path("coordinator0/fleet.db")
	c.awaitReady()
	join := func(machine string) node {
		invitation := must(enrol.ParseInvitation(must(c.api.Invite(t.Context(), "b1", time.Hour))(t).Text))(t)
		must(enrol.Join(t.Context(), invitation, r.addrs, r.authority.Path(machine)))(t)
		return r.branch(machine)
	}
	join("replaced").send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	backup := must(os.ReadFile(path))(t)
	join("later").send("p", 1, "/a", 1)
	r.awaitStamp("later")
	c.stop()
	r.check(os.WriteFile(path, backup, 0o600))
	c = r.coordinator(0)
	c.accept()
	c.await("b1", client.StateDown, "certificate_refused")
	if got := summary(c.top("")); !strings.HasPrefix(got, "incomplete") {
		t.Errorf("the answer is %q", got)
	}
	join("last").send("p", 1, "/a", 1)
	c.awaitConnected("b1")
}

func TestARosterFileThatIsEditedJustAfterAcceptRosterAppliesAtTheNextStart(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.wipedAfterChanges()
	c.accept()
	r.writeRoster("b1", "new")
	c.stop()
	r.coordinator(0).awaitRoster("b1", "new")
}

// accept runs accept-roster once the coordinator is outdated.
func (n node) accept() *client.AcceptedRoster {
	n.Helper()
	n.awaitReply("/readyz", "outdated")
	return must(n.api.AcceptRoster(n.Context(), "a test"))(n)
}

func TestABackupOfALoneCoordinatorGoesOnWithNobodysHelp(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("POST", "/v1/revocations", revoking("abc"), 200, "")
	rollBack(c, "p")
	backup := must(c.api.BackupFleet(t.Context()))(t)
	c.stop()
	r.wipe("coordinator0")
	r.check(errors.Join(os.Mkdir(r.path("coordinator0"), 0o700), os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600)))
	c = r.coordinator(0)
	r.branch("b1")
	c.want("", "incomplete b1:behind")
	c.wantReply("GET", "/v1/revocations", "", 200, `"abc"`)
}

// outdateAndStop has b1 show a wiped coordinator that it lacks a change, and then stops both.
func (r *rig) outdateAndStop() {
	c, b1 := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	c.want("", "incomplete b2:unreachable")
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	b1.stop()
	c.stop()
}
