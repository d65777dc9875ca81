package branch

import (
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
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
	large := oneUpdate + strings.Repeat("\n", intakeLimit-maxBody)
	want(t, post(t, n, "", large), "429 1", "again")
	if reply := <-replies; !strings.HasPrefix(reply, "HTTP/1.1 408") {
		t.Errorf("a stalled sender got %q", reply)
	}
	want(t, post(t, n, "", large), "200", `"seq":2`)
}

func TestAStalledSenderInNobodysWayIsLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, sender := io.Pipe()
		body := &meteredBody{source: source, intake: new(atomic.Int64), refused: new(atomic.Int64), hangUp: func() { source.Close() }}
		check(t, body.reserve(maxBody))
		time.AfterFunc(time.Minute, func() { io.WriteString(sender, "key") })
		_, err := body.Read(make([]byte, 3))
		check(t, err)
	})
}
