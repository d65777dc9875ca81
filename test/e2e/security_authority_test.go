//go:build e2e

package e2e

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A tool that manages /etc, or a restore of it, can put the earlier coordinator.pem back. The running
// coordinator has been told that its authority was stolen, and must not trust that authority again.
func TestARunningCoordinatorDoesNotGoBackToAStolenAuthority(t *testing.T) {
	r := newRig(t, 1, "b")
	r.copyDir("loot", "pki")
	install := func(from string) {
		r.check(os.WriteFile(r.path("next.pem"), must(os.ReadFile(r.path(from)))(t), 0o600))
		r.check(os.Rename(r.path("next.pem"), r.path("installed.pem")))
	}
	must(pki.Rotate(r.path("pki"), true))(t)
	install("pki/coordinator.pem")
	c := r.coordinator(0, func(c *coordinator.Config) { c.Identity = must(pki.Load(r.path("installed.pem")))(t) })
	r.branch("b").send("p", 1, "/real", 1)
	c.await("b", client.StateUp)
	c.want("", "exact /real=1")

	install("loot/coordinator.pem")
	forged := must(must(pki.Open(r.path("loot")))(t).Issue("b", time.Hour*24*365))(t)
	thief := r.branch("b", func(c *branch.Config) { c.Dir, c.Identity = r.path("thief"), must(pki.Load(forged))(t) })
	thief.send("p", 1, "/forged", 1_000_000)
	deadline := time.Now().Add(15 * time.Second)
	r.eventually(func() error {
		if got := summary(c.top("")); got == "exact /forged=1000000" {
			t.Fatalf("a certificate from the stolen authority speaks for b: %s", got)
		}
		if time.Now().Before(deadline) {
			return errors.New("still watching")
		}
		return nil
	})
}
