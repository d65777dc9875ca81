package enrol_test

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/enrol"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

const invited = "AAAAAAAAAAAAAAAAAAAAAAAAAA"

// pastStranger runs apply until it has reached a coordinator at addr. A stranger answers every plain hello first, in the name of another fleet. It can do nothing with an envelope.
func pastStranger(t *testing.T, within time.Duration, apply func(ctx context.Context, authority *pki.Authority, addr string)) {
	t.Parallel()
	var running sync.WaitGroup
	defer running.Wait()
	ctx, reached := context.WithTimeout(t.Context(), within)
	defer reached()
	listen := func(authority *pki.Authority) net.Addr {
		l := must(link.Listen("127.0.0.1:0", link.ListenConfig{
			Identity:    must(pki.Load(authority.Path(pki.Coordinator))),
			Invitations: func() [][]byte { hash := sha256.Sum256([]byte(invited)); return [][]byte{hash[:]} },
			Admit:       func(string, *x509.Certificate) (int, error) { return 0, errors.New("refused") },
			Witness: func([]byte, string) []byte {
				reached()
				return nil
			},
			Applications: func(context.Context, string, []*x509.Certificate, []byte) ([]byte, bool) {
				reached()
				return nil, false
			},
		}))
		t.Cleanup(func() { l.Close() })
		return l.Addr()
	}
	authority := must(pki.Init(t.TempDir()))
	coordinator, stranger, path := listen(authority), listen(must(pki.Init(t.TempDir()))), must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer path.Close()
	running.Go(func() {
		const envelope = 8
		var branch net.Addr
		for packet := make([]byte, 1500); ; {
			n, from, err := path.ReadFrom(packet)
			if err != nil {
				return
			}
			to := stranger
			if from.String() == coordinator.String() || from.String() == stranger.String() {
				to = branch
			} else if packet[0] == envelope {
				branch, to = from, coordinator
			} else {
				branch = from
			}
			_, _ = path.WriteTo(packet[:n], to)
		}
	})
	apply(ctx, authority, path.LocalAddr().String())
	if ctx.Err() != context.Canceled {
		t.Error("no application has reached the coordinator")
	}
}

func TestARenewalGetsPastAStrangerWhoSpoilsPlainOnes(t *testing.T) {
	tier.Slow(t)
	pastStranger(t, time.Minute, func(ctx context.Context, authority *pki.Authority, addr string) {
		enrol.KeepRenewed(ctx, must(pki.Load(must(authority.Issue("b0", brief)))), func() []string { return []string{addr} }, slog.New(slog.DiscardHandler))
	})
}

func TestAJoinGetsPastAStrangerWhoSpoilsPlainOnes(t *testing.T) {
	tier.Slow(t)
	pastStranger(t, time.Minute, func(ctx context.Context, authority *pki.Authority, addr string) {
		in := enrol.Invitation{Branch: "b0", Secret: invited, Pin: must(pki.Load(authority.Path(pki.Coordinator))).Pin()}
		_, err := enrol.Join(ctx, in, []string{addr}, filepath.Join(t.TempDir(), "branch.pem"))
		t.Log(err)
	})
}

type fixedStamp struct{}

func (fixedStamp) Stamp() []byte       { return []byte("stamp") }
func (fixedStamp) Replace(_, _ []byte) {}

func TestAStampGetsPastAStrangerWhoSpoilsPlainOnes(t *testing.T) {
	pastStranger(t, 25*time.Second, func(ctx context.Context, authority *pki.Authority, addr string) {
		identity := must(pki.Load(must(authority.Issue("b0", time.Hour))))
		must(0, link.Dial(ctx, link.DialConfig{Identity: identity, Coordinators: []string{addr}, Witness: fixedStamp{}}))
	})
}

func (fixedStamp) Successor(string) []byte { return nil }
