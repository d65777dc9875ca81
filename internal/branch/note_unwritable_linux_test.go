package branch

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// wantRefusals has a branch refuse every kind of update, and name its note.
func (m *machine) wantRefusals(b running) {
	m.Helper()
	for _, query := range []string{"", "?producer=p&batch=3", "?producer=late&batch=1"} {
		want(m.T, post(m, b.Node, query, oneUpdate), "503", ProgressSuffix)
	}
	want(m.T, call(m, b.Node, "GET", "/readyz", "", nil), "503", "")
}

func TestARefusalBesideAReadOnlyNoteLeavesNothingBehind(t *testing.T) {
	m := newMachine(t)
	restore := m.backUp()
	unlock := m.lockNote()
	b := m.send()
	m.wantRefusals(b)
	b.stop()
	unlock()
	b = m.send("late")
	if seq := b.store.Seq(); seq != 5 {
		t.Errorf("it has %d batches", seq)
	}
	b.stop()
	restore()
	m.wantOwed(map[string]uint64{"late": 1})
}

func TestANoteThatAnotherHasWrittenSinceTheStartIsNotOverwritten(t *testing.T) {
	m := newMachine(t)
	first := m.send()
	m.Dir = m.old
	second := m.send()
	want(t, post(t, first.Node, "?producer=late&batch=1", oneUpdate), "200", "")
	first.stop()
	want(t, post(t, second.Node, "?producer=p&batch=2", oneUpdate), "503", "restart")
	second.stop()
	m.wantOwed(map[string]uint64{"p": 3, "q": 1, "late": 1})
}

func TestANoteBeginsOnceItsFolderHasRoom(t *testing.T) {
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
	n := &noteFile{identity: m.Identity, path: filepath.Join(folder, "b1.pem"+ProgressSuffix)}
	defer n.close()
	if err := n.ready(); !errors.Is(err, unix.ENOSPC) {
		t.Errorf("on a full disk, ready = %v", err)
	}
	check(t, os.Remove(filler))
	check(t, n.ready())
	check(t, n.write(noteLine{Serial: 1}))
}
