//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The first identity is issued by hand before any join, and the second after one. The coordinator restarts once each has gone.
func TestAJoinVoidsTheReportsOfEveryEarlierIdentity(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	wantLower := func(when string, want uint64) {
		if got := c.top("").Items; len(got) != 1 || uint64(got[0].Lower) != want {
			t.Fatalf("%s: got %+v, want a lower bound of %d", when, got, want)
		}
	}
	for i, machine := range []string{"first.pem", "second.pem"} {
		a1 := r.branch("a1")
		if i == 0 {
			a1.send("p", 1, "/a", 1000)
		} else {
			r.awaitInFile("coordinator0/fleet.db", r.serialOf("a1"), true)
		}
		c.awaitTop("", "exact /a=1001")
		a1.stop()
		c.stop()
		c = r.coordinator(0)
		wantLower("before the join of "+machine, 1001)
		invitation := must(enrol.ParseInvitation(must(c.api.Invite(t.Context(), "a1", time.Hour))(t).Text))(t)
		must(enrol.Join(t.Context(), invitation, r.addrs, r.path(machine)))(t)
		wantLower("after the join of "+machine, 1)
		must(r.authority.Issue("a1", pki.DefaultLifetime))(t)
	}
}
