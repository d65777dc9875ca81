package console

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func TestTheOverviewShowsARecentAnswerUntilTheFreshOneArrives(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("slow")
	b.open(p.url + "?view=overview&contains=earlier")
	b.see("#panels", "Top objects 4 min old, updating… exact")
	b.see("#summary", "Requests 60 million Bytes saved 60.00 TB Misses 6 million Hit ratio 90.0% Branches up 2,337 of 2,400 3 have warnings")
	close(p.release)
	b.await(`document.querySelector("#panels").innerText.match(/as of/g)?.length`, "4")
	b.see("#panels", "Requests by region r00")
	b.see("#panels", "Standing questions hot 12 s old exact")
	b.photograph("overview")
	for _, r := range p.questions() {
		if r.FormValue("last") != "1h" {
			t.Errorf("asked %v", r.URL)
		}
	}

	// A row leads to its question, with the key open.
	b.click("#panels > :nth-child(2) tbody a")
	b.see("#item-key", "/video/training/module-0.mp4")
	b.see("#ranking-title", "Top 100 by misses")
	b.see("#ranking", "Requests Hit ratio")
	b.see("#ranking-scope", "All keys · all branches · from ")
}

func TestTheOverviewClaimsNoMoreThanIsKnown(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("uncounted")
	b.open(p.url + "?period=all")
	b.see("#summary", "Misses unknown Hit ratio unknown")
	b.see("#overview-notes", "A shipper has stopped or is far behind at 1 of 2,400 branches (b0009)")
	b.see("#overview-notes", "misses was not counted at 3 of 2,400 branches")
	b.see("#panels > :nth-child(2)", "No key has any misses, which some branches do not count. A log without a cache status")
	b.see("#panels tbody tr", "2.400 TB")
	b.await(`document.querySelector("#panels").innerText.match(/Hit ratio/)`, "null")
	b.photograph("overview-uncounted")

	p.mood.Store("bounded")
	b.prefer("dark")
	b.open(p.url)
	b.seeInDetails("#overview-notes", "62 of 2,400 branches are missing")
	b.see("#summary", "Requests ≥ 60 million")
	b.see("#summary", "Hit ratio ≈ 90.0%")
	b.await(`document.querySelector("#overview-notes").innerText.match(/proven|certain/)`, "null")
	b.see("#panels", "incomplete # Key At least At most")
	b.photograph("overview-incomplete-dark")
	b.do(chromedp.EmulateViewport(390, 1100))
	b.await("document.documentElement.scrollWidth <= innerWidth", "true")
	b.photograph("overview-phone")

	p.mood.Store("refused")
	b.open(p.url)
	b.see("#panels", "No answer no branch matches")
	b.see("#summary", "Requests unknown")
}

func TestAnotherSiteCannotOpenTheOverview(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.arriveFromElsewhere(p, "/", "#overview-notes")
	b.click("#overview-notes button")
	b.see("#summary", "Hit ratio 90.0%")
}

func TestASourceReplacesItsLabelInAnyCase(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?k=12&where=Name%3Db0000&where=Name%3Db0001")
	b.click("#sources button[value=name]")
	b.see("#sources tbody", "b0000")
	b.click("#sources tbody a")
	b.await(`JSON.stringify(new URLSearchParams(location.search).getAll("where"))`, `["name=b0000"]`)
}

func TestOtherCountersSourcesAndHistory(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?k=12&also=requests&also=misses&last=15m&prefix=uncounted")
	b.see("#verdict", "Not all counted misses was not counted at 3 of 2,400 branches")
	b.see("#ranking tbody tr", "2,400,000 unknown unknown")
	b.photograph("also")

	b.click("#sources button[value=name]")
	b.see("#sources tbody", "b0000")
	b.click("#sources tbody a")
	b.see("#ranking-scope", "name=b0000")
	if q := p.questions()[1].URL.Query(); q.Has("last") || !strings.HasSuffix(q.Get("since"), ":00:00Z") || !slices.Equal(q["also"], []string{"requests", "misses"}) {
		t.Errorf("asked %v", q)
	}

	b.click("#ranking tbody a")
	b.await(`document.querySelectorAll(".column").length + " with " + document.querySelectorAll(".column.unsure").length`, "24 with 2")
	b.await(`document.querySelector(".column.before").ariaLabel`, ": unknown")
	b.do(chromedp.Focus(chromedp.CSS(".column")))
	b.see(".reading", ": unknown")
	b.click("#item-body button[value=day]")
	b.see("#item-body .history", "Days start at midnight UTC")
	b.do(chromedp.EmulateViewport(390, 800))
	b.photograph("item-phone")
}

func TestAClickOnADirectoryGoesOneLevelDown(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?k=9&depth=2&contains=a+b")
	b.see("#ranking tbody tr", "/d0/")
	b.do(chromedp.Focus(chromedp.CSS("[name=suffix]")))
	b.press(".mp4 .ts" + kb.Enter)
	b.see("#ranking-scope", "All keys · containing a b · ending in .mp4 or .ts · grouped at depth 2")
	b.click("#ranking tbody a")
	b.see("#ranking-scope", "Keys under /d0/ · containing a b · ending in .mp4 or .ts · grouped at depth 1")
	b.see("#ranking tbody tr", "/d0/d0/")
	b.photograph("directories")

	// A key with fewer slashes is listed as itself, and opens as one.
	b.click("#ranking tbody tr:nth-child(2) a")
	b.see("#item-key", "/d0/index.html")
	b.press(kb.Escape)
	b.await(`location.search.includes("key=")`, "false")
	b.click("#up")
	b.see("#ranking-scope", "Keys under / ·")
}

