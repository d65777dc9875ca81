//go:build e2e

package e2e

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/lab/rogue"
	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/testkit/knownbug"
	"github.com/fernway/treetop/internal/wire"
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

// wantNoAnswerAfterWitnessesForget has near revoke a1 before some witnesses. Some of them then put back their old stamps, and cross to far.
func wantNoAnswerAfterWitnessesForget(t *testing.T, withFar, withNear []string, forgetful int) {
	wantNoAnswerAfterWitnessesCross(t, withFar, withNear, forgetful, func(r *rig, name string) { r.branch(name, r.dialling(1)) })
}

// wantNoAnswerAfterWitnessesCross has cross start each of those witnesses at far.
func wantNoAnswerAfterWitnessesCross(t *testing.T, withFar, withNear []string, forgetful int, cross func(r *rig, name string)) {
	r := newRig(t, 2, append(withFar, withNear...)...)
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	for _, name := range withFar {
		r.branch(name, r.dialling(1))
		far.await(name, client.StateUp)
	}
	witnesses, stamps := map[string]node{}, map[string][]byte{}
	for _, name := range withNear {
		witnesses[name], stamps[name] = r.branch(name, r.dialling(0)), r.awaitStamp(name)
	}
	stalled.Store(true)
	_, err := near.api.Revoke(t.Context(), client.RevocationRequest{Serial: far.await("a1", client.StateUp).Serial, Force: true})
	if err != nil && strings.Contains(err.Error(), "not confirmed") {
		return
	}
	r.check(err)
	for _, name := range withNear[:forgetful] {
		witnesses[name].stop()
		r.check(os.WriteFile(r.path(name+"/stamp"), stamps[name], 0o600))
		cross(r, name)
		far.await(name, client.StateUp)
	}
	far.wantReply("GET", "/v1/top?wait=1m&where=name=a1", "", 503, "neither etcd nor most")
}

func TestOneWitnessThatDeniesAChangeMakesNoMajority(t *testing.T) {
	t.Parallel()
	t.Run("half have heard", func(t *testing.T) {
		wantNoAnswerAfterWitnessesForget(t, []string{"a1", "a2"}, []string{"b1", "b2"}, 1)
	})
	t.Run("more have heard", func(t *testing.T) {
		wantNoAnswerAfterWitnessesForget(t, []string{"a1"}, []string{"b1", "b2", "b3"}, 1)
	})
}

func TestTwoWitnessesThatDenyAChangeMakeNoMajority(t *testing.T) {
	wantNoAnswerAfterWitnessesForget(t, []string{"a1"}, []string{"b1", "b2", "b3"}, 2)
}

func TestAWitnessAmongThreeThatDeniesAChangeMakesNoMajority(t *testing.T) {
	t.Parallel()
	t.Run("its disk is rolled back", func(t *testing.T) {
		if knownbug.Open(t, 196) {
			return
		}
		wantNoAnswerAfterWitnessesForget(t, []string{"a1"}, []string{"b1", "b2"}, 1)
	})
}

// A relay has each witness say that it has run for longer than far's clocks have since its start.
func TestTwoWitnessesThatSeemNotToHaveRestartedMakeNoMajority(t *testing.T) {
	t.Parallel()
	began := time.Now()
	for name, ran := range map[string]func(sinceStart time.Duration) time.Duration{
		"they lie, or are reverted with their memory":    func(time.Duration) time.Duration { return time.Since(began) },
		"they start while the coordinator's clocks stop": func(sinceStart time.Duration) time.Duration { return sinceStart + time.Hour },
	} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Open(t, 196) {
				return
			}
			wantNoAnswerAfterWitnessesCross(t, []string{"a1"}, []string{"b1", "b2", "b3"}, 2, func(r *rig, name string) {
				relay := must(rogue.Start(rogue.Config{
					BranchIdentity: r.authority.Path(name), CoordinatorIdentity: r.authority.Path(pki.Coordinator), Coordinators: r.addrs[1:],
					Tamper: func(_ context.Context, _ *wire.Request, reply *wire.Reply) {
						if hello := reply.GetHello(); hello != nil {
							hello.RunningMillis = uint64(ran(time.Duration(hello.RunningMillis) * time.Millisecond).Milliseconds())
						}
					},
				}))(r)
				r.Cleanup(relay.Close)
				r.branch(name, func(c *branch.Config) { c.Coordinators = relay.Addrs() })
			})
		})
	}
}

