package branch

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A machine has a branch whose folder has batches 1 to 3 of p, and one of q. The folder old has only the first of p, and no birthmark.
type machine struct {
	*testing.T
	Config
	old string
}

func newMachine(t *testing.T) *machine {
	t.Parallel()
	m := &machine{T: t, Config: newConfig(t), old: filepath.Join(t.TempDir(), "old")}
	m.ProgressFile = filepath.Join(t.TempDir(), "b1.pem"+ProgressSuffix)
	m.send("p").stop()
	m.copy(m.old, m.Dir)
	b := m.send("p", "p", "q")
	// The branch is killed just after its last receipt.
	note := m.read()
	b.stop()
	m.write(note)
	return m
}

// send starts the branch, and sends the next batch of each producer.
func (m *machine) send(producers ...string) running {
	b := run(m.T, m.Config)
	for _, producer := range producers {
		want(m.T, post(m, b.Node, fmt.Sprintf("?producer=%s&batch=%d", producer, b.store.NextBatch(producer)), oneUpdate), "200", "")
	}
	return b
}

func (m *machine) copy(to, from string) {
	check(m, os.RemoveAll(to))
	check(m, os.CopyFS(to, os.DirFS(from)))
	check(m, os.RemoveAll(filepath.Join(to, BirthmarkFile)))
}

func (m *machine) read() []byte {
	text, err := os.ReadFile(m.ProgressFile)
	check(m, err)
	return text
}

func (m *machine) write(text []byte) { check(m, os.WriteFile(m.ProgressFile, text, 0o600)) }

func (m *machine) wantOwed(owed map[string]uint64) {
	m.Helper()
	b := m.send()
	defer b.stop()
	if health := b.store.Health(); !maps.Equal(health.Owed, owed) || health.Behind != (len(owed) > 0) {
		m.Errorf("it should owe %v, but has %+v", owed, health)
	}
}

// No coordinator has seen a batch, and no producer calls.
func TestAFolderThatGoesBackAloneOwesWhatItLacks(t *testing.T) {
	for name, goBack := range map[string]func(*machine){
		"emptied":                   func(m *machine) { check(m, os.RemoveAll(m.Dir)) },
		"a snapshot of its volume":  func(m *machine) { m.copy(m.Dir, m.old) },
		"a copy under another path": func(m *machine) { m.Dir = m.old },
		"emptied after a start on another, empty folder": func(m *machine) {
			first := m.Dir
			m.Dir = m.TempDir()
			m.wantOwed(map[string]uint64{"p": 3, "q": 1})
			m.Dir = first
			check(m, os.RemoveAll(m.Dir))
		},
		"emptied twice": func(m *machine) {
			check(m, os.RemoveAll(m.Dir))
			m.send("p").stop()
			check(m, os.RemoveAll(m.Dir))
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			goBack(m)
			m.wantOwed(map[string]uint64{"p": 3, "q": 1})
			b := m.send("q")
			for number := b.store.NextBatch("p"); number <= 3; number++ {
				if !b.store.Health().Behind {
					t.Errorf("it is not behind without batch %d", number)
				}
				want(t, post(t, b.Node, fmt.Sprint("?producer=p&batch=", number), oneUpdate), "200", "")
			}
			b.stop()
			m.wantOwed(nil)
		})
	}
}

func TestAFolderThatWasMovedAsideAndBackOwesWhatCameMeanwhile(t *testing.T) {
	m := newMachine(t)
	aside := filepath.Join(t.TempDir(), "aside")
	check(t, os.Rename(m.Dir, aside))
	m.copy(m.Dir, aside)
	b := m.send("q")
	want(t, post(t, b.Node, "", oneUpdate), "200", "")
	b.stop()
	check(t, os.RemoveAll(m.Dir))
	check(t, os.Rename(aside, m.Dir))
	m.wantOwed(map[string]uint64{"q": 2, "~": 1})
}

