package console

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/fernway/treetop/client"
)

// withOnePercentAway serves a pretend fleet of which 24 branches have been away since before the window.
// With bounded, its rows have upper bounds all the same.
func withOnePercentAway(t *testing.T, least client.MinCoverage, bounded bool) string {
	p := startPretendOf(t, "", 2400, func(i int) bool { return i%100 == 7 })
	p.mood.Store("unbounded")
	target, _ := url.Parse(p.url)
	mux := http.NewServeMux()
	mux.Handle("/", httputil.NewSingleHostReverseProxy(target))
	mux.HandleFunc("/v1/top", func(w http.ResponseWriter, r *http.Request) {
		a := p.top(r).(client.Answer)
		a.MinCoverage = least
		a.Answered = &client.Turnout{Branches: 2376, Traffic: a.AllTraffic, UnlistedUpper: a.Items[len(a.Items)-1].Lower, Proven: true, OthersShareEstimate: 0.0104}
		for i := range a.Items {
			it := &a.Items[i]
			if bounded {
				it.Lower, it.Upper = 42_559_000, new(client.Count(43_000_000))
			}
			it.AmongAnswered, it.CertainAmongAnswered = &client.Bounds{Lower: it.Lower, Upper: &it.Lower}, true
			it.NeededToDisplace = new(client.Count(0))
		}
		for i := range a.Missing {
			a.Missing[i].WindowShare = new(0.91)
		}
		json.NewEncoder(w).Encode(a)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server.URL
}

func TestAnIncompleteAnswerLeadsWithOneLine(t *testing.T) {
	t.Parallel()
	const who = "of the 2,376 branches that answered; 24 are away, about 1% of traffic. Details"
	b := openTab(t)
	for least, isEnough := range map[client.MinCoverage]string{"": "false", "99%": "true", "99.1%": "false"} {
		address := withOnePercentAway(t, least, false)
		b.open(address)
		b.see("#overview-notes", "Incomplete Sums "+who)
		b.await(`document.querySelectorAll(".panels .tag.enough").length === 4`, isEnough)
		b.photograph("away-overview-" + isEnough)

		b.open(address + "?view=top&k=10&last=1h")
		b.see("#verdict", "Incomplete Top 10 "+who)
		b.await(`document.querySelector("#verdict .banner").matches(".incomplete.enough")`, isEnough)
		b.see("#missing", "91% of the window")
		if text := b.eval(`document.querySelector("#verdict").innerText`); len(strings.Fields(text)) > 20 {
			t.Errorf("before a click the banner says %s", text)
		}
		b.photograph("away-top-" + isEnough)
		b.click("#verdict summary")
		b.see("#verdict", "24 of 2,400 branches are missing: b0007 (unreachable for 5 min)")
	}
}

func TestTheSumOfThoseThatAnsweredNeverLooksAboveTheLowerBound(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(withOnePercentAway(t, "", true) + "?view=top&k=10&last=1h")
	b.see(`#ranking td[data-title="Answered"]`, "42.55 MB")
	b.see(`#ranking td[data-title="At least"]`, "42.55 MB")
}
