//go:build e2e

package e2e

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// exactFromAnOldDisk returns the first exact answer within some seconds, or "". A refusal is no answer.
func (n node) exactFromAnOldDisk() string {
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var answer client.Answer
		if status, text := n.do("GET", "/v1/top", ""); status == 200 && json.Unmarshal([]byte(text), &answer) == nil && answer.Status == client.Exact {
			return summary(&answer)
		}
	}
	return ""
}

// Every branch runs throughout, and has been asked since the change, so the fleet could tell the coordinator that it is out of date.
func TestALoneCoordinatorWithAnOldOrEmptyDiskCatchesUpBeforeItAnswers(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*rig){
		"old":   func(r *rig) { r.copyDir("coordinator0", "before") },
		"empty": func(r *rig) { r.wipe("coordinator0") },
	} {
		start := func(r *rig, names ...string) node {
			r.writeRoster(names...)
			c := r.coordinator(0)
			c.awaitRoster(names...)
			c.stop()
			r.copyDir("before", "coordinator0")
			c = r.coordinator(0)
			c.awaitRoster(names...)
			r.branch("b1").send("p", 1, "/a", 1)
			r.branch("b2").send("p", 1, "/b", 1000)
			return c
		}
		t.Run(name+", after a branch was added", func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			c := start(r, "b1")
			must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			c.awaitTop("", "exact /b=1000 /a=1")
			c.stop()
			lose(r)
			if got := r.coordinator(0).exactFromAnOldDisk(); got != "" && got != "exact /b=1000 /a=1" {
				t.Errorf("b2 was confirmed, and has /b=1000, but the answer is %q", got)
			}
		})
		t.Run(name+", after a revocation", func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			c := start(r, "b1", "b2")
			c.await("b1", client.StateUp)
			must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: c.await("b2", client.StateUp).Serial, Reason: "stolen"}))(t)
			c.want("", "incomplete b2:unreachable")
			c.stop()
			lose(r)
			if got := r.coordinator(0).exactFromAnOldDisk(); got != "" {
				t.Errorf("b2 is revoked, but the answer is %q", got)
			}
		})
	}
}

// etcd is whole, and the file has not been touched since it was last applied.
func TestACoordinatorWithAnOldDiskDoesNotApplyItsRosterFileAgain(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.useEtcd()
	c := r.coordinator(0)
	c.awaitRoster("b1")
	c.stop()
	r.copyDir("before", "coordinator0")
	r.writeRoster("b1", "b2")
	c = r.coordinator(0)
	c.awaitRoster("b1", "b2")
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2", "b3"), client.RosterEdit{}))(t)
	c.stop()

	r.copyDir("coordinator0", "before")
	c = r.coordinator(0)
	c.awaitReady()
	if _, text := c.do("GET", "/v1/roster", ""); !strings.Contains(text, "b3") {
		t.Errorf("b3 was confirmed, and was in etcd, but after a restart the roster is %q", text)
	}
}
