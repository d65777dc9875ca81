//go:build e2e

package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/lab/etcdtest"
)

func (r *rig) useEtcd() *etcdtest.Server {
	server := etcdtest.Start(r)
	r.etcd = []string{server.URL}
	return server
}

func TestANewCoordinatorCatchesUpFromEtcd(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	first := r.coordinator(0)
	first.awaitRoster("b1", "b2")
	must(first.api.SetRoster(t.Context(), rosterOf("b1"), client.RosterEdit{Remove: true}))(t)
	rollBack(first, "p")
	first.stop()

	// It has an empty disk and a stale roster file, and the branch has been told nothing.
	second := r.coordinator(1)
	r.branch("b1")
	second.await("b1", client.StateBehind, "behind")
	second.want("", "incomplete b1:behind")

	first = r.coordinator(0)
	first.await("b1", client.StateBehind, "behind")
	must(second.api.AcceptLoss(t.Context(), "b1", "a test"))(t)
	first.want("", "exact /a=1")

	both := must(client.New(client.Config{Servers: []string{first.url, second.url}}))(t)
	defer both.Close()
	first.stop()
	if got := must(both.Top(t.Context(), client.Question{Wait: time.Minute}))(t); summary(got) != "exact /a=1" {
		t.Errorf("after failing over: %s", summary(got))
	}
}

func TestWhileEtcdIsDown(t *testing.T) {
	r := newRig(t, 2, "b1")
	etcd := r.useEtcd()
	running, b := r.coordinator(0), r.branch("b1")
	running.await("b1", client.StateUp)

	etcd.Kill()
	late := r.coordinator(1)
	b.send("p", 1, "/a", 1)
	running.wantUnverified("")
	running.wantReply("PUT", "/v1/roster", string(rosterOf("b2")), 503, "refused")
	running.want("", "incomplete")
	late.wantReply("GET", "/healthz", "", 200, "ok")
	late.wantReply("GET", "/readyz", "", 503, "etcd")
	late.wantReply("GET", "/v1/top", "", 503, "etcd")

	// The mark that could not be saved is saved now, and reaches the other coordinator.
	b.stop()
	r.wipe("b1")
	etcd.Restart()
	r.eventually(func() error {
		if _, marks := late.do("GET", "/debug/marks", ""); !strings.Contains(marks, `"p":1`) {
			return errors.New(marks)
		}
		return nil
	})
	r.branch("b1", func(c *branch.Config) { c.Coordinators = r.addrs[1:] })
	late.await("b1", client.StateBehind, "behind")
	late.awaitRoster("b1")
	must(running.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	late.awaitRoster("b1", "b2")
}

func TestMovingToEtcdKeepsMarksAndRevocations(t *testing.T) {
	r := newRig(t, 2, "b1")
	etcd := etcdtest.Start(t)
	c := r.coordinator(0)
	rollBack(c, "p")
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(t)
	c.stop()

	r.etcd = []string{etcd.URL}
	c = r.coordinator(0)
	c.awaitRoster("b1")
	c.stop()
	c = r.coordinator(1)
	r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	c.wantReply("GET", "/v1/revocations", "", 200, `"abc"`)
}
