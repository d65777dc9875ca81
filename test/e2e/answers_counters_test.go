//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

const (
	allCounters = "key\trequests\tbytes_saved\tmisses\tbytes_missed\n"
	alsoAll     = "also=requests&also=misses&also=bytes_missed"
)

func (n node) post(body string) { n.Helper(); n.wantReply("POST", "/v1/updates", body, 200, "") }

// wantAlso checks each item's other counters and ratios against "/a requests=3 misses≥1 hit=0.67".
func (n node) wantAlso(query, want string) *client.Answer {
	n.Helper()
	answer, words := n.top(query), []string{}
	for _, it := range answer.Items {
		words = append(words, it.Key)
		for _, counter := range item.DefaultCounters() {
			if b, given := it.Also[counter]; given && b.Upper == nil {
				words = append(words, fmt.Sprintf("%s≥%d", counter, b.Lower))
			} else if given && *b.Upper == b.Lower {
				words = append(words, fmt.Sprintf("%s=%d", counter, b.Lower))
			}
		}
		if it.HitRatio != nil {
			words = append(words, fmt.Sprintf("hit=%.2f", *it.HitRatio))
		}
		if it.ByteHitRatio != nil {
			words = append(words, fmt.Sprintf("bytes=%.2f", *it.ByteHitRatio))
		}
	}
	if got := string(answer.Status) + " " + strings.Join(words, " "); got != want || answer.Rounds > 3 {
		n.Fatalf("%q: got %q in %d rounds, want %q; missing: %+v", query, got, answer.Rounds, want, answer.Missing)
	}
	return answer
}

func TestOtherCountersBesideEachRow(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c, a, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	a.post(allCounters + "/a\t4\t300\t1\t100\n/b\t2\t50\t1\t50\n")
	// This branch has never had a hit on the winner.
	b.post(allCounters + "/a\t1\t0\t1\t100\n/c\t9\t0\t9\t900\n")
	c.await("a1", client.StateUp)
	c.await("b1", client.StateUp)
	const first = "/a requests=5 misses=2 bytes_missed=200 hit=0.60 bytes=0.60"
	for _, query := range []string{"", "&cold=true"} {
		c.wantAlso(alsoAll+query, "exact "+first+" /b requests=2 misses=1 bytes_missed=50 hit=0.50 bytes=0.50")
	}
	b.post(allCounters + "/b\t2\t0\t2\t100\n")
	if answer := c.wantAlso(alsoAll, "exact "+first+" /b requests=4 misses=3 bytes_missed=150 hit=0.25 bytes=0.25"); answer.Rounds != 1 || answer.CountedSince != nil {
		t.Errorf("a familiar question took %d rounds, with counters since %v", answer.Rounds, answer.CountedSince)
	}
	c.wantAlso("by=misses&k=1&also=requests&also=misses&also=requests", "exact /c requests=9 misses=9 hit=0.00")
	c.wantAlso("k=1&max_age=1h", "exact /a")
	c.wantAlso("k=1&max_age=1h&also=misses", "exact /a misses=2")
	c.wantReply("GET", "/v1/top?also=hits", "", 400, "also must be one of requests, bytes_saved, misses, bytes_missed")
	c.wantReply("GET", "/v1/top?also=misses&plan=tput", "", 400, "leave out also")

	// A branch that is away counts at the snapshot of its last report, which has these counters or else leaves them unbounded.
	c.wantAlso("k=1&prefix=/a", "exact /a")
	b.stop()
	c.await("b1", client.StateDown)
	c.wantAlso("k=1&"+alsoAll, "incomplete "+first)
	c.wantAlso("k=1&prefix=/a&also=bytes_missed", "incomplete /a bytes_missed≥100")
}

func TestAProducerThatSendsNoMissesIsShownNoHitRatio(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	c, a, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	a.post(allCounters + "/a\t4\t300\t1\t100\n")
	b.post(allCounters + "/a\t1\t100\t0\t0\n")
	b.wantReply("POST", "/v1/updates?producer=p&batch=1", "key\trequests\n", 200, "")
	c.await("a1", client.StateUp)
	c.await("b1", client.StateUp)
	c.wantAlso(alsoAll, "exact /a requests=5 misses=1 bytes_missed=100 hit=0.80 bytes=0.80")
	b.send("", 0, "/b", 7)
	answer := c.wantAlso(alsoAll, "exact /a requests=5 misses=1 bytes_missed=100 /b requests=1 misses=0 bytes_missed=0")
	wantPartly(t, answer.Coverage, "bytes_missed at [b1]; misses at [b1]")
	c.wantAlso(alsoAll+"&where=region=a", "exact /a requests=4 misses=1 bytes_missed=100 hit=0.75 bytes=0.75")
}

