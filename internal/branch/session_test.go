package branch

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/transport/link"
)

// ask serves a request, calls meanwhile as each page is sent, and returns the first.
func ask(t *testing.T, s link.Handler, request *wire.Request, meanwhile ...func()) (first *wire.Reply) {
	t.Helper()
	body, exchange, err := wire.NewCaller(0).Ask(request)
	check(t, err)
	check(t, s.Serve(t.Context(), body, func(page []byte) error {
		for _, f := range meanwhile {
			f()
		}
		if first != nil {
			return nil
		}
		first = &wire.Reply{}
		return exchange.Read(page, first)
	}))
	return first
}

// reading returns the request of a later round.
func reading(reads ...*wire.Read) *wire.Request {
	for _, read := range reads {
		read.Ask = cmp.Or(read.Ask, &wire.Ask{})
	}
	return &wire.Request{Body: &wire.Request_Reads{Reads: &wire.Reads{Reads: reads}}}
}

// taking returns the request of some first rounds.
func taking(reads ...*wire.Read) *wire.Request {
	request := reading(reads...)
	request.GetReads().Take = true
	return request
}

// freeing returns a later round that frees the pins below its own, except some.
func freeing(pin uint64, lingering ...uint64) *wire.Request {
	request := reading(&wire.Read{Pin: pin})
	request.GetReads().OldestPin, request.GetReads().LingeringPins = pin, lingering
	return request
}

// refusalOf returns the refusal of a whole request, or of its first read.
func refusalOf(reply *wire.Reply) *wire.Refusal {
	if len(reply.Parts) > 0 {
		return reply.Parts[0].Refusal
	}
	return reply.Refusal
}

func lost(reply *wire.Reply) bool { return refusalOf(reply).GetCode() == wire.Refusal_PIN_LOST }

func TestAWatchInABulkLoadGetsOnlyTheTotalAndHoldsNoPin(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const keys = 50_000
	n, body := startWith(t, 1000), []byte("key\trequests\n")
	for i := range keys {
		body = append(body, "/"+strconv.Itoa(i)+"\t2\n"...)
	}
	want(t, post(t, n, "", string(body)), "200", "")
	s := n.newSession()
	defer s.Close()
	parts := ask(t, s, taking(&wire.Read{Pin: 1, Ask: &wire.Ask{Rising: 1}}, &wire.Read{Pin: 2, Ask: &wire.Ask{Rising: 1, Leaders: 1}})).Parts
	if parts[0].Tell.Total != 2*keys || parts[1].Tell.Total != 2*keys || parts[1].Tell.Leaders == nil {
		t.Errorf("it tells %v", parts)
	}
	if !lost(ask(t, s, reading(&wire.Read{Pin: 1}))) || lost(ask(t, s, reading(&wire.Read{Pin: 2}))) {
		t.Error("it has not freed just the watch's pin")
	}
}

func TestAQuestionReadsOneSnapshotOrNone(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	s := n.newSession()
	post(t, n, "", oneUpdate)
	ask(t, s, taking(&wire.Read{Pin: 1}))
	post(t, n, "", oneUpdate)
	ask(t, s, taking(&wire.Read{Pin: 2}))
	post(t, n, "", oneUpdate)
	for _, pin := range []uint64{1, 2} {
		if got := ask(t, s, reading(&wire.Read{Pin: pin})).Snapshot.GetSeq(); got != pin {
			t.Errorf("pin %d is at seq %d", pin, got)
		}
	}
	if first, second := testutil.ToFloat64(n.reads.WithLabelValues("1")), testutil.ToFloat64(n.reads.WithLabelValues("2")); first != 2 || second != 2 {
		t.Errorf("counted %v first rounds and %v second ones", first, second)
	}
	if !lost(ask(t, n.newSession(), reading(&wire.Read{Pin: 1}))) {
		t.Error("a later round was served on another connection")
	}
	ask(t, s, freeing(2, 1))
	if lost(ask(t, s, reading(&wire.Read{Pin: 1}))) {
		t.Error("a lingering pin was freed")
	}
	if lost(ask(t, s, freeing(2))) || !lost(ask(t, s, reading(&wire.Read{Pin: 1}))) {
		t.Error("oldest_pin did not free just the older pin")
	}
	for pin := range uint64(3 * wire.MaxPins) {
		ask(t, s, taking(&wire.Read{Pin: 10 + pin}))
	}
	if got := testutil.ToFloat64(n.pins); got != wire.MaxPins {
		t.Errorf("%v snapshots are pinned", got)
	}
	s.Close()
	if testutil.ToFloat64(n.pins) != 0 {
		t.Error("pins outlive their connection")
	}
}

