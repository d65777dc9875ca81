package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/quic-go/quic-go"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

const (
	// A branch waits about a quarter of the outage so far before it dials again, within these limits. A dial
	// that fails has been silent for its last 2 s or so, and a coordinator that starts expects a hello within 10 s.
	minBackoff, maxBackoff = 200 * time.Millisecond, 8 * time.Second
	// An address that is kept in reserve is dialled after one to two of these, since it may lead elsewhere by then.
	reserveLasts = time.Minute
	// A connection that ends sooner than this does not end an outage.
	settledAfter = 5 * time.Second
	// A coordinator probes a connection that has been cut twice within this time, so one that stays quiet for longer is forgotten.
	revivesWithin = 1100 * time.Millisecond
	// A branch looks for a reason to renew a connection every renewalEvery, or renewalLooks
	// times in the life that is left to its certificates if that is more often.
	renewalEvery, renewalLooks = time.Minute, 16

	// finishBytes covers the rest of an answered handshake, and one repeat of it.
	finishBytes = 4 << 10

	// alertNoProtocol is TLS's no_application_protocol, as a QUIC error.
	alertNoProtocol = 0x100 + 120
	// connectionRefused is QUIC's CONNECTION_REFUSED.
	connectionRefused = 2
)

// DialConfig sets up a branch's end of its link.
type DialConfig struct {
	Identity *pki.Identity
	// Coordinators are addresses, as HOST:PORT.
	Coordinators []string
	// Learned, if set, returns more of them. It is called again whenever LearnedChanged has a value.
	Learned        func() []string
	LearnedChanged <-chan struct{}
	// NewHandler is called once for each connection.
	NewHandler func() Handler
	// TrafficFile, if set, is the path of a small file in which the branch notes what its link has lately carried, so that restarts keep to the share.
	TrafficFile string
	// AddressFile, if set, keeps the addresses that the coordinators' names had, for when DNS is down.
	AddressFile string
	// Renew, if set, runs until its context ends. Applications that are made under that are paid from the share, as dials are.
	Renew func(context.Context)
	// InReserve, if set, is kept at the number of addresses that are not dialled because another leads to their coordinator.
	InReserve *atomic.Int64
	// Witness, if set, has the stamp that every dial shows.
	Witness Witness
	// OpenSocket, if set, takes the place of the system's UDP sockets.
	OpenSocket func() (net.PacketConn, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer

	// streams is nil on a network that has no TCP.
	streams *stream.Dialer
}

// Dial keeps one connection to each coordinator until ctx ends, and returns nil
// once every handler is closed. It fails only at the start.
func Dial(ctx context.Context, config DialConfig) error {
	config.streams = stream.FromEnvironment(os.Getenv)
	if config.OpenSocket == nil {
		config.OpenSocket = udp.OpenAnyPort
	}
	return dial(ctx, config.OpenSocket, config)
}

type dialer struct {
	config     DialConfig
	openSocket func() (net.PacketConn, error)
	tls        *tls.Config
	origin     time.Time
	metrics    *metrics
	addresses  *addressBook
	running    sync.WaitGroup

	// siteMu is the lock of all the branch's connections.
	siteMu sync.Mutex
	site   protocol.Site
	// dialsChanged wakes keepTraffic.
	dialsChanged chan struct{}

	mu sync.Mutex
	// held counts the addresses that have a connection.
	held int
	// needed, unless nil, is closed when one of those is lost. Addresses in reserve wait for that.
	needed chan struct{}
	// detoured is the target of the newest handshake, if another address answered that. directLost is when a direct connection last failed.
	detoured   *target
	directLost time.Time
}

func newDialer(openSocket func() (net.PacketConn, error), config DialConfig) (*dialer, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.InReserve = cmp.Or(config.InReserve, new(atomic.Int64))
	for _, addr := range config.Coordinators {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return nil, fmt.Errorf("a coordinator's address must be HOST:PORT: %w", err)
		}
	}
	tls, err := config.Identity.ClientTLS()
	if err != nil {
		return nil, err
	}
	tls.NextProtos = dialledProtocols
	// The odometers of all processes have the wall clock's seconds, so that one can take over another's without rounding.
	now := time.Now()
	origin := now.Add(-time.Duration(now.Nanosecond()))
	addresses := openAddressBook(config.AddressFile, config.Logger)
	addresses.streams = config.streams
	return &dialer{
		config: config, openSocket: openSocket, tls: tls, origin: origin, metrics: newMetrics(config.Registerer),
		addresses: addresses, dialsChanged: make(chan struct{}, 1),
	}, nil
}

