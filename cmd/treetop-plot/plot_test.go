package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/plot/plotter"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
)

// writeReport writes a made-up run in which one familiar question of three counts as an infinite wait.
func writeReport(t *testing.T) string {
	t.Helper()
	const class = operators.FamiliarSmall
	text, err := json.Marshal(bench.Report{Phases: []bench.Result{{
		Name: "faults", Seconds: 60, Absences: [][2]float64{{10, 20}, {11, 25}}, Conditions: []bench.Conditions{{KillCoordinator: 40 * time.Second}},
		Classes:   []bench.Class{{Name: class, Summary: operators.Summary{Questions: 3, Useful: 2, P50: 2, Worst: operators.Infinite}}},
		Questions: []bench.Record{{Class: class, Took: 2, Wait: 2}, {Class: class, Took: 1.5, Wait: operators.Infinite}, {Class: class, Took: 1, Wait: 1}},
	}}})
	path := filepath.Join(t.TempDir(), "run.json")
	if err != nil || os.WriteFile(path, text, 0o644) != nil {
		t.Fatal("writing the report:", err)
	}
	return path
}

func TestAnInfiniteWaitStaysInfinite(t *testing.T) {
	phases, err := readPhases(writeReport(t) + ":faults")
	if err != nil || len(phases) != 1 {
		t.Fatal(phases, err)
	}
	c := phases[0].Classes[0]
	if got, want := describeWaits(c.Name, c.Summary), "familiar, small: 3 asked, median 2.00 s, worst ∞, 1 infinite"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	want := plotter.XYs{{X: .5, Y: 1}, {X: 1, Y: 1}, {X: 1, Y: 2. / 3}, {X: 2, Y: 2. / 3}, {X: 2, Y: 1. / 3}, {X: 9, Y: 1. / 3}}
	if got := survival([]float64{1, 2}, 3, .5, 9, .01); !slices.Equal(got, want) {
		t.Errorf("the curve is %v, want %v", got, want)
	}
	if got, want := events(phases[0]), []event{{"a coordinator dead", 40, 60}, {"hosts down", 10, 25}}; !slices.Equal(got, want) {
		t.Errorf("the events are %v, want %v", got, want)
	}
}

func TestEachPlotIsDrawn(t *testing.T) {
	report := writeReport(t)
	for _, kind := range []string{"waits", "timeline"} {
		if err := run([]string{kind, filepath.Join(t.TempDir(), "plot.png"), report}); err != nil {
			t.Errorf("%s: %v", kind, err)
		}
	}
	if run([]string{"waits", os.DevNull, report + ":rush"}) == nil {
		t.Error("a row that the report lacks was drawn")
	}
}
