//go:build e2e

package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// exactAfterEtcdWasWiped returns the first exact answer within some seconds, or "". A refusal is no answer.
func (n node) exactAfterEtcdWasWiped(query string) string {
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var answer client.Answer
		if status, text := n.do("GET", "/v1/top?"+query, ""); status == 200 && json.Unmarshal([]byte(text), &answer) == nil && answer.Status == client.Exact {
			return summary(&answer)
		}
	}
	return ""
}

// Only etcd loses its disk, as in a power cut that also restarts the coordinator. The coordinator's own folder is whole.
func TestACoordinatorThatRestartsBesideAnEmptyEtcdForgetsNothing(t *testing.T) {
	t.Parallel()
	powerCut := func(r *rig) (c node, cut func() node) {
		etcd := r.useEtcd()
		c = r.coordinator(0)
		return c, func() node {
			c.stop()
			etcd.Kill()
			etcd.Wipe()
			etcd.Restart()
			return r.coordinator(0)
		}
	}
	t.Run("a branch that was added", func(t *testing.T) {
		r := newRig(t, 1, "b1", "b2")
		r.writeRoster("b1")
		c, cut := powerCut(r)
		c.awaitRoster("b1")
		must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
		r.branch("b1").send("p", 1, "/a", 1)
		r.branch("b2").send("p", 1, "/b", 1000)
		c.awaitTop("", "exact /b=1000 /a=1")
		if got := cut().exactAfterEtcdWasWiped(""); got != "" && got != "exact /b=1000 /a=1" {
			t.Errorf("b2 was confirmed, and has /b=1000, but the answer is %q", got)
		}
	})
	t.Run("a revocation", func(t *testing.T) {
		r := newRig(t, 1, "b1")
		c, cut := powerCut(r)
		r.branch("b1").send("p", 1, "/of-the-thief", 1000)
		must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: c.await("b1", client.StateUp).Serial, Reason: "stolen"}))(t)
		if got := cut().exactAfterEtcdWasWiped(""); got != "" {
			t.Errorf("the only branch is revoked, but the answer is %q", got)
		}
	})
	t.Run("a mark", func(t *testing.T) {
		r := newRig(t, 1, "b1")
		c, cut := powerCut(r)
		rollBack(c, "p")
		c = cut()
		r.branch("b1")
		if got := c.exactAfterEtcdWasWiped(""); got != "" {
			t.Errorf("this coordinator has answered /a=11, and now says %q", got)
		}
	})
}

// One coordinator goes on running, as the guide advises. The other restarts before that one has written back what it knows.
func TestARosterChangeThatIsConfirmedOnAnEmptyEtcdIsNotUndone(t *testing.T) {
	r := newRig(t, 2, "b1")
	etcd := r.useEtcd()
	running, other := r.coordinator(0), r.coordinator(1)
	running.awaitRoster("b1")
	must(running.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	must(running.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	other.awaitRoster("b1", "b2", "b3")
	other.stop()
	etcd.Kill()
	etcd.Wipe()
	etcd.Restart()

	// Each adds a branch as the guide says: (treetop roster; echo ...) | treetop roster -
	add := func(c node, name string) {
		r.eventually(func() error {
			csv, version, err := c.api.Roster(t.Context())
			if err == nil {
				_, err = c.api.SetRoster(t.Context(), append(csv, name+",100000,n\n"...), client.RosterEdit{IfVersion: version})
			}
			return err
		})
	}
	add(r.coordinator(1), "new1")
	add(running, "new2")
	_, text := running.do("GET", "/v1/roster", "")
	for _, name := range []string{"b2", "b3", "new1", "new2"} {
		if !strings.Contains(text, name) {
			t.Errorf("%s was confirmed, and nobody has removed it, but the roster is %q", name, text)
		}
	}
}
