//go:build e2e

package e2e

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// A virtual machine is paused for three hours, which stops its uptime. Its wall clock is right throughout, and
// so is the coordinator's. No correction comes before its next boot: the link is down, or too little of the
// roster is connected to make a majority. A window may then be refused, but may not have another hour's batches.
func TestAPauseThatWasNeverCorrectedMovesNoBatchAtTheNextBoot(t *testing.T) {
	t.Parallel()
	for name, linkDown := range map[string]bool{"a coordinator without a majority sees it": false, "the link is down": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1", "absent1", "absent2")
			var hoursUp atomic.Int64
			onBoot := func(boot string) func(*branch.Config) {
				return func(c *branch.Config) {
					c.Uptime = func() uptime.Reading {
						return uptime.Reading{Boot: boot, Elapsed: time.Duration(1+hoursUp.Load()) * time.Hour}
					}
				}
			}
			ask := func(since, until int) string { return "where=name=b1&" + window(since, until) }

			r.setHour(0)
			c, b := r.coordinator(0), r.branch("b1", onBoot("first"))
			b.send("p", 1, "/early", 1)
			c.await("b1", client.StateUp)
			c.want(ask(0, 1), "exact /early=1")
			if linkDown {
				c.stop()
			}

			r.setHour(4) // three hours paused, and one running
			hoursUp.Add(1)
			b.send("p", 2, "/late", 10)
			if !linkDown {
				c.top(ask(4, 100))
				c.top(ask(4, 100))
			}

			b.stop()
			r.setHour(5)
			hoursUp.Store(0)
			if linkDown {
				c = r.coordinator(0)
			} else {
				c.await("b1", client.StateDown)
			}
			r.branch("b1", onBoot("second"))
			c.await("b1", client.StateUp)
			c.want("where=name=b1", "exact /late=10 /early=1")
			for query, truth := range map[string]string{ask(1, 2): "exact", ask(4, 5): "exact /late=10"} {
				if answer := c.top(query); answer.Status == "exact" && summary(answer) != truth {
					t.Errorf("%s: got %q, want %q or an incomplete answer", query, summary(answer), truth)
				}
			}
		})
	}
}
