package link

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

// A beat goes early once this many calls, or bytes of reply, have finished
// since the last, so that the branch can forget them.
const (
	forgetCalls = 64
	forgetBytes = 1 << 20
)

const (
	beatGrid = 100 * time.Millisecond
	// Stats.Miss is for a request and a reply of these sizes.
	usualRequest, usualReply = 100, 500
	// A beat takes at most beatBytes, and callBytes for each open call.
	beatBytes, callBytes = 68, 5
	// A beat tells of at most maxLinks.
	maxLinks = 1 << 14
	// challengeEvery limits how often a connection challenges a new address.
	challengeEvery = 100 * time.Millisecond
)

// A connection asks after quiet calls, repeats itself and answers a branch's signals only so often.
// The branch decides how often these are called for, and they draw on limits that all links share.
const retriesPerSecond, retriesAtOnce = 50, 100

// A Conn is a coordinator's connection to one branch. It is safe for concurrent use.
type Conn struct {
	endpoint
	listener *Listener
	cert     *x509.Certificate
	expiry   *time.Timer

	calls    []*Call // the open ones, in order of id
	nextCall uint64
	unread   int // bytes that the open calls' replies hold
	retries  *rate.Limiter
	pooled   tally // this link's part of the fleet's loss

	lastGap int64   // for the port
	miss    float64 // as of the last beat

	// The branch may have moved to candidate, which was first challenged at movedAt.
	candidate              route
	challenge              challenge
	movedAt, lastChallenge time.Time

	reported    report
	hasReported bool
	slowedAt    time.Time // when a train last showed the way up to be slower than reported
	upMeter     meter     // mirrors the branch's own

	lastBeat time.Time
	// What the branch has not been told of.
	finishedCalls, finishedBytes int
	owesBeat                     bool
}

func newConn(l *Listener, q *quicConn, cert *x509.Certificate, nominal float64) (*Conn, error) {
	c := &Conn{listener: l, cert: cert, retries: rate.NewLimiter(retriesPerSecond, retriesAtOnce)}
	c.port, c.metrics, c.traffic = l.port, l.metrics, handshakeTraffic(q)
	c.mu.Lock()
	if err := c.open(l.mux, q, c, slotOf(q).taken, nominal, l.config.Share); err != nil {
		c.mu.Unlock()
		return nil, err
	}
	now := c.pacer.all.origin
	defer c.leave(now)
	l.loss.join()
	l.resize(1)
	c.expiry = time.AfterFunc(time.Until(cert.NotAfter), func() { c.Close("the branch's certificate has expired: renew it") })
	c.upMeter.origin = now
	// Until the branch has said how much of the share is free, there is room only for small calls.
	c.reported = report{kbps: round(c.path.nominal / bytesPerKbit), coordinators: maxCoordinators}
	c.pacer.divide(now, l.config.Share, maxCoordinators)
	c.signal(c.beat(now), 2)
	return c, nil
}

func (c *Conn) end() {
	c.expiry.Stop()
	c.listener.loss.leave(c.pooled)
	c.listener.resize(-1)
	for len(c.calls) > 0 {
		c.finish(c.calls[0], c.closedError())
	}
}

// hearOf takes a sign of life of some calls.
func (c *Conn) hearOf(now time.Time, ids []uint64, working bool) {
	for _, id := range ids {
		if call := c.find(id); call != nil {
			if call.heard = now; working {
				call.worked = now
			}
			call.expect(now.Add(5 * c.workingEvery(len(c.calls)) / 2))
			call.repeatGrant(now)
		}
	}
}

// find returns an open call, or nil.
func (c *Conn) find(id uint64) *Call {
	if i, open := slices.BinarySearchFunc(c.calls, id, func(call *Call, id uint64) int { return cmp.Compare(call.id, id) }); open {
		return c.calls[i]
	}
	return nil
}

func (c *Conn) closedError() error { return fmt.Errorf("%w: %v", ErrClosed, c.Err()) }

// Name returns the name in the branch's certificate.
func (c *Conn) Name() string { return c.cert.Subject.CommonName }

// Certificate returns the certificate that the branch connected with.
func (c *Conn) Certificate() *x509.Certificate { return c.cert }

// RemoteAddr returns where the branch's packets come from.
func (c *Conn) RemoteAddr() net.Addr {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.route
}

