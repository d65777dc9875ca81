package store

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	reports "github.com/fernway/treetop/internal/core/report"
)

// BenchmarkMix follows a full-size branch over the edges of two steps, in simulated time. It knows 400 views, and a dashboard
// of 16 windowed panels polls it every 10 s. It counts the processor's time, so run it with GOMAXPROCS=1 GOGC=25.
func BenchmarkMix(b *testing.B) {
	t, c := traffic{*benchKeys}, newClock()
	a := asker{openSubject(b.TempDir(), c), reports.NewReporter(testSecret, reports.PageBytes)}
	defer a.Close()
	t.pass(b, a.apply, 24, 1)
	for range 4 {
		c.Add(step)
		t.pass(b, a.apply, 1.0/12, 0)
		settle(a.Store)
	}
	cost := func(do func()) time.Duration {
		before := cpuTime()
		do()
		return cpuTime() - before
	}
	views, board := make([]*benchView, 400), make([]*benchView, 16)
	var firsts, familiars, polls, turns []time.Duration
	for i := range views {
		views[i] = a.newView(100+i, item.Selection{Counter: i % 2, Prefix: fmt.Sprintf("/assets/site-%d/v%x", i/2%5, i/10)}, 300, 500)
		firsts = append(firsts, cost(func() { a.ask(views[i]) }))
	}
	for i := range board {
		sel := item.Selection{Counter: i % 2}
		if i >= 2 {
			sel.Prefix = fmt.Sprintf("/assets/site-%d%s", i%5, []string{"", "/v3", "/v71"}[i%3])
		}
		board[i] = a.newView(1+i, sel, 300, 500)
		if i/4%2 == 0 {
			board[i].also = 0b1111 &^ item.CounterSet(0).With(sel.Counter)
		}
	}
	poll := func() {
		for i, v := range board {
			v.sel.Since = (c.Load()/step - int64(1+i/2%2*2)) * step
			a.ask(v)
		}
	}
	flow := func() {
		for range 10 {
			c.Add(1)
			must(0, a.apply(t.requests(updatesPerSecond)))
		}
		settle(a.Store)
		a.catchUp()
	}
	report("a first prefix", "%s", spread(firsts))
	report("the first poll", "%.0f ms", millis(cost(poll)))
	var upkeep, ahead time.Duration
	const steps = 2
	for n := range steps * step / 10 {
		upkeep += cost(flow)
		ahead += cost(a.warm)
		if c.Load()%step < 10 {
			turns = append(turns, cost(poll))
		} else {
			polls = append(polls, cost(poll))
		}
		for i := range 20 {
			familiars = append(familiars, cost(func() { a.ask(views[(20*int(n)+i)%len(views)]) }))
		}
	}
	report("a familiar read", "%s", spread(familiars))
	report("a poll", "%s", spread(polls))
	report("  the first of a step", "%s", spread(turns))
	report("a step's updates, checkpoints and upkeep", "%.0f ms", millis(upkeep)/steps)
	report("  and getting ready for the next", "%.0f ms", millis(ahead)/steps)

	var fresh atomic.Int64
	polls = nil
	for range 8 {
		flow()
		rush := func(sel func(n int) item.Selection) (stop func()) {
			return repeating(0, func() { n := int(fresh.Add(1)); a.ask(a.newView(1000+n, sel(n), 300, 500)) })
		}
		filters := rush(func(n int) item.Selection { return containing(fmt.Sprintf("%03x", n)) })
		windows := rush(func(n int) item.Selection {
			return item.Selection{Counter: n % 4, Prefix: fmt.Sprint("/assets/site-", n/4%5), Since: (c.Load()/step - int64(2+n/20%4)) * step, Until: c.Load() / step * step}
		})
		time.Sleep(10 * time.Millisecond)
		polls = append(polls, cost(poll))
		filters()
		windows()
	}
	report("a poll, with the first reads that run meanwhile", "%s", spread(polls))
}
