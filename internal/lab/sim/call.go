package sim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A call carries one of the scheduler's to its branch, and the reply back.
type call struct {
	*schedule.Call
	conn     *conn
	body     []byte
	exchange *wire.Exchange
	started  time.Duration
	// sent is the call at the coordinator, and job at the branch. Each is nil until it has begun there.
	sent *protocol.Call
	job  *protocol.Job
	over bool
	// upkeep means that no question waits for the call.
	upkeep bool
	// causes has one for each read, if the link is slow.
	causes []schedule.Cause

	// serving fills pages and needsDisk. The branch has queued so many pages, and the scheduler has been given so many.
	serving       *work
	pages         []page
	needsDisk     bool
	queued, given int
	// snapshot is the first page's.
	snapshot *wire.Snapshot
}

type page struct {
	body []byte
	// reading fills parts.
	reading *work
	parts   []schedule.Part
	tells   []proto.Message
}

func (c *conn) call(scheduled *schedule.Call) *call {
	f := c.branch.fleet
	request := &wire.Request{Body: &wire.Request_Reads{Reads: scheduled.Reads}, SentAtMillis: f.time().UnixMilli()}
	if scheduled.Reads.Take {
		request.KnownSeq, request.KnownStamp = c.knownSeq, wire.StampID(nil)
	}
	body, exchange, err := c.shorthand.Ask(request)
	if err != nil {
		f.failf("a request cannot be encoded: %v", err)
	}
	call := &call{Call: scheduled, conn: c, body: body, exchange: exchange, started: f.now}
	survey := c.process.backlogs[scheduled.Reads.Reads[0].Pin]
	call.upkeep = scheduled.Priority == schedule.Background || survey != nil && survey.survey
	for i := 0; c.branch.up != nil && i < len(scheduled.Reads.Reads); i++ {
		call.causes = append(call.causes, scheduled.Cause(i))
	}
	f.at(c.process.cores.spend(Call), func() {
		c.process.do(func() {
			if !call.over {
				call.sent = c.caller.Call(f.now, protocol.Request{Body: body, Priority: call.Priority, Paged: call.Paged, Deliver: call.receive})
			}
			if !call.over {
				c.calls[call.sent.ID()], c.unsent = call, append(c.unsent, call)
				c.advanceCaller()
			}
		})
	})
	return call
}

// prepareIfSent has the reply worked out while the request is on its way, which is what lets all
// branches work at once. It reports whether the request has left.
func (c *call) prepareIfSent() bool {
	sent := c.sent.Sent()
	if sent && !c.over && c.conn.open && c.conn.epoch == c.conn.branch.epoch && c.conn.lastDue <= c.conn.branch.fleet.now+netmodel.LongQueue {
		c.prepare(c.conn.lastDue)
	}
	return sent
}

// prepare starts on the reply to a request that arrives at some time, unless that has been done.
func (c *call) prepare(at time.Duration) {
	if c.serving != nil {
		return
	}
	b, f := c.conn.branch, c.conn.branch.fleet
	b.servedAt = max(b.servedAt, at, f.now)
	now, reporter, selected, hung := origin.Add(b.servedAt), b.reporter, b.selected, b.state.DiskHung
	reporters := func(read int) answerer {
		if b.standIn != nil {
			return b.standIn.model.reporter
		} else if f.config.OwnBases {
			return reporter
		}
		return reporter.Borrowing(c.Request(read))
	}
	c.serving = f.pool.start(b.Index, func() {
		for _, body := range c.conn.session.serve(now, reporters, c.body) {
			c.pages = append(c.pages, page{body: body})
		}
		c.needsDisk = f.config.Uncached || needsDisk(selected, c.Reads, c.conn.session.keysRead, hung)
		c.read(0)
	})
}

// serve takes a request that has reached the branch.
func (c *conn) serve(job *protocol.Job) {
	f, call := c.branch.fleet, c.calls[job.ID()]
	if call == nil {
		job.Finish(f.now, context.Canceled)
		return
	}
	call.job = job
	if down := c.branch.down; down != nil {
		var asks []proto.Message
		for _, read := range call.Reads.Reads {
			asks = append(asks, read.Ask)
		}
		down.arrived(call, len(call.body), otherAsks, asks)
	}
	call.prepare(f.now)
	ready := c.branch.readyFor(call.Reads)
	reply := func() { f.at(max(ready, f.now+serveTime), func() { c.atBranch(call.reply) }) }
	if job.Paged {
		job.Changed = reply
	}
	reply()
}

// reply sends the pages that the branch may send now.
func (c *call) reply() {
	b, job := c.conn.branch, c.job
	if job == nil {
		return
	}
	c.serving.wait()
	if b.state.DiskHung && c.needsDisk {
		b.held = append(b.held, func() { c.conn.atBranch(c.reply) })
		return
	}
	for ; c.queued < len(c.pages) && job.HasRoom() && !job.Over(); c.queued++ {
		n, now := c.queued, b.fleet.time()
		if err := job.Send(b.fleet.now, c.pages[n].body); err != nil {
			b.fleet.failf("%s cannot send a reply: %v", b.Name, err)
		}
		if n > 0 && !c.over {
			c.pages[n].reading = b.fleet.pool.start(b.Index, func() {
				c.conn.session.renew(now, c.Reads)
				c.read(n)
			})
		}
	}
	if c.queued == len(c.pages) || job.Over() {
		c.job = nil
		job.Finish(b.fleet.now, nil)
	}
	c.conn.advanceServer()
}

