package fetching

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"
)

func TestOnlyWhatACacheFetchesIsSampled(t *testing.T) {
	t.Parallel()
	const cache, backup = 33, 34
	var seconds uint64
	socket := func(id uint64, user uint32, port uint16, peer string, kbps uint64) Socket {
		return Socket{ID: id, User: user, Port: port, Peer: netip.MustParseAddr(peer), BytesReceived: 1e9 + seconds*kbps*125}
	}
	s := Sampler{Sockets: func() ([]Socket, error) {
		return []Socket{
			{ID: 1, Listens: true, Port: 80}, {ID: 2, Listens: true, Port: 22},
			socket(3, cache, 80, "10.0.0.23", 9000), socket(4, 0, 22, "10.0.0.9", 9000), // a till's upload, and a login
			socket(5, cache, 40001, "192.0.2.1", 300), socket(6, cache, 40002, "192.0.2.1", 100),
			socket(7, cache, 40003, "2001:db8::2", 50), socket(8, cache, 40004, "192.0.2.3", 7), socket(9, cache, 40005, "192.0.2.4", 3),
			socket(10, cache, 40006, "127.0.0.1", 9000), socket(11, backup, 40007, "10.0.0.5", 9000), socket(12, 0, 40008, "10.0.0.5", 9000),
		}, nil
	}}
	const whole = "460 192.0.2.1=400 2001:db8::2=50 192.0.2.3=7"
	for _, step := range []struct {
		seconds uint64
		reads   bool
		want    string
	}{
		{0, true, "0"}, {1, true, "0"}, {10, true, whole}, {40, false, whole},
		// After a pause the first reading only starts the next sample.
		{41, false, "0"}, {100, true, "0"}, {110, true, whole},
	} {
		seconds = step.seconds
		now := time.Unix(1_800_000_000+int64(seconds), 0)
		if step.reads {
			if err := s.Read(now); err != nil {
				t.Fatal(err)
			}
		}
		got := fmt.Sprint(s.Latest(now).GetKbps())
		for _, peer := range s.Latest(now).GetPeers() {
			got += fmt.Sprintf(" %s=%d", net.IP(peer.Address), peer.Kbps)
		}
		if got != step.want {
			t.Errorf("after %d s: got %s, want %s", seconds, got, step.want)
		}
	}
}

func TestAnInterceptedClientIsNoPeer(t *testing.T) {
	t.Parallel()
	var received uint64
	s := Sampler{Sockets: func() ([]Socket, error) {
		received += 10 * 125
		return []Socket{
			{ID: 1, User: 13, Listens: true, Port: 3129},
			{ID: 2, User: 13, Port: 80, Peer: netip.MustParseAddr("10.0.0.23"), PeerPort: 50001, BytesReceived: 9 * received},
			{ID: 3, User: 13, Port: 8080, Peer: netip.MustParseAddr("10.0.0.24"), PeerPort: 50002, BytesReceived: 9 * received},
			{ID: 4, User: 13, Port: 40001, Peer: netip.MustParseAddr("192.0.2.1"), PeerPort: 80, BytesReceived: received},
		}, nil
	}}
	now := time.Unix(1_800_000_000, 0)
	if err := errors.Join(s.Read(now.Add(-10*time.Second)), s.Read(now)); err != nil {
		t.Fatal(err)
	}
	if got := s.Latest(now); got.GetKbps() != 1 || net.IP(got.Peers[0].Address).String() != "192.0.2.1" {
		t.Errorf("got %v", got)
	}
}

func TestTheKernelTellsWhatASocketHasReceived(t *testing.T) {
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	out, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	defer out.Close()
	in, err := listener.Accept()
	must(err)
	defer in.Close()
	_, err = in.Write(make([]byte, 1234))
	must(err)
	_, err = io.ReadFull(out, make([]byte, 1234))
	must(err)
	port := func(addr net.Addr) uint16 { return addr.(*net.TCPAddr).AddrPort().Port() }
	listens := func(s Socket) bool { return s.Listens && s.Port == port(listener.Addr()) }
	received := func(s Socket) bool {
		return !s.Listens && s.Port == port(out.LocalAddr()) && s.BytesReceived == 1234 && s.User == uint32(os.Getuid()) &&
			s.Peer.String() == "127.0.0.1" && s.PeerPort == port(listener.Addr())
	}
	// A listing may skip a socket while others come and go.
	for deadline := time.Now().Add(time.Minute); ; {
		sockets, err := Kernel()
		must(err)
		if slices.ContainsFunc(sockets, listens) && slices.ContainsFunc(sockets, received) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the two are not among the %d sockets", len(sockets))
		}
	}
}
