package sim

import (
	"math"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/schedule"
)

// This file is the model of package link: what becomes of a message on its way,
// and of a connection under faults. Every packet crosses the real models of the
// line and the port. What the real layer finds out by exchanging signals, the model
// knows, and acts on after the time that finding out takes. docs/link.md has the rules.

const (
	blockShards = 64
	// pageShard is what a packet carries of a page, and pageWindow how far a branch may send ahead of the reader.
	pageShard, pageWindow = 1220, 128 << 10
	smallMessage          = 4 << 10
	// copySpacing keeps a small message and its first copy out of one burst of loss, where it needs several.
	copySpacing = 20 * time.Millisecond
	burstTime   = 15 * time.Millisecond
	// A loss is made good a round trip and this much after the message's last packet.
	repairMargin = 160 * time.Millisecond
	workingAfter = 120 * time.Millisecond

	// Each kind of traffic may spend these parts of a window's budget.
	tierUrgent, tierOrdinary, tierLong, tierBackground = 0.96, 0.82, 0.70, 0.56

	shareWindow, shareSlot = 20 * time.Second, 500 * time.Millisecond
	shareSlots             = int64(shareWindow/shareSlot) + 1

	// Each beatEvery, an idle connection carries a packet of beatBytes each way.
	beatEvery, beatBytes = 2600 * time.Millisecond, 45
	// A peer is silent once probes have gone unanswered for probingTime, and its connection ends after idleTimeout.
	probingTime, idleTimeout = 1600 * time.Millisecond, 20 * time.Second
)

// A peer is one branch as one coordinator knows it.
type peer struct {
	branch      *branch
	coordinator *coordinator
	// conn is nil if there is none. It may be to a process that has gone.
	conn *conn
	// open means that packets pass both ways between two running processes. Changes counts how often that has changed.
	open    bool
	changes int
	// lostAt is when the branch was last heard before it fell silent, and endedAt when its last connection ended, or 0.
	lostAt, endedAt time.Duration
}

// A conn is one connection between two processes.
type conn struct {
	*peer
	process *process
	epoch   uint64
	session *session
	// known is the link as the two ends have learned it, and learning as they will have.
	known, learning netmodel.Shape
	down, up        way
	calls           []*call
	knownSeq        uint64
	// broken counts the times that packets have stopped or started passing. It is odd while they do not.
	broken        int
	silent, ended bool
	// lastRequest is when a packet of a request last left.
	lastRequest time.Duration
	// lastFlow is when a long message was last seen to be getting through.
	lastFlow time.Duration
}

// review starts whatever follows from a change at either end, or on the link.
func (p *peer) review() {
	b, f, c := p.branch, p.branch.fleet, p.conn
	s := b.state
	open := !s.CutUp && !s.CutDown && !s.Killed && !s.Paused && p.coordinator.process != nil
	if c != nil {
		c.review(open && c.epoch == b.epoch)
	}
	if open != p.open {
		if p.open, p.changes = open, p.changes+1; !open {
			p.lostAt = f.now
		} else if c == nil || c.epoch != b.epoch {
			p.dial()
		}
	}
}

// dial connects after a pause of about a quarter of the outage, a handshake and a hello.
func (p *peer) dial() {
	f, changes := p.branch.fleet, p.changes
	pause := f.between(0, min(max((f.now-p.lostAt)/4, 200*time.Millisecond), 10*time.Second))
	f.after(pause+3*p.branch.state.Shape.RTT, func() {
		if p.changes != changes {
			return
		}
		f.at(p.coordinator.process.cores.spend(Connection), func() {
			if p.changes == changes {
				p.connect()
			}
		})
	})
}

func (p *peer) connect() {
	b, old := p.branch, p.conn
	c := &conn{peer: p, process: p.coordinator.process, epoch: b.epoch, session: &session{branch: b, pins: map[uint64]pin{}}}
	c.down, c.up = way{conn: c, line: &b.link.Down}, way{conn: c, line: &b.link.Up, isUp: true}
	c.down.wake, c.up.wake = c.down.pump, c.up.pump
	c.learn()
	if p.conn = c; old != nil {
		old.end()
	}
}

func (c *conn) end() {
	if c.ended = true; c.conn == c {
		c.conn, c.endedAt = nil, c.branch.fleet.now
	}
	c.down.queue, c.up.queue = nil, nil
	for _, call := range slices.Clone(c.calls) {
		call.lose()
	}
}

