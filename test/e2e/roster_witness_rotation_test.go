//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/pki"
)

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
	r := newSerialRig(t, 1, "b1").withoutNotes()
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
	r := newRig(t, 1, "b1").withoutNotes()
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
	c.await("b1", client.StateDown, "certificate_refused")
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
}

// survivors returns what the coordinator and the branch b1 can know of the fleet's state.
func (r *rig) survivors() (all []any) {
	for _, path := range []string{"coordinator0/fleet.db", "b1/stamp", "roster.csv"} {
		data, _ := os.ReadFile(r.path(path))
		all = append(all, data)
	}
	if r.etcd != nil {
		all = append(all, r.etcdRecords())
	}
	return all
}

// This is the limit of stamps. The store goes back, and the only witness is away. In the twin
// history the change was never made, so the answer is right, and all that is left is the same.
func TestALostChangeThatNobodyShowsLooksLikeNoChange(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{
		"a new fleet's disk", "a new fleet's etcd", "a moment of the disk", "a moment of etcd",
		"a moment of a new folder's etcd", "a moment of the disk, before a move",
	} {
		t.Run(lost, func(t *testing.T) {
			r := newRig(t, 2, "b1", "b2").withoutNotes()
			r.writeRoster("b1")
			editor, path := 0, r.path("coordinator0/fleet.db")
			lose := func() { r.wipe("coordinator0") }
			if strings.HasSuffix(lost, "etcd") {
				r.useEtcd()
			}
			if strings.HasPrefix(lost, "a moment") {
				c, b1 := r.coordinator(0), r.branch("b1")
				r.awaitStamp("b1")
				b1.stop()
				c.stop()
				r.check(os.Link(path, r.path("snapshot")))
				lose = func() { r.check(os.Rename(r.path("snapshot"), path)) }
			}
			if r.etcd != nil {
				snapshot := r.etcdRecords()
				editor, lose = 1, func() { r.restoreEtcd(snapshot) }
			}
			if strings.Contains(lost, "new folder") {
				r.wipe("coordinator0")
			}
			twin := r.survivors()

			c := r.coordinator(editor)
			c.awaitLoaded()
			must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			if !must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: r.serialOf("b1"), Force: true}))(t).Unwitnessed {
				t.Error("the reply does not say that no branch knows of the revocation")
			}
			b2 := r.branch("b2")
			r.awaitStamp("b2")
			b2.stop()
			c.stop()
			lose()
			if !reflect.DeepEqual(r.survivors(), twin) {
				t.Fatal("something has survived that tells the two histories apart")
			}

			asked := 0
			if strings.HasSuffix(lost, "move") {
				r.useEtcd()
				r.coordinator(0).awaitLoaded()
				asked = 1
			}
			c = r.coordinator(asked)
			r.branch("b1")
			c.awaitTop("", "exact")
			r.branch("b2")
			c.awaitReply("/readyz", "outdated")
			c.wantReply("GET", "/v1/top", "", 503, "out of date")
		})
	}
}
