package console

import (
	"cmp"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/client"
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
	return report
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
