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
