//go:build e2e

package e2e

import (
	"testing"

	"github.com/fernway/treetop/client"
)

// Bug 511. The lost roster was never edited, and the only branch that is heard before the edit has lost its disk too.
func TestAnEditOnAnEmptyDiskDoesNotBuryTheFleetsFirstRoster(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	c, b2 := r.coordinator(0), r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
	c.stop()
	r.wipe("coordinator0")
	r.writeRoster("b1")
	c = r.coordinator(0)
	r.branch("b1")
	c.awaitTop("", "exact")
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b3"), client.RosterEdit{}))(t)

	r.branch("b2")
	c.awaitReply("/readyz", "outdated")
	c.wantReply("GET", "/v1/top", "", 503, "out of date")
	// Storing the lost roster again ends that.
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{Remove: true}))(t)
	c.awaitTop("", "exact")
}
