package branch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/outline"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/link"
)

var roundLabels = []string{"1", "2", "3", "more"}

var (
	errPinLost = errors.New("it no longer holds the question's snapshot")
	errBehind  = errors.New("it lacks batches that it once acknowledged")
)

// A session serves one connection to a coordinator.
type session struct {
	node   *Node
	callee wire.Callee
	// pins is replaced only by the hello, which comes before any read.
	pins *pinSet
	// counters is how many the coordinator has. That differs from the branch while some are being added.
	counters atomic.Int64
	// hidden is how many of its last counters the branch does not show it.
	hidden  atomic.Int64
	feeds   feedTeller
	debts   debtTeller
	uptimes uptimeTeller
	recaps  outline.Teller
	// epoch is the one that the hello's reply named.
	epoch atomic.Uint64
	// known is a seq that the coordinator has said that it has seen.
	known atomic.Uint64
	// keepsMore means that the coordinator has a longer retention than the branch, or none.
	keepsMore atomic.Bool
	// duplicate is that field of the last request.
	duplicate atomic.Bool
}

func (n *Node) newSession() link.Handler {
	n.sessions.Add(1)
	s := &session{node: n, pins: &pinSet{take: n.losses.pin, gauge: n.pins, pins: map[uint64]*pin{}}}
	s.counters.Store(int64(len(n.config.Counters)))
	return s
}

// Close implements link.Handler.
func (s *session) Close() {
	s.node.knocker.forget(s)
	s.node.pinSets.leave(s.pins)
	s.node.disagreements.Delete(s)
	// This may have been the last coordinator to outweigh those. Any other will say so at its next poll.
	for other := range s.node.disagreements.Range {
		if other.(*session).keepsMore.Load() {
			s.node.store.DisputeRetention()
		}
	}
	s.node.sessions.Add(-1)
}

// Serve implements link.Handler.
func (s *session) Serve(ctx context.Context, body []byte, send func([]byte) error) error {
	request := &wire.Request{}
	answering, err := s.callee.Hear(body, request)
	if err != nil {
		return fmt.Errorf("the request cannot be read: %w", err)
	}
	s.node.clockOffset.Store(int64(s.node.config.Now().Sub(time.UnixMilli(request.SentAtMillis))))
	r := &replier{node: s.node, feeds: &s.feeds, debts: &s.debts, request: request, answering: answering, transmit: send, epoch: s.epoch.Load(), hidden: int(s.hidden.Load())}
	r.heard, r.clocks = s.node.hearTime(request)
	r.uptimes = &s.uptimes
	s.duplicate.Store(request.Duplicate)
	s.known.Store(max(s.known.Load(), request.KnownSeq))
	if reads := request.GetReads(); reads != nil {
		if err := s.node.shippers.wait(ctx); err != nil {
			return err
		}
		err = s.serveReads(ctx, r, reads)
	} else {
		err = s.serveFresh(r, request)
	}
	if err == nil || r.broken || ctx.Err() != nil {
		return err
	}
	return r.send(&wire.Reply{Refusal: s.node.refusal(err)})
}

func (n *Node) refusal(err error) *wire.Refusal {
	refusal := &wire.Refusal{Detail: err.Error()}
	switch {
	case errors.Is(err, errPinLost), errors.Is(err, store.ErrSnapshotLost):
		refusal.Code = wire.Refusal_PIN_LOST
	case errors.Is(err, errBehind), errors.Is(err, store.ErrWindowLost), errors.Is(err, store.ErrWindowMisplaced), errors.Is(err, store.ErrTimeUnknown):
		refusal.Code = wire.Refusal_BEHIND
	case errors.Is(err, store.ErrWindowNotKept):
		refusal.Code = wire.Refusal_WINDOW_NOT_KEPT
	case errors.Is(err, store.ErrTooManyGroups), errors.Is(err, store.ErrGroupOverflow):
		refusal.Code = wire.Refusal_TOO_LARGE
	default:
		n.log.Error("cannot answer a coordinator", "error", err)
	}
	return refusal
}

