//go:build e2e

package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/totals"
	"github.com/fernway/treetop/internal/core/item"
	corewindow "github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/transport/pki"
)

// in2027 returns a midnight UTC.
func in2027(month time.Month, day int) time.Time {
	return time.Date(2027, month, day, 0, 0, 0, 0, time.UTC)
}

func TestAReportListsAShopThatWasRemovedBeforeItsDayWasStored(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	month := time.Now().UTC().Format("2006-01") // marks go by the real clock
	c, b1 := r.coordinator(0), r.branch("b1")
	r.branch("a1").send("p", 1, "/a", 5)
	b1.send("p", 1, "/b", 7)
	c.awaitSummary("", "exact /b=7 /a=5")
	c.awaitSeq("b1", 1)
	b1.stop()
	c.wantReply("PUT", "/v1/roster?remove=true", string(rosterOf("a1")), 200, "", "Content-Type", "text/csv")
	for where, want := range map[string]string{"": `"branch":"b1"`, "&where=region=a": `"branch":"b1"`, "&where=name=a1": `"missing":[]`} {
		c.wantReply("GET", "/v1/report?wait=1m&month="+month+where, "", 200, want)
	}
}

func TestAShopThatWasRemovedBeforeItsDayWasStoredHasItsLabelsOfTheMonthBefore(t *testing.T) {
	r := newRig(t, 1, "a1", "b1")
	now := time.Now().UTC() // marks go by the real clock
	c, b1 := r.coordinator(0), r.branch("b1")
	r.branch("a1").send("p", 1, "/a", 5)
	b1.send("p", 1, "/b", 7)
	c.awaitSummary("", "exact /b=7 /a=5")
	c.awaitSeq("b1", 1)
	b1.stop()
	c.wantReply("PUT", "/v1/roster?remove=true", string(rosterOf("a1")), 200, "", "Content-Type", "text/csv")
	before := totals.PeriodOf(corewindow.Calendar{Hour: 3600}, totals.Month, now.AddDate(0, 0, -now.Day()).Unix())
	config := r.coordinatorConfig(0)
	store := totals.New(totals.Config{
		Dir: config.Dir, Fleet: pki.FleetDigest(config.Identity.Secret()), Counters: item.DefaultCounters(), Hour: 3600,
		Revisions: func(string) corewindow.Revisions { return nil }, Log: config.Logger,
	})
	r.check(store.Add(&totals.Record{Period: before, Entries: []totals.Entry{{Branch: "b1", Labels: `{"region":"b"}`}}}))
	for where, want := range map[string]string{"": `"labels":{"region":"b"}`, "&where=region=a": `"missing":[]`} {
		c.wantReply("GET", "/v1/report?wait=1m&month="+now.Format("2006-01")+where, "", 200, want)
	}
}

func TestAWindowThatOnlyANewShopKeepsIsRefused(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 1, "", "a1", "a2", "b1")
	y.stop("b1")
	for _, at := range []time.Time{in2027(2, 2), in2027(2, 10), in2027(2, 20), in2027(3, 2)} {
		y.trade(at.Add(time.Hour))
	}
	// Enough days follow to push out the midnights of February.
	for day := range 51 {
		y.trade(in2027(4, 1+day))
	}
	y.start("b1")
	y.hq.await("b1", client.StateUp)
	y.hq.awaitReady()
	for _, route := range []string{"top?", "item?key=/a&"} {
		y.hq.wantReply("GET", "/v1/"+route+"wait=1m&since=2027-02-10&until=2027-02-11", "", 400, "it keeps the window since 2027-02")
	}
}

func TestAMonthWithALostDiskIsNotTakenForAShopsFirst(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 1, "", "a1")
	y.trade(in2027(2, 26).Add(9 * time.Hour))
	y.hq.top("") // the coordinator learns of the batch, whose hour has not ended
	y.hq.awaitSeq("a1", 1)
	y.stop("a1")
	y.wipe("a1")
	y.wipe("a1.progress")
	y.start("a1")
	y.hq.await("a1", client.StateBehind, "behind")
	must(y.hq.api.AcceptLoss(t.Context(), "a1", "the disk died"))(t)
	for i, day := range []time.Time{in2027(2, 28), in2027(3, 1)} {
		y.clock.Store(day.Add(9 * time.Hour).Unix())
		y.branches["a1"].wantReply("POST", fmt.Sprint("/v1/updates?producer=q&batch=", i+1), allCounters+"/a\t1\t9\t0\t0\n", 200, "", client.NumberingHeader, client.NumberRemembered)
		y.sent = append(y.sent, sentUpdate{y.today(), "a1", "/a", 9})
	}
	y.awaitStored(y.hq, totals.Day, in2027(2, 28))
	y.awaitReport(in2027(2, 1), in2027(3, 1), "incomplete incomplete a1:incomplete")
}

func TestAStoredMonthHasNoFigureOfACounterThatWasAddedLater(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 1, "", "a1")
	y.trade(in2027(2, 2))
	y.trade(in2027(3, 2))
	y.awaitStored(y.hq, totals.Month, in2027(2, 1))
	y.stop("a1")
	y.hq.stop()
	y.hq = y.coordinator(0, func(c *coordinator.Config) { c.Uptime, c.Counters = y.uptime, append(item.DefaultCounters(), "slow") })
	y.hq.awaitReady()
	r := must(y.hq.api.Report(t.Context(), client.ReportQuestion{Month: "2027-02"}))(t)
	if r.Status != client.Stored || !slices.Contains(r.Total.PartlyCounted, "slow") {
		t.Errorf("the report is %s, with %+v", r.Status, r.Total)
	}
}

func TestNoRegionIsWholeWithoutARemovedShopWhoseRegionWasNotStored(t *testing.T) {
	y := newYearOfShops(t, time.Hour, 1, "", "a1", "a2")
	setRoster := func(csv string) {
		must(y.hq.api.SetRoster(t.Context(), []byte(csv), client.RosterEdit{Remove: true, Overwrite: true}))(t)
	}
	setRoster("name,kbps,area\na1,100000,a\na2,100000,a\n")
	february := time.Date(2027, 2, 1, 0, 0, 0, 0, time.UTC)
	y.trade(february.Add(time.Hour))
	y.trade(february.AddDate(0, 1, 1))
	y.awaitStored(y.hq, totals.Month, february)
	y.stop("a2")
	setRoster("name,kbps,region\na1,100000,a\n")
	report := must(y.hq.api.Report(t.Context(), client.ReportQuestion{Month: "2027-02", Wait: time.Minute}))(t)
	for _, row := range report.Groups {
		if (row.Missing > 0) != (row.Name == "a") || row.Counts["requests"] != 3 || len(report.Groups) != 2 {
			t.Errorf("the region %q has %+v", row.Name, row)
		}
	}
}
