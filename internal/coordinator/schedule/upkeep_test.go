package schedule

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestWatchesYieldToAListThatIsOverdue(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 2 {
		w.add(200*time.Millisecond, 1000, "west", 100)
	}
	w.run(20 * time.Second)
	w.sites[0].queued = true
	w.sites[0].lie = func(ask *wire.Ask, _ *wire.Tell) time.Duration {
		return map[bool]time.Duration{true: 10 * time.Second}[ask.Paged]
	}
	var list *Call
	watches := map[string]int{}
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if c.Paged && c.Place == 0 {
				list = c
			} else if c.Reads.Reads[0].Ask.Rising != 0 && list != nil && w.now.Sub(w.open[list]) > time.Second {
				watches[fmt.Sprint(w.sites[c.Place].Name, map[bool]string{false: " during", true: " after"}[list.ended])]++
			}
		}
	}
	// TPUT pages even short lists.
	if a, _ := w.await(t, &Question{K: 3, TPUT: true, Alpha: 0.5}); a.Status != client.Exact {
		t.Fatalf("the answer lacks %+v", a.Missing)
	}
	w.run(5 * time.Second)
	if watches["b00 during"] > 0 || slices.Contains([]int{watches["b01 during"], watches["b00 after"]}, 0) {
		t.Errorf("the watches went to %v", watches)
	}
}

func TestRefusedQuestionsDisplaceNoView(t *testing.T) {
	t.Parallel()
	w := rogueWorld(Config{NoUpkeep: true}, 20)
	w.await(t, &Question{K: 3})
	w.run(10 * time.Minute)
	w.planning, w.answered = 10*time.Second, func(Answer) {}
	for i := range 2 * maxViews {
		w.Ask(w.now, &Question{Selection: item.Selection{Prefix: fmt.Sprint("/", i)}, K: 3})
		if i%500 == 0 {
			w.run(time.Second)
		}
	}
	w.planning = 0
	w.run(time.Minute)
	if a, _ := w.await(t, &Question{K: 3, Explain: true}); !a.Explain.Familiar || len(w.all) > maxViews {
		t.Errorf("there are %d views, and the first is familiar: %v", len(w.all), a.Explain.Familiar)
	}
}

// surveys has the world note the size of each outline that its first branch is asked for.
func (w *world) surveys() *[]string {
	var sizes []string
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if p := c.parts[0]; c.Place == 0 && p.round.job.view == nil && p.read.Ask.Leaders > 0 {
				sizes = append(sizes, map[bool]string{false: "short", true: "full"}[p.read.Ask.Outline != nil && p.read.Up > 32<<10])
			}
		}
	}
	return &sizes
}

func TestFullOutlinesAreFetchedOnlyWhenTheyWillLast(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 2 {
		w.add(200*time.Millisecond, 128, "west", 100)
	}
	got := w.surveys()
	want := func(when string, d time.Duration, surveys ...string) {
		t.Helper()
		w.run(d)
		if !slices.Equal(*got, surveys) {
			t.Errorf("%s the surveys were %v, want %v", when, *got, surveys)
		}
		*got = nil
	}
	want("at the start", time.Minute, "short", "full")
	for _, s := range w.sites {
		s.counts["/0/0"] *= 10
	}
	want("when the totals had doubled", outlineEvery-2*time.Minute, "short")
	want("when the links could spare another", 2*time.Minute, "full")

	w = w.restart(t, w.Unsaved(w.now, false))
	got = w.surveys()
	want("after a restart", time.Minute)
}

func TestOneBranchThatMissedItsOutlineIsAskedOnItsOwn(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 20 {
		w.add(200*time.Millisecond, 128, "west", 20)
	}
	got := w.surveys()
	for w.counters[0].catalogue == nil {
		w.run(100 * time.Millisecond)
	}
	w.sites[0].Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	w.run(time.Minute)
	w.sites[0].Absence = nil
	w.observe()
	w.run(2 * time.Minute)
	if !slices.Equal(*got, []string{"short", "full"}) {
		t.Errorf("its surveys were %v", *got)
	}
}

// restart returns a world with the same branches, whose scheduler has loaded some files.
func (w *world) restart(t *testing.T, files []File) *world {
	next := newWorld(w.config)
	next.now, next.sites, next.published = w.now, w.sites, w.published
	for _, file := range files {
		var data bytes.Buffer
		if err := errors.Join(file.Write(&data), next.Load(w.now, file.Name, data.Bytes())); err != nil {
			t.Fatal(err)
		}
	}
	next.observe()
	return next
}

// Files fall due while a view's first question is still under way, and it has no guess yet.
func TestAViewIsFamiliarAfterACrashSoonAfterItsFirstAnswer(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 2 {
		w.add(200*time.Millisecond, 1000, "west", 1000)
	}
	var files []File
	w.sent = func([]*Call) { files = append(files, w.Unsaved(w.now, false)...) }
	for _, k := range []int{10, 50} {
		w.await(t, &Question{K: k})
		files = append(files, w.Unsaved(w.now, false)...)
		if a, _ := w.restart(t, files).await(t, &Question{K: k, Explain: true}); !a.Explain.Familiar {
			t.Errorf("the top %d is not familiar", k)
		}
	}
}

