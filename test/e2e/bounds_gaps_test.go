//go:build e2e

package e2e

import (
	"fmt"
	"testing"
)

func TestNoEarlierReportHidesAGap(t *testing.T) {
	for _, form := range []string{"read", "polled", "restarted", "cached"} {
		t.Run(form, func(t *testing.T) {
			r := newRig(t, 1, "a", "b")
			r.setHour(0)
			c, _, b := r.coordinator(0), r.branch("a"), r.branch("b")
			b.send("p", 1, "/b", 3)
			c.awaitTop(window(0, 100), "exact /b=3")
			gap := fmt.Sprintf(`{"gaps":[{"since":%d,"until":%d,"reason":"truncated"}]}`, noon.Unix()+60, noon.Unix()+120)
			b.wantReply("POST", "/v1/updates?producer=log&batch=1", "key\trequests\n", 200, "", "Treetop-Lines", gap)
			if form == "polled" {
				c.await("b", "behind", "gap")
			} else {
				c.awaitTop("by=requests", "incomplete b:behind")
			}
			if form == "cached" {
				c.want(window(0, 100)+"&max_age=10m", "incomplete b:behind")
				return
			}
			b.stop()
			if form == "restarted" {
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
