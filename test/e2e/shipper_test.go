//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// awaitSummary waits for an exact answer, which a branch that has just started cannot give at once.
func (n node) awaitSummary(query, want string) (answer *client.Answer) {
	n.Helper()
	n.eventually(func() error {
		answer = n.top(query)
		if summary(answer) != want {
			return fmt.Errorf("%q: got %q, want %q", query, summary(answer), want)
		}
		return nil
	})
	return answer
}

// branchAtOneAddress starts a branch with the first few default counters, where a running shipper will find it again.
func (r *rig) branchAtOneAddress(name string, counters int) (b node) {
	r.eventually(func() error {
		config := r.branchConfig(name)
		config.Counters, config.HTTP.Addr = item.DefaultCounters()[:counters], strings.Replace(r.addrs[0], "7170", "7171", 1)
		opened, err := branch.Open(config)
		if err == nil {
			b = r.run(opened.URL(), opened.Run)
		}
		return err
	})
	return b
}

// shipTo starts a shipper with the default settings, and returns its log.
func (r *rig) shipTo(url string) *os.File {
	log := must(os.Create(r.path("access.log")))(r)
	r.Cleanup(func() { log.Close() })
	config := ship.Config{
		Log: log.Name(), Dir: r.path("ledger"), Name: "nginx", Rules: accesslog.Rules{Format: "nginx", Counters: item.DefaultCounters()}, Optional: true,
		Client: must(client.New(client.Config{Servers: []string{url}}))(r), Logger: slog.New(slog.NewTextHandler(r.Output(), nil)),
	}
	r.run(url, func(ctx context.Context) error { return ship.Run(ctx, config) })
	return log
}

// Lines that are written after a branch has gained a counter count in it, however soon they come.
func TestTheFirstLinesAfterACounterIsAddedCountInIt(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branchAtOneAddress("b1", 2)
	log, lines := r.shipTo(b.url), 0
	miss := func(n int) {
		var text string
		for range n {
			lines++
			text += fmt.Sprintf("::1 - - [%d] \"GET /a HTTP/1.1\" 200 10 MISS\n", lines)
		}
		must(log.WriteString(text))(t)
		c.awaitSummary("by=requests", fmt.Sprint("exact /a=", lines))
	}
	miss(1)
	b.stop()
	r.branchAtOneAddress("b1", 4)
	miss(500)
	c.awaitSummary("by=misses", "exact /a=500")
}

// A web client asks for more URLs than its branch has room for. The shipper goes on, and the answer
// says that any key may have had all the requests that found no room.
func TestAFloodOfNewURLsDoesNotStopTheShipper(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c := r.coordinator(0)
	r.branch("b1").post(allCounters + "/a\t100\t100\t0\t0\n")
	b := r.branch("b2", func(config *branch.Config) { config.KeyLimit = 2 })
	log, lines := r.shipTo(b.url), 0
	serve := func(urls ...string) {
		var text string
		for _, url := range urls {
			lines++
			text += fmt.Sprintf("::1 - - [%d] \"GET %s HTTP/1.1\" 200 10 HIT\n", lines, url)
		}
		must(log.WriteString(text))(t)
	}
	const query = "by=requests&also=misses"
	serve("/a", "/a?0")
	c.awaitSummary(query, "exact /a=101 /a?0=1")
	serve("/a?0")
	if a := c.awaitSummary(query, "exact /a=101 /a?0=2"); a.PartlyCounted != nil || a.Items[0].HitRatio == nil {
		t.Errorf("the branch is full but had every key, and the answer has %+v", a.Coverage)
	}

	var flood []string
	for i := range 5000 {
		flood = append(flood, fmt.Sprint("/a?", 1+i))
	}
	serve(append(flood, "/a", "/new")...)
	a := c.awaitBounds(query, "incomplete b2:full /a=102..5222 /a?0=2..5122 rest=5120")
	partly := a.PartlyCounted["requests"]
	if partly.Branches != 1 || partly.Never != 0 || partly.Examples[0] != "b2" || len(a.CountedSince) > 0 || a.Items[0].HitRatio != nil {
		t.Errorf("after the flood the answer has %+v and %+v", a.Coverage, a.Items[0])
	}
	if a := c.awaitBounds("by=requests&prefix=/new", "incomplete b2:full rest=5120"); a.PartlyCounted["requests"].Branches != 1 {
		t.Errorf("/new was served, and the answer is empty with %+v", a.Coverage)
	}
	c.await("b2", client.StateUp, "nearly_full")
}