func TestCountersAreAddedNodeByNode(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	start := time.Now().Truncate(time.Hour)
	r.clock.Store(start.Unix() + 10)
	oldBranch := func(c *branch.Config) { c.Counters = item.DefaultCounters()[:2] }
	c := r.coordinator(0, func(c *coordinator.Config) { c.Counters = item.DefaultCounters()[:2] })
	a, b := r.branch("a1", oldBranch), r.branch("b1", oldBranch)
	a.send("", 0, "/a", 5)
	b.send("", 0, "/a", 7)
	// The coordinator may for a moment still take the last process for the branch.
	settled := func(query, want string) {
		t.Helper()
		r.eventually(func() error {
			if got := summary(c.top(query)); got != want {
				return fmt.Errorf("%q: got %q, want %q", query, got, want)
			}
			return nil
		})
	}
	wantItem := func(counters int) {
		t.Helper()
		if it := must(c.api.Item(t.Context(), "/a", client.Question{Wait: time.Minute}))(t); len(it.Totals) != counters || it.Totals["bytes_saved"] != 12 {
			t.Fatalf("got %+v, want %d counters", it, counters)
		}
	}
	settled("", "exact /a=12")

	a.stop()
	r.clock.Add(10)
	a = r.branch("a1")
	a.post(allCounters + "/a\t1\t0\t1\t3\n")
	settled("by=requests", "exact /a=3")
	wantItem(2)

	c.stop()
	c = r.coordinator(0)
	settled("", "exact /a=12")
	wantItem(4)
	c.wantAlso("also=requests", "exact /a requests=3")
	// A branch that lacks a counter has counted none of it, and is not missing for that.
	for query, want := range map[string]string{"by=misses": "exact /a=1", "also=misses": "exact /a=12"} {
		wantPartly(t, c.want(query, want).Coverage, "misses at [a1 b1], never at 1")
	}
	c.want("by=misses&where=region=a", "exact /a=1")

	b.stop()
	b = r.branch("b1")
	settled("by=misses", "exact /a=1")
	wantItem(4)
	// To have a counter is not yet to count it.
	wantPartly(t, c.wantAlso("by=misses&also=requests", "exact /a requests=3").Coverage, "misses at [a1 b1], never at 1")
	added := r.clock.Add(10)
	b.post(allCounters + "/b\t1\t0\t0\t0\n")
	// Two of the requests came before there were misses to count.
	if since := c.wantAlso("by=misses&also=requests", "exact /a requests=3").CountedSince; len(since) != 1 || since["misses"].Unix() != added {
		t.Errorf("counted since %v, want misses since %v", since, time.Unix(added, 0))
	}
	r.clock.Add(3600)
	b.post(allCounters + "/a\t4\t30\t1\t10\n")
	query := "by=misses&also=requests&since=" + start.Add(time.Hour).UTC().Format(time.RFC3339)
	settled(query, "exact /a=1")
	wantPartly(t, c.wantAlso(query, "exact /a requests=4 hit=0.75").Coverage, "")
}

