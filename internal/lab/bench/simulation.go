package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/lab/operators"
	"github.com/fernway/treetop/internal/lab/oracle"
	"github.com/fernway/treetop/internal/lab/sim"
	"github.com/fernway/treetop/internal/lab/workload"
)

// A Simulation has the settings that only a simulated fleet takes. They are those of sim.Config.
type Simulation struct {
	Cores     int // unless the fleet's spec gives them
	Costs     sim.Costs
	ReadTimes float64
	Loading   time.Duration
	MemoryMB  int
	Workers   int
}

// RegisterFlags lets a command line fill the settings.
func (s *Simulation) RegisterFlags(flags *pflag.FlagSet) {
	s.Costs, s.Cores = sim.DefaultCosts, 8
	flags.Var(&s.Costs, "costs", "changes to the time of a core that a coordinator's work takes, such as packet=20us,call=30us or all=0s")
	flags.Float64Var(&s.ReadTimes, "read-times", 1, "a factor on the time that a branch's first reads take: 2 for machines half as fast, 0 for none")
	flags.DurationVar(&s.Loading, "loading", 0, "how long the links are up, and test their rates, before the coordinators start on the branches: a real full-size fleet loads for over 90s")
	flags.IntVar(&s.MemoryMB, "memory-mb", 0, "each coordinator's limit on memory, in MB (default: a coordinator's own)")
	flags.IntVar(&s.Workers, "workers", runtime.GOMAXPROCS(0), "how many goroutines work out the branches' replies, and check the answers")
}

// Simulated is what only a simulation measures, over one phase.
type Simulated struct {
	// RealSeconds is how long the phase took to simulate.
	RealSeconds float64 `json:"real_seconds"`
	// Views and Bytes are the most that a scheduler held, and JobBytes the part of those for questions and upkeep under way.
	Views    int `json:"views"`
	Bytes    int `json:"bytes"`
	JobBytes int `json:"job_bytes"`
	// Cores is the coordinators' mean use of their cores, by what it was for.
	Cores map[string]float64 `json:"cores"`
	// PeakIn and PeakOut are the most packets that the ports passed in a second.
	PeakIn  int64 `json:"peak_packets_in"`
	PeakOut int64 `json:"peak_packets_out"`
	// Up and Down say what the slowest Links carried, all together.
	Up    sim.Ledger `json:"up"`
	Down  sim.Ledger `json:"down"`
	Links int        `json:"links"`
	// TracesUp and TracesDown are the fullest 20 s of the slow links, which include those that are slow only upwards.
	TracesUp   sim.Traces `json:"traces_up"`
	TracesDown sim.Traces `json:"traces_down"`
}

// processCores leaves out what a real coordinator's own count would not show.
func (s *Simulated) processCores() (cores float64) {
	for u := range sim.DefaultCosts {
		if sim.Unit(u) != sim.Host {
			cores += s.Cores[sim.Unit(u).String()]
		}
	}
	return cores
}

// printLedger gives a mean slow link's bytes one way: by kind, and then the largest fields.
func (s *Simulated) printLedger(w io.Writer, way string, ledger sim.Ledger) {
	total := ledger.Total()
	fields := map[string]int64{}
	for entry, n := range ledger {
		if strings.Contains(entry, ".") {
			fields[entry[strings.LastIndexByte(entry, ' ')+1:]] += n
		}
	}
	largest := func(bytes map[string]int64, most int) string {
		names := largestFirst(bytes)
		var parts []string
		for _, name := range names[:min(len(names), most)] {
			if n := bytes[name]; n >= int64(s.Links) {
				parts = append(parts, fmt.Sprintf("%s %s (%.0f%%)", name, size(n/int64(s.Links)), 100*float64(n)/float64(total)))
			}
		}
		return strings.Join(parts, ", ")
	}
	fmt.Fprintf(w, "A slowest link, %s, %s: %s.\n", way, size(total/int64(s.Links)), largest(ledger.Kinds(), len(ledger)))
	if len(fields) > 0 {
		fmt.Fprintf(w, "  Its largest fields: %s.\n", largest(fields, 8))
	}
}

func (s *Simulated) print(w io.Writer, r Result) {
	s.printLedger(w, "down", s.Down)
	s.printLedger(w, "up", s.Up)
	printTraces(w, "down", s.TracesDown)
	printTraces(w, "up", s.TracesUp)
	fmt.Fprintf(w, "Simulated in %.1f s. The scheduler held at most %d views and %s, %s of it for jobs.\n", s.RealSeconds, s.Views, size(int64(s.Bytes)), size(int64(s.JobBytes)))
	var uses []string
	for u := range sim.DefaultCosts {
		if name := sim.Unit(u).String(); sim.Unit(u) != sim.Host && s.Cores[name] >= 0.005 {
			uses = append(uses, fmt.Sprintf("%s %.2f", name, s.Cores[name]))
		}
	}
	fmt.Fprintf(w, "Coordinator: %.2f cores (%s). Its host: %.2f more.\n", r.Coordinators.Cores, strings.Join(uses, ", "), s.Cores[sim.Host.String()])
	fmt.Fprintf(w, "Packets a second at the ports: in %.0f, out %.0f; in the busiest second %d and %d.\n",
		float64(r.Ports.Up.Packets)/r.Seconds, float64(r.Ports.Down.Packets)/r.Seconds, s.PeakIn, s.PeakOut)
}

