package console

import (
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// copyLink returns what the button puts on the clipboard.
func (b tab) copyLink() *url.URL {
	b.Helper()
	b.eval(`navigator.clipboard.writeText = async (text) => (window.copied = text)`)
	b.click("#copy-link")
	copied, err := url.Parse(b.eval("copied"))
	if err != nil {
		b.Fatal(err)
	}
	return copied
}

// startQuickFleet starts one branch whose hour is a minute, and whose step is shortStep.
func startQuickFleet(t *testing.T) *launch.Fleet {
	args := []string{"--hour=1m"}
	return launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks, BranchArgs: args, CoordinatorArgs: args})
}

// sendAt gives a branch one batch for each of some times, with so many requests for a key.
func sendAt(t *testing.T, branch, key string, times []time.Time, requests ...uint64) {
	c, err := client.New(client.Config{Servers: []string{branch}})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for i, at := range times {
		batch := client.NewLogBatch(time.Minute, "requests")
		err = batch.AddLine(at, key, requests[i])
		if err == nil {
			_, err = c.Deliver(t.Context(), client.Delivery{Producer: "past", Number: uint64(i + 1), Batch: batch})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestALinkADrawerAndADirectoryKeepBothEndsOfAWindow(t *testing.T) {
	t.Parallel()
	b, fleet := openTab(t), startQuickFleet(t)
	post(t, fleet.Branches[0].URL, "key\trequests\nkey\t38\ndir/key\t25\n")
	b.open(fleet.CoordinatorURLs[0] + "?by=requests&last=1m&depth=1&wait=10s")
	b.see("#ranking", "key 38")
	link := b.copyLink()
	time.Sleep(time.Until(nextStep()) + 100*time.Millisecond)
	post(t, fleet.Branches[0].URL, "key\trequests\nkey\t1000\ndir/key\t1000\n")

	b.click(`#ranking a[title="key"]`)
	b.see("#item-body", "Requests 38")
	b.click("#item-close")
	b.await(`location.search.includes("key=")`, "false")
	b.click(`#ranking a[title="dir/"]`)
	b.see("#ranking", "dir/key 25")
	b.open(link.String())
	b.see("#ranking", "key 38")

	// By this browser's clock the window has yet to end.
	b.prepare(`Date.now = () => 0`)
	b.open(link.String())
	b.see("#ranking", "key 38")
}

func TestAWindowThatHasNotEndedKeepsTheLastReportOfABranchThatIsAway(t *testing.T) {
	t.Parallel()
	b, fleet := openTab(t), launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks})
	hour := time.Now().UTC().Truncate(time.Hour)
	post(t, fleet.Branches[0].URL, "key\trequests\ndir/key\t300\n")
	post(t, fleet.Branches[1].URL, "key\trequests\ndir/key\t121\n")
	open := fleet.CoordinatorURLs[0] + "?by=requests&depth=1&since=" + hour.Format(time.RFC3339)
	b.open(open + "&wait=1m")
	b.see("#ranking", "dir/ 421")

	fleet.Branches[1].Kill()
	b.open(open + "&until=" + hour.Add(2*time.Hour).Format(time.RFC3339))
	b.seeInDetails("#verdict", "the ranking is proven")
	b.see("#ranking", "421 421 certain")
	b.see("#ranking-scope", " so far")
}

// Branches keep steps for two hours, so the earlier window of "the last hour, against the one before" loses its start at the next step.
func TestAListByRiseOutlivesTheTimesOfItsEarlierWindow(t *testing.T) {
	t.Parallel()
	b, fleet := openTab(t), startQuickFleet(t)
	now := time.Now()
	sendAt(t, fleet.Branches[0].URL, "dir/key", []time.Time{now.Add(-20 * time.Minute), now.Add(-5 * time.Second)}, 1, 70)
	// A start on a whole hour would be kept, and a question that reaches the branch after its step is to be asked again.
	var link *url.URL
	for tries := 0; link == nil; tries++ {
		if tries == 6 {
			t.Fatalf("there is no list by rise: %s", b.eval(`document.querySelector("#verdict").innerText`))
		}
		time.Sleep(time.Until(nextStep()))
		b.open(fleet.CoordinatorURLs[0] + "?by=requests&last=1m&compare=1m&sort=rise&depth=1&wait=10s")
		b.see("#ranking-title", "by rise")
		if copied := b.copyLink(); !strings.HasSuffix(copied.Query().Get("since"), ":00Z") && b.eval(`Boolean(document.querySelector("#verdict .exact"))`) == "true" {
			link = copied
		}
	}
	time.Sleep(time.Until(nextStep()) + 100*time.Millisecond)
	b.click(`#ranking a[title="dir/"]`)
	b.see("#ranking", "dir/key 70")
	b.see("#ranking-scope", "widened to times that branches still keep")
	b.photograph("widened")
	b.open(link.String())
	b.see("#ranking", "dir/ 70")

	// This link is over three hours old, and neither end is kept.
	old := func(compare string) {
		start := now.Truncate(time.Minute).Add(-4*time.Minute + shortStep).UTC()
		b.open(fmt.Sprintf("%s?by=requests&sort=rise&wait=10s&compare=%s&since=%s&until=%s",
			fleet.CoordinatorURLs[0], compare, start.Format(time.RFC3339), start.Add(3*shortStep).Format(time.RFC3339)))
	}
	old("1m")
	b.see("#ranking-scope", "widened")
	// No two windows that are kept lie a quarter of an hour apart, but their totals can still be compared.
	old("15s")
	b.see("#verdict", "a rise needs windows of one length")
	b.click("#verdict button")
	b.see("#ranking-title", "Top 100 by requests")
}

func TestTheFormFitsItsTimesInTwoRows(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	b.open(p.url + "?since=2020-08-28T00:00:00Z&until=2020-08-30T00:00:00Z")
	b.see("#verdict", "Exact")
	for _, width := range []int64{1280, 1360, 1920, 1024, 390} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.photograph(fmt.Sprint("form-", width))
		b.await(`[...document.querySelectorAll("[name=since], [name=until]")].every((field) => field.scrollWidth <= field.clientWidth)`, "true")
		if width >= 1280 {
			b.await(`new Set([...document.querySelectorAll("#question label")].map((label) => label.offsetTop)).size + " rows"`, "2 rows")
		}
	}
}

