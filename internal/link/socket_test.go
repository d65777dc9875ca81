package link

import (
	"net"
	"testing"
	"time"
)

func TestSharedSocketReachesEitherFamily(t *testing.T) {
	for _, test := range []struct{ listen, peer string }{{"127.0.0.1:0", "127.0.0.1:0"}, {":0", "127.0.0.1:0"}, {":0", "[::1]:0"}} {
		peer, err := net.ListenPacket("udp", test.peer)
		if err != nil {
			t.Logf("this host has no %s", test.peer)
			continue
		}
		defer peer.Close()
		socket := must(openSharedSocket(test.listen, DefaultPacketRate)).(*sharedSocket)
		defer socket.Close()
		if n, _, err := socket.WriteMsgUDP([]byte("hello"), nil, peer.LocalAddr().(*net.UDPAddr)); n != 5 || err != nil {
			t.Fatalf("%+v: wrote %d bytes with error %v", test, n, err)
		}
		got := make([]byte, 10)
		if n, _, err := peer.ReadFrom(got); err != nil || string(got[:n]) != "hello" {
			t.Errorf("%+v: read %q with error %v", test, got[:n], err)
		}
	}
}

func TestSharedSocketSpreadsABurst(t *testing.T) {
	const packetRate, beyondBurst = 1000, 200
	socket := must(openSharedSocket("127.0.0.1:0", packetRate)).(*sharedSocket)
	defer socket.Close()
	began := time.Now()
	for range packetsAtOnce + beyondBurst {
		if _, _, err := socket.WriteMsgUDP([]byte("hello"), nil, socket.LocalAddr().(*net.UDPAddr)); err != nil {
			t.Fatal(err)
		}
	}
	// A busy machine can only make it longer.
	if took, least := time.Since(began), (beyondBurst-1)*time.Second/packetRate; took < least {
		t.Errorf("the packets left in %v, under %v", took, least)
	}
}
