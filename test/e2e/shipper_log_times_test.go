//go:build e2e

package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

// pastNoon is so many minutes after a noon that the real clock has passed, since a producer goes by that.
func pastNoon(minutes int) time.Time { return time.Date(2025, 1, 6, 12, minutes, 0, 0, time.UTC) }

func (r *rig) setMinute(minutes int) { r.clock.Store(pastNoon(minutes).Unix()) }

func between(since, until time.Time) string {
	return "since=" + since.Format(time.RFC3339) + "&until=" + until.Format(time.RFC3339)
}

func inMinutes(since, until int) string { return between(pastNoon(since), pastNoon(until)) }

// logBatch returns a batch with one line.
func (r *rig) logBatch(minute int, key string, value uint64) *client.Batch {
	b := client.NewLogBatch(0, "requests", "bytes_saved")
	r.check(b.AddLine(pastNoon(minute), key, 1, value))
	return b
}

func (n node) deliver(number uint64, b *client.Batch) {
	n.Helper()
	must(n.api.Deliver(n.Context(), client.Delivery{Producer: "nginx.abcdefgh", Number: number, Batch: b}))(n)
}

// catchUp reports as a shipper does that has sent all of its log.
func (n node) catchUp() {
	for _, caughtUp := range []time.Time{{}, n.now()} {
		must(n.api.ReportLogFeed(n.Context(), "nginx", "", caughtUp, ""))(n)
	}
}

// wantGap checks that an answer lists just b1, for a gap, with these lower bounds and no upper ones.
func (n node) wantGap(query string, lower ...string) {
	n.Helper()
	answer := n.want(query, "incomplete b1:behind")
	var got []string
	for _, item := range answer.Items {
		got = append(got, fmt.Sprintf("%s=%d", item.Key, item.Lower))
		if item.Upper != nil || item.Certain {
			n.Errorf("%q: %s is bounded, or certain", query, item.Key)
		}
	}
	if _, named := answer.Snapshots["b1"]; !answer.Missing[0].Gap || !named || answer.UnlistedUpper != nil || !slices.Equal(got, lower) {
		n.Fatalf("%q: got %q in %+v, want %q", query, got, answer, lower)
	}
}

func TestAShippersOutageEndsExact(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	first := r.logBatch(1, "/a", 76)
	b.deliver(1, first)
	b.catchUp()

	r.setMinute(12)
	c.wantGap(inMinutes(0, 5), "/a=76")
	b.stop()
	b = r.branch("b1")
	b.deliver(1, first)
	c.await("b1", client.StateUp, "not_fed")
	c.wantGap(inMinutes(0, 5), "/a=76")
	c.wantGap("last=5m")
	c.want(inMinutes(-5, 0), "exact")
	c.awaitNotFed("", "b1")

	b.deliver(2, r.logBatch(4, "/hot", 2689))
	b.deliver(3, r.logBatch(6, "/a", 264))
	b.catchUp()
	c.want(inMinutes(0, 5), "exact /hot=2689 /a=76")
	c.want(inMinutes(5, 10), "exact /a=264")
	c.want("last=5m", "exact /a=264")

	r.setMinute(30)
	c.wantGap("last=5m")
	r.check(b.api.RetireFeed(t.Context(), "nginx"))
	c.want("last=5m", "exact")
}

func TestWindowsWaitForAnOldShippersUpgrade(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.send("job", 1, "/a", 10)
	r.check(b.api.ReportFeedAs(t.Context(), "nginx", "0badf00d", true, ""))
	r.setMinute(12)
	r.check(b.api.ReportFeedAs(t.Context(), "nginx", "0badf00d", false, "upgrade the shipper"))
	c.wantGap(inMinutes(0, 5), "/a=10")
	c.wantGap(inMinutes(5, 10))
	c.want(inMinutes(-5, 0), "exact")
}

