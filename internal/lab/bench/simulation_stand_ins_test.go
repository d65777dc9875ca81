package bench

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/sim"
	"github.com/fernway/treetop/internal/lab/workload"
)

func TestSimulatedStandInsAnswerEveryKindOfQuestion(t *testing.T) {
	t.Parallel()
	config := Config{Out: t.Output(), Phases: mustParse(t, "load,operators=20,analysts=100,speed=10,rushes=0s,panels=2,for=20s"), Setup: Setup{
		Fleet:   launch.Spec{Branches: 8, Seed: 1, Links: "2000kbps/50ms"},
		Traffic: workload.Spec{Shape: "mixed", Models: 2, Counters: 500, Age: time.Hour, Backdate: 3 * time.Hour, Rate: 5, Interval: time.Second},
		Hour:    time.Hour,
		Prelude: time.Minute,
	}}
	settings := Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2}
	report, err := Simulate(t.Context(), config, settings)
	if err != nil {
		t.Fatal(err)
	}
	r := report.Phases[0]
	if r.All.Exact != 1 || r.Checked == 0 || !slices.ContainsFunc(r.Questions, func(q Record) bool { return strings.Contains(q.Class, "history") }) {
		t.Errorf("%v of the answers were exact, and %d were checked, in %+v", r.All.Exact, r.Checked, r.Classes)
	}
	config.Traffic.Models = 0
	if _, err := Simulate(t.Context(), config, settings); err == nil {
		t.Error("a prelude is taken without stand-ins")
	}
}
