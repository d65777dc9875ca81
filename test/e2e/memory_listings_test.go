//go:build e2e

package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The list of branches is as long as the roster. JSON spells each of these labels' characters with six, so that it
// does not fit in a socket's buffers. The test measures the heap, so it runs alone.
func TestListsOfBranchesThatAreNotReadStayWithinTheMemoryLimit(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1)
	roster := "name,kbps,note\n"
	for i := range 1000 {
		roster += fmt.Sprintf("b%d,128,%s\n", i, strings.Repeat("<", 2000))
	}
	r.check(os.WriteFile(r.path("roster.csv"), []byte(roster), 0o600))
	c := r.coordinator(0, withLeastMemory)
	r.eventually(func() error {
		if status, body := c.do("GET", "/v1/branches", ""); status != http.StatusOK {
			return fmt.Errorf("got %d: %s", status, body)
		}
		return nil
	})

	c.leaveUnread("/v1/branches", 40)
}

func TestScrapesThatAreNotReadStayWithinTheMemoryLimit(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1, "a")
	c, a := r.coordinator(0, withLeastMemory, r.standing("hot k=1500&wait=1m")), r.branch("a")
	body := []string{"key\tbytes_saved\n"}
	for i := range 1500 {
		body = append(body, fmt.Sprintf("/%d/%s\t%d\n", i, strings.Repeat("x", 1500), 1+i))
	}
	a.wantReply("POST", "/v1/updates", strings.Join(body, ""), 200, "")
	r.eventually(func() error {
		if _, page := c.do("GET", "/metrics/standing", ""); len(page) < 8<<20 {
			return fmt.Errorf("the page has %d bytes", len(page))
		}
		return nil
	})
	c.leaveUnread("/metrics/standing", 150)
}

// leaveUnread makes so many requests, reads no reply, and sees that the coordinator keeps to the least memory.
func (c node) leaveUnread(path string, requests int) {
	t, r := c.T, c.rig
	before := liveHeapNow()
	var conns []net.Conn
	for range requests {
		conn := must(net.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
		defer conn.Close()
		must(fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n", path))(t)
		conns = append(conns, conn)
	}
	// The first byte shows that a reply, or a refusal, has been made.
	patience := time.Now().Add(40 * time.Second)
	for _, conn := range conns {
		r.check(conn.SetReadDeadline(patience))
		_, _ = conn.Read(make([]byte, 1))
	}
	if held := liveHeapNow() - before; held > schedule.LeastMemory {
		t.Errorf("for %d requests the coordinator holds %d MiB, and --memory is %d MiB", len(conns), held>>20, schedule.LeastMemory>>20)
	}
}
