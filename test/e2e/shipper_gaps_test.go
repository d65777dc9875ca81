//go:build e2e

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// A watchedShop is a branch with a log, and the coordinator from which headquarters watches it.
type watchedShop struct {
	*rig
	c, b    node
	log     string
	lines   int
	reports atomic.Int64
}

func newWatchedShop(t *testing.T) *watchedShop {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	return &watchedShop{rig: r, c: r.coordinator(0), b: r.branch("b1"), log: r.path("access.log")}
}

func (s *watchedShop) serve(key string, times int) {
	f := must(os.OpenFile(s.log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600))(s)
	defer f.Close()
	for range times {
		s.lines++
		must(fmt.Fprintf(f, "10.0.0.17 - - [%d] \"GET %s HTTP/1.1\" 200 100 \"-\" \"curl\" HIT\n", s.lines, key))(s)
	}
}

// RoundTrip lets 40 s pass at the branch before each of the shipper's reports, so that a warning that takes a minute can come.
func (s *watchedShop) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodPut {
		s.clock.Add(40)
		defer s.reports.Add(1)
	}
	return http.DefaultTransport.RoundTrip(request)
}

func (s *watchedShop) shipper(once, fromEnd bool) ship.Config {
	return ship.Config{
		Log: s.log, Dir: s.path("ledger"), Name: "nginx", Rules: accesslog.Rules{Format: "nginx", Counters: item.DefaultCounters()}, Once: once, FromEnd: fromEnd,
		Client: must(client.New(client.Config{Servers: []string{s.b.url}, Transport: s}))(s), Logger: s.logger("shipper"),
	}
}

// wantTrueOrFlagged runs the shipper for three reports. The answer must then have every line, or headquarters some sign that it may not.
func (s *watchedShop) wantTrueOrFlagged(fromEnd bool, truth string) {
	s.Helper()
	config := s.shipper(false, fromEnd)
	var stopped atomic.Bool
	s.run(s.b.url, func(ctx context.Context) error {
		stopped.Store(ship.Run(ctx, config) != nil)
		return nil
	})
	s.eventually(func() error {
		if s.reports.Load() < 3 && !stopped.Load() {
			return errors.New("the shipper does not report")
		}
		return nil
	})
	if stopped.Load() {
		s.clock.Add(120)
	}
	answer := s.c.top("by=requests")
	warnings := must(s.c.api.Branches(s.Context()))(s).Branches[0].Warnings
	if answer.Status == client.Exact && summary(answer) != truth && len(answer.NotFed)+len(answer.PartlyCounted)+len(warnings) == 0 {
		s.Errorf("the answer is %q and the branch has no warning, but the cache logged %q", summary(answer), truth)
	}
}

// Nobody is at a branch to read the shipper's own log.
func TestHeadquartersHearsOfALogThatVanishedUnread(t *testing.T) {
	s := newWatchedShop(t)
	s.serve("/monday", 20)
	s.check(ship.Run(t.Context(), s.shipper(true, false)))
	s.serve("/tuesday", 1000)
	s.check(os.Remove(s.log))
	s.serve("/wednesday", 10)
	s.wantTrueOrFlagged(false, "exact /tuesday=1000 /monday=20 /wednesday=10")
}

// TREETOP_FROM_END was set for the first run, as the guide offers, and is still in the unit's settings when the ledger is lost.
// So no person has decided to give up these lines.
func TestHeadquartersHearsOfLinesThatAnOldFromEndSkips(t *testing.T) {
	s := newWatchedShop(t)
	s.serve("/before", 0)
	s.check(ship.Run(t.Context(), s.shipper(true, true)))
	s.serve("/monday", 20)
	s.check(ship.Run(t.Context(), s.shipper(true, true)))
	s.wipe("ledger")
	s.serve("/tuesday", 1000)
	s.wantTrueOrFlagged(true, "exact /tuesday=1000 /monday=20")
}

// One counter of a key is full, and the shipper leaves that key's lines out of all its counters.
func TestHeadquartersHearsOfLinesThatAFullCounterKeepsOut(t *testing.T) {
	s := newWatchedShop(t)
	s.b.post(allCounters + fmt.Sprintf("/full\t1\t%d\t0\t0\n", item.MaxValue))
	s.serve("/full", 1000)
	s.serve("/other", 10)
	s.wantTrueOrFlagged(false, "exact /full=1001 /other=10")
}
