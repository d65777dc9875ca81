package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/lab/fault"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Conditions are the faults that a fleet is under. The zero value has none.
type Conditions struct {
	fault.Scenario
	// Loss and Burst, where above 0, replace those of every link.
	Loss  float64 `json:"loss,omitempty"`
	Burst float64 `json:"burst,omitempty"`
	// KillCoordinator, if above 0, is how soon the fleet's first coordinator is
	// killed. It stays down for ReviveCoordinator, or if that is 0 until the conditions change.
	KillCoordinator   time.Duration `json:"kill_coordinator_ns,omitempty"`
	ReviveCoordinator time.Duration `json:"revive_coordinator_ns,omitempty"`
	// CoordinatorFault is "" or what befalls it in place of a kill: freeze, cut or upgrade.
	CoordinatorFault string `json:"coordinator_fault,omitempty"`
	// WipeCoordinator means that it loses its disk too.
	WipeCoordinator bool `json:"wipe_coordinator,omitempty"`
	// KillEtcd, if above 0, is how soon etcd's leader is killed. It stays down until the conditions change.
	KillEtcd time.Duration `json:"kill_etcd_ns,omitempty"`
	// Cores, if above 0, replaces the number that each coordinator has.
	Cores int `json:"cores,omitempty"`
}

// calm returns the conditions without their faults. A fleet settles under those before a phase starts.
func (c Conditions) calm() Conditions { return Conditions{Cores: c.Cores} }

func (c *Conditions) register(flags *pflag.FlagSet) {
	flags.Float64Var(&c.Faults, "faults", 0, "the share of branches that are failing at all times")
	flags.DurationVar(&c.Outage, "outage", 0, "the longest that one such fault lasts (default 10m)")
	flags.StringVar(&c.Only, "only", "", fmt.Sprint("the ways in which they fail, such as kill/pause (default: all of ", fault.Kinds(), ")"))
	flags.StringVar(&c.Cut, "cut", "", "regions to cut off, such as r07 or r07/r08")
	flags.StringVar(&c.Slow, "slow", "", "regions whose links lose most of their rate, and get long round trips")
	flags.StringVar(&c.Throttle, "throttle", "", "regions whose links lose most of their rate, but keep their round trips")
	flags.StringVar(&c.Flap, "flap", "", "regions whose links go down and up together, every 1 to 10 s")
	flags.StringVar(&c.Kill, "kill", "", "regions whose branches are all killed")
	flags.DurationVar(&c.Return, "return", 0, "how soon those regions return, all at once (default: when the faults change)")
	flags.Float64Var(&c.Dead, "dead", 0, "the share of branches that are killed, and stay dead until the faults change")
	flags.DurationVar(&c.Dying, "dying", 0, "the time over which they die one by one (default: all at once)")
	flags.Float64Var(&c.Loss, "loss", 0, "the share of packets lost each way, in place of --loss")
	flags.Float64Var(&c.Burst, "burst", 0, "the mean number of packets lost in a row, in place of --burst")
	flags.DurationVar(&c.KillCoordinator, "kill-coordinator", 0, "kill the first coordinator after this long")
	flags.DurationVar(&c.ReviveCoordinator, "revive-coordinator", 0, "start it again so long after that (default: when the faults change)")
	flags.StringVar(&c.CoordinatorFault, "coordinator-fault", "", "in place of that kill: freeze; cut, from the branches alone; or upgrade, which stops and starts each coordinator in turn")
	// This measures a coordinator that has forgotten every view. It is off because a restart usually keeps its disk. Turn it on after a change to
	// how one warms up. Journal 79 has the waits; there is no gain to measure.
	flags.BoolVar(&c.WipeCoordinator, "wipe-coordinator", false, "true if it is to lose its disk too")
	flags.DurationVar(&c.KillEtcd, "kill-etcd", 0, "give etcd three members, and kill their leader after this long; a simulation has no etcd")
	flags.IntVar(&c.Cores, "cores", 0, "start the coordinators again before the phase, with so many cores in place of --cores")
}

