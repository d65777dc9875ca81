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

// For one hour the fleet's time server is a year fast, and in that hour a branch boots. What it acknowledged
// two hours ago is well within the retention of 35 days, so it must still be counted once the time is right.
func TestABootWhileTheFleetsTimeIsWrongForgetsNothing(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.retention = 35 * day
	var hoursUp atomic.Int64
	onBoot := func(boot string) func(*branch.Config) {
		return func(c *branch.Config) {
			c.Uptime = func() uptime.Reading {
				return uptime.Reading{Boot: boot, Elapsed: time.Duration(1+hoursUp.Load()) * time.Hour}
			}
		}
	}
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1", onBoot("first"))
	b.send("p", 1, "/saved", 1000)
	c.await("b1", client.StateUp)
	c.want("", "exact /saved=1000")
	b.stop()
	c.await("b1", client.StateDown)

	r.setHour(1 + 365*24)
	b = r.branch("b1", onBoot("second"))
	c.await("b1", client.StateUp)
	c.top("")
	b.stop()
	c.await("b1", client.StateDown)

	// The same boot, an hour later.
	r.setHour(2)
	hoursUp.Add(1)
	b = r.branch("b1", onBoot("second"))
	b.send("p", 2, "/new", 1)
	c.await("b1", client.StateUp) // its clocks agree with the coordinator's again
	got := ""
	for end := time.Now().Add(15 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
		got = summary(c.top(""))
		if got == "exact /saved=1000 /new=1" {
			return
		}
	}
	t.Errorf("got %q: the batch of two hours ago is gone for good", got)
}
