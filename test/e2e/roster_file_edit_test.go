//go:build e2e

package e2e

import (
	"fmt"
	"testing"

	"github.com/fernway/treetop/client"
)

// The two coordinators share one file. Whichever restarts after an edit applies it, though the other applied the last.
func TestEitherCoordinatorAppliesAnEditOfTheirRosterFile(t *testing.T) {
	r := newRig(t, 2, "b0")
	r.useEtcd()
	all, names := []node{r.coordinator(0), r.coordinator(1)}, []string{"b0"}
	for i := range 3 {
		all[0].awaitRoster(names...)
		all[1].awaitRoster(names...)
		all[i%2].stop()
		names = append(names, fmt.Sprint("b", i+1))
		r.writeRoster(names...)
		all[i%2] = r.coordinator(i % 2)
	}
	all[0].awaitRoster(names...)
}

func TestARestartDoesNotApplyAnEditedFileOverAnotherChange(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	c.awaitRoster("a")
	r.writeRoster("a", "b")
	must(c.api.SetRoster(t.Context(), rosterOf("a", "b", "c"), client.RosterEdit{}))(t)
	c.stop()
	c = r.coordinator(0)
	c.awaitReady()
	c.wantReply("GET", "/v1/roster", "", 200, string(rosterOf("a", "b", "c")))
}
