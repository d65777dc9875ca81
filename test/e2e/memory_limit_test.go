//go:build e2e

package e2e

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// liveHeapNow is what the garbage collector cannot give back, however hard it is pressed.
func liveHeapNow() int {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func withLeastMemory(config *coordinator.Config) { config.Memory = schedule.LeastMemory }

// One asker puts questions one after another. Each selects the same branch, and also names one that does not exist.
// The coordinator may refuse them or answer them, but must keep to --memory.
func TestQuestionsWithALongWhereStayWithinTheMemoryLimit(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r := newSerialRig(t, 1, "a")
	c, a := r.coordinator(0, withLeastMemory), r.branch("a")
	a.send("", 0, "/a", 1)
	c.await("a", client.StateUp)
	c.want("", "exact /a=1")

	before := liveHeapNow()
	for i := range 300 {
		c.do("GET", fmt.Sprintf("/v1/top?k=1&where=name=a&where=name=%d%s", i, strings.Repeat("<", 250_000)), "")
	}
	if held := liveHeapNow() - before; held > schedule.LeastMemory {
		t.Errorf("with no question under way the coordinator holds %d MiB more than before, and --memory is %d MiB", held>>20, schedule.LeastMemory>>20)
	}
}

// One asker opens some connections, asks on each for an answer that the coordinator has at hand, and is slow to read it.
func TestAnswersThatAreReadSlowlyStayWithinTheMemoryLimit(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	r, c := withALargeAnswer(t)
	before := liveHeapNow()
	var conns []net.Conn
	for range 100 {
		conn := must(net.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
		defer conn.Close()
		must(fmt.Fprint(conn, "GET /v1/top?k=10000&max_age=1h HTTP/1.1\r\nHost: localhost\r\n\r\n"))(t)
		conns = append(conns, conn)
	}
	// The first byte shows that an answer, or a refusal, has been made. Some may have to wait their turn.
	patience := time.Now().Add(20 * time.Second)
	for _, conn := range conns {
		r.check(conn.SetReadDeadline(patience))
		_, _ = conn.Read(make([]byte, 1))
	}
	if held := liveHeapNow() - before; held > schedule.LeastMemory {
		t.Errorf("for %d askers the coordinator holds %d MiB, and --memory is %d MiB", len(conns), held>>20, schedule.LeastMemory>>20)
	}
}

func withALargeAnswer(t *testing.T) (*rig, node) {
	r := newSerialRig(t, 1, "a")
	c, a := r.coordinator(0, withLeastMemory), r.branch("a")
	for batch := range 10 {
		var body strings.Builder
		body.WriteString("key\tbytes_saved\n")
		for i := range 1000 {
			fmt.Fprintf(&body, "/%d/%d/%s\t%d\n", batch, i, strings.Repeat("x", 500), 1+i)
		}
		a.wantReply("POST", "/v1/updates", body.String(), 200, "")
	}
	c.await("a", client.StateUp)
	if answer := c.top("k=10000"); answer.Status != client.Exact {
		t.Fatalf("missing: %+v", answer.Missing)
	}
	return r, c
}

// Each asker has an address of its own.
//
//test:heavy
func TestEachOfManyNewAskersIsAnsweredThoughNoneHasReadYet(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	_, c := withALargeAnswer(t)
	before := liveHeapNow()
	var conns []net.Conn
	for i := range 60 {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+i))}}
		conn := must(dialer.Dial("tcp", strings.TrimPrefix(c.url, "http://")))(t)
		defer conn.Close()
		must(fmt.Fprint(conn, "GET /v1/top?k=10000&max_age=1h HTTP/1.1\r\nHost: localhost\r\n\r\n"))(t)
		conns = append(conns, conn)
	}
	var replies []*http.Response
	for i, conn := range conns {
		replies = append(replies, must(http.ReadResponse(bufio.NewReader(conn), nil))(t))
		if replies[i].StatusCode != http.StatusOK {
			t.Fatalf("asker %d got %s", i, replies[i].Status)
		}
	}
	if held := liveHeapNow() - before; held > schedule.LeastMemory/4 {
		t.Errorf("the coordinator holds %d MiB for them", held>>20)
	}
	// One that got the room while nobody else waited is sent from memory, and is hung up on.
	whole := 0
	for _, reply := range replies {
		if body, err := io.ReadAll(reply.Body); err == nil && json.Valid(body) {
			whole++
		}
	}
	if whole < len(replies)*3/4 {
		t.Errorf("%d of %d answers were whole", whole, len(replies))
	}
}
