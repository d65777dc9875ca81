package bench

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/sim"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

func smallSetup(t *testing.T) Setup {
	return Setup{
		Fleet:   launch.Spec{Binary: launchtest.Binary(t), Branches: 6, Seed: uint64(time.Now().UnixNano()), Links: "20000kbps/10ms"},
		Traffic: workload.Spec{Shape: "drifting", Counters: 1500, Age: time.Hour, Rate: 200, Interval: 50 * time.Millisecond},
		Hour:    time.Hour,
	}
}

// mustRun fails the test unless every question was answered, and rightly.
func mustRun(t *testing.T, config Config) Report {
	t.Helper()
	config.Out = t.Output()
	report, err := Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range report.Phases {
		if r.Checked == 0 || r.Checked != len(r.Questions) || r.ListedOnly > 0 {
			t.Errorf("%s: %d of %d answers were checked, %d of them in part", r.Phase, r.Checked, len(r.Questions), r.ListedOnly)
		}
	}
	return report
}

//test:alone
func TestOneHost(t *testing.T) {
	t.Parallel()
	setup := smallSetup(t)
	setup.Hour, setup.Traffic.Today = 2*time.Second, time.Minute
	report := mustRun(t, Config{Setup: setup, Phases: mustParse(t,
		"tput,by=requests,wait=1m",
		"load,speed=100,questions=30,incidents=0s,dashboards=0,wait=1m",
		"first,window=today,scope=both,times=1,gap=0s,wait=1m",
		"familiar,by=requests,times=2,gap=0s,cut=r02",
	)})
	for _, r := range report.Phases[:3] {
		for _, c := range r.Classes {
			if c.Exact != 1 {
				t.Errorf("%s: only %v of the answers in class %s were exact", r.Phase, c.Exact, c.Name)
			}
		}
	}
	if q := report.Phases[0].Questions[0]; q.Explain.Plan != "tput" || q.LinkBytes < q.MessageBytes/2 || q.MessageBytes == 0 {
		t.Errorf("plan %s sent %d bytes a branch, of which a link carried %d", q.Explain.Plan, q.MessageBytes, q.LinkBytes)
	}
	if load := report.Phases[1].Questions; !strings.HasPrefix(load[0].Class, "first-time") || len(load) != 30 {
		t.Errorf("the load counted %d questions, and the first was %s", len(load), load[0].Class)
	}
	if r := report.Phases[3]; r.Classes[0].Exact != 0 || r.Classes[0].Worst == operators.Infinite {
		t.Errorf("with a region cut off: %+v", r.Classes[0])
	}
}

//test:alone
func TestStandInsAnswerRightlyThroughAKill(t *testing.T) {
	t.Parallel()
	setup := smallSetup(t)
	setup.Traffic.Models, setup.Traffic.Backdate, setup.Prelude = 2, 3*time.Hour, 10*time.Second
	const load = "load,analysts=20,speed=100,questions=40,incidents=0s,rushes=0s,dashboards=0,windowed=0.5,wait=1m"
	report := mustRun(t, Config{Setup: setup, Phases: mustParse(t, load, "familiar,by=requests,times=2,gap=0s,kill=r02", load)})
	for i, want := range []float64{1, 0, 1} {
		if r := report.Phases[i]; r.All.Exact != want {
			t.Errorf("%s: %v of the answers were exact, want %v", r.Phase, r.All.Exact, want)
		}
	}
}