func (c Conditions) validate() error {
	if c.ReviveCoordinator > 0 && c.KillCoordinator == 0 {
		return errors.New("revive-coordinator needs kill-coordinator")
	}
	if c.CoordinatorFault != "" && (c.KillCoordinator == 0 || c.WipeCoordinator || !slices.Contains(coordinatorFaults, c.CoordinatorFault)) {
		return errors.New("coordinator-fault is freeze, cut or upgrade, needs kill-coordinator, and does not go with wipe-coordinator")
	}
	return cmp.Or(c.Scenario.Validate(), netmodel.Shape{Loss: c.Loss, Burst: c.Burst}.Validate())
}

func (c Conditions) mayHangDisks() bool {
	return c.Faults > 0 && (c.Only == "" || strings.Contains(c.Only, string(fault.HangDisk)))
}

// schedule draws the faults of a run's nth conditions, from 1.
func (c Conditions) schedule(seed, n uint64, sites []launch.Site) *fault.Schedule {
	return c.Schedule(seed+(n-1)<<32, regionsOf(sites))
}

// stateOf returns the state of a branch under these conditions and some faults, given its link's own shape.
func (c Conditions) stateOf(shape netmodel.Shape, faults []fault.Kind) fault.State {
	shape.Loss, shape.Burst = cmp.Or(c.Loss, shape.Loss), cmp.Or(c.Burst, shape.Burst)
	return fault.StateOf(shape, faults...)
}

func regionsOf(sites []launch.Site) (regions []string) {
	for _, site := range sites {
		regions = append(regions, site.Region)
	}
	return regions
}

// An Outage is a time for which a branch was made to fail, at first by Kind. To is zero while it lasts.
type Outage struct {
	Branch int       `json:"branch"`
	Kind   string    `json:"kind"`
	From   time.Time `json:"from"`
	To     time.Time `json:"to,omitzero"`
}

// weather puts a host's nodes and links under conditions.
type weather struct {
	fleet *launch.Fleet
	seed  uint64
	// cores is how many a coordinator has, unless the conditions say.
	cores         int
	leadersKilled atomic.Int64
	// here holds the host's branches, and calm their links' own shapes, by place in the fleet.
	here map[int]*launch.Branch
	calm map[int]netmodel.Shape

	// changing is held throughout join and stop, and guards the next three. It is taken before mu.
	changing sync.Mutex
	changes  uint64
	cancel   context.CancelFunc
	faults   sync.WaitGroup

	mu         sync.Mutex
	conditions Conditions
	outages    []Outage
	failing    map[int]int // for each failing branch, its entry in outages
	stopping   bool
	failure    error
}

func newWeather(fleet *launch.Fleet, spec launch.Spec) *weather {
	w := &weather{fleet: fleet, seed: spec.Seed, cores: spec.Cores, here: map[int]*launch.Branch{}, calm: map[int]netmodel.Shape{}, failing: map[int]int{}, cancel: func() {}}
	for _, b := range fleet.Branches {
		w.here[b.Index], w.calm[b.Index] = b, b.Link.Shape()
	}
	return w
}

// set mends the present faults and starts those of c, unless they are the same. It is for a fleet on one host.
func (w *weather) set(c Conditions) {
	if present, _ := w.report(); c != present {
		w.join(c, w.changes+1, time.Now())
	}
}

