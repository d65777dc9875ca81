package udp

import (
	"net"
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
		_ = s.Receive(func([]byte, Route) {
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

	s.outbox.mu.Lock()
	to := Route{Remote: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	s.outbox.packets = append(s.outbox.packets, outgoing{Datagram{[]byte{1}, to}, time.Since(waitsBegan) - time.Hour})
	s.outbox.mu.Unlock()
	s.outbox.filled.Signal()
	_, _ = conn.Read(make([]byte, 1))
	if got := s.sending.left(); got <= 0 || got > longestWait {
		t.Errorf("after a packet has waited an hour for the writer, that wait is %v", got)
	}
}