func valueOfA(pin uint64) *wire.Read {
	return &wire.Read{Pin: pin, Ask: &wire.Ask{ValuesOf: [][]byte{[]byte("/a")}}}
}

func TestLaterRoundsKeepTheirSnapshotsInAnyCall(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	for pin := range uint64(2) {
		post(t, n, "", oneUpdate)
		ask(t, s, taking(valueOfA(1+pin)))
	}
	post(t, n, "", oneUpdate)
	again := func(pin uint64) *wire.Read {
		read := valueOfA(pin)
		read.Again = true
		return read
	}
	// Pin n is at seq n, and there is no pin 9.
	for _, request := range []*wire.Request{taking(again(1), again(9), valueOfA(3), again(2)), reading(valueOfA(9), valueOfA(2), valueOfA(1), valueOfA(3))} {
		reply, reads := ask(t, s, request), request.GetReads()
		if len(reply.Parts) != len(reads.Reads) || (reply.Standing != nil) != reads.Take || reads.Take && (reply.Snapshot.Seq != 3 || reply.Parts[2].Snapshot != nil) {
			t.Fatalf("got %v", reply)
		}
		for i, p := range reply.Parts {
			pin, seq := reads.Reads[i].Pin, cmp.Or(p.Snapshot, reply.Snapshot).Seq
			if gone := p.Refusal.GetCode() == wire.Refusal_PIN_LOST; gone != (pin == 9) || !gone && (seq != pin || p.Tell.Values[0] != pin) {
				t.Errorf("pin %d got %v, at seq %d", pin, p, seq)
			}
		}
	}
}

func TestReadsThatTravelTogetherShareOneSnapshot(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession().(*session)
	defer s.Close()
	wantOld := func(reply *wire.Reply, parts int) {
		t.Helper()
		isWrong := func(p *wire.Part) bool { return !slices.Equal(p.Tell.GetValues(), []uint64{1}) }
		if reply.Snapshot.GetSeq() != 1 || len(reply.Parts) != parts || slices.ContainsFunc(reply.Parts, isWrong) {
			t.Errorf("got %v", reply)
		}
	}
	post(t, n, "", oneUpdate)
	wantOld(ask(t, s, taking(valueOfA(1), valueOfA(2), valueOfA(3))), 3)
	post(t, n, "", oneUpdate)
	shared := s.pins.pins[1].snapshot
	if s.pins.pins[3].Snapshot != shared.Snapshot {
		t.Error("each read has a snapshot of its own")
	}
	wantOld(ask(t, s, reading(valueOfA(2))), 1)

	ask(t, s, freeing(3))
	wantOld(ask(t, s, reading(valueOfA(3))), 1)
	if testutil.ToFloat64(n.pins) != 1 || !lost(ask(t, s, reading(valueOfA(2)))) {
		t.Error("two of the three pins were not freed")
	}
	ask(t, s, freeing(4))
	if table, err := shared.Select(item.Selection{}); err == nil && table.Value(n.config.Identity.Secret().ID([]byte("/a"))) != 0 || testutil.ToFloat64(n.pins) != 0 {
		t.Error("the snapshot outlives its last pin")
	}
}

func TestOneReadIsRefusedWithoutTheOthers(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	post(t, n, "", oneUpdate)
	reply := ask(t, s, taking(valueOfA(1), &wire.Read{Pin: 2, Selection: &wire.Selection{Counter: 8}}, valueOfA(3)))
	if reply.Refusal != nil || len(reply.Parts) != 3 {
		t.Fatalf("got %v", reply)
	}
	for i, part := range reply.Parts {
		if refused := i == 1; (part.Refusal != nil) != refused || slices.Equal(part.Tell.GetValues(), []uint64{1}) == refused {
			t.Errorf("part %d is %v", i, part)
		}
	}
}

