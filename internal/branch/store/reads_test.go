package store

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/proof"
	reports "github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/wire"
)

// An asker plays the coordinator of a large fleet to one full-size branch.
type asker struct {
	subject
	reporter *reports.Reporter
}

// answer returns the branch's reply to a request, and how long the branch took over it.
func (a asker) answer(sel item.Selection, request *reports.Request) (*reports.Reply, time.Duration) {
	last, took := a.tell(sel, request)
	return must(request.Read(testSecret, reports.Page{Read: &wire.Read{Ask: request.Ask}, Tell: last})), took
}

// tell is the branch's half of answer.
func (a asker) tell(sel item.Selection, request *reports.Request) (last *wire.Tell, took time.Duration) {
	took = timed(func() {
		p := a.Pin()
		defer p.Close()
		table := must(p.Select(sel))
		var also []reports.Table
		for _, sel.Counter = range item.CounterSet(request.Ask.Also).All() {
			also = append(also, must(p.Select(sel)))
		}
		must(0, a.reporter.Answer(table, request.Ask, func(page *wire.Tell) error { last = page; return table.Err() }, also...))
	})
	return last, took
}

func (a asker) leaders(sel item.Selection, n int) ([]proof.Entry, time.Duration) {
	reply, took := a.answer(sel, &reports.Request{Ask: &wire.Ask{Leaders: uint32(n)}})
	return reply.Leaders.Entries, took
}

// A benchView asks for reports on names that are mostly small at this branch, as
// the winners of a fleet are. Each report but the first is a difference.
type benchView struct {
	sel      item.Selection
	also     item.CounterSet
	tag      uint32
	ceilings int
	renamer  *reports.Renamer
	base     *reports.Report
}

func (a asker) newView(tag int, sel item.Selection, names, ceilings int) *benchView {
	var ids []item.ID
	for rank := range names {
		key, _ := traffic{}.update(nil, 7*rank+tag, 1)
		ids = append(ids, testSecret.ID(key))
	}
	return &benchView{sel: sel, tag: uint32(tag), ceilings: ceilings, renamer: reports.NewRenamer(proof.NewNames(ids))}
}

func (a asker) ask(v *benchView) time.Duration {
	request, renaming := &reports.Request{Ask: &wire.Ask{Also: uint32(v.also)}}, v.renamer.Whole(reports.Form{Prefix: 24, Hash: 12})
	if v.base != nil {
		renaming = v.renamer.From(v.base)
	}
	request.AskForReport(&wire.ReportAsk{View: v.tag, MostCeilings: uint32(v.ceilings)}, v.base, renaming)
	reply, took := a.answer(v.sel, request)
	v.base = reply.Report
	return took
}

func spread(took []time.Duration) string {
	slices.Sort(took)
	return fmt.Sprintf("median %.1f ms, p99 %.1f, worst %.1f", millis(took[len(took)/2]), p99(took), millis(took[len(took)-1]))
}

