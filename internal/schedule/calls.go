package schedule

import (
	"container/heap"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/plan"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/wire"
)

// A Class says how a call competes for its link.
type Class uint8

const (
	// Urgent is for small familiar questions, which overtake all others.
	Urgent Class = iota
	// Ordinary is for the other questions.
	Ordinary
	// Background is for upkeep and for long lists.
	Background
	// Exempt ignores Treetop's share of the link. It is for the yardstick plan.
	Exempt
	classes
)

const (
	// A call that nobody waits for stays open for lingerTime if its reply is
	// at most lingerBytes. The reply is the base of the branch's next report, and
	// shows that the branch is back.
	lingerTime  = 20 * time.Second
	lingerBytes = 16 << 10
	// mostSlack is that of a call that nobody waits for.
	mostSlack = time.Minute
)

// A Call carries the reads of some jobs to one branch, in one message.
type Call struct {
	// Place is the branch's in the Fleet as last observed.
	Place int
	// Reads is the request. The reply has one part for each read, and if Paged there is only one.
	Reads *wire.Reads
	Class Class
	Paged bool
	// Due is when the reply is expected. It may come Slack later without holding up a round.
	Due   time.Time
	Slack time.Duration
	// MostBytes bounds the parts of an honest reply, or of each page.
	MostBytes int

	secret item.Secret
	branch *branch
	parts  []part
	take   bool
	// It leaves at depart, which was first planned for booked.
	depart, booked time.Time
	booking        booking
	// expected is Due, or later if the reply has turned out larger. sign is its last sign of life.
	expected, sign time.Time
	// down and up are what it owes to its link, and bytes the size of reply that is expected.
	down, up    debt
	bytes       float64
	received    int
	sent, ended bool
	// A list comes in order of id, so its last id tells what part has been listed. If paused, its next page is not wanted yet.
	listed float64
	paused bool
	// limit is set once it is abandoned: the time after which no question would have waited for it.
	limit time.Time
}

// A part is one member's read in one round.
type part struct {
	round  *round
	member int
	read   *plan.Read
}

// A Part is what came of one read: a page of its reply, or an absence.
type Part struct {
	Reply   *report.Reply
	Absence *Absence
	Bytes   int
	// invalid is why the reply cannot be an answer to the read.
	invalid error
}

// Read checks the i-th part of a reply, which is so many bytes long. It may be
// slow, and may be called on any goroutine.
func (c *Call) Read(i int, page report.Page, bytes int) Part {
	reply, err := c.parts[i].read.Read(c.secret, page)
	if err != nil {
		return Part{Bytes: bytes, invalid: err}
	}
	return Part{Reply: reply, Bytes: bytes}
}

// Failed returns the parts of a call that has failed as a whole.
func (c *Call) Failed(absence *Absence) []Part {
	return slices.Repeat([]Part{{Absence: absence}}, len(c.parts))
}

// A Rejection says that a branch has sent what no honest one would.
type Rejection struct {
	Place int
	Why   error
}

type calls struct {
	// queue has the calls that have not left, and lingering the abandoned ones, oldest first.
	queue     departures
	lingering []*Call
	// The calendars' slots are counted from origin.
	origin            time.Time
	outbound, inbound calendar
	// backlog has the last departure that is booked for each class.
	backlog [classes]time.Time
}

// book puts a read on a call. A short first read joins one that has not left yet, if there is one.
// It also returns the seconds that the read takes of its link's busier way.
func (s *Scheduler) book(now time.Time, p part) (c *Call, linkSeconds float64) {
	j := p.round.job
	b, class := j.members[p.member], j.class
	if p.round.paged && class != Exempt {
		class = Background
	}
	l, take := s.link(j, b), !j.pinned[p.member]
	shares := take && !p.round.paged && (j.hasty || class <= Ordinary && p.read.Down+p.read.Up <= packetBytes)
	c = b.boarding[class]
	if c == nil || !shares || len(c.parts) == wire.MaxReads {
		c = &Call{Class: class, Paged: p.round.paged, secret: s.config.Secret, branch: b, take: take, booking: s.newBooking(l, p.read)}
		c.depart = s.bookPort(now, c)
		c.booked = c.depart
		// Beside other large messages it has half of the link at least, since the shortest goes first.
		c.Due = c.depart.Add(seconds(l.RTT))
		if class != Urgent {
			c.Due = c.Due.Add(seconds(b.down.owed + b.up.owed))
		}
		s.backlog[class] = later(s.backlog[class], c.depart)
		if heap.Push(&s.queue, c); shares {
			b.boarding[class] = c
		}
	}
	c.parts, c.bytes, c.MostBytes = append(c.parts, p), c.bytes+p.read.Up, c.MostBytes+p.read.MostBytes()
	c.Due = c.Due.Add(seconds(l.Seconds(p.read.Down, p.read.Up) - l.RTT))
	c.expected = c.Due
	down, up := linkTime(l, p.read)
	if len(c.parts) > 1 {
		down, up = 1.5*p.read.Down/max(l.Down, 1), 1.5*p.read.Up/max(l.Up, 1)
	}
	if downCredit, upCredit := credits(l); class <= Ordinary {
		b.down.spend(now, l.Share, downCredit, down, &c.down)
		b.up.spend(now, l.Share, upCredit, up, &c.up)
	}
	p.round.describe().BytesSent += int64(p.read.Down)
	return c, max(down, up)
}