func (c *conn) review(passing bool) {
	f, shape := c.branch.fleet, c.branch.state.Shape
	if shape != c.learning {
		c.startLearning(shape)
	}
	if passing == c.passing() {
		return
	}
	c.broken++
	broken := c.broken
	unlessChanged := func(d time.Duration, run func()) {
		f.after(d, func() {
			if c.broken == broken && !c.ended {
				run()
			}
		})
	}
	if passing {
		unlessChanged(shape.RTT+f.between(0, 500*time.Millisecond), func() { c.silent = false })
		c.up.pump()
		return
	}
	unlessChanged(f.between(0, beatEvery)+c.known.RTT+probingTime, func() { c.silent = true })
	unlessChanged(idleTimeout, c.end)
}

func (c *conn) passing() bool { return c.broken%2 == 0 }

// odds returns the chance that a packet is lost, and that chance if the one before it was.
func (c *conn) odds() (loss, again float64) {
	loss = min(max(c.known.Loss, 0.001), 0.4)
	return loss, min(max(loss, 1-1/max(c.known.Burst, 1)), 0.9)
}

// share is the part of the link that this connection may take. A coordinator that has
// gone keeps its part until the branch has given it up and its bytes have left the window.
func (c *conn) share() float64 {
	connected := 0
	for _, p := range c.branch.peers {
		if p.conn != nil || p.endedAt > 0 && c.branch.fleet.now < max(p.endedAt, p.lostAt+idleTimeout)+shareWindow {
			connected++
		}
	}
	return link.DefaultShare / float64(max(connected, 1))
}

func (c *conn) stats() plan.Link {
	loss, again := c.odds()
	up, down, share := link.Goodput(c.up.rate, loss, again), link.Goodput(c.down.rate, loss, again), c.share()
	credit := func(w *way) float64 { return max(tierOrdinary-w.spent(), 0) * share * shareWindow.Seconds() }
	return plan.Link{
		RTT: c.known.RTT.Seconds() + 2*(link.PieceBytes+netmodel.HeaderBytes)/c.up.rate, Up: up, Down: down, UpCredit: up * credit(&c.up), DownCredit: down * credit(&c.down),
		Share: share * tierLong * float64(shareSlots-1) / float64(shareSlots),
	}
}

// beat sends what keeps a connection alive. Other packets put it off, or carry it.
func (c *conn) beat() {
	if c.branch.fleet.now-c.lastRequest < beatEvery {
		return
	}
	c.down.transmit(beatBytes, false, nil)
	if c.passing() {
		c.up.transmit(beatBytes, false, nil)
	}
}

// A message is a request, a reply or a page of one.
type message struct {
	way         *way
	call        *call
	size, shard int
	// page means that it has no parity, and waits behind other messages of its class.
	page   bool
	parity int
	// unsent has the block of each packet that is still to be sent, and missing how many more each block needs.
	unsent, missing []int
	// blocksLeft counts the blocks that are not whole, sent the packets that have gone, and passed those that will arrive.
	blocksLeft, sent, passed int
	lastSent                 time.Duration
	repairing                bool
	// coming, if not nil, is told in advance when the message should be whole. whole is called when it is.
	coming func(at time.Duration)
	whole  func()
}

// A way is the sending end of one direction of a connection.
type way struct {
	conn *conn
	line *netmodel.Line
	isUp bool
	// rate is in bytes a second, as learned.
	rate  float64
	queue []*message
	// freeAt is when the pacer may send again, and lastDue when its last packet arrives.
	freeAt, lastDue time.Duration
	wake            func()
	wakeAt          time.Duration
	// used has the link's time in each slot of the share's window, up to newest. They add up to total.
	used   [shareSlots]time.Duration
	total  time.Duration
	newest int64
}

// spent returns the part of the window's budget that is gone.
func (w *way) spent() float64 {
	slot := int64(w.conn.branch.fleet.now / shareSlot)
	for w.newest = max(w.newest, slot-shareSlots); w.newest < slot; {
		w.newest++
		w.total, w.used[w.newest%shareSlots] = w.total-w.used[w.newest%shareSlots], 0
	}
	return w.total.Seconds() / (w.conn.share() * shareWindow.Seconds())
}

// send queues a message, with the parity that package link would choose.
func (w *way) send(m *message) {
	if m.way, m.shard = w, pageShard; !m.page {
		m.shard, m.parity, _ = w.code(m.call.Class, m.size, 0)
	}
	m.shard = max(1, min(m.shard, m.size))
	for left := max(1, (m.size+m.shard-1)/m.shard); left > 0; left -= blockShards {
		m.missing, m.blocksLeft = append(m.missing, min(left, blockShards)), m.blocksLeft+1
	}
	m.enqueue(m.parity)
}

