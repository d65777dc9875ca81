package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/poison"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/pki"
)

// These tests script a branch, to reach orders of events and replies that a real
// one seldom or never gives. Package coordinator tests the real nodes together.

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type rig struct {
	*Fleet
	t         testing.TB
	authority *pki.Authority
}

// newRig runs a fleet whose roster is b0000 and so on.
func newRig(t testing.TB, branches int) *rig {
	r := openRig(t)
	r.run(branches)
	return r
}

// openRig has no roster yet, and does not run.
func openRig(t testing.TB) *rig {
	tier.Slow(t)
	authority, log := must(pki.Init(t.TempDir())), slog.New(slog.DiscardHandler)
	identity, store := must(pki.Load(authority.Path(pki.Coordinator))), must(roster.OpenFile(filepath.Join(t.TempDir(), "db"), log))
	t.Cleanup(func() { must(0, store.Close()) })
	hello := wire.NewHello("", identity.Secret(), item.DefaultCounters(), time.Hour, 0)
	return &rig{must(New(Config{Addr: "127.0.0.1:0", Identity: identity, Ledger: roster.NewLedger(store, log), Hello: hello, Logger: log})), t, authority}
}

func (r *rig) run(branches int) {
	text := "name,kbps,region\n"
	for i := range branches {
		text += fmt.Sprintf("b%04d,100000,r%02d\n", i, i%48)
	}
	must(0, r.ledger.Load(r.t.Context()))
	must(r.ledger.SetRoster(r.t.Context(), must(roster.Parse([]byte(text))), client.RosterEdit{}))
	done := make(chan error)
	go func() { done <- r.Run(r.t.Context()) }()
	r.t.Cleanup(func() { must(0, <-done) })
}

func (r *rig) member() *Member { return &r.Members().All[0] }

// judgement returns how the first branch stands.
func (r *rig) judgement() judgement {
	b := r.branch(first)
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.judge()
}

// A puppet is a branch with one producer, p, whose batch number is its seq.
type puppet struct {
	hello *wire.Hello
	stop  context.CancelFunc
	knock atomic.Pointer[func()]
	// reads hands each Read to the test, which replies through the channel and closes it.
	reads chan chan *wire.Reply

	mu   sync.Mutex
	seq  uint64
	owed map[string]uint64
	// asked holds every request. edit, if set, changes the replies to all but reads.
	asked []*wire.Request
	edit  func(*wire.Request, *wire.Reply)
}

// connect runs a puppet and waits until it has said hello.
func (r *rig) connect(name string, seq uint64, hello *wire.Hello) *puppet {
	p := r.dial(name, &puppet{hello: hello, seq: seq})
	eventually(r.t, name+" has connected", func() bool { return r.branch(name).answeredSince(time.Time{}) })
	return p
}

func (r *rig) dial(name string, p *puppet) *puppet {
	var ctx context.Context
	ctx, p.stop = context.WithCancel(r.t.Context())
	p.reads = make(chan chan *wire.Reply)
	identity := must(pki.Load(must(r.authority.Issue(name, pki.DefaultLifetime))))
	var dialling sync.WaitGroup
	dialling.Go(func() {
		must(0, link.Dial(ctx, link.DialConfig{Identity: identity, Coordinators: []string{r.Addr()}, NewHandler: func() link.Handler { return &puppetSession{puppet: p} }}))
	})
	r.t.Cleanup(dialling.Wait)
	return p
}

func (p *puppet) Close() {}

// A puppetSession is one of a puppet's connections.
type puppetSession struct {
	*puppet
	callee wire.Callee
}

func (p *puppetSession) Serve(ctx context.Context, body []byte, send func([]byte) error) error {
	request := &wire.Request{}
	answering, err := p.callee.Hear(body, request)
	if errors.Is(err, wire.ErrGivenUp) {
		return err
	}
	must(0, err)
	p.mu.Lock()
	p.asked = append(p.asked, request)
	p.mu.Unlock()
	if request.GetReads() != nil {
		pages := make(chan *wire.Reply)
		p.reads <- pages
		for {
			select {
			case page, ok := <-pages:
				if !ok {
					return nil
				}
				body, err := answering.Write(page)
				if err != nil {
					body = []byte{0xff} // what cannot be encoded is sent as what cannot be decoded
				}
				_ = send(body)
			case <-ctx.Done():
				return nil
			}
		}
	}
	p.mu.Lock()
	reply := at(p.seq)
	reply.Parts = nil
	if debt := request.GetOwe(); debt != nil {
		p.owed = debt.Progress
	}
	if request.GetHello() != nil {
		reply.Snapshot.Epoch, reply.Hello = 7, p.hello
	}
	if p.edit != nil {
		p.edit(request, reply)
	}
	p.mu.Unlock()
	return send(must(answering.Write(reply)))
}

