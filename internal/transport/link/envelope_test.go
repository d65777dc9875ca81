package link

import (
	"crypto/x509"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

func TestADialInEnvelopesOverRealSockets(t *testing.T) {
	authority := must(pki.Init(t.TempDir()))
	l := must(Listen("127.0.0.1:0", ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))), Admit: func(string, *x509.Certificate) (int, error) { return 2000, nil },
	}))
	defer l.Close()
	config := DialConfig{Identity: must(pki.Load(must(authority.Issue("b0", time.Hour)))), NewHandler: func() Handler { return serveFunc(supply) }}
	target := &target{dialer: must(newDialer(udp.OpenAnyPort, config)), addr: l.Addr().String(), spoilt: envelopeEvery - 1}
	defer target.running.Wait()
	defer target.closeSocket()
	must(target.connect(t.Context(), nil))
	fetch(t, must(l.Accept(t.Context())), familiar())
	if wire := len(l.mux.envelopes.seal(0, make([]byte, leastPacket), 0, nil)) + protocol.IPv6Bytes; wire > 1280 {
		t.Errorf("an envelope takes %d bytes", wire)
	}
}
