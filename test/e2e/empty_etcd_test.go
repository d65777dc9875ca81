//go:build e2e

package e2e

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/roster"
	"github.com/fernway/treetop/internal/testkit/knownbug"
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

// Bug 545. The folder is whole and recent, but its coordinator was down while another confirmed a change.
func TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnEmptyEtcd(t *testing.T) {
	wantAMissedChangeHeard(newRig(t, 2, "b1", "b2"), func(r *rig, _ []string) { r.useEtcd() })
}

// Bug 546.
func TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnOldEtcd(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ newFolder, oldCertificate bool }{
		"a new folder": {true, true}, "a recent folder": {false, true}, "a young certificate": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !c.newFolder && knownbug.Open(t, 546) {
				return
			}
			wantAMissedChangeHeard(newSerialRig(t, 2, "b1", "b2"), func(r *rig, old []string) {
				r.etcd = old
				if c.newFolder {
					r.wipe("coordinator0")
				}
				if c.oldCertificate {
					r.ageCoordinatorsCertificate(2 * time.Hour)
				}
			})
		})
	}
}

// wantAMissedChangeHeard adds b2 while coordinator 0 and b1 are down. lose is given an etcd that is as it was before that.
func wantAMissedChangeHeard(r *rig, lose func(r *rig, old []string)) {
	wantAChangeHeardThatWasMissedAfter(r, r.awaitWitnessed, lose)
}

// Bug 567. The snapshot still says that etcd has just been begun, and that b1 came without a stamp.
func TestACoordinatorWaitsForWitnessesOnASnapshotOfANewFleetsEtcd(t *testing.T) {
	wantAChangeHeardThatWasMissedAfter(newRig(t, 2, "b1", "b2"), func() {}, func(r *rig, old []string) {
		r.etcd = old
		r.wipe("coordinator0")
	})
}

func wantAChangeHeardThatWasMissedAfter(r *rig, age func(), lose func(r *rig, old []string)) {
	r.writeRoster("b1", "b3")
	r.useEtcd()
	c, b1 := r.coordinator(0), r.branch("b1")
	c.awaitReady()
	must(c.api.SetRoster(r.Context(), rosterOf("b1"), client.RosterEdit{Remove: true}))(r)
	c.awaitTop("", "exact")
	age()
	r.awaitStamp("b1")
	b1.stop()
	c.stop()
	old := r.etcd
	r.useEtcd()
	other := r.coordinator(1)
	other.awaitReady()
	must(other.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{Remove: true}))(r)
	b2 := r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
	other.stop()
	lose(r, old)

	r.branch("b1")
	c = r.coordinator(0)
	c.awaitLoaded()
	c.awaitConnected("b1")
	answer := make(chan string, 1)
	go func() { answer <- c.exactWhileCutOff() }()
	time.Sleep(time.Second)
	r.branch("b2")
	if got := <-answer; got != "" {
		r.Errorf("b2 was confirmed, and has had no time to dial, but the answer is %q", got)
	}
}

// Each coordinator finds marks and stamps of the other, and neither is of an earlier fleet.
func TestANewFleetOfTwoCoordinatorsAwaitsNoWitness(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	first := r.coordinator(0)
	r.branch("b1")
	r.awaitStamp("b1")
	first.awaitTop("where=name=b1", "exact")
	began := time.Now()
	second := r.coordinator(1)
	r.branch("b2")
	second.awaitReady()
	if took := time.Since(began); took >= 25*time.Second {
		t.Errorf("the second coordinator was ready after %v", took)
	}
}

// awaitWitnessed returns once etcd no longer says that it has just been begun.
func (r *rig) awaitWitnessed() {
	store := must(roster.OpenEtcd(r.etcd, "treetop/", nil, r.logger("test")))(r)
	defer store.Close()
	r.eventually(func() error {
		records, err := store.Read(r.Context(), "")
		for key, value := range records {
			if strings.HasSuffix(key, "/begun") && string(value) == `{"begun":2}` {
				return nil
			}
		}
		time.Sleep(200 * time.Millisecond)
		return errors.Join(err, errors.New("etcd has just been begun"))
	})
}

// Bug 547. With no branch in sight, it had taken the fleet for a new one.
func TestACoordinatorThatHasBegunEtcdWaitsForWitnessesIfTheFirstBranchIsLate(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.writeRoster("b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	r.awaitStamp("b1")
	b1.stop()
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	b2 := r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
	c.stop()
	r.wipe("coordinator0")
	r.useEtcd()
	c = r.coordinator(0)
	c.awaitReady()

	r.branch("b1")
	c.awaitConnected("b1")
	answer := make(chan string, 1)
	go func() { answer <- c.exactWhileCutOff() }()
	time.Sleep(time.Second)
	r.branch("b2")
	if got := <-answer; got != "" {
		t.Errorf("b2 was confirmed, and has had no time to dial, but the answer is %q", got)
	}
}

// All that it sees is what a new fleet's coordinator sees.
func TestACoordinatorThatHasBegunEtcdWaitsForWitnessesThoughNoBranchHasAStamp(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 100) {
		return
	}
	wantASlowWitnessHeard(newSerialRig(t, 1, "b1", "b2"), func(r *rig) func() {
		return func() { r.wipe("coordinator0"); r.wipe("b1"); r.useEtcd() }
	}, 5*time.Second)
}
