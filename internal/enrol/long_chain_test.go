package enrol

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/pki"
)

type keptStamp []byte

func (s keptStamp) Stamp() []byte     { return s }
func (keptStamp) Replace(_, _ []byte) {}

// Bug 407. No application with a chain gets through.
func TestAStampFromBeforeManyRotationsIsShownWithoutAChain(t *testing.T) {
	dir := t.TempDir()
	authority := got(pki.Init(dir))
	identity := got(pki.Load(got(authority.Issue("b0", time.Hour))))
	stamp := got(pki.Load(authority.Path(pki.Coordinator))).Seal([]byte("stamp"))
	for range 40 {
		authority = got(pki.Rotate(dir, false))
	}
	coordinator := got(pki.Load(authority.Path(pki.Coordinator)))
	var running sync.WaitGroup
	defer running.Wait()
	ctx, heard := context.WithTimeout(t.Context(), 25*time.Second)
	defer heard()
	l := got(link.Listen("127.0.0.1:0", link.ListenConfig{
		Identity: coordinator,
		Applications: func(_ context.Context, _ string, _ []*x509.Certificate, body []byte) ([]byte, bool) {
			var asked request
			if json.Unmarshal(body, &asked) == nil {
				if _, _, ok := coordinator.Unseal(asked.Stamp, len("stamp")); ok {
					heard()
				}
			}
			return []byte("{}"), false
		},
	}))
	defer l.Close()
	addrs := []string{l.Addr().String()}
	r := NewRefusals(identity, addrs, keptStamp(stamp))
	r.sender = func(int, *pki.Identity) sender {
		return func(context.Context, string, *tls.Config, []byte) ([]byte, error) { return nil, errors.New("too long") }
	}
	running.Go(func() {
		_ = link.Dial(ctx, link.DialConfig{Identity: identity, Coordinators: addrs, Dialled: r.Dialled})
	})
	r.Run(ctx)
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the coordinator has not heard the stamp")
	}
}

// A stranger can cause such failures, so they must not take the link.
func TestHandshakesThatAreTooLongBringFewShowings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		identity := got(pki.Load(got(got(pki.Init(t.TempDir())).Issue("b0", time.Hour))))
		r, began := NewRefusals(identity, []string{"hq"}, someStamp{}), time.Now()
		var shown []time.Duration
		r.sender = nil
		r.enveloped = func(context.Context, string, *tls.Config, []byte) ([]byte, error) {
			shown = append(shown, time.Since(began))
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		go func() {
			for range 15 {
				r.Dialled("hq", pki.ErrLongChain)
				time.Sleep(time.Second)
			}
		}()
		r.Run(ctx)
		if want := []time.Duration{0, 10 * time.Second, 20 * time.Second}; !slices.Equal(shown, want) {
			t.Errorf("the stamp was shown after %v, want %v", shown, want)
		}
	})
}
