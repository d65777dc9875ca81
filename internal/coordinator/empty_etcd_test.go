package coordinator_test

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// Bug 521. Neither the folder nor etcd has a roster, so the stale file is stored.
func TestACoordinatorThatBeginsAnEmptyEtcdWaitsForWitnesses(t *testing.T) {
	t.Parallel()
	another := func(r *rig) { r.coordinator(1).awaitLoaded() }
	for name, before := range map[string]func(r *rig){
		"alone":                          func(*rig) {},
		"restarted while it waits":       (*rig).startAndStopCoordinator,
		"after another has begun it":     func(r *rig) { r.ageCoordinatorsCertificate(2 * time.Hour); another(r) },
		"the same, but the fleet is new": another,
	} {
		t.Run(name, func(t *testing.T) {
			wantASlowWitnessHeard(newRig(t, 2, "b1", "b2"), func(r *rig) func() {
				return func() { r.wipe("coordinator0"); r.useEtcd(); before(r) }
			}, time.Second)
		})
	}
}

// Bug 521. The backup's roster has been edited, so it does not look like a file.
func TestACoordinatorWaitsForWitnessesAfterAnotherHasBegunEtcdFromABackup(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"a young certificate": 0, "an old one": 2 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			wantASlowWitnessHeard(newRig(t, 2, "b1", "b2"), func(r *rig) func() {
				c := r.coordinator(0)
				c.awaitReady()
				must(c.api.SetRoster(r.Context(), []byte("name,kbps,region\nb1,90000,b\n"), client.RosterEdit{Overwrite: true}))(r)
				must(c.api.SetRoster(r.Context(), rosterOf("b1"), client.RosterEdit{Overwrite: true}))(r)
				c.stop()
				r.copyDir("coordinator1", "coordinator0")
				return func() {
					r.wipe("coordinator0")
					r.useEtcd()
					r.ageCoordinatorsCertificate(age)
					r.coordinator(1).awaitLoaded()
				}
			}, time.Second)
		})
	}
}
