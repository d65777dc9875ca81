package console

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
)

// report has b0001 from the store and b0002 in part. The year before had half the traffic.
func (p *pretend) report(r *http.Request) any {
	month := func(name string, each client.Count) *client.Report {
		row := func(name string, branches int) client.ReportRow {
			n := each * client.Count(branches)
			return client.ReportRow{Name: name, Branches: branches, HitRatio: new(0.875), Counts: map[string]client.Count{"bytes_saved": n, "requests": n / 1e5}}
		}
		since, _ := time.Parse("2006-01", name)
		report := &client.Report{
			Month: name, Zone: "UTC", Since: since, Until: since.AddDate(0, 1, 0), Counters: []string{"requests", "bytes_saved"}, Group: "region", Missing: []client.Missing{},
			Total: row("", len(p.branches)), Groups: []client.ReportRow{row("r00", 50), row("r01", 20)},
			Top: client.ReportTop{Status: client.Stored, By: "bytes_saved", Objects: []client.ReportObject{{Key: "/<b>\u202e.mp4", Value: each, Stored: true}}},
		}
		for _, b := range p.branches {
			report.Branches = append(report.Branches, row(b.Name, 1))
		}
		for day := range 31 {
			report.Days = append(report.Days, row(fmt.Sprintf("%s-%02d", name, day+1), 60+day%7*5))
		}
		return report
	}
	report := month(cmp.Or(r.FormValue("month"), "2026-12"), 2e9)
	report.Total.Stored, report.Total.Missing, report.Branches[1].Stored, report.Branches[2].Missing, report.Days[30].Missing = 1, 1, 1, 1, 1
	report.Missing = []client.Missing{{Branch: "b0002", Reason: client.Unreachable}}
	if r.FormValue("compare") == "1y" {
		report.Before = month("2025-12", 1e9)
	}
	if change, set := p.reports.Load().(func(*client.Report)); set {
		change(report)
	}
	return report
}

// openReport shows a report of 30 branches that lacks nothing until it is changed.
func openReport(t *testing.T, query string, change func(*client.Report)) (*pretend, tab) {
	p, b := startPretendOf(t, "", 30, func(int) bool { return false }), openTab(t)
	p.reports.Store(func(r *client.Report) {
		r.Total.Stored, r.Total.Missing, r.Branches[1].Stored, r.Branches[2].Missing, r.Days[30].Missing = 0, 0, 0, 0, 0
		r.Missing, r.Top.Status = []client.Missing{}, client.Exact
		change(r)
	})
	b.open(p.url + "?view=report" + query)
	b.see("#report-title", "Report for")
	return p, b
}

func TestAReportNamesTheBranchesThatItLeavesOut(t *testing.T) {
	t.Parallel()
	_, b := openReport(t, "", func(r *client.Report) { r.Closed = []client.ClosedBranch{{Branch: "hull"}} })
	b.see("#report-notes", "Open branches Left out as closed: hull.")
}

func TestAReportsObjectsLackWhatItsTotalLacks(t *testing.T) {
	t.Parallel()
	_, b := openReport(t, "", func(r *client.Report) {
		r.Total.PartlyCounted, r.Branches[3].PartlyCounted, r.Branches[3].Counts["bytes_saved"] = []string{"bytes_saved"}, []string{"bytes_saved"}, 0
	})
	b.see("#report-notes", "Not all counted bytes_saved was not counted at 1 of 30 branches (b0003).")
	b.see("#report .card:has(td.key)", "lower bounds, and others may belong among them")
	b.see("#report tr:has(td.key)", "≥ 2.000 GB")
}

func TestAReportsExportHasTheFiguresOnThePage(t *testing.T) {
	t.Parallel()
	var shown atomic.Pointer[client.Report]
	p, b := openReport(t, "&against=1y", func(r *client.Report) {
		r.Closed, r.Removed = []client.ClosedBranch{{Branch: "hull"}}, pretendRemoved
		r.Total.PartlyCounted, r.Total.LateStart, r.Branches[4].Stored, r.Branches[4].Labels = []string{"bytes_saved"}, 1, 1, map[string]string{"region": "=a,b"}
		r.Branches[3].Missing, r.Branches[3].Counts["requests"], r.Branches[3].HitRatio = 1, 0, nil
		shown.Store(r)
	})
	b.see("#report-notes", "summed over 30 branches, as of ")
	p.mood.Store("frozen")
	b.eval(`(URL.createObjectURL = (blob) => (window.saved = blob, "#"), HTMLAnchorElement.prototype.click = () => {})`)
	b.click("#report-export")
	var want strings.Builder
	display.CSV(&want, shown.Load().Rows())
	if got := b.eval("await saved.text()"); got != want.String() {
		t.Errorf("the console exports\n%s\nand the command line\n%s", got, &want)
	}
}