func TestTheNoteBesideTheIdentityNeedsNoPersonInOrdinaryLife(t *testing.T) {
	acceptLoss := func(m *machine) (before []byte) {
		m.copy(m.Dir, m.old)
		b := m.send()
		defer b.stop()
		before = m.read()
		check(m, b.losses.acceptLoss(&wire.Debt{}))
		return before
	}
	for name, happen := range map[string]func(*machine){
		"a kill": func(*machine) {},
		"a power cut, or a downgrade": func(m *machine) {
			note := m.read()
			m.send("p", "late").stop()
			m.write(note)
		},
		"a torn write": func(m *machine) { m.write(bytes.Replace(m.read(), []byte(`"p":3`), []byte(`"p":9`), 1)) },
		"an upgrade":   func(m *machine) { check(m, os.Remove(m.ProgressFile)) },
		"a move": func(m *machine) {
			m.copy(m.old, m.Dir)
			m.Dir = m.old
		},
		"a start before the folder was mounted": func(m *machine) {
			m.copy(m.old, m.Dir)
			check(m, os.RemoveAll(m.Dir))
			m.send("p").stop()
			m.copy(m.Dir, m.old)
		},
		"an accepted loss":                      func(m *machine) { acceptLoss(m) },
		"an accepted loss that the note missed": func(m *machine) { m.write(acceptLoss(m)) },
		"an accepted loss, and a folder that has lost its generation": func(m *machine) {
			acceptLoss(m)
			check(m, os.Remove(filepath.Join(m.Dir, generationFile)))
		},
		"a restore with a replay": func(m *machine) {
			var backup bytes.Buffer
			b := m.send()
			check(m, b.store.Backup(m.Context(), &backup))
			b.stop()
			m.send("p", "late").stop()
			check(m, os.RemoveAll(m.Dir))
			_, err := store.Restore(vfs.Default, m.Dir, &backup)
			check(m, err)
			b = m.send("p", "q", "late")
			defer b.stop()
			check(m, b.store.Vouch(nil))
		},
		"another fleet": func(m *machine) {
			check(m, os.RemoveAll(m.Dir))
			m.Identity = newConfig(m.T).Identity
		},
		"a start under a wrong path that took no batch": func(m *machine) {
			first := m.Dir
			m.Dir = m.TempDir()
			m.send().stop()
			m.Dir = first
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			happen(m)
			m.wantOwed(nil)
			m.wantOwed(nil)
		})
	}
}

func TestANoteOfAnotherNameIsNotHeeded(t *testing.T) {
	t.Parallel()
	m := &machine{T: t, Config: newConfig(t)}
	m.ProgressFile = filepath.Join(t.TempDir(), "branch.pem"+ProgressSuffix)
	authority, err := pki.Init(t.TempDir())
	check(t, err)
	for _, name := range []string{"b1", "b2"} {
		path, err := authority.Issue(name, pki.DefaultLifetime)
		check(t, err)
		m.Identity, err = pki.Load(path)
		check(t, err)
		m.wantOwed(nil)
		m.send("p").stop()
		check(t, os.RemoveAll(m.Dir))
	}
}

func TestANoteThatCannotBeOpenedStopsUpdatesUntilItCan(t *testing.T) {
	for name, spoil := range map[string]func(path, victim string) error{
		"no folder": func(path, _ string) error { return os.RemoveAll(filepath.Dir(path)) },
		"a folder":  func(path, _ string) error { return os.Mkdir(path, 0o700) },
		"a pipe":    func(path, _ string) error { return syscall.Mkfifo(path, 0o600) },
		"a link":    func(path, victim string) error { return os.Symlink(victim, path) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			victim := filepath.Join(t.TempDir(), "victim")
			check(t, os.Remove(m.ProgressFile))
			check(t, spoil(m.ProgressFile, victim))
			b := m.send()
			m.wantRefusals(b)
			check(t, os.RemoveAll(m.ProgressFile))
			check(t, os.MkdirAll(filepath.Dir(m.ProgressFile), 0o700))
			want(t, post(t, b.Node, "?producer=p&batch=4", oneUpdate), "200", `"seq":5`)
			b.stop()
			m.wantOwed(nil)
			if _, err := os.Stat(victim); err == nil {
				t.Error("it has followed the link")
			}
		})
	}
}

