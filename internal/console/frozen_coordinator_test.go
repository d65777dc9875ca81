package console

import (
	"regexp"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// A coordinator that hangs keeps its connections open, so no request fails. The page on the wall must still own up that it is old.
func TestTheFleetPageDoesNotPassForFreshWhileItsCoordinatorHangs(t *testing.T) {
	if knownbug.Open(t, 41) {
		return
	}
	b := openTab(t)
	fleet := launchtest.Start(t, launch.Spec{Branches: 2, Links: launch.NoLinks, DirectDisks: true})
	b.open(fleet.Coordinators[0].URL + "?view=fleet")
	b.see("#tallies", "Up 2")

	fleet.Coordinators[0].Pause()
	fleet.Branches[0].Kill()
	fleet.Branches[1].Kill()
	const page = `document.querySelector("main").innerText.replace(/\s+/g, " ")`
	fresh := regexp.MustCompile(` up \S+ 1?\d s ago`)
	for deadline := time.Now().Add(50 * time.Second); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if b.eval(`[...document.querySelectorAll(".problem")].some((e) => e.checkVisibility())`) == "true" || !fresh.MatchString(b.eval(page)) {
			return
		}
	}
	b.photograph("frozen-fleet")
	t.Errorf("50 s after the coordinator froze and every branch died, the page says: %s", b.eval(page))
}
