package sim

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/transport/link/protocol"
)

// A branch keeps the counts of the windows that it has read most recently, and replays any other.
// Each takes as much memory as those of all time. The fleet keeps as many as fit in windowMemory, within these limits.
const (
	windowMemory               = 3 << 30
	fewestWindows, mostWindows = 3, 48
)

// A branch is a site: its link, its process and its data.
type branch struct {
	launch.Site
	fleet  *Fleet
	labels map[string]string
	state  fault.State
	link   *netmodel.Link
	queued []*queued
	// up and down are nil unless that way of the link is slow.
	up, down *account
	// epoch is new for each process, and so are site and reporter, which holds the bases.
	epoch    uint64
	site     *protocol.Site
	reporter *report.Reporter
	// selected has the selections of keys that the process has read from its disk. It belongs to the branch's work in the pool.
	selected map[item.Selection]bool
	schedule workSchedule
	// peers has one for each coordinator.
	peers []*peer
	// held has what waits for a paused process or a hung disk.
	held []func()
	// unnamed is nil, or the key that it is too full to count by name. Lookups find that all the same.
	unnamed *item.ID
	// standIn is nil, or has the data in the place of counts.
	standIn *standIn
	// servedAt is the time of the last request that was served.
	servedAt time.Duration

	// counts belongs to the branch's work in the pool. The first is that of all time, and the most recently read window is last.
	counts []*counts
	// looked is where the last lookup ended. The points of a history follow one another.
	looked mark
}

// load gives the branch its counts up to a time.
func (b *branch) load(now time.Time) {
	f := b.fleet
	all := f.library.newCounts(b.Index, 0)
	b.counts, all.gauge = []*counts{all}, &gauge{Meter: item.NewMeter(counters, 0), cuts: []uint64{b.seqAt(f.loadedAt)}}
	all.seek(b.seqAt(f.liveAt))
	if now.After(f.liveAt) {
		recapped{b, b.seqAt(now), now}.Recap() // which cuts the meter at each edge on the way
	}
	f.loaded.Add(int64(all.tablesOf(now, item.Selection{}, 1<<counters-1)[0].histogram.Above(0)))
}

func (b *branch) start() {
	b.epoch, b.held, b.selected = b.fleet.random.Uint64()|1, nil, map[item.Selection]bool{{}: true}
	b.site, b.schedule = new(protocol.Site), workSchedule{readyAt: map[workItem]time.Duration{}}
	b.forgetBases()
}

func (b *branch) forgetBases() { b.reporter = report.NewReporter(b.fleet.secret, report.PageBytes) }

func (b *branch) setState(state fault.State) {
	was := b.state
	b.state, b.link.Up.Cut, b.link.Down.Cut = state, state.CutUp, state.CutDown
	b.hasten()
	if state.Killed != was.Killed {
		b.start()
	}
	for _, p := range b.peers {
		p.review()
	}
	held := b.held
	b.held = nil
	for _, retry := range held {
		retry()
	}
}

// seqAt returns how many batches the branch has acknowledged before a time. The
// branches take turns within the interval. One that was away has caught up by the time that it answers.
func (b *branch) seqAt(t time.Time) uint64 {
	w := b.fleet.config.Workload
	traffic, interval := w.Branches[b.Index], w.Spec.Interval
	live := t.Sub(b.fleet.liveAt) - interval*time.Duration(b.Index%w.Models())/time.Duration(len(w.Branches))
	switch {
	case t.Before(b.fleet.loadedAt):
		return 0
	case t.Before(b.fleet.liveAt):
		return traffic.LoadBatches - traffic.TodayBatches
	}
	return traffic.LoadBatches + uint64((max(live, 0)+interval-1)/interval)
}

// needsDisk reports whether a real store would have read its disk for a reply: for a window, for a new selection or for keys.
func needsDisk(selected map[item.Selection]bool, reads *wire.Reads, keys int, hung bool) bool {
	needs := keys > 0
	for _, read := range reads.Reads {
		selection := read.Selection.Item()
		needs = needs || selection.Windowed() || !selected[keysOf(selection)]
		if !hung {
			selected[keysOf(selection)] = true
		}
	}
	return needs
}

// A source has the data of a session: a branch, or a stand-in.
type source interface {
	// fresh returns the seq of a snapshot that some reads take now.
	fresh(now time.Time, reads *wire.Reads) uint64
	standing(seq uint64, request *wire.Request) *wire.Standing
	recapped(now time.Time, seq uint64) outline.Snapshot
	// read calls send with each page of the reply to one read, of the snapshot that ends at seq.
	read(now time.Time, reporter answerer, seq uint64, read *wire.Read, send func(*wire.Part)) (keysRead int, err error)
}