func TestNothingIsAcknowledgedOrShownWhileTheNoteCannotBeWritten(t *testing.T) {
	m := newMachine(t)
	b := m.send()
	fd := int(b.note.file.Fd())
	sound, err := syscall.Dup(fd)
	check(t, err)
	defer syscall.Close(sound)
	readOnly, err := os.Open(m.ProgressFile)
	check(t, err)
	defer readOnly.Close()
	check(t, syscall.Dup3(int(readOnly.Fd()), fd, 0))
	for _, query := range []string{"", "?producer=p&batch=4", ""} {
		want(t, post(t, b.Node, query, oneUpdate), "503", ProgressSuffix)
	}
	check(t, syscall.Dup3(sound, fd, 0))
	want(t, post(t, b.Node, "?producer=p&batch=4", oneUpdate), "200", `"seq":5,"duplicate":false`)
	b.stop()
	m.wantOwed(nil)
	check(t, os.RemoveAll(m.Dir))
	m.wantOwed(map[string]uint64{"p": 4, "q": 1})
}

// A power cut may leave any part of a write undone, or spoil each sector that it touched.
func TestATornNoteLeavesTheOneBeforeIt(t *testing.T) {
	t.Parallel()
	config, path := newConfig(t), filepath.Join(t.TempDir(), "note")
	open := func(path string) *noteFile {
		n := &noteFile{identity: config.Identity}
		check(t, n.open(path))
		return n
	}
	for i, size := range []int{10, 10, 10, 5000, 5000, 10, 20_000, 9000, 70_000, 10, 10} {
		n := open(path)
		check(t, n.write(noteLine{Serial: uint64(i + 1), Dir: strings.Repeat("x", size)}))
		n.close()
		text, err := os.ReadFile(path)
		check(t, err)
		clear(text[n.start:min(len(text), (n.end+notePage-1)/notePage*notePage)])
		check(t, os.WriteFile(path+".torn", text, 0o600))
		for file, serial := range map[string]int{path: i + 1, path + ".torn": i} {
			found := open(file)
			found.close()
			if found.last.Serial != uint64(serial) {
				t.Fatalf("after note %d, %s has note %d", i+1, file, found.last.Serial)
			}
		}
	}
}

// The folder has no birthmark, as in a snapshot of its volume. It goes back past a start that took no batch, or past one that did.
func TestAnOldFolderThatNoNoteShowsIsTheTwinOfARestart(t *testing.T) {
	m := newMachine(t)
	note := m.read()
	goBack := func() {
		m.copy(m.Dir, m.old)
		m.write(note)
		check(t, os.RemoveAll(m.ProgressFile+"."+BirthmarkFile))
	}
	survivors := func() map[string]string {
		files := map[string]string{}
		paths, _ := filepath.Glob(filepath.Join(m.Dir, "*"))
		for _, path := range append(paths, m.ProgressFile, m.ProgressFile+"."+BirthmarkFile) {
			text, _ := os.ReadFile(path)
			files[path] = string(text)
		}
		return files
	}
	m.copy(m.old, m.Dir)
	m.send().stop()
	goBack()
	harmless := survivors()
	m.send("p").stop()
	goBack()
	if !maps.Equal(survivors(), harmless) {
		t.Error("something shows the lost batch, so the loss must be noticed")
	}
}

// No coordinator sees either folder.
func TestAFolderOwesWhatItsBranchTookUnderAWrongPath(t *testing.T) {
	m := newMachine(t)
	right := m.Dir
	m.Dir = t.TempDir()
	m.send("late").stop()
	m.Dir = right
	m.wantOwed(map[string]uint64{"late": 1})
	m.send("late").stop()
	m.wantOwed(nil)
}

// q has finished for good, and no coordinator is met.
func TestARestoreBesideItsNoteNeedsOnlyTheReplay(t *testing.T) {
	m := newMachine(t)
	var backup bytes.Buffer
	b := m.send()
	check(t, b.store.Backup(t.Context(), &backup))
	b.stop()
	m.send("p", "late").stop()
	check(t, os.RemoveAll(m.Dir))
	_, err := store.RestoreUnconfirmed(vfs.Default, m.Dir, &backup)
	check(t, err)
	m.send("p").stop()
	m.wantOwed(map[string]uint64{"late": 1})
	m.send("late").stop()
	m.wantOwed(nil)
}

