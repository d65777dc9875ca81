package fleet

import (
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// hoard has one process connect so many times with one certificate, and keep a call open on each connection.
func (r *rig) hoard(times int) (conns []*link.Conn) {
	identity := must(pki.Load(must(r.authority.Issue(first, pki.DefaultLifetime))))
	var last *session
	for range times {
		// Each dial says hello only until it has been greeted, so one that is turned out cannot come back. One that is refused tries again.
		var greeted atomic.Bool
		newHandler := func() link.Handler {
			h := hoarder{callee: new(wire.Callee), hello: r.config.Hello, held: new(atomic.Int32)}
			if !greeted.Load() {
				h.epoch = 1
			}
			return h
		}
		done := make(chan error)
		go func() {
			done <- link.Dial(r.t.Context(), link.DialConfig{Identity: identity, Coordinators: []string{r.Addr()}, NewHandler: newHandler})
		}()
		r.t.Cleanup(func() { must(0, <-done) })
		eventually(r.t, "it has connected again", func() bool { return r.judgement().session != last })
		greeted.Store(true)
		last = r.judgement().session
		r.member().Call(&wire.Reads{}, link.Request{}, func(Reply) {})
		conns = append(conns, last.conn)
	}
	return conns
}

func countOpen(conns []*link.Conn) (open int) {
	for _, c := range conns {
		if c.Err() == nil {
			open++
		}
	}
	return open
}

// Each connection takes memory, and has a say in whether the port is thought to be congested.
func TestANameCannotGatherReplacedConnections(t *testing.T) {
	t.Parallel()
	if open := countOpen(newRig(t, 1).hoard(3 * maxSessions)); open != 1+maxSessions {
		t.Errorf("%d connections are open", open)
	}
}

func TestARevocationReachesAReplacedConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	conns := r.hoard(2)
	must(r.ledger.Revoke(t.Context(), client.Revocation{Serial: pki.Serial(conns[0].Certificate())}))
	r.Enforce()
	if countOpen(conns) > 0 {
		t.Error("a revoked certificate can still reply to a question")
	}
}

// Only a refusal keeps a handshake's slot, which is what limits the work that handshakes take.
func TestANameThatConnectsTooOftenIsNotAdmitted(t *testing.T) {
	r, admitted := newRig(t, 1), 0
	cert := must(pki.Load(must(r.authority.Issue(first, pki.DefaultLifetime)))).Certificate()
	for range 50 * connectionsAtOnce {
		if _, err := r.admitOnceRunning(first, cert); err == nil {
			admitted++
		}
	}
	if admitted < connectionsAtOnce || admitted > 10*connectionsAtOnce {
		t.Errorf("it was admitted %d times", admitted)
	}
}