// hearTime tells the store what a request says of the time. It also returns the
// branch's clocks if they need a correction.
func (n *Node) hearTime(request *wire.Request) (store.Heard, *wire.Clocks) {
	var correction *store.Correction
	if c := request.Correction; c != nil {
		correction = &store.Correction{Uptime: time.Duration(c.UptimeMillis) * time.Millisecond, Time: time.UnixMilli(c.TimeMillis)}
	}
	sender := manifest.CoordinatorClock{ID: request.ClockId, Steps: request.ClockSteps, Open: request.ClockStepsOpen}
	heard := n.store.HearRequest(time.UnixMilli(request.SentAtMillis), sender, request.KnownSeq, correction)
	if heard.WallAgrees {
		return heard, nil
	}
	return heard, &wire.Clocks{UptimeMillis: heard.Uptime.Elapsed.Milliseconds(), TimeMillis: heard.Wall.UnixMilli()}
}

// serveReads serves one round of each of some questions. The first rounds share one new snapshot.
func (s *session) serveReads(ctx context.Context, r *replier, reads *wire.Reads) error {
	if n := len(reads.Reads); n == 0 || n > wire.MaxReads || n > 1 && slices.ContainsFunc(reads.Reads, isPaged) {
		return fmt.Errorf("it cannot serve these %d reads together", n)
	}
	began := time.Now()
	pins := s.pins.acquire(reads, r.heard)
	defer s.pins.release(pins, reads)
	leader := reads.Leader(func(i int) bool { return pins != nil && pins[i] != nil })
	if leader < 0 {
		return errPinLost
	}
	first := pins[leader].snapshot
	if reads.Take {
		r.describe(first)
	} else {
		r.name(first)
	}
	if first.Behind() {
		return errBehind
	}
	leave, err := s.enter(ctx, reads.Reads, pins)
	if err != nil {
		return err
	}
	defer leave()
	// New filters share a pass over the keys if their tables are open when it runs. A failure is met again below.
	early := make([]*store.Table, len(reads.Reads))
	for i, read := range reads.Reads {
		if selection := read.Selection.Item(); i > 0 && pins[i] != nil && selection.Filter != (item.Filter{}) && selection.Space == item.Objects {
			if table, err := pins[i].Select(selection.Counts()); err == nil {
				early[i] = table
				defer table.Close()
			}
		}
	}
	reply := &wire.Reply{}
	for i, read := range reads.Reads {
		p := pins[i]
		if p == nil || p.Epoch() != first.Epoch() || p.Behind() {
			reply.Parts = append(reply.Parts, &wire.Part{Refusal: s.node.refusal(errPinLost)})
			continue
		}
		s.node.reads.WithLabelValues(roundLabels[min(int(p.rounds.Add(1)), len(roundLabels))-1]).Inc()
		send := func(part *wire.Part) error {
			if p.sharers != pins[leader].sharers {
				part.Snapshot = nameOf(p.snapshot)
			}
			if part.Tell.More {
				return r.send(&wire.Reply{Parts: []*wire.Part{part}})
			}
			reply.Parts = append(reply.Parts, part)
			return nil
		}
		err := confined(s.node.log, func() error { return s.read(ctx, p, read, send) })
		if early[i] != nil { // or the call would hold the sums of all its reads at once
			early[i].Close()
		}
		if r.broken || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		} else if err != nil {
			reply.Parts = append(reply.Parts, &wire.Part{Refusal: s.node.refusal(err)})
		}
	}
	if !isPaged(reads.Reads[0]) {
		s.node.callSeconds.Observe(time.Since(began).Seconds())
	}
	return r.send(reply)
}

func isPaged(read *wire.Read) bool { return read.Ask.GetPaged() }

// isWatch reports whether an ask wants only the items that are rising, which are a hint.
func isWatch(ask *wire.Ask) bool {
	return ask.GetRising() != 0 && proto.Equal(ask, &wire.Ask{Rising: ask.Rising, SpareBits: ask.SpareBits, Recap: ask.Recap})
}