// Simulate is Run on a simulated fleet.
func Simulate(ctx context.Context, config Config, settings Simulation) (Report, error) {
	w, spec, err := config.resolve()
	if err != nil {
		return Report{}, err
	}
	sites, badSites := spec.Sites()
	port, badPort := netmodel.ParsePort(spec.Port)
	if err := cmp.Or(badSites, badPort); err != nil {
		return Report{}, err
	}
	if spec.NoUDP > 0 || spec.SmallMTU > 0 {
		return Report{}, errors.New("a simulation has only whole UDP: use --no-udp and --small-mtu with 'lab bench'")
	}
	if slices.ContainsFunc(config.Phases, func(p *Phase) bool { return p.CoordinatorFault == cutOff }) {
		return Report{}, errors.New("a simulation cannot cut a coordinator off: use 'lab bench'")
	}
	settings.Cores = cmp.Or(spec.Cores, settings.Cores)
	if settings.Cores < 1 {
		return Report{}, errors.New("a coordinator needs at least one core")
	}
	if !(0 <= settings.ReadTimes && settings.ReadTimes <= 1000) {
		return Report{}, errors.New("--read-times takes a factor from 0 to 1,000")
	}
	if config.Prelude > 0 && w.Spec.Models == 0 {
		return Report{}, errors.New("in a simulation, --prelude needs --stand-ins")
	}
	began := time.Now()
	fleet, err := sim.New(sim.Config{
		Workload: w, Sites: sites, Coordinators: spec.Coordinators, Port: port, Seed: spec.Seed, Hour: config.Hour, TPUTWholeLink: true,
		Memory: settings.MemoryMB << 20, Cores: settings.Cores, Costs: settings.Costs, ReadTimes: settings.ReadTimes, Loading: settings.Loading, Prelude: config.Prelude, Workers: settings.Workers,
	})
	if err != nil {
		return Report{}, err
	}
	defer fleet.Close()
	fmt.Fprintf(config.Out, "Loaded %d counters in %.0f s.\n", fleet.Loaded(), time.Since(began).Seconds())

	all := selected(sites, nil, client.Question{})
	s := &simulatedFleet{fleet: fleet, cores: settings.Cores, costs: settings.Costs, traffic: w.Spec, sites: sites, failing: map[int]int{}, lastRead: time.Now()}
	s.meter = newMeter(sites, all, func(branch int) Bytes {
		up, down := fleet.Carried(branch)
		return Bytes{up.Bytes, down.Bytes}
	})
	s.sample()
	b := &bench{Config: config, testbed: s, selection: selection{sites: sites}, midnight: sim.Midnight(), oracle: oracle.New(w, fleet.Acknowledged)}
	b.oracle.Workers = max(settings.Workers, 1)
	b.report.Fleet = b.describe(w)
	b.report.Fleet.MeanCounters = fleet.Loaded() / int64(w.Models())
	return b.runPhases(ctx)
}

// A simulatedFleet is the testbed of a simulation.
type simulatedFleet struct {
	fleet    *sim.Fleet
	cores    int
	costs    sim.Costs
	traffic  workload.Spec
	sites    []launch.Site
	meter    *meter
	underway int

	conditions Conditions
	changes    uint64
	outages    []Outage
	failing    map[int]int // for each failing branch, its entry in outages

	// ports is as of the last sample, done as of the last reading, and measured since then.
	done     sim.Work
	up, down sim.Ledger
	ports    emulator.Counts
	measured Simulated
	lastRead time.Time
}

func (s *simulatedFleet) now() time.Time { return s.fleet.Now() }

func (s *simulatedFleet) sleepUntil(ctx context.Context, t time.Time) bool {
	for ctx.Err() == nil && s.now().Before(t) {
		s.fleet.RunUntil(s.now().Add(min(time.Second, t.Sub(s.now()))))
	}
	return ctx.Err() == nil
}

func (s *simulatedFleet) send(_ context.Context, a operators.Ask, limit time.Duration, done func(*client.Answer, error)) {
	s.underway++
	s.fleet.Ask(a.Operator, a.Asker.String(), a.Question, limit, func(answer *client.Answer, err error) {
		done(answer, s.replied(err))
	})
}

func (s *simulatedFleet) sendHistory(_ context.Context, operator int, q client.HistoryQuestion, limit time.Duration, done func(*client.History, error)) {
	s.underway++
	s.fleet.AskHistory(operator, operators.Staff.String(), q, limit, func(history *client.History, err error) {
		done(history, s.replied(err))
	})
}