func TestAFamiliarAnswerDoesNotWaitForTheNextGuess(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for range 4 {
		w.add(200*time.Millisecond, 2000, "main", 300)
	}
	w.Ask(w.now, &Question{K: 10})
	w.run(10 * time.Second)
	v := w.standingView(0)
	old, answers := v.guess, 0
	w.planning, w.answered = 100*time.Millisecond, func(a Answer) {
		answers++
		if a.Err != nil || v.guess != old {
			t.Errorf("the answer has the error %v, and the guess is the old one: %v", a.Err, v.guess == old)
		}
	}
	w.Ask(w.now, &Question{K: 10})
	w.run(10 * time.Second)
	if answers != 1 || v.guess == old || v.guess == nil || len(w.jobs) > 0 || w.jobBytes != 0 {
		t.Errorf("%d answers; the guess went from %p to %p; %d jobs hold %d bytes", answers, old, v.guess, len(w.jobs), w.jobBytes)
	}
}

// A job keeps its members when the roster changes, so its next round may have a read for a branch
// that has left. That branch has no rates any more, and the round must not be charged by them.
func TestUpkeepGoesOnAfterABranchLeavesTheRosterInMidJob(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, leaves := range []bool{false, true} {
		t.Run(fmt.Sprint("leaves=", leaves), func(t *testing.T) {
			w := newWorld(Config{})
			w.planning = 20 * time.Millisecond
			for range 4 {
				w.add(400*time.Millisecond, 512, "west", 100)
			}
			w.run(time.Minute)
			isRefresh := func(j *job) bool { return j.view != nil && len(j.questions) == 0 }
			for !slices.ContainsFunc(w.jobs, isRefresh) {
				w.run(10 * time.Millisecond)
			}
			if leaves {
				w.sites = w.sites[:3]
				w.observe()
			}
			w.run(surveyLife + 10*time.Minute)
			if age := w.now.Sub(w.standingView(0).read); age > 2*standingRefresh {
				t.Errorf("the standing view was last refreshed %v ago; the allowance is %.3g s", age.Round(time.Second), w.upkeepSeconds)
			}
			if age := w.now.Sub(w.counters[0].surveyed[0]); age > surveyLife {
				t.Errorf("the last survey was %v ago", age.Round(time.Second))
			}
		})
	}
}

// The fleet has four branches throughout, but each is replaced in turn by one with a new name.
func TestBranchesThatHaveLeftTheRosterAreForgotten(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(Config{})
	for range 4 {
		w.add(200*time.Millisecond, 1000, "west", 300)
	}
	held := func() (reports int) {
		for _, r := range w.standingView(0).reports {
			if r.Report != nil {
				reports++
			}
		}
		return reports
	}
	for i := range 30 {
		w.sites[i%4].Name, w.sites[i%4].Epoch = fmt.Sprintf("b%02d-%d", i%4, i), uint64(i+2)
		w.observe()
		w.await(t, &Question{K: 10})
		w.run(15 * time.Minute)
	}
	if n := held(); n > 3*len(w.sites) {
		t.Errorf("after seven hours a view of %d branches holds the reports of %d", len(w.sites), n)
	}
	w = w.restart(t, w.Unsaved(w.now, true))
	if n := held(); n > 3*len(w.sites) {
		t.Errorf("and after a restart those of %d", n)
	}
}

// A survey takes the fast links for seconds, which is minutes of upkeep's allowance.
func TestASurveyLeavesUpkeepItsAllowance(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 10 {
		w.add(200*time.Millisecond, 256, "west", 5000)
	}
	for w.counters[0].catalogue == nil {
		w.run(100 * time.Millisecond)
		if w.counters[0].catalogue == nil && w.upkeepSeconds < upkeepBurst {
			t.Fatalf("after %v it has %.1f s left", w.now.Sub(w.origin), w.upkeepSeconds)
		}
	}
}

// Only the branch says whether its link has been tested.
func TestCountersTakeTurnsAtSurveysOnceTheyHaveCatalogues(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{Counters: 2})
	for range 4 {
		w.add(300*time.Millisecond, 2000, "r", 3000)
	}
	for range 1200 {
		w.run(100 * time.Millisecond)
		first, second := &w.counters[0], &w.counters[1]
		if first.surveying && second.surveying && first.catalogue != nil && second.catalogue != nil {
			t.Fatal("two counters are being surveyed again at once")
		}
	}
	if c := &w.counters[1]; c.outlined[0].IsZero() {
		t.Error("the second counter has had no turn")
	}
}

func TestOneBranchCannotPutOffASmallFleetsSurvey(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 12 {
		w.add(200*time.Millisecond, 2000, "r", 50)
	}
	w.sites[0].Untested = true
	w.observe()
	w.run(3 * time.Minute)
	w.sites[1].Absence = &Absence{Reason: client.Unreachable}
	w.observe()
	if a, _ := w.await(t, &Question{K: 3}); a.UnlistedUpper == nil {
		t.Error("nothing bounds a branch that has been up for three minutes")
	}
}
