//go:build e2e

package e2e

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/lab/emulator"
	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A slower machine only fetches less often, so this is no test of speed.
func TestTotalsAndObjectsAreFetchedWithinAFiftiethOfTheSlowestLink(t *testing.T) {
	const kbps, objects = 256, 30
	r := newRig(t, 1, "a1", "b1")
	r.check(os.WriteFile(r.path("roster.csv"), fmt.Appendf(nil, "name,kbps\na1,%d\nb1,100000\n", kbps), 0o600))
	links := emulator.New(1)
	t.Cleanup(links.Close)
	link := must(links.Add(netmodel.Shape{}, r.addrs))(t)
	midnight := in2027(2, 1)
	r.clock.Store(midnight.Add(-90 * time.Minute).Unix())
	y := &yearOfShops{rig: r, speed: 1, branches: map[string]node{"b1": r.branch("b1")}}
	y.branches["a1"] = r.branch("a1", func(c *branch.Config) { c.Coordinators = link.Addrs() })
	body := allCounters
	for i := range objects {
		body += fmt.Sprintf("shop.example/img/%x.webp\t1\t%d\t0\t0\n", uint64(i)*0x9E3779B97F4A7C15, 1000+i)
	}
	for _, b := range y.branches {
		b.wantReply("POST", "/v1/updates", body, 200, "")
	}
	y.hq = r.coordinator(0, func(c *coordinator.Config) { c.TotalsEvery = 100 * time.Millisecond })
	// A new connection's test and surveys are no part of it.
	y.awaitStored(y.hq, totals.Hour, midnight.Add(-150*time.Minute))
	r.eventually(func() error {
		before := link.Counts()
		time.Sleep(time.Second)
		if link.Counts().Since(before).Up.Bytes > 500 {
			return errors.New("the link is still in use")
		}
		return nil
	})

	before, began := link.Counts(), time.Now()
	r.clock.Store(midnight.Add(30 * time.Minute).Unix())
	y.awaitStored(y.hq, totals.Month, midnight.Add(-time.Hour))
	y.awaitRecord(y.hq, totals.Day, midnight.Add(-time.Hour), func(r *totals.Record) bool { return r.Top != nil && len(r.Top.Objects) == objects })
	// A rest follows each question, so the last is a small one. Hours are fetched from the newest.
	r.clock.Store(midnight.Add(4*time.Hour + 30*time.Minute).Unix())
	y.awaitStored(y.hq, totals.Hour, midnight)
	used, seconds := link.Counts().Since(before), time.Since(began).Seconds()
	for way, flow := range map[string]netmodel.Flow{"up": used.Up, "down": used.Down} {
		share := 8 * float64(flow.Bytes) / seconds / (1000 * kbps)
		t.Logf("%s: %d bytes in %.1f s, which is %.2f%% of the link", way, flow.Bytes, seconds, 100*share)
		if share > 0.02 || share == 0 {
			t.Error("want at most 2%")
		}
	}
}

func TestAReportSaysOfAShopThatIsAwayThatItsBytesAreThoseServed(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 1, "", "a1", "b1")
	for i, at := range []time.Time{in2027(1, 31), in2027(2, 2), in2027(3, 1)} {
		y.clock.Store(at.Add(time.Hour).Unix())
		for name, b := range y.branches {
			batch := client.NewLogBatch(0, "requests", "bytes_saved")
			y.check(batch.AddLine(y.today(), "/a", 1, 9))
			if name == "a1" {
				batch.MarkBytesServed()
			}
			must(b.api.Deliver(t.Context(), client.Delivery{Producer: "log", Number: uint64(i + 1), Batch: batch, Asked: true}))(t)
		}
	}
	y.awaitStored(y.hq, totals.Month, in2027(2, 2))
	const route, note = "/v1/report?wait=1m&month=2027-02", `"bytes_served":{"branches":1,"examples":["a1"]}`
	y.hq.wantReply("GET", route, "", 200, note)
	y.stop("a1")
	y.hq.await("a1", client.StateDown)
	y.hq.wantReply("GET", route, "", 200, note)
}
