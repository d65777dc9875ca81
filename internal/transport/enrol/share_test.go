package enrol_test

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// keepsToTheShare runs apply for 15 s against a coordinator that puts every application off, as it does while etcd is down.
func keepsToTheShare(t *testing.T, apply func(ctx context.Context, authority *pki.Authority, addrs []string)) {
	tier.Slow(t)
	t.Parallel()
	authority := must(pki.Init(t.TempDir()))
	coordinator := must(link.Listen("127.0.0.1:0", link.ListenConfig{
		Identity:    must(pki.Load(authority.Path(pki.Coordinator))),
		Invitations: func() [][]byte { hash := sha256.Sum256([]byte(invited)); return [][]byte{hash[:]} },
		Admit:       func(string, *x509.Certificate) (int, error) { return 0, errors.New("refused") },
		Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
			return []byte(`{"later":"etcd is down"}`), false
		},
	}))
	defer coordinator.Close()
	path := must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer path.Close()
	var up, down atomic.Int64
	go func() {
		const headers = 28
		var branch net.Addr
		for packet := make([]byte, 1500); ; {
			n, from, err := path.ReadFrom(packet)
			if err != nil {
				return
			}
			to, way := branch, &down
			if from.String() != coordinator.Addr().String() {
				branch, to, way = from, coordinator.Addr(), &up
			}
			way.Add(int64(n + headers))
			_, _ = path.WriteTo(packet[:n], to)
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	apply(ctx, authority, slices.Repeat([]string{path.LocalAddr().String()}, 3))
	const allowance = 160_000
	t.Logf("%d bytes went up, and %d down", up.Load(), down.Load())
	if down.Load() == 0 || max(up.Load(), down.Load()) > allowance {
		t.Errorf("the slowest link allows %d", allowance)
	}
}

func TestRenewalsThatArePutOffKeepToTheShare(t *testing.T) {
	keepsToTheShare(t, func(ctx context.Context, authority *pki.Authority, addrs []string) {
		identity := must(pki.Load(must(authority.Issue("b0", brief))))
		must(0, link.Dial(ctx, link.DialConfig{Identity: identity, Renew: func(ctx context.Context) {
			enrol.KeepRenewed(ctx, identity, func() []string { return addrs }, slog.New(slog.DiscardHandler))
		}}))
	})
}

func TestAJoinThatIsPutOffKeepsToTheShare(t *testing.T) {
	keepsToTheShare(t, func(ctx context.Context, authority *pki.Authority, addrs []string) {
		in := enrol.Invitation{Branch: "b0", Secret: invited, Pin: must(pki.Load(authority.Path(pki.Coordinator))).Pin()}
		_, _ = enrol.Join(ctx, in, addrs, filepath.Join(t.TempDir(), "branch.pem"))
	})
}