// backUp returns a function that restores a backup of the folder as it is now.
func (m *machine) backUp() (restore func()) {
	var backup bytes.Buffer
	b := m.send()
	check(m, b.store.Backup(m.Context(), &backup))
	b.stop()
	return func() {
		check(m, os.RemoveAll(m.Dir))
		_, err := store.RestoreUnconfirmed(vfs.Default, m.Dir, &backup)
		check(m, err)
	}
}

// loseDisk starts the branch with no folder and no note. The function tells a branch of the lost one's mark.
func (m *machine) loseDisk() (_ running, meet func(running)) {
	b := m.send()
	snap := b.store.Pin()
	seen := snap.Tip(0)
	snap.Close()
	b.stop()
	check(m, os.RemoveAll(m.Dir))
	m.ProgressFile = filepath.Join(m.TempDir(), "b1.pem"+ProgressSuffix)
	return m.send(), func(b running) { check(m, b.store.Owe(map[string]uint64{"p": 3, "q": 1}, seen)) }
}

// skip has p and q send their next batches, with no header, to a branch that has lost the others.
func (m *machine) skip(b running) {
	want(m.T, post(m, b.Node, "?producer=p&batch=4", oneUpdate), "409", "")
	want(m.T, post(m, b.Node, "?producer=q&batch=2", oneUpdate), "409", "")
}

func TestALostDiskCatchesUpThoughItRestartsBeforeItMeetsACoordinator(t *testing.T) {
	m := newMachine(t)
	b, meet := m.loseDisk()
	m.skip(b)
	b.stop()
	m.send("p", "p", "p", "p", "q", "q").stop()
	b = m.send()
	meet(b)
	b.stop()
	m.wantOwed(nil)
}

func TestANoteThatKnowsAHistoryOnlyFromAMarkExplainsNoRestore(t *testing.T) {
	m := newMachine(t)
	restore := m.backUp()
	b, meet := m.loseDisk()
	meet(b)
	b.stop()
	restore()
	if health := m.send().store.Health(); !health.Unconfirmed() {
		t.Errorf("it is %+v", health)
	}
}

func TestANoteExplainsABackupFromTheMiddleOfARepair(t *testing.T) {
	m := newMachine(t)
	b, meet := m.loseDisk()
	meet(b)
	b.stop()
	m.send("p").stop()
	restore := m.backUp()
	b = m.send()
	m.skip(b)
	b.stop()
	m.send("p", "p", "p", "q", "q").stop()
	restore()
	m.wantOwed(map[string]uint64{"p": 4, "q": 2})
	m.send("p", "p", "p", "q", "q").stop()
	m.wantOwed(nil)
}

func TestANoteExplainsABackupOfAFolderThatWasNeverWhole(t *testing.T) {
	m := newMachine(t)
	check(t, os.RemoveAll(m.Dir))
	m.send("p").stop()
	m.backUp()()
	m.send("p", "p", "q").stop()
	m.wantOwed(nil)
}

func TestANoteThatIsOlderThanItsBirthmarkExplainsNoRestore(t *testing.T) {
	for name, spoil := range map[string]func(earlier, newest []byte) []byte{
		"put back": func(earlier, _ []byte) []byte { return earlier },
		"damaged":  func(_, newest []byte) []byte { return bytes.ReplaceAll(newest, []byte("late"), []byte("mate")) },
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			restore := m.backUp()
			earlier := m.read()
			m.send("late").stop()
			m.write(spoil(earlier, m.read()))
			restore()
			m.wantBehind(true)
		})
	}
}

// lockNote keeps the branch from writing to its note. A read-only folder would not stop root.
func (m *machine) lockNote() (unlock func()) {
	holder := &noteFile{identity: m.Identity}
	check(m, holder.open(m.ProgressFile))
	return holder.close
}

func TestANoteThatCanOnlyBeReadShowsALoss(t *testing.T) {
	for name, mend := range map[string]func(*machine, running){
		"accepted": func(m *machine, b running) {
			check(m, b.losses.acceptLoss(&wire.Debt{}))
			b.stop()
		},
		"replayed": func(m *machine, b running) {
			m.skip(b)
			b.stop()
			m.send("p", "p", "p", "q", "q").stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t)
			unlock := m.lockNote()
			m.wantOwed(nil)
			m.copy(m.Dir, m.old)
			b := m.send()
			if debts := b.store.Debts(); !b.store.Health().Behind || !maps.Equal(debts, map[string]uint64{"p": 3, "q": 1}) {
				t.Errorf("it owes %v, and is %+v", debts, b.store.Health())
			}
			unlock()
			mend(m, b)
			m.wantOwed(nil)
		})
	}
}