// code returns a message's shard and parity, and the chance that it needs repair even so.
func (w *way) code(class schedule.Class, size int, slack time.Duration) (shard, parity int, miss float64) {
	rtt, spare := w.conn.known.RTT, max(1-w.spent()/tierOrdinary, 0.1)
	if class == schedule.Urgent && size <= smallMessage && w.spent() < (tierUrgent+tierOrdinary)/2 {
		spare = max(spare, 0.6)
	}
	late := max(1-slack.Seconds()/(rtt+repairMargin).Seconds(), 0.001)
	if size > pageShard {
		late /= 2
	}
	loss, again := w.conn.odds()
	return link.ChooseCode(size, loss, again, w.rate, link.Stake(len(w.conn.branch.fleet.branches))*(rtt.Seconds()+0.025)*late*math.Pow(spare, 4))
}

// enqueue has the missing packets of each block sent, and so many more.
func (m *message) enqueue(more int) {
	for block, missing := range m.missing {
		for i := 0; missing > 0 && i < missing+more; i++ {
			m.unsent = append(m.unsent, block)
		}
	}
	m.way.queue = append(m.way.queue, m)
	m.way.pump()
}

// claim returns the message's rank, of which the lowest goes first, and the part of the budget up to which it may spend.
func (m *message) claim() (rank int, tier float64) {
	class, small := m.call.Class, m.size <= smallMessage
	switch rank, tier = (len(m.unsent)-m.parity)*m.shard, tierOrdinary; {
	case m.page:
		rank, small = 2*link.MaxMessage, false
	case rank <= 0:
		rank = pageShard + 1
	}
	switch {
	case class == schedule.Exempt:
		tier = math.Inf(1)
	case class == schedule.Urgent && small:
		return rank - smallMessage, tierUrgent
	case class == schedule.Background && (m.page || m.size > pageShard):
		tier = tierBackground
	case m.page || float64(m.size) > m.way.rate*m.way.conn.share()*shareWindow.Seconds():
		tier = tierLong
	}
	switch {
	case class == schedule.Background && small:
		rank += smallMessage
	case class == schedule.Background:
		rank += 4 * link.MaxMessage
	}
	return rank, tier
}

// pump sends the packets that may go now, and has itself called when more may.
func (w *way) pump() {
	c, f := w.conn, w.conn.branch.fleet
	for !c.ended && !(w.isUp && (c.branch.state.Paused || c.epoch != c.branch.epoch)) {
		// A request's copies are of no use once its reply has begun.
		w.queue = slices.DeleteFunc(w.queue, func(m *message) bool { return len(m.unsent) == 0 || m.call.cancelled(w) })
		if len(w.queue) == 0 {
			return
		}
		// Packets that are not acknowledged in time stop the sender, so a link that has become slow is not flooded.
		retry := max(w.freeAt-burstTime, w.lastDue-c.branch.state.Shape.RTT/2-c.known.RTT)
		var winner *message
		if retry <= f.now {
			winner, retry = w.choose()
		}
		if winner == nil {
			if w.wakeAt <= f.now || retry < w.wakeAt {
				w.wakeAt = retry
				f.at(retry, w.wake)
			}
			return
		}
		winner.sendPacket()
	}
}

// choose returns the message whose turn it is, or else when to choose again.
func (w *way) choose() (winner *message, retry time.Duration) {
	now, spent, best := w.conn.branch.fleet.now, w.spent(), math.MaxInt
	retry = (now/shareSlot + 1) * shareSlot
	for _, m := range w.queue {
		switch rank, tier := m.claim(); {
		case spent >= tier:
		case m.size <= smallMessage && m.parity > 1 && m.sent > 0 && len(m.unsent) == m.parity && now < m.lastSent+copySpacing:
			retry = min(retry, m.lastSent+copySpacing)
		case rank < best:
			winner, best = m, rank
		}
	}
	return winner, retry
}

