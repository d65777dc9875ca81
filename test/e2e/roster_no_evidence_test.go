//go:build e2e

package e2e

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/coordinator/roster"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

// firstVerdict waits until a coordinator is outdated, or has heard the named branch. It returns "outdated", or an answer's summary.
func (n node) firstVerdict(name string) (verdict string) {
	n.eventually(func() error {
		status, text := n.do("GET", "/readyz", "")
		if strings.Contains(text, "outdated") {
			verdict = "outdated"
			return nil
		} else if status != 200 {
			return errors.New(text)
		}
		verdict = summary(n.top(""))
		if strings.Contains(verdict, name+":unreachable") {
			return errors.New(verdict)
		}
		return nil
	})
	return verdict
}

// A fleet loses a batch on its first day, and all that knows of it is on a stopped machine. What then runs has the
// very bytes that the fleet had before its first start, which must give exact answers. That machine refuses the new store once it is back.
func TestALossThatOnlyAStoppedCoordinatorKnowsIsTheTwinOfANewFleet(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.copyDir("fresh", "pki")
	reachable := func() map[string]string {
		files := map[string]string{}
		for _, pattern := range []string{"fresh/*", "pki/b1.*", "roster.csv", "b1*", "coordinator0*"} {
			for _, path := range must(filepath.Glob(r.path(pattern)))(t) {
				files[path] = string(must(os.ReadFile(path))(t))
			}
		}
		return files
	}
	harmless := reachable()
	old, b := r.coordinator(1), r.branch("b1")
	b.send("p", 1, "/a", 10)
	old.awaitTop("", "exact /a=10")
	old.stop()
	b.stop()
	r.wipe("b1")
	if lost := reachable(); !maps.Equal(lost, harmless) {
		t.Fatalf("the loss has left evidence among %v", slices.Sorted(maps.Keys(lost)))
	}

	r.useEtcd()
	c := r.coordinator(0, func(c *coordinator.Config) { c.Identity = must(pki.Load(r.path("fresh/coordinator.pem")))(t) })
	r.branch("b1")
	if got := c.firstVerdict("b1"); got != "exact" {
		t.Errorf("a new fleet's first answer is %s", got)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := r.openCoordinator(r.coordinatorConfig(1)).Run(ctx); !errors.Is(err, roster.ErrOtherEra) {
		t.Errorf("the former coordinator's start gave %v", err)
	}
}

// No branch has seen the change, but the disk with the coordinator's identity has survived.
func TestALostChangeIsNoticedIfTheIdentitysDiskSurvives(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"folder", "moment"} {
		t.Run(lost, func(t *testing.T) {
			r := newRig(t, 1, "b1", "b2")
			r.note = r.path("note")
			r.writeRoster("b1")
			r.startAndStopCoordinator()
			r.check(os.Link(r.path("coordinator0/fleet.db"), r.path("snapshot")))
			c := r.coordinator(0)
			c.awaitLoaded()
			must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
			c.stop()
			r.check(os.Rename(r.path("snapshot"), r.path("coordinator0/fleet.db")))
			if lost == "folder" {
				r.wipe("coordinator0")
				r.wipe("b1")
			}
			c = r.coordinator(0)
			r.branch("b1")
			if c.firstVerdict("b1") == "exact" {
				t.Error("the answer is exact without b2")
			}
			c.accept()
			c.stop()
			r.coordinator(0).awaitTop("", "exact")
		})
	}
}

// The copy has a stamp that the original lacks, and no branch dials it.
func TestARehearsedRestoreLeavesTheNoteAlone(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.note = r.path("note")
	r.branch("b1", r.dialling(0))
	c := r.coordinator(0)
	c.awaitTop("", "exact")
	c.stop()
	r.copyDir("coordinator1", "coordinator0")
	trial := r.coordinator(1)
	trial.awaitReady()
	r.awaitInFile("coordinator1/fleet.db", "doubts", false)
	trial.stop()
	r.coordinator(0).awaitTop("", "exact")
}

func TestARehearsalThatAcceptsAnOldBackupLeavesTheNoteAlone(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.note = r.path("note")
	r.startAndStopCoordinator()
	r.copyDir("coordinator1", "coordinator0")
	c := r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("POST", "/v1/revocations", revoking("abc"), 200, "")
	c.stop()
	trial := r.coordinator(1)
	trial.awaitReply("/readyz", "outdated")
	trial.accept()
	trial.stop()
	r.branch("b1")
	r.coordinator(0).awaitTop("", "exact")
}

func TestTheNoteOfAFalseStartStopsNobody(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	c := r.coordinator(0)
	r.branch("b1", r.dialling(0))
	c.awaitTop("", "exact")
	r.note = r.path("note")
	stray := r.coordinator(1, func(c *coordinator.Config) { c.Etcd = nil })
	r.awaitInFile("note", "coordinator", true)
	stray.stop()
	r.wipe("coordinator1")
	r.coordinator(1).awaitReady()
	c.want("", "exact")
}

