package sim

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/report"
	"github.com/fernway/treetop/internal/schedule"
	"github.com/fernway/treetop/internal/wire"
)

// serveTime is how long a branch takes over a request.
const serveTime = 2 * time.Millisecond

// A call carries one of the scheduler's to its branch, and the reply back.
type call struct {
	*schedule.Call
	conn    *conn
	request *message
	// arrived is when the request was whole at the branch, and heard the last sign of the call at the coordinator.
	started, arrived, heard time.Duration
	worked                  time.Duration // as in link.Progress
	received, announced     int
	over                    bool
	overAt                  time.Duration

	// serving fills pages and needsDisk. The branch has queued so many pages, and the scheduler has been given so many.
	serving       *work
	pages         []page
	needsDisk     bool
	queued, given int
	// wanted means that the scheduler is ready for the next page.
	wanted bool
	// snapshot is the first page's.
	snapshot *wire.Snapshot
}

type page struct {
	body []byte
	// reading fills parts.
	reading *work
	parts   []schedule.Part
	whole   bool
}

func (c *conn) call(scheduled *schedule.Call) *call {
	b, f := c.branch, c.branch.fleet
	call := &call{Call: scheduled, conn: c, started: f.now, wanted: true}
	request := &wire.Request{Body: &wire.Request_Reads{Reads: call.Reads}, SentAtMillis: f.time().UnixMilli()}
	if call.Reads.Take {
		request.KnownSeq = c.knownSeq
	}
	body, err := proto.Marshal(request)
	if err != nil {
		f.failf("a request cannot be encoded: %v", err)
	}
	// The reply is worked out while the request is on its way, which is what lets all branches work at once.
	serve := func(at time.Duration) {
		reporter, selected, hung := b.reporter, b.selected, b.state.DiskHung
		reporters := func(read int) answerer {
			if f.config.OwnBases {
				return reporter
			}
			return reporter.Borrowing(call.Request(read))
		}
		call.serving = f.pool.start(b.Index, func() {
			for _, body := range c.session.serve(origin.Add(at), reporters, body) {
				call.pages = append(call.pages, page{body: body})
			}
			call.needsDisk = f.config.Uncached || needsDisk(selected, call.Reads, c.session.keysRead, hung)
			call.read(0)
		})
	}
	call.request = &message{call: call, size: len(body), coming: serve, whole: func() {
		call.arrived = f.now
		f.after(serveTime, call.reply)
	}}
	c.calls = append(c.calls, call)
	f.at(c.process.cores.spend(Call), func() {
		if !call.over {
			c.down.send(call.request)
		}
	})
	return call
}

// reply queues the pages that the branch may send now.
func (c *call) reply() {
	b := c.conn.branch
	if c.over || c.conn.epoch != b.epoch {
		return
	}
	if c.serving.wait(); b.state.Paused || b.state.DiskHung && c.needsDisk {
		b.held = append(b.held, c.reply)
		return
	}
	for c.queued < len(c.pages) && (c.queued-c.given)*report.PageBytes < pageWindow {
		n := c.queued
		p := &c.pages[n]
		if c.queued++; n > 0 {
			now := b.fleet.time()
			p.reading = b.fleet.pool.start(b.Index, func() {
				c.conn.session.renew(now, c.Reads)
				c.read(n)
			})
		}
		c.conn.up.send(&message{call: c, size: len(p.body), page: c.Paged, whole: func() {
			if p.reading != nil {
				p.reading.wait()
			}
			c.conn.process.cores.run(reading(p.parts), func() {
				p.whole = true
				c.conn.process.do(c.deliver)
			})
		}})
	}
}

// read does to a page what packages fleet and engine do.
func (c *call) read(n int) {
	p, reply := &c.pages[n], &wire.Reply{}
	if timed, began := c.conn.branch.fleet.config.Timed, time.Now(); timed != nil {
		defer func() { timed(reading(p.parts), time.Since(began)) }()
	}
	if err := proto.Unmarshal(p.body, reply); err != nil {
		c.conn.branch.fleet.failf("a reply is malformed: %v", err)
	}
	if reply.Refusal != nil {
		p.parts = c.Failed(&schedule.Absence{Reason: client.Restarted, Detail: reply.Refusal.Detail})
		return
	}
	if n == 0 {
		c.snapshot = reply.Snapshot
	}
	for i, told := range reply.Parts {
		if told.Refusal != nil {
			p.parts = append(p.parts, schedule.Part{Absence: unreachable(told.Refusal.Detail)})
			continue
		}
		snapshot := report.Snapshot{Epoch: c.conn.epoch, Seq: c.snapshot.Seq - told.Ahead, SinceSeq: told.SinceSeq, TakenAtMillis: c.snapshot.TakenAtMillis}
		page := report.Page{Branch: c.conn.branch.Name, Read: c.Reads.Reads[i], Snapshot: snapshot, Number: n, Tell: told.Tell}
		if c.Reads.Take {
			page.Asked = origin.Add(c.started)
		}
		p.parts = append(p.parts, c.Read(i, page, len(p.body)/len(reply.Parts)))
	}
}

// deliver gives the scheduler the next page, if it has come and is wanted.
func (c *call) deliver() {
	if c.over || !c.wanted || c.given == len(c.pages) || !c.pages[c.given].whole {
		return
	}
	p, process := &c.pages[c.given], c.conn.process
	if c.given == 0 && c.snapshot != nil {
		c.conn.knownSeq = max(c.conn.knownSeq, c.snapshot.Seq)
	}
	parts := p.parts
	p.body, p.parts, c.given, c.wanted = nil, nil, c.given+1, false
	for i, part := range parts {
		if pin := c.Reads.Reads[i].Pin; part.Reply != nil {
			if process.backlogs[pin] == nil {
				process.backlogs[pin] = &backlog{}
			}
			process.backlogs[pin].add(process.fleet.now, part.Reply)
		}
	}
	if parts[0].Reply == nil || !parts[0].Reply.More {
		c.end()
	} else {
		process.fleet.after(c.conn.branch.state.Shape.RTT/2, c.reply)
	}
	process.scheduler.Replied(process.fleet.time(), c.Call, parts)
	process.nudge()
}

func unreachable(detail string) *schedule.Absence {
	return &schedule.Absence{Reason: client.Unreachable, Detail: detail}
}

// lose fails a call whose connection has ended.
func (c *call) lose() {
	absence, process := unreachable("the connection has ended"), c.conn.process
	if c.conn.conn != nil {
		absence = &schedule.Absence{Reason: client.Restarted, Detail: "it has connected anew, without the pinned snapshot"}
	}
	c.end()
	process.do(func() {
		process.scheduler.Replied(process.fleet.time(), c.Call, c.Failed(absence))
		process.nudge()
	})
}

func (c *call) end() {
	c.over, c.overAt = true, c.conn.branch.fleet.now
	c.conn.calls = slices.DeleteFunc(c.conn.calls, func(other *call) bool { return other == c })
	delete(c.conn.process.calls, c.Call)
}

// cancelled reports whether one end knows that the call is over.
func (c *call) cancelled(w *way) bool {
	if w.isUp {
		return c.over && c.conn.branch.fleet.now >= c.overAt+c.conn.known.RTT/2
	}
	return c.over
}