func dial(ctx context.Context, openSocket func() (net.PacketConn, error), config DialConfig) error {
	d, err := newDialer(openSocket, config)
	if err != nil {
		return err
	}
	if config.TrafficFile != "" {
		d.recallTraffic(ctx)
	}
	for _, addr := range config.Coordinators {
		d.running.Go(func() { d.maintain(ctx, addr) })
	}
	if config.Renew != nil {
		d.running.Go(func() { config.Renew(d.paying(ctx)) })
	}
	if config.Learned != nil {
		d.followLearned(ctx)
	}
	<-ctx.Done()
	d.running.Wait()
	return nil
}

// A target is one coordinator, and the socket from which the branch dials it.
type target struct {
	*dialer
	addr string
	// failures counts the dials that have failed. Each moves on to the name's next address.
	failures int
	// spoilt counts the dials that have ended in a way that a stranger could have caused. It decides which go in envelopes.
	spoilt int
	// wary means that one of those was answered from another address, since a plain dial last succeeded.
	wary bool
	// A connection of this address's pushed out a direct one at shunnedAt. These are guarded by the dialer's mu.
	shunnedAt  time.Time
	shunnedFor time.Duration
	// unanswered is where the last dial went, if nothing came back. answersPings means that the last ping was answered.
	unanswered   udp.Route
	answersPings bool
	// spared counts the dials that were not made because no ping was answered.
	spared int
	// finishing is how many bytes the last dial has offered since it was answered.
	finishing atomic.Int64
	// strangeAuthority names that of a coordinator whose certificate the branch could not verify, until a handshake succeeds.
	strangeAuthority string
	// first means that the address is the first that the branch was given.
	first bool
	// applies means that it only pays for applications, which draw more than they send.
	applies bool
	choice  choice
	prober  *prober
	// mux and transport are nil until a dial needs them.
	mux       *mux
	transport *quic.Transport
}

func (t *target) closeSocket() {
	if t.mux != nil {
		t.choice.setSocket(nil, nil)
		_ = errors.Join(t.mux.close("the branch is stopping"), t.transport.Close())
		t.mux, t.transport = nil, nil
	}
}

// maintain keeps a connection to one coordinator. It makes a new one before it lets go of the old.
func (d *dialer) maintain(ctx context.Context, addr string) {
	log, t := d.config.Logger.With("coordinator", addr), &target{dialer: d, addr: addr, first: slices.Index(d.config.Coordinators, addr) == 0}
	defer t.closeSocket()
	t.choice.transport, t.prober = d.addresses.transport(addr), newProber(t.sendEcho)
	d.running.Go(func() { t.keepBestTransport(ctx, log) })
	var current *server
	// renewal means that current was made while an earlier connection to this address was still open.
	renewal := false
	outage, began, complaint := time.Now(), time.Now(), ""
	var turn context.Context
	pause := func(err error) {
		if text := err.Error(); text != complaint && turn.Err() == nil {
			complaint = text
			log.Warn("not connected; will keep dialling", "error", err)
		}
		t.rest(turn, backoff(time.Since(outage), err))
	}
	for ctx.Err() == nil {
		turn = t.choice.nextTurn(ctx)
		s, err := t.connect(turn, current)
		switch {
		case err != nil:
			d.metrics.failures.Inc()
			t.failures++
			pause(err)
		case current != nil:
			log.Info("renewed the connection", "transport", s.route.Transport())
			go retire(current)
		default:
			log.Info("connected", "transport", s.route.Transport())
			d.gained()
		}
		if err == nil {
			renewal = current != nil
			current, began, complaint = s, time.Now(), ""
			d.running.Go(func() { d.addresses.remember(addr, s.route) })
		} else if current == nil {
			// A NAT or a router may send one flow nowhere for as long as it is used, so the next dial has a new port.
			t.closeSocket()
			continue
		}
		t.choice.hold(current)
		ended := d.hold(ctx, turn.Done(), current)
		if ended != nil && err != nil {
			// The coordinator may have replaced the connection with the dial that just failed. Report that
			// failure, or lost would take the replacement for the work of another address.
			ended = err
		}
		if time.Since(began) > settledAfter && err == nil {
			outage = time.Now()
		}
		if ended == nil {
			continue
		}
		if errors.Is(ended, errAstray) {
			t.spoilt, t.wary = t.spoilt+1, true
		}
		direct := current.wasDirect()
		current = nil
		t.choice.hold(nil)
		if needed := t.lost(ended, renewal, direct); needed != nil {
			log.Warn("another address leads to the same coordinator; keeping this one in reserve")
			d.config.InReserve.Add(1)
			select {
			case <-needed:
			case <-time.After(reserveLasts + rand.N(reserveLasts)):
			case <-ctx.Done():
			}
			d.config.InReserve.Add(-1)
		}
		pause(ended)
	}
}