// source returns what the branch's session with a coordinator's process reads. Each process numbers its pins from 1.
func (b *branch) source(p *process) source {
	if b.standIn == nil {
		return b
	}
	own := &standIn{StandIns: b.standIn.StandIns, model: b.standIn.model, newest: b.standIn.newest, stretch: b.standIn.stretch}
	own.process.Store(uint64(p.started)<<8 | uint64(slices.Index(b.fleet.coordinators, p.coordinator)))
	return own
}

func (b *branch) fresh(now time.Time, _ *wire.Reads) uint64 { return b.seqAt(now) }

func (b *branch) recapped(now time.Time, seq uint64) outline.Snapshot { return recapped{b, seq, now} }

// A session is the branch's side of one connection. In a simulation it belongs to the branch's work in the pool.
type session struct {
	branch *branch
	source source
	callee wire.Callee
	recaps outline.Teller
	// mu guards pins and mostReads, for a stand-in serves several calls at once.
	mu   sync.Mutex
	pins map[uint64]pin
	// mostReads is the most round trips that any one pin has served.
	mostReads int
	// keysRead counts the keys that the last request has read.
	keysRead int
}

// A pin is a snapshot, which is kept until its lease expires.
type pin struct {
	snapshot *wire.Snapshot
	expires  time.Time
	reads    int
}

// An answerer is a report.Reporter, with its own bases or with borrowed ones.
type answerer interface {
	Answer(t report.Table, ask *wire.Ask, send func(*wire.Tell) error, also ...report.Table) error
}

// serve returns the pages of the reply to a request that arrives at the given time, as package branch would send them.
// Reporters has one for each of its reads.
func (s *session) serve(now time.Time, reporters func(read int) answerer, body []byte) (pages [][]byte) {
	request := &wire.Request{}
	answering, err := s.callee.Hear(body, request)
	if err != nil {
		s.branch.fleet.failf("a request is malformed: %v", err)
	}
	s.keysRead = s.answer(now, reporters, request, func(reply *wire.Reply) {
		page, err := answering.Write(reply)
		if err != nil {
			s.branch.fleet.failf("a reply cannot be encoded: %v", err)
		}
		pages = append(pages, page)
	})
	return pages
}

// answer calls write with each page of the reply to a request for reads.
func (s *session) answer(now time.Time, reporters func(read int) answerer, request *wire.Request, write func(*wire.Reply)) (keysRead int) {
	reads, reply := request.GetReads(), &wire.Reply{}
	send := func() {
		write(reply)
		reply = &wire.Reply{}
	}
	if n := len(reads.Reads); n == 0 || n > wire.MaxReads || n > 1 && slices.ContainsFunc(reads.Reads, func(r *wire.Read) bool { return r.Ask.GetPaged() }) {
		s.branch.fleet.failf("a branch was sent %d reads that it cannot serve together", n)
	}
	snapshots := s.acquire(now, reads)
	lost := &wire.Refusal{Code: wire.Refusal_PIN_LOST, Detail: "it no longer holds the question's snapshot"}
	leader := reads.Leader(func(i int) bool { return snapshots[i] != nil })
	if leader < 0 {
		reply.Refusal = lost
		send()
		return 0
	}
	reply.Snapshot = snapshots[leader]
	if reads.Take {
		reply.Standing = s.source.standing(reply.Snapshot.Seq, request)
	}
	for i, read := range reads.Reads {
		if snapshots[i] == nil {
			reply.Parts = append(reply.Parts, &wire.Part{Refusal: lost})
			continue
		}
		var recap *wire.Recap
		if reads.Takes(i) {
			recap = s.recaps.Tell(s.source.recapped(now, snapshots[i].Seq), read.Ask.Recap, s.branch.fleet.hour())
		}
		keys, err := s.source.read(now, reporters(i), snapshots[i].Seq, read, func(part *wire.Part) {
			if snapshots[i] != snapshots[leader] {
				part.Snapshot = snapshots[i]
			}
			part.Tell.Recap, recap = recap, nil
			reply.Parts = append(reply.Parts, part)
			if part.Tell.More {
				send()
			}
		})
		keysRead += keys
		if err != nil {
			s.branch.fleet.failf("%s refused a read: %v", s.branch.Name, err)
			reply.Parts = append(reply.Parts, &wire.Part{Refusal: &wire.Refusal{Detail: err.Error()}})
		}
	}
	send()
	return keysRead
}

