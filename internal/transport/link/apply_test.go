package link

import (
	"context"
	"crypto/x509"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A barredSocket is on a machine whose own firewall or routes refuse every datagram at once.
type barredSocket struct {
	net.PacketConn
	why error
}

func (s barredSocket) WriteTo([]byte, net.Addr) (int, error) { return 0, s.why }

// A branch that could link but not apply would be locked out by a rotation.
func TestAnApplicantFallsBackOnTCPHoweverUDPFails(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	authority := must(pki.Init(t.TempDir()))
	branch := must(pki.Load(must(authority.Issue("b0", time.Hour))))
	grant := func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) { return []byte("yes"), true }
	for name, why := range map[string]error{"a firewall": syscall.EPERM, "no route": syscall.ENETUNREACH} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := must(Listen("127.0.0.1:0", ListenConfig{Identity: must(pki.Load(authority.Path(pki.Coordinator))), Applications: grant}))
			defer l.Close()
			port := must(net.Listen("tcp", "127.0.0.1:0"))
			defer port.Close()
			go func() {
				for tcp, err := port.Accept(); err == nil; tcp, err = port.Accept() {
					go l.ServeStream(tcp, func() {}, func() {})
				}
			}()
			a := applicant{streams: new(stream.Dialer)}
			a.openSocket = func() (net.PacketConn, error) {
				socket, err := udp.OpenAnyPort()
				return barredSocket{socket, why}, err
			}
			if reply, err := a.apply(t.Context(), port.Addr().String(), branch.Renewal().TLS, nil); string(reply) != "yes" {
				t.Errorf("the reply is %q, with error %v", reply, err)
			}
		})
	}
}