// read calls send with each page of the reply to one read.
func (s *session) read(ctx context.Context, p *pin, read *wire.Read, send func(*wire.Part) error) error {
	selection := read.Selection.Item()
	if served, err := s.readOldTotals(p, read, send); served {
		return err
	}
	t := new(tables)
	// A pin outlives its question by seconds, and hundreds of them must not each hold a cache.
	defer t.close()
	if err := s.openTables(t, p, selection, read.Ask); err != nil {
		return err
	}
	// Work for a call that has been cancelled would hold up the calls that are still wanted.
	defer context.AfterFunc(ctx, t.abandon)()
	table, unnamed, failure, earlier := t.open[0], t.unnamed, t.failure, t.compare(p, selection)
	first := p.rounds.Load() == 1
	coverage := s.spaceCoverage(p, selection.Space, t)
	tell := func(tell *wire.Tell) error {
		tell.SpaceCoverage = coverage
		tell.Unnamed, tell.LostSince, tell.LostUntil = report.TellUnnamed(unnamed), table.Lost().Since, table.Lost().Until
		tell.Before = earlier
		// A table that met damage gives zeros, and those must never leave the branch.
		if err := failure(); err != nil {
			return err
		}
		if first {
			tell.Recap, first = s.recaps.Tell(p.Snapshot, read.Ask.GetRecap(), s.node.hello.HourSeconds), false
		}
		return send(&wire.Part{SinceSeq: table.SinceSeq(), Ahead: p.Seq() - table.Seq(), Tell: tell})
	}
	if id := read.Ask.GetLookup(); id != nil {
		values, err := s.lookUp(p.snapshot, selection, &unnamed, id)
		if err != nil {
			return err
		}
		told := &wire.Tell{Values: values}
		if string(id) == item.AllKeys && selection == (item.Selection{Counter: selection.Counter, Since: selection.Since}) {
			told.Fetching = s.node.fetching.Latest(s.node.feeds.now())
		}
		return tell(told)
	}
	// In a bulk load what rises says nothing, and each look would scan anew both memory and the tail.
	if isWatch(read.Ask) && s.node.store.Flooded() {
		if sum, known := p.KnownSum(s.own(selection)); known {
			p.spent.Store(true) // only a branch that names risers is asked for their keys
			return tell(&wire.Tell{Total: float32(sum)})
		}
	}
	if err := s.node.reporter.Answer(t.ranked, read.Ask, tell, t.also...); err != nil {
		return cmp.Or(failure(), err) // the table knows why a key could not be read
	}
	return nil
}

// byName returns a table without item.OtherKey, if that holds unnamed traffic and so is no key of anyone's.
func (s *session) byName(t *store.Table, of item.Space, overflow item.Level) report.Table {
	if overflow == 0 || of != item.Objects {
		return t
	}
	return report.Without(t, s.node.config.Identity.Secret().ID([]byte(item.OtherKey)))
}