func TestTheNoteOfAFalseStartWithAnotherRosterStopsOnlyItsCoordinator(t *testing.T) {
	r := newRig(t, 2, "b1")
	r.useEtcd()
	c := r.coordinator(0)
	r.branch("b1", r.dialling(0))
	c.awaitTop("", "exact")
	r.note = r.path("note")
	r.writeRoster("b1", "b2")
	stray := r.coordinator(1, func(c *coordinator.Config) { c.Etcd = nil })
	r.awaitInFile("note", "coordinator", true)
	stray.stop()
	r.wipe("coordinator1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := r.openCoordinator(r.coordinatorConfig(1)).Run(ctx); err == nil || !strings.Contains(err.Error(), "delete "+r.note) {
		t.Errorf("its start gave %v", err)
	}
	c.want("", "exact")
	r.check(os.Remove(r.note))
	r.coordinator(1).awaitReady()
}

func TestAnEditAtAStartThatAwaitsWitnessesReachesTheNote(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.note = r.path("note")
	r.writeRoster("b1")
	r.coordinator(0).revokeBefore("b1", "c0ffee")
	before := must(os.ReadFile(r.note))(t)
	r.check(os.Chtimes(r.path("coordinator0/fleet.db"), time.Time{}, time.Now().Add(-time.Hour)))
	r.writeRoster("b1", "b2")
	r.coordinator(0).awaitRoster("b1", "b2")
	r.awaitInFile("note", string(before), false)
}

func TestAnIdentityFromARotationThatNoCoordinatorHasStopsNobody(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.branch("b1")
	r.copyDir("laptop", "pki")
	early := must(must(pki.Rotate(r.path("laptop"), false))(t).Issue("new", time.Hour))(t)
	b := r.branch("b1", func(c *branch.Config) { c.Dir, c.Identity = r.path("new"), must(pki.Load(early))(t) })
	r.eventually(func() error {
		if _, text := b.do("GET", "/metrics", ""); !regexp.MustCompile(`(?m)^\w*treetop_link_connect_failures_total ([3-9]|\d\d)`).MatchString(text) {
			return errors.New("it has not dialled three times")
		}
		return nil
	})
	c.awaitTop("", "exact")
}

func TestARotationAfterATheftVoidsTheReportsBeforeIt(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, thief := r.coordinator(0), r.branch("b1")
	thief.send("p", 1, "/forged", 1000)
	c.awaitTop("", "exact /forged=1000")
	thief.stop()
	must(pki.Rotate(r.path("pki"), true))(t)
	if items := c.top("").Items; len(items) > 0 {
		t.Errorf("the answer has %+v", items)
	}
}

func TestARestoredMachineLearnsOfATheftFromItsBranches(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ before, after int }{"one theft": {0, 1}, "three thefts": {0, 3}, "between thefts": {1, 2}} {
		t.Run(name, func(t *testing.T) { restoreAcrossThefts(t, c.before, c.after) })
	}
}

// restoreAcrossThefts has some rotations before a machine's backup, and some after.
func restoreAcrossThefts(t *testing.T, before, after int) {
	r := newRig(t, 1, "b1")
	for range before {
		must(pki.Rotate(r.path("pki"), true))(t)
	}
	r.coordinator(0).revokeBefore("b1", "c0ffee")
	r.copyDir("loot", "pki")
	r.copyDir("backup", "coordinator0")
	for range after {
		must(pki.Rotate(r.path("pki"), true))(t)
	}
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/real", 1)
	authority := must(pki.Load(r.authority.Path(pki.Coordinator)))(t).Authority()
	r.eventually(func() error {
		if must(pki.Load(r.authority.Path("b1")))(t).Authority() != authority {
			return errors.New("the branch has not moved to the new authority")
		}
		return nil
	})
	c.awaitTop("", "exact /real=1")
	r.awaitInFile("b1/receipts", wire.SuccessorReceipt(must(pki.Load(r.path("loot/coordinator.pem")))(t).Authority()), true)
	c.stop()

	r.copyDir("coordinator0", "backup")
	c = r.coordinator(0, func(c *coordinator.Config) { c.Identity = must(pki.Load(r.path("loot/coordinator.pem")))(t) })
	forged := must(must(pki.Open(r.path("loot")))(t).Issue("b1", 24*time.Hour))(t)
	r.branch("b1", func(c *branch.Config) { c.Dir, c.Identity = r.path("thief"), must(pki.Load(forged))(t) }).send("p", 1, "/forged", 1000)
	if got := c.firstVerdict("b1"); got != "outdated" {
		t.Errorf("got %s, while the true branch dials", got)
	}
	b.stop()
	c.stop()
	c = r.coordinator(0, func(c *coordinator.Config) { c.Identity = must(pki.Load(r.path("loot/coordinator.pem")))(t) })
	c.awaitReply("/readyz", "outdated")
	c.wantReply("GET", "/v1/top", "", 503, "the newest coordinator.pem")
	c.wantReply("POST", "/v1/roster/accept", `{"reason":"test"}`, 503, "the newest coordinator.pem")
	r.check(os.Rename(r.authority.Path(pki.Coordinator), r.path("loot/coordinator.pem")))
	c.awaitReady()
	if got := summary(c.top("")); strings.Contains(got, "forged") {
		t.Errorf("got %s with the newest identity", got)
	}
}

