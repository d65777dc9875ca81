package branch

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
)

// inNewFolder sends batches under a new path, and returns the tip that a coordinator would see.
func (m *machine) inNewFolder(producers ...string) lineage.Tip {
	m.Dir = m.TempDir()
	b := m.send(producers...)
	defer b.stop()
	snap := b.store.Pin()
	defer snap.Close()
	return snap.Tip(0)
}

func (m *machine) meetMark(seen lineage.Tip) {
	b := m.send()
	defer b.stop()
	check(m, b.store.Owe(nil, seen))
}

// setNoteAside leaves the note as 4b159d91 did before the first batch under a new path, and takes that path.
func (m *machine) setNoteAside() {
	n := &noteFile{identity: m.Identity, dir: m.TempDir(), log: slog.New(slog.DiscardHandler)}
	n.ofFolder = birthmark(filepath.Join(m.TempDir(), BirthmarkFile))
	check(m, n.open(m.ProgressFile))
	defer n.close()
	original, _, serial := n.ofNote.check()
	last := manifest.Displaced{Note: n.last.Note, Dir: n.last.Dir, Original: original && n.last.Serial >= serial}
	last.Aside = nil
	check(m, n.save(manifest.Note{Aside: append([]manifest.Displaced{last}, n.last.Aside...)}))
	m.Dir = n.dir
}

// inOldFleet is inNewFolder at 4b159d91.
func (m *machine) inOldFleet(producers ...string) lineage.Tip {
	m.setNoteAside()
	return m.inNewFolder(producers...)
}

func TestFleetsInARowOweNothingIfEachDeletesTheNote(t *testing.T) {
	m := newMachine(t)
	for i := range 10 {
		check(t, os.Remove(m.ProgressFile))
		seen := m.inNewFolder("p", fmt.Sprint("only", i))
		m.wantOwed(nil)
		m.meetMark(seen)
		m.send("p").stop()
		m.wantOwed(nil)
	}
	check(t, os.RemoveAll(m.Dir))
	m.wantOwed(map[string]uint64{"p": 2, "only9": 1})
}

func TestAnUpgradeRevivesNoNoteThatWasSetAside(t *testing.T) {
	m := newMachine(t)
	m.meetMark(m.inOldFleet("new"))
	m.wantOwed(nil)
}

func TestTheRightFolderOwesItsOwnNoteAndThoseOfWrongPaths(t *testing.T) {
	for _, state := range []string{"old", "old and moved", "emptied", "restored"} {
		t.Run(state, func(t *testing.T) {
			m := newMachine(t)
			right, restore := m.Dir, m.backUp()
			m.copy(m.old, right)
			m.send("own").stop()
			m.inOldFleet("first")
			m.inNewFolder("second")
			m.Dir = right
			owed, replay := map[string]uint64{"own": 1, "first": 1, "second": 1}, []string{"own", "first", "second"}
			switch state {
			case "old":
				m.copy(right, m.old)
			case "old and moved":
				m.Dir = m.old
			case "emptied":
				check(t, os.RemoveAll(right))
				owed["p"], owed["q"], replay = 3, 1, append(replay, "p", "p", "p", "q")
			case "restored":
				restore()
			}
			m.wantOwed(owed)
			m.wantOwed(owed)
			m.send(replay...).stop()
			m.wantOwed(nil)
		})
	}
}

func TestAWrongPathRecallsNoEarlierFleet(t *testing.T) {
	m := newMachine(t)
	seen := m.inOldFleet("own")
	right := m.Dir
	m.inOldFleet("first")
	m.inOldFleet("second")
	m.meetMark(seen)
	m.wantOwed(map[string]uint64{"own": 1, "first": 1})
	m.Dir = right
	m.wantOwed(map[string]uint64{"first": 1, "second": 1})
}

func TestAFolderWithBatchesHeedsANoteThatKnowsNothingOfIt(t *testing.T) {
	m := newMachine(t)
	right := m.Dir
	check(t, os.Remove(m.ProgressFile))
	m.inNewFolder("late")
	m.Dir = right
	m.wantOwed(map[string]uint64{"late": 1})
}

func TestAnEarlierFleetOwesNothingOnceTheNoteIsDeleted(t *testing.T) {
	m := newMachine(t)
	earlier := m.Dir
	m.inNewFolder("p", "new")
	m.Dir = earlier
	check(t, os.Remove(m.ProgressFile))
	m.wantOwed(nil)
}

func TestAnOldNoteExplainsNoRestoreAfterItWasSetAside(t *testing.T) {
	m := newMachine(t)
	right, restore := m.Dir, m.backUp()
	earlier := m.read()
	m.send("late").stop()
	m.write(earlier)
	m.inOldFleet("other")
	m.Dir = right
	restore()
	if health := m.send("other").store.Health(); !health.Unconfirmed() {
		t.Errorf("it is %+v", health)
	}
}

// No coordinator has seen the right folder.
func TestAWrongPathOwesTheNoteUntilTheRightFolderIsBack(t *testing.T) {
	m := newMachine(t)
	right := m.Dir
	m.inNewFolder()
	m.wantOwed(map[string]uint64{"p": 3, "q": 1})
	m.Dir = right
	m.wantOwed(nil)
}
