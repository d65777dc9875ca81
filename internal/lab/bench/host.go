package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/sim"
	"github.com/fernway/treetop/internal/lab/workload"
	"github.com/fernway/treetop/internal/sys/cores"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A Setup is a fleet and its traffic. All hosts of one fleet have the same
// Setup, but for Fleet.Dir, Fleet.Run and Record.
type Setup struct {
	Fleet launch.Spec
	// Traffic takes its Seed and Branches from Fleet.
	Traffic workload.Spec
	// Hour is the length of the fleet's hour.
	Hour time.Duration
	// Prelude is how much live traffic is loaded after a backdated load, as if it had come just before the start.
	Prelude time.Duration
	// Record is a folder in which to note acknowledgements, so that the host can
	// start again on its data. "": note them in memory only.
	Record string
	// Profiles is a folder for those of launch.Fleet.KeepProfiles. "": none are taken.
	Profiles string
}

// RegisterFlags lets a command line fill the setup. The defaults are the
// reference fleet with as much traffic as one large machine can carry.
func (s *Setup) RegisterFlags(flags *pflag.FlagSet) {
	s.Fleet = launch.Spec{Branches: referenceBranches, Seed: 1, Loss: launch.ReferenceLoss}
	s.Fleet.RegisterFlags(flags)
	s.Traffic = workload.Spec{Shape: "mixed", Counters: 101_000, Rate: 100, Interval: time.Second}
	s.Traffic.RegisterFlags(flags)
	flags.DurationVar(&s.Traffic.Today, "today", 0, "load this much more traffic after an hour has struck, for phases with window=today")
	// Without this a dashboard's window holds the loaded day, and later slides to a different part of the load at each branch (journal 202). It is
	// off so that the everyday benchmark can be compared with older builds. Turn it on for a run that outlasts its windows (journal 690).
	flags.DurationVar(&s.Traffic.Backdate, "backdate", 0, "count the load so long before the start, so that shorter windows hold only live traffic")
	flags.DurationVar(&s.Prelude, "prelude", 0, "with --backdate: also load the live traffic of so long before the start, so that short windows are full")
	// This fits thousands of full-size branches in a few cores. It is off because they have no store, and many have the same counts. Turn it on to
	// measure a coordinator (journal 780).
	flags.IntVar(&s.Traffic.Models, "stand-ins", 0, "run stand-ins in place of the branches, with the counts of so many branches among them, such as 48")
	flags.StringVar(&s.Profiles, "profiles", "", "keep the coordinators' profiles and metrics of every 15 s in this `FOLDER`, and one branch's of every minute")
	flags.DurationVar(&s.Hour, "hour", time.Hour, "the length of the fleet's hour; shorten it to measure windows")
}

// Validate says what is wrong with the setup, if anything.
func (s Setup) Validate() error {
	_, _, err := s.resolve()
	return err
}

func (s Setup) resolve() (*workload.Workload, launch.Spec, error) {
	s.Traffic.Seed, s.Traffic.Branches = s.Fleet.Seed, s.Fleet.Branches
	w, err := workload.New(s.Traffic)
	if err != nil {
		return nil, s.Fleet, err
	}
	if s.Hour < time.Second || s.Hour%time.Second != 0 {
		return nil, s.Fleet, errors.New("--hour must be a whole number of seconds")
	}
	if s.Prelude != 0 && (s.Prelude < 0 || s.Prelude+s.Hour > s.Traffic.Backdate || s.Traffic.Today > 0) {
		return nil, s.Fleet, errors.New("--prelude needs a --backdate that is longer by an hour, and no --today")
	}
	if s.Traffic.Models > 0 && s.Traffic.Today > 0 {
		return nil, s.Fleet, errors.New("--stand-ins does not go with --today")
	}
	hour := "--hour=" + s.Hour.String()
	s.Fleet.Names, s.Fleet.NoWait, s.Fleet.StandIns = w.Names(), true, s.Traffic.Models > 0
	s.Fleet.BranchArgs = append([]string{hour}, s.Fleet.BranchArgs...)
	s.Fleet.CoordinatorArgs = append([]string{hour}, s.Fleet.CoordinatorArgs...)
	return w, s.Fleet, s.Fleet.Validate()
}

// A Host is this machine's part of a fleet under test: its nodes, their traffic and their faults.
type Host struct {
	setup    Setup
	workload *workload.Workload
	fleet    *launch.Fleet
	feed     *workload.Feed
	meter    *meter
	weather  *weather
	// standIns, unless it is nil, has the branches' traffic, and the feed has no targets.
	standIns *sim.StandIns
	// branches are the host's, by their places in the fleet.
	branches []int
	// midnight is the hour on which the traffic of "today" starts, and ready when live traffic began.
	midnight, ready time.Time

	stop    context.CancelFunc
	running sync.WaitGroup
	mu      sync.Mutex
	failure error
}