func TestTheFormTakesTimesAsPeopleTypeThem(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	b.open(fleet.CoordinatorURLs[0] + "?wait=10s&last=15m&until=3h")
	b.see("#verdict", "last counts back from now")
	// Last takes the place of both ends.
	b.do(chromedp.Focus(chromedp.CSS("[name=last]")))
	b.eval(`document.activeElement.select()`)
	b.press("1h\r")
	b.see("#verdict", "Exact")
	b.eval(`document.querySelector("[name=since]").oninput()`)
	b.ask("since", "Yesterday")
	b.await(`location.search`, "since=2")
	b.see("#verdict", "Exact")
}

// In Oslo, 02:30 comes twice on 25 October 2026, and that day has 25 hours.
func TestAWindowAcrossAChangeOfSummerTime(t *testing.T) {
	t.Parallel()
	p, b := startPretend(t, ""), openTab(t)
	asked := func(want string) {
		t.Helper()
		q := p.questions()[len(p.questions())-1].URL.Query()
		if got := q.Get("since") + " " + q.Get("until"); got != want {
			t.Errorf("asked about %s, want %s", got, want)
		}
	}
	b.moveTo("Europe/Oslo")
	p.zone.Store("Europe/Oslo")
	b.prepare(`window.Date = class extends Date { constructor(...given) { super(...(given.length ? given : ["2026-10-26T09:00:00Z"])) } }`)
	b.open(p.url + "?since=yesterday&until=today")
	b.see("#ranking-scope", "from Sun 25 Oct 00:00 CEST to Mon 26 Oct 00:00 CET")
	asked("2026-10-24T22:00:00Z 2026-10-25T23:00:00Z")

	// Both fields read 02:00, and keep their meaning when another field is changed.
	b.open(p.url + "?since=2026-10-25T00:00:00Z&until=2026-10-25T01:00:00Z")
	b.see("#ranking-scope", "from Sun 25 Oct 02:00 CEST to Sun 25 Oct 02:00 CET")
	b.ask("prefix", "/img/")
	b.see("#ranking-scope", "Keys under /img/")
	asked("2026-10-25T00:00:00Z 2026-10-25T01:00:00Z")
}
