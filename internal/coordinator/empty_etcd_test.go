package coordinator_test

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
)

// Bug 521. Neither the folder nor etcd has a roster, so the stale file is stored.
func TestACoordinatorThatBeginsAnEmptyEtcdWaitsForWitnesses(t *testing.T) {
	t.Parallel()
	another := func(r *rig) { r.coordinator(1).awaitLoaded() }
	for name, c := range map[string]struct {
		before func(r *rig)
		open   bool
	}{
		"alone":                          {before: func(*rig) {}},
		"restarted while it waits":       {before: (*rig).startAndStopCoordinator},
		"after another has begun it":     {before: func(r *rig) { r.ageCoordinatorsCertificate(2 * time.Hour); another(r) }},
		"the same, but the fleet is new": {before: another, open: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if c.open && knownbug.Open(t, 521) {
				return
			}
			wantASlowWitnessHeard(newSerialRig(t, 2, "b1", "b2"), func(r *rig) func() {
				return func() { r.wipe("coordinator0"); r.useEtcd(); c.before(r) }
			}, time.Second)
		})
	}
}
