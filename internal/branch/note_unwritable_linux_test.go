package branch

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// whileReadOnly runs f while nobody, not even root, may write to a path from the test's thread.
func (m *machine) whileReadOnly(path string, f func()) {
	runtime.LockOSThread() // the thread ends with the test
	check(m, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &new([2]unix.CapUserData)[0]))
	check(m, os.Chmod(path, 0o500))
	defer func() { check(m, os.Chmod(path, 0o700)) }()
	f()
}

func TestANoteThatWasNotKeptUpExplainsNoRestore(t *testing.T) {
	m := newMachine(t)
	restore := m.backUp()
	m.whileReadOnly(m.ProgressFile, func() { m.send("late").stop() })
	restore()
	m.wantBehind(true)
	m.wantBehind(true)
}

func TestANoteThatIsKeptUpAgainExplainsARestore(t *testing.T) {
	m := newMachine(t)
	restore := m.backUp()
	m.whileReadOnly(m.ProgressFile, func() { m.send("late").stop() })
	m.wantOwed(nil)
	restore()
	m.wantOwed(map[string]uint64{"late": 1})
	m.send("late").stop()
	m.wantOwed(nil)
}

// The data folder is then lost, so only the identity's folder and an earlier backup survive.
func TestARunBesideAReadOnlyIdentityFolderIsTheTwinOfNone(t *testing.T) {
	m := newMachine(t)
	restore := m.backUp()
	folder := filepath.Dir(m.ProgressFile)
	survivors := func() map[string]string {
		files := map[string]string{}
		names, err := fs.Glob(os.DirFS(folder), "*")
		check(t, err)
		for _, name := range names {
			path := filepath.Join(folder, name)
			text, err := os.ReadFile(path)
			check(t, err)
			files[name] = birthOf(path) + " " + string(text)
		}
		return files
	}
	m.whileReadOnly(folder, func() {
		m.whileReadOnly(m.ProgressFile, func() {
			harmless := survivors()
			m.send("late").stop()
			if len(harmless) != 2 || !maps.Equal(survivors(), harmless) {
				t.Error("something shows the lost batch, so the loss must be noticed")
			}
		})
	})
	restore()
	m.wantOwed(nil)
}

func TestAFullIdentityFolderStopsNoUpdates(t *testing.T) {
	m := newMachine(t)
	folder := t.TempDir()
	runtime.LockOSThread() // only this thread has the mount, and it ends with the test
	err := unix.Unshare(unix.CLONE_NEWNS)
	if err == nil {
		err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "")
	}
	if err != nil {
		knownbug.Lacks(t, "this user cannot mount a small disk")
	}
	check(t, unix.Mount("none", folder, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { check(t, unix.Unmount(folder, unix.MNT_DETACH)) })
	filler := filepath.Join(folder, "filler")
	if err := os.WriteFile(filler, make([]byte, 1<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("the disk is not full: %v", err)
	}
	m.ProgressFile = filepath.Join(folder, "b1.pem"+ProgressSuffix)
	m.send("p").stop()
	m.send("p").stop()
	m.wantOwed(nil)

	// The first start with room begins the note.
	check(t, os.Remove(filler))
	m.wantOwed(nil)
	check(t, os.RemoveAll(m.Dir))
	m.wantOwed(map[string]uint64{"p": 5, "q": 1})
}
