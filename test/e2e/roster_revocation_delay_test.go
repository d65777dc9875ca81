//go:build e2e

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/transport/pki"
)

// wantNoPoison fails if an answer rests on the batch in which a thief has added 1000 to /poison.
func (n node) wantNoPoison() {
	n.Helper()
	for _, query := range []string{"", "k=1", "prefix=/p"} {
		answer := n.top(query)
		if answer.Snapshots["a1"].Seq > 1 || len(answer.Items) > 0 && answer.Items[0].Lower >= 1000 {
			n.Errorf("%q: got %+v at %+v", query, answer.Items, answer.Snapshots)
		}
	}
}

// far is cut off with the thief, so no stamp tells it of the revocation. It reads the thief for an unverified answer.
func TestWhatWasReadFromAMachineAfterItsRevocationIsNeverServed(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", restart), func(t *testing.T) {
			r := newRig(t, 2, "a1", "b1", "b2")
			var stalled atomic.Bool
			etcd := r.stallableEtcd(&stalled)
			near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
			thief := r.branch("a1", r.dialling(1))
			thief.send("p", 1, "/a", 1)
			r.branch("b1", r.dialling(0))
			r.branch("b2", r.dialling(0))
			near.awaitTop("where=region=b", "exact")
			far.awaitTop("where=region=a", "exact /a=1")

			stalled.Store(true)
			serial := r.serialOf("a1")
			r.eventually(func() error {
				_, err := near.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial, Certificate: must(pki.Load(r.authority.Path("a1")))(t).Certificate().Raw})
				return err
			})
			thief.send("p", 2, "/poison", 1000)
			far.wantReply("GET", "/v1/top", "", 200, `"unverified"`)
			far.awaitInMark(`"p":2`)
			thief.stop()
			far.await("a1", client.StateDown)
			if restart {
				far.stop()
				far = r.farFromEtcd(1, etcd)
			}
			stalled.Store(false)
			far.awaitReply("/v1/revocations", serial)
			far.wantNoPoison()
			far.wantReply("GET", "/debug/marks", "", 200, `"p":1`)
			far.stop()
			r.coordinator(1).wantNoPoison()
		})
	}
}

// startThief starts a machine with the identity of a1, on a folder of its own.
func (r *rig) startThief() node {
	thief := r.branch("a1", func(c *branch.Config) { c.Dir = r.path("thief") })
	thief.send("thief", 1, "/a", 1)
	thief.send("thief", 2, "/poison", 1000)
	return thief
}

func (n node) wantNoMarkOfTheThief() {
	n.Helper()
	if _, marks := n.do("GET", "/debug/marks", ""); strings.Contains(marks, `"thief"`) {
		n.Errorf("the next machine of a1 will owe the thief's batches: %s", marks)
	}
}

func TestAnOutdatedCoordinatorKeepsNothingOfAMachineThatIsRevokedAgainBeforeTheRecovery(t *testing.T) {
	t.Parallel()
	for _, later := range []int{0, 8} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			r := newRig(t, 1, "a1", "b1")
			serials := []string{r.serialOf("a1")}
			for i := range later {
				serials = append(serials, fmt.Sprint("c", i))
			}
			r.coordinator(0).loseRevocations(serials...)
			c, b1 := r.coordinator(0), r.branch("b1")
			c.awaitReply("/readyz", "outdated")
			r.startThief()
			b1.send("honest", 1, "/b", 1)
			// Its hello may have come before its batches.
			r.eventually(func() error {
				if c.await("a1", client.StateUp).Seq < 2 {
					return errors.New("the thief has not been polled")
				}
				return nil
			})
			c.awaitInMark(`"honest":1`)
			for _, serial := range serials {
				c.do("POST", "/v1/revocations", revoking(serial))
			}
			c.accept()
			c.wantNoPoison()
			c.wantNoMarkOfTheThief()
			c.awaitInMark(`"honest":1`)
		})
	}
}

// Otherwise a disk that the branch lost meanwhile would go unnoticed.
func TestACoordinatorThatLacksManyRevocationsStillRaisesMarks(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.coordinator(0).loseRevocations(strings.Fields("c0 c1 c2 c3 c4 c5 c6 c7 c8")...)
	c, b1 := r.coordinator(0), r.branch("b1")
	c.awaitReply("/readyz", "outdated")
	b1.send("honest", 1, "/b", 1)
	c.awaitInMark(`"honest":1`)
}

// A recent snapshot of the whole disk comes back, so the coordinator answers before the witness has dialled.
func TestWhatWasReadFromARevokedMachineBeforeAnyWitnessDoesNotOutlastTheRecovery(t *testing.T) {
	r := newRig(t, 1, "a1", "b1").withoutNotes()
	c, b1, path := r.coordinator(0), r.branch("b1"), r.path("coordinator0/fleet.db")
	c.await("b1", client.StateUp)
	c.awaitReady()
	c.stop()
	r.check(os.Link(path, r.path("snapshot")))
	b1.stop()
	r.coordinator(0).revokeBefore("b1", r.serialOf("a1"))
	newest := must(os.ReadFile(path))(t)
	r.check(os.Rename(r.path("snapshot"), path))
	thief := r.startThief()
	c = r.coordinator(0)
	c.awaitTop("where=region=a", "exact /poison=1000 /a=1")
	c.top("")
	r.branch("b1")
	c.awaitReply("/readyz", "outdated")
	thief.stop()
	c.stop()
	r.check(os.WriteFile(path, newest, 0o600))
	r.coordinator(0).wantNoPoison()
}

// Until a witness has come, the restored coordinator has the very bytes of one that never revoked the machine.
// So it stores the thief's batches as it would an honest machine's, and the next machine owes them.
func TestARevokedMachineThatDialsBeforeAnyWitnessLeavesADebtThatAcceptLossEnds(t *testing.T) {
	r := newRig(t, 1, "a1", "b1").withoutNotes()
	r.coordinator(0).loseRevocations(r.serialOf("a1"))
	thief, c := r.startThief(), r.coordinator(0)
	r.eventually(func() error {
		if !bytes.Contains(must(os.ReadFile(r.path("coordinator0/fleet.db")))(t), []byte("thief")) {
			return errors.New("the thief's mark is not stored")
		}
		return nil
	})
	r.branch("b1")
	c.accept()
	c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("a1")), 200, "")
	thief.stop()
	must(r.authority.Issue("a1", pki.DefaultLifetime))(t)
	r.branch("a1")
	c.awaitTop("", "incomplete a1:behind")
	c.wantNoPoison()
	must(c.api.AcceptLoss(t.Context(), "a1", "they were a thief's"))(t)
	c.want("", "exact")
	c.wantNoMarkOfTheThief()
}
