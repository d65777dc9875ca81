package udp

import (
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

// untuned grants a buffer as a host with the default net.core.rmem_max does, to a process without privileges.
func untuned(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, min(size, 212992))
}

// The socket answers from the address that was asked, though the host has others.
func TestTheSocketReachesEitherFamily(t *testing.T) {
	for _, test := range []struct{ listen, peer, asks string }{
		{"127.0.0.1:0", "127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1:0", "127.0.0.1"}, {":0", "127.0.0.1:0", "127.0.0.2"}, {":0", "[::1]:0", "::1"},
	} {
		peer, err := net.ListenPacket("udp", test.peer)
		if err != nil {
			t.Logf("this host has no %s", test.peer)
			continue
		}
		defer peer.Close()
		socket := must(OpenPort(test.listen, receiveBuffer, untuned))
		defer socket.Close()
		go socket.Receive(func(packet []byte, from Route, _ time.Duration) { socket.Send(append(packet, from.String()...), from) })
		asked := &net.UDPAddr{IP: net.ParseIP(test.asks), Port: socket.addr.Port}
		must(peer.WriteTo([]byte("ping"), asked))
		must(0, peer.SetReadDeadline(time.Now().Add(time.Minute)))
		got := make([]byte, 100)
		if n, from, err := peer.ReadFrom(got); err != nil || string(got[:n]) != "ping"+peer.LocalAddr().String() || from.String() != asked.String() {
			t.Errorf("%+v: read %q from %v with error %v", test, got[:n], from, err)
		}
	}
}

// One socket of an untuned host holds about 550 small packets.
func TestAnUntunedHostHoldsAWaveOfReplies(t *testing.T) {
	const peers, each = 300, 10
	socket := must(OpenPort("127.0.0.1:0", receiveBuffer, untuned))
	defer socket.Close()
	for range peers {
		peer := must(net.DialUDP("udp", nil, socket.addr))
		for range each {
			must(peer.Write([]byte("reply")))
		}
		peer.Close()
	}
	kept, buffer := 0, new(inbox)
	for deadline := time.Now().Add(5 * time.Second); kept < peers*each; {
		must(socket.readTurns(socket.fds, buffer, func([]byte, Route, time.Duration) { kept++ }))
		if time.Now().After(deadline) {
			t.Fatalf("only %d packets were kept", kept)
		}
	}
}

func TestASecondCoordinatorCannotBindThePort(t *testing.T) {
	first := must(OpenPort("127.0.0.1:0", receiveBuffer, untuned))
	if second, err := OpenPort(first.addr.String(), receiveBuffer, untuned); err == nil {
		second.Close()
		t.Error("two coordinators have one port")
	}
	must(0, first.Close())
}

func TestEachSendersPacketsStayInOrderAmongSeveralReaders(t *testing.T) {
	tier.Slow(t)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * maxReaders))
	const peers, burst, bursts = 50, 10, 4
	socket := must(OpenPort("127.0.0.1:0", receiveBuffer, untuned))
	defer socket.Close()
	socket.Gather(4 * time.Millisecond) // the longest that a link asks for
	var next [peers]atomic.Int32
	var sending sync.RWMutex // holds the readers up until a whole burst is waiting
	taken := make(chan struct{}, peers*burst)
	go socket.Receive(func(packet []byte, _ Route, _ time.Duration) {
		sending.RLock()
		defer sending.RUnlock()
		if want := next[packet[0]].Add(1) - 1; int32(packet[1]) != want {
			t.Errorf("peer %d: packet %d came in place of %d", packet[0], packet[1], want)
		}
		taken <- struct{}{}
	})
	var senders []*net.UDPConn
	for range peers {
		peer := must(net.DialUDP("udp", nil, socket.addr))
		defer peer.Close()
		senders = append(senders, peer)
	}
	for b := range bursts {
		sending.Lock()
		for i := range peers * burst {
			must(senders[i%peers].Write([]byte{byte(i % peers), byte(b*burst + i/peers)}))
		}
		sending.Unlock()
		for i := range peers * burst {
			select {
			case <-taken:
			case <-time.After(time.Minute):
				t.Fatalf("%d packets of burst %d were read", i, b)
			}
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