// serveFresh serves the requests that are answered from a snapshot of their own.
func (s *session) serveFresh(r *replier, request *wire.Request) (err error) {
	n, reply := s.node, &wire.Reply{}
	switch body := request.Body.(type) {
	case *wire.Request_Hello:
		// A reverted machine may draw the same random numbers again, but it is not sent the same hello.
		n.stretch.Store(rand.Uint32() ^ uint32(body.Hello.GetProcess()) ^ uint32(request.SentAtMillis)<<1 | 1)
		reply.Hello = proto.CloneOf(n.hello)
		reply.Hello.Counters = countersFor(n.config.Counters, body.Hello.GetCounters())
		r.hidden = len(n.config.Counters) - len(reply.Hello.Counters)
		s.hidden.Store(int64(r.hidden))
	case *wire.Request_Owe:
		err = n.losses.owe(body.Owe)
	case *wire.Request_AcceptLoss:
		err = n.losses.acceptLoss(body.AcceptLoss)
	case *wire.Request_AcceptGaps:
		err = n.acceptGaps()
	case nil:
		if len(request.ProtoReflect().GetUnknown()) > 0 {
			err = errors.New("it does not know this request: upgrade the branch")
		}
	}
	snap := n.losses.pin(r.heard)
	defer snap.Close()
	r.describe(snap)
	if hello := request.GetHello(); hello != nil {
		if err := wire.Disagreement(hello, reply.Hello); err != nil {
			n.log.Error("a coordinator will not count this branch", "error", err)
			n.disagreements.Store(s, err.Error())
			if kept := hello.GetRetentionSeconds(); reply.Hello.GetRetentionSeconds() > 0 && (kept == 0 || kept > reply.Hello.GetRetentionSeconds()) {
				s.keepsMore.Store(true)
				n.store.DisputeRetention()
			}
		}
		s.counters.Store(int64(len(hello.Counters)))
		if shared := n.pinSets.share(s.pins, hello.Process); shared != s.pins {
			s.pins = shared
		}
		s.epoch.Store(snap.Epoch())
		r.snapshot.Epoch = snap.Epoch()
	}
	// Each poll says so again, so that one mistyped coordinator cannot stop the ageing.
	if _, differs := n.disagreements.Load(s); !differs && s.epoch.Load() != 0 {
		n.store.MatchFleet()
	}
	if err != nil {
		return err
	}
	return r.send(reply)
}

// lookUp returns each of the coordinator's counters of a key, or their sums, in the selection's window.
// It lowers unnamed by what the sums have of that.
func (s *session) lookUp(snap snapshot, selection item.Selection, unnamed *item.Unnamed, id []byte) (values []uint64, err error) {
	if len(id) != item.IDBytes && !report.IsSums(id) {
		return nil, errors.New("the lookup has no id")
	}
	if selection.Space != item.Objects && report.IsSums(id) {
		return s.spaceTotals(snap, selection, unnamed, string(id) == item.AllKeysInOneCounter)
	}
	asked := selection.Counter
	for selection.Counter = range int(s.counters.Load()) {
		if string(id) == item.AllKeysInOneCounter && selection.Counter != asked {
			values = append(values, 0)
			continue
		}
		if sum, known := snap.KnownSum(s.own(selection)); known && report.IsSums(id) {
			values = append(values, sum)
			continue
		}
		table, err := snap.Select(s.own(selection))
		if err != nil {
			return nil, err
		}
		switch named := s.byName(table, selection.Space, unnamed.Amount(selection.Counter)); {
		case !report.IsSums(id):
			values = append(values, named.Value(item.ReadID(id)))
		case table.Sampled():
			values = append(values, report.SumOfItems(named))
		case selection.Prefix == "" && selection.Filter == item.Filter{}:
			values = append(values, report.Sum(table)) // traffic without a name is traffic all the same
		default:
			values = append(values, report.Sum(named))
		}
		err = table.Err()
		table.Close()
		if err != nil {
			return nil, err
		}
	}
	return values, nil
}

// A replier sends the pages of one reply. The first carries the snapshot and the
// standing, even if it is a refusal: that is how a coordinator learns of both.
type replier struct {
	node      *Node
	feeds     *feedTeller
	debts     *debtTeller
	uptimes   *uptimeTeller
	request   *wire.Request
	epoch     uint64
	hidden    int
	heard     store.Heard
	clocks    *wire.Clocks
	answering *wire.Answering
	transmit  func([]byte) error
	snapshot  *wire.Snapshot
	standing  *wire.Standing
	gaps      []window.Gap
	// broken means that the call can carry nothing more.
	broken bool
}

func nameOf(snap snapshot) *wire.Snapshot {
	return &wire.Snapshot{Seq: snap.Seq(), TakenAtMillis: snap.TakenAt().UnixMilli()}
}

