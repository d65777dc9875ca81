package link

import (
	"context"
	"crypto/x509"
	"testing"

	"github.com/fernway/treetop/internal/pki"
)

type echo struct{}

func (echo) Serve(_ context.Context, request []byte, send func([]byte) error) error {
	return send(request)
}
func (echo) Close() {}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestEcho(t *testing.T) {
	authority := must(pki.Init(t.TempDir()))
	l := must(Listen("127.0.0.1:0", ListenConfig{
		Identity: must(pki.Load(authority.Path(pki.Coordinator))),
		Admit:    func(string, *x509.Certificate) (int, error) { return 128, nil },
	}))
	defer l.Close()
	id := must(pki.Load(must(authority.Issue("b0", pki.DefaultLifetime))))
	go Dial(t.Context(), DialConfig{Identity: id, Coordinators: []string{l.Addr().String()}, NewHandler: func() Handler { return echo{} }})
	c := must(l.Accept(t.Context()))
	if got := must(c.Call(t.Context(), Request{Body: []byte("hello")}).Next(t.Context())); string(got) != "hello" {
		t.Fatalf("got %q", got)
	}
}