func (p *puppet) advance(seq uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seq = seq
}

func at(seq uint64) *wire.Reply {
	return &wire.Reply{
		Snapshot: &wire.Snapshot{Seq: seq, TakenAtMillis: time.Now().UnixMilli()},
		Standing: &wire.Standing{Progress: map[string]uint64{"p": seq}},
		Parts:    []*wire.Part{{}},
	}
}

// A pagedCall is a call, and the pages that it has delivered.
type pagedCall struct {
	*Call
	pages chan Reply
}

// read starts a first round, and returns the function that has the puppet answer it.
func (p *puppet) read(t testing.TB, m *Member) (pagedCall, func(pages ...*wire.Reply) (Part, error)) {
	return p.round(t, m, true)
}

func (p *puppet) round(t testing.TB, m *Member, first bool) (pagedCall, func(pages ...*wire.Reply) (Part, error)) {
	call := pagedCall{pages: make(chan Reply, 1)}
	call.Call = m.Call(&wire.Reads{Reads: []*wire.Read{{}}, Take: first}, link.Request{Paged: true}, func(r Reply) { call.pages <- r })
	t.Cleanup(call.Cancel)
	replies := <-p.reads
	return call, func(pages ...*wire.Reply) (Part, error) {
		go func() {
			defer close(replies)
			for _, page := range pages {
				replies <- page
			}
		}()
		return next(call)
	}
}

// next returns the next page of the reply to a single read.
func next(call pagedCall) (Part, error) {
	room := new(Room)
	parts, absence := (<-call.pages).Parts(room)
	// The fleet must keep none of the room's messages.
	reply := &room.messages.Reply
	for _, p := range reply.Parts {
		poison.Messages(p.Snapshot, p)
	}
	poison.Messages(reply.Snapshot, reply.Standing.GetCoverage(), reply.Standing.GetTip(), reply.Standing, reply)
	call.Resume()
	if absence == nil {
		absence = parts[0].Absence
	}
	if absence != nil {
		return Part{}, absence
	}
	return parts[0], nil
}

func reason(err error) client.Reason {
	if absence, ok := errors.AsType[*Absence](err); ok {
		return absence.Reason
	}
	return ""
}

func TestAnOvertakenReplyIsNoLoss(t *testing.T) {
	r := newRig(t, 1)
	p := r.connect("b0000", 1, r.config.Hello)
	_, slow := p.read(t, r.member())
	_, fast := p.read(t, r.member())
	p.advance(9)
	must(fast(at(9)))
	if reply, err := slow(at(2)); err != nil || reply.Snapshot.Epoch != 7 {
		t.Fatalf("the older snapshot gave %v, %v", reply, err)
	}
	if m, mark := r.judgement(), r.ledger.Mark("b0000"); m.state != client.StateUp || mark.Progress["p"] != 9 {
		t.Errorf("the branch is %s, with the mark %v", m.state, mark)
	}
}

func TestAnotherCoordinatorsMarkBindsOnlyLaterQuestions(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	p := r.connect("b0000", 1, r.config.Hello)
	_, earlier := p.read(t, r.member())
	r.ledger.Raise("b0000", branchmark.Mark{Progress: branchmark.Progress{"p": 5}})
	_, later := p.read(t, r.member())
	must(earlier(at(1)))
	if _, err := later(at(1)); reason(err) != client.Behind || r.judgement().state != client.StateBehind {
		t.Fatalf("got %v, and the branch is %s", err, r.judgement().state)
	}
	eventually(t, "the branch is told its debt", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return maps.Equal(p.owed, map[string]uint64{"p": 5})
	})
	p.advance(5)
	eventually(t, "it is up after its replay", func() bool { return r.judgement().state == client.StateUp })
}

