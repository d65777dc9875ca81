package sim

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// StandIns are simulated branches on the real clock, which answer real coordinators over the real link.
//
// A few cores cannot work out the replies of thousands of full-size branches in time. So the workload has only a few
// models, and all stand-ins of one model have its counts. Each has its own link and session, but a read is worked
// out once for all that are asked it at the same snapshot. To make that the usual case, a question's first read at
// any of them chooses the snapshot for the others.
type StandIns struct {
	fleet  *Fleet
	models []*model
	hello  *wire.Hello
	// workers has a value for each read that is being worked out. The other cores are left to the links.
	workers chan struct{}
	// turns is nil in a simulation.
	turns turns
}

// A model is what some stand-ins share.
type model struct {
	// work guards the branch and the reporter.
	work     sync.Mutex
	branch   *branch
	reporter *report.Alike

	// seqs is by a coordinator's process and its pin, recaps by seq and step, and replies by a digest of a read and its seq.
	seqs    memo[[2]uint64, uint64]
	recaps  memo[[2]uint64, *item.Recap]
	replies memo[xxh3.Uint128, worked]
	lookups memo[fingerprintsAt, []found]
}

// NewStandIns loads the models of a workload, whose live traffic began a prelude ago. So many workers work out their replies.
func NewStandIns(w *workload.Workload, secret item.Secret, hour, prelude time.Duration, workers int) (*StandIns, error) {
	dirs, err := newDirectories(w.Prefixes())
	if err != nil {
		return nil, err
	}
	now := time.Now()
	f := &Fleet{config: Config{Workload: w, Hour: hour}, secret: secret, library: newLibrary(w, secret, dirs), loadedAt: now.Add(-w.Spec.Backdate), liveAt: now.Add(-prelude)}
	s := f.loadModels(now, workers)
	s.turns = make(turns, (workers+1)/2)
	return s, nil
}

// loadModels gives each of the workload's models its counts up to a time.
func (f *Fleet) loadModels(now time.Time, workers int) *StandIns {
	w, step := f.config.Workload, window.Step(f.hour())
	f.library.windows = max(f.library.windows, standInWindows)
	hello := wire.NewHello("stand-in", f.secret, item.DefaultCounters(), time.Duration(f.hour())*time.Second, 0)
	s := &StandIns{fleet: f, hello: hello, workers: make(chan struct{}, workers)}
	var loading sync.WaitGroup
	for i := range w.Models() {
		m := &model{branch: &branch{Site: launch.Site{Index: i, Name: w.Branches[i].Name}, fleet: f}}
		m.reporter, s.models = report.NewReporter(f.secret, report.PageBytes).ForAlike(len(w.Branches)/w.Models()), append(s.models, m)
		loading.Go(func() {
			s.work(m, func() {
				m.branch.load(now)
				// A store has the latest steps at hand, and a replay of them takes far longer.
				for since := now.Unix() / step * step; since > f.liveAt.Unix()-step; since -= step {
					m.branch.countsOf(item.Selection{Since: since}, m.branch.seqAt(now))
				}
			})
		})
	}
	loading.Wait()
	return s
}

// standInWindows is how many windows a model keeps at least. Replaying one would hold up all of its stand-ins.
const standInWindows = 8

func (s *StandIns) work(m *model, f func()) {
	m.work.Lock()
	defer m.work.Unlock()
	s.workers <- struct{}{}
	defer func() { <-s.workers }()
	f()
}

// Acknowledged returns how many batches each branch had acknowledged before t.
func (s *StandIns) Acknowledged(t time.Time) []uint64 {
	if now := time.Now(); t.After(now) {
		t = now
	}
	counts := make([]uint64, len(s.fleet.config.Workload.Branches))
	for i := range counts {
		counts[i] = s.models[i%len(s.models)].branch.seqAt(t)
	}
	return counts
}

// Fed returns what a feed would have sent to real branches.
func (s *StandIns) Fed() workload.FeedCounts {
	w := s.fleet.config.Workload
	return workload.FeedCounts{
		Loaded: s.fleet.Loaded() * int64(len(w.Branches)) / int64(len(s.models)),
		Live:   int64(w.Spec.Rate * float64(len(w.Branches)) * time.Since(s.fleet.liveAt).Seconds()),
	}
}

// Err is that of a Fleet.
func (s *StandIns) Err() error { return s.fleet.Err() }

