// Package targets runs the cases for which Treetop has targets, and prints each
// figure beside its target. The fleets are simulated, or real on one host or many.
//
// Starting a fleet is costly, so the rows that can share one do. On many hosts,
// each runs Run with the same Config but for ThisHost. Host 0 asks the questions
// and writes a record of each fleet, which Check then checks on one machine.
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
	"strings"
	"text/tabwriter"
	"time"

	"github.com/fernway/treetop/internal/lab/bench"
	"github.com/fernway/treetop/internal/lab/launch"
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
	// FullScale multiplies the counters and the rate of the full fleet's branches.
	FullScale float64
	// Simulation is nil for real processes.
	Simulation *bench.Simulation
	// Folder takes each fleet's bench.Report, and on many hosts its record. "": none are kept.
	Folder string

	// Hosts is how many hosts there are, or 0 for only this one, and ThisHost is a number below that.
	Hosts, ThisHost int
	// Headquarters names the first hosts, which run no branches. Host 0 asks. Etcd's members are on all in turn.
	// The coordinators are on the others in turn, or on host 0 if there are no others.
	Headquarters []string
	// Port is the first of those that headquarters listens on. Each fleet has its own, so no host mistakes one fleet for the next.
	Port int
}

// portsPerFleet are those of the hub and two coordinators, and two for each of etcd's three members.
const portsPerFleet = 9

// shortest leaves room for a rush.
const shortest = 30 * time.Second

// Validate says what is wrong with the config, if anything.
func (c Config) Validate() error {
	switch {
	case !(c.Length > 0 && c.Length <= 100):
		return errors.New("--length must be above 0 and at most 100")
	case c.Hosts > 0 && (c.Simulation != nil || c.Fleet.PKI == "" || c.Folder == "" || c.Fleet.Dir == ""):
		return errors.New("--hosts needs --pki, --dir and --out, and cannot be simulated")
	case c.Hosts > 0 && (len(c.Headquarters) == 0 || len(c.Headquarters) >= c.Hosts):
		return errors.New("--headquarters names at least one of the --hosts, and leaves at least one for branches")
	case c.Fleet.SecondDir != "" && (c.Hosts == 0 || c.Fleet.DirHolds < 0):
		return errors.New("--second-dir needs --hosts, and --dir-holds cannot be negative")
	case c.ThisHost < 0 || c.ThisHost >= max(c.Hosts, 1):
		return errors.New("--this-host is a number from 0, below --hosts")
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
	case strings.HasPrefix(row, standIns) && (c.Hosts > 0 || c.Simulation != nil):
		return errors.New("the rows on stand-ins are for real coordinators on one host: leave out --hosts and --simulate")
	}
	return nil
}

// chosen reports whether a row is to run. The rows at full size and on stand-ins run only by name.
func (c Config) chosen(f fleet, r row) bool {
	if len(c.Rows) > 0 {
		return slices.Contains(c.Rows, r.name)
	}
	return f.name != fullFleet && !strings.HasPrefix(f.name, standIns) && c.obstacle(r.name) == nil
}

// A targetsRun is a fleet with its chosen rows, and this host's part in it.
type targetsRun struct {
	fleet
	config bench.Config
}

// configFor returns the reference fleet's config, with the files of the given fleet.
func (c Config) configFor(f fleet) bench.Config {
	config := c.Config
	if c.Folder != "" {
		config.JSON, config.RecordFile = filepath.Join(c.Folder, f.name+".json"), filepath.Join(c.Folder, f.name+".record")
	}
	return config
}

func (c Config) runs() (runs []targetsRun, err error) {
	scale := func(d time.Duration) time.Duration {
		return max(time.Duration(c.Length*float64(d)).Round(time.Second), shortest)
	}
	for i, f := range fleets {
		f.rows = slices.DeleteFunc(slices.Clone(f.rows), func(r row) bool { return !c.chosen(f, r) })
		if len(f.rows) == 0 {
			continue
		}
		r := targetsRun{fleet: f, config: c.configFor(f)}
		r.config.Traffic.Data = ""
		f.change(&r.config, c)
		for _, row := range f.rows {
			phase, err := bench.ParsePhase(row.phase(scale))
			if err != nil {
				return nil, err
			}
			phase.Name = row.name
			r.config.Phases = append(r.config.Phases, phase)
		}
		if err := errors.Join(c.divide(&r.config, c.Port+portsPerFleet*i), r.config.Validate()); err != nil {
			return nil, err
		}
		runs = append(runs, r)
	}
	return runs, nil
}

