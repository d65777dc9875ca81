package schedule

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/report"
	"github.com/fernway/treetop/internal/core/report/reporttest"
)

// A branch that has dropped a view's base, and has few items, sends them all as leaders from then on.
// They are a complete report, and the newest. The view must not go on bounding the branch by the older one.
func TestAViewBoundsABranchByItsNewestReportAlthoughThatIsNoBase(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(300*time.Millisecond, 2000, "r", 1000)
	w.add(300*time.Millisecond, 2000, "r", 0)
	small := w.sites[1]
	small.counts["/0/0"] = 1
	ask := func() (answer *client.Answer) {
		t.Helper()
		w.answered = func(a Answer) {
			if a.Err != nil {
				t.Fatal(a.Err)
			}
			answer = word(a)
		}
		w.Ask(w.now, &Question{K: 1, Selection: item.Selection{Prefix: "/0/"}})
		w.run(10 * time.Second)
		return answer
	}
	ask()
	ask()

	small.reporter, small.counts["/0/0"] = report.NewReporter(reporttest.Secret, testPageBytes), 5_000_000
	var proven client.Item
	for range 5 {
		answer := ask()
		proven = answer.Items[0]
		if answer.Status != client.Exact || proven.Lower != 6_000_000 {
			t.Fatalf("got %+v", answer)
		}
	}

	small.Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	if got := ask().Items[0]; got.Upper != nil && *got.Upper < proven.Lower {
		t.Errorf("five exact answers gave %s the total %d, and now it has at most %d", proven.Key, proven.Lower, *got.Upper)
	}
}

// Two rosters share a version if the store once lost one of them, and a running coordinator may go from one to the other.
func TestReportsStayWithTheirBranchWhenTheRosterChangesWithinAVersion(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 3 {
		w.add(300*time.Millisecond, 2000, "r", 0)
	}
	all := w.sites
	all[0].counts["/of-b00"], all[1].counts["/of-b01"] = 1000, 5
	ask := func() (answer *client.Answer) {
		w.answered = func(a Answer) {
			if a.Err != nil {
				t.Fatal(a.Err)
			}
			answer = word(a)
		}
		w.observe()
		w.Ask(w.now, &Question{K: 1})
		w.run(10 * time.Second)
		return answer
	}
	w.sites = all[:2]
	ask()

	// The world takes the number of branches for the version.
	w.sites, all[1].Absence = all[1:], &Absence{Reason: client.Unreachable}
	for _, it := range ask().Items {
		if it.Key != "/of-b01" {
			t.Errorf("no branch on the roster has ever had %s, which is said to have at least %d, and certain=%v", it.Key, it.Lower, it.Certain)
		}
	}
}

// askWindow asks for the top ten since some time, and says whether that was familiar.
func (w *world) askWindow(t *testing.T, since time.Time) (familiar bool) {
	t.Helper()
	a, _ := w.await(t, &Question{Selection: item.Selection{Since: since.Unix()}, K: 10, Explain: true})
	if a.Status != client.Exact {
		t.Fatalf("missing: %+v", a.Missing)
	}
	return a.Explain.Familiar
}

func TestAWindowIsOneViewWhetherItSlidesOrStandsStill(t *testing.T) {
	t.Parallel()
	const step = 5 * time.Minute
	w := newWorld(Config{NoUpkeep: true})
	for range 3 {
		w.add(200*time.Millisecond, 2000, "r", 50)
	}
	// The run crosses a midnight.
	w.now = w.now.Add(22*time.Hour + 31*time.Minute)
	fixed := w.now.Truncate(step).Add(-time.Hour - 2*step)
	windows := map[string]func() time.Time{
		"the last 10 minutes": func() time.Time { return w.now.Add(-2 * step).Truncate(step) },
		"the last 15 minutes": func() time.Time { return w.now.Add(-3 * step).Truncate(step) },
		"today":               func() time.Time { return w.now.Truncate(24 * time.Hour) },
		"a retention":         func() time.Time { return w.now.Truncate(24*time.Hour).AddDate(0, 0, -30) },
		"a fixed time":        func() time.Time { return fixed },
	}
	for poll := range 90 {
		for _, name := range slices.Sorted(maps.Keys(windows)) {
			if !w.askWindow(t, windows[name]()) && poll > 0 {
				t.Errorf("at %v, %s is not familiar", w.now, name)
			}
		}
		w.run(2 * time.Minute)
	}
	if len(w.all) > len(windows)+1 {
		t.Errorf("%d windows have left %d views", len(windows), len(w.all))
	}
}

func TestMaxAgeServesNoAnswerOnTheWindowBefore(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(200*time.Millisecond, 2000, "r", 50)
	w.run(time.Hour)
	for range 2 {
		since := w.now.Add(-15 * time.Minute).Truncate(5 * time.Minute)
		_, wait := w.await(t, &Question{Selection: item.Selection{Since: since.Unix()}, K: 10, MaxAge: time.Hour})
		if wait == 0 {
			t.Error("the branch was not asked")
		}
		w.run(5 * time.Minute)
	}
}

