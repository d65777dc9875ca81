package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/spf13/pflag"

	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/launch"
)

// Conditions are the faults that a fleet is under. The zero value has none.
type Conditions struct {
	// Faults is the share of branches that are killed, paused, cut off or slowed
	// at any time, each for up to Outage.
	Faults float64       `json:"faults,omitempty"`
	Outage time.Duration `json:"outage_ns,omitempty"`
	// Cut is a region whose links deliver nothing.
	Cut string `json:"cut,omitempty"`
	// Loss and Burst, where above 0, replace those of every link.
	Loss  float64 `json:"loss,omitempty"`
	Burst float64 `json:"burst,omitempty"`
	// KillCoordinator, if above 0, is how soon the host's first coordinator is
	// killed. It stays down until the conditions change.
	KillCoordinator time.Duration `json:"kill_coordinator_ns,omitempty"`
}

const defaultOutage = 10 * time.Minute

func (c *Conditions) register(flags *pflag.FlagSet) {
	flags.Float64Var(&c.Faults, "faults", 0, "the share of branches that are killed, paused, cut off or slowed at all times")
	flags.DurationVar(&c.Outage, "outage", 0, "the longest that one such fault lasts (default 10m)")
	flags.StringVar(&c.Cut, "cut", "", "a region to cut off, such as r07")
	flags.Float64Var(&c.Loss, "loss", 0, "the share of packets lost each way, in place of --loss")
	flags.Float64Var(&c.Burst, "burst", 0, "the mean number of packets lost in a row, in place of --burst")
	flags.DurationVar(&c.KillCoordinator, "kill-coordinator", 0, "kill the first coordinator after this long")
}

func (c Conditions) validate() error {
	if !(c.Faults >= 0 && c.Faults <= 1) || c.Outage < 0 {
		return errors.New("faults is a share from 0 to 1, and outage must not be negative")
	}
	return emulator.Shape{Loss: c.Loss, Burst: c.Burst}.Validate()
}

// ParseConditions reads settings such as "faults=0.01,cut=r07".
func ParseConditions(text string) (c Conditions, err error) {
	flags := newSettings()
	c.register(flags)
	if err := readSettings(flags, text); err != nil {
		return c, err
	}
	return c, c.validate()
}

// An Outage is a time for which a branch was made to fail. To is zero while it lasts.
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
	// here holds the host's branches, and calm their links' own shapes, by place in the fleet.
	here map[int]*launch.Branch
	calm map[int]emulator.Shape

	// These belong to the one goroutine that calls set and stop.
	changes uint64
	cancel  context.CancelFunc
	faults  sync.WaitGroup

	mu         sync.Mutex
	conditions Conditions
	outages    []Outage
	stopping   bool
	failure    error
}

func newWeather(fleet *launch.Fleet, seed uint64) *weather {
	w := &weather{fleet: fleet, seed: seed, here: map[int]*launch.Branch{}, calm: map[int]emulator.Shape{}, cancel: func() {}}
	for _, b := range fleet.Branches {
		w.here[b.Index], w.calm[b.Index] = b, b.Link.Shape()
	}
	return w
}

// set mends the present faults and starts those of c. It reports whether they differ.
func (w *weather) set(c Conditions) bool {
	if present, _ := w.report(); c == present {
		return false
	}
	w.cancel()
	w.faults.Wait()
	w.mu.Lock()
	w.conditions = c
	w.mu.Unlock()

	var ctx context.Context
	ctx, w.cancel = context.WithCancel(context.Background())
	w.changes++
	for i, b := range w.here {
		shape := w.calm[i]
		shape.Loss, shape.Burst = cmp.Or(c.Loss, shape.Loss), cmp.Or(c.Burst, shape.Burst)
		b.Link.Set(shape)
		if b.Region == c.Cut {
			mend := w.inflict(b, "cut")
			w.faults.Go(func() {
				<-ctx.Done()
				mend()
			})
		}
	}
	branches := len(w.fleet.Sites)
	shares := int(c.Faults*float64(branches) + .5)
	if c.Faults > 0 {
		shares = max(1, shares)
	}
	for i := range shares {
		random := rand.New(rand.NewPCG(w.seed, w.changes<<32|uint64(i)))
		w.faults.Go(func() { w.roam(ctx, c, random, i*branches/shares, (i+1)*branches/shares) })
	}
	if c.KillCoordinator > 0 && len(w.fleet.Coordinators) > 0 {
		w.faults.Go(func() {
			if victim := w.fleet.Coordinators[0]; sleepUntil(ctx, time.Now().Add(c.KillCoordinator)) {
				victim.Kill()
				<-ctx.Done()
				w.revive(victim.Process)
			}
		})
	}
	return true
}

// roam keeps one of the branches from..to-1 failing at all times. Every host
// draws the same faults, and inflicts those that fall on its own branches.
func (w *weather) roam(ctx context.Context, c Conditions, random *rand.Rand, from, to int) {
	for end := time.Now(); ctx.Err() == nil; {
		victim := from + random.IntN(to-from)
		kind := []string{"killed", "paused", "cut", "slowed"}[random.IntN(4)]
		end = end.Add(time.Duration(float64(cmp.Or(c.Outage, defaultOutage)) * (.02 + .98*random.Float64())))
		mend := func() {}
		if b := w.here[victim]; b != nil && b.Region != c.Cut {
			mend = w.inflict(b, kind)
		}
		sleepUntil(ctx, end)
		mend()
	}
}

// inflict starts a fault, and returns the function that ends it.
func (w *weather) inflict(b *launch.Branch, kind string) func() {
	w.mu.Lock()
	entry := len(w.outages)
	w.outages = append(w.outages, Outage{Branch: b.Index, Kind: kind, From: time.Now()})
	w.mu.Unlock()
	var mend func()
	switch kind {
	case "killed":
		b.Kill()
		mend = func() { w.revive(b.Process) }
	case "paused":
		b.Pause()
		mend = b.Resume
	case "cut":
		b.Link.Cut(true, true)
		mend = func() { b.Link.Cut(false, false) }
	case "slowed":
		shape := b.Link.Shape()
		slow := shape
		slow.Kbps, slow.RTT = (shape.Kbps+7)/8, shape.RTT+2*time.Second
		b.Link.Set(slow)
		mend = func() { b.Link.Set(shape) }
	}
	return func() {
		mend()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.outages[entry].To = time.Now()
	}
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
	w.mu.Lock()
	w.stopping = true
	w.mu.Unlock()
	w.cancel()
	w.faults.Wait()
}
