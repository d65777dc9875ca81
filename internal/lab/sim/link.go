package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// This file stands in for package link. Both ends of a connection run the real protocol, and every
// packet crosses the models of the line and the port. Only the handshake is modelled, and nothing is sealed.

const (
	// A handshake is charged about this many bytes each way, as in link.TestACoordinatorsRestartTakesLittleOfALongLink.
	handshakeBytes = 8200
	// A line is first in, first out. So a packet takes its place at most lineAhead early, or it would hold up other coordinators' while it waits for a core.
	lineAhead = 100 * time.Millisecond
	// timerGrain is what the link's alarms are rounded up to.
	timerGrain = time.Millisecond
)

var errGone = errors.New("the other end has gone")

// A peer is one branch as one coordinator knows it.
type peer struct {
	branch      *branch
	coordinator *coordinator
	// conn is nil if the coordinator has none. It may be to a process that has gone. last is the newest that was made.
	conn, last *conn
	// open means that packets pass both ways between two running processes. dials counts the reasons to dial, or to give a dial up.
	open  bool
	dials int
	// lostAt is when packets last stopped passing.
	lostAt time.Duration
}

// usable reports whether the coordinator can send the branch a read.
func (p *peer) usable() bool { return p.conn != nil && p.conn.greeted && !p.conn.caller.Silent() }

// A conn is one connection between two processes.
type conn struct {
	*peer
	process *process
	epoch   uint64
	session *session
	caller  *protocol.Caller
	server  *protocol.Server
	// greeted means that a packet has come from the branch. That stands for its hello, before which a coordinator uses no connection.
	greeted bool
	// The two ends are next advanced at these times, or have ended.
	callerAlarm, serverAlarm alarm
	// calls has the open ones by id, and unsent those whose requests have yet to leave.
	calls  map[uint64]*call
	unsent []*call
	// lastDue is when the last packet to the branch arrives.
	lastDue   time.Duration
	knownSeq  uint64
	shorthand *wire.Caller
}

// An alarm runs an end of a connection when that has asked for it.
type alarm struct {
	at    time.Duration
	ended bool
	ring  func()
}

// set leaves an earlier alarm as it is, since the clock cannot take an event back.
func (a *alarm) set(f *Fleet, at time.Duration) {
	at = (at + timerGrain - 1) / timerGrain * timerGrain
	if a.at <= f.now || at < a.at {
		a.at = at
		f.at(at, a.ring)
	}
}

// review starts whatever follows from a change at either end, or on the link.
func (p *peer) review() {
	s := p.branch.state
	open := !s.CutUp && !s.CutDown && !s.Killed && !s.Paused && p.coordinator.process != nil
	if open == p.open {
		return
	}
	p.open = open
	if !open {
		p.lostAt, p.dials = p.branch.fleet.now, p.dials+1
	}
	p.dial()
}

// dial connects, if there is need, after a handshake and a pause. That is about a quarter of the outage, or until a ping is answered.
func (p *peer) dial() {
	if c := p.conn; !p.open || c != nil && c.epoch == p.branch.epoch && !c.serverAlarm.ended {
		return
	}
	p.dials++
	f, dials := p.branch.fleet, p.dials
	pause := f.between(0, min(max((f.now-p.lostAt)/4, 200*time.Millisecond), 3*time.Second))
	f.after(pause+2*p.branch.state.Shape.RTT, func() {
		if p.dials != dials {
			return
		}
		f.at(p.coordinator.process.cores.spend(Connection), func() {
			if p.dials == dials {
				p.connect()
			}
		})
	})
}

func (p *peer) connect() {
	b, f, old := p.branch, p.branch.fleet, p.last
	c := &conn{peer: p, process: p.coordinator.process, epoch: b.epoch, session: &session{branch: b, source: b.source(p.coordinator.process), pins: map[uint64]pin{}}, calls: map[uint64]*call{}}
	c.shorthand = wire.NewCaller(wire.SlotsFor(b.NominalKbps))
	config := protocol.Config{RTT: b.state.Shape.RTT, HeaderBytes: netmodel.HeaderBytes, Send: c.sendDown, Backlog: c.process.cores.backlog}
	c.caller = protocol.NewCaller(f.now, config, c.process.links, b.Name, b.NominalKbps)
	config.Send, config.Backlog = c.sendUp, nil
	c.server = protocol.NewServer(f.now, config, b.site, c.serve)
	b.site.Dialled(f.now, handshakeBytes)
	advanceCaller, advanceServer := c.advanceCaller, c.advanceServer
	c.callerAlarm.ring = func() {
		if c.callerAlarm.at <= f.now {
			c.process.do(advanceCaller)
		}
	}
	c.serverAlarm.ring = func() {
		if c.serverAlarm.at <= f.now {
			c.atBranch(advanceServer)
		}
	}
	p.conn, p.last = c, c
	if old != nil {
		old.server.Stop(errGone)
		old.caller.Stop(errGone)
	}
	c.advanceCaller()
	c.advanceServer()
}

