package coordinator_test

import (
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/schedule"
)

// This has the cause that is known. The peak itself shows only in a process of its own, under a load that depends on the machine.
func TestTheCollectorsLimitLeavesRoomForTheProgram(t *testing.T) {
	if knownbug.Open(t, 505) {
		return
	}
	const programBytes = 29 << 20
	var limit atomic.Int64
	r := newRig(t, 1, "a")
	c := r.coordinator(0, withLeastMemory, func(c *coordinator.Config) { c.LimitMemory = func(bytes int) { limit.Store(int64(bytes)) } })
	r.branch("a").send("", 0, "/a", 1)
	c.awaitTop("", "exact /a=1")
	if limit.Load()+programBytes > schedule.LeastMemory {
		t.Errorf("the collector may use %d MiB, and --memory is %d MiB", limit.Load()>>20, schedule.LeastMemory>>20)
	}
}
