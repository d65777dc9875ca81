//go:build e2e

package e2e

import (
	"context"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/transport/pki"
)

// awaitStamp returns once a branch has saved a stamp.
func (r *rig) awaitStamp(name string) []byte {
	var stamp []byte
	r.eventually(func() (err error) {
		stamp, err = os.ReadFile(r.path(name + "/stamp"))
		return err
	})
	return stamp
}

// It would hide the change after its next start.
func TestABranchThatCannotSaveAStampIsNoWitness(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.branch("b1")
	r.awaitStamp("b1")
	// Nothing can be written under the name of a folder that is not empty.
	r.check(os.MkdirAll(r.path("b1/stamp.new/full"), 0o700))
	c.awaitTop("", "exact")
	if !must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(t).Unwitnessed {
		t.Error("a stamp that is on no disk passes for a witness")
	}
	c.want("", "exact")
}

// The old roster's only branch is quick, and the only witness is slow to dial.
func TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld(t *testing.T) {
	t.Parallel()
	// Each is called before the change, and returns what loses it.
	for name, c := range map[string]struct {
		keep func(r *rig) (lose func())
	}{
		"a backup is written over fleet.db": {keep: func(r *rig) func() {
			backup := must(os.ReadFile(r.path("coordinator0/fleet.db")))(r)
			return func() { r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600)) }
		}},
		"the disk is empty": {keep: func(r *rig) func() { return func() { r.wipe("coordinator0") } }},
		"the disk is empty, and so is the quick branch's, in a fleet that is not new": {keep: func(r *rig) func() {
			return func() { r.wipe("coordinator0"); r.wipe("b1"); r.ageFleet(2 * time.Hour) }
		}},
		"a snapshot of the disk from ten minutes ago comes back": {keep: func(r *rig) func() {
			r.check(os.Link(r.path("coordinator0/fleet.db"), r.path("snapshot")))
			return func() {
				r.check(os.Chtimes(r.path("snapshot"), time.Time{}, time.Now().Add(-10*time.Minute)))
				r.check(os.Rename(r.path("snapshot"), r.path("coordinator0/fleet.db")))
			}
		}},
		"a backup is put back, and the coordinator is restarted while it waits": {keep: func(r *rig) func() {
			r.copyDir("backup", "coordinator0")
			return func() { r.copyDir("coordinator0", "backup"); r.startAndStopCoordinator() }
		}},
		"the disk is empty, and the coordinator is restarted while it waits": {keep: func(r *rig) func() {
			return func() { r.wipe("coordinator0"); r.startAndStopCoordinator() }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			wantASlowWitnessHeard(newRig(t, 1, "b1", "b2"), c.keep, time.Second)
		})
	}
}

// startAndStopCoordinator runs it until b1 has connected.
func (r *rig) startAndStopCoordinator() {
	b1, c := r.branch("b1"), r.coordinator(0)
	c.awaitLoaded()
	c.awaitConnected("b1")
	c.stop()
	b1.stop()
}

// ageFleet gives the coordinator's identity a former authority of some age. Its own certificate stays young, as after a rotation.
func (r *rig) ageFleet(age time.Duration) {
	then := time.Now().Add(-age)
	synctest.Test(r.T, func(t *testing.T) {
		time.Sleep(time.Until(then))
		dir := t.TempDir()
		must(pki.Init(dir))(t)
		former, _ := pem.Decode(must(os.ReadFile(filepath.Join(dir, pki.AuthorityFile)))(t))
		former.Type = "TREETOP FORMER AUTHORITY"
		path := r.authority.Path(pki.Coordinator)
		must(0, os.WriteFile(path, append(must(os.ReadFile(path))(t), pem.EncodeToMemory(former)...), 0o600))(t)
	})
}

// After a restart on a full link a branch waits for room before it dials.
func TestAWitnessThatWaitsForRoomOnItsLinkShowsThatTheRosterIsOld(t *testing.T) {
	wantASlowWitnessHeard(newRig(t, 1, "b1", "b2"), func(r *rig) func() { return func() { r.wipe("coordinator0") } }, 14*time.Second)
}

