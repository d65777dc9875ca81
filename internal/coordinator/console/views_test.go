package console

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// prepare runs a script at the start of every page.
func (b tab) prepare(script string) {
	b.Helper()
	if _, err := chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: script}); err != nil {
		b.Fatal(err)
	}
}

// hurry cuts every pause of one length to a tenth of a second.
func (b tab) hurry(pause time.Duration) {
	b.Helper()
	b.prepare(fmt.Sprintf(`window.setTimeout = ((real) => (f, ms) => real(f, ms === %d ? 100 : ms))(setTimeout)`, pause.Milliseconds()))
}

func (b tab) moveTo(zone string) {
	b.Helper()
	if _, err := chromedp.Call(b.ctx, emulation.SetTimezoneOverride, emulation.SetTimezoneOverrideParams{TimezoneID: zone}); err != nil {
		b.Fatal(err)
	}
}

func TestARowOpensInTheWindowOfItsAnswer(t *testing.T) {
	t.Parallel()
	b, fleet := openTab(t), startQuickFleet(t)
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\nkey\t7\ndir/key\t5\n")
	b.open(fleet.CoordinatorURLs[0] + "?last=40s&depth=1&wait=10s")
	b.see("#ranking", "dir/")
	_, since, _ := strings.Cut(b.eval(`document.querySelector("#ranking-scope").innerText`), "since ")
	time.Sleep(5 * time.Second) // one of this fleet's steps
	b.click(`#ranking a[title="key"]`)
	b.see("#item-body", "from "+since+" to ")
	b.click("#item-close")
	b.await(`location.search.includes("key=")`, "false")
	b.click(`#ranking a[title="dir/"]`)
	b.see("#ranking", "dir/key")
	b.see("#ranking-scope", "from "+since+" to ")
}

func TestALinkKeepsItsWindowInAnyZone(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	window := func() string {
		b.see("#ranking-scope", "from ")
		q := p.questions()[len(p.questions())-1].URL.Query()
		return q.Get("since") + " to " + q.Get("until")
	}
	b.moveTo("Asia/Kolkata")
	b.open(p.url + "?view=top")
	b.see("#verdict", "Exact")
	b.eval(`document.querySelector("[name=since]").value = "yesterday"`)
	b.ask("until", "today")
	want, link := window(), b.eval("location.href")
	for _, zone := range []string{"America/Los_Angeles", "Asia/Kolkata"} {
		b.moveTo(zone)
		b.open(link)
		if got := window(); got != want || strings.Contains(link, "day") {
			t.Errorf("in %s, %s asks about %s, want %s", zone, link, got, want)
		}
	}

	b.open(p.url + "?last=15m")
	b.see("#verdict", "Exact")
	if copied := b.copyLink(); copied.Query().Has("last") || !strings.HasSuffix(copied.Query().Get("since"), ":00:00Z") {
		t.Errorf("copied %v", copied)
	}
}

func TestAnEndBeforeTheStartIsRefusedWithinOneHour(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?since=2020-01-04T09:40:00Z&until=2020-01-04T09:20:00Z")
	b.see("#verdict", "the window must end after it starts")
}

func TestTheOverviewsChartRenewsAndGivesItsTime(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\tbytes_missed\n/a\t7\n")
	b.hurry(time.Minute)
	b.open(fleet.CoordinatorURLs[0])
	b.see("#summary", "2 of 2")
	b.eval(`document.querySelector("#panels .over-time button").click()`)
	b.see("#panels .over-time", "7 B")
	b.see("#panels .axis", "as of ")
	post(t, fleet.Branches[0].URL, "key\tbytes_missed\n/a\t52000000\n")
	b.see("#panels .over-time", "52.00 MB")
	fleet.Branches[1].Kill()
	b.see("#panels .over-time", "1 branch missing")
}

func TestTheOverviewsRowsAreLowerBoundsWithRatiosOfTheBranchesThatAnswered(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\trequests\tmisses\tbytes_saved\n/a\t10\t1\t9\n")
	post(t, fleet.Branches[1].URL, "key\trequests\tmisses\tbytes_saved\n/a\t10\t9\t1\n")
	b.hurry(30 * time.Second)
	b.prepare(`window.fetch = ((real) => (url, options) => real(url.replace(/max_age=\w+/, ""), options))(fetch)`)
	b.open(fleet.CoordinatorURLs[0] + "?period=all")
	b.see("#panels table", "10 B 50.00%")
	fleet.Branches[1].Kill()
	b.see("#panels table", "≥ 10 B ≈ 90.00%")
	b.await(`document.querySelector("#panels thead").textContent`, "Bytes saved")
}

func TestTheFleetsTrafficPutsABranchThatGoesAwayFirst(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\trequests\n/a\t10\n")
	b.hurry(10 * time.Second)
	b.open(fleet.CoordinatorURLs[0] + "?view=fleet&colour=counter:requests")
	b.see("#fleet-notes", "Exact")
	// The second branch has never counted, so it has no figure, not even 0.
	b.await(`[...document.querySelectorAll("#branches tbody tr:last-child .number")].every((cell) => cell.innerText === "unknown")`, "true")
	fleet.Branches[1].Kill()
	b.see("#branches tbody tr", "b0001 down")
	if notes := b.eval(`document.querySelector("#fleet-notes").innerText`); strings.Contains(notes, "Exact") {
		t.Errorf("above a branch that is down: %s", notes)
	}
	b.seeInDetails("#fleet-notes", "1 of 2 branches is missing")
}

func TestAPhoneShowsTheFigureThatTheFleetIsSortedBy(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("incident")
	b.do(chromedp.EmulateViewport(390, 800))
	b.open(p.url + "?view=fleet&colour=hit_ratio")
	b.seeInDetails("#fleet-notes", "missing")
	b.filterFleet("b0043")
	b.see("#branches tbody tr", "b0043 up 12.0%")
}

func TestAnAnswerIsDatedByItsSnapshots(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("dated")
	b.moveTo("UTC")
	for path, selector := range map[string]string{"": "#panels header", "?view=top": "#verdict"} {
		b.open(p.url + path)
		b.see(selector, "as of 09:17:05")
	}
	a := client.Answer{Since: new(time.Now().Add(-time.Hour)), Until: new(time.Now().Add(time.Hour))}
	if got := b.call("format.js", "m.windowUsed", time.Now(), a, map[string]string{"since": "1h"}); !strings.HasSuffix(got, " so far") {
		t.Errorf("a window that has not ended is %q", got)
	}
}

func TestTheConsoleLoadsWithoutARefusal(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks}).CoordinatorURLs[0])
	b.see("#summary", "1 of 1")
	b.await(`(await fetch("auth/session")).ok && document.querySelector("#sign-in").hidden`, "true")
}

func TestTheFleetSaysThatItsRosterIsUnverified(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("unverified")
	b.open(p.url + "?view=fleet")
	b.see("#problem", "this coordinator cannot reach etcd")
}
