//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// awaitNotFed waits until an exact answer lists just these branches as not fed.
func (n node) awaitNotFed(query string, want ...string) {
	n.Helper()
	n.eventually(func() error {
		if answer := n.top(query); answer.Status != client.Exact || !slices.Equal(answer.NotFed, want) {
			return fmt.Errorf("%q is %s with %q not fed, want %q", query, answer.Status, answer.NotFed, want)
		}
		return nil
	})
}

func TestABranchThatIsNotFedSaysSoEverywhere(t *testing.T) {
	r := newRig(t, 1, "a1", "b1", "b2")
	r.setHour(0)
	c, closed, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	r.branch("b2").send("a-program", 1, "/a", 1)
	// pass lets time go by, while the shipper of a closed shop reports that it has nothing to send.
	pass := func(d time.Duration, meanwhile func()) {
		for ; d > 0; d -= client.FeedEvery {
			r.clock.Add(int64(client.FeedEvery / time.Second))
			r.check(closed.api.ReportFeed(t.Context(), "nginx", true, ""))
			meanwhile()
		}
	}
	r.check(b.api.ReportFeed(t.Context(), "squid", true, ""))
	pass(50*time.Second, func() { c.awaitNotFed("") })

	pass(10*time.Second, func() {})
	c.awaitNotFed("", "b1")
	c.awaitNotFed("where=region=a")
	c.wantReply("GET", "/v1/item?key=/a", "", 200, `"not_fed":["b1"]`)
	c.wantReply("GET", "/metrics", "", 200, `treetop_branch_warnings{code="not_fed"} 1`)
	if advice := c.await("b1", client.StateUp, "not_fed").Warnings[0].Advice; !strings.Contains(advice, "squid has been silent for 1m0s") {
		t.Errorf("the advice is %q", advice)
	}
	if feeds := c.await("a1", client.StateUp).Feeds; len(feeds) != 1 || feeds[0].Name != "nginx" {
		t.Errorf("a1 has the feeds %+v", feeds)
	}

	// A shipper that is alive and gets nowhere is no better, however often it restarts.
	// A branch tells of its feeds at most every 15 s. With a question at each step it does so at every second one, the last too, wherever the polls fall.
	pass(time.Minute, func() {
		r.check(b.api.ReportFeed(t.Context(), "squid", false, "no \x1b[2Jlog"))
		c.awaitNotFed("", "b1")
	})
	if advice := c.await("b1", client.StateUp, "not_fed").Warnings[0].Advice; !strings.Contains(advice, "has not caught up for 2m0s (it said: no ?[2Jlog)") {
		t.Errorf("the advice is %q", advice)
	}
	r.check(b.api.ReportFeed(t.Context(), "squid", true, ""))
	c.awaitNotFed("")

	// The machine boots, and its shipper does not come back.
	b.stop()
	b = r.branch("b1")
	pass(time.Minute, func() {})
	c.awaitNotFed("", "b1")

	b.wantReply("DELETE", "/v1/feeds/sqid", "", 404, "squid")
	r.check(b.api.RetireFeed(t.Context(), "squid"))
	c.awaitNotFed("")
	b.stop()
	r.branch("b1")
	pass(time.Minute, func() {})
	c.awaitNotFed("")
}

func TestAShipperThatCannotReadItsLogTellsHeadquartersWhy(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	r.check(os.WriteFile(r.path("access.log.1"), []byte("\x04\x22\x4d\x18packed"), 0o600))
	r.shipTo(b.url)
	r.eventually(func() error {
		r.clock.Add(60)
		c.top("")
		if warnings := must(c.api.Branches(t.Context()))(t).Branches[0].Warnings; !strings.Contains(fmt.Sprint(warnings), "access.log.1 cannot be read to its end: the log is compressed with lz4") {
			return fmt.Errorf("the warnings are %v", warnings)
		}
		return nil
	})
}

func TestABranchTakesOnlySoManyFeeds(t *testing.T) {
	b := newRig(t, 1, "b1").branch("b1")
	for i := range client.MaxFeeds {
		b.wantReply("PUT", fmt.Sprint("/v1/feeds/", i), "", 200, "")
	}
	b.wantReply("PUT", "/v1/feeds/more", "", 507, "retire-feed")
	b.wantReply("PUT", "/v1/feeds/a%0Ab", "", 400, "printable")
}