func TestAPinIsALease(t *testing.T) {
	t.Parallel()
	n := start(t)
	synctest.Test(t, func(t *testing.T) {
		s := n.newSession()
		defer s.Close()
		ask(t, s, taking(&wire.Read{Pin: 1}))
		for range 3 {
			time.Sleep(defaultLease - time.Second)
			// A slow link holds a reply up for far longer than the lease.
			if lost(ask(t, s, reading(&wire.Read{Pin: 1}), func() { time.Sleep(10 * defaultLease) })) {
				t.Fatal("a pin in use was freed")
			}
		}
		time.Sleep(defaultLease + time.Second)
		if testutil.ToFloat64(n.pins) != 0 || !lost(ask(t, s, reading(&wire.Read{Pin: 1}))) {
			t.Error("an abandoned pin was kept")
		}
	})
}

func TestAPinFreedWhileItIsReadStaysWhole(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	post(t, n, "", oneUpdate)
	pins, reads := n.newSession().(*session).pins, taking(&wire.Read{Pin: 1}).GetReads()
	held := pins.acquire(reads, store.Heard{})
	pins.dropAll()
	table, err := held[0].Select(item.Selection{})
	if err != nil || table.Total() != 1 || table.Err() != nil {
		t.Errorf("the reader lost its snapshot: %v", errors.Join(err, table.Err()))
	}
	pins.release(held, reads)
	if testutil.ToFloat64(n.pins) != 0 {
		t.Error("the last reader did not close it")
	}
}

func TestASnapshotLostWhileItIsReadIsNotReported(t *testing.T) {
	t.Parallel()
	n := start(t)
	batch := n.store.NewBatch("", 0)
	for i := range 4 * report.PageBytes / report.EntryBytes {
		check(t, batch.Add([]byte(strconv.Itoa(i)), []uint64{1, 1, 0, 0, 0, 0}))
	}
	_, err := n.store.Apply(t.Context(), batch)
	check(t, err)
	s := n.newSession().(*session)
	defer s.Close()
	for _, wholeKeys := range []bool{false, true} {
		body, exchange, err := wire.NewCaller(0).Ask(taking(&wire.Read{Pin: 1, Ask: &wire.Ask{Paged: true, WholeKeys: wholeKeys, List: &wire.List{}}}))
		check(t, err)
		last := &wire.Reply{}
		check(t, s.Serve(t.Context(), body, func(page []byte) error {
			s.pins.pins[1].Close()
			return exchange.Read(page, last)
		}))
		if !lost(last) {
			t.Errorf("a list that was cut short ended with the refusal %v", refusalOf(last))
		}
	}
}

func TestATableThatFailedIsNotReported(t *testing.T) {
	n := start(t)
	post(t, n, "", oneUpdate)
	s := n.newSession().(*session)
	defer s.Close()
	request := taking(&wire.Read{Pin: 1})
	ask(t, s, request)
	// The store sheds a snapshot like this when too many rows have changed since.
	s.pins.pins[1].Close()
	request.GetReads().Take, request.GetReads().Reads[0].Ask.ValuesOf = false, [][]byte{[]byte("/a")}
	if reply := ask(t, s, request); !lost(reply) {
		t.Errorf("got %v", reply)
	}
}

func TestAStaleDebtCannotUndoAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	owe := func(generation uint64) *wire.Standing {
		debt := &wire.Debt{Generation: generation, Progress: map[string]uint64{"p": 5}}
		return ask(t, s, &wire.Request{Body: &wire.Request_Owe{Owe: debt}}).Standing
	}
	if !owe(0).Behind || ask(t, s, taking(&wire.Read{Pin: 1})).Refusal.GetCode() != wire.Refusal_BEHIND {
		t.Fatal("a branch in debt answers")
	}
	ask(t, s, &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: &wire.Debt{}}})
	if got := owe(0); got.Behind || got.Generation != 1 {
		t.Errorf("after a stale debt: %v", got)
	}
	if got := owe(3); !got.Behind || got.Generation != 3 {
		t.Errorf("after a debt of a later generation: %v", got)
	}

	if again, err := openLosses(n.config.Dir, n.store, n.log); err != nil || again.accepted.Generation != 3 {
		t.Errorf("the generation was not kept: %v", err)
	}
	check(t, os.WriteFile(n.losses.path, []byte(generationTag+" 7 00000000\n"), 0o600))
	if _, err := openLosses(n.config.Dir, n.store, n.log); err == nil {
		t.Error("a damaged generation was believed")
	}
}

