package console

import (
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestTheOverviewShowsARecentAnswerUntilTheFreshOneArrives(t *testing.T) {
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("slow")
	b.open(p.url)
	b.see("#panels", "Top objects 4 min old, updating… exact")
	b.see("#summary", "Requests 60 million Bytes saved 60.00 TB Misses 6 million Hit ratio ≈ 90% Branches up 2,337 of 2,400 3 have warnings")
	close(p.release)
	b.await(`document.querySelector("#panels").innerText.match(/as of/g)?.length`, "3")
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
}

func TestTheOverviewClaimsNoMoreThanIsKnown(t *testing.T) {
	p, b := startPretend(t, ""), openTab(t)
	p.mood.Store("uncounted")
	b.open(p.url + "?period=all")
	b.see("#summary", "Misses unknown Hit ratio unknown")
	b.see("#overview-notes", "misses was not counted at 3 of 2,400 branches")
	b.see("#panels > :nth-child(2)", "No key has any misses, which some branches do not count. A log without a cache status")
	b.see("#panels tbody tr", "2.400 TB unknown")
	b.photograph("overview-uncounted")

	p.mood.Store("bounded")
	b.prefer("dark")
	b.open(p.url)
	b.see("#overview-notes", "62 of 2,400 branches are missing")
	b.see("#summary", "Requests ≥ 60 million")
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
	p, b := startPretend(t, ""), openTab(t)
	b.arriveFromElsewhere(p, "/", "#overview-notes")
	b.click("#overview-notes button")
	b.see("#summary", "Hit ratio ≈ 90%")
}

func TestOtherCountersSourcesAndHistory(t *testing.T) {
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?k=12&also=requests&also=misses&last=15m&prefix=uncounted")
	b.see("#verdict", "Not all counted misses was not counted at 3 of 2,400 branches")
	b.see("#ranking tbody tr", "2,400,000 unknown unknown")
	b.photograph("also")

	b.click("#sources button[value=name]")
	b.see("#sources tbody", "b0000")
	b.click("#sources tbody a")
	b.see("#ranking-scope", "name=b0000")
	if q := p.questions()[1].URL.Query(); q.Get("last") != "15m" || !slices.Equal(q["also"], []string{"requests", "misses"}) {
		t.Errorf("asked %v", q)
	}

	b.click("#ranking tbody a")
	b.await(`document.querySelectorAll(".column").length + " with " + document.querySelectorAll(".column.unsure").length`, "24 with 2")
	b.do(chromedp.Focus(chromedp.CSS(".column")))
	b.see(".reading", ": unknown")
	b.click("#item-body button[value=day]")
	b.see("#item-body .history", "Days start at midnight UTC")
	b.do(chromedp.EmulateViewport(390, 800))
	b.photograph("item-phone")
}
