package branch

import (
	"fmt"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/branchmark"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/sys/uptime"
)

func TestABranchKnocksForALossOrANewProducer(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession().(*session)
	var knocks atomic.Int64
	s.SetKnock(func() { knocks.Add(1) })
	for _, step := range []struct {
		query  string
		knocks int64
	}{
		{"?producer=p&batch=1", 1},
		{"?producer=p&batch=1", 0},
		{"?producer=p&batch=2", 0},
		{"?producer=p&batch=9", 0}, // only its mistake
		{"", 1},
		{"", 0},
		{"?producer=q&batch=9", 1},
	} {
		post(t, n, step.query, oneUpdate)
		if knocks.Swap(0) != step.knocks {
			t.Errorf("%q: want %d knocks", step.query, step.knocks)
		}
	}
	s.Close()
	post(t, n, "?producer=r&batch=1", oneUpdate)
	if knocks.Load() != 0 {
		t.Error("it knocks on a connection that has ended")
	}
}

func TestEachDebtIsToldUntilItIsConfirmed(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	debts := branchmark.Progress{}
	for i := range uint64(1000) {
		debts[fmt.Sprint("producer-", i)] = 1 + i
	}
	check(t, n.store.Owe(debts))
	check(t, n.store.Owe(map[string]uint64{"from a thief": 1 << 63}))
	heard, request := branchmark.Progress{}, &wire.Request{}
	for range 10 {
		lost, owed := ask(t, s, request).Standing.Owed, ask(t, s, request).Standing.Owed
		if page := branchmark.Progress(owed.GetProgress()); page.Bytes() > wire.MaxOwedBytes || !maps.Equal(page, lost.GetProgress()) {
			t.Fatalf("after %v came %v", lost, owed)
		}
		heard, request.KnownOwed = heard.Join(owed.GetProgress()), owed.GetId()
	}
	if again := ask(t, s, request).Standing.Owed.GetProgress(); !maps.Equal(heard, debts) || len(again) > 0 {
		t.Errorf("it has told %d of %d debts, and now tells %v", len(heard), len(debts), again)
	}

	// An acceptance takes them out of the mark, so a like debt is news again.
	ask(t, s, &wire.Request{Body: &wire.Request_AcceptLoss{AcceptLoss: &wire.Debt{}}})
	check(t, n.store.Owe(map[string]uint64{"producer-9": 2}))
	if owed := ask(t, s, request).Standing.Owed.GetProgress(); !maps.Equal(owed, map[string]uint64{"producer-9": 2}) {
		t.Errorf("it tells %v", owed)
	}
}

func TestConnectionsShareTheStretchOfTheLastHello(t *testing.T) {
	t.Parallel()
	n := start(t)
	first, second, hello := n.newSession(), n.newSession(), &wire.Request{Body: &wire.Request_Hello{Hello: n.hello}}
	defer first.Close()
	defer second.Close()
	old, last := ask(t, first, hello).Standing.Stretch, ask(t, second, hello).Standing.Stretch
	if now := ask(t, first, &wire.Request{Tips: []*wire.Tip{{}}}).Standing.Stretch; old == 0 || old == last || now != last {
		t.Errorf("the hellos began %x and %x, and the first connection is now in %x", old, last, now)
	}
}

// A gap adds no batch, so the coordinator has seen the last one already.
func TestABranchShowsItsDebtsBeforeItStops(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := start(t)
	s := n.newSession().(*session)
	defer s.Close()
	want(t, post(t, n, "?producer=p&batch=3", oneUpdate), "409", "")
	heard, request := branchmark.Progress{}, &wire.Request{}
	s.SetKnock(func() {
		if owed := ask(t, s, request).Standing.Owed; owed != nil {
			heard, request.KnownOwed = heard.Join(owed.Progress), owed.Id
		}
	})
	n.showLastBatch()
	if heard["p"] != 3 {
		t.Errorf("the coordinator has heard of %v", heard)
	}
}

// A question's reply may overtake the poll's that told of it first.
func TestEachQuestionIsToldThatABranchIsNotFed(t *testing.T) {
	t.Parallel()
	n := start(t)
	s := n.newSession()
	defer s.Close()
	check(t, n.feeds.report(feedID{"nginx", ""}, feedReport{caughtUp: true}))
	later := uptime.Now()
	later.Elapsed += time.Hour
	n.feeds.now, n.feeds.uptime = func() time.Time { return time.Now().Add(time.Hour) }, func() uptime.Reading { return later }
	if ask(t, s, &wire.Request{}).Standing.Feeds == nil || ask(t, s, &wire.Request{}).Standing.Feeds != nil {
		t.Error("the first poll, and no other, should be told")
	}
	if ask(t, s, taking(valueOfA(1))).Standing.Feeds == nil {
		t.Error("a question was not told")
	}
}
