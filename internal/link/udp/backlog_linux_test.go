package udp

import (
	"net"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/tier"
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
	for range 2 * readTurn {
		_, _ = conn.Write([]byte{1})
	}
	backlogs := make(chan time.Duration, 2*readTurn)
	go func() {
		_ = s.Receive(func([]byte, Route) {
			backlogs <- s.Backlog()
			time.Sleep(20 * time.Millisecond)
		})
	}()
	for range readTurn {
		<-backlogs
	}
	if got := <-backlogs; got <= 0 {
		t.Errorf("with a reader that is over a second behind, the backlog is %v", got)
	}

	s.sendQueue <- outgoing{Datagram{[]byte{1}, Route{Remote: conn.LocalAddr().(*net.UDPAddr).AddrPort()}}, time.Now().Add(-time.Hour)}
	_, _ = conn.Read(make([]byte, 1))
	if got := s.sending.left(); got <= 0 || got > longestWait {
		t.Errorf("after a packet has waited an hour for the writer, that wait is %v", got)
	}
}