// receive takes a page that has reached the coordinator, or the end of the call.
func (c *call) receive(_ []byte, err error) {
	switch {
	case c.over || errors.Is(err, io.EOF):
	case err != nil:
		c.lose()
	default:
		p := &c.pages[c.given]
		if p.reading != nil {
			p.reading.wait()
		}
		if up := c.conn.branch.up; up != nil {
			up.arrived(c, len(p.body), otherTells, p.tells)
		}
		c.conn.process.cores.run(reading(p.parts), func() { c.conn.process.do(c.deliver) })
	}
}

// resume asks for the next page.
func (c *call) resume() {
	if !c.over {
		c.sent.Resume(c.conn.branch.fleet.now)
		c.conn.advanceCaller()
	}
}

// read does to a page what packages fleet and engine do.
func (c *call) read(n int) {
	p, reply := &c.pages[n], &wire.Reply{}
	if timed, began := c.conn.branch.fleet.config.Timed, time.Now(); timed != nil {
		defer func() { timed(reading(p.parts), time.Since(began)) }()
	}
	if err := c.exchange.Read(p.body, reply); err != nil {
		c.conn.branch.fleet.failf("a reply is malformed: %v", err)
	}
	if reply.Refusal != nil {
		p.parts = c.Failed(&schedule.Absence{Reason: client.Restarted, Detail: reply.Refusal.Detail})
		return
	}
	if n == 0 {
		c.snapshot = reply.Snapshot
	}
	p.tells = make([]proto.Message, len(reply.Parts))
	for i, told := range reply.Parts {
		if told.Refusal != nil {
			absence := unreachable(told.Refusal.Detail)
			if told.Refusal.Code == wire.Refusal_PIN_LOST {
				absence.Reason = client.Restarted
			}
			p.parts = append(p.parts, schedule.Part{Absence: absence})
			continue
		}
		p.tells[i] = told.Tell
		pinned := cmp.Or(told.Snapshot, c.snapshot)
		snapshot := report.Snapshot{Epoch: c.conn.epoch, Seq: pinned.Seq - told.Ahead, SinceSeq: told.SinceSeq, TakenAtMillis: pinned.TakenAtMillis}
		page := report.Page{Branch: c.conn.branch.Name, Read: c.Reads.Reads[i], Snapshot: snapshot, Number: n, Ahead: told.Ahead, Tell: told.Tell}
		if c.Reads.Takes(i) {
			page.Asked = origin.Add(c.started)
		}
		p.parts = append(p.parts, c.Read(i, page, len(p.body)/len(reply.Parts)))
	}
}

// deliver gives the scheduler the page that has been read.
func (c *call) deliver() {
	if c.over {
		return
	}
	p, process := &c.pages[c.given], c.conn.process
	if c.given == 0 {
		c.exchange.Confirm()
	}
	if c.given == 0 && c.snapshot != nil {
		c.conn.knownSeq = max(c.conn.knownSeq, c.snapshot.Seq)
	}
	parts := p.parts
	p.body, p.parts, p.tells, c.given = nil, nil, nil, c.given+1
	for i, part := range parts {
		if pin := c.Reads.Reads[i].Pin; part.Reply != nil {
			if process.backlogs[pin] == nil {
				process.backlogs[pin] = &backlog{}
			}
			process.backlogs[pin].add(process.fleet.now, part.Reply)
		}
	}
	last := parts[0].Reply == nil || !parts[0].Reply.More
	process.scheduler.Replied(process.fleet.time(), c.Call, parts)
	if last {
		c.end()
	}
	process.nudge()
}

func unreachable(detail string) *schedule.Absence {
	return &schedule.Absence{Reason: client.Unreachable, Detail: detail}
}

// lose fails a call whose connection has ended.
func (c *call) lose() {
	absence, process := unreachable("the connection has ended"), c.conn.process
	if c.conn.last != c.conn {
		absence = &schedule.Absence{Reason: client.Restarted, Detail: "it has connected anew, without the pinned snapshot"}
	}
	c.forget()
	process.fleet.after(0, func() {
		process.do(func() {
			process.scheduler.Replied(process.fleet.time(), c.Call, c.Failed(absence))
			process.nudge()
		})
	})
}

// end cancels whatever is left of the call.
func (c *call) end() {
	c.forget()
	if c.sent != nil {
		c.sent.Cancel(context.Canceled)
		c.conn.advanceCaller()
	}
}

func (c *call) forget() {
	c.over = true
	c.exchange.Drop()
	delete(c.conn.process.calls, c.Call)
	if c.sent != nil && c.conn.calls[c.sent.ID()] == c {
		delete(c.conn.calls, c.sent.ID())
	}
}
