package branch

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/tier"
)

func TestStalledSendersKeepNobodyOut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	address, replies := strings.TrimPrefix(n.URL(), "http://"), make(chan string, 2)
	for _, length := range []int{maxBody, intakeLimit - maxBody - 2*requestCost} {
		conn, err := net.Dial("tcp", address)
		check(t, err)
		defer conn.Close()
		check(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		fmt.Fprintf(conn, "POST /v1/updates HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", address, typeTSV, length)
		go func() {
			reply, _ := io.ReadAll(conn)
			replies <- string(reply)
		}()
		for n.intake.Load() < maxBody {
			time.Sleep(time.Millisecond)
		}
	}
	time.Sleep(time.Second)
	want(t, post(t, n, "", oneUpdate), "200", `"seq":1`)
	if reply := <-replies; !strings.HasPrefix(reply, "HTTP/1.1 408") {
		t.Errorf("a stalled sender got %q", reply)
	}
	want(t, post(t, n, "", oneUpdate+strings.Repeat("\n", intakeLimit-maxBody)), "200", `"seq":2`)
}
