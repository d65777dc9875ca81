// Package bench measures how long operators wait for answers from a fleet of
// real processes while updates flow, and has the oracle check every answer.
//
// Loading a fleet is the costly part, so one run takes a list of phases. Each
// asks in its own way and under its own faults, and is checked and reported as
// it ends. A fleet on many hosts has a Host on each; the one that runs the
// benchmark reads the others' meters and ledgers, and sets their faults, over HTTP.
//
// Simulate runs the same phases on the simulated fleet of package sim.
//
// Package operators has the questions that are asked, and the rules by which
// waits are classed and counted.
package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
	"github.com/fernway/treetop/internal/lab/workload"
)

// The reference fleet.
const (
	referenceBranches = 2400
	referenceCounters = 5_000_000
	referenceRate     = 3000
)

// A Config says what to measure.
type Config struct {
	Setup
	Phases []*Phase
	// Slices are the HOST:PORT of the fleet's other hosts, if it has any.
	Slices []string
	// StopSlices has those hosts end when the run does.
	StopSlices bool
	// Settle is the pause after loading or checking, before the clock starts.
	Settle time.Duration
	// JSON is a file to write the Report to after every phase. "": none.
	JSON string
	// Out takes the tables.
	Out io.Writer
}

// RegisterFlags lets a command line fill the Setup and Settle.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	c.Setup.RegisterFlags(flags)
	flags.DurationVar(&c.Settle, "settle", 5*time.Second, "the pause before each phase")
}

type bench struct {
	Config
	testbed
	sites     []launch.Site
	selection selection
	gauges    []gauge
	oracle    oracle.Oracle
	team      *operators.Team
	// history spans the phases: the coordinators are cold only at the start of the first.
	history  operators.History
	midnight time.Time
	report   Report
}

// A testbed is the fleet that a benchmark asks, with its clock: real or simulated.
type testbed interface {
	now() time.Time
	// sleepUntil reports whether ctx is still alive.
	sleepUntil(ctx context.Context, t time.Time) bool
	// send asks now, and does not wait. It has done called once, perhaps on another goroutine.
	send(ctx context.Context, a operators.Ask, limit time.Duration, done func(*client.Answer, error))
	// sendHistory is send for one key's history.
	sendHistory(ctx context.Context, operator int, q client.HistoryQuestion, limit time.Duration, done func(*client.History, error))
	// awaitReplies returns when every such call has been made.
	awaitReplies()
	// mend ends the present faults, unless they are those of next, and waits for the fleet to be whole.
	mend(ctx context.Context, next Conditions) error
	// inflict starts the faults of c, unless they are the present ones.
	inflict(ctx context.Context, c Conditions) error
}

// Run starts this host's part of the fleet and runs the phases. It fails if an
// answer was wrong or unchecked, or a node died, but not for slowness.
func Run(ctx context.Context, config Config) (Report, error) {
	if len(config.Slices) > 0 && len(config.Fleet.Run) == 0 {
		config.Fleet.Run = []string{launch.NoPart}
	}
	config.Fleet.DirectDisks = !MayHangDisks(config.Phases)
	host, err := StartHost(ctx, config.Setup, config.Out)
	if err != nil {
		return Report{}, err
	}
	defer host.Stop()
	live := &liveFleet{host: host, hosts: []control{host}}
	b := &bench{Config: config, testbed: live, sites: host.fleet.Sites}
	if err := live.makeClients(); err != nil {
		return Report{}, err
	}
	defer live.closeClients()
	for _, addr := range config.Slices {
		live.hosts = append(live.hosts, sliceControl{slice("http://" + addr), host.fleet.Access.Token})
	}
	defer live.releaseSlices(ctx, config.StopSlices)
	if err := b.meetHosts(ctx, host); err != nil {
		return Report{}, err
	}
	return b.runPhases(ctx)
}

// MayHangDisks reports whether the faults of some phase may hang a disk.
func MayHangDisks(phases []*Phase) bool {
	return slices.ContainsFunc(phases, func(p *Phase) bool { return p.Conditions.mayHangDisks() })
}