func (m *message) sendPacket() {
	w, block := m.way, m.unsent[0]
	m.unsent, m.sent, m.lastSent = m.unsent[1:], m.sent+1, w.conn.branch.fleet.now
	if !w.isUp {
		w.conn.lastRequest = m.lastSent
	}
	exempt, ack := m.call.Class == schedule.Exempt, link.DrawsAck(m.size, m.sent)
	passed := w.transmit(m.shard+link.PieceBytes, exempt, func(ok bool) {
		if !ok {
			m.repairLater()
			return
		}
		if back := &w.conn.up; ack {
			if w.isUp {
				back = &w.conn.down
			}
			back.transmit(link.AckBytes, exempt, nil)
		}
		m.receive(block)
	})
	if !passed {
		m.repairLater()
	} else if m.passed++; m.coming != nil && m.passed*m.shard >= m.size {
		m.coming(w.lastDue)
		m.coming = nil
	}
}

// transmit puts a packet on its way, and reports whether it has got onto the
// line. If so, arrive is told later whether it has also got to the other end.
func (w *way) transmit(payload int, exempt bool, arrive func(ok bool)) bool {
	c, b, f := w.conn, w.conn.branch, w.conn.branch.fleet
	if w.isUp && (b.state.Paused || c.epoch != b.epoch) {
		return false
	}
	airtime := time.Duration(float64(payload+netmodel.HeaderBytes) / w.rate * float64(time.Second))
	gain := 1.0
	if w.lastDue-f.now > b.state.Shape.RTT/2+airtime+50*time.Millisecond {
		gain = 0.85
	}
	w.freeAt = max(w.freeAt, f.now) + time.Duration(float64(airtime)/gain)
	if w.spent(); !exempt {
		w.used[w.newest%shareSlots], w.total = w.used[w.newest%shareSlots]+airtime, w.total+airtime
	}
	at, ok := f.now, true
	if !w.isUp {
		at, ok = c.process.sendPacket(payload)
	}
	if ok {
		at, ok = w.line.Enter(b.state.Shape, at, payload)
	}
	if !ok {
		return false
	}
	w.lastDue = at
	if w.isUp {
		f.at(at, func() { c.process.receivePacket(w.line, payload, arrive) })
	} else if arrive != nil {
		f.at(at, func() { arrive(w.line.Leave()) })
	}
	return true
}

func (m *message) receive(block int) {
	c := m.way.conn
	if c.ended || m.missing[block] == 0 || !m.way.isUp && c.epoch != c.branch.epoch {
		return
	}
	now := c.branch.fleet.now
	if m.size > smallMessage {
		c.lastFlow = now
	}
	if m.way.isUp {
		m.call.heard, m.call.received = now, m.call.received+m.shard
		if !m.page {
			m.call.announced = m.size
		}
	}
	if m.missing[block]--; m.missing[block] == 0 {
		if m.blocksLeft--; m.blocksLeft == 0 {
			m.whole()
		}
	}
}

// repairLater sends what is still missing once the sender can have heard of a loss.
func (m *message) repairLater() {
	if m.repairing {
		return
	}
	m.repairing = true
	c, f := m.way.conn, m.way.conn.branch.fleet
	wait := func() time.Duration { return max(c.known.RTT, c.branch.state.Shape.RTT) + repairMargin }
	var check func()
	check = func() {
		switch {
		case m.blocksLeft == 0 || c.ended || m.call.over:
		case len(m.unsent) > 0 || !c.passing():
			f.after(wait(), check)
		case f.now < m.lastSent+wait():
			f.at(m.lastSent+wait(), check)
		default:
			m.repairing = false
			m.enqueue(min(m.parity, 2))
		}
	}
	f.after(wait(), check)
}

// lastSigns returns when the coordinator last had a sign of a call, or 0, and when one that it waited for the branch or the share.
func (c *call) lastSigns() (heard, worked time.Duration) {
	conn, now := c.conn, c.conn.branch.fleet.now
	sign := c.heard
	if departed := c.request.lastSent; len(c.request.unsent) > c.request.parity && now-c.started > workingAfter {
		if sign = now; conn.down.spent() >= tierUrgent {
			c.worked = now
		}
	} else if departed-c.started > workingAfter && c.heard == 0 && !c.request.repairing {
		sign = departed
	}
	if conn.lastFlow > c.started {
		sign = max(sign, conn.lastFlow)
	}
	// The branch says that it is working until its reply has left.
	rtt := conn.branch.state.Shape.RTT
	first, every := c.arrived+workingAfter+rtt/2, conn.known.RTT/2+50*time.Millisecond
	if c.arrived > 0 && now >= first && conn.passing() && (c.queued == 0 || len(conn.up.queue) > 0) {
		said := now - (now-first)%every
		if c.heard = max(c.heard, said); c.queued == 0 || conn.up.spent() >= tierUrgent {
			c.worked = max(c.worked, said)
		}
	}
	return max(sign, c.heard), c.worked
}