// Done is closed when the connection has ended.
func (c *Conn) Done() <-chan struct{} { return c.ctx.Done() }

// Err says why the connection ended, or returns nil.
func (c *Conn) Err() error { return context.Cause(c.ctx) }

// Close ends the connection, and tells the branch why. It does not block.
func (c *Conn) Close(reason string) { c.close(codeClosed, reason) }

// Retire ends a connection whose process has made a newer one.
func (c *Conn) Retire() { c.close(codeReplaced, "a newer connection has taken its place") }

// Pulse returns the LastHeard and Silent of Stats, without the cost of the rest.
func (c *Conn) Pulse() (lastHeard time.Time, silent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pulse.lastHeard, c.pulse.silent()
}

// Stats returns what is known of the link now.
func (c *Conn) Stats() Stats {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	o := c.path.odds()
	up, down := goodput(c.peerRate(), o), goodput(c.path.rate, o)
	return Stats{
		RTT: c.path.rtt, Up: up, Down: down,
		UpCredit: up * c.upMeter.credit(now, c.pacer.share), DownCredit: down * c.pacer.all.credit(now, c.pacer.share),
		Share: sustained * c.pacer.share, Loss: o.loss, Miss: c.miss,
		LastHeard: c.pulse.lastHeard, Silent: c.pulse.silent(),
		Sent: c.traffic.sent, Received: c.traffic.received,
	}
}

// Measured returns the link's rate from the branch in Kb/s on the wire, and the part of
// the packets to it that were lost. Unlike Stats, it assumes nothing: both are 0 until seen.
func (c *Conn) Measured() (kbps, loss float64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A branch reports no rate that agrees with the nominal one, but both ends time the link at once.
	if c.path.timed || c.reported.kbps != round(c.path.nominal/bytesPerKbit) {
		kbps = float64(c.reported.kbps)
	}
	return kbps, c.path.own.lost / max(c.path.own.packets, 1)
}

func (c *Conn) mayAnswer(now time.Time) bool { return c.retries.AllowN(now, 1) }

func (c *Conn) peerRate() float64 { return float64(c.reported.kbps) * bytesPerKbit }

// timedPeer believes a slow way up at once. The branch's report of it takes another round trip.
func (c *Conn) timedPeer(now time.Time, rate float64) {
	if rate < agreeBelow*c.peerRate() && !c.port.overflowedLately(now) {
		c.reported.kbps, c.slowedAt = round(max(rate, minRate)/bytesPerKbit), now
	}
}

func (c *Conn) receive(now time.Time, frame any) error {
	switch f := frame.(type) {
	case piece:
		if c.meterUp(now, f.flags, f.data); f.size > longMessage {
			c.pulse.flowing(now)
		}
		if call := c.find(f.call); call != nil {
			return call.receive(now, f)
		}
	case chunk:
		c.meterUp(now, f.flags, f.data)
		if call := c.find(f.call); call != nil {
			return call.receiveChunk(now, f)
		}
	case response:
		if !c.movedAt.IsZero() && challenge(f) == c.challenge {
			c.route, c.movedAt, c.owesBeat = c.candidate, time.Time{}, true
			c.pulse.probes = 0 // a response is an answer
			for _, call := range c.calls {
				call.expect(now) // whatever went to the old address is lost
			}
			c.wakeBy(now)
		}
	case need:
		if call := c.find(f.call); call != nil {
			call.heard = now
			if c.retries.TokensAt(now) >= 1 && c.repair(now, call.request, f.spans) {
				c.retries.AllowN(now, 1)
			}
		}
	case working:
		c.hearOf(now, f, true)
	case queued:
		c.hearOf(now, f, false)
	case report:
		c.pacer.divide(now, c.listener.config.Share, f.coordinators)
		c.path.rivals = c.pacer.rivals
		if f.coordinators > c.reported.coordinators {
			c.upMeter.forgive(now, c.pacer.share, tierOrdinary)
		}
		if f.kbps < c.reported.kbps && c.port.overflowedLately(now) {
			f.kbps, c.owesBeat = c.reported.kbps, c.owesBeat || c.mayAnswer(now) // which has the branch take the fall back
		}
		if c.path.newestAcked.at.Before(c.slowedAt) {
			f.kbps = min(f.kbps, c.reported.kbps) // the report left before the branch had the train's timing
		}
		f.debt = max(f.debt, c.reported.debt)
		c.pacer.owe(now, 1000*min(f.debt-c.reported.debt, int(shareWindow.Seconds()*c.path.nominal/1000)), c.path.nominal)
		if c.reported = f; !c.hasReported {
			c.hasReported, c.path.trainAt = true, now
		}
		c.wakeBy(now) // there may be more credit
	}
	return nil
}

