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

func TestAShipperDoubtsASecretIncludeOnlyIfNoKeeperHasReadIt(t *testing.T) {
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	keeper, secret := watchOf(m), m.Root+"/secret"
	writeServer(t, m, "include "+secret+";")
	_, err := spool.Keep(keeper.Spool, 1<<20)
	for i, kept := range []bool{true, true, false} {
		later := time.Now().Add(time.Duration(i+1) * time.Hour)
		err = errors.Join(err, write(secret, "proxy_set_header Key a;"), os.Chmod(secret, 0o600), os.Chtimes(secret, later, later))
		if kept {
			_, unread := keeper.Look()
			err = errors.Join(err, unread)
		}
		if err := errors.Join(err, os.Chmod(secret, 0)); err != nil {
			t.Fatal(err)
		}
		if found, _ := (&Watch{Spool: keeper.Spool, StandIn: true}).Look(); len(found) == 0 != kept {
			t.Errorf("after renewal %d the shipper finds %v", i, found)
		}
	}
}

func TestANewWatchKnowsWhichSettingsNamedTheSpool(t *testing.T) {
	t.Parallel()
	m := Machine{Root: t.TempDir()}
	path, moved := m.spool("nginx"), m.Root+"/moved.conf"
	writeServer(t, m, "")
	_, err := spool.Keep(path, 1<<20)
	expect := func(want int, w *Watch, before ...error) {
		t.Helper()
		if found, err := w.Look(); errors.Join(append(before, err)...) != nil || len(found) != want {
			t.Fatalf("found %v (%v, %v)", found, err, before)
		}
	}
	expect(0, watchOf(m), err)
	expect(1, &Watch{Spool: path}, os.Rename(m.Root+NginxSettings, moved), write(m.Root+NginxSettings, "http {}"))
	expect(1, &Watch{Spool: path, StandIn: true})
	expect(0, &Watch{Spool: path, settings: map[string][]string{"nginx": {moved}}})
	expect(0, &Watch{Spool: path})
}
