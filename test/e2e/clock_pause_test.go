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

// "A window holds the batches that first arrived in it", or else the branch is missing. A branch's virtual machine is
// paused for three hours while its link is down, which stops its uptime. It wakes, takes a batch, and is restarted
// before the link is back. Its wall clock, and the coordinator's, are right at every moment.
func TestAPauseAndARebootDuringAnOutagePutNoBatchInAnEarlierHour(t *testing.T) {
	const nine = 1_800_003_600 // 09:00 UTC
	r := newRig(t, 1, "a")
	r.clock.Store(nine + 10)
	var boot atomic.Value
	var uptimeZero atomic.Int64
	machine := func(config *branch.Config) {
		config.Uptime = func() uptime.Reading {
			return uptime.Reading{Boot: boot.Load().(string), Elapsed: time.Duration(r.clock.Load()-uptimeZero.Load()) * time.Second}
		}
	}
	boot.Store("first")
	uptimeZero.Store(nine)
	window := func(since, until int64) string {
		return "since=" + time.Unix(since, 0).UTC().Format(time.RFC3339) + "&until=" + time.Unix(until, 0).UTC().Format(time.RFC3339)
	}
	c, a := r.coordinator(0), r.branch("a", machine)
	c.await("a", client.StateUp)
	a.send("p", 1, "/at-nine", 1)
	c.want(window(nine, nine+3600), "exact /at-nine=1")

	c.stop()
	a.stop()
	r.clock.Add(3 * 3600)
	uptimeZero.Add(3 * 3600)
	a = r.branch("a", machine)
	a.send("p", 2, "/at-noon", 1000)
	a.stop()

	r.clock.Add(2 * 3600)
	boot.Store("second")
	uptimeZero.Store(r.clock.Load() - 10)
	c = r.coordinator(0)
	r.branch("a", machine)
	c.await("a", client.StateUp)
	for since, want := range map[int64]string{nine: "exact /at-nine=1", nine + 3*3600: "exact /at-noon=1000"} {
		if answer := c.top(window(since, since+3600)); answer.Status == client.Exact && summary(answer) != want {
			t.Errorf("%s: got %q, want %q or an incomplete answer", window(since, since+3600), summary(answer), want)
		}
	}
}
