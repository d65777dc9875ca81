package targets

import (
	"fmt"
	"math"
	"slices"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/transport/link"
)

// leastExact is the percentage of questions that must get an exact answer while all branches are up.
const leastExact = 99.9

// A figure is one line of the table: something measured, and perhaps its target.
type figure struct {
	what string
	// value is NaN if there was nothing to measure.
	value float64
	// is is "≤" or "≥", or "" if there is no target.
	is     string
	target float64
	// waits, if value is their worst and stands in for a p99, are those waits.
	waits []operators.Figure
}

func measure(what string, value float64) figure { return figure{what: what, value: value} }

func (f figure) atMost(target float64) figure {
	f.is, f.target = "≤", target
	return f
}

func (f figure) atLeast(target float64) figure {
	f.is, f.target = "≥", target
	return f
}

// from takes the value away from a figure that comes from no questions.
func (f figure) from(questions int) figure {
	if questions == 0 {
		f.value = math.NaN()
	}
	return f
}

// verdict says whether the target is met. A worst wait that stands in for a p99
// can show that it is. It shows a miss only if over 1% of the waits are too long.
func (f figure) verdict() string {
	switch {
	case f.is == "":
		return ""
	case math.IsNaN(f.value):
		return "NOT MEASURED"
	case f.is == "≤" && f.value <= f.target && !math.IsInf(f.value, 0), f.is == "≥" && f.value >= f.target:
		return "met"
	case f.waits != nil && float64(operators.Quantile(f.waits, .99)) <= f.target:
		return "OPEN: too few for a p99"
	}
	return "MISSED"
}

// cells returns the figure's columns.
func (f figure) cells() string {
	target := ""
	if f.is != "" {
		target = f.is + " " + number(f.target)
	}
	return fmt.Sprintf("%s\t%s\t%s\t%s", f.what, number(f.value), target, f.verdict())
}

func number(value float64) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 0):
		return "∞"
	}
	return fmt.Sprint(math.Round(value*1000) / 1000)
}

// percent is infinite if only the whole is 0, and NaN if both are.
func percent(what string, part, whole int) figure {
	return measure(what+", %", 100*float64(part)/float64(whole))
}

// exact is for a phase without faults, in which only an exact answer is useful.
func exact(s operators.Summary) figure {
	return percent(fmt.Sprintf("exact, of %d", s.Questions), s.Useful, s.Questions).atLeast(leastExact)
}

// exactOf is exact for some of the classes.
func exactOf(r bench.Result, what string, chosen func(class string) bool) figure {
	var useful, asked int
	for _, c := range r.Classes {
		if chosen(c.Name) {
			useful, asked = useful+c.Useful, asked+c.Questions
		}
	}
	return percent(fmt.Sprintf("exact, of %d %s", asked, what), useful, asked).atLeast(leastExact)
}

func certain(r bench.Result, what string, chosen func(class string) bool) figure {
	var certain, rows float64
	for _, c := range r.Classes {
		if chosen(c.Name) {
			certain, rows = certain+c.Certain*float64(c.Rows), rows+float64(c.Rows)
		}
	}
	return measure(what+" certain, %", 100*certain/rows)
}

// certainSmall has a figure for each window in which small questions with no filter had incomplete answers.
func certainSmall(r bench.Result) (figures []figure) {
	for _, kind := range r.Incomplete {
		target := 90.0
		if kind.Window == bench.AllTime {
			target = 93
		}
		if kind.Kind == "small" {
			figures = append(figures, percent(fmt.Sprintf("rows certain in %d small answers, %s", kind.Answers, kind.Window), kind.Certain, kind.Rows).atLeast(target))
		}
	}
	return figures
}

func named(classes ...string) func(string) bool {
	return func(class string) bool { return slices.Contains(classes, class) }
}

// tail returns a class's p99, or its worst wait if it has too few questions for that.
func tail(r bench.Result, class string) figure {
	c := r.Class(class)
	about := func(statistic string) string {
		return fmt.Sprintf("%s (median %s): %s of %s, s", class, number(float64(c.P50)), statistic, count(c.Summary))
	}
	if c.P99 != nil {
		return measure(about("p99"), float64(*c.P99))
	}
	f := measure(about("worst"), float64(c.Worst)).from(c.Questions)
	for _, q := range r.Questions {
		if q.Class == class {
			f.waits = append(f.waits, q.Wait)
		}
	}
	return f
}

// worst returns the worst wait of some of the classes.
func worst(r bench.Result, what string, chosen func(class string) bool) figure {
	var all operators.Summary
	for _, c := range r.Classes {
		if chosen(c.Name) {
			all.Questions, all.Useful = all.Questions+c.Questions, all.Useful+c.Useful
			all.Worst, all.WorstUseful = max(all.Worst, c.Worst), max(all.WorstUseful, c.WorstUseful)
		}
	}
	return measure(fmt.Sprintf("%s: worst of %s, s", what, count(all)), float64(all.Worst)).from(all.Questions)
}

// count gives the number of questions. If some waits are infinite, it says how many, and what the others came to.
func count(s operators.Summary) string {
	if s.Useful == s.Questions {
		return fmt.Sprint(s.Questions)
	}
	return fmt.Sprintf("%d (%d ∞, others to %s)", s.Questions, s.Questions-s.Useful, number(s.WorstUseful))
}

func busiestLink(r bench.Result) figure {
	return measure("the most of any link over 20 s, %", 100*r.Links.PeakAny).atMost(100 * link.DefaultShare)
}

func cores(r bench.Result) figure {
	return ofCoordinator(r, "the coordinator's cores", r.Coordinators.Cores)
}

// ofCoordinator has no value if no coordinator's host gave a reading.
func ofCoordinator(r bench.Result, what string, value float64) figure {
	if r.Memory() == 0 {
		value = math.NaN()
	}
	return measure(what, value)
}

func memory(r bench.Result) figure {
	if r.Simulated != nil {
		return measure("the scheduler's part of the memory, GB", float64(r.Memory())/1e9)
	}
	return ofCoordinator(r, "the coordinator's memory, GB", float64(r.Memory())/1e9)
}
