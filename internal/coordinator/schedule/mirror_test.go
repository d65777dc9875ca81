package schedule

import (
	"bufio"
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

// beside returns another coordinator of the same branches, which has numbered them the other way round.
func (w *world) beside() *world {
	config := w.config
	config.Seed++
	other := newWorld(config)
	other.now, other.sites, other.published = w.now, w.sites, w.published
	for _, s := range slices.Backward(w.sites) {
		other.branchNamed(s.Name)
	}
	other.observe()
	return other
}

// mirrorTo returns how many views and catalogues it has sent.
func (w *world) mirrorTo(t *testing.T, to *world, c *MirrorCursor) (n int) {
	t.Helper()
	for write := w.NextToMirror(c); write != nil; write, n = w.NextToMirror(c), n+1 {
		var sent bytes.Buffer
		if err := write(&sent); err != nil {
			t.Fatal(err)
		}
		m, err := ReadMirrored(bufio.NewReader(&sent), to.config.Secret, len(to.counters), to.Numbers)
		if err != nil {
			t.Fatal(err)
		}
		to.Adopt(to.now, m)
	}
	return n
}

// askCounting also returns how many of the reports came as differences.
func (w *world) askCounting(t *testing.T, q Question) (a *client.Answer, differences int) {
	t.Helper()
	for _, s := range w.sites {
		s.lie = func(_ *wire.Ask, tell *wire.Tell) time.Duration {
			if tell.Report != nil && !tell.Report.FromNothing {
				differences++
			}
			return 0
		}
	}
	a, _ = w.await(t, &q)
	return a, differences
}

func TestASuccessorAsksForDifferencesFromTheMirror(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		withBases bool
		// The mirror misses so many jobs.
		missed, rounds, differences int
	}{
		"a fresh mirror":     {true, 0, 1, 2},
		"one five jobs old":  {true, 5, 1, 2},
		"one far too old":    {true, 20, 2, 0},
		"one of other bases": {false, 0, 1, 0},
	} {
		w, south := twoRegions(Config{NoUpkeep: true})
		q, standby := Question{K: 10}, w.beside()
		cursor := w.NewMirrorCursor(test.withBases, nil)
		w.askCounting(t, q)
		if sent, again := w.mirrorTo(t, standby, cursor), w.mirrorTo(t, standby, cursor); sent != 1 || again != 0 {
			t.Fatalf("%s: %d views were sent, and then %d", name, sent, again)
		}
		for range test.missed {
			for _, s := range w.sites {
				s.count("/1/1", 1000)
			}
			w.askCounting(t, q)
		}
		south.count("/1/11", 77)
		got, differences := standby.askCounting(t, q)
		want, _ := w.askCounting(t, q)
		if got.Status != client.Exact || !reflect.DeepEqual(got.Items, want.Items) || got.Rounds != test.rounds || differences != test.differences {
			t.Errorf("%s: %s in %d rounds, with %d differences", name, got.Status, got.Rounds, differences)
		}
	}
}

func TestTwoThatBothAskKeepTheirBases(t *testing.T) {
	t.Parallel()
	w, south := twoRegions(Config{NoUpkeep: true})
	q, other := Question{K: 10}, w.beside()
	w.askCounting(t, q)
	w.mirrorTo(t, other, w.NewMirrorCursor(true, nil))
	for _, asking := range []*world{other, other, other, other, w, w, w, w, other} {
		south.count("/1/1", 1000)
		if a, differences := asking.askCounting(t, q); a.Rounds != 1 || differences != 2 {
			t.Fatalf("it took %d rounds, with %d differences", a.Rounds, differences)
		}
	}
}

func TestNothingThatIsMirroredBoundsABranch(t *testing.T) {
	t.Parallel()
	w, away := twoRegions(Config{})
	away.count("/0/new", 1)
	w.run(time.Minute)
	w.countedAt(t, Question{K: 1}, away)
	w.takeAway(away)
	standby := w.beside()
	w.mirrorTo(t, standby, w.NewMirrorCursor(true, standby.LackedCatalogues()))
	if len(standby.LackedCatalogues()) > 0 || standby.standingView(0).base(standby.numbers[away.Name]) == nil {
		t.Fatal("the catalogue or the report was not mirrored")
	}
	for _, q := range []Question{{K: 1}, {K: 1, Selection: item.Selection{Prefix: "/0/"}}, {K: 1, Selection: item.Selection{Depth: 1}}} {
		if a, _ := standby.await(t, &q); len(a.Snapshots) != 1 || a.Items[0].Upper != nil {
			t.Errorf("%+v has the snapshots %v", q.Selection, a.Snapshots)
		}
	}
}

func TestAStandbyNeitherRefreshesNorSendsBackWhatItMirrors(t *testing.T) {
	t.Parallel()
	w, _ := twoRegions(Config{})
	q, standby := Question{K: 10, Selection: item.Selection{Prefix: "/1/"}}, w.beside()
	standby.SetStandby(true)
	back := standby.NewMirrorCursor(true, nil)
	w.askCounting(t, q)
	w.askCounting(t, q)
	w.mirrorTo(t, standby, w.NewMirrorCursor(true, nil))
	hasRead := func() bool { return standby.all[viewKey{Keys: q.Selection}].report(0) != nil }
	standby.run(2 * mostRefresh)
	if sent := standby.mirrorTo(t, w, back); sent > 0 || hasRead() || standby.standingView(0).report(0) == nil {
		t.Errorf("it has sent back %d views; it has read the mirrored one: %v", sent, hasRead())
	}
	standby.SetStandby(false)
	standby.run(time.Minute)
	if !hasRead() {
		t.Error("it does not refresh the view once it is active")
	}
}

func TestAStandbyTakesAViewThatItsOwnUpkeepIsReading(t *testing.T) {
	t.Parallel()
	w, south := twoRegions(Config{})
	standby, cursor := w.beside(), w.NewMirrorCursor(true, nil)
	standby.SetStandby(true)
	v := standby.standingView(0)
	for !slices.ContainsFunc(standby.jobs, func(j *job) bool { return j.view == v }) {
		standby.run(10 * time.Millisecond)
	}
	w.askCounting(t, Question{K: 10})
	south.count("/1/1", 1000)
	w.askCounting(t, Question{K: 10})
	w.mirrorTo(t, standby, cursor)
	if base := v.base(standby.numbers[south.Name]); base == nil || base.Snapshot.Seq <= south.batches {
		t.Error("it lacks the newest base")
	}
}

func TestBasesOutliveAStopAndAreUsedOnce(t *testing.T) {
	t.Parallel()
	w, south := twoRegions(Config{NoUpkeep: true})
	q := Question{K: 10, Selection: item.Selection{Prefix: "/1/"}}
	w.askCounting(t, q)
	w.askCounting(t, q)
	files := w.Unsaved(w.now, true)
	south.count("/1/1", 1000)
	w = w.restart(t, files)
	if removed := w.Unsaved(w.now, false); len(removed) != 1 || removed[0].Name != files[len(files)-1].Name || removed[0].Write != nil {
		t.Errorf("the file of bases is not removed: %v", removed)
	}
	if a, differences := w.askCounting(t, q); a.Status != client.Exact || a.Rounds != 1 || differences != 2 {
		t.Errorf("it is %s in %d rounds, with %d differences", a.Status, a.Rounds, differences)
	}
}
