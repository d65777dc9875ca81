//go:build e2e

package e2e

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// Each of these addresses is a caller of its own. Their requests have long headers, and bodies that never come. The test measures the heap, so it runs alone.
func TestTheConnectionsOfManyCallersStayWithinTheLeastMemory(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1, "a")
	c, tokens := r.withAdmins(100, withLeastMemory)
	r.branch("a")
	c.awaitReady()
	before, padding := liveHeapNow(), strings.Repeat("x", 240<<10)
	for i := range 1300 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i%100))}}
		conn := must(dialer.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
		defer conn.Close()
		_, _ = fmt.Fprintf(conn, "POST /v1/revocations HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\nAuthorization: Bearer %s\r\nPadding: %s\r\n\r\n", tokens[i%100], padding) // it may be hung up on
		time.Sleep(2 * time.Millisecond)
	}
	if held := liveHeapNow() - before; held > schedule.LeastMemory {
		t.Errorf("the coordinator holds %d MiB, and --memory is %d MiB", held>>20, schedule.LeastMemory>>20)
	}
}

// withAdmins starts a coordinator that has a token of every right for each of n callers.
func (r *rig) withAdmins(n int, options ...func(*coordinator.Config)) (node, []string) {
	var tokens []string
	for i := range n + 1 {
		token, err := httpapi.AddToken(r.path("tokens"), httpapi.Token{Name: fmt.Sprint("admin", i), Rights: []httpapi.Right{httpapi.Ask, httpapi.Admin}})
		r.check(err)
		tokens = append(tokens, token)
	}
	c := r.coordinator(0, append(options, func(c *coordinator.Config) { c.HTTP.Tokens = r.path("tokens") })...)
	c.token = tokens[n]
	c.api = must(client.New(client.Config{Servers: []string{c.url}, Token: c.token}))(r)
	r.Cleanup(c.api.Close)
	return c, tokens[:n]
}
