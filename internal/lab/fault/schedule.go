package fault

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

const (
	defaultOutage = 10 * time.Minute
	// A link that flaps stays down, and then up, for a time between these.
	shortestFlap, longestFlap = time.Second, 10 * time.Second

	never = time.Duration(math.MaxInt64)
)

// A Scenario says which faults a fleet's branches are to suffer. The zero value
// has none. Its lists have slashes between their entries, as in "r07/r08".
type Scenario struct {
	// Faults is the share of branches that are failing at any time, each for up to
	// Outage (0: ten minutes), in one of the ways that Only lists ("": in any).
	Faults float64       `json:"faults,omitempty"`
	Outage time.Duration `json:"outage_ns,omitempty"`
	Only   string        `json:"only,omitempty"`

	// These list the regions whose branches are all cut off, slowed, throttled, flapping in step, or killed.
	Cut      string `json:"cut,omitempty"`
	Slow     string `json:"slow,omitempty"`
	Throttle string `json:"throttle,omitempty"`
	Flap     string `json:"flap,omitempty"`
	Kill     string `json:"kill,omitempty"`
	// Return, if above 0, is how soon those regions return, all at once.
	Return time.Duration `json:"return_ns,omitempty"`
	// Dead is the share of branches that are killed for good: the first at once, and the others at even gaps within Dying.
	Dead  float64       `json:"dead,omitempty"`
	Dying time.Duration `json:"dying_ns,omitempty"`
}

// Validate says what is wrong with the scenario, if anything.
func (s Scenario) Validate() error {
	if !(s.Faults >= 0 && s.Faults <= 1) || s.Outage < 0 || s.Return < 0 {
		return errors.New("faults is a share from 0 to 1, and outage and return must not be negative")
	}
	if !(s.Dead >= 0 && s.Dead <= 1) || s.Dying < 0 {
		return errors.New("dead is a share from 0 to 1, and dying must not be negative")
	}
	if s.Outage > 0 && s.Outage < time.Millisecond {
		return errors.New("outage must be at least 1ms")
	}
	for _, kind := range s.kinds() {
		if !slices.Contains(Kinds(), kind) {
			return fmt.Errorf("only takes some of %v, not %q", Kinds(), kind)
		}
	}
	return nil
}

func (s Scenario) kinds() (kinds []Kind) {
	if s.Only == "" {
		return Kinds()
	}
	for name := range strings.SplitSeq(s.Only, "/") {
		kinds = append(kinds, Kind(name))
	}
	return kinds
}

// A Change says which faults a branch is under from a time on. StateOf says what they do.
type Change struct {
	At     time.Duration
	Branch int
	// Faults is empty if the branch is healthy again.
	Faults []Kind
}

// A Schedule lists the changes of a scenario in order of time, from time 0.
type Schedule struct {
	sources []*source
	pending []Change
	// faults holds each branch's present faults.
	faults [][]Kind
}

// A source makes one outage after another.
type source struct {
	random *rand.Rand
	// draw returns the outage that begins at the given time, which has no branches if there are no more.
	draw func(at time.Duration) outage

	outage
	// next is when the source next changes anything: at the outage's end, or at a flap.
	next time.Duration
	// faults is what it now inflicts on the outage's branches.
	faults []Kind
}

type outage struct {
	branches []int
	kind     Kind
	end      time.Duration
}