// The true branch has an identity from after the theft, and has met no coordinator.
func TestACoordinatorThatKnowsItMissedARotationTakesNoThiefsMarks(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.copyDir("loot", "pki")
	must(must(pki.Rotate(r.path("pki"), true))(t).Issue("b1", pki.DefaultLifetime))(t)
	c := r.coordinator(0, func(c *coordinator.Config) { c.Identity = must(pki.Load(r.path("loot/coordinator.pem")))(t) })
	c.awaitLoaded()
	r.branch("b1").send("p", 1, "/real", 1)
	c.awaitReply("/readyz", "outdated")
	forged := must(must(pki.Open(r.path("loot")))(t).Issue("b1", pki.DefaultLifetime))(t)
	asThief := func(c *branch.Config) { c.Dir, c.Identity = r.path("thief"), must(pki.Load(forged))(t) }
	thief := r.branch("b1", asThief)
	thief.send("thief", 1, "/forged", 1000)
	thief.stop()
	c.await("b1", client.StateDown)
	thief = r.branch("b1", asThief) // its hello now has the batch
	c.await("b1", client.StateUp)
	thief.stop()
	r.check(os.Rename(r.authority.Path(pki.Coordinator), r.path("loot/coordinator.pem")))
	c.awaitTop("", "exact /real=1")
}

func TestVerifyFindsDamageToWhatABranchKeepsForTheFleet(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	c.await("b1", client.StateUp)
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "c0ffee", Force: true}))(t)
	r.awaitStamp("b1")
	r.awaitInFile("b1/receipts", "c0ffee", true)
	b.stop()
	for _, name := range []string{"stamp", "receipts", branch.BirthmarkFile} {
		path := r.path("b1/" + name)
		data := must(os.ReadFile(path))(t)
		data[len(data)/2] ^= 1
		r.check(os.WriteFile(path, data, 0o600))
		if _, err := store.Verify(vfs.Default, r.path("b1")); errors.Join(err, branch.Verify(r.path("b1"))) == nil {
			t.Errorf("a flipped bit in %s passes", name)
		}
		data[len(data)/2] ^= 1
		r.check(os.WriteFile(path, data, 0o600))
	}
}

func TestANoteFollowsAFolderThatWasCopiedElsewhere(t *testing.T) {
	t.Parallel()
	for name, tidied := range map[string]bool{"the original stays": false, "it is deleted later": true} {
		t.Run(name, func(t *testing.T) { loseAChangeInACopiedFolder(t, tidied) })
	}
}

func loseAChangeInACopiedFolder(t *testing.T, tidied bool) {
	r := newRig(t, 1, "b1", "b2")
	r.note = r.path("note")
	r.writeRoster("b1")
	c := r.coordinator(0)
	c.awaitLoaded()
	must(c.api.Revoke(t.Context(), client.RevocationRequest{Serial: "abc", Force: true}))(t)
	c.stop()
	r.copyDir("moved", "coordinator0")
	moved := func(c *coordinator.Config) { c.Dir = r.path("moved") }
	c = r.coordinator(0, moved)
	b := r.branch("b1")
	c.awaitTop("", "exact")
	b.stop()
	r.check(os.Link(r.path("moved/fleet.db"), r.path("snapshot")))
	must(c.api.SetRoster(t.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(t)
	c.stop()
	r.check(os.Rename(r.path("snapshot"), r.path("moved/fleet.db")))
	if tidied {
		r.wipe("coordinator0")
	}
	c = r.coordinator(0, moved)
	r.branch("b1")
	if c.firstVerdict("b1") == "exact" {
		t.Error("the answer is exact without b2")
	}
}

func TestANoteOfAFirstRosterOutlivesTheWrongFolder(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	r.note = r.path("note")
	r.writeRoster("b1")
	r.startAndStopCoordinator()
	r.check(errors.Join(os.Rename(r.path("coordinator0"), r.path("trial")), os.RemoveAll(r.note)))
	r.writeRoster("b1", "b2")
	c := r.coordinator(0)
	r.eventually(func() error { _, err := os.Stat(r.note); return err })
	c.stop()
	r.check(errors.Join(os.RemoveAll(r.path("coordinator0")), os.Rename(r.path("trial"), r.path("coordinator0"))))
	r.writeRoster("b1")
	c = r.coordinator(0)
	r.branch("b1")
	if c.firstVerdict("b1") == "exact" {
		t.Error("the answer is exact without b2")
	}
}
