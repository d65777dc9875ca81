package coordinator_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/ship"
)

// awaitSummary waits for an exact answer, which a branch that has just started cannot give at once.
func (n node) awaitSummary(query, want string) (answer *client.Answer) {
	n.Helper()
	n.eventually(func() error {
		if answer = n.top(query); summary(answer) != want {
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
		Log: log.Name(), Dir: r.path("ledger"), Name: "nginx", Rules: ship.Rules{Format: "nginx", Counters: item.DefaultCounters()}, Optional: true,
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

// A log that does not say which requests were hits says nothing of misses either. The second format is
// that of nginx's own packages, whose last field is X-Forwarded-For.
func TestALogWithoutACacheStatusGivesNoHitRatio(t *testing.T) {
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