// acquire returns the snapshot of each read, or nil for one that is gone.
func (s *session) acquire(now time.Time, reads *wire.Reads) []*wire.Snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	snapshots := make([]*wire.Snapshot, len(reads.Reads))
	fresh := &wire.Snapshot{Seq: s.source.fresh(now, reads), TakenAtMillis: now.UnixMilli()}
	for i, read := range reads.Reads {
		p, held := s.pins[read.Pin]
		switch {
		case reads.Takes(i) && held:
			s.branch.fleet.failf("%s is asked to pin a second snapshot for one question", s.branch.Name)
		case reads.Takes(i):
			p.snapshot = fresh
		case !held || !now.Before(p.expires):
			delete(s.pins, read.Pin)
			continue
		}
		p.reads++
		s.pins[read.Pin], snapshots[i], s.mostReads = p, p.snapshot, max(s.mostReads, p.reads)
	}
	s.renew(now, reads)
	for number, p := range s.pins {
		if number < reads.OldestPin && !slices.Contains(reads.LingeringPins, number) || now.After(p.expires) {
			delete(s.pins, number)
		}
	}
	if len(s.pins) > wire.MaxPins {
		s.branch.fleet.failf("%s is asked to hold %d pins", s.branch.Name, len(s.pins))
	}
	return snapshots
}

// renew starts the leases afresh, as a branch does when it has sent a reply's last page.
func (s *session) renew(now time.Time, reads *wire.Reads) {
	for _, read := range reads.Reads {
		if p, held := s.pins[read.Pin]; held {
			p.expires = now.Add(time.Duration(read.LeaseSeconds) * time.Second)
			s.pins[read.Pin] = p
		}
	}
}

func (b *branch) read(now time.Time, reporter answerer, seq uint64, read *wire.Read, send func(*wire.Part)) (keysRead int, err error) {
	selection := read.Selection.Item()
	if _, ok := b.fleet.library.numbers[selection.Prefix]; !ok {
		return 0, fmt.Errorf("the traffic has no directory %q", selection.Prefix)
	}
	since, end := b.span(selection, seq)
	var unnamed item.Unnamed
	tell := func(tell *wire.Tell) error {
		tell.Unnamed = report.TellUnnamed(unnamed)
		send(&wire.Part{SinceSeq: since, Ahead: seq - end, Tell: tell})
		return nil
	}
	if id := read.Ask.GetLookup(); report.IsSums(id) {
		return 0, tell(&wire.Tell{Values: b.sums(now, selection, string(id) == item.AllKeys, since, end)})
	} else if id != nil {
		var values workload.Values
		all := b.countsOf(item.Selection{}, seq)
		if s, ok := all.find(item.ReadID(id)); ok && since < end {
			values.Add(all.upTo(s, since, &b.looked), workload.Minus)
			values.Add(all.upTo(s, end, &b.looked), 1)
		}
		return 0, tell(&wire.Tell{Values: values[:]})
	}
	if selection.Counter >= counters { // a real coordinator also asks about those that the traffic leaves at 0
		return 0, reporter.Answer(reporttest.Table{}, read.Ask, tell)
	}
	c := b.countsOf(selection, seq)
	byName := func(t *table) report.Table { return grouped{t} }
	if b.unnamed != nil {
		byName = func(t *table) report.Table {
			t.wholeIDs = true
			return report.Without(grouped{t}, *b.unnamed)
		}
		for counter := range counters {
			unnamed.Set(counter, item.LevelOf(c.table(now, item.Selection{}, counter).Value(*b.unnamed)), 0)
		}
	}
	tables := c.tablesOf(now, selection, item.CounterSet(read.Ask.Also).With(selection.Counter))
	t := tables[selection.Counter]
	t.keysRead = 0
	var also []report.Table
	for _, counter := range item.CounterSet(read.Ask.Also).All() {
		also = append(also, byName(tables[counter]))
	}
	err = reporter.Answer(byName(t), read.Ask, tell, also...)
	return t.keysRead, err
}

// span returns the batches in a selection's window, since+1 to end, of the snapshot that ends at seq.
func (b *branch) span(selection item.Selection, seq uint64) (since, end uint64) {
	if selection.Until != 0 {
		seq = min(seq, b.seqAt(time.Unix(selection.Until, 0)))
	}
	return min(seq, b.seqAt(time.Unix(selection.Since, 0))), seq
}

// countsOf returns the counts of a selection's window, in the snapshot that ends at seq.
func (b *branch) countsOf(selection item.Selection, seq uint64) *counts {
	since, seq := b.span(selection, seq)
	var c *counts
	switch i := slices.IndexFunc(b.counts, func(c *counts) bool { return c.since == since }); {
	case i == 0:
		c = b.counts[0]
	case i > 0:
		c = b.counts[i]
		b.counts = append(slices.Delete(b.counts, i, i+1), c)
	default:
		c = b.fleet.library.newCounts(b.Index, since)
		b.counts = append(slices.Delete(b.counts, 1, max(1, len(b.counts)+1-b.fleet.library.windows)), c)
	}
	c.seek(seq)
	return c
}