// name gives the reply its snapshot.
func (r *replier) name(snap snapshot) {
	r.snapshot = nameOf(snap)
	if r.epoch != 0 && snap.Epoch() != r.epoch {
		r.snapshot.Epoch = snap.Epoch()
	}
}

// describe gives the reply a snapshot that was pinned for this request, with its standing.
func (r *replier) describe(snap snapshot) {
	r.name(snap)
	r.standing = &wire.Standing{
		Progress: snap.Progress(r.request.KnownSeq), Generation: snap.accepted.Generation, Behind: snap.Behind(), Troubles: r.node.troubles(), Clocks: r.clocks,
		Coverage: wire.NewCoverage(withoutLast(r.hidden, snap.Coverage())),
	}
	r.gaps = snap.Gaps()
	r.standing.Coverage.LogGaps = uint32(len(r.gaps))
	r.standing.Coverage.LastGap, r.standing.Coverage.LastMisplaced = snap.LastFlaws()
	r.standing.Coverage.SetWrittenOff(snap.WrittenOff())
	r.standing.Coverage.SetRevisions(snap.Revision(), snap.RevisionsAfter(r.request.KnownRevision))
	r.node.store.HearRevision(r.request.KnownRevision)
	r.node.settings.hear(r.request.Settings)
	r.standing.Receipts = r.node.witness.hearReceipts(r.request)
	r.standing.Stamp = r.node.witness.hear(r.request)
	r.standing.Tip, r.standing.Losses = wire.NewTip(snap.Tip(r.request.KnownSeq)), snap.Losses()
	r.standing.Tip.Seq = 0 // the snapshot has it
	for i, t := range r.request.Tips[:min(len(r.request.Tips), lineage.MaxTips)] {
		if snap.Holds(t.Lineage()) {
			r.standing.Held |= 1 << i
		}
	}
	if r.request.GetHello() != nil || len(r.request.Tips) > 0 {
		r.standing.Stretch = r.node.stretch.Load()
	}
	r.standing.Owed = r.debts.tell(snap, r.request.KnownOwed)
	if snap.accepted.Generation != r.request.KnownGeneration {
		r.standing.Forgiven = snap.accepted.Forgiven
	}
}

func (r *replier) send(reply *wire.Reply) error {
	r.broken = true // if this panics
	if r.standing != nil {
		r.uptimes.tell(r.standing, r.heard.Uptime)
		r.node.feeds.presume()
		r.standing.Feeds = r.feeds.tell(r.node.feeds, r.gaps, r.request.GetReads() != nil)
	}
	reply.Snapshot, reply.Standing, r.snapshot, r.standing = r.snapshot, r.standing, nil, nil
	body, err := r.answering.Write(reply)
	if err == nil {
		err = r.transmit(body)
	}
	r.broken = err != nil
	return err
}

// troubles sums up what a person should look at, since nobody is on site to read the log.
func (n *Node) troubles() uint32 {
	var sum wire.Trouble
	health := n.store.Health()
	if health.DiskError != nil || health.Damage != nil {
		sum |= wire.Trouble_TROUBLE_DISK
	}
	if health.NearKeyLimit() || health.DiskLow {
		sum |= wire.Trouble_TROUBLE_NEARLY_FULL
	}
	if n.backups != nil && n.backups.isOverdue() {
		sum |= wire.Trouble_TROUBLE_BACKUP_OLD
	}
	if health.Unvouched() {
		sum |= wire.Trouble_TROUBLE_UNVOUCHED
	}
	if health.Unconfirmed() {
		sum |= wire.Trouble_TROUBLE_UNCONFIRMED
	}
	if health.AwaitsProducers() {
		sum |= wire.Trouble_TROUBLE_UNHEARD
	}
	if health.BeyondReplay() {
		sum |= wire.Trouble_TROUBLE_BEYOND_REPLAY
	}
	if identity := n.config.Identity; identity.InTrouble() || identity.ExpiresWithin(httpapi.ExpiryNotice) {
		sum |= wire.Trouble_TROUBLE_CERTIFICATE
	}
	return uint32(sum)
}