// BenchmarkReads times the branch's half of each kind of read, while updates flow.
func BenchmarkReads(b *testing.B) {
	t, c := traffic{*benchKeys}, newClock()
	a := asker{openSubject(b.TempDir(), c), reports.NewReporter(testSecret, reports.PageBytes)}
	defer a.Close()
	t.pass(b, a.apply, 24, 1)
	for range 6 {
		c.Add(hour)
		t.pass(b, a.apply, 0.2, 0)
		settle(a.Store)
	}
	a.warm()
	defer repeating(100*time.Millisecond, func() { must(0, a.apply(t.requests(updatesPerSecond/10))) })()

	tag := 0
	view := func(sel item.Selection, names, ceilings int) *benchView {
		tag++
		return a.newView(tag, sel, names, ceilings)
	}
	again := func(times int, pause time.Duration, do func() time.Duration) (took []time.Duration) {
		for range times {
			time.Sleep(pause)
			took = append(took, do())
		}
		return took
	}
	all := item.Selection{Counter: 1}
	for _, s := range []struct {
		what string
		item.Selection
	}{
		{"all keys", all},
		{"a fifth of the keys", item.Selection{Counter: 1, Prefix: "/assets/site-1"}},
		{"an 80th of the keys", item.Selection{Counter: 1, Prefix: "/assets/site-2/v1"}},
		{"every key, by a prefix", item.Selection{Counter: 1, Prefix: "/assets/"}},
		{"six hours", item.Selection{Counter: 1, Since: at(1)}},
		{"six hours, a fifth of the keys", item.Selection{Counter: 1, Since: at(1), Prefix: "/assets/site-3"}},
		{"an hour, by requests", item.Selection{Since: at(6)}},
		{"three past hours", item.Selection{Counter: 1, Since: at(2), Until: at(5)}},
		{"four hours, every key by a prefix", item.Selection{Counter: 1, Since: at(3), Prefix: "/assets"}},
		{"past hours, every key by a prefix", item.Selection{Counter: 1, Since: at(3), Until: at(6), Prefix: "/assets/s"}},
		{"past hours, a fifth of the keys", item.Selection{Counter: 1, Since: at(4), Until: at(6), Prefix: "/assets/site-4"}},
	} {
		small, large := view(s.Selection, 300, 500), view(s.Selection, 4000, 5000)
		cpu := cpuTime()
		first := a.ask(small)
		report(s.what+": first-time (≤ 100 ms)", "%.1f ms (%.1f of CPU), then %.1f for a large k", millis(first), millis(cpuTime()-cpu), millis(a.ask(large)))
		report("  familiar, 300 names, 500 ceilings (≤ 5 ms)", "%s", spread(again(9, 50*time.Millisecond, func() time.Duration { return a.ask(small) })))
		report("  familiar, 4,000 names, 5,000 ceilings", "%s", spread(again(9, 50*time.Millisecond, func() time.Duration { return a.ask(large) })))
		small.also = 0b1111 &^ item.CounterSet(0).With(s.Counter)
		first = a.ask(small)
		report("  300 names with three other counters", "first %.1f ms, then %s", millis(first), spread(again(9, 50*time.Millisecond, func() time.Duration { return a.ask(small) })))
	}

	for i, sel := range []item.Selection{{Counter: 1, Since: at(7)}, {Counter: 1, Since: at(7), Until: at(8)}} {
		c.Store(at(int64(7+i)) + 10)
		must(0, a.apply(t.requests(1)))
		report([]string{"a new hour", "the hour that has just ended"}[i]+", beside its checkpoint", "%.1f ms", millis(a.ask(view(sel, 300, 500))))
		t.pass(b, a.apply, 0.2, 0)
		settle(a.Store)
	}

	watch := func() time.Duration {
		_, took := a.answer(all, &reports.Request{Ask: &wire.Ask{Rising: 1}})
		return took
	}
	report("a watch", "%s", spread(again(9, 200*time.Millisecond, watch)))
	var survey []*reports.Request
	for _, n := range [][2]int{{300, 300}, {50_000, 10_000}} {
		entries, list := a.leaders(all, n[0])
		var fps []item.Fingerprint
		for _, e := range entries[:n[1]] {
			fps = append(fps, e.ID.Fingerprint(item.FingerprintBits))
		}
		survey = []*reports.Request{{Ask: &wire.Ask{Leaders: uint32(n[0])}}, {Ask: &wire.Ask{Paged: true}}}
		survey[1].AskForKeys(fps, 0)
		_, keyed := a.answer(all, survey[1])
		report(fmt.Sprintf("a survey: %d leaders, %d keys", n[0], n[1]), "%.1f ms, %.1f ms", millis(list), millis(keyed))
	}

	together := make([]*benchView, wire.MaxReads)
	for i := range together {
		together[i] = view(item.Selection{Counter: i % 2, Prefix: fmt.Sprintf("/assets/site-%d/v%x", i%5, i/2)}, 300, 500)
	}
	call := func() (took time.Duration) {
		for _, v := range together {
			took += a.ask(v)
		}
		return took
	}
	call()
	report(fmt.Sprintf("%d familiar reads in one call", wire.MaxReads), "%s", spread(again(9, 50*time.Millisecond, call)))

	many := make([]*benchView, 400)
	for i := range many {
		many[i] = view(item.Selection{Counter: i % 2, Prefix: fmt.Sprintf("/assets/site-%d/v%x", i/2%5, i/10)}, 300, 500)
		a.ask(many[i])
	}
	next := 0
	report("400 familiar views in turn", "%s", spread(again(800, time.Millisecond, func() time.Duration { next++; return a.ask(many[next%len(many)]) })))

	windows := []*benchView{
		view(item.Selection{Counter: 1, Since: at(1)}, 300, 500), view(item.Selection{Counter: 1, Since: at(4)}, 300, 500),
		view(item.Selection{Counter: 1, Since: at(8)}, 300, 500), view(item.Selection{Since: at(2)}, 300, 500),
		view(item.Selection{Counter: 1, Since: at(2), Until: at(5)}, 300, 500), view(item.Selection{Counter: 1, Since: at(6), Prefix: "/assets/site-1"}, 300, 500),
	}
	for _, v := range slices.Concat(windows, windows) {
		a.ask(v)
	}
	report("6 familiar windows in turn", "%s", spread(again(120, 70*time.Millisecond, func() time.Duration { next++; return a.ask(windows[next%len(windows)]) })))
	for _, v := range windows {
		v.also = 0b1111 &^ item.CounterSet(0).With(v.sel.Counter)
		a.ask(v)
	}
	report("  each with three other counters", "%s", spread(again(120, 70*time.Millisecond, func() time.Duration { next++; return a.ask(windows[next%len(windows)]) })))
	cpu := cpuTime()
	time.Sleep(5 * time.Second)
	report("  updates alone, after them", "%.1f%% of a core", 100*(cpuTime()-cpu).Seconds()/5)

	familiar, fresh := view(all, 300, 500), 0
	a.ask(familiar)
	for _, other := range []struct {
		what string
		do   func()
	}{
		{"nothing", func() {}},
		{"surveys", func() { a.tell(all, survey[0]); a.tell(all, survey[1]) }},
		{"lists of 100,000", func() { a.tell(all, &reports.Request{Ask: &wire.Ask{Leaders: 100_000}}) }},
		{"new prefixes", func() {
			fresh++
			a.ask(view(item.Selection{Counter: 1, Prefix: fmt.Sprintf("/assets/site-%d/v%x", fresh%5, fresh/5)}, 300, 500))
		}},
		{"new windows", func() {
			fresh++
			a.ask(view(item.Selection{Counter: fresh % 2, Since: at(int64(1 + fresh/2%6))}, 300, 500))
		}},
		{"turns of the hour", func() {
			c.Add(hour)
			must(0, a.apply(traffic{2 * t.keys}.requests(300))) // with some new keys
			settle(a.Store)
		}},
	} {
		stop := repeating(20*time.Millisecond, other.do)
		took := fromOutside(b, 500, func() { a.ask(familiar) })
		stop()
		report("familiar beside "+other.what, "%s", spread(took))
	}

	leader, _ := a.leaders(all, 1)
	read := func(do func(*Table)) {
		p := a.Pin()
		defer p.Close()
		do(must(p.Select(all)))
	}
	defer repeating(20*time.Millisecond, func() {
		read(func(table *Table) { table.ByDirectory(item.Directories{""}, func(int, item.ID, uint64) {}) })
	})()
	defer repeating(time.Second, func() { c.Add(hour) })()
	report("familiar with a key, beside outlines and checkpoints", "%s", spread(fromOutside(b, 1000, func() {
		a.ask(familiar)
		read(func(table *Table) { table.Key(leader[0].ID) })
	})))
}

