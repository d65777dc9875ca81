package emulator

import (
	"net"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func TestOneTargetIsCutOff(t *testing.T) {
	t.Parallel()
	e := New(1)
	defer e.Close()
	branch, cut, other := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{}, cut, other)
	link.CutTarget(0, true)
	link.CutTarget(0, false)
	say(t, branch, link.Addrs()[0], "mended")
	back := hear(t, cut, "mended")

	link.CutTarget(0, true)
	say(t, cut, back, "unheard")
	say(t, branch, link.Addrs()[0], "unheard")
	say(t, branch, link.Addrs()[1], "ping")
	say(t, other, hear(t, other, "ping"), "pong")
	hear(t, branch, "pong")
	for _, conn := range []*net.UDPConn{branch, cut} {
		conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		if n, err := conn.Read(make([]byte, 100)); err == nil {
			t.Errorf("%d bytes have crossed the cut", n)
		}
	}
}
