package emulator

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

func openInner(t *testing.T, link *Link) (socket net.PacketConn, say func(text string), hear func(want string)) {
	socket, err := link.OpenSocket()
	if err != nil {
		t.Fatal(err)
	}
	to := net.UDPAddrFromAddrPort(netip.MustParseAddrPort(link.Addrs()[0]))
	say = func(text string) {
		t.Helper()
		if _, err := socket.WriteTo([]byte(text), to); err != nil {
			t.Fatal(err)
		}
	}
	return socket, say, func(want string) {
		t.Helper()
		buffer := make([]byte, netmodel.MTU)
		n, from, err := socket.ReadFrom(buffer)
		if err != nil || string(buffer[:n]) != want || from.String() != to.String() {
			t.Fatalf("heard %q from %v, %v; want %q from %v", buffer[:n], from, err, want, to)
		}
	}
}

// A busy machine can only make a packet later, so the bound always holds.
func TestAnInnerSocketHasTheSameLink(t *testing.T) {
	t.Parallel()
	const packets, rtt = 100, 40 * time.Millisecond
	e := New(1)
	defer e.Close()
	target := listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{RTT: rtt}, target)
	_, sayInner, hearInner := openInner(t, link)
	began := time.Now()
	for n := range packets {
		sayInner(fmt.Sprintf("%03d", n))
	}
	for n := range packets {
		text := fmt.Sprintf("%03d", n)
		say(t, target, hear(t, target, text), text)
	}
	for n := range packets {
		hearInner(fmt.Sprintf("%03d", n))
		if took := time.Since(began); took < rtt {
			t.Fatalf("a round trip of %v took %v", rtt, took)
		}
	}
	flow := netmodel.Flow{Packets: packets, Bytes: packets * 31}
	if got := link.Counts(); got != (Counts{flow, flow}) {
		t.Errorf("counts are %+v, want %+v each way", got, flow)
	}
	if n := e.Lateness().Packets(); n != 2*packets {
		t.Errorf("lateness covers %d packets, want %d", n, 2*packets)
	}
}

func TestRepliesGoToTheSocketThatSentLast(t *testing.T) {
	t.Parallel()
	e := New(1)
	defer e.Close()
	target, outer := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{}, target)
	for range 2 {
		socket, sayInner, hearInner := openInner(t, link)
		sayInner("from inside")
		say(t, target, hear(t, target, "from inside"), "to inside")
		hearInner("to inside")
		socket.Close()
		if _, _, err := socket.ReadFrom(nil); !errors.Is(err, net.ErrClosed) {
			t.Errorf("a closed socket reads with %v", err)
		}
		say(t, outer, link.Addrs()[0], "from outside")
		say(t, target, hear(t, target, "from outside"), "to outside")
		hear(t, outer, "to outside")
	}
}
