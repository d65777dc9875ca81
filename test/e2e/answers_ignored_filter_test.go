//go:build e2e

package e2e

import (
	"context"
	"crypto/x509"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A misreader passes a coordinator's requests on to a real branch, with each read changed. So the
// replies are well formed and agree with each other, but are to another question.
type misreader struct {
	branch *link.Conn
	change func(*wire.Read)
	callee wire.Callee
}

func (*misreader) Close() {}

func (m *misreader) Serve(ctx context.Context, body []byte, send func([]byte) error) error {
	request := &wire.Request{}
	answering, err := m.callee.Hear(body, request)
	if err != nil {
		return err
	}
	for _, read := range request.GetReads().GetReads() {
		if read.Selection != nil && read.Ask != nil {
			m.change(read)
		}
	}
	body, exchange, _ := wire.NewCaller(0).Ask(request)
	call := m.branch.Call(ctx, link.Request{Body: body, Priority: link.Exempt, Paged: true})
	for {
		page, err := call.Next(ctx)
		reply := &wire.Reply{}
		if err == nil {
			err = exchange.Read(page, reply)
		}
		if err == nil {
			page, _ = answering.Write(reply) // it has just been decoded
			err = send(page)
		}
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (r *rig) misreadingBranch(name string, change func(*wire.Read)) node {
	listener := must(link.Listen("127.0.0.1:0", link.ListenConfig{
		Identity: must(pki.Load(r.authority.Path(pki.Coordinator)))(r), Share: 1, Admit: func(string, *x509.Certificate) (int, error) { return 64_000, nil },
	}))(r)
	r.Cleanup(func() { _ = listener.Close() })
	b := r.branch(name, func(c *branch.Config) { c.Coordinators = []string{listener.Addr().String()} })
	conn := must(listener.Accept(r.Context()))(r)
	config := link.DialConfig{Identity: must(pki.Load(r.authority.Path(name)))(r), Coordinators: r.addrs, NewHandler: func() link.Handler { return &misreader{branch: conn, change: change} }}
	done := make(chan error)
	go func() { done <- link.Dial(r.Context(), config) }()
	r.Cleanup(func() { <-done })
	return b
}

// "A branch that has a defect, or has been taken over, can spoil only its own counts", says docs/internals/fleet-state.md. This one
// has a large item that a question's filter or prefix rules out, and lists it all the same. It may be believed, or be listed as
// missing, but the branches that have answered truly must not be listed in its place.
func TestABranchThatIgnoresAFilterGetsNoOtherListedAsMissing(t *testing.T) {
	r := newRig(t, 1, "h1", "h2", "x1")
	r.check(os.WriteFile(r.path("roster.csv"), []byte("name,kbps\nh1,128\nh2,100000\nx1,100000\n"), 0o600))
	c := r.coordinator(0)
	r.branch("h1").send("p", 1, "/img/a.png", 5)
	r.branch("h2").send("p", 1, "/img/a.png", 6)
	r.misreadingBranch("x1", func(read *wire.Read) {
		s := read.Selection
		if len(s.Prefix) > 0 {
			read.Ask.LeaderKeys = 0 // the border would notice a key that lacks the prefix, so it sends only the id
		}
		s.Prefix, s.Contains, s.Exclude, s.Suffix = nil, nil, nil, nil
	}).send("p", 1, "/video/b.mp4", 1000)
	for _, name := range []string{"h1", "h2", "x1"} {
		c.await(name, client.StateUp)
	}
	c.want("", "exact /video/b.mp4=1000 /img/a.png=11")

	for _, query := range []string{"suffix=.png", "contains=img", "exclude=video", "prefix=/img/"} {
		answer := c.top(query)
		if slices.ContainsFunc(answer.Missing, func(m client.Missing) bool { return m.Branch != "x1" }) {
			t.Errorf("%s: x1 has lied, and the answer is %q", query, summary(answer))
		}
	}
}