func (c *Conn) meterUp(now time.Time, f flags, data []byte) {
	if f.class() != Exempt {
		c.upMeter.add(now, len(data)+shardOverhead, c.peerRate())
	}
}

// moved challenges a new address, and nothing else goes there until the branch has
// responded (RFC 9000, section 9). Anyone who sees a packet can send a copy from a
// victim's address, and a branch can forge its own.
func (c *Conn) moved(now time.Time, from route) {
	if now.Sub(c.lastChallenge) < challengeEvery {
		return
	}
	if c.movedAt.IsZero() || from != c.candidate {
		if now.Sub(c.movedAt) < c.path.rtt+overdueAfter {
			return // the candidate's response may be on its way
		}
		c.candidate, c.movedAt = from, now
		rand.Read(c.challenge[:])
	}
	c.lastChallenge = now
	c.transmitUntracked(now, from, c.challenge.encode())
}

func (c *Conn) tick(now time.Time) (next time.Time) {
	if c.path.fellLately(now) && c.port.overflowedLately(now) {
		c.path.excuse(now)
	}
	for _, call := range c.calls {
		next = sooner(next, call.tick(now))
	}
	switch {
	case c.owesBeat:
		c.signal(c.beat(now), 2)
	case c.finishedCalls >= forgetCalls || c.finishedBytes >= forgetBytes || due(c.beatAt(), now):
		c.signal(c.beat(now), 1)
	}
	return sooner(next, c.beatAt())
}

// beatAt returns when a beat is due. Other packets serve as heartbeats, but
// cannot put off the beat for long, since it carries the ledger. All links'
// beats fall on the same instants, since waking up costs more than a packet.
func (c *Conn) beatAt() time.Time {
	at := sooner(later(c.pulse.lastSent, c.lastBeat).Add(beatEvery), c.lastBeat.Add(2*beatEvery))
	return at.Add(-(at.Sub(c.port.origin) % beatGrid))
}

func (c *Conn) probe(now time.Time) bool {
	if c.pulse.probes <= slowProbes {
		c.signal(c.beat(now), 1)
	} else {
		c.signal([]byte{kindPadding}, 1)
	}
	return c.pulse.probes > slowProbes && !c.pulse.silent() && c.listener.probes.AllowN(now, 1)
}

// piggyback sends a beat with a request, which spares a busy link the packets of one.
func (c *Conn) piggyback(now time.Time, room int) []byte {
	if now.Sub(c.lastBeat) < beatEvery || room < beatBytes+callBytes*len(c.calls) {
		return nil
	}
	return c.beat(now)
}

// beat returns a beat, which the caller must send.
func (c *Conn) beat(now time.Time) []byte {
	c.path.blame(c.port.judged(now), c.port.overflowedAt)
	c.pooled, c.path.unpooled = c.listener.loss.pool(c.pooled, c.path.unpooled), tally{}
	c.path.fleet, c.path.links = c.listener.loss.odds(), min(int(c.listener.links.Load()), maxLinks)
	_, down := c.code(now, header{}, usualRequest)
	_, up := c.code(now, header{}, usualReply)
	c.miss = min(down+up, 1)
	c.lastBeat, c.finishedCalls, c.finishedBytes, c.owesBeat = now, 0, 0, false
	var open []uint64
	for _, call := range c.calls {
		open = append(open, call.id)
	}
	b := beat{
		ledger:  ledger{c.nextCall, open},
		nominal: c.path.nominal, share: c.listener.config.Share, rtt: c.path.rtt,
		fleet: c.path.fleet, links: c.path.links, believed: c.reported, overflowed: c.port.overflowedLately(now),
	}
	if !c.hasReported {
		b.resetToken = c.mux.resetToken(c.codec.id)
	}
	return b.encode()
}