// retire closes a connection that has been replaced: soon if the coordinator is quiet on it, and otherwise
// once it has drained. The coordinator usually closes it before that, when its last call ends.
func retire(s *server) {
	select {
	case <-s.ctx.Done():
	case <-time.After(revivesWithin):
	}
	const reason = "the branch has renewed its connection"
	if s.quiet() {
		s.close(protocol.CodeClosed, reason)
	} else {
		s.drain(protocol.CodeClosed, reason)
	}
}

// backoff returns how long to wait after a connection or a dial has ended with err. A coordinator that has no room
// for a handshake refuses the same branch again for a while, and a few such dials would use up a slow link's share.
func backoff(outage time.Duration, err error) time.Duration {
	if errors.Is(err, errNoVerdict) {
		// That dial has taken 20 of the 25 s for which the next process may await witnesses.
		return 0
	}
	mean := min(max(outage/4, minBackoff), maxBackoff)
	if errors.Is(err, errNoStream) {
		mean = min(mean, streamRetry)
	}
	if e, ok := errors.AsType[*quic.TransportError](err); ok && e.ErrorCode == connectionRefused {
		mean = max(mean, 2*refusalStands)
	}
	return min(mean/2+rand.N(mean), maxBackoff)
}

func (d *dialer) gained() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held++
}

// lost notes why a connection ended. A coordinator keeps one for each process,
// so two addresses that lead to it would push each other out for ever. The one
// pushed out gets a channel, and does not dial again until that is closed, or reserveLasts has passed.
// A renewal dials again at once, since it may have been pushed out by the very connection that it renews.
// So does a direct connection that a detoured one has pushed out.
func (t *target) lost(why error, renewal, direct bool) (needed chan struct{}) {
	d := t.dialer
	d.mu.Lock()
	defer d.mu.Unlock()
	d.held--
	e, closed := errors.AsType[protocol.Closed](why)
	replaced := closed && e.Code == protocol.CodeReplaced
	switch {
	case direct && !replaced:
		d.directLost = time.Now()
	case direct && d.detoured != nil && d.detoured != t:
		d.detoured.shun()
		return nil
	case replaced && d.held > 0 && !renewal:
		if d.needed == nil {
			d.needed = make(chan struct{})
		}
		return d.needed
	}
	if d.needed != nil {
		close(d.needed)
		d.needed = nil
	}
	return nil
}

