package schedule

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
)

func TestAnUntestedLinkIsAskedForNoMoreThanASlowOne(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	for _, kbps := range []int{128, 2000, 2000, 2000, 2000, 2000} {
		w.add(300*time.Millisecond, kbps, "west", 3000)
	}
	w.sites[1].Untested = true
	w.observe()
	up := make([]float64, len(w.sites))
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			up[c.Place] += c.parts[0].read.Up
		}
	}
	a, _ := w.await(t, &Question{K: 100})
	if a.Status != client.Exact || up[1] > 1.5*up[0] || up[2] < 2*up[0] {
		t.Errorf("the answer is %s, and the links were asked for %.0f bytes", a.Status, up)
	}
}

// The small questions come a little faster than the port can serve them, and each goes ahead of the large one in the queue.
func TestSmallQuestionsCannotKeepThePortFromALargeOne(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{NoUpkeep: true})
	w.port = Port{Packets: 1000, Bytes: 1e9}
	for range 24 {
		w.add(200*time.Millisecond, 128, "west", 300)
	}
	answers := w.record()
	var large *Question
	for i := range 40 {
		selection := item.Selection{Prefix: fmt.Sprint("/none/", i), Filter: item.Filter{Contains: "/"}}
		w.put(Question{Selection: selection, K: 1, Asker: fmt.Sprint(i)})
		if i == 5 {
			large = w.put(Question{K: 200, Asker: "large"})
		}
		w.run(40 * time.Millisecond)
	}
	w.run(20 * time.Second)
	if got := answers[large]; got.Answer == nil || got.Status != client.Exact || got.wait > 2*time.Second {
		t.Errorf("it waited %v for %+v, %v", got.wait, got.Answer, got.err)
	}
}

func TestALinkThatProvesFastListsMoreWithTheDeepLists(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for b := range 120 {
		w.add(200*time.Millisecond, []int{128, 512, 512, 512, 512, 512, 512, 512, 512, 2000}[b%10], "west", 20)
		w.sites[b].Untested = b >= 100
	}
	w.observe()
	w.run(10 * time.Second)
	first, leaders := uint64(0), make([]uint32, len(w.sites))
	w.sent = func(calls []*Call) {
		for _, c := range calls {
			if p := c.parts[0]; p.read.Ask.Leaders > 0 && p.round.job.view == nil && cmp.Or(first, p.round.job.pin) == p.round.job.pin {
				first, leaders[c.Place] = p.round.job.pin, p.read.Ask.Leaders
			}
		}
	}
	for _, s := range w.sites {
		s.Untested = false
	}
	w.observe()
	w.run(10 * time.Second)
	// Of these, 9 has a deep list, 110 and 111 were untested, and 110 is slow.
	if leaders[1] != 0 || leaders[9] == 0 || leaders[110] != 0 || leaders[111] < 300 {
		t.Errorf("the next survey asked for %v", leaders)
	}
}

func TestADashboardsPanelsStartTogetherOnlyWhileTheLinksHaveCredit(t *testing.T) {
	t.Parallel()
	started := func(credit float64) (n int) {
		w := newWorld(Config{NoUpkeep: true})
		for b := range 4 {
			w.add(600*time.Millisecond, 128, "west", 300)
			w.sites[b].Link.UpCredit *= credit
		}
		w.observe()
		var panels []*Question
		for i := range 10 {
			panels = append(panels, w.put(Question{Selection: under("/", i, "/"), K: 100}))
		}
		w.run(100 * time.Millisecond)
		for _, q := range panels {
			if q.job.started {
				n++
			}
		}
		return n
	}
	if idle, busy := started(1), started(0.1); idle != 10 || busy >= 10 {
		t.Errorf("%d of 10 have started on idle links, and %d on busy ones", idle, busy)
	}
}

func TestTheLenderDoesNotWaitForALinkThatIsOutOfItsShare(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{})
	for range 6 {
		w.add(200*time.Millisecond, 8000, "west", 4500)
	}
	for range 100 {
		w.add(200*time.Millisecond, 8000, "west", 20)
	}
	for started := w.now; !w.standingView(0).hasReports() && w.now.Sub(started) < time.Minute; {
		w.run(100 * time.Millisecond)
	}
	w.sites[0].delay, w.sites[0].queued = 50*time.Second, true
	w.run(25 * time.Second)
	if !w.hasLender() {
		t.Error("there is none after 25 s")
	}
}
