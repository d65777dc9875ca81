package link

import (
	"net"
	"testing"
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