// replied notes that a question has its reply, and returns the error that a real client would have.
func (s *simulatedFleet) replied(err error) error {
	s.underway--
	if errors.Is(err, schedule.ErrBusy) {
		return errRefused
	}
	return err
}

func (s *simulatedFleet) awaitReplies() { s.fleet.RunWhile(func() bool { return s.underway > 0 }) }

func (s *simulatedFleet) mend(ctx context.Context, next Conditions) error {
	if s.conditions != next {
		s.inflict(next.calm())
		s.fleet.RunWhile(func() bool { return ctx.Err() == nil && !s.fleet.Connected() })
	}
	return ctx.Err()
}

// inflict draws the faults that weather would.
func (s *simulatedFleet) inflict(c Conditions) {
	if c == s.conditions {
		return
	}
	s.conditions, s.changes = c, s.changes+1
	start, changes := s.now(), s.changes
	after := func(d time.Duration, run func()) {
		s.fleet.At(start.Add(d), func() {
			if s.changes == changes {
				run()
			}
		})
	}
	for b := range s.sites {
		s.setFaults(b, nil)
	}
	s.fleet.SetCores(cmp.Or(c.Cores, s.cores))
	s.fleet.Revive(0)
	switch {
	case c.CoordinatorFault == freeze:
		after(c.KillCoordinator, func() { s.fleet.Freeze(0, cmp.Or(c.ReviveCoordinator, time.Hour)) })
	case c.CoordinatorFault == upgrade:
		after(c.KillCoordinator, func() { s.fleet.Upgrade(0) })
	case c.KillCoordinator > 0:
		after(c.KillCoordinator, func() { s.fleet.Kill(0, c.WipeCoordinator) })
	}
	if c.ReviveCoordinator > 0 {
		after(c.KillCoordinator+c.ReviveCoordinator, func() { s.fleet.Revive(0) })
	}
	faults := c.schedule(s.traffic.Seed, changes, s.sites)
	var follow func()
	follow = func() {
		if change, more := faults.Next(); more {
			after(change.At, func() {
				s.setFaults(change.Branch, change.Faults)
				follow()
			})
		}
	}
	follow()
}

func (s *simulatedFleet) setFaults(branch int, faults []fault.Kind) {
	s.fleet.SetState(branch, s.conditions.stateOf(s.sites[branch].Shape, faults))
	if entry, failing := s.failing[branch]; !failing && len(faults) > 0 {
		s.failing[branch], s.outages = len(s.outages), append(s.outages, Outage{Branch: branch, Kind: string(faults[0]), From: s.now()})
	} else if failing && len(faults) == 0 {
		s.outages[entry].To = s.now()
		delete(s.failing, branch)
	}
}

// sample reads the meters now, and once a second from now on.
func (s *simulatedFleet) sample() {
	s.meter.sample(s.now())
	in, out := s.fleet.Ports()
	m := &s.measured
	m.PeakIn, m.PeakOut = max(m.PeakIn, in.Packets-s.ports.Up.Packets), max(m.PeakOut, out.Packets-s.ports.Down.Packets)
	s.ports = emulator.Counts{Up: in, Down: out}
	s.fleet.At(s.now().Add(time.Second), s.sample)
}

func (s *simulatedFleet) wire() Wire { return s.meter.wire() }

func (s *simulatedFleet) read(_ context.Context, period time.Duration) []Reading {
	m, usage := s.measured, s.fleet.PeakUsage()
	m.RealSeconds, m.Views, m.Bytes, m.JobBytes = time.Since(s.lastRead).Seconds(), usage.Views, usage.CacheBytes+usage.JobBytes, usage.JobBytes
	done := s.fleet.Done()
	m.Cores = map[string]float64{}
	for u, cost := range s.costs {
		m.Cores[sim.Unit(u).String()] = float64(done[u]-s.done[u]) * cost.Seconds() / max(period.Seconds(), 1e-9)
	}
	up, down, links := s.fleet.Ledgers()
	m.Up, m.Down, m.Links, s.up, s.down = up.Since(s.up), down.Since(s.down), links, up, down
	m.TracesUp, m.TracesDown = s.fleet.Traces()
	s.measured, s.done, s.lastRead = Simulated{}, done, time.Now()
	r := Reading{
		Now: s.now(), Wire: s.meter.wire(), Peak: s.meter.peak(s.now().Add(-period)),
		Simulated: &m, Conditions: s.conditions, Outages: slices.Clone(s.outages),
		Feed: workload.FeedCounts{Live: int64(s.traffic.Rate * float64(len(s.sites)) * s.now().Sub(sim.Midnight()).Seconds())},
	}
	r.PeakShare, r.PeakSlowUp = s.meter.peakShare(s.now().Add(-period)), s.meter.peakSlowUp(s.now().Add(-period))
	r.Ports.Up, r.Ports.Down = s.fleet.Ports()
	if err := s.fleet.Err(); err != nil {
		r.Troubles = []string{err.Error()}
	}
	return []Reading{r}
}
