//go:build e2e

package e2e

import (
	"context"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/rogue"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A loss of p's batch 2 is accepted on one disk, and the coordinator does not keep the news. The right disk
// turns up and takes more batches, which answers count. Then the first disk is back. Nobody has written those off.
func TestAnOldDisksAcceptedLossDoesNotExcuseANewerOne(t *testing.T) {
	t.Parallel()
	for name, accept := range map[string]func(r *rig, c node) node{
		"the coordinator's folder is from before the acceptance": func(r *rig, c node) node {
			c.stop()
			r.copyDir("marks before", "coordinator0")
			c, b := r.coordinator(0), r.branch("b1")
			c.await("b1", client.StateBehind, "behind")
			must(c.api.AcceptLoss(r.Context(), "b1", "batch 2 is gone"))(r)
			b.stop()
			c.stop()
			r.copyDir("coordinator0", "marks before")
			return r.coordinator(0)
		},
		"the link fails before the branch has confirmed it": func(r *rig, c node) node {
			accepted := make(chan struct{})
			cut := sync.OnceFunc(func() { close(accepted) })
			relay := must(rogue.Start(rogue.Config{
				BranchIdentity: r.authority.Path("b1"), CoordinatorIdentity: r.authority.Path(pki.Coordinator), Coordinators: r.addrs,
				Tamper: func(ctx context.Context, request *wire.Request, reply *wire.Reply) {
					if request.GetAcceptLoss() != nil || reply.GetStanding().GetGeneration() > 0 {
						cut()
						<-ctx.Done()
						reply.Reset()
					}
				},
			}))(r)
			r.Cleanup(relay.Close)
			b := r.branch("b1", func(config *branch.Config) { config.Coordinators = relay.Addrs() })
			c.await("b1", client.StateBehind, "behind")
			ended := make(chan struct{})
			go func() {
				defer close(ended)
				_, _ = c.api.AcceptLoss(r.Context(), "b1", "batch 2 is gone")
			}()
			select {
			case <-accepted:
			case <-ended:
			}
			relay.Close()
			b.stop()
			<-ended
			c.await("b1", client.StateDown)
			return c
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c, b := r.coordinator(0), r.branch("b1")
			b.send("p", 1, "/a", 1)
			b.stop()
			r.copyDir("short", "b1")
			b = r.branch("b1")
			b.send("p", 2, "/a", 10)
			c.awaitTop("", "exact /a=11")
			b.stop()
			c.await("b1", client.StateDown)
			r.copyDir("whole", "b1")

			r.copyDir("b1", "short")
			c = accept(r, c)
			r.copyDir("accepted", "b1")

			r.copyDir("b1", "whole")
			b = r.branch("b1")
			b.send("p", 3, "/a", 100)
			b.send("q", 1, "/b", 1000)
			c.awaitConnected("b1")
			// If the coordinator wants to be told again that nothing is missing, it is.
			_, _ = c.api.AcceptLoss(t.Context(), "b1", "the right disk is back")
			c.awaitTop("", "exact /b=1000 /a=111")
			b.stop()
			c.await("b1", client.StateDown)

			r.copyDir("b1", "accepted")
			r.branch("b1")
			c.awaitConnected("b1")
			if answer := c.top(""); answer.Status == client.Exact {
				t.Errorf("this coordinator has answered /b=1000 /a=111, and now says %q", summary(answer))
			}
		})
	}
}
