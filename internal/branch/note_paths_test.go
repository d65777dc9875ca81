package branch

import (
	"fmt"
	"os"
	"reflect"
	"testing"

	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/store"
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

func (m *machine) lastNote() *noteFile {
	n := &noteFile{identity: m.Identity}
	check(m, n.open(m.ProgressFile))
	n.close()
	return n
}

func TestFleetsInARowOnNewFoldersOweNothing(t *testing.T) {
	m := newMachine(t)
	for i := range 10 {
		seen := m.inNewFolder("p", fmt.Sprint("only", i))
		m.wantOwed(nil)
		m.meetMark(seen)
		m.send("p").stop()
		m.wantOwed(nil)
	}
	if n := len(m.lastNote().last.Aside); n != 8 {
		t.Errorf("the note carries %d others", n)
	}
	check(t, os.RemoveAll(m.Dir))
	m.wantOwed(map[string]uint64{"p": 2, "only9": 1})
}

func TestANewFleetOwesNothingAfterACrashBeforeItsFirstBatchIsNoted(t *testing.T) {
	m := newMachine(t)
	m.inNewFolder("new")
	n, text := m.lastNote(), m.read()
	clear(text[n.start:n.end])
	m.write(text)
	if m.lastNote().last.Batches["new"] > 0 {
		t.Fatal("the batch is still noted")
	}
	m.wantOwed(nil)
}

func TestTheRightFolderOwesItsOwnNoteAndThoseOfWrongPaths(t *testing.T) {
	for _, state := range []string{"old", "old and moved", "emptied", "restored"} {
		t.Run(state, func(t *testing.T) {
			m := newMachine(t)
			right, restore := m.Dir, m.backUp()
			m.copy(m.old, right)
			m.send("own").stop()
			m.inNewFolder("first")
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
	seen := m.inNewFolder("own")
	right := m.Dir
	m.inNewFolder("first")
	m.inNewFolder("second")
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
	m.inNewFolder("other")
	m.Dir = right
	restore()
	if health := m.send("other").store.Health(); !health.Unconfirmed() {
		t.Errorf("it is %+v", health)
	}
}

// No coordinator has seen the first folder. Whether the second is a mistake is then known only to
// the person who named it: the branch is given the same in both cases.
func TestAWrongPathThatNoMarkShowsIsTheTwinOfANewFleet(t *testing.T) {
	m := newMachine(t)
	right, second, note := m.Dir, t.TempDir(), m.read()
	start := func() (string, store.Health) {
		m.Dir = second
		check(t, os.RemoveAll(second))
		b := m.send()
		defer b.stop()
		check(t, b.store.Owe(nil)) // an empty mark
		return string(m.read()), b.store.Health()
	}
	wrongNote, wrong := start()
	check(t, os.RemoveAll(right)) // the first fleet is given up
	freshNote, fresh := start()
	if wrongNote != string(note) || freshNote != wrongNote || !reflect.DeepEqual(wrong, fresh) {
		t.Errorf("something shows the wrong path, so it must be noticed: %+v, not %+v", wrong, fresh)
	}
	if fresh.Behind {
		t.Errorf("the new fleet is %+v", fresh)
	}
}
