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
	for _, compare := range []string{"30s", "5s"} {
		open(since, "&compare="+compare)
		b.see("#verdict", "Incomplete")
		b.see("main", "its rises are unknown, since it began to count after the earlier window's start")
	}
}

func TestTheExportBoundsNoEarlierCountAfterALateStart(t *testing.T) {
	t.Parallel()
	b := openTab(t)
	b.open(startPretend(t, "").url + "?view=top")
	exactly := func(n client.Count) *client.Bounds { return &client.Bounds{Lower: n, Upper: &n} }
	a := client.Answer{Status: client.Exact, By: "requests", Before: &client.Earlier{LateStart: &client.LateStart{Branches: 1}},
		Items: []client.Item{{Rank: 1, Key: "/a", Total: exactly(84).Upper, Lower: 84, Upper: exactly(84).Upper, Certain: true, Before: exactly(1)}}}
	if file := b.call("format.js", "m.csv", time.Now(), a, []string{}); !strings.Contains(file, "1,/a,84,84,84,true,") || !strings.Contains(file, ",1,,") {
		t.Error(file)
	}
}