// divide gives this host its part of a fleet on many hosts.
func (c Config) divide(config *bench.Config, port int) error {
	if c.Hosts == 0 {
		return nil
	}
	spec, traffic := &config.Fleet, config.Traffic
	traffic.Branches = spec.Branches
	w, err := workload.New(traffic)
	if err != nil {
		return err
	}
	address := func(host, port int) string { return net.JoinHostPort(c.Headquarters[host], strconv.Itoa(port)) }
	config.Place = bench.Place{Hosts: c.Hosts, Host: c.ThisHost, Hub: address(0, port)}
	spec.Run = []string{launch.NoPart}
	for i := range spec.EtcdMembers {
		host := i % len(c.Headquarters)
		spec.EtcdAt = append(spec.EtcdAt, address(host, port+3+2*i))
		if host == c.ThisHost {
			spec.Run = append(spec.Run, fmt.Sprint("etcd:", i))
		}
	}
	for i := range max(spec.Coordinators, 1) {
		host := min(1+i, len(c.Headquarters)-1)
		spec.CoordinatorsAt = append(spec.CoordinatorsAt, address(host, port+1+i))
		if host == c.ThisHost {
			spec.Run = append(spec.Run, fmt.Sprint("coordinator:", i))
		}
	}

	n, i, others := len(w.Branches), c.ThisHost-len(c.Headquarters), c.Hosts-len(c.Headquarters)
	if n < others {
		return fmt.Errorf("%d branches are too few for %d hosts", n, others)
	}
	// Upkeep takes the roster a stretch at a time. Neighbours on one host would all want its cores at once.
	for branch := i; i >= 0 && branch < n; branch += others {
		spec.Run = append(spec.Run, fmt.Sprint("branches:", branch))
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
	if c.ThisHost == 0 && c.Hosts > 0 {
		fmt.Fprintf(c.Out, "\nNo answer has been checked yet. On any one machine, run: treetop lab targets --check --out %s\n", c.Folder)
	}
	return errors.Join(failures...)
}

// Check checks the records that a run on many hosts has left in the Folder, and prints the table of targets again.
func Check(ctx context.Context, c Config) error {
	var runs []targetsRun
	var reports []bench.Report
	var failures []error
	for _, f := range fleets {
		config := c.configFor(f)
		if _, err := os.Stat(config.RecordFile); err != nil {
			continue
		}
		fmt.Fprintf(c.Out, "\n==== The %s fleet\n", f.name)
		report, err := bench.CheckRecord(ctx, config)
		if err != nil {
			failures = append(failures, fmt.Errorf("the %s fleet: %w", f.name, err))
		}
		f.rows = slices.DeleteFunc(slices.Clone(f.rows), func(r row) bool { return len(resultsOf(report, r)) == 0 })
		runs, reports = append(runs, targetsRun{fleet: f}), append(reports, report)
	}
	if len(runs) == 0 {
		return fmt.Errorf("there is no record in %q: give --out the folder that host 0 wrote", c.Folder)
	}
	printTable(c.Out, runs, reports)
	return errors.Join(failures...)
}

func resultsOf(report bench.Report, r row) []bench.Result {
	return slices.DeleteFunc(slices.Clone(report.Phases), func(result bench.Result) bool { return result.Name != r.name })
}

func (c Config) start(ctx context.Context, r targetsRun) (report bench.Report, err error) {
	if c.Simulation != nil {
		return bench.Simulate(ctx, r.config, *c.Simulation)
	}
	// A fleet that found an earlier one's data would not be cold. On many hosts, each run names its own folder.
	if dir := &r.config.Fleet.Dir; *dir != "" && c.Hosts == 0 {
		if err := os.MkdirAll(*dir, 0o755); err != nil {
			return report, err
		}
		*dir, err = os.MkdirTemp(*dir, r.name+"-")
		if err != nil {
			return report, err
		}
	}
	return bench.Run(ctx, r.config)
}

func printTable(w io.Writer, runs []targetsRun, reports []bench.Report) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\n==== The targets\nrow\tfigure\tmeasured\ttarget\t")
	for i, r := range runs {
		for _, row := range r.rows {
			results := resultsOf(reports[i], row)
			if len(results) == 0 {
				fmt.Fprintf(table, "%s\tit did not run\t\t\tFAILED\n", row.name)
				continue
			}
			fleet := reports[i].Fleet
			fmt.Fprintf(table, "%s\t%d branches × %d counters × %g updates/s\t\t\t%s\n", row.name, fleet.Traffic.Branches-len(fleet.LeftOut), fleet.MeanCounters, fleet.Traffic.Rate, doubt(results))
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
	case results[0].CutShort:
		return "cut short"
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
