package console

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/fernway/treetop/internal/core/item"
)

func TestHandlerServesOnlyItsFiles(t *testing.T) {
	t.Parallel()
	for path, want := range map[string]int{"/": 200, "/static/main.js": 200, "/static": 404, "/static/../console.go": 404, "/v1/top": 404} {
		reply := httptest.NewRecorder()
		Handler().ServeHTTP(reply, httptest.NewRequest("GET", path, nil))
		if reply.Code != want || want == 200 && reply.Header().Get("Content-Security-Policy") != policy {
			t.Errorf("%s: got %d %v, want %d", path, reply.Code, reply.Header(), want)
		}
	}
}

func TestAskingByKeyboard(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=top")
	b.see("#verdict", "Exact Proven over 2,400 branches in 2 rounds")
	b.see("#sources", "r00")
	b.photograph("exact")
	b.await(`document.querySelector("main").innerText.match(/τ|Candidates|plan/)`, "null")
	b.click("#rounds summary")
	b.see("#rounds", "2. Ceilings 0.83 s")

	b.press("/")
	b.press("/a b")
	b.do(chromedp.Focus(chromedp.CSS("[name=where]")))
	b.press("region=r00, region=r,1" + kb.Tab + "2020-01-04T09:17:00Z" + kb.Enter)
	b.see("#ranking-scope", "Keys under /a b · region=r00, region=r,1 · since ")
	q := p.questions()[1].URL.Query()
	if q.Get("prefix") != "/a b" || !slices.Equal(q["where"], []string{"region=r00", "region=r,1"}) || q.Get("since") != "2020-01-04T09:17:00Z" || q.Get("widen") != "true" {
		t.Errorf("asked %v", q)
	}

	// Past twelve fields and three buttons, the whole table is one stop.
	b.press(strings.Repeat(kb.Tab, 16) + strings.Repeat(kb.ArrowDown, 5) + kb.Enter)
	b.see("#item-key", hostileKeys[3])
	b.see("#item-body", "Bytes saved by region r00 50 branches")
	b.see("#item-body", "Bytes saved by branch b0000 r00 270.0 GB")
	b.see("#item-body .history", "The tallest is")
	b.photograph("item")
	shared := b.eval("location.href")
	b.press(kb.Escape)
	b.await(`document.activeElement.title + location.search.includes("key=")`, hostileKeys[3]+"false")
	if n := len(p.questions()); n != 2 {
		t.Errorf("opening a row asked the question again: %d questions", n)
	}

	b.open(shared)
	b.see("#item-key", hostileKeys[3])
	b.see("#ranking-scope", "Keys under /a b · region=r00, region=r,1 · since ")
}

func TestAnIncompleteAnswerCannotPassForExact(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.prefer("dark")
	b.open(p.url + "?k=14&prefix=bounded")
	b.see("#verdict", "Incomplete 62 of 2,400 branches are missing: b0007 (unreachable for 5 min)")
	b.see("#verdict", "the ranking could change, with 12 of 14 rows certain")
	b.see("#ranking", "At least At most")
	b.see("#ranking tbody tr:last-child", "unsure")
	// The first row has 2,400 GB for certain, and may have 50 GB more.
	b.await(`[".known", ".possible"].map((s) => document.querySelector(s).getBoundingClientRect().width).reduce((a, b) => Math.round(a / b))`, "48")
	b.photograph("incomplete-dark")

	folder := t.TempDir()
	if _, err := chromedp.CallBrowser(b.ctx, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: folder}); err != nil {
		t.Fatal(err)
	}
	b.click("#export")
	var file []byte
	for deadline := time.Now().Add(patience); len(file) == 0 && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		file, _ = os.ReadFile(filepath.Join(folder, "top-14-bytes_saved-prefix-bounded-incomplete.csv"))
	}
	if strings.Count(string(file), ",incomplete,") != 14 || !strings.Contains(string(file), `5,"'=HYPERLINK(`) {
		t.Errorf("exported %s", file)
	}

	b.await("getComputedStyle(document.body).backgroundColor", "rgb(16, 20, 19)")
	b.click("#theme")
	b.open(p.url + "?k=14&prefix=unbounded")
	b.see("#ranking tfoot", "Any other key unbounded")
	b.await("getComputedStyle(document.body).backgroundColor", "rgb(245, 246, 244)")
	b.photograph("unbounded")
	b.do(chromedp.EmulateViewport(390, 800))
	b.photograph("phone")
	b.await("document.documentElement.scrollWidth <= innerWidth", "true")
	b.await(`document.querySelector("#ranking td.name").clientWidth > 0.7 * innerWidth`, "true")
	b.await(`getComputedStyle(document.querySelector("#ranking .figure"), "::before").content`, "At least")
	b.eval(`document.querySelector("#ranking-title").scrollIntoView()`)
	b.photograph("phone-rows")
}

func TestHostileTextStaysText(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?k=10000")
	b.see("#ranking-more", "Show 200 more of 9,800")
	b.await(`document.querySelector("#ranking").textContent`, hostileKeys[0])
	b.await(`document.querySelector("#ranking").textContent`, `/invoices/\u202efdp.exe`)
	b.open(p.url + "?prefix=refused")
	b.see("#verdict", "No answer no branch matches <b>that</b>")
}