func TestAnswersGoOnWithoutEtcdWhileHalfOfTheBranchesHaveNotRestarted(t *testing.T) {
	names := []string{"b1", "b2", "b3", "b4"}
	r := newRig(t, 1, names...)
	etcd := r.useEtcd()
	branches := map[string]node{}
	for _, name := range names {
		branches[name] = r.branch(name)
	}
	c := r.coordinator(0)
	c.awaitTop("", "exact")
	for _, name := range names {
		r.awaitStamp(name)
	}
	c.want("", "exact")
	etcd.Kill()
	for _, name := range names[:2] {
		branches[name].stop()
		r.branch(name)
	}
	c.eventually(func() error {
		if got := c.exactWhileCutOff(); got != "exact" {
			return errors.New("there is no exact answer")
		}
		return nil
	})
	branches["b3"].stop()
	r.branch("b3")
	c.wantReply("GET", "/v1/top?wait=1m", "", 503, "neither etcd nor most")
	etcd.Restart()
	c.awaitReply("/v1/top?wait=1m", `"exact"`)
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

// A replay brings back its batches, but not its stamp.
func TestAWitnessWithAnOldDiskMakesNoMajorityAfterItsReplay(t *testing.T) {
	r := newRig(t, 2, "a1", "b1", "b2")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	r.branch("a1", r.dialling(1))
	r.branch("b1", r.dialling(0))
	b2 := r.branch("b2", r.dialling(0))
	b2.send("p", 1, "/b", 1)
	near.awaitTop("where=region=b", "exact /b=1")
	far.awaitReply("/debug/marks", `"p":1`)
	serial := far.await("a1", client.StateUp).Serial

	stalled.Store(true)
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial, Force: true}))(t)
	b2.stop()
	r.wipe("b2")
	b2 = r.branch("b2", r.dialling(1))
	far.await("b2", client.StateBehind, "behind")
	b2.send("p", 1, "/b", 1)
	far.await("b2", client.StateUp)
	far.wantReply("GET", "/v1/top?wait=1m&where=region=a", "", 503, "neither etcd nor most")
}

// No branch is up, and a coordinator has gone without leaving its seat.
func TestAPersonCanWriteOffACoordinatorThatIsGoneForGood(t *testing.T) {
	r := newRig(t, 3, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, other, gone := r.coordinator(0), r.coordinator(1), r.farFromEtcd(2, etcd)
	for _, c := range []node{near, other, gone} {
		c.awaitLoaded()
	}
	stalled.Store(true)
	defer stalled.Store(false)
	near.wantReply("PUT", "/v1/roster", string(rosterOf("b1", "b2")), 503, "--dead-coordinators")
	near.wantReply("POST", "/v1/roster/accept", "", 409, "nothing to accept")
	must(near.api.AcceptDeadCoordinators(t.Context(), "a test"))(t)
	if change := must(other.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{IfVersion: 1}))(t); change.Version != 2 {
		t.Errorf("the edit that was sent again has made version %d", change.Version)
	}

	// It was only cut off, and binds the others again once it is back.
	r.eventually(func() error {
		stalled.Store(false)
		gone.awaitRoster("b1", "b2")
		time.Sleep(2 * time.Second)
		stalled.Store(true)
		if status, text := near.do("PUT", "/v1/roster", string(rosterOf("b1", "b2"))); status != 503 {
			return errors.New(text)
		}
		return nil
	})
}

// The other coordinator looks just the same if it is cut off from etcd with b1.
func TestAChangeIsConfirmedBesideADeadCoordinatorWhileTheBranchesAreOff(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 199) {
		return
	}
	r := newSerialRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near := r.coordinator(0)
	r.farFromEtcd(1, etcd).awaitLoaded()
	near.awaitLoaded()
	stalled.Store(true)
	must(near.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
}

// The read that finds etcd back has begun before the second question, and so says nothing for it.
func TestAQuestionThatArrivesJustBeforeEtcdIsBackNeedsNoBranches(t *testing.T) {
	r := newRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	r.coordinator(0).awaitLoaded()
	far := r.farFromEtcd(1, etcd)
	far.awaitTop("", "incomplete b1:unreachable")
	stalled.Store(true)
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() { far.do("GET", "/v1/top", "") })
	time.Sleep(3300 * time.Millisecond)
	asking.Go(func() { far.wantReply("GET", "/v1/top", "", 200, "incomplete") })
	time.Sleep(300 * time.Millisecond)
	stalled.Store(false)
}

