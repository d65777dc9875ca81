package udp

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestAPortSaysHowLongItsPacketsWait(t *testing.T) {
	t.Parallel()
	tier.Slow(t)
	s, err := OpenPort("127.0.0.1:0", 1<<20, GrowBuffer)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	conn, err := net.DialUDP("udp", nil, s.addr)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for range 2 * batchSize {
		_, _ = conn.Write([]byte{1})
	}
	backlogs := make(chan time.Duration, 2*batchSize)
	go func() {
		_ = s.Receive(func([]byte, Route, time.Duration) {
			backlogs <- s.Backlog()
			time.Sleep(20 * time.Millisecond)
		})
	}()
	for range batchSize {
		<-backlogs
	}
	if got := <-backlogs; got <= 0 {
		t.Errorf("with a reader that is over a second behind, the backlog is %v", got)
	}

	to := Route{Remote: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	box := s.outboxFor(to)
	box.mu.Lock()
	box.packets = append(box.packets, outgoing{Datagram{[]byte{1}, to}, time.Since(waitsBegan) - time.Hour})
	box.mu.Unlock()
	box.filled.Signal()
	_, _ = conn.Read(make([]byte, 1))
	if got := s.sending.left(); got <= 0 || got > longestWait {
		t.Errorf("after a packet has waited an hour for the writer, that wait is %v", got)
	}
}

func TestAWaitThatIsOverIsNoLongerPresent(t *testing.T) {
	t.Parallel()
	var s Port
	s.reading.note(0, longestWait)
	s.reading.note(1, time.Second)
	s.reading.note(0, 0)
	if s.Behind() != time.Second {
		t.Errorf("with one reader a second behind, the port is %v behind", s.Behind())
	}
	s.reading.note(1, 0)
	if s.Behind() != 0 || s.Backlog() == 0 {
		t.Errorf("just after catching up, the port is %v behind, and has lately been %v", s.Behind(), s.Backlog())
	}
}

func TestPeersAreSpreadOverTheWriters(t *testing.T) {
	t.Parallel()
	s := Port{outboxes: make([]outbox, 3)}
	byPort, byHost := map[*outbox]int{}, map[*outbox]int{}
	for i := range 3000 {
		byPort[s.outboxFor(Route{Remote: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(30_000+2*i))})]++
		byHost[s.outboxFor(Route{Remote: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 8), byte(i), 1}), 7070)})]++
	}
	for i := range s.outboxes {
		if box := &s.outboxes[i]; byPort[box] < 800 || byHost[box] < 800 {
			t.Errorf("writer %d has %d of one host's ports, and %d of the hosts", i, byPort[box], byHost[box])
		}
	}
}
