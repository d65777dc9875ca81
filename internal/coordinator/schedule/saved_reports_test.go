package schedule

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/plan"
	"github.com/fernway/treetop/internal/core/item"
)

func twoRegions(config Config) (w *world, south *site) {
	w = newWorld(config)
	w.add(300*time.Millisecond, 2000, "north", 200)
	w.add(300*time.Millisecond, 2000, "south", 200)
	return w, w.sites[1]
}

func (w *world) takeAway(s *site) {
	s.Absence = &Absence{Reason: client.Unreachable}
	w.observe()
}

func (s *site) count(key string, n uint64) {
	s.counts[key] += n
	s.batches++
}

// countedAt returns the seq at which the answer to a question has a branch, or 0 if it has none.
func (w *world) countedAt(t *testing.T, q Question, s *site) (seq uint64) {
	t.Helper()
	w.answered = func(a Answer) {
		if a.Err != nil {
			t.Fatal(a.Err)
		}
		for _, part := range a.Outcome.Verdict.Parts() {
			if part.Source != nil && part.Source.Branch == s.Name {
				seq = part.Source.Snapshot.Seq
			}
		}
	}
	w.Ask(w.now, &q)
	w.run(5 * time.Second)
	return seq
}

func TestACleanStopKeepsTheNewestReportOfAQuestionThatWasAskedOnce(t *testing.T) {
	t.Parallel()
	for name, selection := range map[string]item.Selection{"a prefix": {Prefix: "/0/"}, "a depth": {Depth: 1}} {
		w, away := twoRegions(Config{NoUpkeep: true})
		w.countedAt(t, Question{K: 1}, away)
		w.countedAt(t, Question{K: 1}, away)
		away.count("/0/new", 5_000_000)
		want := w.countedAt(t, Question{K: 1, Selection: selection}, away)
		files := w.Unsaved(w.now, false)
		w.takeAway(away)
		w = w.restart(t, append(files, w.Unsaved(w.now, true)...))
		if got := w.countedAt(t, Question{K: 1, Selection: selection}, away); got != want {
			t.Errorf("with %s it counts at seq %d, want %d", name, got, want)
		}
	}
}

// Reports are saved now and then, and not before each answer.
func TestAKilledCoordinatorDoesNotGoBackToAnOlderReport(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{NoUpkeep: true})
	w.countedAt(t, Question{K: 1}, away)
	w.countedAt(t, Question{K: 1}, away)
	files := w.Unsaved(w.now, false)
	away.count("/0/new", 5_000_000)
	answer, _ := w.await(t, &Question{K: 1})
	files = slices.Concat(files, w.Unsaved(w.now, false), w.unsavedHeads())
	w.takeAway(away)
	if got, used := w.restart(t, files).countedAt(t, Question{K: 1}, away), answer.Snapshots[away.Name].Seq; got != used {
		t.Errorf("it counts at seq %d, although the same question has had it at %d", got, used)
	}
}

func TestAViewThatHasSlidOnStillHasTheNewestReportOfItsOldWindow(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{NoUpkeep: true})
	w.run(time.Hour)
	window := func() item.Selection {
		return item.Selection{Since: w.now.Add(-15 * time.Minute).Truncate(5 * time.Minute).Unix()}
	}
	old := window()
	narrow := Question{K: 1, Selection: item.Selection{Since: old.Since, Prefix: "/0/"}}
	w.countedAt(t, narrow, away)
	away.count("/0/new", 5_000_000)
	want := w.countedAt(t, Question{K: 1, Selection: old}, away)
	w.takeAway(away)
	w.run(5 * time.Minute)
	w.countedAt(t, Question{K: 1, Selection: window()}, away)
	if got := w.countedAt(t, narrow, away); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
}