// A branch whose batches leave out some counters must also say which, and since when.
func TestAPollIsAFewDozenBytes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const everyCounter = "key\trequests\tbytes_saved\tmisses\tbytes_missed\n/a\t1\t0\t0\t0\n"
	for update, most := range map[string]int{everyCounter: 79, oneUpdate: 73} {
		n := start(t)
		for _, producer := range []string{"idle-1", "idle-2", "nginx-1"} {
			post(t, n, "?batch=1&producer="+producer, update)
		}
		s, request := n.newSession(), &wire.Request{KnownSeq: 2, SentAtMillis: time.Now().UnixMilli()}
		ask(t, s, request) // only the first reply has the feeds
		reply := ask(t, s, request)
		request.SentAtMillis = 0
		if size := proto.Size(request) + proto.Size(reply); size > most || len(reply.Standing.Progress) != 1 {
			t.Errorf("%d bytes, want at most %d: %v", size, most, reply)
		}
	}
}

func TestRequestsThatMakeNoSenseAreRefused(t *testing.T) {
	s := start(t).newSession()
	defer s.Close()
	fromTheFuture := &wire.Request{}
	fromTheFuture.ProtoReflect().SetUnknown([]byte{15<<3 | 2, 0})
	for _, request := range []*wire.Request{
		fromTheFuture,
		taking(),
		taking(slices.Repeat([]*wire.Read{{Pin: 3}}, wire.MaxReads+1)...),
		taking(&wire.Read{Pin: 4}, &wire.Read{Pin: 5, Ask: &wire.Ask{Paged: true}}),
		reading(&wire.Read{Pin: 6}, &wire.Read{Pin: 7}),
		taking(&wire.Read{Pin: 1, Selection: &wire.Selection{Counter: 8}}),
		taking(&wire.Read{Pin: 2, Selection: &wire.Selection{Since: 1}}),
	} {
		if reply := ask(t, s, request); refusalOf(reply) == nil {
			t.Errorf("%v got %v", request, reply)
		}
	}
}

func debtOf(generation, batch uint64) *wire.Debt {
	return &wire.Debt{Generation: generation, Progress: map[string]uint64{"p": batch}}
}

func TestAWindowTellsOfAnAcceptedLossThatItOverlaps(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	post(t, n, "?producer=p&batch=1", oneUpdate)
	// The branch hears of the debt for the first time as it is written off.
	if got := ask(t, s, &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: debtOf(4, 5)}}).Standing; got.Behind || got.Generation != 5 {
		t.Errorf("after the acceptance: %v", got)
	}
	window := &wire.Selection{Since: time.Now().Add(-time.Minute).Truncate(time.Hour).Unix()}
	// A branch that is not told the time refuses any window.
	request := taking(&wire.Read{Pin: 1, Selection: window, Ask: &wire.Ask{Leaders: 1}})
	request.SentAtMillis = time.Now().UnixMilli()
	if reply := ask(t, s, request); refusalOf(reply) != nil || reply.Parts[0].Tell.LostUntil < window.Since || reply.Parts[0].Tell.Total == 0 {
		t.Errorf("a window with the loss in it got %v", reply)
	}
}

