package schedule

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
)

func TestTheDefaultMemoryFitsTheFleetAndTheHost(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ set, host, branches, want int }{
		{0, 0, 2400, 7960 << 20},
		{0, 64 << 30, 2400, 7960 << 20},
		{0, 5 << 30, 2400, 4 << 30},
		{0, 100 << 20, 1, LeastMemory},
		{6 << 30, 5 << 30, 2400, 6 << 30},
	} {
		if got := MemoryLimit(c.set, c.host, c.branches); got != c.want {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}

func TestViewsInUseLoseNothingWhileAbandonedOnesHaveReports(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for i := range 32 {
		w.add(300*time.Millisecond, 128*(1+i), "r", 3000)
	}
	w.askAll(1, 2, 3)
	w.run(abandonedAfter)
	w.askAll(0)
	w.askAll(0)
	hasAny := func(prefix int) bool {
		return slices.ContainsFunc(w.reportsUnder(prefix), func(r *report.Report) bool { return r != nil })
	}
	for w.config.Memory = 8 * w.cacheBytes(); hasAny(1) || hasAny(2) || hasAny(3); w.config.Memory -= 1 << 10 {
		if slices.Contains(w.reportsUnder(0), nil) || w.Usage().EvictedBytes > 0 {
			t.Fatal("the view in use has lost reports")
		}
		w.makeRoom(w.now, 0)
	}
	w.makeRoom(w.now, w.memory())
	if hasAny(0) || w.Usage().EvictedBytes == 0 {
		t.Errorf("a job that needs all memory has evicted %d bytes", w.Usage().EvictedBytes)
	}
}

func TestASmallQuestionDoesNotWaitForThePlansOfLargeOnes(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true, Cores: 4})
	w.add(10*time.Millisecond, 2000, "west", 10)
	w.planning = 10 * time.Second
	for i := range 4 {
		w.put(Question{K: 1000, Cold: true, Asker: fmt.Sprint(i)})
	}
	w.run(time.Second)
	w.planning = 0
	all := w.record()
	q := w.put(Question{K: 3, Cold: true})
	w.run(5 * time.Second)
	if !all[q].exact() || all[q].wait > time.Second {
		t.Error(all[q])
	}
}

// callsLeaveIn returns how long a first round's calls take to leave while work waits so long for a core.
func callsLeaveIn(t *testing.T, backlog time.Duration, port Port) time.Duration {
	w := newWorld(Config{NoUpkeep: true, Backlog: func() time.Duration { return backlog }})
	w.port = port
	for range 100 {
		w.add(200*time.Millisecond, 2000, "west", 200)
	}
	var first, last time.Time
	w.sent = func(calls []*Call) {
		if len(calls) > 0 && calls[0].Reads.Take {
			first, last = cmp.Or(first, w.now), w.now
		}
	}
	w.await(t, &Question{K: 100})
	return last.Sub(first)
}

func TestBusyCoresDoNotMultiplyTheTimeOfACallsBytes(t *testing.T) {
	t.Parallel()
	port := Port{Packets: 1e6, Bytes: 100e3}
	idle, busy := callsLeaveIn(t, 0, port), callsLeaveIn(t, 20*time.Millisecond, port)
	if idle < 500*time.Millisecond || busy > 5*idle/2 {
		t.Errorf("the calls leave in %v on idle cores, and in %v on busy ones", idle, busy)
	}
}

// A fleet of this size has its loops in several lanes.
func TestTheSameCallsLeaveOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	calls := func(cores int) (log []string) {
		w := newWorld(Config{NoUpkeep: true, Cores: cores})
		w.port = Port{Packets: 100_000, Bytes: 1e9}
		w.add(600*time.Millisecond, 128, "west", 3)
		for i := 1; i < 2*lanesPerCore*laneBranches+1; i++ {
			s := *w.sites[0]
			s.Name, s.Link.RTT = under("c", 10_000+i).Prefix, 0.2+float64(i*37%400)/1000
			w.sites = append(w.sites, &s)
		}
		w.observe()
		w.sent = func(sent []*Call) {
			for _, c := range sent {
				log = append(log, fmt.Sprint(w.now.Sub(w.origin), c.Place, len(c.parts), c.parts[0].read.BaseBytes()))
			}
		}
		for range 2 {
			w.put(Question{K: 2})
			w.await(t, &Question{K: 2, Selection: item.Selection{Prefix: "/"}})
		}
		return log
	}
	if one, many := calls(1), calls(8); len(one) == 0 || !slices.Equal(one, many) {
		t.Errorf("one core sends %d calls, and eight send %d, or others", len(one), len(many))
	}
}
