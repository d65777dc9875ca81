package sim

import (
	"flag"
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/workload"
)

// newFleet returns a fleet of mixed traffic. It takes the rest from config, where no Sites means the reference links.
func newFleet(t *testing.T, branches, counters int, config Config) *Fleet {
	var err error
	config.Workload, err = workload.New(workload.Spec{Shape: "mixed", Seed: 1, Branches: branches, Counters: counters, Rate: 20, Interval: time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if config.Sites == nil {
		config.Sites = newSites(t, branches, launch.ReferenceLinks)
	}
	f, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(f.Close)
	return f
}

func newSites(t *testing.T, branches int, links string) []launch.Site {
	sites, err := launch.Spec{Branches: branches, Seed: 1, Links: links}.Sites()
	if err != nil {
		t.Fatal(err)
	}
	return sites
}

func TestWorkWaitsForACore(t *testing.T) {
	t.Parallel()
	const branches, cost = 20, 50 * time.Millisecond
	wait := func(cores int, costs Costs) (took time.Duration) {
		// On a slow link, a background reply that came between the rounds would add to the wait.
		f := newFleet(t, branches, 100, Config{Cores: cores, Costs: costs, Sites: newSites(t, branches, "10000kbps/600ms")})
		sent := f.Now()
		f.Ask(0, "", client.Question{By: "requests", K: 1, Cold: true, Wait: time.Minute}, time.Hour, func(_ *client.Answer, err error) {
			took = f.Now().Sub(sent)
			if err != nil {
				t.Error(err)
			}
		})
		f.RunWhile(func() bool { return took == 0 })
		return took
	}
	free, one, many := wait(1, Costs{}), wait(1, Costs{ReadPart: cost}), wait(4*branches, Costs{ReadPart: cost})
	if !(free < many && many <= free+3*cost && one >= many+branches*cost/2) {
		t.Errorf("a question took %v with no costs, %v with a core for each reply, and %v with one core", free, many, one)
	}
}

func TestQuestionsDoNotGoToACoordinatorThatIsNotReady(t *testing.T) {
	t.Parallel()
	for coordinators := 1; coordinators <= 2; coordinators++ {
		f := newFleet(t, 20, 100, Config{Coordinators: coordinators, Cores: 1})
		f.Kill(0, false)
		f.Revive(0)
		var answer *client.Answer
		waiting := true
		f.Ask(0, "", client.Question{By: "requests", K: 1}, time.Minute, func(a *client.Answer, _ error) { answer, waiting = a, false })
		f.RunWhile(func() bool { return waiting })
		if answer == nil || answer.Status != client.Exact {
			t.Errorf("with %d coordinators, of which the first has just restarted, the answer is %+v", coordinators, answer)
		}
	}
}

var fit = flag.Int("fit", 0, "measure the costs of reading and planning in a fleet of so many branches")

// TestFitCosts times the real tasks and replies of the operators' mix on one core, and prints the costs that explain the times best.
func TestFitCosts(t *testing.T) {
	if *fit == 0 {
		t.Skip("it needs -fit, and a quiet core")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	// These are the normal equations of least squares. Errors grow with the work, so each time counts by the inverse of its first estimate.
	var products [units][units]float64
	var moments [units]float64
	var measured time.Duration
	var all Work
	f := newFleet(t, *fit, 20_000, Config{Cores: 8, Costs: DefaultCosts, Timed: func(w Work, took time.Duration) {
		weight := 1 / float64(max(DefaultCosts.Of(w), 1))
		for u := range units {
			for v := range units {
				products[u][v] += weight * float64(w[u]) * float64(w[v])
			}
			moments[u] += weight * float64(w[u]) * float64(took)
		}
		all.add(w)
		measured += took
	}})
	f.RunUntil(f.Now().Add(time.Minute))
	mix := operators.Reference
	mix.Operators, mix.Duration, mix.Dashboards = 400, time.Minute, 0
	var regions []string
	for _, site := range f.config.Sites {
		regions = append(regions, site.Region)
	}
	for _, a := range operators.NewTeam(1, f.config.Workload.Prefixes(), regions).Schedule(mix) {
		f.after(a.At, func() { f.Ask(0, "", a.Question, time.Minute, func(*client.Answer, error) {}) })
	}
	f.RunUntil(f.Now().Add(mix.Duration))

	// Solving for one cost at a time lets none fall below 0.
	var costs [units]float64
	for range 10_000 {
		for u := range units {
			rest := moments[u]
			for v := range units {
				rest -= products[u][v] * costs[v]
			}
			costs[u] = max(0, costs[u]+rest/max(products[u][u], 1e-300))
		}
	}
	fitted := DefaultCosts
	for u := range units {
		if all[u] > 0 {
			fitted[u] = time.Duration(math.Round(costs[u]))
		}
	}
	t.Logf("the work took %v, where the default costs give %v. These give %v:", measured, DefaultCosts.Of(all), fitted.Of(all))
	t.Logf("--costs %v", &fitted)
}

// slowCosts are those under which the tests' seeds and limits were chosen. They do not follow the coordinator as it gets faster.
var slowCosts = Costs{
	Packet:       18 * time.Microsecond,
	Host:         22 * time.Microsecond,
	Call:         75 * time.Microsecond,
	Connection:   2 * time.Millisecond,
	ReadPart:     3 * time.Microsecond,
	ReadByte:     7 * time.Nanosecond,
	ReadNumber:   9 * time.Nanosecond,
	PlanBranch:   2 * time.Microsecond,
	PlanGuess:    8 * time.Microsecond,
	PlanNumber:   5 * time.Nanosecond,
	PlanEntry:    570 * time.Nanosecond,
	SurveyNumber: 250 * time.Nanosecond,
	AnswerBranch: 2 * time.Microsecond,
}
