package store

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
)

const step = hour / 12

func writtenMB() float64 { return float64(must(must(procfs.Self()).IO()).WChar) / 1e6 }

// BenchmarkSteps measures what five-minute windows cost a branch.
func BenchmarkSteps(b *testing.B) {
	dir, t, c := b.TempDir(), traffic{*benchKeys}, newClock()
	opts := Options{Dir: dir, Secret: testSecret, Now: c.now, Uptime: c.uptime}
	s := subject{must(openAgreed(opts))}
	defer func() { s.Close() }()
	// One request in five is a miss.
	apply := func(fill func(adder)) error {
		return s.apply(func(add adder) {
			var all [4]uint64
			fill(func(key []byte, v []uint64) error {
				misses := (v[0] + rand.Uint64N(5)) / 5
				all = [4]uint64{v[0], v[1] / v[0] * (v[0] - misses), misses, v[1] / v[0] * misses}
				return add(key, all[:])
			})
		})
	}
	t.pass(b, apply, 24, 1)
	settle(s.Store)
	s.Close()
	debug.FreeOSMemory()
	s = subject{must(openAgreed(opts))}

	// live sends so many seconds of traffic, far faster than they would come, but lets each file be written in peace.
	live := func(what string, seconds int, each func()) {
		cpu, written := cpuTime(), writtenMB()
		resident := highest(ownMB, func() {
			for range seconds {
				must(0, apply(t.requests(updatesPerSecond)))
				settle(s.Store)
				each()
			}
		})
		report(what, "%.0f MB written an hour, %.2f%% of a core with the generator, %.0f MB resident, %.0f MB of baselines",
			(writtenMB()-written)*hour/float64(seconds), 100*(cpuTime()-cpu).Seconds()/float64(seconds), resident, folderMB(dir, disk.BaselineKind))
	}
	c.Store(at(1))
	live("an hour with one baseline", hour, func() {})
	c.Store(at(2))
	live("an hour with twelve", hour, func() { c.Add(1) })

	var first, familiar []time.Duration
	asked := map[item.Selection]bool{}
	ask := func() {
		for counter := range 2 {
			sel := item.Selection{Counter: counter, Since: (c.Load() - 3*step) / step * step}
			if took := timed(func() { s.largest(sel, 4000) }); asked[sel] {
				familiar = append(familiar, took)
			} else {
				first, asked[sel] = append(first, took), true
			}
		}
		s.largest(item.Selection{Counter: 1, Since: at(1)}, 4000)
	}
	live("last=15m by two counters, and today", hour/2-100, func() {
		if c.Add(1)%10 == 0 {
			ask()
		}
	})
	for what, times := range map[string][]time.Duration{"a first-time read (≤ 1 s)": first, "a familiar read": familiar} {
		slices.Sort(times)
		report(what, "median %.1f ms, worst %.1f", millis(times[len(times)/2]), millis(times[len(times)-1]))
	}
	cpu := cpuTime()
	took := timed(func() {
		defer repeating(10*time.Second, ask)()
		paced(b, 10, 29*time.Second, func() error { return apply(t.requests(updatesPerSecond / 10)) })
	})
	report("the same in real time (≤ 5% of a core)", "%.2f%%", 100*float64(cpuTime()-cpu)/float64(took))
}
