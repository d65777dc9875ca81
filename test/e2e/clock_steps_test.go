//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/sys/uptime"
)

// Every clock is set two hours fast, and is put right while the branch's machine is off.
func TestAStepThatIsUndoneOvernightShiftsNoWindow(t *testing.T) {
	for _, reboots := range []bool{false, true} {
		t.Run(fmt.Sprint("the coordinator then boots: ", reboots), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			var wrong atomic.Int64
			now := func() time.Time { return r.now().Add(time.Duration(wrong.Load()) * time.Hour) }
			bootNow := func(name string) func() uptime.Reading {
				booted := r.now()
				return func() uptime.Reading {
					return uptime.Reading{Boot: name, Elapsed: r.now().Sub(booted) + time.Minute, Steady: true}
				}
			}
			bootCoordinator := func(name string) node {
				return r.coordinator(0, func(c *coordinator.Config) { c.Now, c.Uptime = now, bootNow(name) })
			}
			bootBranch := func(name string) node {
				return r.branch("b1", func(c *branch.Config) { c.Now, c.Uptime = now, bootNow(name) })
			}
			awaitNoSteps := func() {
				r.eventually(func() error {
					if text, err := os.ReadFile(r.path("coordinator0/clock.json")); !strings.Contains(string(text), `"sum":0,`) {
						return fmt.Errorf("the coordinator has saved %q (%v)", text, err)
					}
					return nil
				})
			}
			r.setHour(0)
			c, b := bootCoordinator("first"), bootBranch("first")
			c.await("b1", client.StateUp)
			b.send("p", 1, "/before", 1)
			awaitNoSteps()
			countWhileFast(r, c, b, &wrong)
			b.stop()
			c.await("b1", client.StateDown)

			r.setHour(10)
			wrong.Store(0)
			if reboots {
				awaitNoSteps()
				c.stop()
				c = bootCoordinator("second")
			}
			bootBranch("second")
			c.await("b1", client.StateUp)
			c.want(window(0, 1), "exact /before=1")
			c.want(window(1, 2), "incomplete b1:behind")
			c.want(window(3, 4), "incomplete b1:behind")
		})
	}
}

// The coordinator is off too when the clocks are put right, and the branch is back before those that stayed up.
func TestBranchesThatStayedUpTellOfAStepThatAllOthersMissed(t *testing.T) {
	r := newRig(t, 1, "b1", "b2", "b3")
	var wrong atomic.Int64
	now := func() time.Time { return r.now().Add(time.Duration(wrong.Load()) * time.Hour) }
	boots := map[string]time.Time{}
	uptimeOf := func(boot string) func() uptime.Reading {
		if boots[boot].IsZero() {
			boots[boot] = r.now()
		}
		booted := boots[boot]
		return func() uptime.Reading {
			return uptime.Reading{Boot: boot, Elapsed: r.now().Sub(booted) + time.Minute, Steady: true}
		}
	}
	startCoordinator := func(boot string) node {
		return r.coordinator(0, func(c *coordinator.Config) { c.Now, c.Uptime = now, uptimeOf(boot) })
	}
	startBranch := func(name, boot string) node {
		return r.branch(name, func(c *branch.Config) { c.Now, c.Uptime = now, uptimeOf(boot) })
	}
	r.setHour(0)
	c, b := startCoordinator("first"), startBranch("b1", "first")
	others := []node{startBranch("b2", "first"), startBranch("b3", "first")}
	b.send("p", 1, "/before", 1)
	r.eventually(func() error {
		if text, err := os.ReadFile(r.path("coordinator0/clock.json")); strings.Count(string(text), `"at"`) != 3 {
			return fmt.Errorf("the coordinator has saved %q (%v)", text, err)
		}
		return nil
	})
	countWhileFast(r, c, b, &wrong)
	for _, n := range append(others, b, c) {
		n.stop()
	}

	r.setHour(10)
	wrong.Store(0)
	c = startCoordinator("second")
	startBranch("b1", "second")
	c.await("b1", client.StateUp)
	startBranch("b2", "first")
	startBranch("b3", "first")
	c.awaitTop(window(0, 1), "exact /before=1")
	c.awaitTop(window(3, 4), "incomplete b1:behind")
	c.want(window(1, 2), "incomplete b1:behind")
}

// countWhileFast sets every clock two hours fast after hour 0, and has b1 count in hour 1.
func countWhileFast(r *rig, c, b node, wrong *atomic.Int64) {
	r.setHour(1)
	c.awaitTop(window(0, 1), "exact /before=1")

	wrong.Store(2)
	r.eventually(func() error {
		if taken := c.top("").Snapshots["b1"].TakenAt; !taken.Equal(r.now().Add(2 * time.Hour)) {
			return fmt.Errorf("the branch's time is still %v", taken)
		}
		return nil
	})
	b.send("p", 2, "/hour1", 1)
	r.setHour(2)
	c.awaitTop(window(3, 4), "exact /hour1=1") // as it may while the error lasts
}
