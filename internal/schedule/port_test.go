package schedule

import (
	"maps"
	"slices"
	"testing"
	"time"
)

// The farthest branches leave first, so their replies come closer together than the calls left.
func TestShortRepliesComeNoFasterThanThePortCarries(t *testing.T) {
	t.Parallel()
	const branches, window = 4000, 50 * time.Millisecond
	w := newWorld(Config{NoUpkeep: true})
	w.port = Port{Packets: 25_000, Bytes: 1e9}
	w.add(600*time.Millisecond, 128, "west", 0)
	for i := 1; i < branches; i++ {
		s := *w.sites[0]
		s.Name, s.Link.RTT = under("c", 10_000+i).Prefix, 0.6-0.4*float64(i)/branches
		w.sites = append(w.sites, &s)
	}
	w.observe()
	w.Ask(w.now, &Question{Key: "/a"})
	packets := map[time.Duration]float64{}
	for sent := 0; sent < branches; w.now = w.now.Add(time.Millisecond) {
		actions := w.Advance(w.now)
		for _, task := range actions.Compute {
			task.Run()
			w.Computed(w.now, task)
		}
		for _, c := range actions.Send {
			w.open[c] = w.now
			packets[(w.now.Sub(w.origin) + seconds(c.branch.Link.RTT)).Truncate(window)] += 2
			sent++
		}
	}
	// The farthest replies take 0.6 s, and all of them 0.32 s of the port.
	if last := slices.Max(slices.Collect(maps.Keys(packets))); last > 920*time.Millisecond {
		t.Errorf("the last replies come after %v", last)
	}
	for at, n := range packets {
		if most := 1.1 * w.port.Packets * window.Seconds(); n > most {
			t.Errorf("%.0f packets come in the %v from %v, and there is room for %.0f", n, window, at, most)
		}
	}
}
