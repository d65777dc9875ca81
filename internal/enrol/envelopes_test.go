package enrol_test

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/enrol"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
)

// A stranger answers every plain hello first, in the name of another fleet. It can do nothing with an envelope.
func TestARenewalGetsPastAStrangerWhoSpoilsPlainOnes(t *testing.T) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, reached := context.WithTimeout(t.Context(), time.Minute)
	defer reached()
	listen := func(authority *pki.Authority) net.Addr {
		l := must(link.Listen("127.0.0.1:0", link.ListenConfig{
			Identity: must(pki.Load(authority.Path(pki.Coordinator))),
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
	identity := must(pki.Load(must(authority.Issue("b0", brief))))
	enrol.KeepRenewed(ctx, identity, []string{path.LocalAddr().String()}, slog.New(slog.DiscardHandler))
	if ctx.Err() != context.Canceled {
		t.Error("no renewal has reached the coordinator")
	}
}
