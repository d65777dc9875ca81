package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/sys/prefetch"
)

const (
	// beatEvery is the longest that a coordinator goes without sending. The acknowledgement
	// is the answer, so one beat tests both ways. A branch that is called every 5 s needs one in between.
	beatEvery = 2600 * time.Millisecond
	// All links' beats fall on instants that are beatGrid apart, since waking up costs more than a packet.
	beatGrid = 100 * time.Millisecond
	// A beat goes early once this many calls, or bytes of reply, have finished, so that the branch can forget them.
	forgetCalls, forgetBytes = MaxCalls / 4, 1 << 20
	// maxUnread bounds the memory that one connection's replies hold before their callers have read them.
	maxUnread = 3 * MaxMessage
)

// A Caller is a coordinator's end of its connection to one branch.
type Caller struct {
	End
	fleet  *Fleet
	down   way
	testAt time.Duration // the link's turn for a long test
	// reported is the branch's last report. upAccount follows the branch's own account, from the bytes that arrive.
	reported  report
	upAccount account
	// before is what the link had lately carried for this coordinator when the connection began, or nil if nothing.
	before *traffic
	// The way up last fell at upFellAt, and a beat last told the branch of congestion at excusedAt.
	upFellAt, excusedAt time.Duration
	troubled            bool
	useful              float64 // see usefulPart

	calls    []*Call // the open ones, in order of id
	nextCall uint64
	unread   int // bytes that the open calls' replies hold
	// lastSign is when a piece of any reply, or a status, last came.
	lastSign time.Duration

	lastBeat time.Duration
	owesBeat bool
	// So many calls and bytes have finished since the last beat.
	finishedCalls, finishedBytes int
	// grants has the paged calls whose branch must be told of pages that were taken.
	grants []*Call

	// A few calls, messages and ends have their lists in here, which spares the processor a wait for each.
	fewCalls    [4]*Call
	fewMessages [4]*outgoing
	oneEnd      [1]*End

	// movedAt is when the branch's address last changed.
	movedAt time.Duration
	// Knocked is set when the branch knocks. The owner clears it.
	Knocked bool
}

// NewCaller returns the end of a branch's link that has so many Kb/s in the roster.
func NewCaller(now time.Duration, config Config, fleet *Fleet, branch string, kbps int) *Caller {
	c := &Caller{fleet: fleet, down: newWay(now, rosterRate(kbps)), upFellAt: longAgo, lastSign: now, owesBeat: true}
	c.down.tested = true // the branch tests for it
	c.testAt = fleet.testTurn(now, longTestSize(c.down.roster))
	c.down.ends = c.oneEnd[:0]
	c.init(now, config, c, &c.down, fleet.share)
	c.calls, c.queue = c.fewCalls[:0], c.fewMessages[:0]
	c.past, c.useful = fleet.past(branch), usefulPart(c.loss)
	c.past.count(&c.past.open, 1, &fleet.links)
	// A process that crashes may have had a round trip's worth on its way, which nobody has counted.
	unseen := max(c.past.usualUnder(c.down.roster), c.down.rate) * (config.RTT + ackDelay).Seconds()
	again := c.past.start(now, int(unseen*c.past.lastPart()))
	before := c.past.lately(now)
	c.past.add(now, config.HandshakeSent, config.HandshakeReceived)
	if total(before.received) > 0 {
		c.before = &before
	}
	if again || total(before.received) > largestBucket/8 {
		c.testAt = max(c.testAt, now+ShareWindow) // the window may have no room for a test
	}
	c.reported, c.upAccount = report{rate: c.down.rate}, c.account
	// This stands until the first report says how much the link has carried. Other coordinators may have used their parts as fully as this one.
	carried := float64(total(before.sent)) / c.past.lastPart()
	c.account.at(now).spent = max(usualBurst, carried/c.allowance(max(c.down.rate, c.past.usualUnder(c.down.roster))))
	if again {
		c.account.at(now).spent = max(c.account.at(now).spent, 1) // the earlier process may not have lived to give a part
	}
	return c
}