func TestRepliesThatCannotCount(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	p := r.connect("b0000", 5, r.config.Hello)
	refusal := func(code wire.Refusal_Code) *wire.Reply {
		return &wire.Reply{Refusal: &wire.Refusal{Code: code, Detail: "\x1b[2J" + strings.Repeat("x", 1<<16)}}
	}
	for i, c := range []struct {
		pages []*wire.Reply
		want  client.Reason
	}{
		{nil, client.Unreachable},
		{[]*wire.Reply{{}}, client.Unreachable},
		{[]*wire.Reply{at(4)}, client.Unreachable},
		{[]*wire.Reply{refusal(wire.Refusal_PIN_LOST)}, client.Restarted},
		{[]*wire.Reply{refusal(wire.Refusal_BEHIND)}, client.Behind},
		{[]*wire.Reply{refusal(99)}, client.Unreachable},
		{[]*wire.Reply{{Snapshot: at(5).Snapshot, Parts: []*wire.Part{{Refusal: refusal(wire.Refusal_BEHIND).Refusal}}}}, client.Behind},
	} {
		_, answer := p.read(t, r.member())
		if _, err := answer(c.pages...); reason(err) != c.want || len(err.Error()) > 1000 || strings.Contains(err.Error(), "\x1b") {
			t.Errorf("case %d: got %.80q, want %s", i, err, c.want)
		}
	}

	call, answer := p.read(t, r.member())
	must(answer(at(5), at(6), refusal(wire.Refusal_FAILED)))
	if page := must(next(call)); page.Snapshot.Seq != 5 {
		t.Errorf("a later page names seq %d", page.Snapshot.Seq)
	}
	for range 2 {
		if _, err := next(call); reason(err) != client.Unreachable {
			t.Errorf("a reply that failed halfway ended with %v", err)
		}
	}
	call, answer = p.read(t, r.member())
	must(answer(at(5)))
	if _, err := next(call); reason(err) != client.Unreachable {
		t.Errorf("a page that never came gave %v", err)
	}

	call, _ = p.read(t, r.member())
	p.stop()
	if _, err := next(call); reason(err) != client.Unreachable {
		t.Errorf("a lost connection gave %v", err)
	}
}

func TestANewRateInTheRosterReachesAnOpenConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.connect("b0000", 1, r.config.Hello)
	conn := r.judgement().session.conn
	eventually(t, "the link has been tested", func() bool { kbps, _ := conn.Measured(); return kbps > 200 })
	must(r.ledger.SetRoster(t.Context(), must(roster.Parse([]byte("name,kbps\nb0000,128\n"))), client.RosterEdit{Overwrite: true}))
	eventually(t, "the branch keeps to the new rate", func() bool { kbps, _ := conn.Measured(); return kbps == 128 })
}

func TestRemovalFromTheRosterEndsTheConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	p := r.connect("b0000", 1, r.config.Hello)
	call, _ := p.read(t, r.member())
	must(r.ledger.SetRoster(t.Context(), must(roster.Parse([]byte("name,kbps\nother,1\n"))), client.RosterEdit{Remove: true}))
	if _, err := next(call); reason(err) != client.Unreachable {
		t.Errorf("got %v", err)
	}
}

func TestARevocationReachesABranchThatHasYetToSayHello(t *testing.T) {
	r, asked := newRig(t, 1), make(chan struct{}, 1)
	r.dial(first, &puppet{hello: r.config.Hello, edit: func(*wire.Request, *wire.Reply) { signal(asked); <-t.Context().Done() }})
	<-asked
	b := r.branch(first)
	b.mu.Lock()
	conn := b.greeting[0].conn
	b.mu.Unlock()
	must(r.ledger.Revoke(t.Context(), client.Revocation{Serial: pki.Serial(conn.Certificate())}))
	r.Enforce()
	if conn.Err() == nil {
		t.Error("its hello would still put it to use")
	}
}

// A question looks only at the members that have Changed, and only if the count has risen.
func TestEveryChangeOfAMemberIsCounted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	m, other := r.member(), &r.Members().All[1]
	seen, _, count := m.Status(), other.Status(), r.Changes()
	await := func(what string, holds func() bool) {
		t.Helper()
		eventually(t, what, func() bool {
			if n := r.Changes(); n != count {
				count = n
				if m.Changed() {
					seen = m.Status()
				}
			}
			return holds()
		})
	}
	p := r.connect(first, 1, r.config.Hello)
	await("it has come", func() bool { return seen.Absence == nil && seen.Epoch == 7 })
	count = r.Changes()
	_, answer := p.read(t, m)
	must(answer(at(2)))
	if r.Changes() != count || other.Changed() {
		t.Error("a reply counted as a change")
	}
	p.stop()
	await("it has gone", func() bool { return seen.Absence != nil })
	r.dial(first, &puppet{hello: r.config.Hello, seq: 2, edit: func(_ *wire.Request, reply *wire.Reply) { reply.Snapshot.Epoch = 8 }})
	await("it has restarted", func() bool { return seen.Epoch == 8 })
	count = r.Changes()
	must(r.ledger.SetRoster(t.Context(), must(roster.Parse([]byte("name,kbps\nb0000,1\n"))), client.RosterEdit{Remove: true, Overwrite: true}))
	if r.Changes() == count || r.member().Kbps != 1 {
		t.Error("a new roster did not count as a change")
	}
}

