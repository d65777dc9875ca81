//go:build e2e

package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/core/wire"
)

func TestNoEarlierReportHidesAGap(t *testing.T) {
	for _, form := range []string{"read", "polled", "restarted", "polled and restarted", "cached"} {
		t.Run(form, func(t *testing.T) {
			r := newRig(t, 1, "a", "b")
			r.setHour(0)
			c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
			b.send("p", 1, "/b", 3)
			c.awaitTop(window(0, 100), "exact /b=3")
			gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+60, noon.Unix()+120)
			b.wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap)
			if strings.HasPrefix(form, "polled") {
				c.await("b", "behind", "gap")
			} else {
				c.awaitTop("by=requests", "incomplete b:behind")
			}
			if form == "cached" {
				c.want(window(0, 100)+"&max_age=10m", "incomplete b:behind")
				return
			}
			b.stop()
			if strings.HasSuffix(form, "restarted") {
				c.stop()
				c = r.coordinator(0)
			}
			c.awaitTop(window(0, 100), "incomplete b:unreachable")
			if c.top(window(0, 100)).UnlistedUpper != nil {
				t.Error("the window with the gap has upper bounds")
			}
		})
	}
}

// After a gap, the record has no edges of the windows before it. Only a report can bound those.
func TestAReportServesUntilTheNextFlaw(t *testing.T) {
	gap := func(since int64) string {
		return fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+since, noon.Unix()+since+60)
	}
	for name, next := range map[string]struct{ rows, lines string }{
		"none":       {},
		"a gap":      {"", gap(60)},
		"late lines": {"/b\t500\n", fmt.Sprintf(`{"ended":[%d,%d]}`, noon.Unix()+60, noon.Unix()+120)},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "a", "b")
			r.setHour(0)
			c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
			b.send("p", 1, "/b", 3)
			c.awaitTop("by=requests", "exact /b=1")
			r.setHour(1)
			b.send("p", 2, "/x", 1)
			b.wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap(4500))
			c.awaitTop("by=requests", "incomplete b:behind")
			c.awaitTop(window(0, 1), "exact /b=3")
			if next.lines != "" {
				b.wantReply("POST", "/v1/updates?producer=log&batch=2", "key\trequests\n"+next.rows, 200, "", "Treetop-Lines", next.lines)
				c.want("by=requests", "incomplete b:behind")
			}
			b.stop()
			for range 2 {
				if bounded := c.top(window(0, 1)+"&max_age=10m").UnlistedUpper != nil; bounded != (next.lines == "") {
					t.Errorf("the window has upper bounds: %t", bounded)
				}
				c.stop()
				c = r.coordinator(0)
			}
		})
	}
}

func TestAnOldGapTakesNoBoundsAtARestart(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.setHour(0)
	c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
	c.awaitTop("by=requests", "exact")
	gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+60, noon.Unix()+120)
	b.wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap)
	r.setHour(1)
	b.send("p", 1, "/b", 3)
	c.awaitTop(window(1, 100), "exact /b=3")
	c.stop()
	c = r.coordinator(0)
	c.await("b", "behind", "gap")
	b.stop()
	if c.top(window(1, 100)).UnlistedUpper == nil {
		t.Error("the window after the gap has no upper bounds")
	}
}

// A branch of 4b159d91 counts its gaps, but does not say which batch told of the last.
func TestNoEarlierReportHidesAnUndatedGap(t *testing.T) {
	for _, form := range []string{"none", "second", "accepted"} {
		t.Run(form, func(t *testing.T) {
			r := newRig(t, 1, "a", "b")
			r.setHour(0)
			r.branch("a")
			b, relay := r.rogue("b", func(_ *wire.Request, reply *wire.Reply) {
				if told := reply.GetStanding().GetCoverage(); told != nil {
					told.LastGap, told.LastMisplaced = 0, 0
				}
			})
			tell := func(producer string, since int64) {
				gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+since, noon.Unix()+since+60)
				b.wantReply("POST", "/v1/updates?batch=1&producer="+producer, "key\trequests\n", 200, "", "Treetop-Lines", gap)
			}
			c, query := r.coordinator(0), window(0, 1)
			c.awaitTop("by=requests", "exact /rogue=1")
			c.stop()
			r.setHour(1)
			b.send("p", 2, "/x", 1)
			tell("first", 4500)
			// The coordinator has never had the edges that the first gap took, so the second withdraws none.
			r.check(os.RemoveAll(r.path("coordinator0/views")))
			c = r.coordinator(0)
			c.awaitTop(query, "exact /rogue=1000")
			if form != "none" {
				tell("second", 60)
			}
			c.want("by=requests", "incomplete b:behind")
			if form == "accepted" {
				must(c.api.AcceptLoss(t.Context(), "b", "the log was cut"))(t)
				c.stop()
				c = r.coordinator(0)
				c.awaitTop("by=requests", "exact /rogue=1 /x=1")
			}
			relay.Close()
			c.awaitTop(query, "incomplete b:unreachable")
			if bounded := c.top(query).UnlistedUpper != nil; bounded != (form == "none") {
				t.Errorf("the window has upper bounds: %t", bounded)
			}
		})
	}
}

func TestNoEarlierReportHidesAGapInTheWindowThatItComparesWith(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.setHour(0)
	c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
	b.send("p", 1, "/b", 3)
	c.awaitTop("by=requests", "exact /b=1")
	r.setHour(1)
	b.send("p", 2, "/b", 5)
	query := window(1, 2) + "&compare=1h"
	c.awaitTop(query, "exact /b=5")
	gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+60, noon.Unix()+120)
	b.wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap)
	c.awaitTop("by=requests", "incomplete b:behind")
	b.stop()
	c.awaitTop(query, "incomplete b:unreachable")
	if got := c.top(query); got.Snapshots["b"].Before != nil || got.UnlistedUpper == nil {
		t.Errorf("b is named at %+v, with the bound %v; want only its later window bounded", got.Snapshots["b"], got.UnlistedUpper)
	}
}

func TestAGapBetweenTwoComparedWindowsLeavesBothBounded(t *testing.T) {
	r := newRig(t, 1, "a", "b")
	r.setHour(0)
	c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
	b.send("p", 1, "/b", 3)
	c.awaitTop("by=requests", "exact /b=1")
	r.setHour(2)
	b.send("p", 2, "/b", 5)
	query := window(2, 3) + "&compare=2h"
	c.awaitTop(query, "exact /b=5")
	gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+5400, noon.Unix()+5460)
	b.wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap)
	c.awaitTop("by=requests", "incomplete b:behind")
	b.stop()
	c.awaitTop(query, "incomplete b:unreachable")
	if c.top(query).Snapshots["b"].Before == nil {
		t.Error("b has no bounds in the earlier window")
	}
}
