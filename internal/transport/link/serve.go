package link

import (
	"context"
	"crypto/x509"
	"errors"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A server is a branch's connection to one coordinator. It runs the handler for each call.
type server struct {
	endpoint
	protocol *protocol.Server
	handler  Handler
	handlers sync.WaitGroup
	// ours and theirs are the certificates that made the connection.
	ours, theirs *x509.Certificate
	// admitted is closed by the first beat. doubted is signalled if the coordinator may have forgotten the connection.
	admitted, doubted chan struct{}
	wasAdmitted       bool
	// Until directUntil, packets are taken only from the address that was dialled.
	directUntil time.Duration
}

func newServer(d *dialer, m *mux, q *quic.Conn, ours *x509.Certificate, took time.Duration) (*server, error) {
	s := &server{ours: ours, theirs: q.ConnectionState().TLS.PeerCertificates[0], admitted: make(chan struct{}), doubted: make(chan struct{}, 1)}
	s.mux, s.role, s.metrics, s.mu = m, s, d.metrics, &d.siteMu
	config, err := s.open(q, took, false)
	if err != nil {
		return nil, err
	}
	s.handler = d.config.NewHandler()
	now := s.enter()
	defer s.leave(now)
	s.protocol = protocol.NewServer(now, config, &d.site, s.serve)
	if k, ok := s.handler.(Knocker); ok {
		k.SetKnock(s.knock)
	}
	err = s.start(&s.protocol.End)
	d.running.Go(s.wait)
	return s, err
}

// wait ends the connection when the coordinator's certificate expires. It closes
// the handler once the connection has ended and every call has returned.
func (s *server) wait() {
	select {
	case <-s.ctx.Done():
	case <-time.After(time.Until(s.theirs.NotAfter)):
		s.close(protocol.CodeClosed, "the coordinator's certificate has expired: renew it")
	}
	s.handlers.Wait()
	s.handler.Close()
}

func (s *server) knock() {
	now := s.enter()
	defer s.leave(now)
	s.protocol.Knock()
}

func (s *server) settle(time.Duration) {
	if !s.wasAdmitted && s.protocol.Admitted() {
		s.wasAdmitted = true
		close(s.admitted)
	}
}

func (*server) stepped() {}

// errAstray ends a connection that a stranger has carried to another of the fleet's coordinators.
var errAstray = errors.New("the address that was dialled does not know the connection, and only another has answered")

// disowned has the branch dial again if the coordinator has gone quiet, as it will have after a restart.
// The connection stays open meanwhile, so a stranger's claim costs at most a dial.
func (s *server) disowned(now time.Duration, from udp.Route) {
	if from.Remote == s.route.Remote && s.protocol.Detoured && s.directUntil == 0 {
		s.end.Stop(errAstray)
	} else if s.isQuiet(now) {
		select {
		case s.doubted <- struct{}{}:
		default:
		}
	}
}

func (s *server) isQuiet(now time.Duration) bool {
	return now-s.protocol.LastHeard() >= protocol.LonelyAfter
}

func (s *server) quiet() bool {
	now := s.enter()
	defer s.mu.Unlock()
	return s.isQuiet(now) || s.ended
}

// serve runs the handler for a job, on a goroutine of its own.
func (s *server) serve(job *protocol.Job) {
	ctx, cancel := context.WithCancel(s.ctx)
	request, changed := job.Request, sync.NewCond(s.mu)
	job.Changed = func() {
		if job.Over() {
			cancel()
		}
		changed.Broadcast()
	}
	var broken error // a page was not sent, so the reply must not end as if whole
	send := func(message []byte) error {
		s.mu.Lock()
		for job.Paged && !job.HasRoom() && !job.Over() {
			changed.Wait()
		}
		now := time.Since(s.mux.origin)
		defer s.leave(now)
		if job.Over() {
			return context.Canceled
		}
		if !job.Paged {
			return job.Send(now, message)
		}
		if broken == nil {
			broken = job.Send(now, message)
		}
		return broken
	}
	s.handlers.Go(func() {
		err := s.handler.Serve(ctx, request, send)
		now := s.enter()
		defer s.leave(now)
		if broken != nil {
			err = broken
		}
		job.Finish(now, err)
	})
}