func wantASlowWitnessHeard(r *rig, keep func(*rig) (lose func()), late time.Duration) {
	r.withoutNotes().writeRoster("b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	c.awaitTop("", "exact")
	r.awaitStamp("b1")
	b1.stop()
	c.stop()
	lose := keep(r)
	c = r.coordinator(0)
	c.awaitLoaded()
	r.addWitnessThatLeaves(c)
	c.stop()
	lose()

	r.branch("b1").send("p", 1, "/a", 1)
	c = r.coordinator(0)
	c.awaitLoaded()
	c.awaitConnected("b1")
	answer := make(chan string, 1)
	go func() { answer <- c.exactWhileCutOff() }()
	time.Sleep(late)
	r.branch("b2")
	if got := <-answer; got != "" {
		r.Errorf("b2 was confirmed, and has had no time to dial, but the answer is %q", got)
	}
}

func (n node) awaitLoaded() {
	n.Helper()
	n.eventually(func() error {
		_, err := n.api.Branches(n.Context())
		return err
	})
}

func TestAKillJustAfterTheStoreIsMadeDoesNotEndTheWaitForWitnesses(t *testing.T) {
	wantASlowWitnessHeard(newRig(t, 1, "b1", "b2"), func(r *rig) func() {
		return func() {
			r.wipe("coordinator0")
			r.check(os.Mkdir(r.path("coordinator0"), 0o700))
			r.check(must(roster.OpenFile(r.path("coordinator0/fleet.db"), r.logger("test")))(r).Close())
		}
	}, time.Second)
}

func TestAQuestionOutlastsTheWaitForWitnesses(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	c.stop()
	r.copyDir("backup", "coordinator0")
	r.copyDir("coordinator0", "backup")
	c = r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/top?wait=1m", "", 200, `"exact"`)
}

// Neither the folder nor etcd has a roster, so the stale file is stored.
func TestACoordinatorThatBeginsAnEmptyEtcdWaitsForWitnesses(t *testing.T) {
	t.Parallel()
	another := func(r *rig) { r.coordinator(1).awaitLoaded() }
	for name, before := range map[string]func(r *rig){
		"alone":                          func(*rig) {},
		"restarted while it waits":       (*rig).startAndStopCoordinator,
		"after another has begun it":     func(r *rig) { r.ageFleet(2 * time.Hour); another(r) },
		"the same, but the fleet is new": another,
	} {
		t.Run(name, func(t *testing.T) {
			wantASlowWitnessHeard(newRig(t, 2, "b1", "b2"), func(r *rig) func() {
				return func() { r.wipe("coordinator0"); r.useEtcd(); before(r) }
			}, time.Second)
		})
	}
}

// The backup's roster has been edited, so it does not look like a file.
func TestACoordinatorWaitsForWitnessesAfterAnotherHasBegunEtcdFromABackup(t *testing.T) {
	t.Parallel()
	for name, age := range map[string]time.Duration{"a fleet that is not new": 2 * time.Hour} {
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
					r.ageFleet(age)
					r.coordinator(1).awaitLoaded()
				}
			}, time.Second)
		})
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