// The newest report is another view's, on fewer branches.
func TestAMissingBranchCountsAtItsNewestReportInAnyView(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(300*time.Millisecond, 2000, "north", 1000)
	w.add(300*time.Millisecond, 2000, "south", 1000)
	ask := func(q Question) (answer *client.Answer) {
		w.answered = func(a Answer) { answer = word(a) }
		w.Ask(w.now, &q)
		w.run(10 * time.Second)
		return answer
	}
	narrow, away := Question{K: 1, Selection: item.Selection{Prefix: "/0/"}}, w.sites[1]
	ask(narrow)
	away.counts["/0/0"] += 5_000_000
	away.batches++
	newest := ask(Question{K: 1, Selection: narrow.Selection, Where: map[string][]string{"region": {"south"}}}).Items[0]

	away.Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	if got := ask(narrow).Items[0]; got.Key != newest.Key || got.Lower < newest.Lower {
		t.Errorf("the branch has reported %d for %s, and the top is now %d for %s", newest.Lower, newest.Key, got.Lower, got.Key)
	}
}

func TestASlidingWindowIsReadBeforeItsStep(t *testing.T) {
	t.Parallel()
	const step = 5 * time.Minute
	w := midmorningWorld()
	polls := 0
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			j := c.parts[0].round.job
			if !j.isUpkeep() && polls > 0 && j.view.report(c.branch.number).Selection != j.selection {
				t.Errorf("at %v a poll does not start from a report on its own window", w.now)
			}
		}
	}
	for ; polls < 40; polls++ {
		w.askWindow(t, w.now.Add(-3*step).Truncate(step))
		w.run(30 * time.Second)
	}
	if hints := w.ExchangeHints(w.now, nil); len(w.all) != 2 || len(hints) != 1 {
		t.Errorf("beside the standing view, one window has left %d views and %d hints", len(w.all)-1, len(hints))
	}
}

// Another coordinator would keep a view warm for each age that the window has had.
func TestAWindowThatStandsStillIsNoHint(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.add(200*time.Millisecond, 2000, "r", 50)
	w.now = w.now.Add(10 * time.Hour)
	since := w.now.Add(-15 * time.Minute)
	for range 5 {
		w.askWindow(t, since)
		if hints := w.ExchangeHints(w.now, nil); len(hints) > 0 {
			t.Fatalf("it has told of %v", hints)
		}
		w.run(3 * time.Minute)
	}
}

func TestASurveyWaitsForTheLinksFirstTests(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 4 {
		w.add(300*time.Millisecond, 2000, "r", 1000)
	}
	for _, untested := range []bool{true, false} {
		w.sites[0].Untested = untested
		w.observe()
		w.run(10 * time.Second)
		if surveyed := w.counters[0].catalogue != nil; surveyed == untested {
			t.Errorf("with untested %v, surveyed is %v", untested, surveyed)
		}
	}
}

// midmorningWorld has three fast branches, and a clock far enough from midnight that no window of minutes starts then.
func midmorningWorld() *world {
	w := newWorld(Config{})
	for range 3 {
		w.add(200*time.Millisecond, 2000, "r", 50)
	}
	w.now = w.now.Add(10 * time.Hour)
	return w
}

// The reading ahead is still under way at the step, so a poll has newer reports than it brings.
func TestALateReadingAheadReplacesNoNewerReport(t *testing.T) {
	t.Parallel()
	const step = 5 * time.Minute
	w := midmorningWorld()
	slow, away := w.sites[0], w.sites[1]
	poll := func() uint64 {
		a, _ := w.await(t, &Question{Selection: item.Selection{Since: w.now.Add(-3 * step).Truncate(step).Unix()}, K: 10})
		return a.Snapshots[away.Name].Seq
	}
	for range 7 {
		poll()
		w.run(30 * time.Second)
	}
	slow.queued, slow.delay = true, 80*time.Second
	w.run(w.now.Truncate(step).Add(step).Sub(w.now))
	slow.delay = 0
	away.batches++
	newest := poll()
	w.run(20 * time.Second)
	away.Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	if got := poll(); got != newest {
		t.Errorf("the branch has reported at seq %d, and is now bounded at %d", newest, got)
	}
}

// The dashboard is closed just before the step, so no later question measures its view.
func TestAWindowThatWasReadAheadCountsAsMemory(t *testing.T) {
	t.Parallel()
	const step = 5 * time.Minute
	w := midmorningWorld()
	since := w.now.Add(-3 * step)
	for range 7 {
		w.askWindow(t, since)
		w.run(30 * time.Second)
	}
	w.run(step)
	counted := w.cacheBytes()
	for _, v := range w.all {
		v.measure()
	}
	if held := w.cacheBytes(); counted != held {
		t.Errorf("the views hold %d bytes, and count for %d", held, counted)
	}
}