// connect returns an admitted connection. Old is the one that it is to replace, or nil.
func (t *target) connect(ctx context.Context, old *server) (_ *server, err error) {
	t.unanswered = udp.Route{}
	if err := t.awaitRoom(ctx); err != nil {
		return nil, err
	}
	if t.mux == nil {
		socket, err := udp.OpenMovable(t.openSocket)
		if err != nil {
			return nil, err
		}
		carrier := &carrier{Socket: udp.Plain{PacketConn: socket}, echoed: t.echoed}
		t.choice.setSocket(carrier, socket)
		t.mux = newMux(carrier, newEnvelopes(fleetKeys(t.config.Identity), nil), branchQueue, t.origin, t.dialled, t.drew)
		t.transport = newTransport(t.mux)
	}
	to, addresses, err := t.nextRoute(ctx)
	if err != nil {
		return nil, err
	}
	if old == nil && !t.isWorthAHello(ctx, to) {
		t.unanswered = to
		return nil, errNoPong
	}
	kind := t.nextKind(addresses)
	if to.Stream != nil {
		kind = plainDial
		go t.mux.readStream(to.Stream)
		defer func() {
			if err != nil {
				to.Stream.Close()
			}
		}()
	}
	config, ours, began := t.tls.Clone(), t.config.Identity.Certificate(), time.Now()
	config.ServerName = t.config.Identity.ServerName()
	shown := t.showStamp(config)
	defer func() { err = t.takeStamp(shown, err) }()
	if old != nil && old.quiet() {
		config = unlessRevived(config, old)
	}
	t.mux.envelopes.begin(to.Remote, kind)
	t.mux.flights.begin()
	t.finishing.Store(0)
	q, err := t.transport.Dial(ctx, to, config, t.mux.flights.traced(quicConfig()))
	if !t.mux.flights.wasAnswered() && to.Stream == nil {
		t.unanswered = to
	} else {
		t.answersPings = false
	}
	if err != nil {
		t.spoil()
	} else {
		t.shookHands()
		t.strangeAuthority = ""
	}
	if e, ok := errors.AsType[x509.UnknownAuthorityError](err); ok && e.Cert != nil {
		t.strangeAuthority = e.Cert.Issuer.CommonName
	}
	if e, ok := errors.AsType[*quic.TransportError](err); ok && e.ErrorCode == alertNoProtocol {
		// A newer coordinator agrees to every older name.
		return nil, fmt.Errorf("the coordinator speaks none of %v: upgrade the coordinator", dialledProtocols)
	} else if err != nil {
		return nil, err
	}
	if err := checkProtocol(q, "coordinator"); err != nil {
		q.CloseWithError(protocol.CodeRefused, err.Error())
		return nil, err
	}
	defer q.CloseWithError(protocol.CodeClosed, "")
	s, err := newServer(t.dialer, t.mux, q, ours, time.Since(began))
	if err != nil {
		return nil, err
	}
	// A connection serves calls from the start, since a request may overtake the first beat.
	go closeOnRotation(s, t.config.Identity)
	select {
	case <-s.admitted:
		t.wary = t.wary && kind != plainDial
		return s, nil
	case <-time.After(protocol.IdleTimeout):
		s.close(protocol.CodeClosed, "the coordinator has sent no beat")
	case <-s.ctx.Done():
	case <-ctx.Done():
		s.close(protocol.CodeClosed, "the branch is stopping")
	case <-q.Context().Done():
		now := s.enter()
		s.end.Stop(context.Cause(q.Context()))
		s.leave(now)
	}
	if _, refused := errors.AsType[*quic.ApplicationError](context.Cause(s.ctx)); !refused {
		t.spoil()
		if time.Since(began) >= protocol.IdleTimeout {
			return nil, fmt.Errorf("%w: %w", errNoVerdict, context.Cause(s.ctx))
		}
	}
	return nil, context.Cause(s.ctx)
}

// errNoVerdict ends a dial that has waited in vain after its handshake, as when the coordinator was killed just then.
var errNoVerdict = errors.New("the coordinator neither admitted nor refused the branch")

// closeOnRotation ends a connection as soon as the branch has a newer authority than the one that it was made under.
// It waits neither for calls nor for a new connection, because the coordinator may be a thief's.
func closeOnRotation(s *server, identity *pki.Identity) {
	for s.ctx.Err() == nil {
		changed := identity.Changed()
		if identity.Superseded(s.ours) {
			s.close(protocol.CodeClosed, "the branch has moved to the fleet's new authority")
		}
		select {
		case <-changed:
		case <-s.ctx.Done():
		}
	}
}