// StartHost starts a whole fleet, loads it and sets the live traffic going. It
// tells log of each step. ctx governs only the start: call Stop when done.
func StartHost(ctx context.Context, setup Setup, log io.Writer) (*Host, error) {
	h, err := startNodes(ctx, setup, time.Now(), log)
	if err != nil {
		return nil, err
	}
	err = h.startTraffic(ctx, log)
	if err == nil {
		err = h.fleet.WaitConnected(ctx)
	}
	if err != nil {
		err = errors.Join(err, h.fleet.Err())
		h.Stop()
		return nil, err
	}
	return h, nil
}

// startNodes starts those of a run that began at the same time for all hosts.
func startNodes(ctx context.Context, setup Setup, runBegan time.Time, log io.Writer) (*Host, error) {
	w, spec, err := setup.resolve()
	if err != nil {
		return nil, err
	}
	began := time.Now()
	fleet, err := launch.Start(ctx, spec)
	if err != nil {
		return nil, err
	}
	h := &Host{setup: setup, workload: w, fleet: fleet, weather: newWeather(fleet, spec), stop: func() {}}
	var targets []workload.Target
	for _, b := range fleet.Branches {
		targets = append(targets, workload.Target{Branch: b.Index, URL: b.URL})
		h.branches = append(h.branches, b.Index)
	}
	h.meter = newMeter(fleet.Sites, h.branches, func(branch int) Bytes {
		counts := h.weather.here[branch].Link.Counts()
		return Bytes{counts.Up.Bytes, counts.Down.Bytes}
	})
	if spec.StandIns {
		targets = nil
	}
	h.feed = workload.NewFeed(w, targets)
	if w.Spec.Backdate > 0 {
		// The middle of a step is in the same windows by every host's clock.
		step := window.Step(int64(setup.Hour / time.Second))
		h.feed.DateLoad(runBegan.Add(-w.Spec.Backdate).Unix()/step*step + step/2)
		h.feed.AddPrelude(setup.Prelude, runBegan)
	}
	if setup.Record != "" {
		if err := h.feed.Record(setup.Record); err != nil {
			h.Stop()
			return nil, err
		}
	}
	fmt.Fprintf(log, "Started %d branches and %d coordinators in %.0f s.\n", len(fleet.Branches), len(fleet.Coordinators), time.Since(began).Seconds())
	return h, nil
}

// startTraffic loads the branches, and sets the live traffic going.
func (h *Host) startTraffic(ctx context.Context, log io.Writer) error {
	began := time.Now()
	if err := cmp.Or(h.startStandIns(), h.feed.LoadUntilMidnight(ctx)); err != nil {
		return err
	}
	h.midnight = nextHour(time.Now(), h.setup.Hour)
	fmt.Fprintf(log, "Loaded %d counters in %.0f s.\n", h.fed().Loaded, time.Since(began).Seconds())
	if h.workload.Spec.Today > 0 {
		fmt.Fprintf(log, "Loading today's traffic once the hour strikes, at %s.\n", h.midnight.Format(time.TimeOnly))
		sleepUntil(ctx, h.midnight.Add(time.Second))
	}
	if err := h.feed.Load(ctx); err != nil {
		return err
	}

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	h.ready, h.stop = time.Now(), stop
	h.running.Go(func() { h.meter.run(running) })
	h.running.Go(func() { h.note(h.feed.Run(running)) })
	if h.setup.Profiles != "" {
		h.running.Go(func() { h.note(h.fleet.KeepProfiles(running, h.setup.Profiles)) })
	}
	return nil
}

// startStandIns loads and connects the fleet's stand-ins, if it has any.
func (h *Host) startStandIns() error {
	if h.workload.Spec.Models == 0 {
		return nil
	} else if len(h.branches) < len(h.fleet.Sites) {
		return errors.New("--stand-ins needs a fleet on one host")
	}
	identity, err := pki.Load(h.fleet.Branches[0].Identity)
	if err != nil {
		return err
	}
	h.standIns, err = sim.NewStandIns(h.workload, identity.Secret(), h.setup.Hour, h.setup.Prelude, standInWorkers())
	if err != nil {
		return err
	}
	for _, b := range h.fleet.Branches {
		b.StandIn(func(ctx context.Context) { h.standIns.Run(ctx, b) })
	}
	return nil
}

// standInWorkers also gives the process as many threads again, so that the kernel wakes the links on time while the workers are busy.
var standInWorkers = sync.OnceValue(func() int {
	workers := min(runtime.GOMAXPROCS(0), cores.Allowed())
	runtime.GOMAXPROCS(max(2*workers, runtime.GOMAXPROCS(0)))
	return workers
})

