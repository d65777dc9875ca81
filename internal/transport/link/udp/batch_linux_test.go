package udp

import (
	"bytes"
	"net"
	"net/netip"
	"testing"
	"time"
)

// The kernel refuses a packet for port 0, and stops its batch there.
func TestARefusedPacketCostsNoOtherInItsBatch(t *testing.T) {
	for _, listen := range []string{"127.0.0.1:0", ":0"} {
		peer := must(net.ListenPacket("udp", "127.0.0.1:0"))
		defer peer.Close()
		socket, to := must(OpenPort(listen, 1, GrowBuffer)), RouteTo(peer.LocalAddr())
		to.Local = netip.MustParseAddr("127.0.0.2")
		const packets = 2*batchSize + 3
		packet := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, 1+i) }
		for i := range packets {
			if i%7 == 0 {
				socket.Send([]byte("refused"), Route{Remote: netip.AddrPortFrom(to.Remote.Addr(), 0)})
			}
			socket.Send(packet(i), to)
		}
		must(0, socket.Close())
		must(0, peer.SetReadDeadline(time.Now().Add(time.Minute)))
		got := make([]byte, MaxReceived)
		for i := range packets {
			n, from, err := peer.ReadFrom(got)
			if err != nil || !bytes.Equal(got[:n], packet(i)) || RouteTo(from).Remote.Addr() != to.Local {
				t.Fatalf("from %s, packet %d came as %v from %v, with error %v", listen, i, got[:n], from, err)
			}
		}
	}
}