func (b *bench) runPhases(ctx context.Context) (Report, error) {
	b.report.Fleet.print(b.Out)
	b.selection.sites = b.sites
	seed := b.Fleet.Seed
	if b.report.Fleet.Warm {
		// The same seed would pass off an earlier run's questions as first-time.
		seed = uint64(time.Now().UnixNano())
	}
	b.team = operators.NewTeam(seed, b.oracle.Workload.Prefixes(), regionsOf(b.sites))

	var problems []error
	for _, p := range b.Phases {
		before := len(b.report.Phases)
		for _, part := range p.parts() {
			result, err := b.run(ctx, part)
			if err != nil {
				return b.report, fmt.Errorf("phase %s: %w", p.text, err)
			}
			result.print(b.Out)
			if part.hour > 0 {
				result.Questions = nil
			}
			b.report.Phases = append(b.report.Phases, result)
			if err := b.save(); err != nil {
				return b.report, err
			}
			if len(result.Problems) > 0 {
				problems = append(problems, fmt.Errorf("phase %s: %s", p.text, result.Problems[0]))
			}
		}
		if hours := b.report.Phases[before:]; len(hours) > 1 {
			printHours(b.Out, hours)
		}
	}
	return b.report, errors.Join(problems...)
}

// meetHosts waits for the other hosts, and checks that together they are the fleet.
func (b *bench) meetHosts(ctx context.Context, host *Host) error {
	w := host.workload
	infos := []Info{host.info}
	b.gauges, b.oracle = []gauge{host}, oracle.Oracle{Workload: w, Ledgers: []oracle.Ledger{host.ledger}}
	for _, addr := range b.Slices {
		s := slice("http://" + addr)
		info, err := s.info(ctx)
		if err != nil {
			return err
		}
		if info.Traffic != w.Spec {
			return fmt.Errorf("%s has other traffic (%+v) than this host (%+v): give every host the same flags", addr, info.Traffic, w.Spec)
		}
		infos, b.gauges = append(infos, info), append(b.gauges, s)
		if len(info.Branches) > 0 {
			b.oracle.Ledgers = append(b.oracle.Ledgers, oracle.NewRemote(string(s), info.Branches))
		}
	}
	fleet := b.describe(w)
	fleet.Coordinators, fleet.Hosts = len(host.fleet.CoordinatorURLs), len(infos)
	var all []int
	var loaded, loaders int64
	for _, info := range infos {
		all = append(all, info.Branches...)
		fleet.Audited += info.Audited
		fleet.Warm = fleet.Warm || info.Warm
		// A host that has started again knows neither what it loaded nor when.
		if info.Audited == 0 {
			loaded, loaders = loaded+info.Loaded, loaders+int64(len(info.Branches))
			if info.Midnight.After(b.midnight) {
				b.midnight = info.Midnight
			}
		}
	}
	if slices.Sort(all); !slices.Equal(all, selected(b.sites, client.Question{})) {
		return fmt.Errorf("the hosts run %d branches: they must run each of the fleet's %d once", len(all), len(w.Branches))
	}
	fleet.MeanCounters = loaded / max(1, loaders)
	b.report.Fleet = fleet
	return nil
}

// describe returns what the setup says of the fleet.
func (b *bench) describe(w *workload.Workload) FleetReport {
	spec := b.Fleet
	return FleetReport{
		Traffic: w.Spec, Links: spec.Links, Loss: spec.Loss, Burst: spec.Burst, Unshaped: spec.Unshaped, TBF: spec.TBF,
		Bucket: spec.Bucket, Policed: spec.Policed, Uplink: spec.Uplink, CrossTraffic: spec.CrossTraffic, Port: spec.Port,
		Coordinators: spec.Coordinators, Cores: runtime.NumCPU(),
	}
}