func TestOverviewHitRatioClaimsNoMoreThanItsAnswerKnows(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	for mood, want := range map[string]string{
		"": "90.0% Branches", "scattered": "72.0% to 92.0%", "unverified": "≈ 90.0% Branches", "gap": "≈ 90.0% Branches", "bounded": "≈ 90.0% at 2,338 of 2,400 branches",
	} {
		p.mood.Store(mood)
		b.open(p.url)
		b.see("#summary", "Hit ratio "+want)
	}
	// The fleet keeps three days.
	b.await(`[...document.querySelectorAll("#period option:not([hidden])")].map((o) => o.value)`, "15m,1h,24h,all")
}

func TestTheOverviewOfALogWithoutACacheStatus(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("statusless")
	b.open(p.url)
	b.see("#panels > :nth-child(4)", "Directory or key Requests 1 /d0/")
	b.see("#overview-notes", "bytes_saved and misses were not counted at 2,400 of 2,400 branches")
	b.await(`[1, 3].map((n) => document.querySelector("#panels").children[n - 1].offsetTop).reduce((empty, full) => full < empty)`, "true")
}

func TestAnUnboundedAnswerIsStillOfUse(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("unbounded")
	b.open(p.url)
	b.see("#panels", "# Key Bytes saved Hit ratio 1")
	b.see("#panels tbody tr", "≥ 2.400 TB ≈ 80.00%")
	b.seeInDetails("#overview-notes", "A ratio with ≈ is over the branches that answered.")

	// However many figures there are, the start of a key can be seen.
	b.open(p.url + "?k=6&also=requests&also=misses&also=bytes_missed")
	b.see("#ranking tbody tr", "≈ 80.00%")
	for _, width := range []int64{1360, 1010, 700} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.await(`document.querySelector("#ranking tr:nth-child(6) a > span").clientWidth > 100 && document.documentElement.scrollWidth <= innerWidth`, "true")
	}
}

func TestOnAPhoneTheAnswerStartsOnTheFirstScreen(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.do(chromedp.EmulateViewport(390, 700))
	b.open(p.url + "?k=5&suffix=.mp4&last=1h")
	b.see("#ranking", "module")
	b.await(`document.querySelector("#ranking").getBoundingClientRect().top < innerHeight`, "true")
	const shown = `["suffix", "since"].map((name) => document.getElementsByName(name)[0].checkVisibility())`
	b.await(shown, "true,false")
	b.click("#more-fields")
	b.await(shown, "true,true")
	b.do(chromedp.Focus(chromedp.CSS("[name=since]")))
	b.press("3h" + kb.Enter)
	b.await("location.search", "suffix=.mp4&since=3h")
}

// answerWith has the page change each answer to a question for the top, by a function of the answer and the question's address.
func (b tab) answerWith(change string) {
	b.Helper()
	b.prepare(`window.fetch = ((real) => async (url, options) => {
		const reply = await real(url.replace("errors_5xx", "misses"), options);
		if (!/^v1.(top|fleet)/.test(url)) return reply;
		const answer = await reply.json();
		(` + change + `)(answer, url);
		return Response.json(answer);
	})(fetch)`)
}

func TestAFailingShopThatDropsOffDoesNotLookCured(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.hurry(30 * time.Second)
	b.answerWith(`(a, url) => {
		if (url.includes("fleet")) return Object.assign(a, {spaces: ["status"], counters: [...a.counters, "errors_5xx"]});
		const none = {lower: "0", upper: "0"};
		const row = {rank: 1, key: "502/api", lower: "2936", upper: null, certain: true, among_answered: none};
		if (url.includes("of=status")) Object.assign(a, {of: "status", by: "errors_5xx", status: "incomplete", items: window.forgotten ? [] : [row], missing: [{branch: "hull", reason: "late"}],
			answered: {branches: 2399, traffic: 0, unlisted_upper: "0"}});
	}`)
	b.open(p.url)
	b.see("#panels > :first-child", "502/api ≥ 2,936")
	b.eval("window.forgotten = true")
	b.see("#panels > :first-child .empty", "At the branches that answered")
	b.see("#panels > :first-child", "1 of 2,400 branches is missing: hull (late).")
}

func TestTheOverviewsSumsAreAllOfTheBranchesThatAnswered(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.answerWith(`(a) => a.items && Object.assign(a, {status: "incomplete", missing: [{branch: "hull", reason: "late"}], all_traffic: 40887,
		items: [], answered: {branches: 2399, traffic: 39000, unlisted_upper: "0"}})`)
	b.open(p.url)
	b.see("#summary", "Requests ≥ 39,000 Bytes saved ≥ 39.00 kB Misses ≥ 39,000")
}

func TestTheOverviewsWarningEndsSoonAfterItsCause(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	// No turn of half a minute ever comes.
	b.prepare(`window.setTimeout = ((real) => (f, ms) => ms < 30000 && real(f, ms))(setTimeout);
		window.fetch = ((real) => (url, options) => (url.includes("branches") && !window.isBack ? Promise.reject(new Error()) : real(url, options)))(fetch)`)
	b.open(p.url)
	b.see("#overview-notes", "Out of date")
	b.eval("window.isBack = true")
	b.await(`document.querySelector("#overview-notes").textContent.includes("Out of date")`, "false")
}