// A log that does not say which requests were hits says nothing of misses either. The second format is
// that of nginx's own packages, whose last field is X-Forwarded-For.
func TestALogWithoutACacheStatusGivesNoHitRatio(t *testing.T) {
	t.Parallel()
	for name, endings := range map[string][]string{
		"combined": {`"-" "curl"`},
		"main":     {`"-" "curl" "-"`},
		"main, with a client that forges the last field": {`"-" "curl" "-"`, `"-" "curl" "MISS"`},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			c := r.coordinator(0)
			r.branch("b1").post(allCounters + "/a\t10\t100\t0\t0\n")
			log := r.shipTo(r.branch("b2").url)
			var text string
			for i := range 30 {
				text += fmt.Sprintf("::1 - - [%d] \"GET /a HTTP/1.1\" 200 10 %s\n", i, endings[i%len(endings)])
			}
			must(log.WriteString(text))(t)
			it := c.awaitSummary("by=requests&also=misses", "exact /a=40").Items[0]
			if it.HitRatio != nil {
				t.Errorf("not every line says whether it was a miss, yet there are %d misses and a hit ratio of %.2f", it.Also["misses"].Lower, *it.HitRatio)
			}
		})
	}
}

// A log loses its cache status. Whichever counters the fleet has, its hits are no longer all counted.
func TestHitsArePartlyCountedOnceALogLosesItsCacheStatus(t *testing.T) {
	t.Parallel()
	for _, counters := range [][]string{{"requests", "hits"}, {"hits"}} {
		t.Run(strings.Join(counters, ","), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c := r.coordinator(0, func(config *coordinator.Config) { config.Counters = counters })
			b := r.branch("b1", func(config *branch.Config) { config.Counters = counters })
			config := ship.Config{
				Log: r.path("access.log"), Dir: r.path("outbox"), Name: "nginx", Rules: accesslog.Rules{Format: "nginx", Counters: counters}, Once: true,
				Client: b.api, Logger: r.logger("shipper"),
			}
			var log string
			for i, status := range []string{" HIT", ""} {
				log += fmt.Sprintf("::1 - - [%d] \"GET /a HTTP/1.1\" 200 10%s\n", i, status)
				r.check(os.WriteFile(config.Log, []byte(log), 0o600))
				r.check(ship.Run(t.Context(), config))
				if a := c.awaitSummary("by=hits", "exact /a=1"); a.PartlyCounted["hits"].Branches != i {
					t.Errorf("after a line that ends in %q the answer has %+v", status, a.Coverage)
				}
			}
		})
	}
}

// A full branch is wiped and given more room, and its shipper replays. An answer from before still lacks what overflowed.
func TestAReplayWithMoreRoomDoesNotVouchForAnEarlierSnapshot(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1", func(config *branch.Config) { config.KeyLimit = 1 })
	var log string
	serve := func(url string) {
		log += fmt.Sprintf("::1 - - [%d] \"GET %s HTTP/1.1\" 200 10 HIT\n", len(log), url)
		r.check(os.WriteFile(r.path("access.log"), []byte(log), 0o600))
		r.check(ship.Run(t.Context(), ship.Config{
			Log: r.path("access.log"), Dir: r.path("outbox"), Name: "nginx", Rules: accesslog.Rules{Format: "nginx", Counters: item.DefaultCounters()}, Once: true,
			Client: b.api, Logger: r.logger("shipper"),
		}))
	}
	const query, overflowed = "by=requests&also=misses", "incomplete b1:full /a=1..2 rest=1"
	serve("/a")
	serve("/b")
	c.awaitBounds(query, overflowed)

	b.stop()
	r.wipe("b1")
	b = r.branch("b1")
	serve("/b")
	c.await("b1", client.StateUp)
	if a := c.wantBounds(query+"&max_age=1h", overflowed); a.PartlyCounted["requests"].Branches != 1 || a.Items[0].HitRatio != nil {
		t.Errorf("the kept answer has %+v and %+v", a.Coverage, a.Items[0])
	}
	if a := c.want(query, "exact /b=2 /a=1"); a.PartlyCounted != nil {
		t.Errorf("the new answer has %+v", a.Coverage)
	}
}

// The replay is over before the branch dials, so it learns of the lost history and holds it in one step.
func TestALossAtANewDiskLeavesTheOldDisksAnswerKept(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	c.awaitSummary("", "exact /a=1")

	b.stop()
	r.wipe("b1")
	var cut atomic.Bool
	cut.Store(true)
	b = r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{r.cuttableLink(0, &cut)} })
	b.send("p", 1, "/a", 1)
	b.send("p", 2, "/b", 2)
	cut.Store(false)
	c.await("b1", client.StateUp)
	c.want("max_age=1h", "exact /a=1")
	c.want("", "exact /b=2 /a=1")
}
