package branch

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/proto"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/wire"
)

// ask serves a request, calls meanwhile as each page is sent, and returns the first.
func ask(t *testing.T, s link.Handler, request *wire.Request, meanwhile ...func()) (first *wire.Reply) {
	t.Helper()
	body, err := proto.Marshal(request)
	check(t, err)
	check(t, s.Serve(t.Context(), body, func(page []byte) error {
		for _, f := range meanwhile {
			f()
		}
		if first != nil {
			return nil
		}
		first = &wire.Reply{}
		return proto.Unmarshal(page, first)
	}))
	return first
}

func reading(read *wire.Read) *wire.Request {
	read.Ask = &wire.Ask{}
	return &wire.Request{Body: &wire.Request_Read{Read: read}}
}

func lost(reply *wire.Reply) bool { return reply.Refusal.GetCode() == wire.Refusal_PIN_LOST }

func TestAQuestionReadsOneSnapshotOrNone(t *testing.T) {
	n := start(t)
	s := n.newSession()
	post(t, n, "", oneUpdate)
	ask(t, s, reading(&wire.Read{Pin: 1, Take: true}))
	post(t, n, "", oneUpdate)
	ask(t, s, reading(&wire.Read{Pin: 2, Take: true}))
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
	ask(t, s, reading(&wire.Read{Pin: 2, OldestPin: 2, LingeringPins: []uint64{1}}))
	if lost(ask(t, s, reading(&wire.Read{Pin: 1}))) {
		t.Error("a lingering pin was freed")
	}
	if lost(ask(t, s, reading(&wire.Read{Pin: 2, OldestPin: 2}))) || !lost(ask(t, s, reading(&wire.Read{Pin: 1}))) {
		t.Error("oldest_pin did not free just the older pin")
	}
	for pin := range uint64(3 * maxPins) {
		ask(t, s, reading(&wire.Read{Pin: 10 + pin, Take: true}))
	}
	if got := testutil.ToFloat64(n.pins); got != maxPins {
		t.Errorf("%v snapshots are pinned", got)
	}
	if s.Close(); testutil.ToFloat64(n.pins) != 0 {
		t.Error("pins outlive their connection")
	}
}

func TestAPinIsALease(t *testing.T) {
	n := start(t)
	synctest.Test(t, func(t *testing.T) {
		s := n.newSession()
		defer s.Close()
		ask(t, s, reading(&wire.Read{Pin: 1, Take: true}))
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
	n := start(t)
	post(t, n, "", oneUpdate)
	pins, read := &n.newSession().(*session).pins, &wire.Read{Pin: 1, Take: true}
	p, _ := pins.acquire(read)
	pins.dropAll()
	table, err := pins.table(p, item.Selection{})
	if err != nil || table.Total() != 1 || table.Err() != nil {
		t.Errorf("the reader lost its snapshot: %v", errors.Join(err, table.Err()))
	}
	if pins.release(p, read); testutil.ToFloat64(n.pins) != 0 {
		t.Error("the last reader did not close it")
	}
}

func TestATableThatFailedIsNotReported(t *testing.T) {
	n := start(t)
	post(t, n, "", oneUpdate)
	s := n.newSession().(*session)
	defer s.Close()
	request := reading(&wire.Read{Pin: 1, Take: true})
	ask(t, s, request)
	// The store sheds a snapshot like this when too many rows have changed since.
	s.pins.pins[1].Close()
	request.GetRead().Take, request.GetRead().Ask.ValuesOf = false, [][]byte{[]byte("/a")}
	if reply := ask(t, s, request); !lost(reply) {
		t.Errorf("got %v", reply)
	}
}

func TestAStaleDebtCannotUndoAnAcceptedLoss(t *testing.T) {
	n := start(t)
	s := n.newSession()
	defer s.Close()
	owe := func(generation uint64) *wire.Standing {
		debt := &wire.Debt{Generation: generation, Progress: map[string]uint64{"p": 5}}
		return ask(t, s, &wire.Request{Body: &wire.Request_Owe{Owe: debt}}).Standing
	}
	if !owe(0).Behind || ask(t, s, reading(&wire.Read{Pin: 1, Take: true})).Refusal.GetCode() != wire.Refusal_BEHIND {
		t.Fatal("a branch in debt answers")
	}
	ask(t, s, &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: &wire.Debt{}}})
	if got := owe(0); got.Behind || got.Generation != 1 {
		t.Errorf("after a stale debt: %v", got)
	}
	if got := owe(3); !got.Behind || got.Generation != 3 {
		t.Errorf("after a debt of a later generation: %v", got)
	}

	if again, err := openStanding(n.config.Dir, n.store, n.log); err != nil || again.generation != 3 {
		t.Errorf("the generation was not kept: %v", err)
	}
	check(t, os.WriteFile(n.standing.path, []byte(generationTag+" 7 00000000\n"), 0o600))
	if _, err := openStanding(n.config.Dir, n.store, n.log); err == nil {
		t.Error("a damaged generation was believed")
	}
}