// sendCalls sends the calls whose time has come, and ends those that have lingered long enough.
func (s *Scheduler) sendCalls(now time.Time) {
	oldest, lingering := s.openPins()
	for len(s.queue) > 0 && !s.queue[0].depart.After(now) {
		c := heap.Pop(&s.queue).(*Call)
		if c.branch.boarding[c.Class] == c {
			c.branch.boarding[c.Class] = nil
		}
		if c.ended {
			continue
		}
		if c.branch.Absence == offRoster {
			s.Replied(now, c, c.Failed(offRoster))
			continue
		}
		c.Place, c.sent, c.Reads = c.branch.place, true, &wire.Reads{Take: c.take, OldestPin: oldest, LingeringPins: lingering}
		c.Slack = mostSlack
		for _, p := range c.parts {
			j := p.round.job
			if c.Class != Background {
				c.Slack = min(c.Slack, max(0, p.round.due.Sub(c.Due)))
			}
			// The branch keeps its pin while the others are waited for.
			lease := max(0, j.end.Sub(now)) + 4*leastRound
			c.Reads.Reads = append(c.Reads.Reads, &wire.Read{Pin: j.pin, LeaseSeconds: uint32(lease.Seconds()), Selection: wire.NewSelection(j.selection), Ask: p.read.Ask})
		}
		s.out.Send = append(s.out.Send, c)
	}
	if len(s.queue) > 0 {
		s.wakeBy(s.queue[0].depart)
	}
	for len(s.lingering) > 0 && (s.lingering[0].ended || now.Sub(s.lingering[0].limit) > lingerTime) {
		s.cancel(now, s.lingering[0])
		s.lingering = s.lingering[1:]
	}
}

// Replied takes a call's reply, or a page of it, with one part for each read.
// The caller fetches the next page only when the call is among Resume.
func (s *Scheduler) Replied(now time.Time, c *Call, parts []Part) {
	if c.ended {
		return
	}
	for i, p := range c.parts {
		if reply := parts[i].Reply; reply != nil && p.read.Ask.Rising != 0 {
			s.counters[p.round.job.selection.Counter].observe(c.branch.number, reply.Total)
		}
		s.accept(now, c, p, parts[i])
	}
	switch more := parts[0].Reply != nil && parts[0].Reply.More; {
	case !more:
		if parts[0].Reply != nil && (c.limit.IsZero() || now.Before(c.limit)) {
			c.branch.late = false
		}
		s.end(now, c)
	case !c.wanted():
		s.cancel(now, c)
	}
}

// Progressed takes the newest sign that a call is alive: the branch said that it is
// working, or some of a reply of the announced size has been received. Worked is the
// newest that it waits for the branch or the share, and not for the link. They matter only once the call is due.
func (s *Scheduler) Progressed(heard, worked time.Time, c *Call, received, announced int) {
	// An urgent call waits for a branch that is working, but not for a link that has slowed. Signs come in good time only from the first.
	if announced = min(announced, c.MostBytes); c.Class != Urgent {
		c.sign = later(c.sign, heard)
	} else if received == 0 && (!c.sign.IsZero() || worked.Before(c.Due.Add(leastGrace))) {
		c.sign = later(c.sign, worked)
	}
	for _, p := range c.parts {
		r := p.round
		if r.calls[p.member] != c {
			continue
		}
		if r.sign = later(r.sign, heard); received > c.received && r.isCrowded() {
			r.crowded = later(r.crowded, heard)
		}
		// The plan only estimated the size.
		if float64(announced) > c.bytes && !r.doubted[p.member] {
			l := s.link(r.job, c.branch)
			c.expected = later(c.expected, heard.Add(seconds(l.Seconds(0, float64(announced-received))-l.RTT)))
		}
	}
	c.received, c.bytes = received, max(c.bytes, float64(announced))
}

// wanted reports whether some round is waiting for the call.
func (c *Call) wanted() bool {
	return slices.ContainsFunc(c.parts, func(p part) bool { return p.round.calls[p.member] == c })
}

// abandon notes that a round has stopped waiting for a call.
func (s *Scheduler) abandon(now time.Time, c *Call, limit time.Time, blame bool) {
	if !c.limit.IsZero() || c.wanted() {
		return
	}
	c.limit = limit
	if blame = blame && c.sent && c.Class != Background; blame {
		c.branch.givenUp = now
	}
	if c.Paged || !c.sent || c.bytes > lingerBytes {
		c.branch.late = c.branch.late || blame && !now.Before(limit)
		s.cancel(now, c)
		return
	}
	if s.lingering = append(s.lingering, c); blame {
		c.branch.abandoned = append(c.branch.abandoned, c)
	}
}

func (s *Scheduler) cancel(now time.Time, c *Call) {
	if !c.ended && c.sent {
		s.out.Cancel = append(s.out.Cancel, c)
	}
	s.end(now, c)
}

func (s *Scheduler) end(now time.Time, c *Call) {
	if c.ended {
		return
	}
	b := c.branch
	c.ended = true
	b.down.repay(c.down)
	b.up.repay(c.up)
	if b.boarding[c.Class] == c {
		b.boarding[c.Class] = nil
	}
	if slices.Contains(b.abandoned, c) {
		b.abandoned, b.late = without(b.abandoned, c), b.late || now.After(c.limit)
	}
}

// departures is a heap of calls, the first to leave on top.
type departures []*Call

func (d departures) Len() int           { return len(d) }
func (d departures) Less(i, j int) bool { return d[i].depart.Before(d[j].depart) }
func (d departures) Swap(i, j int)      { d[i], d[j] = d[j], d[i] }
func (d *departures) Push(c any)        { *d = append(*d, c.(*Call)) }

func (d *departures) Pop() any {
	last := len(*d) - 1
	c := (*d)[last]
	(*d)[last], *d = nil, (*d)[:last]
	return c
}
