package link

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A few hundred bytes of rubbish, sent at once, are enough to overflow a small buffer.
func TestAStrangersBurstDoesNotLowerThePortsCapacity(t *testing.T) {
	socket := must(udp.OpenPort("127.0.0.1:0", 1, func(fd, _ int) { udp.GrowBuffer(fd, 4096) }))
	l := must(listen(socket, ListenConfig{Identity: must(pki.Load(must(pki.Init(t.TempDir())).Path(pki.Coordinator)))}))
	defer l.Close()
	stranger := must(net.Dial("udp", l.Addr().String()))
	defer stranger.Close()
	for socket.Gather(maxGather); socket.Dropped() == 0; {
		must(stranger.Write([]byte{0}))
	}
	if packets, _ := l.Port(); packets < protocol.DefaultPortPackets {
		t.Errorf("no link is in trouble, but the port is thought to carry %.0f packets a second", packets)
	}
}

// The test runs itself again in a network namespace that has no IPv4, and whose packets have at most 1,280 bytes.
func TestLinksWorkOnAMachineWithIPv6Alone(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const inside = "TREETOP_TEST_IPV6_ALONE"
	if os.Getenv(inside) == "" {
		const setUp = "ip link set lo up mtu 1280 && ip address del 127.0.0.1/8 dev lo && ip -6 route get ::1"
		if out, err := exec.Command("unshare", "-rn", "sh", "-c", setUp).CombinedOutput(); err != nil {
			knownbug.Lacks(t, fmt.Sprintf("cannot make a network namespace: %v: %s", err, out))
		}
		again := exec.Command("unshare", "-rn", "sh", "-c", setUp+` && exec "$@"`, "sh", os.Args[0], "-test.run", t.Name())
		again.Env = append(os.Environ(), inside+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	if !dialsThrough(t, ":0", 20*time.Second, func(coordinator *net.UDPAddr) string { return "[::1]:" + strconv.Itoa(coordinator.Port) }) {
		t.Error("the branch did not connect")
	}
}