func TestAPollIsAFewDozenBytes(t *testing.T) {
	n := start(t)
	for _, producer := range []string{"idle-1", "idle-2", "nginx-1"} {
		post(t, n, "?batch=1&producer="+producer, oneUpdate)
	}
	request := &wire.Request{KnownSeq: 2}
	reply := ask(t, n.newSession(), request)
	if size := proto.Size(request) + proto.Size(reply); size > 32 || len(reply.Standing.Progress) != 1 {
		t.Errorf("%d bytes: %v", size, reply)
	}
}

func TestRequestsThatMakeNoSenseAreRefused(t *testing.T) {
	s := start(t).newSession()
	defer s.Close()
	fromTheFuture := &wire.Request{}
	fromTheFuture.ProtoReflect().SetUnknown([]byte{15<<3 | 2, 0})
	for _, request := range []*wire.Request{
		fromTheFuture,
		reading(&wire.Read{Pin: 1, Take: true, Selection: &wire.Selection{Counter: 2}}),
		reading(&wire.Read{Pin: 2, Take: true, Selection: &wire.Selection{Since: 1}}),
	} {
		if reply := ask(t, s, request); reply.Refusal == nil {
			t.Errorf("%v got %v", request, reply)
		}
	}
}

func debtOf(generation, batch uint64) *wire.Debt {
	return &wire.Debt{Generation: generation, Progress: map[string]uint64{"p": batch}}
}

func TestAnAcceptedLossSpoilsTheWindowsThatItOverlaps(t *testing.T) {
	n := start(t)
	s := n.newSession()
	defer s.Close()
	post(t, n, "?producer=p&batch=1", oneUpdate)
	// The branch hears of the debt for the first time as it is written off.
	if got := ask(t, s, &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: debtOf(4, 5)}}).Standing; got.Behind || got.Generation != 5 {
		t.Errorf("after the acceptance: %v", got)
	}
	window := &wire.Selection{Since: time.Now().Add(-time.Minute).Truncate(time.Hour).Unix()}
	if reply := ask(t, s, reading(&wire.Read{Pin: 1, Take: true, Selection: window})); reply.Refusal.GetCode() != wire.Refusal_BEHIND {
		t.Errorf("a window with the loss in it got %v", reply)
	}
}

func TestWhatCannotBeSavedIsNotConfirmed(t *testing.T) {
	n := start(t)
	check(t, n.standing.owe(debtOf(0, 5)))
	check(t, os.Mkdir(n.standing.path+".new", 0o700))
	err := n.standing.acceptLoss(debtOf(0, 5))
	snap := n.standing.pin()
	defer snap.Close()
	if err == nil || !snap.Behind() || snap.generation != 0 {
		t.Errorf("without a new generation, accepting gave %v; behind: %t, in generation %d", err, snap.Behind(), snap.generation)
	}

	closed, err := store.Open(store.Options{Dir: t.TempDir(), Branch: "b1", Counters: item.DefaultCounters()})
	check(t, err)
	check(t, closed.Close())
	if err := (&standing{store: closed, log: n.log}).owe(debtOf(0, 5)); err == nil {
		t.Error("a debt that the store did not take was confirmed")
	}
}
