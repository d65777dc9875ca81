package bench

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

func TestSearchRanksTheBadCases(t *testing.T) {
	s := Search{
		Seed: 1, Trials: 8, Kinds: []string{workload.Hard}, Phase: "load,for=1m", Faults: []string{"", "cut=r07"},
		Command: func(t Trial) string { return fmt.Sprint("seed ", t.Seed) },
	}
	if err := s.Validate(); err != nil {
		t.Fatal(err)
	}
	class := func(name string, useful int, worst float64) Class {
		return Class{Name: name, Summary: operators.Summary{Questions: 10, Useful: useful, WorstUseful: worst}}
	}
	classes := []Class{
		class(operators.FirstTimeLarge, 10, 9), class(operators.FirstTimeLarge, 10, 12), class(operators.FamiliarSmall, 10, 3),
		class(operators.FamiliarSmall, 9, 1), {}, class(operators.FamiliarSmall, 10, 1), class(operators.FamiliarSmall, 5, 1), class(operators.FamiliarLarge, 10, 2),
	}
	var out strings.Builder
	var seeds []uint64
	err := s.run(t.Context(), &out, func(trial Trial) (Report, error) {
		c := classes[len(seeds)]
		seeds = append(seeds, trial.Seed)
		if _, err := workload.ParseShape(trial.Shape); err != nil {
			t.Error(err)
		}
		if c.Name == "" {
			return Report{}, errors.New("a wrong total")
		}
		return Report{Phases: []Result{{Classes: []Class{c}, All: c.Summary}}}, nil
	})
	if err == nil || !strings.Contains(err.Error(), "trial 5") {
		t.Errorf("a search with a wrong answer gave %v", err)
	}
	_, rest, _ := strings.Cut(out.String(), "Bad cases: 5.")
	for _, trial := range []int{4, 6, 3, 2, 1} {
		var found bool
		_, rest, found = strings.Cut(rest, fmt.Sprintln("seed", seeds[trial]))
		if !found {
			t.Fatalf("trial %d is not in its place among the worst:\n%s", trial+1, &out)
		}
	}
}