func TestEveryCounterBoundsAMissingBranchAndKeepsUpWithItsCounts(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{Counters: item.MaxCounters})
	w.run(time.Minute)
	for _, s := range w.sites {
		s.count("/0/new", 100_000_000)
	}
	w.run(time.Minute)
	surveys := 0
	w.planned = func(r *plan.Round) {
		if r.Purpose == "leaders" {
			surveys++
		}
	}
	w.run(10 * time.Minute)
	if surveys > 0 {
		t.Errorf("%d surveys of counts that have not changed", surveys)
	}
	w.takeAway(away)
	w = w.restart(t, w.Unsaved(w.now, false))
	for counter := range item.MaxCounters {
		if got := w.countedAt(t, Question{K: 1, Selection: item.Selection{Counter: counter, Prefix: "/0/"}}, away); got != 1+away.batches {
			t.Errorf("by counter %d it counts at seq %d, want %d", counter, got, 1+away.batches)
		}
	}
}

// The branch is new to a fleet that has its catalogues, so its own survey waits for others to join it.
func TestABranchThatGoesBeforeItsFirstSurveyIsBoundedByEveryCounter(t *testing.T) {
	t.Parallel()
	w, _ := twoRegions(Config{Counters: 2})
	w.run(20 * time.Second)
	w.add(300*time.Millisecond, 2000, "west", 200)
	joined := w.sites[2]
	if w.countedAt(t, Question{K: 1}, joined) == 0 {
		t.Fatal("it was not counted")
	}
	w.takeAway(joined)
	if w.countedAt(t, Question{K: 1, Selection: item.Selection{Counter: 1}}, joined) == 0 {
		t.Error("it has been counted by one counter, and nothing bounds it by another")
	}
}

// The standing view has the branch at a snapshot from before the new leader.
func newerUnderAPrefix(t *testing.T, config Config) (w *world, away *site, q Question, seq uint64) {
	w, away = twoRegions(config)
	w.countedAt(t, Question{K: 1}, away)
	w.run(time.Minute)
	away.count("/0/new", 5_000_000)
	q = Question{K: 1, Selection: item.Selection{Prefix: "/0/"}}
	answer, _ := w.await(t, new(q))
	w.takeAway(away)
	return w, away, q, answer.Snapshots[away.Name].Seq
}

func TestAViewOutlivesItsHourWhileItHasTheNewestReportOfABranchThatIsAway(t *testing.T) {
	t.Parallel()
	w, away, q, want := newerUnderAPrefix(t, Config{})
	w.run(viewLife + time.Minute)
	if got := w.countedAt(t, q, away); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
	w.run(viewLife + time.Minute)
	away.Absence = nil
	w.observe()
	w.run(time.Minute)
	if w.all[w.keyOf(&q)] != nil {
		t.Error("the view is kept although the branch is back")
	}
}

func TestAViewThatIsEvictedDoesNotTakeABranchBackToAnOlderReport(t *testing.T) {
	t.Parallel()
	w, away, q, want := newerUnderAPrefix(t, Config{})
	w.makeRoom(w.now, w.memory())
	if got := w.countedAt(t, q, away); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
}

// A window that stands still moves to another key as it ages. The coordinator is killed before that question has ended.
func TestAViewThatHasAgedKeepsItsSnapshotsOnDisk(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{NoUpkeep: true})
	w.run(time.Hour)
	disk := map[string]File{}
	save := func() {
		for _, file := range slices.Concat(w.Unsaved(w.now, false), w.unsavedHeads()) {
			disk[file.Name] = file
			if file.Write == nil {
				delete(disk, file.Name)
			}
		}
	}
	q := Question{K: 1, Selection: item.Selection{Since: w.now.Add(-15 * time.Minute).Truncate(5 * time.Minute).Unix()}}
	want := w.countedAt(t, q, away)
	save()
	w.run(5 * time.Minute)
	w.put(q)
	w.run(100 * time.Millisecond)
	save()
	w.takeAway(away)
	if got := w.restart(t, slices.Collect(maps.Values(disk))).countedAt(t, q, away); got != want {
		t.Errorf("it counts at seq %d, want %d", got, want)
	}
}