func TestProgressOfALongQuestion(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?prefix=slow")
	b.see("#verdict", "Round 2 1,800 of 2,400 branches have answered")
	b.photograph("progress")
	close(p.release)
	b.see("#verdict", "Exact")
}

func TestABusyCoordinatorIsAskedAgain(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?prefix=busy")
	b.see("#verdict", "Exact")
}

func TestFleetView(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?view=fleet")
	b.see("#tallies", "Branches 2,400 Up 2,337 Down 62 Behind 1 With warnings 3")
	b.await(`document.querySelectorAll("#map .cell").length + " in " + document.querySelectorAll("#map button").length`, "2400 in 48")
	b.see("#branches tbody tr", "b0007 down")
	b.photograph("fleet")

	b.do(chromedp.Focus(chromedp.CSS("#fleet-colour")))
	b.prefer("dark")
	b.press("L" + kb.Tab + strings.Repeat(kb.ArrowRight, 13))
	b.see("#legend", "128 Kb/s")
	b.photograph("fleet-rates-dark")
	b.press(kb.Enter)
	b.see("#list-title", "50 branches")
	b.see("#branches tbody tr", "b0013 down r13")
	b.press("/")
	b.press("clock")
	b.see("#branches tbody tr", "check its time service")
	b.photograph("fleet-list")
	if n := len(p.questions()); n != 0 {
		t.Errorf("the fleet view asked %d questions", n)
	}
}

// With an element for each branch, the map would fill five screens and take half a second to draw.
func TestTheLargestFleetWithThousandsMissing(t *testing.T) {
	t.Parallel()
	p, b := startPretendOf(t, "", item.MaxBranches, func(i int) bool { return i%48 < 12 || i%211 == 7 }), openTab(t)
	const painted = `await new Promise((done) => requestAnimationFrame(() => setTimeout(() => done(Math.round(performance.now() - began)))))`
	small := func(view string) {
		t.Helper()
		t.Logf("%s: shown after %s ms, with %s elements", view, b.eval(`await (async (began) => `+painted+`)(0)`), b.eval(`document.querySelectorAll("*").length`))
		b.photograph("largest-" + view)
		b.await(`document.querySelectorAll("*").length < 5000`, "true")
	}
	b.open(p.url + "?view=fleet")
	b.see("#tallies", "Branches 16,384 Up 12,220 Down 4,163")
	small("fleet")
	b.await(`document.querySelectorAll("#map button").length + " groups, with " + document.querySelectorAll("#map .cell.behind").length + " behind"`, "48 groups, with 1 behind")
	b.await(`[...document.querySelectorAll("#map .cell")].flatMap((cell) => cell.title.split("; ")).length`, "16384")
	t.Logf("a key in the filter takes %s ms", b.eval(`await (async (began) => (document.getElementById("fleet-filter").oninput(), `+painted+`))(performance.now())`))

	b.open(p.url + "?prefix=bounded")
	b.see("#verdict", "4,163 of 16,384 branches are missing")
	small("incomplete")
	b.click("#missing footer button")
	b.see("#missing footer", "Show 200 more of 3,763")
	b.photograph("largest-missing")
}

func TestToken(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, "sesame"), openTab(t)
	b.open(p.url + "?view=top")
	b.see("#token", "Access token")
	b.press("barley" + kb.Enter)
	b.see("#token", "refused that token")
	b.photograph("token")
	b.press("sesame" + kb.Enter)
	b.see("#verdict", "Exact")
	if kept := b.eval("location.href + JSON.stringify(localStorage) + document.cookie"); strings.Contains(kept, "sesame") {
		t.Errorf("the token outlives the tab: %s", kept)
	}
}

// arriveFromElsewhere follows a link from another site. An element must then say so, and nothing may have been asked.
func (b tab) arriveFromElsewhere(p *pretend, path, selector string) {
	b.Helper()
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, `<html><a rel="noreferrer" href="%s">Look</a>`, p.url+path)
	}))
	defer other.Close()
	b.open(other.URL)
	if _, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS("a"))); err != nil {
		b.Fatal(err)
	}
	b.see(selector, "This link came from another site")
	if n := len(p.questions()); n != 0 {
		b.Fatalf("%d questions were asked without a person", n)
	}
}

func TestAnotherSiteCannotMakeTheBrowserAsk(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.arriveFromElsewhere(p, "/?k=7&wait=1h", "#verdict")
	b.click("#question button.primary")
	b.see("#ranking-title", "Top 7")
}

func TestATokenThatIsSlowOrMistypedIsNotBlamedOnTheCoordinator(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, "sesame"), openTab(t)
	b.open(p.url + "?view=fleet")
	b.see("#token", "Access token")
	time.Sleep(6 * time.Second) // a coordinator is late after five
	if page := b.eval("document.body.innerText"); strings.Contains(page, "not answering") {
		t.Errorf("behind the dialog: %s", page)
	}
	for _, token := range []string{"“sesame”", " sesame "} {
		b.see("#token", "Access token")
		b.eval(fmt.Sprintf(`document.querySelector("#token input").value = %q`, token))
		b.press(kb.Enter)
	}
	b.see("#list-title", "branches")
}