func TestANoteThatWasSetAsideBindsOnceACoordinatorKnowsItsHistory(t *testing.T) {
	m := newMachine(t)
	old, err := store.Open(store.Options{Dir: m.old, Branch: "b1", Secret: m.Identity.Secret()})
	check(t, err)
	snap := old.Pin()
	seen := snap.Tip(0)
	snap.Close()
	check(t, old.Close())

	m.setNoteAside()
	m.wantOwed(nil)
	b := m.send()
	check(t, b.store.Owe(map[string]uint64{"p": 1}, seen))
	b.stop()
	m.wantOwed(map[string]uint64{"p": 3, "q": 1})
	m.send("p", "p", "p", "q").stop()
	m.wantOwed(nil)
}

func TestTheNoteOfAnotherPathOutlastsBatchesAndRestarts(t *testing.T) {
	m := newMachine(t)
	b := m.send()
	snap := b.store.Pin()
	seen := snap.Tip(0)
	snap.Close()
	b.stop()
	m.send("late").stop()

	m.Dir = t.TempDir()
	m.send("other").stop()
	m.send("other").stop()
	b = m.send()
	check(t, b.store.Owe(nil, seen))
	b.stop()
	m.wantOwed(map[string]uint64{"p": 3, "q": 1, "late": 1})
	m.send("p", "p", "p", "q", "late").stop()
	m.wantOwed(nil)
}

func TestOnlyTheSameBatchesPayForThoseOfTheNote(t *testing.T) {
	m := newMachine(t)
	for range 2 {
		check(t, os.RemoveAll(m.Dir))
		m.send("p", "q").stop()
	}
	b := m.send("p")
	want(t, post(t, b.Node, "?producer=p&batch=3", "key\trequests\n/other\t1\n"), "200", "")
	if health := b.store.Health(); !health.BeyondReplay() {
		t.Errorf("another batch has taken a lost one's number, but it is %+v", health)
	}
}

// It was never synced, so it may lack batches, and each producer must show how far it had got.
func TestANoteOfVersion1IsOwedButEndsNoRepair(t *testing.T) {
	m := newMachine(t)
	text := fmt.Appendf(nil, `{"dir":%q,"first_run":7,"generation":0,"batches":{"p":3,"q":1},"history":{"run":7,"seq":4}}`, m.Dir)
	m.write(fmt.Appendf(nil, "treetop-progress-v1 %s %s\n", (&noteFile{identity: m.Identity}).sum(text), text))
	check(t, os.RemoveAll(m.Dir))
	m.wantOwed(map[string]uint64{"p": 3, "q": 1})
	if health := m.send("p", "p", "p", "q").store.Health(); !slices.Equal(health.Unheard, []string{"p", "q"}) {
		t.Errorf("it is %+v", health)
	}
}

func TestANoteFromAfterAnAcceptedLossIsHeededByABackupFromEitherSideOfIt(t *testing.T) {
	m := newMachine(t)
	m.copy(m.Dir, m.old)
	b := m.send()
	check(t, b.losses.acceptLoss(&wire.Debt{}))
	b.stop()
	after := filepath.Join(t.TempDir(), "after")
	m.copy(after, m.Dir)
	check(t, os.Remove(filepath.Join(after, generationFile)))
	m.send("p").stop()
	for _, backup := range []string{after, m.old, after} {
		m.copy(m.Dir, backup)
		m.wantOwed(map[string]uint64{"p": 2})
	}
}

// The note is on a former machine, and a backup has no generation.
func TestAStaleNoteUndoesNoAcceptedLossAfterARestore(t *testing.T) {
	m := newMachine(t)
	stale := m.read()
	m.copy(m.Dir, m.old)
	b := m.send()
	check(t, b.losses.acceptLoss(&wire.Debt{}))
	b.stop()
	m.write(stale)
	check(t, os.Remove(filepath.Join(m.Dir, generationFile)))
	m.wantOwed(nil)
}
