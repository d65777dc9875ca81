package link

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A branch dials each coordinator by the transport that last worked, and at first by whole UDP.
// Beside that it looks for the best one whenever it has reason to doubt the present one. One rule
// decides: UDP is used if an echo of the longest packet comes back, whole or else split, and a stream
// is used if it opens while no such echo does. So a line that is cut, or a coordinator that is down,
// changes nothing. A change is a renewal, which makes the new connection before it lets go of the old.
const (
	// The reasons for a look are checked so often.
	lookEvery = time.Second
	// It looks when it has dialled in vain for doubtAfter, or when a new one is that old.
	doubtAfter = 2 * time.Second
	// It looks when a connection has heard nothing for quietAfter, which spans a lost beat.
	quietAfter = 6 * time.Second
	// A look that confirms the transport costs a full packet each way. It stands for so long.
	confirmationStands = 20 * time.Second
	// A connection that is not on whole UDP looks for that after a time as long as its age, within these limits.
	leastReturnWait, mostReturnWait = 10 * time.Second, time.Minute
	// A stream that fails to open has cost little, so the next try comes within streamRetry.
	streamRetry = 3 * time.Second
)

var errNoStream = errors.New("no stream opens")

// A choice is the transport of a target's dials. Its maintain and its keepBestTransport share it.
type choice struct {
	mu        sync.Mutex
	transport string
	// found, unless it is zero, is the route on which the last change rests. The next dial takes it.
	found udp.Route
	// interrupt ends the present dial, or the wait for the next.
	interrupt context.CancelFunc
	// socket is the target's, and port is what that rests on. They are nil between dials.
	socket *carrier
	port   *udp.Movable
	// current is the connection, which was made at since. If it is nil, one has been dialled for since then,
	// unless that is zero too.
	current *server
	since   time.Time
}

// nextTurn returns a context for one dial and what follows it, which ends when the transport changes.
func (c *choice) nextTurn(ctx context.Context) context.Context {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.interrupt != nil {
		c.interrupt()
	}
	ctx, c.interrupt = context.WithCancel(ctx)
	return ctx
}

// hold notes the target's connection, or that it has none.
func (c *choice) hold(s *server) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s != c.current {
		c.current, c.since = s, time.Time{}
	}
	if s == nil {
		return
	}
	if c.since.IsZero() {
		c.since = time.Now()
	}
	if c.found == (udp.Route{}) {
		c.transport = s.route.Transport() // also after a change whose dial has failed
	}
}

func (c *choice) setSocket(socket *carrier, port *udp.Movable) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.socket, c.port = socket, port
}

// movePort gives the next echoes a new port, if the target's connection is on a stream. A NAT or a
// router may send one flow nowhere for as long as it is used, and the echoes alone would keep it in use.
func (c *choice) movePort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.port != nil && c.current != nil && c.transport == udp.TransportTCP {
		c.port.Move()
	}
}

// change has the next dial take a route, and begin at once. A zero route only drops the last.
func (c *choice) change(to udp.Route) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.found.Stream != nil {
		c.found.Stream.Close()
	}
	c.found, c.transport = to, to.Transport()
	if c.interrupt != nil {
		c.interrupt()
	}
}

// nextRoute returns the route of a dial, and how many addresses the coordinator's name has.
func (t *target) nextRoute(ctx context.Context) (to udp.Route, addresses int, err error) {
	c := &t.choice
	c.mu.Lock()
	if c.since.IsZero() {
		c.since = time.Now() // a dial that was waiting for room in the share was no reason for doubt
	}
	to, transport := c.found, c.transport
	err = ctx.Err()
	if err == nil {
		c.found = udp.Route{}
	}
	c.mu.Unlock()
	switch {
	case err != nil || to != udp.Route{}:
		return to, 1, err
	case transport == udp.TransportTCP:
		to, err = t.openStream(ctx)
		return to, 1, err
	}
	addrs, err := t.addresses.resolve(ctx, t.addr)
	if err != nil {
		return to, 0, err
	}
	return udp.Route{Remote: addrs[t.failures%len(addrs)], Split: transport == udp.TransportSplit}, len(addrs), nil
}

func (t *target) openStream(ctx context.Context) (udp.Route, error) {
	addrs, noAddress := t.addresses.resolve(ctx, t.addr) // a proxy needs none
	to, err := dialStream(ctx, t.config.streams, t.addresses, t.pay, t.addr, addrs)
	if err != nil {
		err = errors.Join(errNoStream, noAddress, err)
	}
	return to, err
}

// sendEcho uses the socket of the target's dials, since a NAT or a relay may treat another differently.
func (t *target) sendEcho(packet []byte, to udp.Route) bool {
	t.choice.mu.Lock()
	socket := t.choice.socket
	t.choice.mu.Unlock()
	if socket == nil || t.testing() || !t.dialled(len(packet)+to.HeaderBytes(), false) {
		return false
	}
	socket.Send(packet, to)
	return true
}

func (t *target) echoed(id uint64, wire int) {
	t.drew(wire)
	t.prober.echoed(id, wire)
}

