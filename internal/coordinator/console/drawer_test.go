package console

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestAPathOpensItsOwnTotalHistoryAndBranches(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Names: []string{"hull", "truro"}, Regions: []string{"north", "west"}, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\trequests\n/app.js\t900\n/app.js.map\t90000\n/stock\t24\n")
	post(t, fleet.Branches[1].URL, "key\trequests\n/app.js?v=1\t60\n/app.js?v=2\t40\n/app.json?v=1\t50000\n")
	b.open(fleet.CoordinatorURLs[0] + "?by=requests&group=path&wait=10s")
	b.click(`#ranking a[title="/stock"]`)
	b.see("#item-body", "Requests 24")
	b.see("#item-body .history", "24")
	b.click("#item-close")
	b.await(`location.search.includes("key=")`, "false")

	b.click(`#ranking a[title="/app.js"]`)
	b.see("#item-body", "Requests 1,000")
	b.see("#item-body", "hull north 900 90.00% truro west 100 10.00%")
	// The two batches may lie on either side of an hour.
	b.await(`[...document.querySelectorAll("#item-body .column")].reduce((sum, c) => sum + Number(/: ([\d,]+)/.exec(c.ariaLabel)?.[1].replace(",", "") ?? 0), 0) + "."`, "1000.")
	b.photograph("path")

	b.click("#item-body p a")
	b.see("#ranking", "v=2")
	b.await(`"[" + [...document.querySelectorAll("#ranking a.key")].map((a) => a.title) + "]"`, "[/app.js?v=1,/app.js?v=2]")
	b.see("#sources", "100")
	b.see("#bare-path", "/app.js without a query: 900")
	b.click("#bare-path a")
	b.see("#item-body", "Requests 900")
}

func TestADrawerSaysWhyItHasMoreThanItsRow(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	post(t, fleet.Branches[0].URL, "key\trequests\n/a\t38\n/b\t5\n")
	b.open(fleet.CoordinatorURLs[0] + "?by=requests&wait=10s")
	b.see("#ranking", "38")
	post(t, fleet.Branches[0].URL, "key\trequests\n/a\t3\n")
	b.click(`#ranking a[title="/a"]`)
	b.see("#item-body", "Requests 41")
	b.see("#item-body", "The list has 38, as of ")
	b.photograph("newer")
	b.click("#item-close")
	b.await(`location.search.includes("key=")`, "false")
	b.click(`#ranking a[title="/b"]`)
	b.see("#item-body", "Requests 5")
	b.await(`document.querySelector("#item-body").innerText.includes("The list has")`, "false")
}

const drawerAndView = `document.querySelector("#item").open + " " + document.querySelector("[aria-current]").innerText`

// The panels are answered in any order, and a row of directories opens no drawer.
const topObject = "#panels > :first-child .ranking a"

func TestBackDoesNotReopenAClosedDrawer(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	closeAndGoBack := func(to string) {
		t.Helper()
		b.see("#item-body", "by branch")
		b.press(kb.Escape)
		b.await(drawerAndView+`+ location.search.includes("key=")`, "false Top keysfalse")
		b.eval("history.back()")
		b.await(drawerAndView, "false "+to)
	}
	b.open(p.url + "?view=fleet")
	b.see("#list-title", "branches")
	b.click("#to-top")
	b.click("#ranking a")
	closeAndGoBack("Fleet")

	b.click("#to-overview")
	b.click(topObject)
	closeAndGoBack("Overview")

	// Nor does a drawer stay open over another view.
	b.click(topObject)
	b.see("#item-body", "by branch")
	b.eval("history.back()")
	b.await(drawerAndView, "false Overview")
}

func TestEnterOnADirectoryKeepsTheFocusInTheList(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?depth=1&k=3")
	b.do(chromedp.Focus(chromedp.CSS("#ranking a")))
	for _, want := range []string{"/d0/d0/", "/d0/d0/d0/"} {
		b.press(kb.Enter)
		b.await(`document.activeElement.title`, want)
	}
	// A question from the form leaves the focus there.
	b.ask("prefix", "/x/")
	b.see("#ranking", "/x/d0/")
	b.await(`document.activeElement.innerText`, "Ask")
}
