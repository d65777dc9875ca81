package bench

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
)

const (
	// peakWindow is the period over which Treetop promises to take only its share of a link.
	peakWindow = 20 * time.Second
	// Samples come a little over a second apart, so sampleTolerance finds the one that opens a window. Scaling corrects for the extra time.
	sampleTolerance = time.Second / 2
	// longestPeriod is how far back a meter remembers.
	longestPeriod = 3 * time.Hour
)

// Bytes is traffic on the wire. Up is from the branch to the coordinators.
type Bytes struct {
	Up   int64 `json:"up"`
	Down int64 `json:"down"`
}

func (b Bytes) plus(c Bytes) Bytes  { return Bytes{b.Up + c.Up, b.Down + c.Down} }
func (b Bytes) minus(c Bytes) Bytes { return Bytes{b.Up - c.Up, b.Down - c.Down} }
func (b Bytes) most(c Bytes) Bytes  { return Bytes{max(b.Up, c.Up), max(b.Down, c.Down)} }

// Wire is the traffic of all links, and of each of the fleet's slowest by its branch.
type Wire struct {
	All     Bytes         `json:"all"`
	Slowest map[int]Bytes `json:"slowest"`
}

// since returns the traffic after an earlier reading of the same links.
func (w Wire) since(earlier Wire) Wire {
	d := Wire{All: w.All.minus(earlier.All), Slowest: map[int]Bytes{}}
	for b, bytes := range w.Slowest {
		d.Slowest[b] = bytes.minus(earlier.Slowest[b])
	}
	return d
}

// slowestKbps returns the rate of the fleet's slowest links, or 0 if they have no limit.
func slowestKbps(sites []launch.Site) int {
	kbps := sites[0].Shape.Kbps
	for _, s := range sites {
		kbps = min(kbps, s.Shape.Kbps)
	}
	return kbps
}

// A meter reads a host's links every second.
type meter struct {
	// all and slowest are places in the fleet, and carried tells what the link at one has carried.
	all, slowest []int
	carried      func(branch int) Bytes
	sites        []launch.Site
	slowestKbps  int

	mu sync.Mutex
	// samples are of the slowest links. Recent are of all, and go back only peakWindow.
	samples, recent []sample
}

type sample struct {
	at    time.Time
	links []Bytes
	// busiest is the link that was used most in the peakWindow up to it.
	busiest LinkShare
	// slowUp is the same among the ways up that are no faster than the slowest links, as a share of those links' rate.
	slowUp LinkShare
}

// A LinkShare is the part of its real sustained rate that a branch's link carried, in its busier way.
type LinkShare struct {
	Branch int     `json:"branch"`
	Share  float64 `json:"share"`
}

func (l LinkShare) most(other LinkShare) LinkShare {
	if other.Share > l.Share {
		return other
	}
	return l
}

func newMeter(sites []launch.Site, here []int, carried func(branch int) Bytes) *meter {
	m := &meter{all: here, carried: carried, sites: sites, slowestKbps: slowestKbps(sites)}
	for _, b := range here {
		if sites[b].Shape.Kbps == m.slowestKbps {
			m.slowest = append(m.slowest, b)
		}
	}
	return m
}

func (m *meter) wire() Wire {
	w := Wire{Slowest: map[int]Bytes{}}
	for _, b := range m.all {
		w.All = w.All.plus(m.carried(b))
	}
	for _, b := range m.slowest {
		w.Slowest[b] = m.carried(b)
	}
	return w
}

func (m *meter) run(ctx context.Context) {
	for sleepUntil(ctx, time.Now().Add(time.Second)) {
		m.sample(time.Now())
	}
}

func (m *meter) sample(now time.Time) {
	s := sample{at: now}
	for _, b := range m.slowest {
		s.links = append(s.links, m.carried(b))
	}
	all := sample{at: now, links: make([]Bytes, len(m.all))}
	for i, b := range m.all {
		all.links[i] = m.carried(b)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.recent = slices.DeleteFunc(append(m.recent, all), func(old sample) bool { return now.Sub(old.at) > peakWindow+sampleTolerance })
	seconds := max(peakWindow, now.Sub(m.recent[0].at)).Seconds()
	for i, b := range m.all {
		if shape, d := m.sites[b].Shape, all.links[i].minus(m.recent[0].links[i]); shape.Kbps > 0 {
			share := max(float64(d.Up)/float64(shape.UpRate()), float64(d.Down)/float64(shape.Kbps)) * 8 / 1000 / seconds
			s.busiest = s.busiest.most(LinkShare{b, share})
			if shape.UpRate() <= m.slowestKbps {
				s.slowUp = s.slowUp.most(LinkShare{b, float64(d.Up) / float64(m.slowestKbps) * 8 / 1000 / seconds})
			}
		}
	}
	m.samples = append(m.samples, s)
	if s.at.Sub(m.samples[0].at) > longestPeriod {
		m.samples = m.samples[1:]
	}
}

// peakShare returns the most of any link's rate that was used, either way, in a peakWindow that ended since a time.
func (m *meter) peakShare(since time.Time) LinkShare {
	return m.highest(since, func(s sample) LinkShare { return s.busiest })
}

// peakSlowUp is peakShare for the samples' slowUp.
func (m *meter) peakSlowUp(since time.Time) LinkShare {
	return m.highest(since, func(s sample) LinkShare { return s.slowUp })
}

func (m *meter) highest(since time.Time, of func(sample) LinkShare) (peak LinkShare) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.samples {
		if !s.at.Before(since) {
			peak = peak.most(of(s))
		}
	}
	return peak
}

// peak returns the most that any of the slowest links carried, each way, in peakWindow since a time.
func (m *meter) peak(since time.Time) (peak Bytes) {
	m.mu.Lock()
	defer m.mu.Unlock()
	from := 0
	for _, s := range m.samples {
		if s.at.Before(since) {
			from++
			continue
		}
		for s.at.Sub(m.samples[from].at) > peakWindow+sampleTolerance {
			from++
		}
		scale := min(1, float64(peakWindow)/float64(s.at.Sub(m.samples[from].at)))
		for i, bytes := range s.links {
			d := bytes.minus(m.samples[from].links[i])
			peak = peak.most(Bytes{int64(float64(d.Up) * scale), int64(float64(d.Down) * scale)})
		}
	}
	return peak
}

func ownUsage() launch.Usage { return launch.UsageOf(os.Getpid()) }
