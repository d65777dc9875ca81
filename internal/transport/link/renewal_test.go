package link

import (
	"context"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A branch has two coordinators and renews its connection to one, which keeps the older of the two connections.
// That must not pass for two addresses of one coordinator.
func TestABranchWhoseRenewalIsPushedOutDialsAgainAtOnce(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		first, second := bed.listen(1), bed.listen(2)
		bed.dial(2, func() Handler { return serveFunc(supply) })
		old := bed.accept(first)
		bed.accept(second)
		must(bed.authority.Issue("b0", pki.DefaultLifetime))
		renewed := bed.accept(first)
		if !old.Precedes(renewed) || renewed.Precedes(old) {
			t.Error("the connections are not in the order in which they were made")
		}
		time.Sleep(time.Second)
		renewed.Retire()
		ctx, cancel := context.WithTimeout(t.Context(), reserveLasts/2)
		defer cancel()
		if _, err := first.Accept(ctx); err != nil {
			t.Error("the branch has stopped dialling:", err)
		}
	})
}

// Whoever holds an address of a coordinator must not keep the branch from dialling it again by sending calls and no beat.
func TestAConnectionThatIsNeverAdmittedEnds(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		m, config := newMux(udp.Plain{PacketConn: bed.open(1, &bed.down)}, newEnvelopes(fleetKeys(must(pki.Load(bed.authority.Path(pki.Coordinator)))), nil), handshakeQueue*maxHandshakes, time.Now(), nil, nil), quicConfig()
		transport := newTransport(m)
		defer transport.Close()
		defer m.close("")
		tls := must(must(pki.Load(bed.authority.Path(pki.Coordinator))).ServerTLS())
		tls.NextProtos, config.KeepAlivePeriod = protocols, time.Second
		l := must(transport.Listen(tls, config))
		bed.dial(1, func() Handler { return serveFunc(supply) })
		q := must(l.Accept(t.Context()))
		e := endpoint{mux: m, keys: must(newKeys(q.ConnectionState().TLS, true)), route: unmetered(q.RemoteAddr())}
		for start := time.Now(); q.Context().Err() == nil; time.Sleep(time.Second) {
			e.inject(nil)
			if time.Since(start) > time.Minute {
				t.Fatal("the branch still waits for a beat")
			}
		}
	})
}
