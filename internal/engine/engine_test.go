package engine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/link"
	"github.com/fernway/treetop/internal/topk"
)

// Questions over real nodes are tested in package coordinator, and under faults by the lab's check.

func TestWhenToGiveUpOnACall(t *testing.T) {
	start := time.Unix(1000, 0)
	at := func(s float64) time.Time { return start.Add(seconds(s)) }
	for _, c := range []struct {
		name      string
		now, wait float64
		change    func(*watched)
		want      verdict
	}{
		{"one lost round trip", 1.3, 0, nil, keepWaiting},
		{"no sign", 1.4, 0, nil, overdue},
		{"no sign, however slow the wave", 4.4, 0, nil, tooLate},
		{"a long round trip", 1.7, 0, func(c *watched) { c.stats.RTT = time.Second }, keepWaiting},
		{"a long request", 2.3, 0, func(c *watched) { c.requestBytes = 8000 }, keepWaiting},
		{"still sending", 25, 0, func(c *watched) { c.progress.Heard = at(24.5) }, keepWaiting},
		{"trickling over a collapsed link", 2, 0, func(c *watched) { c.progress.Heard, c.stats.Up = at(2), 2e3 }, overdue},
		{"a round trip that has just grown", 1.4, 0, func(c *watched) { c.stats.RTT = 2600 * time.Millisecond }, overdue},
		{"still sending, past its cutoff", 4.1, 0, func(c *watched) { c.progress.Heard, c.cutoff = at(4), rejoinTime }, overdue},
		{"a wait outranks a cutoff", 4.1, 30, func(c *watched) { c.cutoff = rejoinTime }, keepWaiting},
		{"still sending, past the budget", 31, 0, func(c *watched) { c.progress.Heard = at(31) }, tooLate},
		{"the last round gets its chance", 31, 0, func(c *watched) { c.roundStart, c.since = at(30), at(30) }, keepWaiting},
		{"a list that was held back", 20, 0, func(c *watched) { c.paged, c.since, c.progress.Heard = true, at(10), at(1) }, keepWaiting},
		{"heartbeats have stopped", 1.4, 0, func(c *watched) { c.stats.Silent, c.progress.Heard = true, at(1) }, overdue},
		{"and in a list", 4.4, 0, func(c *watched) { c.stats.Silent, c.paged = true, true }, tooLate},
		{"asked to wait", 29, 30, nil, keepWaiting},
		{"the wait is over", 31, 30, nil, tooLate},
		{"a pause within the wait", 15, 30, func(c *watched) { c.stats.Silent = true }, keepWaiting},
		{"a pause that outlasts the wait", 31, 30, func(c *watched) { c.stats.Silent = true }, tooLate},
	} {
		call := watched{roundStart: start, since: start, requestBytes: 80, nominalKbps: 128, stats: link.Stats{
			RTT: 600 * time.Millisecond, Up: 16e3, Down: 16e3, DownCredit: 1e5, Share: .5, LastHeard: start,
		}}
		if c.change != nil {
			c.change(&call)
		}
		if got := newLimits(start, seconds(c.wait), defaultBudget, make([]link.Stats, 2)).judge(at(c.now), call); got != c.want {
			t.Errorf("%s: verdict %d, want %d", c.name, got, c.want)
		}
	}
}

func TestOnlyOutliersAreStragglers(t *testing.T) {
	usual := link.Stats{RTT: 600 * time.Millisecond, Up: 16e3, Down: 16e3}
	far, choked := usual, usual
	far.RTT, choked.Up = 2*time.Second, 2e3
	for _, c := range []struct {
		stats []link.Stats
		kbps  int
		want  []bool
	}{
		{[]link.Stats{usual, far, choked, usual}, 128, []bool{false, true, true, false}},
		{[]link.Stats{far, far, far}, 128, []bool{false, false, false}},
		{[]link.Stats{far}, 128, []bool{false}},
		{[]link.Stats{usual, choked}, 16, []bool{false, false}},
	} {
		var got []bool
		for _, s := range c.stats {
			got = append(got, paceOf(c.stats).straggles(s, c.kbps))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v, want %v", c.stats, got, c.want)
		}
	}
}

func TestHugeQuestionsLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGate()
		enter := func(l lane, k int) (func(), error) { return g.enter(context.Background(), l, 2400, k) }
		leave, err1 := enter(heavy, topk.MaxK)
		_, err2 := enter(heavy, topk.MaxK)
		_, err3 := enter(light, 100)
		_, err4 := enter(ordinary, 100)
		if err := errors.Join(err1, err2, err3, err4); err != nil {
			t.Fatal(err)
		}
		if _, err := enter(heavy, 1000); !errors.Is(err, ErrBusy) {
			t.Fatalf("a third huge question got %v", err)
		}
		time.AfterFunc(queueTime/2, leave)
		if _, err := enter(heavy, 1000); err != nil {
			t.Fatalf("room was made in time, yet: %v", err)
		}
	})
}

func testEngine(t *testing.T, dir string, secret item.Secret) *Engine {
	e, err := New(Config{Dir: dir, Secret: secret, Counters: item.DefaultCounters()})
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func TestTheLeastValuableViewsAreForgotten(t *testing.T) {
	e, now := testEngine(t, t.TempDir(), item.Secret{}), time.Now()
	ask := func(prefix string, when time.Time) *view {
		return e.viewFor(Question{K: 10, Selection: item.Selection{Prefix: prefix}}, when)
	}
	e.markStanding()
	stale, huge, popular := ask("/stale", now.Add(-2*viewLife)), ask("/huge", now), ask("/popular", now.Add(-time.Minute))
	huge.bytes = viewsBytes + 1
	ask("/popular", now.Add(-time.Minute))
	for i := range 2 * maxViews {
		ask(fmt.Sprint("/once/", i), now)
	}
	e.evict(now)
	if len(e.views) != maxViews || e.views[stale.key] != nil || e.views[huge.key] != nil || e.views[popular.key] == nil || e.views[viewKey{}] == nil {
		t.Errorf("the wrong %d views are left", len(e.views))
	}
}

func TestASavedViewIsDroppedIfDamagedOrFromAnotherFleet(t *testing.T) {
	dir, key := t.TempDir(), viewKey{Selection: item.Selection{Prefix: "/\xff"}}
	save := func() string {
		e := testEngine(t, dir, item.Secret{1})
		if err := e.save(e.view(key)); err != nil {
			t.Fatal(err)
		}
		return filepath.Join(e.viewsDir(), key.name())
	}
	save()
	if testEngine(t, dir, item.Secret{1}).views[key] == nil || testEngine(t, dir, item.Secret{2}).views[key] != nil {
		t.Error("the view was not read by its own fleet alone")
	}
	path := save()
	data, _ := os.ReadFile(path)
	data[len(data)-9] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil || testEngine(t, dir, item.Secret{1}).views[key] != nil {
		t.Errorf("a damaged view was read: %v", err)
	}
}
