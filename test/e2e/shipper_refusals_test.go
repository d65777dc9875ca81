//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// awaitComplaint waits for an answer without a window that lists the branch, with its shipper's words.
func (s *twoLogShop) awaitComplaint(words string) {
	s.Helper()
	s.eventually(func() error {
		answer := s.hq.top("by=requests")
		if len(answer.Missing) != 1 || !strings.Contains(answer.Missing[0].Detail, words) {
			return fmt.Errorf("the answer is %q, with %+v", summary(answer), answer.Missing)
		}
		return nil
	})
}

func (s *twoLogShop) wantFailure(config ship.Config, words string) {
	s.Helper()
	if err := <-s.start(config); err == nil || !strings.Contains(err.Error(), words) {
		s.Fatalf("the shipper ended with %v, and should say %q", err, words)
	}
}

func TestARefusedShippersLogIsAwaitedUntilItIsShipped(t *testing.T) {
	for words, mistake := range map[string]func(second *ship.Config, first ship.Config){
		"another --name": func(second *ship.Config, first ship.Config) { second.Name = first.Name },
		"has no counter": func(second *ship.Config, _ ship.Config) {
			second.Rules.Counters = []string{"requests", "other"}
		},
		"in use by another shipper": func(second *ship.Config, first ship.Config) { second.Dir = first.Dir },
	} {
		for _, once := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, once=%t", words, once), func(t *testing.T) {
				s, _ := newTwoFollowedShop(t)
				s.follower.ApartFrom, s.follower.Once = []string{"cache"}, once
				wrong := s.follower
				mistake(&wrong, s.spool)
				s.wantFailure(wrong, words)
				s.awaitComplaint(words)

				s.start(s.follower)
				s.hq.awaitSummary("by=requests", "exact shop/a=1 shop/b=1")
				s.hq.awaitSummary("by=requests&last=5m", "exact shop/a=1 shop/b=1")
			})
		}
	}
}

func TestALogThatIsGivenAStoppedShippersOutboxIsAwaited(t *testing.T) {
	s, first := newTwoFollowedShop(t)
	first.stop()
	s.follower.Dir = s.spool.Dir
	s.wantFailure(s.follower, "a folder of its own")
	s.awaitComplaint("a folder of its own")
}

func TestASecondStartOfOneLogLeavesNoFeed(t *testing.T) {
	s, first := newTwoFollowedShop(t)
	again := s.spool
	again.Name = "again"
	s.wantFailure(again, "in use by another shipper")
	first.stop()
	s.wantFailure(again, `of the log named "cache"`)
	if _, ready := s.shop.do("GET", "/readyz", ""); strings.Contains(ready, `"name":"again"`) {
		t.Errorf("the branch expects the second start: %s", ready)
	}
}

func TestASecondStartUnderAnotherPathLeavesNoWait(t *testing.T) {
	s, _ := newTwoFollowedShop(t)
	again := s.spool
	again.Log = s.path("link.log")
	s.check(os.Symlink(s.spool.Log, again.Log))
	s.wantFailure(again, "in use by another shipper")
	again.Log, again.Once = s.path("nowhere/misspelt.log"), true
	s.wantFailure(again, "in use by another shipper")
	if _, ready := s.shop.do("GET", "/readyz", ""); strings.Contains(ready, "in use by another shipper") {
		t.Errorf("the branch expects the second start: %s", ready)
	}
}

func TestARunWithOnceThatIsRefusedWhileItsBranchIsDownLeavesAMark(t *testing.T) {
	s, _ := newTwoFollowedShop(t)
	s.shop.stop()
	s.follower.Dir, s.follower.Name, s.follower.Once = s.spool.Dir, "turned-away", true
	var tried atomic.Bool
	s.follower.Client = must(client.New(client.Config{Servers: []string{s.shop.url}, Transport: failureNoter{&tried}}))(t)
	ended := s.start(s.follower)
	s.eventually(func() error {
		if !tried.Load() {
			return errors.New("the shipper has yet to find its branch down")
		}
		return nil
	})
	s.branchAtOneAddress("b1", len(item.DefaultCounters()))
	if err := <-ended; err == nil || !strings.Contains(err.Error(), "in use by another shipper") {
		t.Fatalf("the shipper ended with %v", err)
	}
	s.wantMarkOfRefusal()
}