func (b *bench) run(ctx context.Context, p *Phase) (Result, error) {
	if p.hour > 0 {
		fmt.Fprintf(b.Out, "\n== %s, hour %d\n", p.text, p.hour)
	} else {
		fmt.Fprintf(b.Out, "\n== %s\n", p.text)
	}
	s := &session{Phase: p, ctx: ctx, bench: b}
	// The last phase's faults must not be charged to this one.
	if err := b.mend(ctx, p.Conditions); err != nil {
		return Result{}, err
	}
	if p.window == "today" {
		if b.midnight.IsZero() {
			return Result{}, errors.New("no host knows when today began: load the fleet afresh")
		}
		b.sleepUntil(ctx, b.midnight.Add(2*time.Second))
	}
	began := b.now()
	b.sleepUntil(ctx, began.Add(b.Settle))

	first, err := each(ctx, b.gauges, func(ctx context.Context, g gauge) (Reading, error) { return g.read(ctx, b.now().Sub(began)) })
	if err != nil {
		return Result{}, err
	}
	if err := b.inflict(ctx, p.Conditions); err != nil {
		return Result{}, err
	}
	m := measurement{sites: b.sites, start: b.now(), first: first}
	s.start = m.start
	p.kind.ask(s)
	m.end, m.exchanges = b.now(), s.exchanges
	m.last, err = each(ctx, b.gauges, func(ctx context.Context, g gauge) (Reading, error) {
		r, err := g.read(ctx, b.now().Sub(m.start))
		r.moveOutages(b.now().Sub(r.Now))
		return r, err
	})
	if err = errors.Join(err, s.err, ctx.Err()); err != nil {
		return Result{}, err
	}

	checking := time.Now()
	m.verdicts, m.checkErr = b.check(ctx, s.exchanges)
	result := m.result(p)
	result.CheckSeconds = time.Since(checking).Seconds()
	return result, nil
}

// moveOutages puts another host's outages on this host's clock.
func (r *Reading) moveOutages(by time.Duration) {
	for i := range r.Outages {
		o := &r.Outages[i]
		if o.From = o.From.Add(by); !o.To.IsZero() {
			o.To = o.To.Add(by)
		}
	}
}

// check returns the oracle's verdict on each exchange that has an answer.
func (b *bench) check(ctx context.Context, exchanges []*exchange) (map[*exchange]oracle.Verdict, error) {
	var cases []oracle.Case
	var owners []*exchange
	for _, e := range exchanges {
		for _, c := range e.cases {
			cases, owners = append(cases, c), append(owners, e)
		}
	}
	list, err := b.oracle.Check(ctx, cases)
	verdicts := map[*exchange]oracle.Verdict{}
	for i, v := range list {
		if len(verdicts[owners[i]].Faults) == 0 {
			verdicts[owners[i]] = v
		}
	}
	return verdicts, err
}

// selected returns the places of the branches that a question is about.
func selected(sites []launch.Site, q client.Question) (branches []int) {
	for _, s := range sites {
		if operators.Covers(q, s.Region) {
			branches = append(branches, s.Index)
		}
	}
	return branches
}

// A selection remembers what selected has returned, so that questions share the lists.
type selection struct {
	sites []launch.Site
	lists sync.Map
}

func (s *selection) of(q client.Question) []int {
	key := strings.Join(q.Where, " ")
	list, known := s.lists.Load(key)
	if !known {
		list, _ = s.lists.LoadOrStore(key, selected(s.sites, q))
	}
	return list.([]int)
}

func (b *bench) wire(ctx context.Context) (sum Wire, err error) {
	wires, err := each(ctx, b.gauges, func(ctx context.Context, g gauge) (Wire, error) { return g.wire(ctx) })
	for _, w := range wires {
		sum.add(w)
	}
	return sum, err
}

// each calls f for every host at once.
func each[H, T any](ctx context.Context, hosts []H, f func(context.Context, H) (T, error)) ([]T, error) {
	results := make([]T, len(hosts))
	group, ctx := errgroup.WithContext(ctx)
	for i, h := range hosts {
		group.Go(func() (err error) {
			results[i], err = f(ctx, h)
			return err
		})
	}
	return results, group.Wait()
}

func (b *bench) save() error {
	if b.JSON == "" {
		return nil
	}
	text, err := json.Marshal(b.report)
	if err != nil {
		return err
	}
	return os.WriteFile(b.JSON, append(text, '\n'), 0o644)
}