func TestStandingFaultsKeepTheirShareAndMend(t *testing.T) {
	t.Parallel()
	setup := smallSetup(t)
	host, err := StartHost(t.Context(), setup, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	defer host.Stop()
	host.weather.set(Conditions{Scenario: fault.Scenario{Faults: 1. / 3, Outage: 100 * time.Millisecond}, Loss: .5})
	for kinds := map[string]bool{}; len(kinds) < len(fault.Kinds()); time.Sleep(20 * time.Millisecond) {
		_, outages := host.weather.report()
		for _, o := range outages {
			kinds[o.Kind] = true
		}
		if out := slices.DeleteFunc(outages, func(o Outage) bool { return !o.To.IsZero() }); len(out) > 2 {
			t.Fatalf("%d of 6 branches are failing, want a third", len(out))
		}
	}
	host.weather.set(Conditions{})
	for _, b := range host.fleet.Branches {
		if err := b.WaitReady(t.Context()); err != nil || b.Link.Shape() != b.Shape {
			t.Errorf("%s is not mended: %v, link %+v", b.Name, err, b.Link.Shape())
		}
	}
}

func TestASimulatedFleet(t *testing.T) {
	t.Parallel()
	report, err := Simulate(t.Context(), Config{Out: t.Output(), Phases: mustParse(t,
		"idle,for=10s",
		"familiar,by=requests,times=2,window=today",
		"tput,by=requests",
		"hour",
		"load,speed=10,for=30s,dashboards=0,cut=r02,kill-coordinator=10s",
	), Setup: Setup{
		Fleet:   launch.Spec{Branches: 6, Coordinators: 2, Seed: 1, Links: "256kbps/400ms"},
		Traffic: workload.Spec{Shape: "drifting", Counters: 1500, Age: time.Hour, Today: time.Minute, Rate: 20, Interval: time.Second},
		Hour:    10 * time.Second,
	}}, Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2})
	if err != nil {
		t.Fatal(err)
	}
	for i, r := range report.Phases[1:] {
		if r.Checked == 0 || r.Checked != len(r.Questions) || r.Links.MeanUp == 0 || r.Simulated.Bytes == 0 {
			t.Errorf("%s: %d of %d answers were checked; links %+v; %+v", r.Phase, r.Checked, len(r.Questions), r.Links, r.Simulated)
		}
		for _, q := range r.Questions {
			if cut := i == 3; q.Explain == nil || q.Status == "exact" && q.Took < 0.4 || !cut && q.Status != "exact" || len(q.HealthyMissing) > 0 {
				t.Errorf("%s: %+v", r.Phase, q)
			}
		}
	}
	if cut := report.Phases[4]; cut.All.Exact == 1 || cut.MeanOut < 0.99 {
		t.Errorf("with a region cut off, %v of the answers were exact and %v branches were out", cut.All.Exact, cut.MeanOut)
	}
}

func TestWindowsOfDaysAreCheckedWhileBranchesAreDead(t *testing.T) {
	t.Parallel()
	load := "load,operators=20,analysts=20,speed=10,windowed=0.5,ranges=15m/24h/72h,rushes=0s,panels=2,for=20s,dead=0.3,dying=1m"
	report, err := Simulate(t.Context(), Config{Out: t.Output(), Phases: mustParse(t, "idle,for=90s", "idle,for=40s,dead=0.3,dying=1m", load), Setup: Setup{
		Fleet:   launch.Spec{Branches: 6, Seed: 1, Links: "2000kbps/50ms"},
		Traffic: workload.Spec{Shape: "mixed", Counters: 500, Age: time.Hour, Rate: 5, Interval: time.Second},
		Hour:    time.Second,
	}}, Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2})
	if err != nil {
		t.Fatal(err)
	}
	r, kinds := report.Phases[2], map[string]Incompleteness{}
	for _, k := range r.Incomplete {
		kinds[k.Kind+", "+k.Window] = k
	}
	allTime := kinds["small, all time"]
	if r.MeanOut < 1.99 || r.Checked != r.All.Questions || allTime.Certain == 0 || allTime.AmongAnswered < allTime.Certain || allTime.Bounded != allTime.Rows ||
		kinds["small, last 24s"].Rows == 0 || kinds["small, last 1m12s"].Rows == 0 {
		t.Errorf("with %v branches out, %d of %d answers were checked: %+v", r.MeanOut, r.Checked, r.All.Questions, r.Incomplete)
	}
}

