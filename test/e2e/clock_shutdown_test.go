//go:build e2e

package e2e

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// A virtual machine is shut down between two polls, just after a batch. It must have that batch dated before it goes.
func TestACleanShutdownCostsAVirtualMachineNoEdge(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	onBoot := func(name string) func(*branch.Config) {
		booted := r.now()
		return func(c *branch.Config) {
			c.Uptime = func() uptime.Reading { return uptime.Reading{Boot: name, Elapsed: r.now().Sub(booted)} }
		}
	}
	c, b := r.coordinator(0), r.branch("b1", onBoot("first"))
	c.await("b1", client.StateUp)
	b.send("p", 1, "/evening", 1)
	c.want("", "exact /evening=1")
	b.send("p", 2, "/evening", 1)
	c.want("", "exact /evening=2")
	seconds := time.AfterFunc(300*time.Millisecond, func() { r.clock.Add(3) }) // they pass while it stops
	b.stop()
	seconds.Stop()
	c.await("b1", client.StateDown)

	r.setHour(8)
	b = r.branch("b1", onBoot("second"))
	b.send("p", 3, "/morning", 5)
	c.await("b1", client.StateUp)
	c.want(window(4, 100), "exact /morning=5")
}
