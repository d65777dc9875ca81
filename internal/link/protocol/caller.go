package protocol

import (
	"cmp"
	"fmt"
	"slices"
	"time"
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
	testAt time.Duration // the link's turn for its first test
	// reported is the branch's last report. upAccount follows the branch's own account, from the bytes that arrive.
	reported  report
	upAccount account
	// The way up last fell at upFellAt, and a beat last told the branch of congestion at excusedAt.
	upFellAt, excusedAt time.Duration
	troubled            bool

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

	// Responded is the last response to a challenge, and movedAt when the branch's address last changed.
	Responded Challenge
	movedAt   time.Duration
}

// NewCaller returns the end of a link that has so many Kb/s in the roster.
func NewCaller(now time.Duration, config Config, fleet *Fleet, kbps int) *Caller {
	fleet.links.Add(1)
	roster := min(max(float64(kbps)*BytesPerKbit, minRate), maxRate)
	c := &Caller{fleet: fleet, testAt: fleet.testTurn(now), upFellAt: longAgo, lastSign: now, owesBeat: true}
	c.down = newWay(roster, Never)
	c.init(now, config, c, &c.down, fleet.share)
	c.reported, c.upAccount = report{rate: c.down.rate, coordinators: 1}, c.account
	return c
}

func (c *Caller) stop() {
	c.fleet.links.Add(-1)
	c.setTroubled(false)
	for len(c.calls) > 0 {
		c.calls[0].finish(c.closedError())
	}
}

func (c *Caller) closedError() error { return fmt.Errorf("%w: %v", ErrClosed, c.err) }

// OpenCalls returns how many calls are open.
func (c *Caller) OpenCalls() int { return len(c.calls) }

// find returns an open call, or nil.
func (c *Caller) find(id uint64) *Call {
	if i, open := slices.BinarySearchFunc(c.calls, id, func(call *Call, id uint64) int { return cmp.Compare(call.id, id) }); open {
		return c.calls[i]
	}
	return nil
}

// Stats returns what is known of the link now.
func (c *Caller) Stats(now time.Duration) Stats {
	// A large message's bytes are this part of those on the wire.
	useful := float64(maxShard) / (maxShard + usualOverhead) * codedShards / float64(codedShards+parityFor(codedShards, c.path.loss()))
	upRoom, _ := c.upAccount.room(now, tiers[ordinaryTier])
	// More room is released while a burst lasts.
	burst := useful / (1 - tiers[ordinaryTier].keep*c.part())
	up, down := c.peerRate, c.down.rate
	if c.reported.usual == 0 {
		// What is planned now may be kept for long, and the roster is still the best guess.
		up, down = c.down.roster, c.down.roster
	}
	return Stats{
		RTT: c.path.rtt(), Up: paceGain * useful * up, Down: paceGain * useful * down / float64(c.senders),
		UpCredit: burst * upRoom * c.budget(c.peerRate), DownCredit: burst * c.credit(now, ordinaryTier),
		Share: usualPart * c.part(), Silent: c.Silent(), Slowed: c.slowed(now),
	}
}

func (c *Caller) slowed(now time.Duration) bool {
	// On the way down a policer may drop several coordinators' packets only because they meet.
	down := c.coordinators == 1 && (c.down.slowed() || c.path.lossy(now))
	return (down || c.reported.slowed || c.path.delayed) && !c.fleet.congested()
}

// Measured returns the link's rate from the branch in Kb/s on the wire, and the part of
// the packets to it that were lost. Unlike Stats, it assumes nothing: both are 0 until seen.
func (c *Caller) Measured() (kbps, loss float64) {
	if c.reported.usual > 0 {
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

// Moved tells the caller that packets now go to another address. Those in flight are lost.
func (c *Caller) Moved(now time.Duration) {
	c.owesBeat, c.movedAt = true, now
	for i := range c.path.flight {
		c.lose(&c.path.flight[i])
	}
}

func (c *Caller) receive(now time.Duration, f frame, wire int) error {
	switch f := f.(type) {
	case piece:
		c.lastSign = now
		if f.flags.class() != Exempt {
			c.upAccount.at(now).spent += float64(wire) / c.budget(c.peerRate)
		}
		if call := c.find(f.call); call != nil {
			return call.receive(f)
		}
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
		fastest := max(c.down.roster, slowestRate)
		if c.down.usual == 0 && f.usual > 0 {
			// The roster may be right about the way down even so, but only a test by each coordinator could show it.
			c.down.usual = min(max(f.usual, min(c.down.roster, slowestRate)), fastest)
			c.down.rate, c.down.before = c.down.usual, 0
		}
		c.down.charge(now, max(f.handshakes-c.reported.handshakes, 0))
		f.handshakes = max(f.handshakes, c.reported.handshakes)
		c.reported, c.peerRate, c.coordinators = f, min(f.rate, fastest), f.coordinators
		c.senders = f.coordinators
	case response:
		c.Responded = Challenge(f)
	}
	return nil
}

func (c *Caller) tick(now time.Duration) time.Duration {
	c.setTroubled(c.probes > 0 || c.path.delay > longDelay/2 || now-max(c.down.fellAt, c.upFellAt, c.manyLostAt) < troubleLasts)
	c.congested = c.fleet.congested()
	if c.congested {
		c.down.excuse(now)
		c.owesBeat = c.owesBeat || c.upFellAt >= c.excusedAt && now-c.upFellAt < troubleLasts
	}
	if len(c.grants) > 0 || c.owesBeat || c.finishedCalls >= forgetCalls || c.finishedBytes >= forgetBytes {
		return now
	}
	// Other packets serve as heartbeats, but cannot put the beat off for long, since it carries the ledger.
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
		c.fleet.troubled.Add(int64(bit(troubled) - bit(c.troubled)))
		c.troubled = troubled
	}
}

func (c *Caller) mayHurry() bool { return c.fleet.Troubled() <= hurriedLinks }

func (c *Caller) signal(now time.Duration) (frame, func()) {
	if len(c.grants) > 0 {
		call := c.grants[0]
		c.grants = c.grants[1:]
		return grant{call.id, call.taken}, call.oweGrant
	}
	// Only a beat that had news is worth sending again. Probes follow the loss of any.
	owed := c.owesBeat
	return c.beat(now), func() { c.owesBeat = c.owesBeat || owed }
}

// beat returns a beat, which must be sent.
func (c *Caller) beat(now time.Duration) beat {
	c.path.countLosses(c.congested)
	if c.congested {
		c.excusedAt = now + 1
	}
	c.lastBeat, c.owesBeat, c.finishedCalls, c.finishedBytes = now, false, 0, 0
	open := make([]uint64, len(c.calls))
	for i, call := range c.calls {
		open[i] = call.id
	}
	return beat{ledger{c.nextCall, open}, c.down.roster, c.share, c.path.rtt(), max(c.testAt-now, 0), c.congested}
}