// inDirectories is a sink that files a traffic's keys three directories deeper, and keeps their length.
// A depth of 4 then has 5,000 groups, 5 has 200,000, and 6 has a million.
func inDirectories(apply sink) sink {
	return func(fill func(adder)) error {
		return apply(func(add adder) {
			const site = len("/assets/site-0/")
			fill(func(key []byte, values []uint64) error {
				n := testSecret.ID(key).Lo
				copy(key[site:], fmt.Sprintf("%03d/%02d/%d/", n%1000, n/1000%40, n/40_000%5))
				return add(key, values)
			})
		})
	}
}

var benchPaths = flag.String("paths", "", "a log in combined format, like whose paths BenchmarkFirstReads makes its keys")

// likePaths is a sink that makes each of a traffic's keys from one of a log's paths, by putting a number before its last part.
func likePaths(apply sink, log string) sink {
	var paths []string
	for line := range strings.Lines(log) {
		if fields := strings.Fields(line); len(fields) > 6 {
			paths = append(paths, fields[6])
		}
	}
	return func(fill func(adder)) error {
		return apply(func(add adder) {
			fill(func(key []byte, values []uint64) error {
				id := testSecret.ID(key)
				dir, last := path.Split(paths[id.Hi%uint64(len(paths))])
				return add(fmt.Appendf(nil, "%s%d-%s", dir, id.Lo%100_000_000, last), values)
			})
		})
	}
}