// atBranch runs something in the branch's process: now, or when it is no longer paused, or never if it is dead.
func (c *conn) atBranch(run func()) {
	switch b := c.branch; {
	case c.epoch != b.epoch:
	case b.state.Paused:
		b.held = append(b.held, func() { c.atBranch(run) })
	default:
		run()
	}
}

func (c *conn) advanceCaller() {
	f := c.branch.fleet
	next := c.caller.Advance(f.now)
	if c.caller.Err() == nil {
		c.callerAlarm.set(f, next)
		c.unsent = slices.DeleteFunc(c.unsent, (*call).prepareIfSent)
	} else if c.conn == c {
		c.conn = nil
		c.dial()
	}
}

func (c *conn) advanceServer() {
	f := c.branch.fleet
	next := c.server.Advance(f.now)
	if c.server.Err() == nil {
		c.serverAlarm.set(f, next)
	} else if !c.serverAlarm.ended {
		c.serverAlarm.ended = true
		c.dial()
	}
}

// A queued is a packet that will arrive sooner if its line is mended.
type queued struct {
	line   *netmodel.Line
	due    time.Duration
	arrive func()
}

// carry has a packet arrive when it is due.
func (b *branch) carry(line *netmodel.Line, due time.Duration, arrive func()) {
	if due <= b.fleet.now+netmodel.LongQueue {
		b.fleet.at(due, arrive)
		return
	}
	q := &queued{line: line, due: due}
	q.arrive = func() {
		if i := slices.Index(b.queued, q); i >= 0 {
			b.queued = slices.Delete(b.queued, i, i+1)
			arrive()
		}
	}
	b.queued = append(b.queued, q)
	b.fleet.at(due, q.arrive)
}

// hasten has the branch's lines drain at the rate of its new state.
func (b *branch) hasten() {
	f := b.fleet
	for _, line := range []*netmodel.Line{&b.link.Up, &b.link.Down} {
		hastened := line.Hasten(b.state.Shape, f.now, f.now+netmodel.LongQueue)
		for _, q := range b.queued {
			if due := hastened(q.due); q.line == line && due < q.due {
				q.due = due
				f.at(due, q.arrive)
			}
		}
	}
}

// sendDown passes a packet through a core, the port and the line.
func (c *conn) sendDown(p protocol.Packet) {
	b, payload := c.branch, len(p.Body)+protocol.SealBytes
	at, ok := c.process.port.Out.Enter(c.process.cores.spend(Packet, Host), payload)
	if !ok {
		return
	}
	p.Body = slices.Clone(p.Body)
	if at <= b.fleet.now+lineAhead {
		c.enterDown(p, at)
		return
	}
	c.lastDue = max(c.lastDue, at)
	b.fleet.at(at-lineAhead, func() { c.enterDown(p, at) })
}

func (c *conn) enterDown(p protocol.Packet, at time.Duration) {
	b := c.branch
	carried := b.link.Down.Flow.Bytes
	at, ok := b.link.Down.Enter(b.state.Shape, at, len(p.Body)+protocol.SealBytes)
	b.down.packet(p, b.link.Down.Flow.Bytes-carried)
	if !ok {
		return
	}
	c.lastDue = at
	b.carry(&b.link.Down, at, func() {
		if b.link.Down.Leave() {
			c.atBranch(func() {
				c.server.Receive(b.fleet.now, p)
				c.advanceServer()
			})
		}
	})
}

// sendUp passes a packet through the line, the port and a core.
func (c *conn) sendUp(p protocol.Packet) {
	b, f, payload := c.branch, c.branch.fleet, len(p.Body)+protocol.SealBytes
	carried := b.link.Up.Flow.Bytes
	at, ok := b.link.Up.Enter(b.state.Shape, f.now, payload)
	b.up.packet(p, b.link.Up.Flow.Bytes-carried)
	if !ok {
		return
	}
	p.Body = slices.Clone(p.Body)
	b.carry(&b.link.Up, at, func() {
		if !b.link.Up.Leave() {
			return
		}
		if due, ok := c.process.port.In.Enter(f.now, payload); ok {
			f.at(max(due, c.process.cores.spend(Packet, Host)), func() {
				c.process.do(func() {
					c.greeted, p.Waited = true, f.now-due
					c.caller.Receive(f.now, p)
					c.advanceCaller()
				})
			})
		}
	})
}
