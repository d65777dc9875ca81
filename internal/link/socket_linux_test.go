package link

import (
	"net"
	"testing"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// untuned grants a buffer as a host with the default net.core.rmem_max does, to a process without privileges.
func untuned(fd, size int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, min(size, 212992))
}

func readOne(s *portSocket) (string, net.Addr) {
	messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 100)}}}
	must(s.ReadBatch(messages, 0))
	return string(messages[0].Buffers[0][:messages[0].N]), messages[0].Addr
}

func TestTheSocketReachesEitherFamily(t *testing.T) {
	for _, test := range []struct{ listen, peer string }{{"127.0.0.1:0", "127.0.0.1:0"}, {":0", "127.0.0.1:0"}, {":0", "[::1]:0"}} {
		peer, err := net.ListenPacket("udp", test.peer)
		if err != nil {
			t.Logf("this host has no %s", test.peer)
			continue
		}
		defer peer.Close()
		socket := must(openSockets(test.listen, receiveBuffer, untuned))
		defer socket.Close()
		must(peer.WriteTo([]byte("ping"), &net.UDPAddr{IP: peer.LocalAddr().(*net.UDPAddr).IP, Port: socket.addr.Port}))
		text, from := readOne(socket)
		if text != "ping" || from.String() != peer.LocalAddr().String() {
			t.Fatalf("%+v: read %q from %v", test, text, from)
		}
		must(socket.WriteTo([]byte("hello"), from))
		got := make([]byte, 10)
		if n, _, err := peer.ReadFrom(got); err != nil || string(got[:n]) != "hello" {
			t.Errorf("%+v: read %q with error %v", test, got[:n], err)
		}
	}
}

// One socket of an untuned host holds about 550 small packets.
func TestAnUntunedHostHoldsAWaveOfReplies(t *testing.T) {
	const peers, each = 300, 10
	socket := must(openSockets("127.0.0.1:0", receiveBuffer, untuned))
	defer socket.Close()
	for range peers {
		peer := must(net.DialUDP("udp", nil, socket.addr))
		for range each {
			must(peer.Write([]byte("reply")))
		}
		peer.Close()
	}
	messages := []ipv4.Message{{Buffers: [][]byte{make([]byte, 100)}}}
	for n := range peers * each {
		if must(socket.read(messages, 5000)) == 0 {
			t.Fatalf("only %d packets were kept", n)
		}
	}
}

func TestASecondCoordinatorCannotBindThePort(t *testing.T) {
	first := must(openSockets("127.0.0.1:0", receiveBuffer, untuned))
	if second, err := openSockets(first.addr.String(), receiveBuffer, untuned); err == nil {
		second.Close()
		t.Error("two coordinators have one port")
	}
	must(0, first.Close())
}