// Run is one process of a branch, and lasts until ctx ends.
func (s *StandIns) Run(ctx context.Context, b *launch.Branch) {
	identity, err := pki.Load(b.Identity)
	if err == nil {
		m, epoch, newest, stretch := s.models[b.Index%len(s.models)], rand.Uint64()|1, new(atomic.Uint64), new(atomic.Uint32)
		err = link.Dial(ctx, link.DialConfig{Identity: identity, Coordinators: b.Link.Addrs(), OpenSocket: b.OpenSocket, Logger: slog.New(slog.DiscardHandler), NewHandler: func() link.Handler {
			h := &standIn{StandIns: s, model: m, epoch: epoch, newest: newest, stretch: stretch}
			h.session = session{branch: m.branch, source: h, pins: map[uint64]pin{}}
			return h
		}})
	}
	if err != nil {
		s.fleet.failf("the stand-in for %s cannot start: %v", b.Name, err)
	}
}

// A standIn is the link.Handler of one connection, and the source of its session.
type standIn struct {
	*StandIns
	model   *model
	session session
	epoch   uint64
	// newest is the seq of the process's newest snapshot, and process the number of the coordinator's process.
	newest  *atomic.Uint64
	process atomic.Uint64
	// stretch is the process's, as in lineage.Tip.
	stretch *atomic.Uint32
}

// standInRun is the run of every stand-in's lineage.
const standInRun = 2

func (*standIn) Close() {}

func (h *standIn) Serve(_ context.Context, body []byte, send func([]byte) error) error {
	h.turns.take()
	defer h.turns.give()
	request, now := &wire.Request{}, time.Now()
	answering, err := h.session.callee.Hear(body, request)
	write := func(reply *wire.Reply) {
		if err == nil {
			body, err = answering.Write(reply)
		}
		if slices.ContainsFunc(request.GetReads().GetReads(), func(r *wire.Read) bool { return r.Ask.GetPaged() }) {
			h.turns.give() // a page may have to wait for room
			defer h.turns.take()
		}
		if err == nil {
			err = send(body)
		}
	}
	if err == nil && request.GetReads() != nil {
		h.session.answer(now, func(int) answerer { return h.model.reporter }, request, write)
		return err
	}
	snapshot := &wire.Snapshot{Seq: h.fresh(now, nil), TakenAtMillis: now.UnixMilli()}
	reply := &wire.Reply{Snapshot: snapshot, Standing: h.standing(snapshot.Seq, request)}
	if hello := request.GetHello(); hello != nil {
		snapshot.Epoch, reply.Hello = h.epoch, proto.CloneOf(h.hello)
		h.process.Store(hello.Process)
	}
	write(reply)
	return err
}

// fresh returns a seq that the model has had since each of the reads' questions began, and that is no less than any that the process has given.
func (h *standIn) fresh(now time.Time, reads *wire.Reads) (seq uint64) {
	present := func() uint64 { return h.model.branch.seqAt(now) }
	if reads == nil {
		seq = present()
	}
	for i, read := range reads.GetReads() {
		if reads.Takes(i) {
			seq = max(seq, h.model.seqs.get([2]uint64{h.process.Load(), read.Pin}, nil, present))
		}
	}
	for {
		if old := h.newest.Load(); h.newest.CompareAndSwap(old, max(old, seq)) {
			return max(old, seq)
		}
	}
}

func (h *standIn) standing(seq uint64, request *wire.Request) *wire.Standing {
	s := h.model.branch.standing(seq, request)
	s.Held, s.Coverage.FirstBytesServed = 1<<len(request.Tips)-1, 0
	if request.KnownSeq == 0 {
		s.Tip.Run = standInRun
	}
	if request.GetHello() != nil {
		h.stretch.Store(rand.Uint32() | 1)
	}
	if request.GetHello() != nil || len(request.Tips) > 0 {
		s.Stretch = h.stretch.Load()
	}
	return s
}

// A standInRecap is an outline.Snapshot whose recap has been worked out.
type standInRecap struct {
	recapped
	recap *item.Recap
}

func (p standInRecap) Recap() item.Recap { return *p.recap }

func (p standInRecap) End() lineage.Tip {
	return lineage.Tip{Point: lineage.Point{Run: standInRun, Seq: p.seq}}
}

func (h *standIn) recapped(now time.Time, seq uint64) outline.Snapshot {
	p := recapped{h.model.branch, seq, now}
	return standInRecap{p, h.model.recaps.get([2]uint64{seq, uint64(now.Unix() / window.Step(h.fleet.hour()))}, h.turns, func() (r *item.Recap) {
		h.work(h.model, func() { r = new(p.Recap()) })
		// Another stand-in may have taken the model's meter into a step that this snapshot has not reached.
		r.Roofs = slices.DeleteFunc(r.Roofs, func(roof item.Roof) bool { return max(roof.SinceSeq, roof.Seq) > seq })
		return r
	})}
}
