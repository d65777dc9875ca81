//go:build e2e

package e2e

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// Each roster lacks its last byte. The test measures the heap, so it runs alone.
func TestRostersThatNeverEndStayWithinTheLeastMemory(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1, "a")
	c, _ := r.withAdmins(0, withLeastMemory)
	r.branch("a")
	c.awaitReady()
	request := fmt.Appendf(nil, "PUT /v1/roster HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", c.token, roster.MaxBytes, strings.Repeat("x", roster.MaxBytes-1))
	before := liveHeapNow()
	var senders sync.WaitGroup
	for range 100 {
		conn := must(net.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
		defer conn.Close()
		r.check(conn.SetWriteDeadline(time.Now().Add(2 * time.Second)))
		senders.Go(func() { _, _ = conn.Write(request) }) // it may have to wait its turn
	}
	senders.Wait()
	if held := liveHeapNow() - before; held > schedule.LeastMemory {
		t.Errorf("the coordinator holds %d MiB, and --memory is %d MiB", held>>20, schedule.LeastMemory>>20)
	}
}