func rosterRate(kbps int) float64 { return min(max(float64(kbps)*BytesPerKbit, minRate), maxRate) }

// SetRoster takes the link's Kb/s in the roster, which may have changed.
func (c *Caller) SetRoster(now time.Duration, kbps int) {
	if roster := rosterRate(kbps); roster != c.down.roster {
		c.down.setRoster(now, roster)
		c.follow(c.reported.usual)
		c.peerRate, c.testAt, c.owesBeat = min(c.peerRate, c.down.roster), c.fleet.testTurn(now, longTestSize(roster)), true
	}
}

// follow gives the way down the usual rate of the way up, once that has been tested.
// The way down may really be faster, but only a test by each coordinator could show it.
func (c *Caller) follow(up float64) {
	w := &c.down
	if usual := min(max(up, min(w.roster, slowestRate)), w.roster); up > 0 && usual != w.usual {
		w.rate, w.usual, w.before = usual, usual, 0
	}
}

func (c *Caller) stop() {
	c.past.count(&c.past.open, -1, &c.fleet.links)
	c.setTroubled(false)
	for len(c.calls) > 0 {
		c.calls[0].finish(c.closedError())
	}
}

func (c *Caller) closedError() error { return fmt.Errorf("%w: %v", ErrClosed, c.err) }

// A Footprint lists the objects that each step of a Caller touches. That of a Server is empty.
type Footprint struct {
	caller *Caller
	past   *linkPast
}

// Footprint returns the end's, which never changes.
func (e *End) Footprint() Footprint {
	caller, _ := e.role.(*Caller)
	return Footprint{caller, e.past}
}

// Prefetch needs no lock.
func (f Footprint) Prefetch() {
	prefetch.Of(f.caller)
	prefetch.Of(f.past)
}

// prefetchOpen asks for what a packet may acknowledge or answer.
func (e *End) prefetchOpen() {
	if c, ok := e.role.(*Caller); ok {
		prefetch.Slice(c.path.flight[:min(len(c.path.flight)+1, cap(c.path.flight), ackEvery)])
		prefetch.Slice(c.cargo)
		for _, call := range c.calls[:min(len(c.calls), len(c.fewCalls))] {
			prefetch.Of(call)
		}
	}
}

// OpenCalls returns how many calls are open.
func (c *Caller) OpenCalls() int { return len(c.calls) }

// find returns an open call, or nil.
func (c *Caller) find(id uint64) *Call {
	if i, open := slices.BinarySearchFunc(c.calls, id, func(call *Call, id uint64) int { return cmp.Compare(call.id, id) }); open {
		return c.calls[i]
	}
	return nil
}

// usefulPart returns how much of the bytes on the wire are a large message's own.
func usefulPart(loss float64) float64 {
	return float64(maxShard) / (maxShard + usualOverhead) * codedShards / float64(codedShards+parityFor(codedShards, loss))
}

// Stats returns what is known of the link now.
func (c *Caller) Stats(now time.Duration) Stats {
	upRoom, _ := c.upAccount.room(now, quotas[ordinaryQuota])
	// A question has the part that is due as soon as it is asked. More room is released while its burst lasts.
	share := c.share * c.due
	burst := c.useful * c.due / c.part / (1 - quotas[ordinaryQuota].keep*share)
	up, down := c.peerRate, c.down.rate
	if !c.tested() {
		// A catalogue that is planned now is kept for long. The roster is a better guess for that than the slowest rate.
		up, down = c.down.roster, c.down.roster
	}
	// With several coordinators, losses on the way down are no evidence: their packets may only have met at a policer.
	slowed := c.part == 1 && c.slowed(now) || c.peerSlowed || c.path.delayed
	fell := now-max(c.down.fellAt, c.upFellAt) < troubleLasts && (c.down.rate < c.down.usual || c.reported.rate < c.reported.usual)
	return Stats{
		RTT: c.path.rtt(), Up: paceGain * c.useful * up, Down: paceGain * c.useful * down,
		UpCredit: burst * upRoom * c.allowance(c.peerRate), DownCredit: burst * c.credit(now, ordinaryQuota),
		Share: usualPart * share, Silent: c.Silent(), Slowed: slowed && !c.fleet.congested(), Untested: !c.tested(),
		Harmed: fell || now-c.manyLostAt < troubleLasts,
	}
}

