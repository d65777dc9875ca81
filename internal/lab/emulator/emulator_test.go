package emulator

import (
	"fmt"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func listen(t testing.TB, addr string) *net.UDPConn {
	t.Helper()
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(addr)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func addLink(t testing.TB, e *Emulator, shape netmodel.Shape, targets ...*net.UDPConn) *Link {
	t.Helper()
	var addrs []string
	for _, target := range targets {
		addrs = append(addrs, target.LocalAddr().String())
	}
	link, err := e.Add(shape, addrs)
	if err != nil {
		t.Fatal(err)
	}
	return link
}

func say(t *testing.T, conn *net.UDPConn, to, text string) {
	t.Helper()
	if _, err := conn.WriteToUDPAddrPort([]byte(text), netip.MustParseAddrPort(to)); err != nil {
		t.Fatal(err)
	}
}

// hear checks the next packet, and returns where it came from.
func hear(t *testing.T, conn *net.UDPConn, want string) string {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	buf := make([]byte, 2*netmodel.MTU)
	n, from, err := conn.ReadFromUDPAddrPort(buf)
	if err != nil || string(buf[:n]) != want {
		t.Fatalf("heard %q, %v; want %q", buf[:n], err, want)
	}
	return from.String()
}

func TestRelaysInOrderToEachTarget(t *testing.T) {
	e := New(1)
	defer e.Close()
	branch, targets := listen(t, "127.0.0.1:0"), []*net.UDPConn{listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")}
	link := addLink(t, e, netmodel.Shape{RTT: 10 * time.Millisecond}, targets...)
	for i, target := range targets {
		var back string
		for n := range 100 {
			say(t, branch, link.Addrs()[i], fmt.Sprintf("%03d", n))
		}
		for n := range 100 {
			back = hear(t, target, fmt.Sprintf("%03d", n))
		}
		say(t, target, back, "")
		if from := hear(t, branch, ""); from != link.Addrs()[i] {
			t.Errorf("the reply came from %s, want %s", from, link.Addrs()[i])
		}
	}
	want := Counts{Up: netmodel.Flow{Packets: 200, Bytes: 200 * 31}, Down: netmodel.Flow{Packets: 2, Bytes: 2 * 28}}
	if got := link.Counts(); got != want {
		t.Errorf("counts are %+v, want %+v", got, want)
	}
	if n := e.Lateness().Packets(); n != 202 {
		t.Errorf("lateness covers %d packets, want 202", n)
	}
}

// A busy machine can only make a packet later, so this bound always holds.
func TestNeverEarly(t *testing.T) {
	e := New(1)
	defer e.Close()
	branch, a, b := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{Kbps: 400, RTT: 100 * time.Millisecond}, a, b)
	full := string(make([]byte, netmodel.MaxPayload))
	start := time.Now()
	say(t, branch, link.Addrs()[0], full)
	say(t, branch, link.Addrs()[1], full)
	hear(t, a, full)
	hear(t, b, full)
	if took, least := time.Since(start), (30+30+50)*time.Millisecond; took < least {
		t.Errorf("two packets on one link took %v; they need %v", took, least)
	}
}

func TestEitherEndMayRestart(t *testing.T) {
	tier.Slow(t)
	e := New(1)
	defer e.Close()
	branch, target := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{}, target)
	say(t, branch, link.Addrs()[0], "first")
	hear(t, target, "first")

	target.Close()
	say(t, branch, link.Addrs()[0], "to nobody")
	for e.Lateness().Packets() < 2 {
		time.Sleep(time.Millisecond)
	}
	branch, target = listen(t, "127.0.0.1:0"), listen(t, target.LocalAddr().String())
	say(t, branch, link.Addrs()[0], "second")
	say(t, target, hear(t, target, "second"), "welcome back")
	hear(t, branch, "welcome back")
}

func TestOneWayCutAndMTU(t *testing.T) {
	tier.Slow(t)
	e := New(1)
	defer e.Close()
	branch, target := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{}, target)
	link.Cut(false, true)
	say(t, branch, link.Addrs()[0], string(make([]byte, netmodel.MaxPayload+1)))
	say(t, branch, link.Addrs()[0], "up")
	back := hear(t, target, "up")
	say(t, target, back, "unheard")
	for link.Counts().Down.Cut == 0 {
		time.Sleep(time.Millisecond)
	}
	link.Cut(false, false)
	say(t, target, back, "heard")
	hear(t, branch, "heard")
	if got := link.Counts().Up.Oversized; got != 1 {
		t.Errorf("%d oversized packets, want 1", got)
	}
}

func TestLinksShareTheirTargetsPort(t *testing.T) {
	e := New(1)
	defer e.Close()
	target := listen(t, "127.0.0.1:0")
	if err := e.Limit(target.LocalAddr().String(), netmodel.PortShape{PacketsPerSecond: 20}); err != nil {
		t.Fatal(err)
	}
	branches := []*net.UDPConn{listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")}
	shape := netmodel.Shape{RTT: 40 * ms}
	links := []*Link{addLink(t, e, shape, target), addLink(t, e, shape, target)}
	bothWays := []func(){
		func() {
			say(t, branches[0], links[0].Addrs()[0], "up")
			say(t, branches[1], links[1].Addrs()[0], "up")
			hear(t, target, "up")
			hear(t, target, "up")
		},
		func() {
			say(t, target, links[0].Addrs()[0], "down")
			say(t, target, links[1].Addrs()[0], "down")
			hear(t, branches[0], "down")
			hear(t, branches[1], "down")
		},
	}
	for way, exchange := range bothWays {
		start := time.Now()
		exchange()
		if time.Since(start) < (20+50+50)*ms {
			t.Errorf("way %d: two packets took %v; a link and two turns at the port need 120 ms", way, time.Since(start))
		}
	}
	if got, want := e.PortCounts(), (Counts{Up: netmodel.Flow{Packets: 2, Bytes: 60}, Down: netmodel.Flow{Packets: 2, Bytes: 64}}); got != want {
		t.Errorf("the port counted %+v, want %+v", got, want)
	}
}

// At 1 Kb/s these packets would take 96 s, and each later one would wait behind them.
func TestAMendedLinkDrainsAtItsNewRate(t *testing.T) {
	t.Parallel()
	e := New(1)
	defer e.Close()
	branch, target := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	link := addLink(t, e, netmodel.Shape{Kbps: 1}, target)
	packet := func(i int) string { return strings.Repeat(string(rune('a'+i)), netmodel.MaxPayload) }
	const queued = 8
	for i := range queued {
		say(t, branch, link.Addrs()[0], packet(i))
	}
	for link.Counts().Up.Packets < queued {
		time.Sleep(time.Millisecond)
	}
	mended := time.Now()
	link.Set(netmodel.Shape{Kbps: 1000})
	for i := range queued {
		hear(t, target, packet(i))
	}
	say(t, branch, link.Addrs()[0], "later")
	hear(t, target, "later")
	if took := time.Since(mended); took > time.Minute {
		t.Errorf("the link was back after %v", took)
	}
}
