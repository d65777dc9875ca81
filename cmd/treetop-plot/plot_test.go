package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"gonum.org/v1/plot/plotter"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// keepRun keeps a made-up run in which one familiar question of three counts as an infinite wait.
func keepRun(t *testing.T, branches int) string {
	t.Helper()
	text, err := json.Marshal(bench.Report{
		Fleet: bench.FleetReport{Traffic: workload.Spec{Shape: "mixed", Branches: branches, Counters: 1000}},
		Phases: []bench.Result{{
			Phase:     "first",
			Classes:   []bench.Class{{Name: "requests, all", LinkBytes: 20_000, Slowest: bench.Record{K: 100}}},
			Questions: []bench.Record{{Class: "requests, all", Took: 3, Wait: 3}},
		}, {
			Phase:   "load,speed=10",
			Classes: []bench.Class{{Name: operators.FamiliarSmall}},
			Questions: []bench.Record{
				{Class: operators.FamiliarSmall, Took: 2, Wait: 2},
				{Class: operators.FamiliarSmall, Took: 1.5, Wait: operators.Infinite},
				{Class: operators.FamiliarSmall, Took: 1, Wait: 1},
			},
		}},
	})
	report, kept := filepath.Join(t.TempDir(), "run.json"), filepath.Join(t.TempDir(), "run.csv")
	if err != nil || os.WriteFile(report, text, 0o644) != nil {
		t.Fatal("writing the report:", err)
	}
	if err := run([]string{"keep", kept, report}); err != nil {
		t.Fatal(err)
	}
	return kept
}

func TestAnInfiniteWaitStaysInfinite(t *testing.T) {
	phases, err := readPhases(keepRun(t, 10) + ":2")
	if err != nil || len(phases) != 1 {
		t.Fatal(phases, err)
	}
	r := phases[0].rows[0]
	if got, want := describeWaits(r), "familiar, small: 3 asked, median 2.00 s, worst ∞, 1 infinite"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	want := plotter.XYs{{X: .5, Y: 1}, {X: 1, Y: 1}, {X: 1, Y: 2. / 3}, {X: 2, Y: 2. / 3}, {X: 2, Y: 1. / 3}, {X: 9, Y: 1. / 3}}
	if got := survival(r.Waits, r.asked(), .5, 9, .01); !slices.Equal(got, want) {
		t.Errorf("the curve is %v, want %v", got, want)
	}
}

func TestEachPlotIsDrawn(t *testing.T) {
	small, large := keepRun(t, 10), keepRun(t, 100)
	for _, kind := range []string{"waits", "bytes", "growth"} {
		if err := run([]string{kind, filepath.Join(t.TempDir(), "plot.png"), small, large}); err != nil {
			t.Errorf("%s: %v", kind, err)
		}
	}
	if run([]string{"growth", os.DevNull, small, small, large}) == nil {
		t.Error("two runs of one size were drawn as one line")
	}
}
