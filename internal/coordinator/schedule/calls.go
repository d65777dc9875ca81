package schedule

import (
	"slices"
	"time"

	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/prefetch"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A job's priority says how its calls compete for the links.
const (
	// Urgent is for light jobs, which overtake all others.
	Urgent = protocol.Urgent
	// Ordinary is for the other questions.
	Ordinary = protocol.Ordinary
	// Exempt is for the yardstick plan. Its calls go in the background, unless Config lets them ignore Treetop's share of the link.
	Exempt = protocol.Exempt
	// Background is for upkeep, and for transfers that take minutes.
	Background = protocol.Background

	priorities = Background + 1
)

type (
	Priority = protocol.Priority
	// Progress is the evidence on a call that is open.
	Progress = protocol.Progress
)

// One call to each branch may linger after its round has given it up: for lingerTime, if its reply is at most lingerBytes.
// That reply is the base of the branch's next report. Until it comes, the call is evidence for later rounds.
const lingerTime, lingerBytes = time.Minute, 32 << 10

// A Call carries the reads of some jobs to one branch, in one message.
type Call struct {
	// Place is the branch's in the Fleet as last observed.
	Place int
	// Reads is the request. The reply has one part for each read, and if Paged there is only one.
	Reads    *wire.Reads
	Priority Priority
	Paged    bool
	// Carrier is the caller's own, for whatever carries out the call.
	Carrier any

	secret item.Secret
	branch *branch
	parts  []part
	// firstPin is the place of the first that pins a snapshot, or -1. hour is the fleet's, in seconds.
	firstPin int
	hour     int64
	// epoch is that of the process which the branch had as the call left.
	epoch uint64
	ended bool
	// lagged means that it has been seen to lag.
	lagged bool
	// paged counts the bytes of the pages so far. If paused, the next is not wanted yet.
	// A list comes in order of id, so its last id tells what part has been listed.
	paged  int
	listed float64
	paused bool
	sent   time.Time

	// Most calls have one read, and are then one object.
	request  wire.Reads
	oneRead  [1]wire.Read
	onePlace [1]*wire.Read
}

// A part is one member's read in one round.
type part struct {
	round  *round
	member int
	read   *plan.Read
}

// isFirst reports whether the read pins its snapshot.
func (p part) isFirst() bool { return !p.round.job.pinned[p.member] }

// A Part is what came of one read: a page of its reply, or an absence.
type Part struct {
	Reply   *report.Reply
	Absence *Absence
	Bytes   int
	// Defect means that reading it has panicked. That fails its job, and is no evidence against the branch.
	Defect bool
	// invalid is why the reply cannot be an answer to the read.
	invalid error
	hearing hearing
}

// Expect asks the processor for what Read will need. It may be called on any goroutine.
func (c *Call) Expect() {
	prefetch.Of(c.branch.lastHeard.Load())
	for _, p := range c.parts {
		prefetch.Of(p.read.Ask)
		p.read.Prefetch()
	}
}

// Read checks the i-th part of a reply, which is so many bytes long. It may be
// slow, and may be called on any goroutine.
func (c *Call) Read(i int, page report.Page, bytes int) Part {
	reply, err := c.parts[i].read.Read(c.secret, page)
	if err != nil {
		return Part{Bytes: bytes, invalid: err}
	}
	got := Part{Reply: reply, Bytes: bytes}
	if i == c.firstPin {
		got.hearing = newHearing(c.branch.lastHeard.Load(), c.parts[i].read.Ask, reply, c.hour)
	}
	return got
}

// MostBytes bounds the parts of an honest reply, or of each page. It may be called on any goroutine.
func (c *Call) MostBytes() (bytes int) {
	for i, p := range c.parts {
		bytes += p.read.MostBytes()
		if c.Reads.Takes(i) {
			bytes += outline.MostRecapBytes
		}
	}
	return bytes
}

// Request returns the i-th read as the coordinator holds it. A simulation answers that, and so need not decode the message.
func (c *Call) Request(i int) *report.Request { return &c.parts[i].read.Request }

// Failed returns the parts of a call that has failed as a whole.
func (c *Call) Failed(absence *Absence) []Part {
	return slices.Repeat([]Part{{Absence: absence}}, len(c.parts))
}

// A Rejection says that a branch has sent what no honest one would.
type Rejection struct {
	Place int
	Why   error
}

// sendCall starts a call with some reads of one branch. It tells the branch which pins are still in use.
func (s *Scheduler) sendCall(now time.Time, parts []part, pins *wire.Reads) {
	r, member := parts[0].round, parts[0].member
	b := r.job.members[member]
	firstPin := slices.IndexFunc(parts, part.isFirst)
	c := &Call{
		Place: b.place, Priority: r.job.priority, Paged: parts[0].read.Ask.Paged, secret: s.config.Secret, branch: b, epoch: b.Epoch, parts: parts, sent: now,
		firstPin: firstPin, hour: s.hour(), request: wire.Reads{Take: firstPin >= 0, OldestPin: pins.OldestPin, LingeringPins: pins.LingeringPins},
	}
	c.Reads = &c.request
	if c.Priority == Exempt && !s.config.TPUTWholeLink {
		c.Priority = Background
	}
	if c.Reads.Take {
		b.askForRecap(parts[firstPin].read.Ask)
	}
	reads, places := c.oneRead[:], c.onePlace[:]
	if len(parts) > 1 {
		reads, places = make([]wire.Read, len(parts)), make([]*wire.Read, len(parts))
	}
	c.Reads.Reads = places
	for i, p := range parts {
		j := p.round.job
		// The branch keeps its pin while the others are waited for.
		lease := max(0, j.deadline.Sub(now)) + 3*j.leastRound() + leastBudget
		read := &reads[i]
		read.Pin, read.LeaseSeconds, read.Again = j.pin, uint32(lease.Seconds()), c.Reads.Take && !p.isFirst()
		read.Selection, read.Ask, c.Reads.Reads[i] = p.round.selection, p.read.Ask, read
		p.round.calls[p.member] = c
		p.round.describe().BytesSent += int64(p.read.Down)
	}
	if b.Absence == offRoster {
		s.Replied(now, c, c.Failed(offRoster))
		return
	}
	if !r.job.isUpkeep() {
		b.called = now
	}
	s.chargePort(now, c)
	s.used.Reads += len(parts)
	s.out.Send = append(s.out.Send, c)
}

// Replied takes a call's reply, or a page of it, with one part for each read.
// The caller fetches the next page only when the call is among Resume.
func (s *Scheduler) Replied(now time.Time, c *Call, parts []Part) {
	if c.ended {
		return
	}
	// The reads that pin share a snapshot, so the record needs only one of them.
	heard := false
	for i, p := range c.parts {
		if reply := parts[i].Reply; reply != nil && p.read.Ask.Rising != 0 {
			s.counters[p.round.job.selection.Counter].observe(c.branch.number, reply.Total)
		}
		got := parts[i]
		if got.Reply != nil && !heard && c.Reads.Takes(i) {
			err := s.hear(c.branch, p.read.Ask, &got)
			if err != nil {
				got = Part{Bytes: got.Bytes, invalid: err}
			}
			heard = err == nil
		} else if got.Reply != nil && c.Reads.Takes(i) {
			c.branch.hearAlso(got.Reply)
		}
		s.accept(now, c, p, got)
	}
	if now.Sub(c.sent) > mostWork/2 {
		c.branch.caughtUp = now
	}
	if parts[0].Reply == nil || !parts[0].Reply.More {
		c.end()
		if c.parts[0].read.Ask.Rising == 0 {
			c.branch.overdue, c.branch.replied = false, now
		}
	} else if !c.wanted() {
		s.cancel(c)
	}
}

// OpenCalls yields the calls that have been sent and have not ended, some more than once.
func (s *Scheduler) OpenCalls(yield func(*Call) bool) {
	var all []*Call
	for _, j := range s.jobs {
		if j.round != nil {
			all = append(all, j.round.calls...)
		} else if j.aside != nil {
			all = append(all, j.aside.round.calls...)
		}
	}
	for _, b := range s.branches {
		all = append(all, b.lingering)
	}
	for _, c := range append(all, s.out.Cancel...) {
		if c != nil && !yield(c) {
			return
		}
	}
}

// wanted reports whether some round is waiting for the call.
func (c *Call) wanted() bool {
	return slices.ContainsFunc(c.parts, func(p part) bool { return p.round.calls[p.member] == c })
}

// abandon cancels a call that no round is waiting for any more, or lets it linger.
func (s *Scheduler) abandon(c *Call) {
	if c.ended || c.wanted() {
		return
	}
	var up float64
	for _, p := range c.parts {
		up += p.read.Up
	}
	// The connection of a process that was killed lasts a while. Its silence is no evidence against the next.
	replaced := c.branch.Epoch != 0 && c.branch.Epoch != c.epoch
	if c.Paged || up > lingerBytes || replaced || c.branch.lingering != nil {
		s.cancel(c)
		return
	}
	c.branch.lingering = c
}

// endLingering cancels the calls that have lingered long enough.
func (s *Scheduler) endLingering(now time.Time) {
	for _, b := range s.branches {
		if c := b.lingering; c != nil && now.Sub(c.sent) > lingerTime {
			s.cancel(c)
		}
	}
}

func (s *Scheduler) cancel(c *Call) {
	if !c.ended {
		s.out.Cancel = append(s.out.Cancel, c)
		c.end()
	}
}

func (c *Call) end() {
	c.ended = true
	if c.branch.lingering == c {
		c.branch.lingering = nil
	}
}
