// Package targets runs the cases for which Treetop has targets, and prints each
// figure beside its target. The fleets are simulated, or real on one host or many.
//
// Starting a fleet is costly, so the rows that can share one do. On many hosts,
// each runs Run with the same Config but for ThisHost. The first has the
// coordinator and asks the questions. The others serve their part of each
// fleet's branches, and go on to the next fleet when the first stops them.
package targets

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Config says which rows to run, and where.
type Config struct {
	// Config has the reference fleet. Its Traffic.Data is for the row of real logs alone.
	bench.Config
	// Rows are names that Help lists. nil: all that can run here.
	Rows []string
	// Length multiplies the durations of the phases, but for the overload. None falls below shortest.
	Length float64
	// Large is how many branches the large fleet has.
	Large int
	// Simulation is nil for real processes.
	Simulation *bench.Simulation
	// Folder takes each fleet's bench.Report. "": none are kept.
	Folder string

	// Hosts are the names of all hosts, if there are several, and ThisHost is a place among them.
	Hosts    []string
	ThisHost int
	// Port is the first of those that the hosts listen on. Each fleet has its own, so no host mistakes one fleet for the next.
	Port int
}

// shortest leaves room for a rush.
const shortest = 30 * time.Second

// Validate says what is wrong with the config, if anything.
func (c Config) Validate() error {
	switch {
	case !(c.Length > 0 && c.Length <= 100):
		return errors.New("--length must be above 0 and at most 100")
	case len(c.Hosts) > 0 && (c.Simulation != nil || c.Fleet.PKI == ""):
		return errors.New("--hosts needs --pki, and cannot be simulated")
	case len(c.Hosts) == 1 || c.ThisHost < 0 || c.ThisHost >= max(len(c.Hosts), 1):
		return errors.New("--hosts names at least two, and --this-host is a place among them, from 0")
	}
	for _, name := range c.Rows {
		if !slices.ContainsFunc(fleets, func(f fleet) bool { return slices.ContainsFunc(f.rows, func(r row) bool { return r.name == name }) }) {
			return fmt.Errorf("there is no row %q; these are the rows:\n%s", name, Help())
		}
		if err := c.obstacle(name); err != nil {
			return err
		}
	}
	_, err := c.runs()
	return err
}

// obstacle says why a row cannot run, if it cannot.
func (c Config) obstacle(row string) error {
	switch {
	case row == logsRow && c.Traffic.Data == "":
		return errors.New("the row logs needs --data")
	case row == dayRow && c.Simulation == nil:
		return errors.New("the row day needs --simulate")
	}
	return nil
}

// A run is a fleet with its chosen rows, and this host's part in it.
type run struct {
	fleet
	config bench.Config
	// phases has the text of each row's phase.
	phases []string
	// listen is where this host serves its branches, if another host asks.
	listen string
}

func (c Config) runs() (runs []run, err error) {
	scale := func(d time.Duration) time.Duration {
		return max(time.Duration(c.Length*float64(d)).Round(time.Second), shortest)
	}
	for i, f := range fleets {
		f.rows = slices.DeleteFunc(slices.Clone(f.rows), func(r row) bool {
			return c.obstacle(r.name) != nil || len(c.Rows) > 0 && !slices.Contains(c.Rows, r.name)
		})
		if len(f.rows) == 0 {
			continue
		}
		r := run{fleet: f, config: c.Config}
		r.config.Traffic.Data = ""
		f.change(&r.config.Setup, c)
		for _, row := range f.rows {
			text := row.phase(scale)
			phase, err := bench.ParsePhase(text)
			if err != nil {
				return nil, err
			}
			r.phases, r.config.Phases = append(r.phases, text), append(r.config.Phases, phase)
		}
		if c.Folder != "" {
			r.config.JSON = filepath.Join(c.Folder, f.name+".json")
		}
		if err := errors.Join(c.divide(&r, c.Port+2*i), r.config.Validate()); err != nil {
			return nil, err
		}
		runs = append(runs, r)
	}
	return runs, nil
}