// BenchmarkFirstReads times the branch's half of a first-time question of each kind, which should take 0.2 s.
func BenchmarkFirstReads(b *testing.B) {
	t, c := traffic{*benchKeys}, newClock()
	a := asker{openSubject(b.TempDir(), c), reports.NewReporter(testSecret, reports.PageBytes)}
	defer a.Close()
	apply := inDirectories(a.apply)
	if *benchPaths != "" {
		apply = likePaths(a.apply, string(must(os.ReadFile(*benchPaths))))
	}
	t.pass(b, apply, 24, 1)
	for range 4 {
		c.Add(step)
		t.pass(b, apply, 1.0/12, 0)
		settle(a.Store)
	}
	a.warm()
	defer repeating(100*time.Millisecond, func() { must(0, apply(t.requests(updatesPerSecond/10))) })()

	// sixteen returns the most texts that a filter may have.
	sixteen := func(format string) item.Texts {
		var texts []string
		for i := range item.MaxFilterTexts {
			texts = append(texts, fmt.Sprintf(format, scramble(uint64(i))))
		}
		return item.NewTexts(texts...)
	}
	last := c.Load()/step*step - 3*step
	cases := []struct {
		what string
		also bool
		item.Selection
	}{
		{"also", true, item.Selection{}},
		{"last=15m", false, item.Selection{Since: last}},
		{"last=10m, also, every key by a prefix", true, item.Selection{Since: last + step, Prefix: "/assets/"}},
		{"contains", false, item.Selection{Filter: item.Filter{Contains: item.NewTexts("abc")}}},
		{"exclude", false, item.Selection{Filter: item.Filter{Exclude: item.NewTexts("/health")}}},
		{"suffix", false, item.Selection{Filter: item.Filter{Suffix: item.NewTexts("a1")}}},
		{"16 short texts to exclude", false, item.Selection{Filter: item.Filter{Exclude: sixteen("%x")}}},
		{"16 long texts to exclude", false, item.Selection{Filter: item.Filter{Exclude: sixteen("%016[1]x%020[1]d%016[1]x")}}},
		{"16 suffixes", false, item.Selection{Filter: item.Filter{Suffix: sixteen("%x")}}},
		{"5 groups", false, item.Selection{Depth: 3}},
		{"5 groups, also, last=5m", true, item.Selection{Depth: 2, Prefix: "/a", Since: last + 2*step}},
		{"5,000 groups", false, item.Selection{Depth: 4}},
		{"40 groups in one directory", true, item.Selection{Depth: 1, Prefix: "/assets/site-1/123/"}},
		{"200,000 groups", false, item.Selection{Depth: 5}},
		{"a million groups", false, item.Selection{Depth: 6}},
		{"a depth that groups nothing", false, item.Selection{Depth: 7}},
		{"5,000 groups, 16 texts, also, last=15m", true, item.Selection{Depth: 4, Since: last, Filter: item.Filter{Exclude: sixteen("%x")}}},
		{"5,000 groups, contains", false, item.Selection{Depth: 4, Filter: item.Filter{Contains: item.NewTexts("a")}}},
		{"5,000 groups, 16 texts", false, item.Selection{Depth: 4, Filter: item.Filter{Exclude: sixteen("%x/")}}},
		{"a million groups, 16 texts, also, last=15m", true, item.Selection{Depth: 6, Since: last, Filter: item.Filter{Exclude: sixteen("/%x")}}},
	}
	// In turn, a question finds the directories and filters that those before it have left. Alone, it finds none.
	for round, how := range []string{"in turn", "alone"} {
		for i, s := range cases {
			a.mu.Lock()
			for t := range a.tallies.all {
				if how == "alone" && t.holders == 0 && t.tallyKey != (tallyKey{spanKey: spanKey{counter: t.counter}}) {
					a.tallies.drop(t)
				}
			}
			a.mu.Unlock()
			s.Counter = 1
			v := a.newView(1+round*len(cases)+i, s.Selection, 300, 500)
			if s.also {
				v.also = 0b1101
			}
			var first time.Duration
			cpu := cpuTime()
			pprof.Do(b.Context(), pprof.Labels("case", s.what), func(context.Context) { first = a.ask(v) })
			cpu = cpuTime() - cpu
			time.Sleep(time.Second)
			again := a.ask(v)
			a.mu.RLock()
			report(s.what, "%s: %.0f ms (%.0f of CPU), and %.1f a second later; the caches have %.0f MB", how, millis(first), millis(cpu), millis(again), float64(a.tallies.bytes())/1e6)
			a.mu.RUnlock()
		}
	}
	for range 12 {
		c.Add(step)
		t.pass(b, apply, 1.0/12, 0)
		settle(a.Store)
	}
	for _, prefix := range []string{"", "/assets/site-2/", "/assets/site-3/123/"} {
		p := a.Pin()
		took := timed(func() {
			for n := range 12 * len(a.opts.Counters) {
				until := (c.Load()/step - int64(n%12)) * step
				sel := item.Selection{Counter: n / 12, Prefix: prefix, Since: until - step, Until: until}
				if _, known := p.KnownSum(sel); !known {
					table := must(p.Select(sel))
					must(table.Total(), table.Err())
					table.Close()
				}
			}
		})
		report("a history of "+strconv.Quote(prefix), "12 points of every counter: %.0f ms", millis(took))
		p.Close()
	}
	var views []*benchView
	for i, text := range []string{"ffe", ".png", "kibana", "2013", "/robots", ".css", "utm_", "/site-3/1"} {
		views = append(views, a.newView(1000+i, containing(text), 300, 500))
	}
	report("eight new filters at once", "%.0f ms", millis(timed(func() {
		var askers sync.WaitGroup
		for _, v := range views {
			askers.Go(func() { a.ask(v) })
		}
		askers.Wait()
	})))
}

