package branch

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// newTree returns a machine whose folder, and note if it has one, are under one root. p has sent a batch.
func newTree(t *testing.T, hasNote bool) (m *machine, root string) {
	t.Parallel()
	root = t.TempDir()
	if birthOf(root) == "" {
		knownbug.Lacks(t, "this file system has no times of birth")
	}
	m = &machine{T: t, Config: newConfig(t), old: filepath.Join(t.TempDir(), "old")}
	m.Dir = filepath.Join(root, "data")
	if hasNote {
		m.ProgressFile = filepath.Join(root, "b1.pem"+ProgressSuffix)
	}
	m.send("p").stop()
	return m, root
}

// tick waits until a new file gets another time of birth than all so far. Those go by the kernel's tick.
func (m *machine) tick() {
	path := filepath.Join(m.TempDir(), "tick")
	born := func() string {
		check(m, os.WriteFile(path, nil, 0o600))
		defer os.Remove(path)
		return birthOf(path)
	}
	for first := born(); born() == first; {
	}
}

// overwrite copies as cp does, into the files that are there.
func (m *machine) overwrite(to, from string) {
	m.tick()
	check(m, fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.MkdirAll(filepath.Join(to, name), 0o700)
		}
		text, err := os.ReadFile(filepath.Join(from, name))
		if err != nil { // a running branch has removed it
			return nil
		}
		return os.WriteFile(filepath.Join(to, name), text, 0o600)
	}))
}

func (m *machine) wantBehind(want bool) {
	m.Helper()
	b := m.send()
	defer b.stop()
	if health := b.store.Health(); health.Behind != want {
		m.Errorf("it is %+v", health)
	}
}

func TestOnlyACopyInTheFoldersPlaceIsDoubted(t *testing.T) {
	for _, hasNote := range []bool{false, true} {
		for _, how := range []string{"restarted", "moved", "upgraded", "cut off from power", "replaced", "overwritten"} {
			t.Run(how, func(t *testing.T) {
				m, root := newTree(t, hasNote)
				m.overwrite(m.old, root)
				m.wantBehind(false)
				birthmarks := []string{filepath.Join(m.Dir, BirthmarkFile), filepath.Join(root, "b1.pem"+ProgressSuffix+"."+BirthmarkFile)}
				switch how {
				case "moved":
					m.Dir = filepath.Join(m.old, "data")
				case "upgraded":
					for _, path := range birthmarks {
						check(t, os.RemoveAll(path))
					}
				case "cut off from power":
					for _, path := range birthmarks {
						check(t, os.WriteFile(path, nil, 0o600))
					}
				case "replaced":
					check(t, os.RemoveAll(root))
					check(t, os.Rename(m.old, root))
				case "overwritten":
					m.overwrite(root, m.old)
				}
				copied := how == "replaced" || how == "overwritten"
				m.wantBehind(copied)
				m.wantBehind(copied)
				b := m.send()
				check(t, b.losses.acceptLoss(&wire.Debt{}))
				b.stop()
				m.wantBehind(false)
			})
		}
	}
}

func TestACopyBesideTheOriginalNoteLacksOnlyWhatThatShows(t *testing.T) {
	m, _ := newTree(t, true)
	m.overwrite(m.old, m.Dir)
	check(t, os.RemoveAll(m.Dir))
	m.overwrite(m.Dir, m.old)
	m.wantOwed(nil)
}

func TestACopyOfARunningBranchShowsIfItIsWrittenOverTheFiles(t *testing.T) {
	for _, hasNote := range []bool{false, true} {
		for number, isOld := range map[string]bool{"2": false, "3": true} {
			t.Run("batch "+number, func(t *testing.T) {
				m, root := newTree(t, hasNote)
				b := m.send("p")
				m.overwrite(m.old, root)
				want(t, post(t, b.Node, "?producer=p&batch="+number, oneUpdate), "200", "")
				b.stop()
				m.overwrite(root, m.old)
				m.wantBehind(isOld)
			})
		}
	}
}

func TestARestartUndoesNoAcceptanceOfACopyThatBeganOnAFullDisk(t *testing.T) {
	m, _ := newTree(t, false)
	path := filepath.Join(m.Dir, BirthmarkFile)
	check(t, os.WriteFile(path, []byte("1.000000000 "+m.Dir+"\n1"), 0o600))
	// As on a full disk, the start cannot renew the birthmark.
	check(t, os.MkdirAll(filepath.Join(path+temporarySuffix, "in the way"), 0o700))
	b := m.send()
	if _, copied, _ := birthmark(path).check(); !copied || !b.store.Health().Behind {
		t.Fatal("the folder does not pass for a copy")
	}
	check(t, os.RemoveAll(path+temporarySuffix))
	check(t, b.losses.acceptLoss(&wire.Debt{}))
	if _, copied, _ := birthmark(path).check(); copied {
		t.Error("a kill would now undo the acceptance")
	}
	b.stop()
	m.wantBehind(false)
}

// A container that is made anew has lost its note.
func TestACopyOfARunningBranchShowsThoughTheNoteIsLost(t *testing.T) {
	m, _ := newTree(t, true)
	b := m.send("p")
	m.overwrite(m.old, m.Dir)
	want(t, post(t, b.Node, "?producer=p&batch=3", oneUpdate), "200", "")
	m.tick()
	want(t, post(t, b.Node, "?producer=p&batch=4", oneUpdate), "200", "")
	b.stop()
	m.overwrite(m.Dir, m.old)
	m.ProgressFile = filepath.Join(t.TempDir(), "b1.pem"+ProgressSuffix)
	m.wantBehind(true)
}

// The log was copied before the last batch, and the birthmark after it.
func TestACopyThatWasMadeAcrossTheLastBatchShows(t *testing.T) {
	m, _ := newTree(t, false)
	b := m.send("p")
	m.overwrite(m.old, m.Dir)
	check(t, os.Remove(filepath.Join(m.old, BirthmarkFile)))
	want(t, post(t, b.Node, "?producer=p&batch=3", oneUpdate), "200", "")
	b.stop()
	m.overwrite(m.Dir, m.old)
	m.wantBehind(true)
}
