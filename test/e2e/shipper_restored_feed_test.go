//go:build e2e

package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// No backup has the file that says when each shipper last caught up.
func TestARestoredBranchAwaitsItsShipperOnlyFromItsLastLine(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.setMinute(1)
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	b.check(b.shipOnce(oldLog("/a", daysAgo(4), daysAgo(1))))
	must(b.api.ReportLogFeed(t.Context(), "nginx", "0123abcd", time.Time{}, ""))(t)
	b.stop()
	r.check(os.Remove(r.path("b1/feeds-heard")))
	r.branch("b1")
	c.awaitSummary(between(daysAgo(4), daysAgo(3)), "exact /a=1440")
	c.wantGap(between(daysAgo(2), daysAgo(0)), "/a=1440")
}
