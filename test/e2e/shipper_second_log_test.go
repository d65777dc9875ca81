//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
)

// newTwoFollowedShop is a twoLogShop whose spool is an ordinary log too. That has a request for /a,
// which is counted, and the second log has one for /b.
func newTwoFollowedShop(t *testing.T) (s *twoLogShop, first node) {
	s = newTwoLogShop(t, "second.log")
	s.spool.Log = s.path("first.log")
	s.check(os.WriteFile(s.spool.Log, nil, 0o600))
	s.serve(time.Now(), "/a", s.spool)
	s.serve(time.Now(), "/b", s.follower)
	first = s.follow(s.spool)
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
	return s, first
}

func (s *twoLogShop) follow(config ship.Config) node {
	return s.run(s.shop.url, func(ctx context.Context) error { return ship.Run(ctx, config) })
}

// awaitWait waits for an answer that lists the branch, and names the flag that its shipper needs.
func (s *twoLogShop) awaitWait(query string) {
	s.Helper()
	s.eventually(func() error {
		answer := s.hq.top(query)
		if len(answer.Missing) != 1 || !strings.Contains(answer.Missing[0].Detail, "--apart-from cache") {
			return fmt.Errorf("the answer is %q, with %+v", summary(answer), answer.Missing)
		}
		return nil
	})
}

func TestASecondLogWaitsUntilEitherShipperCallsItApart(t *testing.T) {
	for _, who := range []string{"the first", "the second"} {
		t.Run(who, func(t *testing.T) {
			s, first := newTwoFollowedShop(t)
			second := s.follow(s.follower)
			s.awaitWait("by=requests")
			s.awaitWait("by=requests&last=5m")

			// The first goes on counting, and the second follows its rotations.
			s.check(os.Rename(s.follower.Log, s.follower.Log+".1"))
			s.check(os.WriteFile(s.follower.Log, nil, 0o600))
			s.serve(time.Now(), "/c", s.follower)
			s.serve(time.Now(), "/a", s.spool)
			s.eventually(func() error {
				if items := s.hq.top("by=requests").Items; len(items) != 1 || items[0].Lower != 2 {
					return fmt.Errorf("the answer has %+v", items)
				}
				return nil
			})

			if who == "the first" {
				first.stop()
				s.spool.ApartFrom = []string{"own"}
				s.follow(s.spool)
			} else {
				second.stop()
				s.follower.ApartFrom = []string{"cache"}
				s.follow(s.follower)
			}
			s.hq.awaitSummary("by=requests", "exact shop/a=2 shop/b=1 shop/c=1")
			s.hq.awaitSummary("by=requests&last=5m", "exact shop/a=2 shop/b=1 shop/c=1")
		})
	}
}

func TestABranchRemembersAShipperThatWaitedUntilItIsRetired(t *testing.T) {
	s, _ := newTwoFollowedShop(t)
	second := s.follow(s.follower)
	s.awaitWait("by=requests")
	second.stop()
	s.shop.stop()
	s.shop = s.branchAtOneAddress("b1", len(item.DefaultCounters()))
	s.awaitWait("by=requests")
	s.check(s.shop.api.RetireFeed(t.Context(), "own"))
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
}

func TestARunWithOnceIsAFeedOnlyWhileItNeedsAFlag(t *testing.T) {
	s, _ := newTwoFollowedShop(t)
	s.follower.Once = true
	s.wantRefused(s.start(s.follower))
	s.awaitWait("by=requests")

	s.follower.ApartFrom = []string{"cache"}
	s.check(<-s.start(s.follower))
	s.hq.want("by=requests", "exact shop/a=1 shop/b=1")
	if _, ready := s.shop.do("GET", "/readyz", ""); slices.Contains(strings.Split(ready, `"`), "own") {
		t.Errorf("the branch still expects the run: %s", ready)
	}
}
