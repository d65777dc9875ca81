package udp

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// The test runs itself again in a network namespace, with a subnet on which nobody answers ARP.
func TestDeadNeighboursHoldUpNoOtherPacket(t *testing.T) {
	tier.Slow(t)
	const inside = "TREETOP_TEST_DEAD_NEIGHBOURS"
	if os.Getenv(inside) != "" {
		sendPastDeadNeighbours(t)
		return
	}
	const setUp = "ip link set lo up && ip link add near type veth peer name far && ip link set far up && ip link set near up && ip address add 10.9.0.1/16 dev near"
	if out, err := exec.Command("unshare", "-rn", "sh", "-c", setUp).CombinedOutput(); err != nil {
		t.Skipf("this kernel gives no network namespace with veth, which no package can add: %v: %s", err, out)
	}
	again := exec.Command("unshare", "-rn", "sh", "-c", setUp+` && exec "$@"`, "sh", os.Args[0], "-test.run", t.Name())
	again.Env = append(os.Environ(), inside+"=1")
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func sendPastDeadNeighbours(t *testing.T) {
	s, err := OpenPort("10.9.0.1:0", 1<<20, GrowBuffer)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	live, err := net.DialUDP("udp", nil, s.addr)
	if err != nil {
		t.Fatal(err)
	}
	defer live.Close()
	heard := make(chan struct{})
	go s.Receive(func([]byte, Route, time.Duration) { close(heard) })
	if _, err := live.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	<-heard
	for i := range 20 * 300 {
		dead := netip.AddrFrom4([4]byte{10, 9, byte(1 + i%3), byte(1 + i%100)})
		s.Send(make([]byte, 50), Route{Remote: netip.AddrPortFrom(dead, 7170)})
	}
	s.Send([]byte{1}, Route{Remote: live.LocalAddr().(*net.UDPAddr).AddrPort()})
	_ = live.SetReadDeadline(time.Now().Add(time.Second))
	if _, err := live.Read(make([]byte, 1)); err != nil {
		t.Errorf("a live branch's packet has not come within a second: %v", err)
	}
}

func BenchmarkRoll(b *testing.B) {
	r := new(roll)
	for i := 0; b.Loop(); i++ {
		addr := netip.AddrFrom4([4]byte{10, 9, byte(i >> 8), byte(i)})
		r.hear(addr, time.Minute)
		r.isSilent(addr, time.Minute)
	}
}