func TestTimesWithNoZoneLeaveTheRepeatedHourIncomplete(t *testing.T) {
	t.Parallel()
	// Summer time ended here at a midnight UTC, which stays an edge however old the lines are.
	const zone = "Europe/Chisinau"
	day := func(n int) time.Time { return time.Date(2024, 10, 27+n, 0, 0, 0, 0, time.UTC) }
	var text []byte
	for at := day(-2).In(must(time.LoadLocation(zone))(t)); at.Before(day(2)); at = at.Add(time.Minute) {
		text = fmt.Appendf(text, "192.0.2.1 - - [%s] \"GET /a HTTP/1.1\" 200 1 \"-\" \"-\" cache=HIT\n", at.Format("02/Jan/2006:15:04:05"))
	}
	for _, command := range []string{"import a.log", "ship --once --data outbox a.log"} {
		t.Run(command, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setMinute(1)
			c, b := r.coordinator(0), r.branch("b1")
			c.await("b1", client.StateUp)
			r.check(os.WriteFile(r.path("a.log"), text, 0o600))
			cmd := exec.Command(launchtest.Binary(t), append(strings.Fields(command), "--server", b.url)...)
			cmd.Dir, cmd.Env = r.path(""), append(os.Environ(), "TZ="+zone)
			if out, err := cmd.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			c.want(between(day(-1), day(0)), "incomplete b1:behind")
			c.want(between(day(0), day(1)), "incomplete b1:behind")
			c.want(between(day(-2), day(-1)), "exact /a=1440")
			c.want(between(day(-1), day(1)), "exact /a=2880")
			c.want(between(day(1), day(2)), "exact /a=1440")
			c.want("", "exact /a=5760")
		})
	}
}

func TestARealShippersFirstRunOutageAndLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	// The shipper cuts its batches by the real clock, so the fleet's is within the last two hours.
	start := time.Now().UTC().Truncate(5 * time.Minute).Add(-30 * time.Minute)
	at := func(minutes time.Duration) time.Time { return start.Add(minutes * time.Minute) }
	r.clock.Store(at(1).Unix())
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	log := must(os.OpenFile(r.path("access.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))(t)
	defer log.Close()
	startShipper := func() node {
		config := ship.Config{Log: log.Name(), Dir: r.path("outbox"), Name: "nginx", Rules: accesslog.Rules{Counters: item.DefaultCounters()}, Client: b.api, Logger: r.logger("shipper")}
		return r.run(b.url, func(ctx context.Context) error { return ship.Run(ctx, config) })
	}

	r.check(os.WriteFile(r.path("access.log.2.gz"), gzipped(oldLog("/old", start.AddDate(0, 0, -31), start.AddDate(0, 0, -30))), 0o600))
	r.check(os.WriteFile(r.path("access.log.1"), oldLog("/old", start.AddDate(0, 0, -30), start.AddDate(0, 0, -29)), 0o600))
	must(log.Write(oldLog("/a", at(0), at(2))))(t)
	shipper := startShipper()
	c.awaitSummary("last=5m", "exact /a=2")
	c.want("", "exact /old=2880 /a=2")

	shipper.stop()
	must(log.Write(oldLog("/hot", at(2), at(12))))(t)
	r.clock.Store(at(12).Unix())
	c.wantGap(between(at(0), at(5)), "/a=2")
	shipper = startShipper()
	c.awaitSummary(between(at(5), at(10)), "exact /hot=5")
	c.want(between(at(0), at(5)), "exact /hot=3 /a=2")
	c.want(between(at(10), at(15)), "exact /hot=2")

	shipper.stop()
	must(log.Write(oldLog("/lost", at(12), at(20))))(t)
	r.check(log.Truncate(0))
	r.clock.Store(time.Now().Unix())
	startShipper()
	c.await("b1", client.StateBehind, "gap")
	c.wantGap("", "/old=2880", "/hot=10", "/a=2")
}

func TestAStoppedShipperHoldsUpNoOtherProducer(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.catchUp()
	r.setMinute(12)
	b.send("job", 1, "/job", 3)
	c.wantGap(inMinutes(10, 15), "/job=3")

	b.deliver(1, r.logBatch(4, "/hot", 500))
	r.setMinute(17)
	b.send("job", 2, "/job", 4)
	b.catchUp()
	c.wantGap(inMinutes(0, 5))
	for _, row := range c.want(inMinutes(10, 15), "incomplete b1:behind").Items {
		if row.Key != "/job" || row.Lower > 3 {
			t.Errorf("the window had only /job=3, and the answer has %+v", row)
		}
	}
	c.want(inMinutes(5, 10), "exact")
	c.want(inMinutes(15, 20), "exact /job=4")
	c.want(inMinutes(0, 15), "exact /hot=500 /job=3")
	c.want("", "exact /hot=500 /job=7")
	c.await("b1", client.StateUp)
}

func TestAGapShowsInEveryKindOfQuestionUntilItIsAccepted(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	r.setMinute(-30)
	r.check(os.WriteFile(r.path("standing"), []byte("all k=5\n"), 0o600))
	c := r.coordinator(0, func(c *coordinator.Config) { c.StandingFile, c.StandingEvery = r.path("standing"), time.Second })
	other, b := r.coordinator(1), r.branch("b1")
	r.branch("b2").send("job", 1, "/a", 1)
	for _, c := range []node{c, other} {
		c.await("b1", client.StateUp)
		c.await("b2", client.StateUp)
	}
	b.deliver(1, r.logBatch(-30, "/a", 20))
	c.want("", "exact /a=21")

	r.setMinute(12)
	gapped := r.logBatch(12, "/a", 5)
	gapped.AddGap(pastNoon(1), pastNoon(4), "the log was truncated")
	b.deliver(2, gapped)
	for _, query := range []string{"", "max_age=1h", "prefix=/a", "also=requests", "plan=tput"} {
		c.wantGap(query, "/a=26")
	}
	c.wantGap("prefix=/none")
	c.wantGap(inMinutes(0, 5))
	c.want(inMinutes(5, 15), "exact /a=5")
	c.want("where=name=b2", "exact /a=1")
	c.wantReply("GET", "/v1/item?wait=1m&key=/a", "", 200, `"gap":true`)
	var history client.History
	_, text := c.do("GET", "/v1/history?wait=1m&key=/a&points=2", "")
	r.check(json.Unmarshal([]byte(text), &history))
	if p := history.Points; p[0].Status != client.Exact || p[1].Status == client.Exact || p[1].Lower["bytes_saved"] != 5 || !p[1].Missing[0].Gap {
		t.Errorf("the history is %s", text)
	}
	r.eventually(func() error {
		if _, text := c.do("GET", "/v1/standing/all", ""); !strings.Contains(text, `"gap":true`) {
			return errors.New(text)
		}
		return nil
	})
	want := []client.Gap{{Since: pastNoon(1), Until: pastNoon(4), Reason: "the log was truncated"}}
	if got := other.await("b1", client.StateBehind, "gap"); got.Gaps != 1 || !slices.Equal(got.NewestGaps, want) {
		t.Errorf("the branch is described as %+v", got)
	}
	if _, err := b.api.Deliver(t.Context(), client.Delivery{Producer: "nginx.abcdefgh", Number: 2, Batch: r.logBatch(12, "/a", 5)}); !errors.As(err, new(*client.TakenError)) {
		t.Errorf("the same batch without its gap got %v", err)
	}

	if accepted := must(c.api.AcceptLoss(t.Context(), "b1", "the rotation is mended"))(t); accepted.State != client.StateUp {
		t.Errorf("after the acceptance the branch is %s", accepted.State)
	}
	b.deliver(2, gapped)
	for _, c := range []node{c, other} {
		c.await("b1", client.StateUp)
		c.want("", "exact /a=26")
		c.wantGap(inMinutes(0, 5))
	}
}

func TestAcceptingGapsWritesOffNoBatch(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("job", 1, "/a", 1)
	c.await("b1", client.StateUp)
	c.want("", "exact /a=1")
	b.stop()
	r.wipe("b1")
	b = r.branch("b1")
	gap := client.NewLogBatch(0, "requests")
	gap.AddGap(time.Time{}, time.Time{}, "the outbox is new")
	b.deliver(1, gap)
	c.await("b1", client.StateBehind, "behind", "gap")
	must(c.api.AcceptGaps(t.Context(), "b1", "expected"))(t)
	c.await("b1", client.StateBehind, "behind")
	if _, err := c.api.AcceptGaps(t.Context(), "b1", "again"); err == nil {
		t.Error("gaps that are not there were accepted")
	}
}

func TestAnswersSayWhoseBytesAreThoseServed(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	r.branch("b2").deliver(1, r.logBatch(1, "/a", 1))
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	served := r.logBatch(1, "/a", 1)
	served.MarkBytesServed()
	b.deliver(1, served)
	r.setMinute(6)
	b.deliver(2, r.logBatch(6, "/a", 1))
	for query, want := range map[string]bool{"": true, "by=requests": false, "by=requests&also=bytes_missed": true, inMinutes(0, 5): true, inMinutes(5, 10): false} {
		got := c.top(query)
		if said := got.BytesServed; got.Status != client.Exact || (said != nil) != want || want && (said.Branches != 1 || said.Examples[0] != "b1") {
			t.Errorf("%q is %s, with %+v", query, got.Status, said)
		}
	}
	c.wantReply("GET", "/v1/item?wait=1m&key=/a", "", 200, `"bytes_served":{"branches":1`)
}

func TestReportsThatWaitedOutAPausePassNoLaterTime(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.deliver(1, r.logBatch(1, "/a", 1))
	b.catchUp()
	r.setMinute(12)
	for _, caughtUp := range []time.Time{{}, pastNoon(2), {}} {
		must(b.api.ReportLogFeed(t.Context(), "nginx", "", caughtUp, ""))(t)
	}
	c.wantGap(inMinutes(5, 10))
	c.awaitNotFed("", "b1")
	b.deliver(2, r.logBatch(6, "/a", 264))
	b.catchUp()
	c.want(inMinutes(5, 10), "exact /a=264")
}

func TestLinesThatASecondWorkerFlushesAfterAnEdgeSpoilNoWindow(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	lineAt := func(key string, at time.Time) []byte { return oldLog(key, at, at.Add(time.Second)) }
	// They are more than the shipper reads at a time, so a batch has only those.
	flushed := bytes.Repeat(lineAt("/b", daysAgo(1).Add(-time.Second)), 20_000)
	r.check(b.shipOnce(append(lineAt("/a", daysAgo(1)), flushed...)))
	c.want(between(daysAgo(1), daysAgo(0)), "exact /b=20000 /a=1")
}

func TestLateLinesAreInNoBoundOfABranchThatIsAway(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setMinute(12)
	b := r.branch("b1")
	r.branch("b2").send("job", 1, "/job", 1)
	b.send("job", 1, "/job", 3)
	late := r.logBatch(4, "/job", 500)
	late.AddGap(pastNoon(11), pastNoon(11), "a gap must not hide them")
	b.deliver(1, late)
	// A coordinator that had met the branch between the two batches would name that snapshot, and bound it.
	c := r.coordinator(0)
	c.await("b1", client.StateBehind, "gap")
	c.await("b2", client.StateUp)
	for range 2 {
		if got := c.want(inMinutes(10, 15), "incomplete b1:behind"); got.Items[0].Lower > 4 || got.Items[0].Upper != nil || got.Items[0].Certain || got.UnlistedUpper != nil {
			t.Errorf("the window had 4, and the answer is %+v", got)
		}
	}
	b.stop()
	c.await("b1", client.StateDown, "gap")
	if got := c.want(inMinutes(10, 15), "incomplete b1:unreachable"); got.Items[0].Lower > 4 || got.UnlistedUpper != nil {
		t.Errorf("the window had 4, and the answer is %+v", got)
	}
}

func TestASnapshotFromBeforeLateLinesKeepsItsBounds(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.setMinute(12)
	c, b := r.coordinator(0), r.branch("b1")
	r.branch("b2").send("job", 1, "/job", 1)
	c.await("b1", client.StateUp)
	c.await("b2", client.StateUp)
	b.send("job", 1, "/job", 3)
	c.want(inMinutes(10, 15), "exact /job=4")
	b.deliver(1, r.logBatch(4, "/job", 500))
	got := c.want(inMinutes(10, 15), "incomplete b1:behind")
	if row := got.Items[0]; got.Snapshots["b1"].Seq != 1 || row.Lower != 4 || row.Upper == nil || *row.Upper != 4 {
		t.Errorf("the first batch makes it 4, and the answer is %+v", got)
	}
}

func TestABranchIsNotFedUntilItsShipperHasFirstCaughtUp(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	must(b.api.ReportLogFeed(t.Context(), "nginx", "", time.Time{}, ""))(t)
	c.awaitNotFed("", "b1")
	b.catchUp()
	c.awaitNotFed("")
}