func TestABranchThatDialsBeforeTheRosterIsReadIsNotRefused(t *testing.T) {
	r := openRig(t)
	identity, admitted := must(pki.Load(must(r.authority.Issue(first, pki.DefaultLifetime)))), make(chan error, 1)
	go func() {
		_, err := r.admitOnceRunning(first, identity.Certificate())
		admitted <- err
	}()
	time.Sleep(20 * time.Millisecond)
	r.run(1)
	if err := <-admitted; err != nil {
		t.Error(err)
	}
}

func TestWhenANewCoordinatorHasSettled(t *testing.T) {
	const second = time.Second
	for _, c := range []struct {
		what string
		roll
		age, quiet time.Duration
		want       bool
	}{
		{"all are here", roll{2400, 0, 0}, 0, 0, true},
		{"they are still arriving", roll{2400, 10, 10}, 20 * second, second, false},
		{"they never stop arriving", roll{2400, 10, 10}, 30 * second, 0, true},
		{"the usual few are out", roll{2400, 24, 24}, 6 * second, 4 * second, true},
		{"a straggler may yet come", roll{2400, 1, 1}, 4 * second, 2 * second, false},
		{"most have yet to notice the restart", roll{2400, 2000, 2000}, 6 * second, 4 * second, false},
		{"one of three died with the coordinator", roll{3, 1, 1}, 10 * second, 9 * second, true},
		{"the first may be on their way", roll{3, 3, 0}, 3 * second, 3 * second, false},
		{"nobody has been started", roll{3, 3, 0}, 4 * second, 4 * second, true},
		{"one of three was down long before", roll{3, 1, 0}, 2 * second, 2 * second, true},
	} {
		if got := c.settled(time.Hour, c.age, c.quiet); got != c.want {
			t.Errorf("%s: got %v", c.what, got)
		}
	}
	// Branches fail and return all the time, and a question waits only 15 s.
	if restless := (roll{36, 9, 9}); !restless.settled(5*second, 10*second, 0) || restless.settled(5*second, 9*second, 0) {
		t.Error("after a short stall it does not wait for 10 s")
	}

	r := newRig(t, 4)
	r.connect("b0000", 1, r.config.Hello)
	r.ledger.Raise("b0001", branchmark.Mark{Seen: time.Now().Unix()})
	r.ledger.Raise("b0002", branchmark.Mark{Seen: time.Now().Add(-time.Hour).Unix()})
	if got := r.callRoll(time.Time{}, time.Now().Add(-time.Minute).Unix()); got != (roll{branches: 4, absent: 3, expected: 1}) {
		t.Errorf("got %+v", got)
	}
}

func TestAStalledCoordinatorSettlesAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	p := r.connect("b0000", 1, r.config.Hello)
	<-r.Settled()
	p.mu.Lock()
	r.mu.Lock()
	r.ticked = r.ticked.Add(-time.Minute)
	settled := r.settledLocked()
	early := isClosed(settled)
	r.mu.Unlock()
	p.seq = 2
	p.mu.Unlock()
	<-settled
	if early || r.ledger.Mark("b0000").Progress["p"] != 2 {
		t.Error("it did not wait to hear from its branch")
	}
}

// In a large and busy fleet a sweep can take seconds. If that passed for a stall, every branch would be polled on top of the load.
func TestASlowSweepIsNoStall(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	r.connect(first, 1, r.config.Hello)
	<-r.Settled()
	b, blocked := r.branch(first), time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	eventually(t, "the watch has gone on without the sweep", func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.ticked.Sub(blocked) > 2*sweepEvery
	})
}

// A coordinator whose clock is slow by less than the tolerance must not pass its error on.
func TestACorrectionGivesTheMajoritysTime(t *testing.T) {
	const slow = 20 * time.Second
	r := newRig(t, 3)
	for i := range 3 {
		r.dial(fmt.Sprintf("b%04d", i), &puppet{hello: r.config.Hello, seq: 1, edit: func(_ *wire.Request, reply *wire.Reply) {
			reply.Snapshot.TakenAtMillis += slow.Milliseconds()
		}})
	}
	var told *wire.Clocks
	eventually(t, "there is a majority", func() bool {
		r.countClocks()
		told = r.tellTime(&wire.Request{}, clockSample{at: r.now(), clocks: &wire.Clocks{}}).Correction
		return told != nil
	})
	if moved := time.Duration(told.TimeMillis) * time.Millisecond; moved < slow-clockPrecision || moved > slow {
		t.Errorf("the correction was moved by %v", moved)
	}
}

func BenchmarkMembers(b *testing.B) {
	const branches = 2400
	r := newRig(b, branches)
	for i := range branches {
		r.connect(fmt.Sprintf("b%04d", i), 1, r.config.Hello)
	}
	for b.Loop() {
		for _, m := range r.Members().All {
			m.Status()
		}
	}
}
