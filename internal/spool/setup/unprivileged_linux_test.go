package setup

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// dropRights has this thread give up root's right to read and write. The thread ends with the test.
func dropRights(t *testing.T) {
	runtime.LockOSThread()
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &make([]unix.CapUserData, 2)[0]); err != nil {
		t.Fatal(err)
	}
}

func watchOf(m Machine) *Watch {
	return &Watch{Spool: m.spool("nginx"), settings: map[string][]string{"nginx": {m.Root + NginxSettings}}}
}

func TestAKeeperThatCannotSaveItsListExcusesNoLaterBypass(t *testing.T) {
	if knownbug.Open(t, 1330, "1 before its restart, and 0 after") {
		return
	}
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	w := watchOf(m)
	writeServer(t, m, "")
	_, err := spool.Keep(w.Spool, 1<<20)
	err = errors.Join(err, os.Chmod(filepath.Dir(w.Spool), 0o555))
	defer os.Chmod(filepath.Dir(w.Spool), 0o755)
	_, first := w.Look()
	writeServer(t, m, "location /files { access_log /own.log; }")
	before, second := w.Look()
	after, third := watchOf(m).Look()
	if err := errors.Join(err, first, second, third); err != nil {
		t.Fatal(err)
	} else if len(before) != 1 || len(after) != 1 {
		t.Errorf("it found %d before its restart, and %d after", len(before), len(after))
	}
}

func TestAChmodOfASecretIncludeIsNoBypass(t *testing.T) {
	if knownbug.Open(t, 1331, "the same settings have a bypass") {
		return
	}
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	w, secret := watchOf(m), m.Root+"/secret"
	writeServer(t, m, "include "+secret+";")
	_, err := spool.Keep(w.Spool, 1<<20)
	err = errors.Join(err, os.WriteFile(secret, nil, 0))
	before, _ := w.Look()             // it says that it cannot read the file
	time.Sleep(20 * time.Millisecond) // a file's times are coarse
	if err := errors.Join(err, os.Chmod(secret, 0)); err != nil || len(before) > 0 {
		t.Fatal(err, before)
	}
	if after, _ := w.Look(); len(after) > 0 {
		t.Errorf("the same settings have a bypass: %v", after)
	}
}
