//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// shipOneLineAs writes a log with one request for key, and follows it. It returns once the branch has heard that the shipper is there.
func (n node) shipOneLineAs(name, folder, key string, fromEnd bool) (shipper node, failed chan error) {
	n.check(os.MkdirAll(n.path(folder), 0o700))
	n.check(os.WriteFile(n.path(folder+"/access.log"), fmt.Appendf(nil, "::1 - - [1] \"GET %s HTTP/1.1\" 200 10 HIT\n", key), 0o600))
	config := ship.Config{
		Log: n.path(folder + "/access.log"), Dir: n.path(folder + "/ledger"), Name: name, FromEnd: fromEnd,
		Rules:  accesslog.Rules{Format: "nginx", Counters: item.DefaultCounters()},
		Client: must(client.New(client.Config{Servers: []string{n.url}}))(n), Logger: slog.New(slog.NewTextHandler(n.Output(), nil)),
	}
	failed = make(chan error, 1)
	shipper = n.run(n.url, func(ctx context.Context) error { failed <- ship.Run(ctx, config); return nil })
	n.eventually(func() error {
		if _, text := n.do("GET", "/readyz", ""); !strings.Contains(text, name) {
			return fmt.Errorf("the branch says %s", text)
		}
		return nil
	})
	return shipper, failed
}

// isToldAsUnfed reports whether an answer now owns up that b1's counts are old, by listing it as not fed or as missing.
func (n node) isToldAsUnfed(query string) bool {
	answer := n.top(query)
	return answer.Status != client.Exact || slices.Contains(answer.NotFed, "b1")
}

// A branch is restored while its shipper is dead. Nobody can replay, so the loss is accepted. The shipper is as dead as before.
func TestARestoredBranchStillMissesItsShipper(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	shipper, _ := b.shipOneLineAs("nginx", "nginx", "/a", false)
	c.awaitSummary("by=requests", "exact /a=1")
	shipper.stop()
	r.clock.Add(120)
	c.awaitNotFed("by=requests", "b1")

	treetop := func(args ...string) {
		if out, err := exec.Command(launchtest.Binary(t), args...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	treetop("backup", "--server", b.url, r.path("b1.tar"))
	b.stop()
	r.wipe("b1")
	treetop("restore", r.path("b1.tar"), "--data", r.path("b1"))
	r.branch("b1")
	r.eventually(func() error {
		return exec.Command(launchtest.Binary(t), "accept-loss", "b1", "--server", c.url, "--reason", "the disk died").Run()
	})
	c.awaitSummary("by=requests", "exact /a=1")

	for range 10 {
		r.clock.Add(60)
		time.Sleep(200 * time.Millisecond)
		if c.isToldAsUnfed("by=requests") {
			return
		}
	}
	t.Error("ten minutes after the restore no shipper has been heard from, and the answer is exact with no not_fed")
}

// A branch that keeps restarting, as one that runs out of memory does, must not give a dead shipper a new minute each time.
func TestABranchThatKeepsRestartingStillMissesItsShipper(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	shipper, _ := b.shipOneLineAs("nginx", "nginx", "/a", false)
	c.awaitSummary("by=requests", "exact /a=1")
	shipper.stop()
	r.clock.Add(600)
	c.awaitNotFed("by=requests", "b1")

	for range 4 {
		b.stop()
		b = r.branch("b1")
		r.clock.Add(45)
		if answer := c.awaitSummary("by=requests", "exact /a=1"); slices.Contains(answer.NotFed, "b1") {
			return
		}
	}
	t.Error("the shipper has been dead for 13 minutes, and for the last three the answers were exact with no not_fed")
}

// Two logs are both called access.log, which is then each shipper's name. With --from-end the second is let in.
func TestOneShipperDoesNotVouchForAnotherOfTheSameName(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	b.shipOneLineAs("access.log", "nginx", "/a", false)
	c.awaitSummary("by=requests", "exact /a=1")
	second, failed := b.shipOneLineAs("access.log", "other", "/b", true)
	log := must(os.OpenFile(r.path("other/access.log"), os.O_WRONLY|os.O_APPEND, 0))(t)
	defer log.Close()
	for i := 2; !strings.Contains(summary(c.top("by=requests")), "/b="); i++ {
		select {
		case err := <-failed:
			t.Log("the second shipper was refused, which will do:", err)
			return
		case <-time.After(200 * time.Millisecond):
		}
		must(fmt.Fprintf(log, "::1 - - [%d] \"GET /b HTTP/1.1\" 200 10 HIT\n", i))(t)
		if i > 150 {
			t.Fatal("the second shipper sends nothing")
		}
	}
	second.stop()

	// The first goes on reporting.
	for range 3 {
		r.clock.Add(45)
		time.Sleep(client.FeedEvery + 3*time.Second)
		if c.isToldAsUnfed("by=requests") {
			return
		}
	}
	t.Error("one of two shippers has been dead for over two minutes, and the answer is exact with no not_fed")
}

// An answer that is kept for max_age has the counts of its snapshots. If those were hours old, it must go on saying so.
func TestAKeptAnswerStillSaysThatABranchWasNotFed(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setHour(0)
	c, b := r.coordinator(0), r.branch("b1")
	r.check(b.api.ReportFeed(t.Context(), "nginx", true, ""))
	b.send("nginx", 1, "/old", 1)
	r.clock.Add(6 * 3600)
	c.awaitNotFed("k=1", "b1")

	// The shipper is started, and sends six hours of traffic.
	b.send("nginx", 2, "/new", 1_000_000)
	r.check(b.api.ReportFeed(t.Context(), "nginx", true, ""))
	c.await("b1", client.StateUp)
	if answer := c.top("k=1&max_age=10m"); summary(answer) != "exact /new=1000000" && !slices.Contains(answer.NotFed, "b1") {
		t.Errorf("the answer is %q, %.0f s old, from a snapshot that lacks six hours, and has no not_fed", summary(answer), answer.AgeSeconds)
	}
}