// Measured returns the link's rate from the branch in Kb/s on the wire, and the part of
// the packets to it that were lost. Unlike Stats, it assumes nothing: both are 0 until seen.
func (c *Caller) Measured() (kbps, loss float64) {
	if c.tested() {
		kbps = c.reported.rate / BytesPerKbit
	}
	return kbps, c.path.lost / max(c.path.packets, 1)
}

// Challenge returns a packet for an address that the branch may have moved to.
func (c *Caller) Challenge(now time.Duration, challenge Challenge) Packet {
	return c.build(now, nil, Untracked, challenge)
}

// Unanswered reports whether nothing sent to the branch's address has been acknowledged for longer than a few losses explain.
func (c *Caller) Unanswered(now time.Duration) bool {
	return c.probes > slowProbes && now-max(c.waitingSince, c.movedAt) > 2*c.path.rtt()+time.Second
}

// Troubled reports whether the link is overdue, delayed or losing packets.
func (c *Caller) Troubled() bool { return c.troubled }

// Detoured reports whether the branch has had our packets from an address that it did not dial.
func (c *Caller) Detoured() bool { return c.reported.detoured }

// Moved tells the caller that packets now go to another address. Those in flight are lost.
func (c *Caller) Moved(now time.Duration) {
	c.owesBeat, c.movedAt = true, now
	for i := range c.path.flight {
		c.lose(&c.path.flight[i])
	}
}

func (c *Caller) gather(now time.Duration, p piece, wire int) error {
	c.lastSign, c.lastGathered = now, now
	if p.flags.priority() != Exempt {
		c.upAccount.at(now).spent += float64(wire) / c.allowance(c.peerRate)
	}
	if call := c.find(p.call); call != nil {
		return call.receive(now, p)
	}
	return nil
}

func (c *Caller) receive(now time.Duration, f frame, _ int) error {
	switch f := f.(type) {
	case status:
		c.lastSign = now
		for _, call := range c.calls {
			_, working := slices.BinarySearch(f, call.id)
			call.noteWork(now, working)
		}
	case report:
		if f.rate < keptUp*c.reported.rate {
			c.upFellAt = now
		}
		c.follow(f.usual)
		c.peerRate, c.due = min(f.rate, c.down.roster), f.due
		if f.part != c.reported.part {
			c.takePart(now, f)
		}
		// A link whose rate has fallen must be tested afresh after a restart.
		c.past.setUsual(f.usual*float64(bit(f.rate >= f.usual)), c.down.roster)
		c.down.charge(now, int(c.part*float64(max(f.handshakes-c.reported.handshakes, 0))))
		f.handshakes = max(f.handshakes, c.reported.handshakes)
		if c.reported.cramped {
			for _, call := range c.calls {
				call.restartLag(now) // nobody may have asked for its lag meanwhile
			}
		}
		c.reported = f
	case knock:
		c.Knocked = true
	}
	return nil
}