// divide gives this host its part of a fleet on many hosts. The coordinator listens on port, and the slices on the ports after it.
func (c Config) divide(r *run, port int) error {
	if len(c.Hosts) == 0 {
		return nil
	}
	spec, others := &r.config.Fleet, len(c.Hosts)-1
	traffic := r.config.Traffic
	traffic.Branches = spec.Branches
	w, err := workload.New(traffic)
	if err != nil {
		return err
	}
	address := func(host, port int) string { return net.JoinHostPort(c.Hosts[host], strconv.Itoa(port)) }
	spec.CoordinatorsAt = []string{address(0, port)}
	spec.DirectDisks = !bench.MayHangDisks(r.config.Phases)
	if n := len(w.Branches); c.ThisHost > 0 {
		spec.Run = []string{fmt.Sprintf("branches:%d-%d", (c.ThisHost-1)*n/others, c.ThisHost*n/others-1)}
		r.listen = address(c.ThisHost, port+1)
		// A host's own name may resolve to loopback there, and to its real address everywhere else.
		if net.ParseIP(c.Hosts[c.ThisHost]) == nil {
			r.listen = fmt.Sprint(":", port+1)
		}
		return nil
	}
	spec.Run, r.config.StopSlices = []string{"coordinator:0"}, true
	for host := range others {
		r.config.Slices = append(r.config.Slices, address(1+host, port+1))
	}
	return nil
}

// Run runs the rows of a valid config. It fails if a benchmark does, as on a wrong answer, but not for a missed target.
func Run(ctx context.Context, c Config) error {
	runs, err := c.runs()
	if err != nil {
		return err
	}
	if c.Folder != "" {
		if err := os.MkdirAll(c.Folder, 0o755); err != nil {
			return err
		}
	}
	var reports []bench.Report
	var failures []error
	for _, r := range runs {
		fmt.Fprintf(c.Out, "\n==== The %s fleet\n", r.name)
		report, err := c.start(ctx, r)
		reports = append(reports, report)
		if err != nil {
			failures = append(failures, fmt.Errorf("the %s fleet: %w", r.name, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	if c.ThisHost == 0 {
		printTable(c.Out, runs[:len(reports)], reports)
	}
	return errors.Join(failures...)
}

func (c Config) start(ctx context.Context, r run) (report bench.Report, err error) {
	if c.Simulation != nil {
		return bench.Simulate(ctx, r.config, *c.Simulation)
	}
	// A fleet that found an earlier one's data would not be cold.
	if dir := &r.config.Fleet.Dir; *dir != "" {
		if err := os.MkdirAll(*dir, 0o755); err != nil {
			return report, err
		}
		*dir, err = os.MkdirTemp(*dir, r.name+"-")
		if err != nil {
			return report, err
		}
	}
	if r.listen != "" {
		return report, bench.Serve(ctx, r.config.Setup, r.listen, c.Out)
	}
	return bench.Run(ctx, r.config)
}

func printTable(w io.Writer, runs []run, reports []bench.Report) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n==== The targets\nrow\tfigure\tmeasured\ttarget\t")
	for i, r := range runs {
		for j, row := range r.rows {
			results := slices.DeleteFunc(slices.Clone(reports[i].Phases), func(result bench.Result) bool { return result.Phase != r.phases[j] })
			if len(results) == 0 {
				fmt.Fprintf(table, "%s\tit did not run\t\t\tFAILED\n", row.name)
				continue
			}
			fleet := reports[i].Fleet
			fmt.Fprintf(table, "%s\t%d branches × %d counters × %g updates/s\t\t\t%s\n", row.name, fleet.Traffic.Branches, fleet.MeanCounters, fleet.Traffic.Rate, doubt(results))
			for _, f := range append(row.judge(results), wrong(results)) {
				fmt.Fprintf(table, "\t%s\n", f.cells())
			}
		}
	}
	table.Flush()
}

// doubt says why a row's figures cannot be trusted, if they cannot.
func doubt(results []bench.Result) string {
	switch {
	case slices.ContainsFunc(results, func(r bench.Result) bool { return len(r.Problems) > 0 }):
		return "FAILED: see its problems above"
	case results[0].Simulated == nil && !results[0].KeptTime:
		return "the emulator was late"
	}
	return ""
}

func wrong(results []bench.Result) figure {
	var wrong, checked, listedOnly int
	for _, r := range results {
		wrong, checked, listedOnly = wrong+r.Wrong, checked+r.Checked, listedOnly+r.ListedOnly
	}
	what := fmt.Sprintf("wrong answers, of %d checked", checked)
	if listedOnly > 0 {
		what += fmt.Sprintf(" (%d by their listed keys only)", listedOnly)
	}
	return measure(what, float64(wrong)).from(checked).atMost(0)
}