// The shipper is upgraded before its branch, and goes on while that gains counters, is rolled back, and is set up anew without them.
func TestAShipperFollowsItsBranchsCounters(t *testing.T) {
	r := newRig(t, 1, "a1")
	c, addr := r.coordinator(0), strings.Replace(r.addrs[0], "7170", "7171", 1)
	var a node
	restart := func(counters int) {
		r.eventually(func() error {
			config := r.branchConfig("a1")
			config.Counters, config.HTTP.Addr = item.DefaultCounters()[:counters], addr
			opened, err := branch.Open(config)
			if err == nil {
				a = r.run(opened.URL(), opened.Run)
			}
			return err
		})
	}
	log := must(os.Create(r.path("access.log")))(t)
	defer log.Close()
	lines := 0
	write := func(status string, misses int) {
		t.Helper()
		lines++
		must(fmt.Fprintf(log, "::1 - - [%d] \"GET /a HTTP/1.1\" 200 10 %s\n", lines, status))(t)
		r.eventually(func() error {
			answer := c.top("by=requests")
			if got, want := summary(answer), fmt.Sprint("exact /a=", lines); got != want {
				return fmt.Errorf("got %q, want %q", got, want)
			}
			return nil
		})
		if misses > 0 {
			c.want("by=misses", fmt.Sprint("exact /a=", misses))
		}
	}
	restart(2)
	config := ship.Config{
		Log: log.Name(), Dir: r.path("ledger"), Name: "nginx", Rules: accesslog.Rules{Format: "nginx", Counters: item.DefaultCounters()}, Optional: true,
		Client: must(client.New(client.Config{Servers: []string{a.url}}))(t), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	defer r.run(a.url, func(ctx context.Context) error { return ship.Run(ctx, config) }).stop()
	write("MISS", 0)
	a.stop()
	r.copyDir("backup", "a1")
	restart(4)
	// The receipt for this line is how the shipper learns of the restart.
	write("HIT", 0)
	write("MISS", 1)

	a.stop()
	r.copyDir("a1", "backup")
	restart(4)
	write("MISS", 2)

	a.stop()
	r.wipe("a1")
	restart(2)
	write("MISS", 0)
}

// A fleet with the four counters of earlier releases is upgraded in each order. The cache fails once at each stage.
func TestAnUpgradeBringsTheErrorsInAnyOrder(t *testing.T) {
	for _, order := range []string{"cbs", "csb", "bcs", "bsc", "scb", "sbc"} {
		t.Run(order, func(t *testing.T) {
			r := newRig(t, 1, "a1")
			log := must(os.Create(r.path("access.log")))(t)
			defer log.Close()
			c := r.coordinator(0, func(c *coordinator.Config) { c.Counters = item.TrafficCounters() })
			b := r.branchAtOneAddress("a1", len(item.TrafficCounters()))
			shipper := func(counters []string) node {
				config := ship.Config{
					Log: log.Name(), Dir: r.path("outbox"), Name: "nginx", Rules: accesslog.Rules{Counters: counters}, Optional: true,
					Client: b.api, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
				}
				return r.run(b.url, func(ctx context.Context) error { return ship.Run(ctx, config) })
			}
			s, lines := shipper(item.TrafficCounters()), 0
			defer func() { s.stop() }()
			write := func(failures int) {
				lines++
				line := fmt.Sprintf("::1 - - [%d] \"GET /a HTTP/1.1\" 200 10 HIT\n", lines)
				must(log.WriteString(strings.Repeat(strings.Replace(line, "200", "503", 1), failures) + line))(t)
				r.eventually(func() error {
					if got, want := summary(c.top("by=requests")), fmt.Sprint("exact /a=", lines); got != want {
						return fmt.Errorf("got %q, want %q", got, want)
					}
					return nil
				})
			}
			counted := 2
			for i, part := range order {
				write(1)
				if i == 2 && part == 'c' { // the branch and its shipper both have them already
					counted++
				} else if strings.Contains(order[:i], "c") {
					wantPartly(t, c.want("by=errors_5xx", "exact").Coverage, "errors_5xx at [a1], never at 1")
				}
				switch part {
				case 'c':
					c.stop()
					c = r.coordinator(0)
				case 'b':
					b.stop()
					b = r.branchAtOneAddress("a1", len(item.DefaultCounters()))
				case 's':
					s.stop()
					s = shipper(item.DefaultCounters())
				}
				write(0) // its receipt is how the shipper learns of the branch's restart
			}
			write(2)
			wantPartly(t, c.want("by=errors_5xx", fmt.Sprint("exact /a=", counted)).Coverage, "errors_5xx at [a1], dated")
			wantPartly(t, c.top("by=requests").Coverage, "")
			one := must(c.api.Item(t.Context(), "/a", client.Question{Wait: time.Minute}))(t)
			wantPartly(t, one.Coverage, "errors_4xx at [a1], dated; errors_5xx at [a1], dated")
		})
	}
}