// keepBestTransport changes the target's transport whenever a look finds a better one, until ctx ends.
func (t *target) keepBestTransport(ctx context.Context, log *slog.Logger) {
	defer t.choice.change(udp.Route{})
	// The last look ended at looked. confirmed means that it found the transport in use to work.
	// amidLosses means that packets were being lost when it began, so that more losses are no news.
	looked, confirmed, amidLosses, complaint := time.Now(), false, false, ""
	for {
		select {
		case <-time.After(lookEvery):
		case <-ctx.Done():
			return
		}
		t.choice.mu.Lock()
		current, since, transport := t.choice.current, t.choice.since, t.choice.transport
		t.choice.mu.Unlock()
		if since.IsZero() || !t.needsLook(current, since, looked, confirmed, amidLosses) {
			continue
		}
		amidLosses = current != nil && current.losing()
		best, err := t.look(ctx, current, transport)
		looked, confirmed = time.Now(), err == nil && best.Transport() == transport
		switch {
		case errors.Is(err, ErrNoUDP):
			t.choice.movePort()
		case err == nil && (!confirmed || best.Stream != nil):
			log.Info("changing the transport", "from", transport, "to", best.Transport())
			t.choice.change(best)
		case errors.Is(err, errNoStream) && err.Error() != complaint && ctx.Err() == nil:
			complaint = err.Error()
			log.Warn("neither UDP nor TCP gets through", "error", err)
		}
	}
}

// needsLook reports whether there is reason to doubt the transport. The arguments are as in choice and keepBestTransport.
func (t *target) needsLook(current *server, since, looked time.Time, confirmed, amidLosses bool) bool {
	age, rested := time.Since(since), time.Since(looked)
	switch {
	case age < doubtAfter:
		return false
	case current == nil && age < quietAfter && t.busy():
		return false // the dial may be waiting behind others
	case current == nil && confirmed && looked.After(since):
		return rested >= confirmationStands // it is being refused
	case current == nil:
		return rested >= min(age/4, maxBackoff)
	}
	switch {
	case current.unheardFor() >= quietAfter:
		return true
	case current.route.Transport() != udp.TransportUDP:
		return min(age, rested) >= min(max(age-rested, leastReturnWait), mostReturnWait)
	}
	// A handshake's packets are not quite the longest, so a new connection has one look. That waits
	// while the link is busy: the share may have no room for it, and long packets that are lost show anyway.
	unproven := looked.Before(since) || !confirmed && rested >= confirmationStands
	return unproven && !t.busy() || current.losing() && (!amidLosses || rested >= confirmationStands || looked.Before(since))
}

func (d *dialer) busy() bool {
	d.siteMu.Lock()
	defer d.siteMu.Unlock()
	return d.site.RecentTraffic(time.Since(d.origin)).Busy()
}

// testing reports whether an echo would fall among a test's packets, and make the link seem slower.
func (d *dialer) testing() bool {
	d.siteMu.Lock()
	defer d.siteMu.Unlock()
	return d.site.IsSendingTest()
}

func (s *server) unheardFor() time.Duration {
	now := s.enter()
	defer s.mu.Unlock()
	return now - s.end.LastHeard()
}

func (s *server) losing() bool {
	now := s.enter()
	defer s.mu.Unlock()
	return s.end.Losing(now)
}

// look returns the best route to the coordinator. If that is a stream, it is a new one.
func (t *target) look(ctx context.Context, current *server, transport string) (udp.Route, error) {
	if current != nil && current.route.Split && !current.quiet() && !current.losing() {
		return t.prober.echo(ctx, maxPacket, udp.Route{Remote: current.route.Remote}) // the halves need no proof
	}
	var addrs []netip.AddrPort
	if current != nil && current.route.Stream == nil {
		addrs = append(addrs, current.route.Remote)
	} else {
		addrs, _ = t.addresses.resolve(ctx, t.addr) // with none, only a proxy can help
	}
	best, err := t.prober.findRoute(ctx, addrs)
	// A stream that has gone quiet is replaced: a NAT may have dropped it, and after a cut TCP is slow to try again.
	// If there is none, the dials open their own.
	wanted := func() bool {
		return transport != udp.TransportTCP || current != nil && current.quiet() && current.ctx.Err() == nil
	}
	if !errors.Is(err, ErrNoUDP) || !wanted() {
		return best, err
	}
	if err := t.awaitRoom(ctx); err != nil {
		return best, err
	}
	tcp, err := t.openStream(ctx)
	if err != nil {
		return best, err
	}
	err = ErrNoUDP
	if transport != udp.TransportTCP {
		// The line or the coordinator may only just have come back, or the name may lead elsewhere by now.
		addrs, _ = t.addresses.resolve(ctx, t.addr)
		best, err = t.prober.findRoute(ctx, addrs)
	}
	if !errors.Is(err, ErrNoUDP) || !wanted() {
		tcp.Stream.Close()
		return best, err
	}
	return tcp, nil
}
