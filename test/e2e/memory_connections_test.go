//go:build e2e

package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/schedule"
	"github.com/fernway/treetop/internal/testkit/tier"
)

// Each of these addresses is a caller of its own. Their requests have long headers, and bodies that never come. The test measures the heap, so it runs alone.
func TestTheConnectionsOfManyCallersStayWithinTheLeastMemory(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1, "a")
	c := r.coordinator(0, withLeastMemory)
	r.branch("a")
	c.awaitReady()
	before, padding := liveHeapNow(), strings.Repeat("x", 240<<10)
	for i := range 1300 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i%100))}}
		conn := must(dialer.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
		defer conn.Close()
		_, _ = fmt.Fprintf(conn, "POST /v1/revocations HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\nPadding: %s\r\n\r\n", padding) // it may be hung up on
		time.Sleep(2 * time.Millisecond)
	}
	if held := liveHeapNow() - before; held > schedule.LeastMemory {
		t.Errorf("the coordinator holds %d MiB, and --memory is %d MiB", held>>20, schedule.LeastMemory>>20)
	}
}