func TestTheNoteOnDaysFitsAZoneThatWasChanged(t *testing.T) {
	t.Parallel()
	p, b := openReport(t, "", func(r *client.Report) { r.Until = r.Until.Add(-330 * time.Minute) })
	b.see("#report-scope", "since the fleet's zone was changed")
	for want, edges := range map[string][]string{
		"Days start at midnight Asia/Kolkata.":          {"2027-01-08T18:30:00Z", "2027-01-09T18:30:00Z"},
		"Days start at midnight Asia/Kolkata only from": {"2027-01-08T00:00:00Z", "2027-01-09T00:00:00Z", "2027-01-09T18:30:00Z"},
	} {
		if got := b.call("window.js", "m.zoneNote", time.Now(), "Asia/Kolkata", edges); !strings.HasPrefix(got, want) {
			t.Errorf("%s: %s", edges, got)
		}
	}
	p.zone.Store("Asia/Kolkata")
	b.click("#to-fleet")
	b.await(`(await import("./static/window.js")).fleetTimes.zone`, "Asia/Kolkata")
}

func TestAPrintedReportHasEveryRowAndItsOwnTitle(t *testing.T) {
	t.Parallel()
	_, b := openReport(t, "", func(*client.Report) {})
	b.await("document.title", "Report for 2026-12")
	b.eval(`dispatchEvent(new Event("beforeprint"))`)
	b.see("#report .card:last-child tbody", "b0029")
}

func TestAShopsFirstMonthIsALowerBoundInEveryRowThatHasIt(t *testing.T) {
	t.Parallel()
	_, b := openReport(t, "", func(r *client.Report) {
		r.Counters = append(r.Counters, "errors_5xx")
		r.Total.LateStart, r.Branches[0].LateStart, r.Total.Counts["errors_5xx"], r.Branches[0].Counts["errors_5xx"] = 1, 1, 0, 0
	})
	b.see("#report .tallies", "Bytes saved ≥ 60.00 GB")
	b.see("#report .card:last-child tbody", "b0000 began late ≥ 2.000 GB ≈ 87.5% ≥ 20,000 ≥ 0 b0001 2.000 GB")
}

func TestANewFleetsReportIsOfTheMonthThatItHasCounted(t *testing.T) {
	t.Parallel()
	p, b := openReport(t, "", func(r *client.Report) {
		if r.Month == "2026-12" {
			r.Total.LateStart, r.Total.Counts, r.Top.Objects = r.Total.Branches, map[string]client.Count{"requests": 0, "bytes_saved": 0}, []client.ReportObject{}
		}
	})
	b.see("#report-title", "Report for 2027-01")
	b.open(p.url + "?view=report&month=2026-12")
	b.see("#report", "Top objects No object is known to have any bytes saved")
}

func TestAReportHasWhatTheCommandGives(t *testing.T) {
	t.Parallel()
	_, b := openReport(t, "&against=1y", func(r *client.Report) {
		r.Counters, r.Total.Counts["misses"] = append(r.Counters, "misses"), 7
		r.MinCoverage, r.Total.Missing, r.Missing = "90%", 1, []client.Missing{{Branch: "b0002", Reason: client.Unreachable}}
	})
	b.see("#report .tallies", "In 2025-12 30.00 GB")
	b.see("#report .card:last-child thead", "In 2025-12 Change Hit ratio Requests Misses")
	b.see("#report-notes .enough", "Incomplete")
}

func TestAPhoneShowsAReportsNamesAndItsComparison(t *testing.T) {
	t.Parallel()
	_, b := openReport(t, "&against=1y", func(r *client.Report) { r.Top.Objects[0].Key = "shop.example/video/training/module-1.mp4" })
	b.do(chromedp.EmulateViewport(360, 740))
	b.await(`document.querySelector("#report td.key").offsetWidth > 180`, "true")
	b.await(`[...document.querySelectorAll("#report th")].filter((th) => th.textContent === "Change").every((th) => th.getBoundingClientRect().right <= innerWidth)`, "true")
	b.photograph("report-phone")
}

func TestAMonthsReportSaysWhatIsStoredAndWhoIsMissing(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=report")
	b.see("#report-title", "Report for 2026-12")
	b.see("#report-notes", "The figures of 1 are those that headquarters has stored. 1 of 2,400 branches is missing: b0002")
	b.see("#report .tallies", "≥ 4.800 TB")
	b.await(`document.querySelectorAll("#report .column").length + " " + document.querySelectorAll("#report .unsure").length`, "31 1")
	b.see("#report td.key", `/<b>\u202e.mp4`)

	b.choose("#report-against", "1y")
	b.see("#report .card:last-child tbody", "b0000 2.000 GB 1.000 GB +100% 87.5% 20,000 b0001 stored 2.000 GB 1.000 GB +100% 87.5% 20,000 b0002 incomplete ≥ 2.000 GB 1.000 GB ≈ +100% ≈ 87.5%")
	b.await("location.search", "view=report&month=2026-12&against=1y")
	b.photograph("report")

	b.eval(`(window.saved = [], HTMLAnchorElement.prototype.click = function () { saved.push(this.download) })`)
	b.click("#report-export")
	b.await("saved.join()", "treetop-report-2026-12.csv")

	if _, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Media: "print"}); err != nil {
		t.Fatal(err)
	}
	b.await(`String([...document.querySelectorAll("nav, button, select, input")].filter((e) => e.checkVisibility()).length)`, "0")
	b.photograph("report-printed")
}
