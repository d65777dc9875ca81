package console

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// The overview divides the totals of two answers. One batch can hold more traffic than all before it, as when
// a shipper catches up, so answers that are one batch apart can be far apart. Here every request is
// a miss, at every moment, so the page may show a hit ratio of 0 or none.
func TestTheOverviewShowsNoHitRatioThatWasNeverTrue(t *testing.T) {
	if knownbug.Open(t, 38) {
		return
	}
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks})
	miss := func(n string) {
		reply, err := http.Post(fleet.Branches[0].URL+"/v1/updates", "text/tab-separated-values",
			strings.NewReader("key\trequests\tbytes_saved\tmisses\tbytes_missed\n/a\t"+n+"\t0\t"+n+"\t"+n+"\n"))
		if err != nil || reply.StatusCode != http.StatusOK {
			t.Fatal(reply, err)
		}
		reply.Body.Close()
	}
	for range 200 {
		miss("1")
	}
	// Somebody looks at the top misses, and then the large batch arrives.
	api, err := fleet.Client()
	if err == nil {
		defer api.Close()
		_, err = api.Top(t.Context(), client.Question{By: "misses", Also: []string{"requests"}, K: 10, Wait: time.Minute})
	}
	if err != nil {
		t.Fatal(err)
	}
	miss("1000000")

	// The script notes all that the summary ever says. It also holds back the questions for fresh answers, as slow links do.
	const watch = `window.shown = new Set();
		new MutationObserver(() => shown.add(document.querySelector("#summary")?.textContent)).observe(document, {childList: true, subtree: true});
		const direct = window.fetch;
		window.fetch = async (url, options) => {
			if (String(url).includes("v1/top") && !String(url).includes("max_age")) await new Promise((wake) => setTimeout(wake, 3000));
			return direct(url, options);
		};`
	if _, err := chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, page.AddScriptToEvaluateOnNewDocumentParams{Source: watch}); err != nil {
		t.Fatal(err)
	}
	b.open(fleet.CoordinatorURLs[0] + "/?period=all")
	b.see("#summary", "Misses 1 million")
	for text := range strings.SplitSeq(b.eval(`[...shown].join("\n")`), "\n") {
		if found := regexp.MustCompile(`Hit ratio\W*([\d.]+)%`).FindStringSubmatch(text); found != nil {
			if ratio, _ := strconv.ParseFloat(found[1], 64); ratio > 5 {
				t.Errorf("no request was ever a hit, and the overview said: %s", text)
			}
		}
	}
}
