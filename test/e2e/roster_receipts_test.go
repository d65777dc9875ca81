//go:build e2e

package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

func (r *rig) awaitInFile(path, text string, has bool) {
	r.Helper()
	r.eventually(func() error {
		if data, _ := os.ReadFile(r.path(path)); bytes.Contains(data, []byte(text)) != has {
			return fmt.Errorf("%s has %q: want %t", path, text, has)
		}
		return nil
	})
}

// backedUp starts a lone coordinator and some branches, and returns a function that restarts it on a backup from now.
func (r *rig) backedUp(names ...string) (c node, branches map[string]node, putBack func() node) {
	r.startAndStopCoordinator()
	backup := must(os.ReadFile(r.path("coordinator0/fleet.db")))(r)
	c, branches = r.coordinator(0), map[string]node{}
	for _, name := range names {
		branches[name] = r.branch(name)
		r.awaitStamp(name)
	}
	return c, branches, func() node {
		c.stop()
		r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
		old := r.coordinator(0)
		old.awaitReply("/readyz", "outdated")
		return old
	}
}

func TestBranchesBringBackEveryLostRevocation(t *testing.T) {
	r := newRig(t, 1, "a1", "a2", "b1")
	c, _, putBack := r.backedUp("b1")
	for _, name := range []string{"a1", "a2"} {
		c.wantReply("POST", "/v1/revocations", revoking(r.serialOf(name)), 200, "")
	}
	r.awaitInFile("b1/receipts", r.serialOf("a2"), true)
	c = putBack()
	if got := c.accept(); got.Revocations != 2 {
		t.Errorf("accept-roster gave %+v", got)
	}
	for _, name := range []string{"a1", "a2"} {
		r.branch(name)
		c.await(name, client.StateDown, "certificate_refused")
	}
}

func TestOneBranchBringsBackMoreRevocationsThanOneReplyHolds(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.startAndStopCoordinator()
	backup := must(os.ReadFile(r.path("coordinator0/fleet.db")))(t)
	c := r.coordinator(0)
	c.awaitReady()
	const revoked = 64*wire.MaxShownReceipts + 100
	for i := range revoked {
		c.wantReply("POST", "/v1/revocations", revoking(fmt.Sprintf("%032x", 1<<40+i)), 200, "")
	}
	r.branch("b1")
	r.eventually(func() error {
		data, _ := os.ReadFile(r.path("b1/receipts"))
		if n := bytes.Count(data, []byte("100000")); n < revoked {
			return fmt.Errorf("the branch has %d revocations", n)
		}
		return nil
	})
	c.stop()
	r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600))
	c = r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	c.accept()
	r.eventually(func() error {
		_, text := c.do("GET", "/v1/revocations", "")
		if n := strings.Count(text, `"serial"`); n != revoked {
			return fmt.Errorf("%d revocations are back", n)
		}
		return nil
	})
}

func TestARefusedMachineBringsBackItsOwnRevocation(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, _, putBack := r.backedUp("b1")
	first := r.awaitStamp("b1")
	c.wantReply("POST", "/v1/revocations", revoking(r.serialOf("b1")), 200, "")
	r.awaitInFile("b1/stamp", string(first), false)
	if got := r.awaitStamp("b1"); len(got) != len(first) {
		t.Errorf("its stamp has %d bytes, and a coordinator of 4b159d91 reads only one of %d", len(got), len(first))
	}
	c = putBack()
	c.accept()
	c.await("b1", client.StateDown, "certificate_refused")
	c.want("", "incomplete b1:unreachable")
}

func TestABranchThatStaysConnectedBringsBackAnotherCoordinatorsRevocation(t *testing.T) {
	r := newRig(t, 2, "a1", "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("b1")
	near.await("b1", client.StateUp)
	far.await("b1", client.StateUp)
	snapshot := r.etcdRecords()
	stalled.Store(true)
	far.awaitReply("/readyz", "unverified")
	near.wantReply("POST", "/v1/revocations", revoking(r.serialOf("a1")), 200, "")
	r.awaitInFile("b1/receipts", r.serialOf("a1"), true)
	near.stop()
	r.restoreEtcd(snapshot)
	stalled.Store(false)
	far.awaitReply("/readyz", "outdated")
	far.accept()
	far.awaitReply("/v1/revocations", r.serialOf("a1"))
}

func TestAfterARecoveryBranchesHaveTheSettingsThatAreShown(t *testing.T) {
	t.Parallel()
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("away=", away), func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			c, branches, putBack := r.backedUp("b1", "b2")
			r.changeSettings(c, func(s *client.Settings) { s.DropParams = []string{"token"} })
			for name := range branches {
				r.awaitInFile(name+"/receipts", "token", true)
				r.awaitInFile(name+"/fleet-settings", "token", true)
			}
			// b2 is left with only the stamp.
			c.stop()
			branches["b2"].stop()
			r.wipe("b2/receipts")
			r.branch("b2")
			if away {
				branches["b1"].stop()
			}
			c = putBack()
			if !away {
				c.awaitConnected("b1")
			}
			c.accept()
			if away {
				r.branch("b1")
			}
			c.awaitReply("/v1/settings", "token")
			for name := range branches {
				r.awaitInFile(name+"/receipts", "token", true)
				r.awaitInFile(name+"/fleet-settings", "token", true)
			}
			if got := must(c.api.Settings(t.Context()))(t); !slices.Equal(got.DropParams, []string{"token"}) {
				t.Errorf("the settings are %+v", got)
			}
		})
	}
}

