package fleet

import (
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/proof"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

const (
	// pollEvery is how stale a mark may grow when no question refreshes it.
	pollEvery = 5 * time.Second
	// pollSpacing is the mean time between the polls of branches that last answered at the same moment, if pollEvery leaves room.
	pollSpacing = 200 * time.Microsecond
	// Polls fall due only on multiples of pollGrid. Waking the process costs more than a poll, so one wake-up serves many.
	pollGrid = 100 * time.Millisecond
	// pollBehindEvery is how soon a branch that has caught up is seen to be up.
	pollBehindEvery = 500 * time.Millisecond
	// Being behind can last for days, so the quick polls stop while nothing arrives.
	pollBehindIdleEvery = 1500 * time.Millisecond
	// Whatever a branch replies, this much time passes before its next poll, or pollRetry after a failure.
	pollPause, pollRetry = 250 * time.Millisecond, time.Second
	// exchangeTimeout ends a request that a connected branch holds up. The time that a long message needs on its link does not count.
	exchangeTimeout = 30 * time.Second
	// exchangeLimit ends a reply that trickles. An eighth of the share of a link of 128 Kb/s carries the longest debt and reply in that time.
	exchangeLimit = 20 * time.Minute
)

// facts are what a branch has said of itself on one connection.
type facts struct {
	certificate *x509.Certificate
	build       string
	epoch       uint64
	place       uint64
	// disagreement, if set, bars the connection from everything but polls. Those still raise the mark, unless foreign is set.
	disagreement error
	// foreign means that it has another secret, so its progress and tips cannot be held against the mark.
	foreign bool
	// progress is the branch's whole progress at seq.
	seq      uint64
	progress branchmark.Progress
	// tip is the end of its lineage at seq. whole means that its newest snapshot held every tip of the mark.
	tip   lineage.Tip
	whole bool
	// apartFrom is a counted snapshot that has been shown to be of another disk, or nil.
	apartFrom *lineage.Point
	// accepted has the newest generation that the branch has reported, with its forgiven epochs.
	accepted branchmark.Mark
	behind   bool
	troubles uint32
	feeds    []client.Feed
	gaps     logGaps
	clock    clockSample
}

// A session is one connection of one process. Its branch's mu guards all but branch, conn, caller, cert, serial, sender and wake.
type session struct {
	branch *branch
	conn   *link.Conn
	caller *wire.Caller
	// prefetchConn never changes.
	prefetchConn func()
	// cert is its certificate, which has that serial.
	cert   *x509.Certificate
	serial string
	sender proof.Sender
	twin   farTwin
	// wake asks for a poll now.
	wake chan struct{}

	facts
	// greeted is when the hello arrived.
	greeted time.Time
	// answered is when the newest request that the process has replied to was sent.
	answered time.Time
	// polled is when the last poll began.
	polled time.Time
	// debt is what the branch is yet to be told, or nil; told is what it has confirmed.
	debt     *wire.Debt
	told     branchmark.Mark
	toldTips []*wire.Tip
	// knownOwed is the id of the last of the branch's own debts that have gone into the mark.
	knownOwed uint64
	stopping  bool
	// rules are those under which its certificate was last admitted.
	rules roster.Rules
	// stamp is the one that the branch has last shown, and offered the last that it was polled for.
	stamp    shownStamp
	offered  string
	receipts heldReceipts
}

// A basis is what was known before a request was sent. The reply is checked against that, and not against what is known when it arrives.
type basis struct {
	at time.Time
	// wall is the coordinator's wall clock at that time.
	wall     time.Time
	clock    clockSample
	mark     branchmark.Mark
	seq      uint64
	progress branchmark.Progress
	accepted branchmark.Mark
	epoch    uint64
	tip      lineage.Tip
	whole    bool
}

func newSession(b *branch, conn *link.Conn) *session {
	// If the branch names no stretch, the connection is one.
	tip := lineage.Tip{Stretch: rand.Uint32() | 1}
	serial := pki.Serial(conn.Certificate())
	entry, _ := b.fleet.ledger.Roster().Find(b.name)
	return &session{
		branch: b, conn: conn, caller: wire.NewCaller(wire.SlotsFor(entry.Kbps)), cert: conn.Certificate(),
		serial: serial, sender: senderOf(serial, b.fleet.theftTag()), wake: make(chan struct{}, 1),
		prefetchConn: conn.Prefetcher(), facts: facts{certificate: conn.Certificate(), tip: tip},
	}
}

// run greets the branch, and then polls it whenever questions have not.
func (s *session) run(ctx context.Context) {
	b := s.branch
	defer func() {
		b.mu.Lock()
		s.stopping = ctx.Err() != nil
		b.mu.Unlock()
		b.remove(s)
	}()
	err := s.greet(ctx)
	b.endGreeting(s, err)
	if err != nil {
		if ctx.Err() == nil {
			b.fleet.log.Info("a branch did not say hello", "branch", b.name, "error", err)
			s.conn.Close("no hello: " + err.Error())
		}
		return
	}
	pause := b.fleet.pollPause()
	var notBefore time.Time
	for idle := false; ; {
		due := s.nextPoll(pause, idle)
		select {
		case <-ctx.Done():
			return
		case <-s.conn.Done():
			return
		case <-s.wake:
		case <-s.conn.Knocks():
		case <-time.After(time.Until(due)):
			if s.nextPoll(pause, idle).After(due) && !s.lacksReceipts() {
				pause = b.fleet.pollPause()
				continue
			}
		}
		if pause := time.Until(notBefore); pause > 0 {
			select {
			case <-ctx.Done():
				return
			case <-s.conn.Done():
				return
			case <-time.After(pause):
			}
		}
		// Settled notices a stall. Calling it first lets this poll count as the branch's answer after the stall, so no second is needed.
		b.fleet.Settled()
		moved, err := s.poll(ctx, link.Background)
		rest := pollPause
		pause, idle = pollEvery, !moved
		if err != nil {
			b.fleet.log.Debug("a poll failed", "branch", b.name, "error", err)
			rest = pollRetry
		}
		notBefore = time.Now().Add(rest)
	}
}

// pollPause is the pause after a hello or a question. It is random, or branches that have answered together would be polled together.
func (f *Fleet) pollPause() time.Duration {
	return pollEvery - rand.N(1+min(time.Duration(len(f.ledger.Roster().Entries))*pollSpacing, pollEvery/2))
}

func (s *session) nextPoll(pause time.Duration, idle bool) time.Time {
	s.branch.mu.Lock()
	defer s.branch.mu.Unlock()
	switch {
	case s.behind && idle:
		pause = pollBehindIdleEvery
	case s.behind:
		pause = pollBehindEvery
	}
	due := s.answered.Add(max(pause-s.twin.sooner, 0))
	return due.Add(-(due.Sub(s.branch.fleet.origin) % pollGrid))
}

// end drops the session now, without waiting for its goroutine to notice.
func (s *session) end(reason string) {
	s.branch.remove(s)
	s.conn.Close(reason)
}

func (s *session) greet(ctx context.Context) error {
	b, ours, named := s.branch, s.branch.fleet.config.Hello, s.branch.fleet.nameReceipts()
	reply, before, err := s.exchange(ctx, &wire.Request{Body: &wire.Request_Hello{Hello: ours}, Receipts: named}, link.Urgent)
	if err != nil {
		return err
	}
	if bad := checkHello(reply); bad != nil {
		return b.blame(bad)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s.greeted, s.epoch, s.build = time.Now(), reply.Snapshot.Epoch, printable(reply.GetHello().Build)
	s.disagreement, s.place = wire.Disagreement(ours, reply.GetHello()), reply.GetHello().Place
	s.foreign = wire.Foreign(ours, reply.GetHello()) != nil
	if s.disagreement != nil {
		b.fleet.log.Warn("a branch has connected, but cannot be counted", "branch", b.name, "why", s.disagreement)
	}
	s.hearStamp(reply.Standing)
	s.hearReceipts(named, reply.Standing.GetReceipts())
	b.add(s)
	s.observe(reply, before)
	if s.dueStamp() != nil {
		signal(s.wake)
	}
	return nil
}

// poll asks how far the branch has got, tells it any debt, and reports whether its seq moved.
func (s *session) poll(ctx context.Context, priority link.Priority) (moved bool, err error) {
	s.branch.mu.Lock()
	debt, receipts, duplicate := s.debt, s.dueReceipts(), s.branch.judge().duplicate
	s.polled = time.Now()
	select {
	case <-s.wake: // whoever asked for a poll has one now
	default:
	}
	s.branch.mu.Unlock()
	request := &wire.Request{Receipts: receipts, Duplicate: duplicate}
	if debt != nil {
		request.Body, priority = &wire.Request_Owe{Owe: debt}, link.Urgent
	}
	reply, before, err := s.exchange(ctx, request, priority)
	if err != nil {
		return false, err
	}
	s.branch.mu.Lock()
	defer s.branch.mu.Unlock()
	if debt != nil && reply.Refusal == nil {
		s.confirm(debt)
	}
	s.observe(reply, before)
	if receipts != nil {
		s.hearReceipts(receipts, reply.Standing.GetReceipts())
	}
	if reply.Refusal != nil {
		return false, errors.New(printable(reply.Refusal.Detail))
	}
	return s.seq > before.seq, nil
}

// confirm notes that the branch has recorded a debt. The caller holds the branch's mu.
func (s *session) confirm(debt *wire.Debt) {
	s.told = s.told.Merge(branchmark.Mark{Generation: debt.Generation, Progress: debt.Progress})
	s.toldTips = debt.Tips
	// Any debt that arose meanwhile is found again by the next poll.
	s.debt = nil
}

// exchange sends one of the session's own requests. The reply has a snapshot.
func (s *session) exchange(ctx context.Context, request *wire.Request, priority link.Priority) (*wire.Reply, basis, error) {
	s.branch.mu.Lock()
	before := s.basis(time.Now(), s.branch.account.Mark())
	if s.tellStamp(request).Stamp != nil {
		priority = link.Urgent // a confirmation may be waiting for it
	}
	request.KnownOwed = s.knownOwed
	s.branch.mu.Unlock()
	request.KnownSeq, request.KnownGeneration = before.seq, before.accepted.Generation
	request.Tips, request.KnownRevision = before.tipsToAsk(), before.mark.Revisions.Latest()
	body, exchange, err := s.caller.Ask(s.branch.fleet.tellTime(request, before.clock))
	if err != nil {
		return nil, before, err
	}
	defer exchange.Drop()
	call := s.conn.Call(ctx, link.Request{Body: body, Priority: priority, MaxReply: maxSessionReply})
	// Questions can starve a Background poll, and a debt or a stamp must not wait long behind it.
	body, err = awaitReply(ctx, call, func() bool { return priority == link.Background && len(s.wake) > 0 })
	if bad := s.linkViolation(err); bad != nil {
		return nil, before, bad
	} else if err != nil {
		return nil, before, err
	}
	reply, bad := s.decode(exchange, body, &before, new(wire.Room))
	if bad != nil {
		return nil, before, bad
	} else if reply.Snapshot == nil {
		return nil, before, errors.New("the branch refused: " + printable(reply.Refusal.Detail))
	}
	return reply, before, nil
}

// An openCall is a link.Call.
type openCall interface {
	Next(context.Context) ([]byte, error)
	Progress() link.Progress
	Cancel()
}

// awaitReply waits for as long as the branch keeps the call moving, up to exchangeLimit.
// After exchangeTimeout, and at least that often from then on, it also gives up if yields says so.
func awaitReply(ctx context.Context, call openCall, yields func() bool) ([]byte, error) {
	for began, wait := time.Now(), exchangeTimeout; ; {
		step, cancel := context.WithTimeout(ctx, wait)
		body, err := call.Next(step)
		timedOut := step.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil {
			return body, nil
		}
		held := call.Progress()
		wait = min(exchangeTimeout-max(held.Silence, held.Work), exchangeLimit-time.Since(began))
		if !timedOut || yields() || wait < pollGrid {
			call.Cancel()
			return nil, err
		}
	}
}

func (s *session) basis(now time.Time, mark branchmark.Mark) basis {
	return basis{
		at: now, wall: s.branch.fleet.config.Now().Round(0), clock: s.clock, mark: mark, seq: s.seq, progress: s.progress, accepted: s.accepted,
		epoch: s.epoch, tip: s.tip, whole: s.whole,
	}
}

// complete returns what a standing says, with what it leaves out because the request knew it.
func (b basis) complete(standing *wire.Standing) branchmark.Mark {
	got := branchmark.Mark{Generation: standing.GetGeneration(), Forgiven: standing.GetForgiven(), Progress: b.progress.Join(standing.GetProgress())}
	if got.Generation == b.accepted.Generation {
		got.Forgiven = b.accepted.Forgiven
	}
	return got
}

// observe updates the session and the mark from a checked reply, whose snapshot was pinned for
// this very request. It returns why the snapshot may not be counted, or nil. The caller holds the branch's mu.
func (s *session) observe(reply *wire.Reply, before basis) *Absence {
	b, standing := s.branch, reply.Standing
	s.hearStamp(standing)
	seq := reply.Snapshot.Seq
	got := before.complete(standing)
	got.Seen, got.WrittenOff = b.fleet.seenAt(reply.Snapshot), readWrittenOff(standing.GetCoverage())
	got.Revisions = standing.GetCoverage().NewRevisions()
	lacking := got.Lacks(before.mark)
	tip := before.completeTip(reply, got.Progress)
	var unheld []lineage.Tip
	unheld, got.Tips = before.holdTips(got.TipsToHold(before.mark), tip, standing.GetHeld())
	behind := len(unheld) > 0 || len(lacking) > 0 || standing.GetBehind()
	// Replies overtake one another, and only the newest says how things stand.
	newest := !before.at.Before(s.answered)
	// Coverage is in terms of the branch's own counters and retention.
	if !behind && s.disagreement == nil {
		got.Coverage = standing.GetCoverage().Item(s.epoch, seq)
	}
	if seq > s.seq || seq == s.seq && newest {
		s.tip = tip
	}
	if seq > s.seq {
		s.seq, s.progress = seq, got.Progress
	}
	if got.Generation > s.accepted.Generation {
		s.accepted = branchmark.Mark{Generation: got.Generation, Forgiven: got.Forgiven}
	}
	if told := standing.GetFeeds(); told != nil {
		s.feeds = readFeeds(told)
		if s.notFed() {
			b.fleet.onceNotFed.Store(b.name, true)
		}
	}
	if newest {
		s.answered, s.troubles = before.at, standing.GetTroubles()
		had := s.gaps
		s.gaps.hear(standing)
		same := had.count == s.gaps.count && slices.Equal(had.newest, s.gaps.newest)
		if last := b.dateGaps(standing.GetCoverage(), seq, same); last != b.lastGap || s.gaps.count != b.gaps {
			b.gaps, b.lastGap = s.gaps.count, last
			b.change(b.absence, b.epoch)
		}
		if behind && !s.behind {
			signal(s.wake)
		}
		s.noteSetback(tip, unheld, standing.GetLosses(), behind)
		s.behind, s.whole = behind, len(unheld) == 0
		s.measureClock(reply, instant{before.at, before.wall})
	}
	s.lookForTwin(before.at, before.mark.Epochs)
	v := b.judge()
	if s.foreign {
		return unreachable(s.disagreement.Error())
	}
	// Enforce may have yet to end the connection.
	if b.fleet.ledger.Revoked(s.serial) {
		return unreachable(detailRevoked)
	} else if b.fleet.config.Identity.PredatesMissedRotation(s.cert) {
		return unreachable(roster.ErrMissedRotation.Error()) // it may be a thief, whose batches would stay in the mark
	}
	// What a branch with other settings has acknowledged must not be missed either, nor what a twin has, whichever of the two is stopped.
	mark := before.mark.Observe(s.epoch, got)
	if owed := standing.GetOwed(); owed != nil {
		mark.Progress, s.knownOwed = mark.Progress.Join(owed.Progress), owed.Id
	}
	b.account.RaiseBy(s.serial, mark)
	if v.duplicate {
		// Each would be told of the other's batches for as long as both run.
		return unreachable(detailDuplicate)
	}
	vouches := isUnvouched(standing.GetTroubles()) && before.mark.VouchesFor(got)
	if !standing.GetBehind() {
		s.toldTips = nil // it holds any that it still remembers
	}
	if got.Generation < mark.Generation || len(lacking) > 0 || len(unheld) > 0 || vouches {
		s.owe(branchmark.Mark{Generation: mark.Generation, Forgiven: mark.Forgiven, Progress: lacking, Tips: unheld}, vouches)
	}
	if s.disagreement != nil {
		return unreachable(s.disagreement.Error())
	}
	if behind {
		return &Absence{Reason: client.Behind, Detail: detailBehind}
	}
	if v.detail == detailSuccessor {
		return unreachable(detailSuccessor)
	}
	return nil
}

// owe has the next poll tell the branch of a debt, or just of a newer generation, unless the branch has already confirmed it.
// A debt that vouches is told for as long as the branch waits for one.
func (s *session) owe(debt branchmark.Mark, vouches bool) {
	if vouches || !s.hasTold(debt.Tips) || s.told.Generation < debt.Generation || !s.told.Covers(debt) {
		s.debt = &wire.Debt{Generation: debt.Generation, Forgiven: debt.Forgiven, Progress: debt.Progress, Tips: wireTips(debt.Tips), Vouches: vouches}
		signal(s.wake)
	}
}

func isUnvouched(troubles uint32) bool { return troubles&uint32(wire.Trouble_TROUBLE_UNVOUCHED) != 0 }
