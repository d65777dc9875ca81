//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/client"
)

func TestMaxAgeDoesNotBringBackAnAcceptedLoss(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	c := r.stopBranchWithWinner()
	must(c.api.Top(t.Context(), client.Question{K: 1, Prefix: "/v/"}))(t)

	r.wipe("b")
	r.branch("b")
	c.await("b", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b", "the disk died"))(t)
	c.awaitTop("k=1", "exact /v/kept=10")
	answer := must(c.api.Top(t.Context(), client.Question{K: 1, Prefix: "/v/", MaxAge: day}))(t)
	if top := answer.Items[0]; top.Key != "/v/kept" {
		t.Errorf("%s has at least %d and is certain=%v, although its loss has been accepted", top.Key, top.Lower, top.Certain)
	}
}

func TestAWindowFromBeforeTheFirstBatchSaysSo(t *testing.T) {
	r := newRig(t, 1, "a1", "b1", "idle")
	r.setHour(0)
	c, a, b := r.coordinator(0), r.branch("a1"), r.branch("b1")
	r.branch("idle")
	for _, name := range []string{"a1", "b1", "idle"} {
		c.await(name, client.StateUp)
	}
	a.send("p", 1, "/a", 1)
	r.setHour(1)
	b.send("p", 1, "/a", 2)
	r.setHour(2)
	want := func(coverage client.Coverage, want string) {
		t.Helper()
		if got := fmt.Sprintf("%+v", coverage.LateStart); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	want(c.want("", "exact /a=3").Coverage, "&{Branches:1 Never:1 WrittenOff:0 Examples:[idle] NothingCounted:false}")
	want(c.want("where=region=a&where=region=b", "exact /a=3").Coverage, "<nil>")
	want(c.want("where=region=a&last=7d", "exact /a=1").Coverage, "&{Branches:1 Never:0 WrittenOff:0 Examples:[a1] NothingCounted:false}")

	points := c.wantHistory(client.HistoryQuestion{Points: 4}, "exact 04T11=0 04T12=1 04T13=2 04T14=0").Points
	want(points[0].Coverage, "&{Branches:3 Never:3 WrittenOff:0 Examples:[a1 b1 idle] NothingCounted:true}")
	want(points[1].Coverage, "&{Branches:3 Never:2 WrittenOff:0 Examples:[a1 b1 idle] NothingCounted:false}")
	want(points[2].Coverage, "&{Branches:2 Never:1 WrittenOff:0 Examples:[b1 idle] NothingCounted:false}")
	want(points[3].Coverage, "&{Branches:1 Never:1 WrittenOff:0 Examples:[idle] NothingCounted:false}")
}

// In a large fleet some branch is always away, and nothing bounds it in a window that has moved since.
func TestTheBranchesThatAnswerStillHaveAHitRatio(t *testing.T) {
	r := newRig(t, 1, "a1", "a2", "b1")
	r.setHour(0)
	c, a1, a2, b := r.coordinator(0), r.branch("a1"), r.branch("a2"), r.branch("b1")
	a1.post(allCounters + "/v/a\t6\t300\t1\t100\n")
	a2.post(allCounters + "/v/a\t2\t0\t1\t0\n")
	b.post(allCounters + "/v/a\t92\t0\t92\t900\n")
	c.awaitTop("by=requests", "exact /v/a=100")
	c.wantAlso(alsoAll, "exact /v/a requests=100 misses=94 bytes_missed=1000 hit=0.06 bytes=0.23")
	b.stop()
	c.await("b1", client.StateDown)

	// The missing branch has a report with every counter, one with the ranked counter only, and none.
	for _, query := range []string{alsoAll, "by=requests&also=misses", alsoAll + "&last=1h", alsoAll + "&depth=2", alsoAll + "&suffix=a&last=2h"} {
		for range 2 {
			got := c.want(query, "incomplete b1:unreachable").Items[0].Answered
			if got == nil || got.Values["requests"] != 8 || got.HitRatio == nil || *got.HitRatio != 0.75 {
				t.Errorf("%s: got %+v", query, got)
			}
		}
	}
	if one := must(c.api.Item(t.Context(), "/v/a", client.Question{Wait: day / 24}))(t); *one.HitRatio != 0.75 || *one.ByteHitRatio != 0.75 {
		t.Errorf("got %+v", one)
	}
	a2.send("", 0, "/v/a", 1)
	if got := c.top(alsoAll).Items[0].Answered; got.HitRatio != nil || got.ByteHitRatio != nil {
		t.Errorf("misses were left out, yet there is %+v", got)
	}
}
