//go:build e2e

package e2e

import (
	"fmt"
	"testing"
)

// awaitForwarded waits for an answer that only the active coordinator can give. That one reaches more branches, and so takes over when it is asked.
func (r *rig) awaitForwarded(active, standby node, want string) {
	r.Helper()
	r.eventually(func() error {
		active.awaitTop("", want)
		if by, answer := standby.answeredBy(""); by != active.url || summary(answer) != want {
			return fmt.Errorf("%s gave %s", by, summary(answer))
		}
		return nil
	})
}

// A coordinator is added while a branch is away, and becomes the active one when the first restarts.
func TestAStandbyKeepsTheBoundsOfABranchThatOnlyItHasCounted(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	first, b1 := r.coordinator(0), r.branch("b1")
	b1.send("p", 1, "/a", 10)
	r.branch("b2").send("p", 1, "/a", 1)
	first.awaitTop("", "exact /a=11")
	b1.stop()
	first.awaitTop("", "incomplete b1:unreachable")
	first.stop()

	added := r.coordinator(1)
	added.awaitTop("", "incomplete b1:unreachable")
	first = r.coordinator(0)
	first.awaitConnected("b2")
	first.awaitReady()
	wantBounded(t, "forwarded", first.top(""), "b1", 1, "/a", 11)
}

// The branch dials only the active coordinator, so all that the standby knows of it has come by forwarding.
func TestASuccessorDoesNotGoBackBehindAnAnswerThatItPassedOn(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	standby, active := r.coordinator(0), r.coordinator(1)
	b1 := r.branch("b1", r.dialling(1))
	r.branch("b2").send("p", 1, "/a", 1)
	for batch := range 3 {
		b1.send("p", batch+1, "/a", 10)
	}
	r.awaitForwarded(active, standby, "exact /a=31")
	b1.stop()
	active.stop()
	for _, query := range []string{"", "prefix=/a", "last=15m"} {
		wantBounded(t, query, standby.awaitTop(query, "incomplete b1:unreachable"), "b1", 3, "/a", 31)
	}

	r.stopAsIfKilled(standby)
	wantBounded(t, "after a restart", r.coordinator(0).awaitTop("", "incomplete b1:unreachable"), "b1", 3, "/a", 31)
}
