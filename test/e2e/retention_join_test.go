//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/transport/enrol"
)

func TestAJoinGetsAShorterRetentionOnlyOnceABranchHasIt(t *testing.T) {
	const long, short = 840 * time.Hour, 48 * time.Hour
	r := newRig(t, 1, "old", "new")
	start := func(retention time.Duration) node {
		c := r.coordinator(0, func(c *coordinator.Config) { c.Retention = retention })
		c.awaitReady()
		return c
	}
	wantAtJoin := func(c node, machine string, want time.Duration) {
		invitation := must(enrol.ParseInvitation(must(c.api.Invite(t.Context(), "new", time.Hour))(t).Text))(t)
		if got := must(enrol.Join(t.Context(), invitation, r.addrs, r.path(machine)))(t).Retention; got != want {
			t.Errorf("%s got a retention of %v, want %v", machine, got, want)
		}
	}
	b := r.branch("old", func(c *branch.Config) { c.Retention = long })
	b.send("p", 1, "/a", 1)
	c := start(long)
	c.want("where=name=old", "exact /a=1")
	b.stop()
	c.stop()
	c = start(short)
	wantAtJoin(c, "first.pem", long)
	r.branch("old", func(c *branch.Config) { c.Retention, c.Shorten = short, true })
	c.await("old", client.StateUp)
	wantAtJoin(c, "second.pem", short)
}