// join puts the host under the run's nth conditions, which began at start, unless it is under them already.
func (w *weather) join(c Conditions, n uint64, start time.Time) {
	w.changing.Lock()
	defer w.changing.Unlock()
	if n == w.changes {
		return
	}
	w.cancel()
	w.faults.Wait()
	w.mu.Lock()
	w.conditions = c
	w.mu.Unlock()

	var ctx context.Context
	ctx, w.cancel = context.WithCancel(context.Background())
	w.changes = n
	w.follow(ctx, c, start)
	for _, coordinator := range w.fleet.Coordinators {
		if coordinator.SetCores(cmp.Or(c.Cores, w.cores)) {
			coordinator.Kill()
			w.revive(coordinator.Process)
		}
	}
	if c.KillEtcd > 0 {
		for _, member := range w.fleet.EtcdMembers {
			w.faults.Go(func() { w.killLeader(ctx, member, start.Add(c.KillEtcd)) })
		}
	}
	// Each host cuts its own links, and upgrades its own coordinators.
	hasFirst := len(w.fleet.Coordinators) > 0 && w.fleet.Coordinators[0].URL == w.fleet.CoordinatorURLs[0]
	if c.KillCoordinator > 0 && (hasFirst || c.CoordinatorFault == cutOff || c.CoordinatorFault == upgrade) {
		w.faults.Go(func() {
			if sleepUntil(ctx, start.Add(c.KillCoordinator)) {
				w.failCoordinator(ctx, c)
			}
		})
	}
}

// killLeader kills a member of etcd if that leads at some time, and starts it again when ctx ends.
// An election takes a second, so only one member is found to lead.
func (w *weather) killLeader(ctx context.Context, member *launch.Etcd, at time.Time) {
	if !sleepUntil(ctx, at) {
		return
	}
	leads, err := member.Leads(context.WithoutCancel(ctx))
	w.note(err)
	if leads {
		member.Kill()
		w.leadersKilled.Add(1)
		<-ctx.Done()
		w.revive(member.Process)
	}
}

// follow starts the faults of c that are due by now. It then makes each change as it falls due, and mends all
// when ctx ends. Every host draws the same schedule, and makes the changes to its own branches.
func (w *weather) follow(ctx context.Context, c Conditions, start time.Time) {
	schedule := c.schedule(w.seed, w.changes, w.fleet.Sites)
	mendAll := func() {
		for _, b := range w.here {
			w.inflict(b, c, nil)
		}
	}
	change, more := schedule.Next()
	advance := func() {
		if b := w.here[change.Branch]; b != nil {
			w.inflict(b, c, change.Faults)
		}
		change, more = schedule.Next()
	}

	due := map[int][]fault.Kind{}
	for age := time.Since(start); more && change.At <= age; change, more = schedule.Next() {
		due[change.Branch] = change.Faults
	}
	for _, b := range w.here {
		w.inflict(b, c, due[b.Index]) // which also gives each link the loss of c
	}
	w.faults.Go(func() {
		for more && sleepUntil(ctx, start.Add(change.At)) {
			advance()
		}
		<-ctx.Done()
		mendAll()
	})
}

// inflict puts a branch under the given faults and no others, and keeps the record of its outages.
func (w *weather) inflict(b *launch.Branch, c Conditions, faults []fault.Kind) {
	w.mu.Lock()
	entry, failing := w.failing[b.Index]
	if !failing && len(faults) > 0 {
		w.failing[b.Index] = len(w.outages)
		w.outages = append(w.outages, Outage{Branch: b.Index, Kind: string(faults[0]), From: time.Now()})
	}
	if w.stopping && failing {
		// It would be started only to be killed.
		faults = []fault.Kind{fault.Kill}
	}
	w.mu.Unlock()

	err := b.SetState(c.stateOf(w.calm[b.Index], faults))

	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = cmp.Or(w.failure, err)
	if failing && len(faults) == 0 {
		w.outages[entry].To = time.Now()
		delete(w.failing, b.Index)
	}
}

func (w *weather) note(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = cmp.Or(w.failure, err)
}

func (w *weather) revive(p *launch.Process) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.stopping {
		w.failure = cmp.Or(w.failure, p.Start())
	}
}

func (w *weather) report() (Conditions, []Outage) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.conditions, slices.Clone(w.outages)
}

func (w *weather) err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.failure
}

func (w *weather) stop() {
	w.changing.Lock()
	defer w.changing.Unlock()
	w.mu.Lock()
	w.stopping = true
	w.mu.Unlock()
	w.cancel()
	w.faults.Wait()
}