// unlessRevived returns a configuration that abandons the handshake, before the coordinator admits it, if the old connection is heard again.
func unlessRevived(config *tls.Config, old *server) *tls.Config {
	config = config.Clone()
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if !old.quiet() {
			return errors.New("the old connection is sound after all")
		} else if verify != nil {
			return verify(state)
		}
		return nil
	}
	return config
}

// dialled counts a packet of a handshake against the share, unless that has no room for it.
// Other dials may have taken the room that this one began with. If it has been answered it still ends, since it would otherwise hang and start over.
func (t *target) dialled(wire int, isAnswered bool) bool {
	t.siteMu.Lock()
	defer t.siteMu.Unlock()
	now := time.Since(t.origin)
	finishes := isAnswered && t.finishing.Add(int64(wire)) <= finishBytes
	if !finishes && t.site.DialRoom(now, t.first) < wire {
		return false
	}
	t.payDial(now, wire)
	return true
}

// payDial is called with siteMu.
func (d *dialer) payDial(now time.Duration, wire int) {
	d.site.Dialled(now, wire)
	select {
	case d.dialsChanged <- struct{}{}:
	default:
	}
}

// pay counts bytes that have been sent for a dial, whether or not the share had room.
func (d *dialer) pay(wire int) {
	d.siteMu.Lock()
	defer d.siteMu.Unlock()
	d.payDial(time.Since(d.origin), wire)
}

func (d *dialer) drew(wire int) {
	d.siteMu.Lock()
	defer d.siteMu.Unlock()
	d.site.Drew(time.Since(d.origin), wire)
}

// awaitRoom returns once the share has room for a handshake. It looks at random times, so that no address always comes last.
func (t *target) awaitRoom(ctx context.Context) error {
	for t.room() < protocol.HandshakeBytes || t.applies && t.overdrawn() {
		select {
		case <-time.After((minBackoff + rand.N(minBackoff)) / 4):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// longestRest leaves time to reach a coordinator within the 25 s for which it may await witnesses.
const longestRest = 2 * maxBackoff

// rest pauses after a failure, and then for as long as handshakes have drawn too much.
func (t *target) rest(ctx context.Context, pause time.Duration) {
	latest := time.Now().Add(longestRest)
	if t.unanswered != (udp.Route{}) && pause > pingEvery {
		t.awaitAnswer(ctx, t.unanswered, pause)
		pause = time.Nanosecond
	}
	for ; pause > 0; pause = min(minBackoff, time.Until(latest)) {
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return
		}
		if !t.overdrawn() {
			return
		}
	}
}

func (d *dialer) overdrawn() bool {
	d.siteMu.Lock()
	defer d.siteMu.Unlock()
	return d.site.Overdrawn(time.Since(d.origin))
}

func (t *target) room() int {
	t.siteMu.Lock()
	defer t.siteMu.Unlock()
	return t.site.DialRoom(time.Since(t.origin), t.first)
}

// hold returns why a connection has ended, or nil if it should be renewed: because the coordinator seems to have
// restarted, the branch has a new certificate, the coordinator's is about to expire, the keys are half used
// up, or the transport has changed.
func (d *dialer) hold(ctx context.Context, changed <-chan struct{}, s *server) error {
	life := min(time.Until(s.ours.NotAfter), time.Until(s.theirs.NotAfter))
	every := max(min(life/renewalLooks, renewalEvery), minBackoff)
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-s.ctx.Done():
			return context.Cause(s.ctx)
		case <-changed:
			return ctx.Err()
		case <-s.doubted:
			if s.quiet() {
				return nil
			}
		case <-time.After(every):
		}
		s.mu.Lock()
		worn := s.end.Packets() > protocol.MaxPackets/2
		s.mu.Unlock()
		if worn || !d.config.Identity.Certificate().Equal(s.ours) || time.Until(s.theirs.NotAfter) < 4*every {
			return nil
		}
	}
}
