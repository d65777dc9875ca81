package targets

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/sim"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/lab/workload"
)

func smallConfig(out io.Writer) Config {
	return Config{Length: 1, Large: 3, FullScale: 1e-4, Config: bench.Config{Out: out, Setup: bench.Setup{
		Fleet:   launch.Spec{Branches: 3, Seed: 1, Links: "2000kbps/200ms"},
		Traffic: workload.Spec{Shape: "mixed", Counters: 300, Rate: 2, Interval: 5 * time.Second},
		Hour:    time.Hour,
	}}}
}

func TestVerdicts(t *testing.T) {
	// result has 200 waits of 1 s, of which some take 3 s instead.
	result := func(slow int) bench.Result {
		r := bench.Result{Classes: []bench.Class{{Name: "a", Summary: operators.Summary{Questions: 200, Worst: operators.Figure(1 + 2*min(slow, 1))}}}}
		r.Questions = slices.Concat(slices.Repeat([]bench.Record{{Class: "a", Wait: 3}}, slow), slices.Repeat([]bench.Record{{Class: "a", Wait: 1}}, 200-slow))
		return r
	}
	for i, c := range []struct {
		figure figure
		want   string
	}{
		{tail(result(0), "a").atMost(2), "met"},
		{tail(result(2), "a").atMost(2), "OPEN: too few for a p99"},
		{tail(result(3), "a").atMost(2), "MISSED"},
		{worst(result(1), "a", named("a")).atMost(2), "MISSED"},
		{tail(result(0), "b").atMost(2), "NOT MEASURED"},
		{worst(result(0), "b", named("b")).atMost(2), "NOT MEASURED"},
		{measure("no slower", math.Inf(1)).atMost(math.Inf(1)), "MISSED"},
		{exact(operators.Summary{}), "NOT MEASURED"},
		{exact(operators.Summary{Questions: 1000, Useful: 999}), "met"},
		{exact(operators.Summary{Questions: 1000, Useful: 998}), "MISSED"},
	} {
		if got := c.figure.verdict(); got != c.want {
			t.Errorf("case %d, %s: %q, want %q", i, c.figure.cells(), got, c.want)
		}
	}
}

//test:heavy
func TestEveryFigureIsMeasured(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	// Each group of rows shares a fleet.
	for _, rows := range [][]string{{"ordinary", "rush", "panels", "faults", "overload"}, {"scattered", "large"}, {"full", "full-faults", "full-crash", "full-upgrade", "full-restart", "full-cores"}} {
		t.Run(rows[0], func(t *testing.T) {
			t.Parallel()
			var out bytes.Buffer
			c := smallConfig(&out)
			c.Length, c.Simulation = 0.5, &bench.Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2}
			c.Rows = rows
			if err := Run(t.Context(), c); err != nil {
				t.Fatal(err)
			}
			_, table, _ := strings.Cut(out.String(), "==== The targets")
			if found := regexp.MustCompile(`(?m)^\S+ +3 branches`).FindAllString(table, -1); len(found) != len(rows) || strings.Contains(table, "NOT MEASURED") || strings.Contains(table, "FAILED") {
				t.Errorf("the table is:%s", table)
			}
		})
	}
}

func TestHostsDivideEachFleet(t *testing.T) {
	t.Parallel()
	c := smallConfig(io.Discard)
	c.Fleet.Branches, c.Large, c.Fleet.PKI, c.Port, c.Rows = 4, 7, "pki", 7070, []string{"large", "full"}
	c.Hosts, c.Headquarters = 6, []string{"a", "b", "c"}
	var parts []string
	for c.ThisHost = range c.Hosts {
		runs, err := c.runs()
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range runs {
			spec := r.config.Fleet
			parts = append(parts, fmt.Sprint(spec.Run[1:], spec.CoordinatorsAt, append([]string{r.config.Place.Hub}, spec.EtcdAt...)))
		}
	}
	const large, full = " [b:7107] [a:7106]", " [b:7125 c:7126] [a:7124 a:7127 b:7129 c:7131]"
	want := []string{
		"[]" + large, "[etcd:0]" + full,
		"[coordinator:0]" + large, "[etcd:1 coordinator:0]" + full,
		"[]" + large, "[etcd:2 coordinator:1]" + full,
		"[branches:0 branches:3 branches:6]" + large, "[branches:0 branches:3]" + full,
		"[branches:1 branches:4]" + large, "[branches:1]" + full,
		"[branches:2 branches:5]" + large, "[branches:2]" + full,
	}
	if !slices.Equal(parts, want) {
		t.Errorf("got  %q\nwant %q", parts, want)
	}
}

func TestTheRowsOnStandInsRunOnlyByNameAndEachOnItsOwnFleet(t *testing.T) {
	t.Parallel()
	c := smallConfig(io.Discard)
	if runs, err := c.runs(); err != nil || slices.ContainsFunc(runs, func(r targetsRun) bool { return r.config.Traffic.Models > 0 }) {
		t.Errorf("by default the runs are %+v, with error %v", runs, err)
	}
	c.Fleet.Branches, c.Fleet.CoordinatorArgs = 48, []string{"--memory=1000"}
	c.Rows = []string{standIns, standIns + "-away", standIns + "-kill", standIns + "-large"}
	runs, err := c.runs()
	var got []string
	for _, r := range runs {
		spec := r.config.Fleet
		got = append(got, fmt.Sprint(spec.Branches, max(spec.Coordinators, 1), spec.Cores, spec.CoordinatorArgs[len(spec.CoordinatorArgs)-1:]))
	}
	want := []string{"48 1 4 [--memory=1000]", "48 1 4 [--memory=1000]", "48 2 4 [--memory=1000]", "192 1 10 [--memory=1000]"}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and error %v, want %q", got, err, want)
	}
}

func TestBadConfigs(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"no row":           func(c *Config) { c.Rows = []string{"fast"} },
		"needs --data":     func(c *Config) { c.Rows = []string{logsRow} },
		"needs --simulate": func(c *Config) { c.Rows = []string{dayRow} },
		"on one host":      func(c *Config) { c.Rows, c.Simulation = []string{standIns}, &bench.Simulation{} },
		"needs --pki":      func(c *Config) { c.Hosts = 2 },
		"--this-host":      func(c *Config) { c.ThisHost = 1 },
		"--length":         func(c *Config) { c.Length = 0 },
	} {
		c := smallConfig(io.Discard)
		change(&c)
		if err := c.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}
