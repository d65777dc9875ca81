package console

import (
	"testing"

	"github.com/chromedp/chromedp"
)

func (b tab) choose(selector, value string) {
	b.Helper()
	b.eval(`Object.assign(document.querySelector("` + selector + `"), {value: "` + value + `"}).onchange()`)
}

func (b tab) filterFleet(text string) {
	b.Helper()
	b.eval(`Object.assign(document.querySelector("#fleet-filter"), {value: "` + text + `"}).oninput()`)
}

func TestTheFleetLeadsToTheShopWhoseLinkIsFull(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("incident")
	b.open(p.url + "?view=fleet")
	b.see("#list-title", "2,400 branches")
	if len(p.questions()) > 0 {
		t.Error("the branches were asked for traffic that nobody wanted")
	}
	b.choose("#fleet-colour", "link_share")
	b.see("#branches tbody tr", "b0007 down r07 unknown")
	b.filterFleet("up")
	b.see("#branches tbody tr", "b0042 up r42 93.0% 90.0%")
	b.seeInDetails("#fleet-notes", "63 of 2,400 branches are missing")
	b.await(`document.querySelector('[title^="b0042"]').style.getPropertyValue("--shade")`, "0.93")
	b.photograph("fleet-traffic")
	b.click("#branches th:nth-child(5) button")
	b.see("#branches tbody tr", "b0043 up r43 6.0% 12.0%")
	b.await(`document.activeElement.innerText.toLowerCase() + location.search`, "hit ratio?view=fleet&period=10m&colour=hit_ratio")
	if n := len(p.questions()); n != 1 {
		t.Errorf("two figures of one window took %d questions", n)
	}
	b.filterFleet("b0007")
	b.see("#branches tbody tr", "b0007 down r07 unknown unknown unknown unknown")

	b.open(p.url + "?view=fleet&colour=link_share")
	b.seeInDetails("#fleet-notes", "missing")
	b.filterFleet("up")
	b.see("#branches tbody tr", "b0042 up r42 93.0%")
	b.await(`document.querySelector("#branches tbody a").search`, "by=bytes_missed&where=name%3Db0042&last=10m")
	b.click(`[title^="b0042"]`)
	b.see("#ranking-title", "by bytes missed")
	b.await("location.search", "where=name%3Db0042&last=10m")
	b.click("#over-time button")
	b.see("#over-time", "The tallest is")
	b.photograph("over-time")
}

func TestARefreshKeepsTheReadersPlace(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=fleet")
	b.see("#list-title", "2,400 branches")
	// The pauses between refreshes become a tenth of a second.
	b.eval(`(window.setTimeout = ((real) => (f, ms) => real(f, ms >= 10000 ? 100 : ms))(setTimeout))`)
	b.click("#to-overview")
	const sources, more = `#panels table.sources`, `#panels table.sources + footer button`
	b.see(more, "Show 40 more")
	b.eval(`document.querySelector("` + more + `").click()`)
	b.eval(`(window.old = document.querySelectorAll("` + sources + ` a")[20]).focus()`)
	b.await(`!old.isConnected && document.activeElement.innerText`, "r20")
	b.click("#panels .over-time button")
	b.see("#panels .over-time", "The tallest is")
	b.photograph("overview-over-time")

	b.click("#to-fleet")
	b.see("#branches-more", "Show 50 more")
	b.eval(`document.querySelector("#branches-more button").click()`)
	name := b.eval(`[(window.old = document.querySelectorAll("#branches a")[70]).focus(), old.innerText][1]`)
	b.await(`!old.isConnected && document.activeElement.innerText`, name)
}

func TestANewListStartsAtItsTop(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.do(chromedp.EmulateViewport(390, 800))
	b.open(p.url + "?view=top&depth=1")
	b.see("#ranking", "/d40/")
	b.eval(`[[...document.querySelectorAll("#ranking a")].find((a) => a.innerText.includes("/d40/"))].map((a) => (a.scrollIntoView(), a.click()))`)
	b.see("#ranking", "/d40/d0/")
	b.await(`Math.floor(document.querySelector("#ranking tbody tr").getBoundingClientRect().top / innerHeight) === 0`, "true")
}

func TestAHangingCoordinatorIsReportedOnEveryPage(t *testing.T) {
	t.Parallel()
	const silent = "The coordinator is not answering."
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=top")
	b.see("#verdict", "Exact")
	p.mood.Store("frozen")
	b.click("#ranking tbody a")
	b.see("#item-body", silent)
	b.open(p.url + "?view=top")
	b.see("#verdict", silent)
	p.mood.Store("frozen from the start")
	b.open(p.url)
	b.see("#problem", silent)
}
