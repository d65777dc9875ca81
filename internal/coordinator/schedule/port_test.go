package schedule

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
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

// callsOfARush asks for a prefix every 30 ms while calls wait so long for a core. It returns the calls, once all are answered.
func callsOfARush(t *testing.T, backlog time.Duration, filter item.Filter) (calls []*Call) {
	w := newWorld(Config{NoUpkeep: true, Backlog: func() time.Duration { return backlog }})
	w.port = Port{Packets: 2000, Bytes: 1e9}
	for i := range 24 {
		w.add(time.Duration(50+10*i)*time.Millisecond, 512, "west", 200)
	}
	exact := 0
	w.sent = func(sent []*Call) { calls = append(calls, sent...) }
	w.answered = func(a Answer) {
		if a.Err == nil && len(a.Outcome.Reasons) == 0 {
			exact++
		}
	}
	const questions = 40
	for i := range questions {
		selection := item.Selection{Prefix: fmt.Sprintf("/%d/b%02d/", i%10, i/10)}
		if i%8 == 7 {
			selection.Filter = filter
		}
		w.Ask(w.now, &Question{Selection: selection, K: 5, Asker: fmt.Sprint(i)})
		w.run(30 * time.Millisecond)
	}
	w.run(30 * time.Second)
	if exact != questions {
		t.Errorf("%d of %d questions were answered whole", exact, questions)
	}
	return calls
}

func TestReadsShareCallsWhileTheCoresAreBehind(t *testing.T) {
	t.Parallel()
	// The wait stands for a flood at the port, which must not stop the calls. Sites apply no filter, so it must pass every key.
	idle, busy := callsOfARush(t, 0, item.Filter{}), callsOfARush(t, time.Hour, item.Filter{Contains: "/"})
	if len(busy) > len(idle)/3 {
		t.Errorf("busy cores get %d calls, and idle ones %d", len(busy), len(idle))
	}
	for _, c := range busy {
		bytes := 0.0
		for i, p := range c.parts {
			bytes += p.bytes()
			if c.Reads.Takes(i) && p.round.job.selection.Filter != (item.Filter{}) && len(c.parts) > 1 {
				t.Fatal("a new filter holds up other reads")
			}
		}
		if len(c.parts) > 1 && bytes > mostShared*c.branch.Link.Up {
			t.Fatalf("reads of %.0f bytes share a call", bytes)
		}
	}
}
