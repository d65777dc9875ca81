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
	"github.com/fernway/treetop/internal/lab/workload"
)

func smallConfig(out io.Writer) Config {
	return Config{Length: 1, Large: 3, Config: bench.Config{Out: out, Setup: bench.Setup{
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

func TestEveryFigureIsMeasured(t *testing.T) {
	var out bytes.Buffer
	c := smallConfig(&out)
	c.Length, c.Simulation = 0.5, &bench.Simulation{Cores: 8, Costs: sim.DefaultCosts, Workers: 2}
	c.Rows = []string{"ordinary", "rush", "panels", "faults", "overload", "scattered", "large"}
	if err := Run(t.Context(), c); err != nil {
		t.Fatal(err)
	}
	_, table, _ := strings.Cut(out.String(), "==== The targets")
	if rows := regexp.MustCompile(`(?m)^\w+ +3 branches`).FindAllString(table, -1); len(rows) != len(c.Rows) || strings.Contains(table, "NOT MEASURED") || strings.Contains(table, "FAILED") {
		t.Errorf("the table is:%s", table)
	}
}

func TestHostsDivideEachFleet(t *testing.T) {
	c := smallConfig(io.Discard)
	c.Fleet.Branches, c.Large, c.Fleet.PKI, c.Hosts, c.Port, c.Rows = 10, 31, "pki", []string{"hq", "a", "b", "c"}, 7070, []string{"rush", "large"}
	var parts []string
	for c.ThisHost = range c.Hosts {
		runs, err := c.runs()
		if err != nil {
			t.Fatal(err)
		}
		for _, r := range runs {
			parts = append(parts, fmt.Sprint(r.config.Fleet.Run, r.config.Fleet.CoordinatorsAt, r.config.Slices, r.listen))
		}
	}
	want := []string{
		"[coordinator:0] [hq:7070] [a:7071 b:7071 c:7071]", "[coordinator:0] [hq:7078] [a:7079 b:7079 c:7079]",
		"[branches:0-2] [hq:7070] []:7071", "[branches:0-9] [hq:7078] []:7079",
		"[branches:3-5] [hq:7070] []:7071", "[branches:10-19] [hq:7078] []:7079",
		"[branches:6-9] [hq:7070] []:7071", "[branches:20-30] [hq:7078] []:7079",
	}
	if !slices.Equal(parts, want) {
		t.Errorf("got  %q\nwant %q", parts, want)
	}
}

func TestBadConfigs(t *testing.T) {
	for want, change := range map[string]func(*Config){
		"no row":           func(c *Config) { c.Rows = []string{"fast"} },
		"needs --data":     func(c *Config) { c.Rows = []string{logsRow} },
		"needs --simulate": func(c *Config) { c.Rows = []string{dayRow} },
		"needs --pki":      func(c *Config) { c.Hosts = []string{"a", "b"} },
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