func (h *Host) fed() workload.FeedCounts {
	if h.standIns != nil {
		return h.standIns.Fed()
	}
	return h.feed.Counts()
}

func (h *Host) acknowledged(t time.Time) []uint64 {
	if h.standIns != nil {
		return h.standIns.Acknowledged(t)
	}
	return h.feed.Acknowledged(t)
}

func (h *Host) note(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.failure = cmp.Or(h.failure, err)
}

// nextHour returns the first whole hour after t. Hours count from the Unix epoch.
func nextHour(t time.Time, hour time.Duration) time.Time {
	step := int64(hour / time.Second)
	return time.Unix((t.Unix()/step+1)*step, 0)
}

func sleepUntil(ctx context.Context, t time.Time) bool {
	select {
	case <-time.After(time.Until(t)):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (h *Host) mend(ctx context.Context, next Conditions) error {
	present, _ := h.weather.report()
	if present == next || present == next.calm() {
		return nil
	}
	h.weather.set(next.calm())
	return h.fleet.WaitConnected(ctx)
}

func (h *Host) inflict(c Conditions) { h.weather.set(c) }

// Stop ends the traffic and the nodes.
func (h *Host) Stop() {
	h.stop()
	h.weather.stop()
	h.running.Wait()
	h.feed.Close()
	h.fleet.Stop()
}

// A Reading is the state of a host's meters. Counts are since the host started.
type Reading struct {
	Ready time.Time `json:"ready"`
	Now   time.Time `json:"now"`
	Wire  Wire      `json:"wire"`
	// Peak is the most that one of the slowest links carried in peakWindow, in the period asked about.
	Peak Bytes `json:"peak"`
	// PeakShare is the most of any link's rate that was used in such a window.
	PeakShare LinkShare `json:"peak_share"`
	// PeakSlowUp is the most that went up a slow link in one, as a share of the slowest links' rate.
	PeakSlowUp LinkShare           `json:"peak_slow_up"`
	Lateness   emulator.Lateness   `json:"lateness"`
	Ports      emulator.Counts     `json:"ports"`
	Feed       workload.FeedCounts `json:"feed"`

	Branches     launch.Usage   `json:"branches"`
	Coordinators []launch.Usage `json:"coordinators"`
	// Lab is the host's own process, which carries the links and the feed.
	Lab launch.Usage `json:"lab"`

	Conditions Conditions `json:"conditions"`
	Outages    []Outage   `json:"outages"`
	// LeadersKilled counts those of etcd.
	LeadersKilled int64 `json:"leaders_killed,omitempty"`
	// Simulated is set by a simulated fleet, which has no processes to measure.
	Simulated *Simulated `json:"simulated,omitempty"`
	// Troubles tell of nodes that died unbidden, and of traffic that was refused or lost.
	Troubles []string `json:"troubles,omitempty"`
}

func (h *Host) wire() Wire { return h.meter.wire() }

func (h *Host) read(_ context.Context, period time.Duration) []Reading {
	r := h.readMeters(period)
	_, r.Outages = h.weather.report()
	r.Outages = slices.DeleteFunc(r.Outages, func(o Outage) bool { return !o.To.IsZero() && time.Since(o.To) > period+reconnectGrace })
	if trouble := h.trouble(); trouble != "" {
		r.Troubles = []string{trouble}
	}
	return []Reading{r}
}

// readMeters leaves out Outages and Troubles.
func (h *Host) readMeters(period time.Duration) Reading {
	since := time.Now().Add(-period)
	r := Reading{
		Ready: h.ready, Wire: h.meter.wire(), Peak: h.meter.peak(since), PeakShare: h.meter.peakShare(since),
		PeakSlowUp: h.meter.peakSlowUp(since), Lateness: h.fleet.Emulator.Lateness(),
		Ports: h.fleet.Emulator.PortCounts(), Feed: h.fed(), Branches: h.fleet.BranchUsage(), Lab: ownUsage(),
	}
	for _, c := range h.fleet.Coordinators {
		r.Coordinators = append(r.Coordinators, c.Usage())
	}
	r.Conditions, _ = h.weather.report()
	r.LeadersKilled = h.weather.leadersKilled.Load()
	r.Now = time.Now()
	return r
}

// trouble returns the worst that has gone wrong unbidden, or "".
func (h *Host) trouble() string {
	if lost := h.feed.Counts().Lost; lost > 0 {
		return fmt.Sprintf("branches asked again for %d batches that they had acknowledged", lost)
	}
	if h.standIns != nil {
		h.note(h.standIns.Err())
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := cmp.Or(h.fleet.Err(), h.failure, h.weather.err()); err != nil {
		return err.Error()
	}
	return ""
}