// Schedule draws the changes of a valid scenario for a fleet in which branch i
// is in regions[i]. Equal arguments give equal schedules.
func (s Scenario) Schedule(seed uint64, regions []string) *Schedule {
	schedule := &Schedule{faults: make([][]Kind, len(regions))}
	add := func(stream int, draw func(*rand.Rand, time.Duration) outage) {
		random := rand.New(rand.NewPCG(seed, 2<<48|uint64(stream)))
		schedule.sources = append(schedule.sources, &source{random: random, draw: func(at time.Duration) outage { return draw(random, at) }})
	}

	regional := []struct {
		kind    Kind
		regions string
	}{{Cut, s.Cut}, {Slow, s.Slow}, {Flap, s.Flap}, {Kill, s.Kill}, {Throttle, s.Throttle}}
	for i, r := range regional {
		o := outage{kind: r.kind, end: cmp.Or(s.Return, never)}
		for b, region := range regions {
			if r.regions != "" && slices.Contains(strings.Split(r.regions, "/"), region) {
				o.branches = append(o.branches, b)
			}
		}
		add(i, func(_ *rand.Rand, at time.Duration) outage {
			if at > 0 {
				return outage{end: never}
			}
			return o
		})
	}

	// The fleet is divided into runs of branches, and one of each run is failing at all times.
	runs := shareOf(len(regions), s.Faults)
	// All runs deal from one deck, so that even a short scenario has every kind.
	var deck []Kind
	for i := range runs {
		first, end := i*len(regions)/runs, (i+1)*len(regions)/runs
		add(len(regional)+i, func(random *rand.Rand, at time.Duration) outage {
			if len(deck) == 0 {
				deck = s.kinds()
				random.Shuffle(len(deck), func(a, b int) { deck[a], deck[b] = deck[b], deck[a] })
			}
			longest := cmp.Or(s.Outage, defaultOutage)
			o := outage{branches: []int{first + random.IntN(end-first)}, kind: deck[0], end: at + between(random, longest/50, longest)}
			deck = deck[1:]
			return o
		})
	}
	dead := rand.New(rand.NewPCG(seed, 3<<48)).Perm(len(regions))[:shareOf(len(regions), s.Dead)]
	for i, b := range dead {
		death := s.Dying / time.Duration(len(dead)) * time.Duration(i)
		add(len(regional)+runs+i, func(_ *rand.Rand, at time.Duration) outage {
			if at < death {
				return outage{end: death}
			}
			return outage{branches: []int{b}, kind: Kill, end: never}
		})
	}
	return schedule
}

// shareOf returns a share of so many branches, and at least one unless either is 0.
func shareOf(branches int, share float64) int {
	if share == 0 || branches == 0 {
		return 0
	}
	return max(1, int(math.Round(share*float64(branches))))
}

// Next returns the next change, or false if there are no more.
func (s *Schedule) Next() (Change, bool) {
	for len(s.pending) == 0 {
		src := slices.MinFunc(s.sources, func(a, b *source) int { return cmp.Compare(a.next, b.next) })
		if src.next == never {
			return Change{}, false
		}
		s.step(src)
	}
	c := s.pending[0]
	s.pending = s.pending[1:]
	return c, true
}

// step makes a source's next change.
func (s *Schedule) step(src *source) {
	now := src.next
	if now == src.end {
		s.replace(src, now)
		src.outage = src.draw(now)
	}
	if src.kind != Flap || len(src.branches) == 0 {
		s.replace(src, now, src.kind)
		src.next = src.end
		return
	}
	if slices.Contains(src.faults, Cut) {
		s.replace(src, now, Flap)
	} else {
		s.replace(src, now, Flap, Cut)
	}
	src.next = min(src.end, now+between(src.random, shortestFlap, longestFlap))
}

// replace changes what a source inflicts on its branches, and leaves them the faults of other sources.
func (s *Schedule) replace(src *source, now time.Duration, faults ...Kind) {
	for _, b := range src.branches {
		for _, kind := range src.faults {
			i := slices.Index(s.faults[b], kind)
			s.faults[b] = slices.Delete(s.faults[b], i, i+1)
		}
		s.faults[b] = append(s.faults[b], faults...)
		s.pending = append(s.pending, Change{At: now, Branch: b, Faults: slices.Clone(s.faults[b])})
	}
	src.faults = faults
}

func between(random *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(random.Int64N(int64(most-least)))
}