// fromOutside returns the waits of some requests that another process makes through a pipe, from when
// it writes each to when do has served it. A timer here would not see the wait for the network poller.
func fromOutside(b *testing.B, requests int, do func()) (took []time.Duration) {
	sender := exec.CommandContext(b.Context(), "bash", "-c", fmt.Sprintf("for _ in {1..%d}; do sleep 0.007; echo ${EPOCHREALTIME//[.,]}; done", requests))
	lines := bufio.NewScanner(must(sender.StdoutPipe()))
	must(0, sender.Start())
	for lines.Scan() {
		do()
		took = append(took, time.Since(time.UnixMicro(must(strconv.ParseInt(lines.Text(), 10, 64)))))
	}
	return must(took, sender.Wait())
}

// BenchmarkPoll times one poll of a dashboard of 16 panels, of which 12 are about the last five minutes, and counts its
// garbage. Between polls come 30 s of updates, at a rate in proportion to -keys. Run it with GOGC=25, as a branch runs.
func BenchmarkPoll(b *testing.B) {
	t, c := traffic{*benchKeys}, newClock()
	a := asker{openSubject(b.TempDir(), c), reports.NewReporter(testSecret, reports.PageBytes)}
	defer a.Close()
	t.pass(b, a.apply, 24, 1)
	perSecond := max(t.keys*updatesPerSecond/5_000_000, 100)
	for range 3 {
		c.Add(step)
		t.pass(b, a.apply, float64(perSecond)/updatesPerSecond/12, 0)
		settle(a.Store)
	}
	views := make([]*benchView, 16)
	for i := range views {
		sel := item.Selection{Counter: i % 2, Since: c.Load() / step * step}
		if i >= 2 {
			sel.Prefix = fmt.Sprintf("/assets/site-%d%s", i%5, []string{"", "/v3"}[i/8])
		}
		if i%4 == 3 {
			sel.Since = 0
		}
		views[i] = a.newView(1+i, sel, 200, 300)
		if (i+i/2)%2 == 0 {
			views[i].also = 0b1111 &^ item.CounterSet(0).With(sel.Counter)
		}
	}
	var took []time.Duration
	var before, after runtime.MemStats
	var garbage uint64
	const polls = 20
	for poll := range 1 + polls {
		for range 30 {
			must(0, a.apply(t.requests(perSecond)))
		}
		runtime.ReadMemStats(&before)
		var sum time.Duration
		pprof.Do(b.Context(), pprof.Labels("case", "poll"), func(context.Context) {
			for _, v := range views {
				sum += a.ask(v)
			}
		})
		runtime.ReadMemStats(&after)
		if poll > 0 {
			took, garbage = append(took, sum), garbage+after.TotalAlloc-before.TotalAlloc
		}
	}
	report("a poll", "%s; %.1f MB of garbage", spread(took), float64(garbage)/polls/1e6)
}
