package console

import (
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

func TestOnlyLikeWindowsGiveARiseOrAChange(t *testing.T) {
	t.Parallel()
	b, args := openTab(t), []string{"--hour=1m"}
	fleet := launchtest.Start(t, launch.Spec{Branches: 1, Links: launch.NoLinks, BranchArgs: args, CoordinatorArgs: args})
	const step = 5 * time.Second
	time.Sleep(time.Until(time.Now().Truncate(step).Add(step))) // the first batch must not miss its step
	since := time.Now().Truncate(step).Add(step)
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a\t1\n")
	time.Sleep(step)
	post(t, fleet.Branches[0].URL, "key\tbytes_saved\n/a\t85\n")
	open := func(since time.Time, rest string) {
		b.open(fleet.CoordinatorURLs[0] + "?wait=10s&sort=rise&since=" + since.UTC().Format(time.RFC3339) + rest)
	}

	open(since.Truncate(time.Minute).Add(-3*step), "&compare=24m")
	b.see("#verdict", "No answer a rise needs windows of one length")
	open(since, "&compare=30s")
	b.see("#verdict", "No answer the rises are unknown")
	open(since, "&compare=5s")
	b.see("#ranking tbody", "/a unknown ")
	b.see("#ranking tbody", "≥ 1 B unknown")
	if verdict := b.eval(`document.querySelector("#verdict").innerText`); strings.Contains(verdict, "Exact") {
		t.Errorf("above unknown rises: %s", verdict)
	}
}

func TestTheExportBoundsNoRiseFromALateStart(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	exactly := func(n client.Count) *client.Bounds { return &client.Bounds{Lower: n, Upper: &n} }
	a := client.Answer{Status: client.Exact, By: "requests", Sort: client.ByRise, Before: &client.Earlier{LateStart: &client.LateStart{Branches: 1}},
		Items: []client.Item{{Rank: 1, Key: "/a", Total: exactly(84).Upper, Lower: 84, Upper: exactly(84).Upper, Certain: true, Now: exactly(85), Before: exactly(1)}}}
	if file := b.call("format.js", "m.csv", time.Now(), a, []string{}); !strings.Contains(file, "1,/a,,0,,false,") || !strings.Contains(file, ",85,85,1,,") {
		t.Error(file)
	}
}
