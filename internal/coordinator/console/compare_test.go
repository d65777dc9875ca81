package console

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/cli/display"
)

// shortStep is the "five minutes" of a fleet whose hour is a minute.
const shortStep = 5 * time.Second

func nextStep() time.Time { return time.Now().Truncate(shortStep).Add(shortStep) }

func TestOnlyLikeWindowsGiveARiseOrAChange(t *testing.T) {
	t.Parallel()
	b, fleet := openTab(t), startQuickFleet(t)
	began := time.Now().Truncate(shortStep)
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a\t1\n")
	since := nextStep()
	time.Sleep(time.Until(since))
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a\t85\n")
	// Each window holds one batch. With no end, the earlier one would grow until it had both.
	length := max(since.Sub(began), nextStep().Sub(since))
	open := func(start time.Time, compare time.Duration) {
		b.open(fmt.Sprintf("%s?wait=10s&sort=rise&since=%s&until=%s&compare=%v",
			fleet.CoordinatorURLs[0], start.UTC().Format(time.RFC3339), since.Add(length).UTC().Format(time.RFC3339), compare))
	}

	b.open(fleet.CoordinatorURLs[0] + "?wait=10s&sort=rise&last=15s&compare=24m")
	b.see("#verdict", "No answer a rise needs windows of one length")
	for _, compare := range []time.Duration{2 * length, length} {
		open(since, compare)
		b.see("#verdict", "Incomplete")
		b.see("main", "its rises are unknown, since it began to count after the earlier window's start")
	}
}

func TestTheExportBoundsNoEarlierCountAfterALateStart(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	exactly := func(n client.Count) *client.Bounds { return &client.Bounds{Lower: n, Upper: &n} }
	a := client.Answer{Status: client.Exact, By: "requests", Missing: []client.Missing{}, Before: &client.Earlier{LateStart: &client.LateStart{Branches: 1}},
		Items: []client.Item{{Rank: 1, Key: "/a", Total: exactly(84).Upper, Lower: 84, Upper: exactly(84).Upper, Certain: true, Before: exactly(1)}}}
	if file := b.call("csv.js", "m.csv", time.Now(), a, []string{}); !strings.Contains(file, "1,/a,84,84,84,true,") || !strings.Contains(file, ",1,,") {
		t.Error(file)
	}
	a.Sort, a.Before.LateStart, a.Items[0].Now = client.ByRise, nil, exactly(85)
	if file := b.call("csv.js", "m.csv", time.Now(), a, []string{}); !strings.Contains(file, "1,/a,84,84,84,true,") || !strings.Contains(file, ",85,85,1,1,") {
		t.Error(file)
	}
}

func TestNoRowIsNewBesideAWindowThatIsNoLongerKept(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	for _, m := range []client.Missing{{Gap: true, NotCounted: true}, {Gap: true}} {
		a := &client.Answer{Status: client.Incomplete, By: "requests", K: 1, Branches: 1, Missing: []client.Missing{m}, Before: &client.Earlier{LengthRatio: 1}, Items: []client.Item{{
			Rank: 1, Key: "192.0.2.1/", Lower: 84, Before: &client.Bounds{}, Answered: &client.Answered{Values: map[string]client.Count{"requests": 84}, Before: new(client.Count(0))},
		}}}
		const show = `(a) => (m.showRanking({contains: [], exclude: [], suffix: [], where: [], also: []}, a), [...document.querySelectorAll("#ranking td")].map((td) => td.textContent).join(" "))`
		for _, table := range []string{b.call("ranking.js", show, time.Now(), a), display.Page{}.Top(client.Question{}, a, 1)} {
			if !strings.Contains(strings.Join(strings.Fields(table), " "), "unknown unknown") || strings.Contains(table, "new") {
				t.Errorf("with %+v: %s", m, table)
			}
		}
	}
}
