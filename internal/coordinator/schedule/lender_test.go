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

// settledWorld has run for a minute with so many keys at each branch.
func settledWorld(config Config, keys int) *world {
	w := newWorld(config)
	for b := range 6 {
		w.add(200*time.Millisecond, 8000, []string{"west", "east"}[b%2], keys)
	}
	w.run(time.Minute)
	return w
}

func (w *world) hasLender() bool {
	return slices.ContainsFunc(w.byWorth(w.now), func(v *view) bool { return v.lends && v.hasReports() })
}

func TestALargeFirstTimeQuestionBorrowsTheLendersNames(t *testing.T) {
	t.Parallel()
	w := settledWorld(Config{}, 4500)
	a, _ := w.await(t, &Question{K: 500, Where: map[string][]string{"region": {"west"}}, Explain: true})
	round := a.Explain.Rounds[0]
	if a.Status != client.Exact || a.Explain.Familiar || len(a.Explain.Rounds) != 1 || round.BytesSent/3 > int64(round.Candidates) {
		t.Errorf("the answer is %s after %+v", a.Status, a.Explain)
	}
	old := w.all[viewKey{Tier: tierOf(lenderK)}]
	old.asked = old.asked.Add(-viewLife)
	w.run(10 * time.Second)
	if !w.hasLender() || w.all[old.key] == old {
		t.Error("the lender has not been made anew")
	}
}

func TestNoLenderIsMadeForFewKeysOrLittleMemory(t *testing.T) {
	t.Parallel()
	if settledWorld(Config{}, 200).hasLender() || settledWorld(Config{Memory: 24 << 20}, 4500).hasLender() {
		t.Error("there is one")
	}
}

func TestTheDeepListsDoNotWaitForTheOutlinesOfSlowLinks(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for b := range 20 {
		w.add(200*time.Millisecond, 128+1872*(b/18), "west", 20)
	}
	var outlined [][]int
	pins := map[uint64]int{}
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if p := c.parts[0]; p.read.Ask.Outline != nil && p.read.Ask.Leaders > 0 {
				if pins[p.round.job.pin] == 0 {
					outlined = append(outlined, nil)
					pins[p.round.job.pin] = len(outlined)
				}
				outlined[len(outlined)-1] = append(outlined[len(outlined)-1], c.Place)
			}
		}
	}
	w.run(time.Minute)
	if len(outlined) != 2 || !slices.Equal(slices.Sorted(slices.Values(outlined[0])), []int{18, 19}) || len(outlined[1]) != 18 {
		t.Errorf("the surveys with outlines asked %v", outlined)
	}
}

func TestAFirstQuestionOnAWindowBorrowsNamesFromAllTime(t *testing.T) {
	t.Parallel()
	w := settledWorld(Config{}, 4500)
	since := w.now.Truncate(time.Hour).Unix()
	a, _ := w.await(t, &Question{Selection: item.Selection{Since: since}, K: 500, Explain: true})
	if round := a.Explain.Rounds[0]; a.Status != client.Exact || round.Purpose != "guess" || round.BytesSent/6 > int64(round.Candidates) {
		t.Errorf("the answer is %s after %+v", a.Status, a.Explain)
	}
}

func TestOnlyTheFirstSurveyStartsWhileManyLinksAreUntested(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 120 {
		w.add(200*time.Millisecond, 128, "west", 20)
	}
	got := w.surveys()
	for _, step := range []struct{ tested, surveys int }{{99, 0}, {100, 1}, {110, 1}, {120, 2}} {
		for b, s := range w.sites {
			s.Untested = b >= step.tested
		}
		w.observe()
		w.run(20 * time.Second)
		if len(*got) != step.surveys {
			t.Fatalf("with %d links tested the surveys were %v", step.tested, *got)
		}
	}
}

func TestACheapQuestionDoesNotWaitForTheJobThatMakesItsView(t *testing.T) {
	t.Parallel()
	w := slowWorld()
	w.record()
	w.put(Question{K: 100})
	for range 4 {
		w.put(Question{K: 10, Cold: true})
	}
	w.run(100 * time.Millisecond)
	second := w.put(Question{K: 20})
	w.run(100 * time.Millisecond)
	third := w.put(Question{K: 10})
	if work := w.workFor(second.job); work < busyBacklog || second.job.forerunner != nil || third.job.forerunner == nil {
		t.Errorf("with %.1f s of work, the second follows: %v, and the third: %v", work, second.job.forerunner != nil, third.job.forerunner != nil)
	}
}

func TestTheLenderAsksOnlyARestartedBranchForTheBaseThatItLost(t *testing.T) {
	t.Parallel()
	w := settledWorld(Config{}, 4500)
	lender := w.all[viewKey{Tier: tierOf(lenderK)}]
	var asked []int
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			for _, p := range c.parts {
				if p.round.job.view == lender && p.read.Ask.Report != nil {
					asked = append(asked, c.Place)
				}
			}
		}
	}
	w.sites[0].Epoch, w.sites[0].reporter = 2, report.NewReporter(reporttest.Secret, testPageBytes)
	w.observe()
	w.run(4 * leastRefresh)
	a, _ := w.await(t, &Question{K: 500, Where: map[string][]string{"region": {"west"}}, Explain: true})
	if round := a.Explain.Rounds[0]; !slices.Equal(asked, []int{0}) || round.BytesSent/3 > int64(round.Candidates) {
		t.Errorf("the lender asked %v, and a borrower then took %+v", asked, round)
	}
}

func TestALenderThatTheBranchesHaveOutgrownMisleadsNoQuestion(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 6 {
		w.add(200*time.Millisecond, 8000, "west", 9000)
	}
	// Branches are loaded key by key, and the lender is made half way through.
	var loaded []map[string]uint64
	for _, s := range w.sites {
		loaded = append(loaded, maps.Clone(s.counts))
		maps.DeleteFunc(s.counts, func(key string, _ uint64) bool { return key[1] > '4' })
	}
	w.run(30 * time.Second)
	early := w.hasLender()
	for i, s := range w.sites {
		s.counts = loaded[i]
		s.batches++
	}
	w.run(time.Minute)
	a, _ := w.await(t, &Question{K: lenderK, Explain: true})
	if !early || !a.Explain.Familiar || len(a.Explain.Rounds) != 1 {
		t.Errorf("there was a lender early: %v, and the question took %+v", early, a.Explain)
	}
}

func TestASlowLinkSendsOneFullOutlineInAWindow(t *testing.T) {
	t.Parallel()
	for kbps, apart := range map[int]bool{128: true, 2000: false} {
		w := newWorld(Config{Counters: 2})
		for range 2 {
			w.add(200*time.Millisecond, kbps, "west", 100)
		}
		w.run(time.Minute)
		first, second := w.counters[0].outlined[0], w.counters[1].outlined[0]
		if first.IsZero() || second.IsZero() || second.Sub(first) > outlinePause != apart {
			t.Errorf("at %d Kb/s the outlines were asked for at %v and %v", kbps, first, second)
		}
	}
}