// A failureNoter is a transport that notes whether a call has failed.
type failureNoter struct{ failed *atomic.Bool }

func (n failureNoter) RoundTrip(r *http.Request) (*http.Response, error) {
	reply, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		n.failed.Store(true)
	}
	return reply, err
}

func TestAShipperWhoseTokenIsRefusedLeavesAMark(t *testing.T) {
	s := newTwoLogShop(t, "own.log")
	s.follower.Name = "turned-away"
	s.shop.stop()
	token := must(httpapi.AddToken(s.path("tokens"), httpapi.Token{Name: "shipper", Rights: []httpapi.Right{httpapi.Ingest}}))(t)
	s.shop = s.branch("b1", func(c *branch.Config) { c.HTTP.Tokens = s.path("tokens") })
	s.serve(time.Now(), "/a", s.follower)
	s.follower.Client, s.follower.Once = must(client.New(client.Config{Servers: []string{s.shop.url}, Token: "wrong"}))(t), true
	s.wantFailure(s.follower, "token")
	s.wantMarkOfRefusal()

	s.follower.Client = must(client.New(client.Config{Servers: []string{s.shop.url}, Token: token}))(t)
	s.check(<-s.start(s.follower))
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
}

// wantMarkOfRefusal waits for an answer that names the refused log, or is exact.
func (s *twoLogShop) wantMarkOfRefusal() {
	s.Helper()
	s.eventually(func() error {
		switch _, text := s.hq.do("GET", "/v1/top?by=requests", ""); {
		case strings.Contains(text, s.follower.Name):
		case strings.Contains(text, `"status":"exact"`):
			s.Errorf("the answer is exact without the refused log: %s", text)
		default:
			return errors.New(text)
		}
		return nil
	})
}

func TestARunWithOnceRetiresNoLiveShippersFeed(t *testing.T) {
	s, first := newTwoFollowedShop(t)
	s.hq.awaitSummary("by=requests&last=5m", "exact shop/a=1")
	first.stop()
	s.spool.Once = true
	wrong := s.spool
	wrong.Rules.Counters = []string{"requests", "other"}
	s.wantFailure(wrong, "has no counter")
	s.awaitComplaint("has no counter")
	s.check(<-s.start(s.spool))
	s.hq.awaitSummary("by=requests", "exact shop/a=1")
	if _, ready := s.shop.do("GET", "/readyz", ""); !strings.Contains(ready, `"cache"`) {
		t.Errorf("the branch has forgotten its shipper: %s", ready)
	}
}

// The shipper that waits calls the empty disk first. It must neither take the other's place, nor leave a debt.
func TestADiskThatIsLostDuringAWaitNeedsOnlyTheReplay(t *testing.T) {
	for _, kind := range []string{"a spool", "a followed log"} {
		t.Run(kind, func(t *testing.T) {
			s := newTwoLogShop(t, "second.log")
			if kind != "a spool" {
				s.spool.Log = s.path("first.log")
				s.check(os.WriteFile(s.spool.Log, nil, 0o600))
			}
			awaitReadyz := func(words string) {
				s.eventually(func() error {
					if _, ready := s.shop.do("GET", "/readyz", ""); !strings.Contains(ready, words) {
						return fmt.Errorf("the branch says %s", ready)
					}
					return nil
				})
			}
			s.serve(time.Now(), "/a", s.spool, s.follower)
			first := s.follow(s.spool)
			s.hq.awaitSummary("by=requests", "exact shop/a=1")
			second := s.follow(s.follower)
			s.awaitWait("by=requests")
			first.stop()
			second.stop()

			s.shop.stop()
			s.check(os.RemoveAll(s.branchConfig("b1").Dir))
			s.shop = s.branchAtOneAddress("b1", len(item.DefaultCounters()))
			awaitReadyz(`"cache.`)
			second = s.follow(s.follower)
			awaitReadyz("--apart-from cache")
			s.follow(s.spool)
			s.awaitWait("by=requests")
			second.stop()
			s.check(s.shop.api.RetireFeed(t.Context(), "own"))
			s.hq.awaitSummary("by=requests", "exact shop/a=1")
		})
	}
}