// zonesAfterATheft sets a zone after the last backup, and again once the stolen store has been restored.
func zonesAfterATheft(t *testing.T, again string) client.Zones {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	c.awaitReadyOrWaiting()
	r.changeSettings(c, func(s *client.Settings) { s.DropParams = []string{"token"} })
	c.stop()
	r.copyDir("backup", "coordinator0")
	c = r.coordinator(0)
	c.awaitReadyOrWaiting()
	r.changeSettings(c, func(s *client.Settings) { s.Zone = "Europe/Berlin" })
	r.branch("b1").send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	r.awaitInFile("b1/receipts", "Berlin", true)
	c.stop()
	r.copyDir("coordinator0", "backup")
	must(pki.Rotate(r.path("pki"), true))(t)
	c = r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	c.accept()
	c.awaitTop("", "exact /a=1")
	r.awaitInFile("b1/receipts", "Berlin", false)
	c.stop()
	c = r.coordinator(0)
	c.awaitReady()
	if got := must(c.api.Settings(t.Context()))(t); got.Zone != "" {
		t.Errorf("a receipt under a stolen seal has set the zone %s", got.Zone)
	}
	r.changeSettings(c, func(s *client.Settings) { s.Zone = again })
	return must(c.api.Settings(t.Context()))(t).Zones
}

func TestAZoneThatATheftLostHoldsForThePastOnceItIsSetAgain(t *testing.T) {
	t.Parallel()
	for zone, earlier := range map[string]int{"Europe/Berlin": 0, "Asia/Kolkata": 1} {
		t.Run(path.Base(zone), func(t *testing.T) {
			if got := zonesAfterATheft(t, zone); len(got.EarlierZones) != earlier {
				t.Errorf("the zones are %+v, want %d earlier ones", got, earlier)
			}
		})
	}
}

func TestABackupsSettingsDoNotPassForTheFleets(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	r.changeSettings(c, func(s *client.Settings) { s.DropParams = []string{"token"} })
	r.awaitInFile("b1/fleet-settings", "token", true)
	b.send("p", 1, "/a", 1)
	_, backup := b.do("GET", "/v1/backup", "")
	for _, restored := range []bool{true, false} {
		c.stop()
		b.stop()
		if restored {
			r.restore("b1", backup)
		}
		b = r.branch("b1")
		if got := must(b.api.Namesakes(t.Context(), "nginx"))(t); got.SettingsUnheard != restored || got.SettingsVersion == 0 {
			t.Errorf("restored is %t, and a shipper is told %+v", restored, got)
		}
		c = r.coordinator(0)
		r.awaitInFile("b1/fleet-settings", "token", true)
	}
}

// A change waits only 3 s for its witness, so a busy machine may need several tries.
func TestTwoChangesInARowAreBothWitnessed(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, serial := r.coordinator(0), 1000
	r.branch("b1")
	c.await("b1", client.StateUp)
	r.eventually(func() error {
		for range 2 {
			serial++
			must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: fmt.Sprint(serial), Force: true}))(t)
			if kept, _ := os.ReadFile(r.path("b1/receipts")); !bytes.Contains(kept, fmt.Appendf(nil, `"%d"`, serial)) {
				return fmt.Errorf("revocation %d has no witness", serial)
			}
		}
		return nil
	})
}

// No receipt is given while the coordinator awaits witnesses, and questions then leave no need for a poll.
func TestQuestionsDoNotKeepReceiptsAway(t *testing.T) {
	r := newRig(t, 2, "b1")
	c := r.coordinator(0)
	c.awaitReady()
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "c0ffee", Force: true}))(t)
	c.stop()
	r.copyDir("coordinator1", "coordinator0")
	c = r.coordinator(1)
	r.branch("b1", r.dialling(1))
	c.awaitTop("", "exact")
	r.eventually(func() error {
		c.top("")
		_, err := os.Stat(r.path("b1/receipts"))
		return err
	})
}