// With no branch in sight, it had taken the fleet for a new one.
func TestACoordinatorThatHasBegunEtcdWaitsForWitnessesIfTheFirstBranchIsLate(t *testing.T) {
	r := newRig(t, 1, "b1", "b2").withoutNotes()
	r.writeRoster("b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	r.awaitStamp("b1")
	b1.stop()
	r.addWitnessThatLeaves(c)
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

// loseTwoChanges leaves b1 with the stamp of the revocation a1, and b2 with that of its own addition, which came later.
// It returns a fleet.db that has only the first, and leaves the coordinator with an empty disk.
func loseTwoChanges(r *rig) (backup []byte) {
	r.writeRoster("b1")
	c := r.coordinator(0)
	c.revokeBefore("b1", "a1")
	backup = must(os.ReadFile(r.path("coordinator0/fleet.db")))(r)
	c = r.coordinator(0)
	c.awaitReady()
	r.addWitnessThatLeaves(c)
	c.stop()
	r.wipe("coordinator0")
	r.ageFleet(2 * time.Hour)
	return backup
}

// outdatedByB1 starts a coordinator, and returns once b1 has shown its stamp there.
func outdatedByB1(r *rig) node {
	c := r.coordinator(0)
	r.branch("b1")
	c.awaitReply("/readyz", "outdated")
	return c
}

// refusedOnceB2Dials sends a request, and wants it held until b2 has shown its stamp.
func (n node) refusedOnceB2Dials(meanwhile func(), method, path, body string) {
	replied := make(chan struct{})
	go func() {
		defer close(replied)
		if status, text := n.do(method, path, body); status != 503 || !strings.Contains(text, "out of date") {
			n.Errorf("got %d %s", status, text)
		}
	}()
	meanwhile()
	select {
	case <-replied:
	case <-time.After(2 * time.Second):
	}
	n.branch("b2")
	<-replied
}

func TestAnInvitationOnAnEmptyDiskIsNotMadeBeforeTheWitnessesHaveCome(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	loseTwoChanges(r)
	c := r.coordinator(0)
	c.awaitLoaded()
	c.refusedOnceB2Dials(func() {}, "POST", "/v1/invitations", `{"branch":"new"}`)
}

// The coordinator's disk is away for one start, and its file is stale. The new branch b2 dials first.
func TestAnEmptyDiskThatAwaitsWitnessesLeavesNoStampOfItsFile(t *testing.T) {
	r := newRig(t, 1, "b1", "b2", "b3").withoutNotes()
	r.writeRoster("b1", "b2")
	c, b1 := r.coordinator(0), r.branch("b1")
	r.awaitStamp("b1")
	c.awaitReady()
	b1.stop()
	c.stop()
	r.check(os.Rename(r.path("coordinator0"), r.path("kept")))
	r.ageFleet(2 * time.Hour)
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

func TestAcceptRosterWaitsForALaterWitness(t *testing.T) {
	r := newRig(t, 1, "b1", "b2").withoutNotes()
	loseTwoChanges(r)
	c := outdatedByB1(r)
	var accepting sync.WaitGroup
	accepting.Go(func() { c.wantReply("POST", "/v1/roster/accept", "", 200, "2 or more") })
	time.Sleep(2 * time.Second)
	r.branch("b2")
	accepting.Wait()
	c.want("", "exact")
}

// b2 is added while coordinator 0 and b1 are down, and then etcd loses that.
func TestACoordinatorThatMissedALostChangeCallsNothingExactBeforeItsWitnessDials(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"an empty etcd and a recent folder", "an old etcd and a new folder"} {
		t.Run(left, func(t *testing.T) {
			r := newRig(t, 2, "b1", "b2")
			r.writeRoster("b1")
			r.useEtcd()
			c, b1 := r.coordinator(0), r.branch("b1")
			r.awaitStamp("b1")
			b1.stop()
			c.stop()
			snapshot, other := r.etcdRecords(), r.coordinator(1)
			other.awaitReady()
			must(other.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			b2 := r.branch("b2")
			r.awaitStamp("b2")
			b2.stop()
			other.stop()
			if strings.Contains(left, "empty") {
				snapshot = nil
			} else {
				r.wipe("coordinator0")
				r.ageFleet(2 * time.Hour)
			}
			r.restoreEtcd(snapshot)

			r.branch("b1")
			c = r.coordinator(0)
			c.awaitLoaded()
			c.awaitConnected("b1")
			answer := make(chan string, 1)
			go func() { answer <- c.exactWhileCutOff() }()
			time.Sleep(time.Second)
			r.branch("b2")
			if got := <-answer; got != "" {
				t.Errorf("b2 was confirmed, and has had no time to dial, but the answer is %q", got)
			}
		})
	}
}

func TestAnEditAtANewCoordinatorWaitsForWhatTheBranchesKnow(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.writeRoster("b1")
	lone, b1 := r.coordinator(0), r.branch("b1")
	lone.await("b1", client.StateUp)
	must(lone.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	lone.stop()
	b1.stop()

	r.useEtcd()
	opened := must(branch.Open(r.branchConfig("b1")))(t)
	newcomer := r.coordinator(1)
	newcomer.awaitLoaded()
	r.run(opened.URL(), func(ctx context.Context) error {
		time.Sleep(200 * time.Millisecond)
		return opened.Run(ctx)
	})
	newcomer.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b3")), 503, "out of date")
}

// addWitnessThatLeaves puts b2 on the roster, and stops it once it has the stamp of that change.
func (r *rig) addWitnessThatLeaves(c node) {
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	b2 := r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
}