func TestWhatCannotBeSavedIsNotConfirmed(t *testing.T) {
	n := start(t)
	check(t, n.losses.owe(debtOf(0, 5)))
	check(t, os.Mkdir(n.losses.path+".new", 0o700))
	err := n.losses.acceptLoss(debtOf(0, 5))
	snap := n.losses.pin(store.Heard{})
	defer snap.Close()
	if err == nil || !snap.Behind() || snap.accepted.Generation != 0 {
		t.Errorf("without a new generation, accepting gave %v; behind: %t, in generation %d", err, snap.Behind(), snap.accepted.Generation)
	}

	closed, err := store.Open(store.Options{Dir: t.TempDir(), Branch: "b1", Counters: item.DefaultCounters()})
	check(t, err)
	check(t, closed.Close())
	if err := (&losses{store: closed, log: n.log}).owe(debtOf(0, 5)); err == nil {
		t.Error("a debt that the store did not take was confirmed")
	}
}

func TestAQuestionGoesOnWhenItsConnectionIsRenewed(t *testing.T) {
	t.Parallel()
	n := start(t)
	connect := func(process uint64) link.Handler {
		s, hello := n.newSession(), proto.CloneOf(n.hello)
		hello.Process = process
		ask(t, s, &wire.Request{Body: &wire.Request_Hello{Hello: hello}})
		return s
	}
	old := connect(1)
	post(t, n, "", oneUpdate)
	ask(t, old, taking(&wire.Read{Pin: 1}))
	post(t, n, "", oneUpdate)
	renewed, restarted := connect(1), connect(2)
	old.Close()
	if reply := ask(t, renewed, reading(&wire.Read{Pin: 1})); reply.Snapshot.GetSeq() != 1 {
		t.Errorf("the second round got %v", reply)
	}
	if !lost(ask(t, restarted, reading(&wire.Read{Pin: 1}))) {
		t.Error("another process of the coordinator has reached the pin")
	}
	renewed.Close()
	restarted.Close()
	if testutil.ToFloat64(n.pins) != 0 || len(n.pinSets.byProcess) != 0 {
		t.Error("pins outlive their last connection")
	}
}

func TestABranchRemembersWhichEpochsAreForgiven(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	ask(t, s, &wire.Request{Body: &wire.Request_Owe{Owe: &wire.Debt{Generation: 1, Forgiven: map[uint64]uint64{3: 1}}}})
	ask(t, s, &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: &wire.Debt{Epochs: []uint64{4, math.MaxUint64}}}})
	want := map[uint64]uint64{3: 1, 4: 2, math.MaxUint64: 2}
	if got := ask(t, s, &wire.Request{KnownGeneration: 1}).Standing; !maps.Equal(got.Forgiven, want) {
		t.Errorf("a coordinator that has not heard is told %v", got)
	}
	if got := ask(t, s, &wire.Request{KnownGeneration: 2}).Standing; got.Forgiven != nil {
		t.Errorf("one that has is told %v", got)
	}
	if again, err := openLosses(n.config.Dir, n.store, n.log); err != nil || !maps.Equal(again.accepted.Forgiven, want) {
		t.Errorf("they were not kept: %v", err)
	}

	// Builds before 0.1.0 wrote no epochs.
	check(t, os.WriteFile(n.losses.path, []byte("treetop-generation-v1 3 2a991c7f\n"), 0o600))
	if old, err := openLosses(n.config.Dir, n.store, n.log); err != nil || old.accepted.Generation != 3 {
		t.Errorf("an older file was not read: %v", err)
	}
}

func TestALostPinWithAFilterIsRefusedBesideALiveOne(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	post(t, n, "", oneUpdate)
	ask(t, s, taking(valueOfA(1)))
	filtered := func(pin uint64) *wire.Read {
		read := valueOfA(pin)
		read.Selection = &wire.Selection{Contains: []byte("a")}
		return read
	}
	// There is no pin 9.
	for _, pins := range [][2]uint64{{1, 9}, {9, 1}} {
		reply := ask(t, s, reading(filtered(pins[0]), filtered(pins[1])))
		if len(reply.Parts) != len(pins) {
			t.Fatalf("pins %v got %v", pins, reply)
		}
		for i, part := range reply.Parts {
			gone, served := part.Refusal.GetCode() == wire.Refusal_PIN_LOST, slices.Equal(part.Tell.GetValues(), []uint64{1})
			if gone != (pins[i] == 9) || served == gone {
				t.Errorf("pin %d of %v got %v", pins[i], pins, part)
			}
		}
	}
}
