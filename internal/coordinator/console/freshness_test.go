package console

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestAnIncompleteAnswerGivesOneShareForWhatIsMissing(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a\t200\n")
	post(t, fleet.Branches[1].URL, "key\tbytes_saved\n/a\t800\n")
	b.open(fleet.CoordinatorURLs[0] + "?last=1h&wait=10s")
	b.see("#verdict", "Exact")
	fleet.Branches[1].Kill()
	b.ask("wait", "")
	b.see("#verdict", "% of traffic.")
	if text := b.eval(`document.querySelector("#verdict").innerText`); strings.Count(text, "%") != 1 {
		t.Errorf("the banner has another share too: %s", text)
	}
	b.click("#verdict summary")
	b.see("#verdict", "They usually carry about ")
	if shares := b.eval(`new Set(document.querySelector("#verdict").innerText.match(/[0-9.]+%/g)).size`); shares != "1" {
		t.Errorf("the details give %s different shares", shares)
	}
}

// The panels keep their first answers here, as they may for half a minute, while the fleet's list is renewed.
func TestTheOverviewDoesNotCallABranchBothUpAndUnreachable(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\trequests\n/a\t10\n")
	if err := fleet.Branches[1].Terminate(t.Context()); err != nil {
		t.Fatal(err)
	}
	b.hurry(10 * time.Second)
	b.open(fleet.CoordinatorURLs[0] + "?view=fleet")
	b.see("#tallies", "Down 1")
	b.hurry(30 * time.Second)
	b.prepare(`window.fetch = ((real) => (url, options) => (url.includes("max_age=25s") ? new Promise(() => {}) : real(url, options)))(fetch)`)
	b.open(fleet.CoordinatorURLs[0])
	b.seeInDetails("#overview-notes", "b0001 (unreachable for ")
	b.see("#summary", "Branches up 1 of 2")
	b.await(`document.querySelector("#panels [aria-busy=true]")`, "null")
	if err := fleet.Branches[1].Start(); err != nil {
		t.Fatal(err)
	}
	b.see("#summary", "Branches up 2 of 2")
	b.seeInDetails("#overview-notes", "b0001 (unreachable when asked, but back now)")
	b.photograph("back")
}

func TestAReturnToTheFleetShowsNoOldState(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=fleet")
	b.see("#tallies", "Up 2,337")
	b.click("#to-top")
	b.see("#verdict", "Exact")
	p.mood.Store("frozen")
	b.click("#to-fleet")
	b.await(`document.querySelector("#fleet-view").hidden`, "false")
	if shown := b.eval(`document.querySelector("#fleet-view").innerText.match(/2,337|b0007/)`); shown != "null" {
		t.Errorf("while the coordinator hangs, the page shows %s", shown)
	}
	b.photograph("fleet-waiting")
}

func TestATabThatWasHiddenOwnsUpThatItIsOld(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.hurry(10 * time.Second)
	b.hurry(30 * time.Second)
	// A headless browser hides no tab, so this stands in for it. Each of the page's loops that goes to sleep is counted.
	b.prepare(`window.asleep = 0; Object.defineProperty(document, "hidden", {get: () => Boolean(window.away) && ++asleep > 0})`)
	hideAndShow := func(loops string) {
		t.Helper()
		b.eval("window.away = true")
		b.await("asleep", loops)
		p.mood.Store("frozen")
		b.eval(`(window.away = false, document.dispatchEvent(new Event("visibilitychange")))`)
	}
	b.open(p.url)
	b.see("#summary", "2,337 of 2,400")
	hideAndShow("2")
	b.see("#panels header", "old, updating…")
	b.see("#summary", "Branches up …")

	p = startPretend(t, "") // the first still holds all the connections that a browser gives one server
	b.open(p.url + "?view=fleet")
	b.see("#tallies", "Up 2,337")
	hideAndShow("1")
	b.see("#problem", "Asking the coordinator again. What is shown may be out of date.")
}

func TestEveryViewOutlivesARestartOfItsCoordinator(t *testing.T) {
	t.Parallel()
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	overview, top, list, starting := openTab(t), openTab(t), openTab(t), openTab(t)
	post(t, fleet.Branches[0].URL, "key\trequests\n/before\t10\n")
	overview.hurry(30 * time.Second)
	overview.prepare(`window.fetch = ((real) => (url, options) => real(url.replace(/max_age=\w+/, ""), options))(fetch)`)
	overview.open(fleet.CoordinatorURLs[0])
	overview.see("#panels", "/before")
	top.open(fleet.CoordinatorURLs[0] + "?by=requests&wait=20s")
	top.see("#ranking", "/before")
	list.hurry(10 * time.Second)
	list.open(fleet.CoordinatorURLs[0] + "?view=fleet")
	list.see("#tallies", "Up 2")
	// This page has its files, but the coordinator goes before its first call.
	starting.prepare(`window.fetch = ((real, gone) => async (url, options) => (await gone, real(url, options)))(fetch, new Promise((go) => (window.go = go)))`)
	starting.open(fleet.CoordinatorURLs[0] + "?view=fleet")

	fleet.Coordinators[0].Kill()
	starting.eval("go()")
	starting.see("#problem", "cannot be reached")
	overview.see("#overview-notes", "Out of date")
	overview.see("#summary", "Branches up unknown")
	list.see("#problem", "may be out of date")
	top.click("#question button.primary")
	top.see("#verdict", "No answer The coordinator cannot be reached")
	post(t, fleet.Branches[1].URL, "key\trequests\n/meanwhile\t20\n")

	if err := fleet.Coordinators[0].Start(); err != nil {
		t.Fatal(err)
	}
	overview.see("#panels", "/meanwhile")
	overview.see("#summary", "Branches up 2 of 2")
	for _, b := range []tab{list, starting} {
		b.see("#tallies", "Up 2")
		b.await(`document.querySelector("#problem").hidden`, "true")
	}
	top.click("#question button.primary")
	top.see("#ranking", "/meanwhile")
}

func TestEachViewKeepsItsOwnChoices(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	const choices = `["#period", "#fleet-period"].map((id) => document.querySelector(id).value)`
	b.open(p.url + "?period=15m")
	b.see("#summary", "2,337")
	b.click("#to-fleet")
	b.see("#list-title", "2,400 branches")
	b.choose("#fleet-colour", "hit_ratio")
	b.choose("#fleet-period", "24h")
	b.click("#to-overview")
	b.await(choices, "15m,24h")
	b.click("#to-fleet")
	b.see("#list-title", "2,400 branches")
	b.await(choices, "15m,24h")

	b.filterFleet("region=r00")
	b.choose("#fleet-group", "")
	b.open(b.eval("location.href"))
	b.see("#list-title", "50 branches")
	b.await(`document.querySelectorAll("#map button").length + " group"`, "1 group")
}