func (c *Caller) tick(now time.Duration) time.Duration {
	if !c.tested() {
		c.manyLostAt = longAgo // a long test is meant to lose packets
	}
	if c.reported.part == 0 {
		c.awaitPart(now)
	}
	c.setPace(now)
	c.setTroubled(c.probes > 0 || c.path.delay > longDelay/2 || now-max(c.down.fellAt, c.upFellAt, c.manyLostAt) < troubleLasts)
	c.congested, c.links = c.fleet.congested(), int(c.fleet.links.Load())
	if c.congested {
		c.down.excuse(now)
		c.owesBeat = c.owesBeat || c.upFellAt >= c.excusedAt && now-c.upFellAt < troubleLasts
	}
	if len(c.grants) > 0 || c.owesBeat || c.finishedCalls >= forgetCalls || c.finishedBytes >= forgetBytes {
		return now
	}
	// Other packets serve as heartbeats, but cannot put the beat off for long, since it lists the open calls.
	at := min(c.lastSent, c.lastBeat+beatEvery) + beatEvery
	at -= at % beatGrid
	// A beat also acknowledges, so it tells a branch that has gone quiet that its reply was lost.
	if c.waitingSince == Never && slices.ContainsFunc(c.calls, (*Call).waitsForBranch) {
		at = min(at, max(c.lastHeard, c.lastSent)+c.statusEvery()+2*jitter)
	}
	return at
}

func (c *Caller) setTroubled(troubled bool) {
	if troubled != c.troubled {
		c.past.count(&c.past.troubled, bit(troubled)-bit(c.troubled), &c.fleet.troubled)
		c.troubled = troubled
	}
}

func (c *Caller) mayHurry() bool { return c.drainsSoon() && c.fleet.Troubled() <= hurriedLinks }

// tested reports whether the branch has given the result of its first test.
func (c *Caller) tested() bool { return c.reported.usual > 0 }

// drainsSoon reports whether a test has shown the link to be so fast that a router's queue drains
// before all probes have gone. A slower link's test has too few packets to give its rate reliably.
func (c *Caller) drainsSoon() bool { return c.reported.usual >= slowestRate/2 }

// slowness returns how much longer than on the slowest healthy link a branch's sign may wait behind its own packets,
// some of which go to other coordinators. While its first test may be under way, the way up may have any rate.
func (c *Caller) slowness(now time.Duration) time.Duration {
	rate := min(c.peerRate, slowestRate)
	if !c.tested() && now >= c.testAt {
		rate = minRate
	}
	return airtime(briefRun, rate) - airtime(briefRun, slowestRate)
}

// Silent reports whether all probes have gone unanswered, where a long queue cannot explain that. Other links have only IdleTimeout.
func (c *Caller) Silent() bool {
	return c.drainsSoon() && c.probes >= allProbes && (!c.onStream() || c.lastProbe-c.waitingSince > c.streamPatience()+c.path.rtt())
}

func (c *Caller) signal(now time.Duration) (frame, func()) {
	if len(c.grants) > 0 {
		call := c.grants[0]
		c.grants = c.grants[1:]
		return grant{call.id, call.taken}, call.oweGrant
	}
	// A lost beat is sent again only if it had news. Otherwise the probes that follow do its job.
	owed := c.owesBeat
	return c.beat(now), func() { c.owesBeat = c.owesBeat || owed }
}

// beat returns a beat, which must be sent.
func (c *Caller) beat(now time.Duration) beat {
	c.weighLosses()
	c.useful = usefulPart(c.loss)
	if c.congested {
		c.excusedAt = now + 1
	}
	c.lastBeat, c.owesBeat, c.finishedCalls, c.finishedBytes = now, false, 0, 0
	c.leeway = c.fleet.leeway(now, c.path.rtt())
	open := make([]uint64, len(c.calls))
	for i, call := range c.calls {
		open[i] = call.id
	}
	b := beat{
		openCalls: openCalls{c.nextCall, open}, roster: c.down.roster, share: c.share, rtt: c.path.rtt(),
		testAfter: max(c.testAt-now, 0), congested: c.congested, links: c.links, leeway: c.leeway,
	}
	if c.reported.part == 0 {
		b.before, b.usual = c.before, c.past.usualUnder(c.down.roster)
	}
	return b
}
