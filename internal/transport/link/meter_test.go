package link

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// Anyone can finish an applicant's handshake, so a coordinator must bound what comes after the hello too.
func TestAnApplicantCannotMakeACoordinatorHoldMuch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		cert     x509.Certificate
		splinter bool
		answered bool
	}{
		"an ordinary one":          {answered: true},
		"a long certificate":       {cert: x509.Certificate{DNSNames: slices.Repeat([]string{"x"}, 5000)}},
		"a certificate of URIs":    {cert: x509.Certificate{URIs: slices.Repeat([]*url.URL{{Path: "x"}}, 1000)}},
		"a request in tiny frames": {splinter: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lan, func(t *testing.T, bed *testbed) {
				l := must(listen(udp.Plain{PacketConn: bed.open(1, &bed.down)}, ListenConfig{
					Identity:     must(pki.Load(bed.authority.Path(pki.Coordinator))),
					Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) { return []byte("y"), true },
				}))
				defer l.Close()
				key, config := ed25519.NewKeyFromSeed(noise(1, ed25519.SeedSize)), stranger.Clone()
				test.cert.SerialNumber = big.NewInt(1)
				raw := must(x509.CreateCertificate(rand.Reader, &test.cert, &test.cert, key.Public(), key))
				config.NextProtos, config.Certificates = []string{applicationProtocol}, []tls.Certificate{{Certificate: [][]byte{raw}, PrivateKey: key}}
				transport := &quic.Transport{Conn: bed.open(2000, &bed.up)}
				defer transport.Close()
				stream := must(must(transport.Dial(t.Context(), l.Addr(), config, nil)).OpenStream())
				for i := 0; i == 0 || test.splinter && i < 100; i++ {
					_, _ = stream.Write([]byte("x")) // a failure shows in the reply
					time.Sleep(time.Millisecond)
				}
				_ = stream.Close()
				if n, err := stream.Read(make([]byte, 1)); (n > 0) != test.answered {
					t.Errorf("the reply has %d bytes, and the error %v", n, err)
				}
			})
		})
	}
}

// Packets that are sent again count too, and a long, lossy link draws the most.
func TestABranchsHandshakeKeepsWithinItsBudget(t *testing.T) {
	t.Parallel()
	simulate(t, shape{kbps: 128, delay: time.Second, loss: 0.2, twice: 0.2}, func(t *testing.T, bed *testbed) {
		transport := &quic.Transport{Conn: bed.open(branchPort, &bed.up)}
		defer transport.Close()
		config := must(must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))).ClientTLS())
		config.NextProtos = protocols
		// The listener's own handshakes are out of a test's reach, so this one is set up in the same way.
		m := newMux(udp.Plain{PacketConn: bed.open(1, &bed.down)}, newEnvelopes(fleetKeys(must(pki.Load(bed.authority.Path(pki.Coordinator)))), nil), handshakeQueue*maxHandshakes, time.Now(), nil, nil)
		server, metered := newTransport(m), quicConfig()
		defer server.Close()
		defer m.close("")
		meters, limit := make(chan *meteredRoute, 1000), newHandshakeLimit(nil)
		server.ConnContext, metered.Tracer = func(ctx context.Context, peer *quic.ClientInfo) (context.Context, error) {
			meters <- peer.RemoteAddr.(*meteredRoute)
			return limit.begin(ctx, peer)
		}, meterOf
		serverTLS := must(must(pki.Load(bed.authority.Path(pki.Coordinator))).ServerTLS())
		serverTLS.NextProtos = protocols
		l := must(server.Listen(serverTLS, metered))
		for range 30 {
			_, _ = transport.Dial(t.Context(), l.Addr(), config, quicConfig()) // some are lost
			time.Sleep(30 * time.Second)
		}
		var most int64
		for len(meters) > 0 {
			most = max(most, (<-meters).drawn.Load())
		}
		t.Logf("the most was %d bytes", most)
		if most == 0 || most > handshakeBudget {
			t.Errorf("want at most %d", handshakeBudget)
		}
	})
}
