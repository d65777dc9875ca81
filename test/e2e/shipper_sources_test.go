//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
	"github.com/fernway/treetop/internal/ship/spool"
)

// A twoLogShop has a spool and an ordinary log, at paths that say nothing of whose they are.
type twoLogShop struct {
	*rig
	hq, shop        node
	spool, follower ship.Config
}

func newTwoLogShop(t *testing.T, log string) *twoLogShop {
	r := newRig(t, 1, "b1")
	s := &twoLogShop{rig: r, hq: r.coordinator(0), shop: r.branchAtOneAddress("b1", len(item.DefaultCounters()))}
	config := func(name, log string) ship.Config {
		return ship.Config{
			Log: r.path(log), Dir: r.path(name), Name: name, Rules: accesslog.Rules{Counters: item.DefaultCounters()},
			Client: must(client.New(client.Config{Servers: []string{s.shop.url}}))(r), Logger: r.logger(name),
		}
	}
	s.spool, s.follower = config("cache", "cache.spool"), config("own", log)
	must(spool.Keep(s.spool.Log, 1<<20))(r)
	r.check(os.WriteFile(s.follower.Log, nil, 0o600))
	return s
}

// serve writes a request that ended at a time to some of the logs.
func (s *twoLogShop) serve(at time.Time, path string, logs ...ship.Config) {
	for _, config := range logs {
		line := fmt.Sprintf("::1 - - [%s] \"GET http://shop%s HTTP/1.1\" 200 10 cache=HIT\n", at.Format("02/Jan/2006:15:04:05 -0700"), path)
		if spool.Is(config.Log) {
			line = cachetest.NginxHit(at.Truncate(time.Second), "shop", path, 10)
		}
		file := must(os.OpenFile(config.Log, os.O_WRONLY|os.O_APPEND, 0))(s)
		must(file.WriteString(line))(s)
		s.check(file.Close())
	}
}

// start runs a shipper, and returns what it ends with.
func (s *twoLogShop) start(config ship.Config) <-chan error {
	ended := make(chan error, 1)
	s.run(s.shop.url, func(ctx context.Context) error { ended <- ship.Run(ctx, config); return nil })
	return ended
}

// wantRefused waits for a run with Once to fail for lack of --apart-from.
func (s *twoLogShop) wantRefused(ended <-chan error) {
	s.Helper()
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "--apart-from cache") {
		s.Fatalf("the follower ended with %v, and the answer is %q", err, summary(s.hq.top("by=requests")))
	}
}

func TestACachesOwnLogIsRefusedBesideItsSpool(t *testing.T) {
	for log, once := range map[string]bool{"elsewhere.log": false, "access.log.1": true} {
		t.Run(log, func(t *testing.T) {
			s := newTwoLogShop(t, log)
			s.serve(time.Now(), "/a", s.spool, s.follower)
			s.start(s.spool)
			s.hq.awaitSummary("by=requests", "exact shop/a=1")
			s.shop.stop()
			s.branchAtOneAddress("b1", len(item.DefaultCounters()))
			s.hq.awaitSummary("by=requests", "exact shop/a=1")
			s.follower.Once = once
			if once {
				s.wantRefused(s.start(s.follower))
				s.awaitWait("by=requests")
			} else {
				follower := s.follow(s.follower)
				s.awaitWait("by=requests")
				follower.stop()
			}
			s.check(s.shop.api.RetireFeed(t.Context(), "own"))
			s.hq.awaitSummary("by=requests", "exact shop/a=1")
		})
	}
}

func TestASpoolWhoseShipperComesLateRepeatsNoFollowedLine(t *testing.T) {
	s := newTwoLogShop(t, "elsewhere.log")
	s.serve(time.Now(), "/a", s.spool, s.follower)
	s.start(s.follower)
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
	counted := time.Now()
	s.start(s.spool)
	s.eventually(func() error {
		if answer := s.hq.top("by=requests"); len(answer.Missing) == 0 || time.Since(counted) < 2*time.Second {
			return fmt.Errorf("the answer is %q", summary(answer))
		}
		return nil
	})
	s.serve(time.Now(), "/b", s.spool, s.follower)
	s.eventually(func() error {
		if _, ready := s.shop.do("GET", "/readyz", ""); !strings.Contains(ready, "--apart-from cache") {
			return fmt.Errorf("the follower goes on: %s", ready)
		}
		answer := s.hq.top("by=requests")
		if len(answer.Items) != 2 || answer.Items[0].Lower != 1 || answer.Status != client.Incomplete {
			return fmt.Errorf("the answer is %s with %+v", answer.Status, answer.Items)
		}
		return nil
	})
}

func TestTheLogOfAnotherCacheLosesNothingByItsRefusal(t *testing.T) {
	s := newTwoLogShop(t, "other.log")
	s.serve(time.Now(), "/a", s.spool, s.follower)
	s.start(s.spool)
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
	follower := s.follow(s.follower)
	s.awaitWait("by=requests")
	follower.stop()
	s.follower.ApartFrom = []string{"cache"}
	s.start(s.follower)
	s.serve(time.Now(), "/a", s.spool, s.follower)
	s.hq.awaitSummary("by=requests", "exact shop/a=4")
}

func TestALogFromBeforeTheSpoolCounts(t *testing.T) {
	s := newTwoLogShop(t, "access.log.2")
	s.serve(time.Now().Add(-time.Hour), "/a", s.follower)
	s.serve(time.Now(), "/a", s.spool)
	s.start(s.spool)
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
	s.follower.Once = true
	s.check(<-s.start(s.follower))
	s.hq.awaitSummary("by=requests", "exact shop/a=2")
}