// The old roster's only branch is quick, and the only witness is slow to dial.
func TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld(t *testing.T) {
	t.Parallel()
	// Each is called before the change, and returns what loses it.
	for name, c := range map[string]struct {
		keep func(r *rig) (lose func())
		open bool
	}{
		"a backup is written over fleet.db": {keep: func(r *rig) func() {
			backup := must(os.ReadFile(r.path("coordinator0/fleet.db")))(r)
			return func() { r.check(os.WriteFile(r.path("coordinator0/fleet.db"), backup, 0o600)) }
		}},
		"the disk is empty": {keep: func(r *rig) func() { return func() { r.wipe("coordinator0") } }},
		"the disk is empty, and so is the quick branch's": {open: true, keep: func(r *rig) func() {
			return func() { r.wipe("coordinator0"); r.wipe("b1") }
		}},
		"the disk is empty, and so is the quick branch's, in a fleet that is not new": {keep: func(r *rig) func() {
			return func() { r.wipe("coordinator0"); r.wipe("b1"); r.ageCoordinatorsCertificate(2 * time.Hour) }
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
		"the very file comes back, as in a snapshot of the disk": {open: true, keep: func(r *rig) func() {
			r.check(os.Link(r.path("coordinator0/fleet.db"), r.path("snapshot")))
			return func() { r.check(os.Rename(r.path("snapshot"), r.path("coordinator0/fleet.db"))) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if c.open && knownbug.Open(t, 100) {
				return
			}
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

func (r *rig) ageCoordinatorsCertificate(age time.Duration) {
	then := time.Now().Add(-age)
	synctest.Test(r.T, func(t *testing.T) {
		time.Sleep(time.Until(then))
		must(r.authority.IssueCoordinator(pki.DefaultLifetime))(t)
	})
}

// The only witness has shown its stamp, and is then switched off.
func TestARestartDoesNotMakeACoordinatorForgetThatItIsOutdated(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	c.want("", "incomplete b2:unreachable")
	c.stop()
	r.wipe("coordinator0")
	c = r.coordinator(0)
	c.awaitReply("/readyz", "outdated")
	b1.stop()
	c.stop()

	c = r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/roster", "", 503, "out of date")
	must(c.api.AcceptRoster(t.Context(), "a test"))(t)
	c.stop()
	c = r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/roster", "", 200, "b1")
}

// After a restart on a full link a branch waits for room before it dials.
func TestAWitnessThatWaitsForRoomOnItsLinkShowsThatTheRosterIsOld(t *testing.T) {
	wantASlowWitnessHeard(newRig(t, 1, "b1", "b2"), func(r *rig) func() { return func() { r.wipe("coordinator0") } }, 14*time.Second)
}

func wantASlowWitnessHeard(r *rig, keep func(*rig) (lose func()), late time.Duration) {
	r.writeRoster("b1")
	c, b1 := r.coordinator(0), r.branch("b1")
	c.awaitTop("", "exact")
	r.awaitStamp("b1")
	b1.stop()
	c.stop()
	lose := keep(r)
	c = r.coordinator(0)
	c.awaitLoaded()
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	b2 := r.branch("b2")
	r.awaitStamp("b2")
	b2.stop()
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

func TestWithoutEtcdAnAnswerStillSaysThatTheOnlyBranchIsBehind(t *testing.T) {
	r := newRig(t, 2, "b1")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	r.coordinator(0)
	far := r.farFromEtcd(1, etcd)
	b1 := r.branch("b1")
	b1.send("p", 1, "/b", 1)
	far.awaitTop("", "exact /b=1")

	stalled.Store(true)
	b1.stop()
	r.wipe("b1")
	b1 = r.branch("b1")
	far.await("b1", client.StateBehind, "behind")
	far.wantReply("GET", "/v1/top", "", 200, `"reason":"behind"`)
	far.wantReply("GET", "/v1/item?key=/b", "", 200, `"reason":"behind"`)
	// It may have lost a later stamp, so nothing is read from it on its own word.
	b1.send("p", 1, "/b", 1)
	far.await("b1", client.StateUp)
	far.wantReply("GET", "/v1/top", "", 503, "neither etcd nor most")
}

// The answer would list its only branch as missing, and still count what that thief has reported.
func TestAWitnessWithAnOldDiskDoesNotVouchForTheReportsOfARevokedBranch(t *testing.T) {
	r := newRig(t, 2, "a1", "b1", "b2")
	var stalled atomic.Bool
	etcd := r.stallableEtcd(&stalled)
	near, far := r.coordinator(0), r.farFromEtcd(1, etcd)
	thief := r.branch("a1", r.dialling(1))
	thief.send("p", 1, "/forged", 1000)
	far.awaitTop("where=region=a", "exact /forged=1000")
	serial := far.await("a1", client.StateUp).Serial
	witnesses := map[string]node{"b1": r.branch("b1", r.dialling(0)), "b2": r.branch("b2", r.dialling(0))}
	for name, b := range witnesses {
		b.send("of-"+name, 1, "/b", 1)
		far.awaitInMark(`"of-` + name + `":1`)
	}

	stalled.Store(true)
	must(near.api.Revoke(t.Context(), client.RevocationRequest{Serial: serial, Force: true}))(t)
	thief.stop()
	far.await("a1", client.StateDown)
	for name, b := range witnesses {
		b.stop()
		r.wipe(name)
		r.branch(name, r.dialling(1))
		far.await(name, client.StateBehind, "behind")
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, path := range []string{"/v1/top", "/v1/top?where=region=a", "/v1/item?key=/forged&where=region=a"} {
		asking.Go(func() { far.wantReply("GET", path, "", 503, "neither etcd nor most") })
	}
}
