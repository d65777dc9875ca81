// Package bench measures how long operators wait for answers from a fleet of
// real processes while updates flow, and has the oracle check every answer.
//
// Loading a fleet is the costly part, so one run takes a list of phases. Each
// asks in its own way and under its own faults, and is checked and reported as
// it ends.
//
// A fleet on many hosts has a Host on each. Each sends a bulletin every second to
// the hub on host 0, which asks the questions, and writes a record that CheckRecord checks afterwards.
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
	// Place is zero unless the fleet is on many hosts. The run then waits for the slower half
	// of them for up to Patience, and writes its record to RecordFile.
	Place      Place
	Patience   time.Duration
	RecordFile string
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
	selection selection
	oracle    oracle.Oracle
	team      *operators.Team
	// history spans the phases: the coordinators are cold only at the start of the first.
	history  operators.History
	midnight time.Time
	report   Report
	// recorder, on many hosts, takes the place of the oracle's check.
	recorder *recorder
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
	control
}

// A control sets a fleet's faults and reads its meters.
type control interface {
	// mend ends the present faults, unless they are those of next, and waits for the fleet to be whole.
	mend(ctx context.Context, next Conditions) error
	// inflict starts the faults of c, unless they are the present ones.
	inflict(c Conditions)
	wire() Wire
	// read returns a reading for each host. Peaks are those of the last period.
	read(ctx context.Context, period time.Duration) []Reading
}

// Run starts the fleet, or this host's part of it, and runs the phases. It fails
// if an answer was wrong, a batch was lost or a node died, but not for slowness.
func Run(ctx context.Context, config Config) (Report, error) {
	config.Fleet.DirectDisks = !slices.ContainsFunc(config.Phases, func(p *Phase) bool { return p.mayHangDisks() })
	if slices.ContainsFunc(config.Phases, func(p *Phase) bool { return p.KillEtcd > 0 }) {
		config.Fleet.EtcdMembers = 3
	}
	if config.Place.Host > 0 {
		return Report{}, Join(ctx, config.Setup, config.Place, config.Out)
	} else if config.Place.Hosts > 0 {
		return runSpread(ctx, config)
	}
	host, err := StartHost(ctx, config.Setup, config.Out)
	if err != nil {
		return Report{}, err
	}
	defer host.Stop()
	live, err := newLiveFleet(host.fleet, host)
	if err != nil {
		return Report{}, err
	}
	defer live.closeClients()
	b := &bench{
		Config: config, testbed: live, selection: selection{sites: host.fleet.Sites}, midnight: host.midnight,
		oracle: oracle.New(host.workload, host.acknowledged),
	}
	b.report.Fleet = b.describe(host.workload)
	fleet := &b.report.Fleet
	fleet.Coordinators, fleet.Hosts, fleet.MeanCounters = len(host.fleet.Coordinators), 1, host.fed().Loaded/int64(len(host.branches))
	return b.runPhases(ctx)
}

func (b *bench) runPhases(ctx context.Context) (Report, error) {
	b.report.Fleet.print(b.Out)
	b.team = operators.NewTeam(b.Fleet.Seed, b.oracle.Workload.Prefixes(), regionsOf(b.selection.sites))

	var problems []error
	for _, p := range b.Phases {
		before := len(b.report.Phases)
		for _, part := range p.parts() {
			result, err := b.run(ctx, part)
			if err != nil {
				return b.report, fmt.Errorf("phase %s: %w", p.text, err)
			}
			problems = append(problems, b.add(result))
		}
		if hours := b.report.Phases[before:]; len(hours) > 1 {
			printHours(b.Out, hours)
		}
	}
	return b.report, errors.Join(problems...)
}

// add prints a result and saves it in the report. It returns the result's first problem, if it has any.
func (b *bench) add(result Result) error {
	result.print(b.Out)
	if result.Hour > 0 {
		result.Questions = nil
	}
	b.report.Phases = append(b.report.Phases, result)
	err := b.save()
	if len(result.Problems) > 0 {
		err = errors.Join(err, fmt.Errorf("phase %s: %s", result.Phase, result.Problems[0]))
	}
	return err
}

// describe returns what the setup says of the fleet.
func (b *bench) describe(w *workload.Workload) FleetReport {
	spec := b.Fleet
	return FleetReport{
		Traffic: w.Spec, Links: spec.Links, Loss: spec.Loss, Burst: spec.Burst, TBF: spec.TBF,
		Bucket: spec.Bucket, Policed: spec.Policed, Uplink: spec.Uplink, CrossTraffic: spec.CrossTraffic, Port: spec.Port,
		NoUDP: spec.NoUDP, SmallMTU: spec.SmallMTU, Coordinators: spec.Coordinators, Cores: runtime.NumCPU(),
	}
}

func (b *bench) run(ctx context.Context, p *Phase) (Result, error) {
	p.printHeading(b.Out)
	s := &session{Phase: p, ctx: ctx, bench: b}
	// The last phase's faults must not be charged to this one.
	if err := b.mend(ctx, p.Conditions); err != nil {
		return Result{}, err
	}
	if p.window == "today" {
		if b.midnight.IsZero() {
			return Result{}, errors.New("the window today needs a fleet on one host")
		}
		b.sleepUntil(ctx, b.midnight.Add(2*time.Second))
	}
	began := b.now()
	b.sleepUntil(ctx, began.Add(b.Settle))

	m := measurement{sites: b.selection.sites, leftOut: b.selection.leftOut, first: b.read(ctx, b.now().Sub(began))}
	b.inflict(p.Conditions)
	m.start = b.now()
	s.start = m.start
	if b.recorder != nil {
		b.recorder.note(event{Start: edgeOf(p, m.start, m.first)})
		fmt.Fprintf(b.Out, "The clock starts at %s, which is %d in Unix time.\n", m.start.Format(time.TimeOnly), m.start.Unix())
	}
	p.kind.ask(s)
	m.end, m.exchanges = b.now(), s.exchanges
	m.last = b.read(ctx, m.end.Sub(m.start))
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	if b.recorder != nil {
		b.recorder.note(event{End: edgeOf(p, m.end, m.last)})
		return m.result(p), nil
	}

	checking := time.Now()
	m.verdicts, m.checkErr = b.check(ctx, s.exchanges)
	result := m.result(p)
	result.CheckSeconds = time.Since(checking).Seconds()
	return result, nil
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

// selected returns the places of the branches that a question is about. leftOut is rising.
func selected(sites []launch.Site, leftOut []int, q client.Question) (branches []int) {
	for _, s := range sites {
		if _, out := slices.BinarySearch(leftOut, s.Index); !out && operators.Covers(q, s.Region) {
			branches = append(branches, s.Index)
		}
	}
	return branches
}

// A selection remembers what selected has returned, so that questions share the lists.
type selection struct {
	sites   []launch.Site
	leftOut []int
	lists   sync.Map
}

func (s *selection) of(q client.Question) []int {
	key := strings.Join(q.Where, " ")
	list, known := s.lists.Load(key)
	if !known {
		list, _ = s.lists.LoadOrStore(key, selected(s.sites, s.leftOut, q))
	}
	return list.([]int)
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
