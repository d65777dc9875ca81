//go:build e2e

package e2e

import (
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// The peak itself shows only in a process of its own, under a load that depends on the machine.
func TestTheCollectorsLimitLeavesRoomForTheProgram(t *testing.T) {
	const programBytes = 29 << 20
	var limit atomic.Int64
	r := newRig(t, 1, "a")
	c := r.coordinator(0, withLeastMemory, func(c *coordinator.Config) { c.LimitMemory = func(bytes int) { limit.Store(int64(bytes)) } })
	r.branch("a").send("", 0, "/a", 1)
	c.awaitTop("", "exact /a=1")
	if limit.Load() == 0 || limit.Load()+programBytes > schedule.LeastMemory {
		t.Errorf("the collector may use %d MiB, and --memory is %d MiB", limit.Load()>>20, schedule.LeastMemory>>20)
	}
}

// With the default memory, 256 handshakes may begin before any peer must prove its address.
func TestASmallMemoryAllowsFewerHandshakes(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0, withLeastMemory)
	c.awaitRoster("a")
	stranger := must(net.Dial("udp", r.addrs[0]))(t)
	defer stranger.Close()
	r.eventually(func() error {
		for range 50 {
			must(stranger.Write(splinteredHello(t)[0]))(t)
		}
		if _, text := c.do("GET", "/metrics", ""); strings.Contains(text, `treetop_link_handshakes_deferred_total{action="retry"} 0`) {
			return errors.New("no peer has been asked for proof")
		}
		return nil
	})
	if held := c.gauge("treetop_link_handshakes"); held > 128 {
		t.Errorf("forged addresses hold %v handshakes", held)
	}
}
