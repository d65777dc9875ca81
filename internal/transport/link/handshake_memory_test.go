package link

import (
	"context"
	"net"
	"testing"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

func TestHandshakesKeepToTheirPartOfASmallMemory(t *testing.T) {
	t.Parallel()
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		const memory = 256 << 20
		l := must(listen(udp.Plain{PacketConn: bed.open(1, &bed.down)}, ListenConfig{Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit, Memory: memory}))
		defer l.Close()
		take := func(i int, proven bool) error {
			_, err := l.handshakes.begin(context.Background(), &quic.ClientInfo{RemoteAddr: &net.UDPAddr{IP: net.IPv4(10, 0, byte(i>>8), byte(i))}, AddrVerified: proven})
			return err
		}
		for i := 0; !l.handshakes.needsProof(&net.UDPAddr{}); i++ {
			if err := take(i, false); err != nil {
				t.Fatalf("after %d forged addresses, a peer is refused and not asked for proof", i)
			}
		}
		bed.dial(1, func() Handler { return serveFunc(supply) })
		fetch(t, bed.accept(l), familiar())

		for i := range 2 * maxHandshakes {
			_ = take(i, true)
		}
		if bytes := l.handshakes.taken() * (55<<10 + handshakeBudget); bytes > memory/8 {
			t.Errorf("%d handshakes may take %d MiB", l.handshakes.taken(), bytes>>20)
		}
		if bytes := cap(l.mux.handshakes) * 1500; bytes > memory/64 {
			t.Errorf("the packets that wait for them may take %d MiB", bytes>>20)
		}
	})
}
