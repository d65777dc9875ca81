//go:build e2e

package e2e

import (
	"bytes"
	"os"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// notedFleet starts a coordinator whose first roster has only b1, and waits for its note.
func notedFleet(t *testing.T) (*rig, node) {
	r := newRig(t, 2, "b1", "b2")
	r.note = r.path("note")
	r.writeRoster("b1")
	c := r.coordinator(0)
	r.awaitInFile("note", "coordinator", true)
	return r, c
}

// moveCoordinator copies a folder, and starts the first coordinator on the copy.
func (r *rig) moveCoordinator(to, from string) node {
	r.copyDir(to, from)
	return r.coordinator(0, func(c *coordinator.Config) { c.Dir = r.path(to) })
}

func (n node) addB2AndStop() {
	n.awaitReady()
	must(n.api.SetRoster(n.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(n)
	n.stop()
}

func TestAnEarlierBuildsNoteOfAFirstRosterGetsItsDigests(t *testing.T) {
	r, c := notedFleet(t)
	c.stop()
	note := must(os.ReadFile(r.note))(t)
	path := bytes.IndexByte(note, '/')
	r.check(os.WriteFile(r.note, note[path:], 0o600))
	r.coordinator(0)
	r.awaitInFile("note", string(note[:path]), true)
}

func TestARehearsalStopsNoLaterMoveToItsPath(t *testing.T) { rehearseAndMove(t, true) }

func TestARehearsalThatIsKeptUntilTheMoveDoesNotStopIt(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2011, "after the move: outdated") {
		return
	}
	t.Run("kept", func(t *testing.T) { rehearseAndMove(t, false) })
}

func rehearseAndMove(t *testing.T, tidied bool) {
	r, c := notedFleet(t)
	c.stop()
	r.copyDir("coordinator1", "coordinator0")
	c = r.coordinator(0)
	r.branch("b1", r.dialling(0))
	c.awaitTop("", "exact")
	r.coordinator(1).addB2AndStop()
	if tidied {
		r.wipe("coordinator1")
	}
	c.stop()
	if got := r.moveCoordinator("coordinator1", "coordinator0").firstVerdict("b1"); got != "exact" {
		t.Errorf("after the move: %s", got)
	}
}

func TestANoteFollowsAFolderThroughASecondMove(t *testing.T) {
	restoreAMovedFolder(t, "third")
}

func TestARunOfTheFormerFolderKeepsTheNoteOfAMovedOne(t *testing.T) { restoreAMovedFolder(t, "second") }

func TestACoordinatorThatStopsWithNoDiskKeepsItsOwnNote(t *testing.T) {
	r, c := notedFleet(t)
	c.stop()
	c = r.moveCoordinator("second", "coordinator0")
	c.awaitReady()
	must(c.api.SetRoster(r.Context(), rosterOf("b1", "b2"), client.RosterEdit{}))(r)
	r.check(os.Rename(r.path("second"), r.path("dead")))
	c.stop()
	r.wipe("second")
	c = r.moveCoordinator("second", "coordinator0")
	r.branch("b1", r.dialling(0))
	if got := c.firstVerdict("b1"); got != "outdated" {
		t.Errorf("without b2 the answer is %s", got)
	}
}

// restoreAMovedFolder loses a moved folder with a change. The former one is run by mistake, and then copied to the given name.
func restoreAMovedFolder(t *testing.T, to string) {
	r, c := notedFleet(t)
	c.stop()
	r.moveCoordinator("second", "coordinator0").addB2AndStop()
	r.wipe("second")
	r.startAndStopCoordinator()
	c = r.moveCoordinator(to, "coordinator0")
	r.branch("b1", r.dialling(0))
	if c.firstVerdict("b1") == "exact" {
		t.Error("the answer is exact without b2")
	}
}

// The first folder is deleted only after the second has been lost, so the third store writes the first note.
func TestANoteOfALostMoveOutlivesTheOriginalFolder(t *testing.T) {
	r, c := notedFleet(t)
	c.stop()
	r.moveCoordinator("second", "coordinator0").addB2AndStop()
	r.wipe("second")
	r.copyDir("backup", "coordinator0")
	r.wipe("coordinator0")
	c = r.moveCoordinator("third", "backup")
	r.branch("b1", r.dialling(0))
	if got := c.firstVerdict("b1"); got != "outdated" {
		t.Errorf("without b2 the answer is %s", got)
	}
	c.accept()
	c.awaitTop("", "exact")
	c.stop()
	r.coordinator(0, func(c *coordinator.Config) { c.Dir = r.path("third") }).awaitTop("", "exact")
}