//test:alone
func TestPanelsOnRealProcesses(t *testing.T) {
	t.Parallel()
	setup := smallSetup(t)
	setup.Hour = 12 * time.Second
	r := mustRun(t, Config{Setup: setup, Phases: mustParse(t, "load,operators=1,incidents=0s,panels=4,poll=1s,for=4s,wait=1m")}).Phases[0]
	if panels := r.Class(operators.FamiliarPanel).Questions + r.Class(operators.FirstTimePanel).Questions; panels != 32 || r.All.Exact != 1 {
		t.Errorf("of %d panels, %v were exact", panels, r.All.Exact)
	}
}

func TestALongSimulationIsReportedByTheHour(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	report, err := Simulate(t.Context(), Config{Out: t.Output(), Phases: mustParse(t, "load,operators=2,incidents=0s,rushes=1h,panels=4,poll=2m,for=2h"), Setup: Setup{
		Fleet:   launch.Spec{Branches: 3, Seed: 2, Links: "2000kbps/200ms"},
		Traffic: workload.Spec{Shape: "drifting", Counters: 300, Age: time.Hour, Rate: 2, Interval: 5 * time.Second},
		Hour:    time.Hour,
	}}, Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2})
	if err != nil || len(report.Phases) != 2 {
		t.Fatalf("%d results: %v", len(report.Phases), err)
	}
	for i, r := range report.Phases {
		// A sliding window is first-time once, however often it moves.
		first, familiar := r.Class(operators.FirstTimePanel), r.Class(operators.FamiliarPanel)
		if r.Hour != i+1 || first.Questions > 8*(1-i) || familiar.Questions < 220 || r.Class(operators.FamiliarSmall+InRush).Questions < 100 || r.Memory() == 0 {
			t.Errorf("hour %d has %d bytes and the classes %+v", r.Hour, r.Memory(), r.Classes)
		}
		if r.Checked != r.All.Questions-r.All.Refused || r.ListedOnly > 0 {
			t.Errorf("hour %d: %d of %d answers were checked, %d of them in part", r.Hour, r.Checked, r.All.Questions, r.ListedOnly)
		}
	}
}

func TestTrafficIsAnsweredAndChecked(t *testing.T) {
	t.Parallel()
	r := mustRun(t, Config{Setup: smallSetup(t), Phases: mustParse(t, "traffic,gap=0s,wait=1m")}).Phases[0]
	if r.All.Questions != 8 || r.All.Exact != 1 || r.Checked != 8 {
		t.Errorf("%+v; %d answers were checked", r.All, r.Checked)
	}
}

// This process carries the links, and beside its simulations they are late.
//
//test:alone
func TestAnalystsAreAnsweredAndChecked(t *testing.T) {
	phases := mustParse(t, "load,operators=1,analysts=40,first=0.5,speed=100,incidents=0s,rushes=0s,dashboards=0,questions=120,wait=1m")
	setup := smallSetup(t)
	setup.Hour = 12 * time.Second
	setup.Fleet.Seed = tier.Seed(t) // some seeds draw no question of a class in so few
	live := mustRun(t, Config{Setup: setup, Phases: phases})
	simulated, err := Simulate(t.Context(), Config{Out: t.Output(), Phases: phases, Setup: Setup{
		Fleet:   launch.Spec{Branches: 5, Seed: 2, Links: "2000kbps/200ms"},
		Traffic: workload.Spec{Shape: "drifting", Counters: 1000, Age: time.Hour, Rate: 20, Interval: time.Second},
		Hour:    12 * time.Second,
	}}, Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2})
	if err != nil {
		t.Fatal(err)
	}
	for _, r := range []Result{live.Phases[0], simulated.Phases[0]} {
		for _, class := range []string{operators.FamiliarFiltered, operators.FamiliarGrouped, operators.FirstTimeWidened, operators.KeyHistory} {
			if c := r.Class(class); c.Questions == 0 || c.Exact != 1 || r.Checked != r.All.Questions {
				t.Errorf("%s: %+v; %d of %d answers were checked", class, c.Summary, r.Checked, r.All.Questions)
			}
		}
	}
}
