//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/oldlogs"
	"github.com/fernway/treetop/internal/ship/spool"
)

// beforePosts is a transport that calls a function before each batch.
type beforePosts func()

func (hook beforePosts) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost {
		hook()
	}
	return http.DefaultTransport.RoundTrip(r)
}

func (r *rig) appendTo(name string, text []byte) {
	file := must(os.OpenFile(r.path(name), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600))(r)
	must(file.Write(text))(r)
	r.check(file.Close())
}

func TestAShipperThatStartsDuringAnImportKeepsNoDroppedParameter(t *testing.T) {
	for _, log := range []string{"a.log", "a.spool"} {
		t.Run(log, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			c, b := r.coordinator(0), r.branch("b1")
			c.await("b1", client.StateUp)
			r.changeSettings(c, func(s *client.Settings) { s.DropParams = []string{"token"} })
			r.eventually(func() error {
				if must(b.api.Namesakes(t.Context(), "nginx"))(t).Params.DropParams == nil {
					return errors.New("the branch has not heard of the setting")
				}
				return nil
			})
			yesterday := time.Now().Add(-24 * time.Hour)
			r.appendTo("a.log.1", oldLog("/old?token=secret", yesterday, yesterday.Add(500*time.Minute)))
			must(spool.Keep(r.path("a.spool"), 1<<20))(t)
			startShipper := func() {
				config := ship.Config{
					Log: r.path(log), Dir: r.path("outbox"), Name: "nginx",
					Rules: accesslog.Rules{Counters: item.DefaultCounters()}, Client: b.api, Logger: r.logger("shipper"),
				}
				for n := range 40 {
					now := time.Now()
					r.appendTo(log, oldLog(fmt.Sprint("/film?token=secret", n), now, now.Add(time.Second)))
				}
				r.run(b.url, func(ctx context.Context) error { return ship.Run(ctx, config) })
				r.eventually(func() error {
					if _, text := b.do("GET", "/readyz", ""); !strings.Contains(text, "an import is unfinished") {
						return fmt.Errorf("the shipper does not wait for the import: %s", text)
					}
					return nil
				})
			}
			paused := must(client.New(client.Config{Servers: []string{b.url}, Transport: beforePosts(sync.OnceFunc(startShipper))}))(t)
			must(oldlogs.Import(t.Context(), oldlogs.Config{Client: paused, Paths: []string{r.path("a.log.1")}}))(t)
			if spool.Is(log) { // no log shows the time from the last imported line to the spool's first
				r.eventually(func() error {
					if answer := c.top(""); len(answer.Items) < 2 || len(answer.Missing) == 0 || !answer.Missing[0].Gap {
						return fmt.Errorf("got %+v", answer)
					}
					return nil
				})
				c.wantGap("", "/old=500", "/film=40")
				must(c.api.AcceptGaps(t.Context(), "b1", "the shop was closed"))(t)
			}
			c.awaitSummary("", "exact /old=500 /film=40")
		})
	}
}

// A logHistory has three files of one log, with an hour of requests for a key each.
type logHistory struct {
	node
	random *rand.Rand
}

var historyFiles = []string{"a.log.2", "a.log.1", "a.log"}

func (h *logHistory) restart(meanwhile func()) {
	h.stop()
	meanwhile()
	h.node = h.branch("b1", func(config *branch.Config) { config.ProgressFile = h.path("b1" + branch.ProgressSuffix) })
}

// importSome imports the oldest files, or copies of them. Like a shipper's run, it may be refused.
func (h *logHistory) importSome(prefix string) {
	config := oldlogs.Config{Client: h.api}
	for _, name := range historyFiles[:1+h.random.IntN(len(historyFiles))] {
		config.Paths = append(config.Paths, h.path(prefix+name))
	}
	_, err := oldlogs.Import(h.Context(), config)
	h.Logf("%d files: %v", len(config.Paths), err)
}

var logSteps = map[string]func(*logHistory){
	"import":               func(h *logHistory) { h.importSome("") },
	"import masked copies": func(h *logHistory) { h.importSome("masked-") },
	"ship":                 func(h *logHistory) { h.Log(h.shipOnce(must(os.ReadFile(h.path("a.log")))(h))) },
	"lose the outbox":      func(h *logHistory) { h.wipe("outbox") },
	"back up":              func(h *logHistory) { h.restart(func() { h.copyDir("backup", "b1") }) },
	"restore":              func(h *logHistory) { h.restart(func() { h.copyDir("b1", "backup") }) },
}

// The branch decides between imports and shippers, so these histories have a real one. Those in the package ship have more faults.
func TestRandomImportsRestoresAndShippersCountNoLineTwice(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setMinute(1)
			c, h := r.coordinator(0), &logHistory{r.branch("b1"), rand.New(rand.NewPCG(seed, 0))}
			c.await("b1", client.StateUp)
			for i, name := range historyFiles {
				text := oldLog(fmt.Sprint("/", i), pastNoon(60*(i-3)), pastNoon(60*(i-2)))
				r.appendTo(name, text)
				r.appendTo("masked-"+name, bytes.ReplaceAll(text, []byte("192.0.2.1"), []byte("192.0.2.0")))
			}
			story, names := []string{"back up"}, slices.Sorted(maps.Keys(logSteps))
			for range 1 + h.random.IntN(8) {
				story = append(story, names[h.random.IntN(len(names))])
			}
			for _, name := range append(story, "ship") {
				t.Log(name)
				logSteps[name](h)
			}
			var answer *client.Answer
			r.eventually(func() error { // the branch may have just restarted
				answer = c.top("")
				if got := summary(answer); strings.Contains(got, "unreachable") {
					return errors.New(got)
				}
				return nil
			})
			isFaulty := slices.ContainsFunc(story, func(name string) bool { return name != "import" && name != "ship" && name != "back up" })
			if got := summary(answer); (answer.Status == client.Exact || !isFaulty) && got != "exact /0=60 /1=60 /2=60" {
				t.Errorf("%q gives %s", story, got)
			}
			for _, item := range answer.Items {
				if item.Lower > 60 {
					t.Errorf("%q gives %s=%d", story, item.Key, item.Lower)
				}
			}
		})
	}
}

func TestTwoFollowedLogsWithTheSameRequestsCountThemOnce(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	for _, name := range []string{"first", "second"} {
		r.appendTo(name+".log", oldLog("/a", pastNoon(-60), pastNoon(0)))
		t.Log(ship.Run(t.Context(), ship.Config{
			Log: r.path(name + ".log"), Dir: r.path(name), Name: name, Once: true,
			Rules: accesslog.Rules{Counters: item.DefaultCounters()}, Client: b.api, Logger: r.logger(name),
		}))
	}
	if answer := c.top(""); answer.Status == client.Exact && summary(answer) != "exact /a=60" {
		t.Error(summary(answer))
	}
}
