//go:build e2e

package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// Bug 576. The coordinator's disk is away for one start, and its file is stale. The new branch b2 dials first.
func TestAnEmptyDiskThatAwaitsWitnessesLeavesNoStampOfItsFile(t *testing.T) {
	if knownbug.Open(t, 576) {
		return
	}
	r := newRig(t, 1, "b1", "b2", "b3")
	r.writeRoster("b1", "b2")
	c, b1 := r.coordinator(0), r.branch("b1")
	r.awaitStamp("b1")
	c.awaitReady()
	b1.stop()
	c.stop()
	r.check(os.Rename(r.path("coordinator0"), r.path("kept")))
	r.ageCoordinatorsCertificate(2 * time.Hour)
	r.writeRoster("b1", "b2", "b3")
	c = r.coordinator(0)
	r.branch("b2")
	c.await("b2", client.StateUp)
	r.branch("b1")
	c.awaitReply("/readyz", "outdated")
	c.stop()

	r.wipe("coordinator0")
	r.check(os.Rename(r.path("kept"), r.path("coordinator0")))
	r.writeRoster("b1", "b2")
	r.coordinator(0).awaitTop("", "exact")
}
