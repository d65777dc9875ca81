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

func TestAPacketComesWithItsWaitAndItsRoute(t *testing.T) {
	t.Parallel()
	const pause = 20 * time.Millisecond
	for _, listen := range []string{"127.0.0.1:0", "0.0.0.0:0", ":0"} {
		socket := must(OpenPort(listen, 1, GrowBuffer))
		defer socket.Close()
		peer := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: socket.addr.Port}))
		defer peer.Close()
		// The kernel begins to stamp packets a moment after it is asked to.
		buffer := &inbox{drained: time.Now()}
		for longest, deadline := time.Duration(0), time.Now().Add(time.Minute); longest < pause; {
			if time.Now().After(deadline) {
				t.Fatalf("at %s, no packet is said to have waited for over %v", listen, longest)
			}
			must(peer.Write([]byte{1}))
			time.Sleep(2 * pause)
			must(socket.readTurns(socket.fds, buffer, func(_ []byte, from Route, waited time.Duration) {
				longest = max(longest, waited)
				if waited > time.Since(buffer.drained) || from.Local.IsValid() != socket.addr.IP.IsUnspecified() || from.Local.IsValid() && !from.Local.IsLoopback() {
					t.Errorf("at %s, a packet came to %v and waited for %v", listen, from.Local, waited)
				}
			}))
		}
	}
}

// A wait that is too long would make a round trip seem too short, and the shortest is remembered for minutes.
func TestSettingTheClockNeverLengthensAWait(t *testing.T) {
	t.Parallel()
	const wait, elapsed = 100 * time.Millisecond, 300 * time.Millisecond
	for _, step := range []time.Duration{0, time.Second, -time.Second} {
		for _, beforeArrival := range []time.Duration{0, step} {
			const earlier = 1000 * time.Hour
			got := waitedSince(earlier+elapsed-wait+beforeArrival, earlier, earlier+elapsed+step, elapsed)
			if got < 0 || got > wait || step == 0 && got != wait {
				t.Errorf("with a step of %v, of which %v before the arrival, the wait is %v", step, beforeArrival, got)
			}
		}
	}
}
