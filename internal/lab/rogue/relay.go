// Package rogue makes a branch that has a defect or has been taken over, for
// tests and for the check of the promises.
//
// The branch itself is a real one. It connects to a Relay, which passes for its
// coordinators, and which connects to them with the branch's certificate. The
// relay changes the replies on their way. It knows only the envelope of the
// protocol, so it goes on working when the messages inside change.
package rogue

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// loopbackKbps is the nominal rate between the real branch and the relay.
const loopbackKbps = 64_000

// A Tamper may change or delay each page of a reply. Its calls may be concurrent.
type Tamper func(ctx context.Context, request *wire.Request, reply *wire.Reply)

// Config sets up a Relay.
type Config struct {
	// BranchIdentity and CoordinatorIdentity are the paths of the two .pem files.
	BranchIdentity, CoordinatorIdentity string
	// Coordinators are the addresses that the branch would have dialled.
	Coordinators []string
	Tamper       Tamper
}

// A Relay stands between one real branch and its coordinators.
type Relay struct {
	routes  []*route
	stop    context.CancelFunc
	running sync.WaitGroup
}

// A route leads to one coordinator. Pins belong to a connection, so each has its own to the branch.
type route struct {
	listener *link.Listener
	tamper   Tamper
	// branch is the real branch's newest connection, or nil.
	branch    atomic.Pointer[link.Conn]
	reconnect chan struct{}
	sessions  atomic.Uint64
}

// A session serves one connection to a coordinator.
type session struct {
	*route
	callee *wire.Callee
	// firstPin is added to the numbers of pins. The real branch's connection outlasts
	// this one, and a coordinator that has restarted uses the same numbers again.
	firstPin uint64
}

func (r *route) newSession() link.Handler {
	return session{r, new(wire.Callee), r.sessions.Add(1) << 32}
}

// Start opens the relay's addresses. It connects to each coordinator once the real branch has connected to it.
func Start(config Config) (*Relay, error) {
	branch, errBranch := pki.Load(config.BranchIdentity)
	coordinator, errCoordinator := pki.Load(config.CoordinatorIdentity)
	if err := errors.Join(errBranch, errCoordinator); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	r := &Relay{stop: stop}
	for _, addr := range config.Coordinators {
		listener, err := link.Listen("127.0.0.1:0", link.ListenConfig{
			Identity: coordinator, Share: 1, Admit: func(string, *x509.Certificate) (int, error) { return loopbackKbps, nil },
		})
		if err != nil {
			r.Close()
			return nil, err
		}
		route := &route{listener: listener, tamper: config.Tamper, reconnect: make(chan struct{}, 1)}
		r.routes = append(r.routes, route)
		r.running.Go(func() { route.accept(ctx) })
		r.running.Go(func() { route.dial(ctx, branch, addr) })
	}
	return r, nil
}

// Addrs returns what to give the real branch in place of its coordinators' addresses.
func (r *Relay) Addrs() (addrs []string) {
	for _, route := range r.routes {
		addrs = append(addrs, route.listener.Addr().String())
	}
	return addrs
}

// Reconnect hangs up on every coordinator and dials it again, so that there is a new hello to tamper with.
func (r *Relay) Reconnect() {
	for _, route := range r.routes {
		route.redial()
	}
}

// Close ends all connections.
func (r *Relay) Close() {
	r.stop()
	r.running.Wait()
	for _, route := range r.routes {
		_ = route.listener.Close() // nothing is lost with it
	}
	r.routes = nil
}

func (r *route) redial() {
	select {
	case r.reconnect <- struct{}{}:
	default:
	}
}

func (r *route) accept(ctx context.Context) {
	for {
		conn, err := r.listener.Accept(ctx)
		if err != nil {
			return
		}
		r.branch.Store(conn)
		r.redial()
	}
}

// dial makes a new connection to the coordinator whenever one is asked for.
func (r *route) dial(ctx context.Context, identity *pki.Identity, addr string) {
	hangUp := func() {}
	for {
		select {
		case <-ctx.Done():
		case <-r.reconnect:
		}
		hangUp()
		if ctx.Err() != nil {
			return
		}
		connected, cancel := context.WithCancel(ctx)
		var dialling sync.WaitGroup
		dialling.Go(func() {
			// It fails only for a bad address, and the branch then never comes up.
			_ = link.Dial(connected, link.DialConfig{Identity: identity, Coordinators: []string{addr}, NewHandler: r.newSession})
		})
		hangUp = func() { cancel(); dialling.Wait() }
	}
}

// Close implements link.Handler.
func (session) Close() {}

// Serve implements link.Handler.
func (s session) Serve(ctx context.Context, body []byte, send func([]byte) error) error {
	request, branch := &wire.Request{}, s.branch.Load()
	answering, err := s.callee.Hear(body, request)
	if err != nil {
		return err
	} else if branch == nil {
		return errors.New("the real branch has not connected")
	}
	if reads := request.GetReads(); reads != nil {
		reads.OldestPin += s.firstPin
		for i := range reads.LingeringPins {
			reads.LingeringPins[i] += s.firstPin
		}
		for _, read := range reads.Reads {
			read.Pin += s.firstPin
		}
	}
	// The real branch's connection outlasts this one, so it is given no templates.
	body, exchange, err := wire.NewCaller(0).Ask(request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A reply that may not have pages is a reply of one page.
	call := branch.Call(ctx, link.Request{Body: body, Priority: link.Exempt, Paged: true})
	for {
		reply := &wire.Reply{}
		page, err := call.Next(ctx)
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = exchange.Read(page, reply)
		}
		if err != nil {
			return err
		}
		s.tamper(ctx, request, reply)
		page, err = answering.Write(reply)
		if err != nil {
			page = []byte{0xff} // this stands for what cannot be encoded, such as text that is not UTF-8
		}
		if err := send(page); err != nil {
			return err
		}
	}
}
