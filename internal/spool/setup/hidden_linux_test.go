package setup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/spool"
)

func TestSettingsInAHiddenFolderAreAGap(t *testing.T) {
	dropRights(t)
	for _, include := range []string{"/sites/a/b.conf", "/sites/a/*.conf", "/sites/*/b.conf", "/sit*/a/*", "/link", "/lin*"} {
		m := Machine{Root: t.TempDir()}
		w, site := watchOf(m), m.Root+"/sites/a/b.conf"
		writeServer(t, m, "include "+m.Root+include+";")
		_, err := spool.Keep(w.Spool, 1<<20)
		err = errors.Join(err, write(site, "listen 80;"), os.Symlink(site, m.Root+"/link"), accept(w.Spool, nil), os.Chmod(m.Root+"/sites", 0))
		hidden, _ := w.Look() // it says what it cannot read
		err = errors.Join(err, os.Chmod(m.Root+"/sites", 0o755))
		if shown, failure := w.Look(); errors.Join(err, failure) != nil || len(hidden) == 0 || len(shown) > 0 {
			t.Errorf("%s: found %v, and then %v (%v, %v)", include, hidden, shown, err, failure)
		}
	}
}

func TestASetUpRefusesSettingsThatCouldChangeUnseen(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can look with another's rights")
	}
	for closed, refused := range map[string]bool{"/sites": true, "/sites/a": true, "/secret": false} {
		m := Machine{Root: t.TempDir()}
		writeServer(t, m, "include "+m.Root+"/sites/*;")
		err := errors.Join(write(m.Root+"/sites/a", "include "+m.Root+"/secret;"), write(m.Root+"/secret", "listen 80;"),
			os.Chmod(filepath.Dir(m.Root), 0o755), os.Chmod(m.Root+closed, 0o750))
		if err != nil {
			t.Fatal(err)
		}
		err = watchedCaches[0].checkSight(m.Root+NginxSettings, m.spool("nginx"), func(look func()) error { return asGroup(1, look) })
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), m.Root+closed) {
			t.Errorf("with %s closed: %v", closed, err)
		}
	}
}

func TestASetUpRefusesASecretFileWhoseGlobMatchesNothingYet(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can look with another's rights")
	}
	m := Machine{Root: t.TempDir()}
	writeServer(t, m, "include "+m.Root+"/secret;")
	err := errors.Join(os.WriteFile(m.Root+"/secret", []byte("include "+m.Root+"/snippets/*;"), 0o600), os.Chmod(filepath.Dir(m.Root), 0o755))
	if err != nil {
		t.Fatal(err)
	}
	err = watchedCaches[0].checkSight(m.Root+NginxSettings, m.spool("nginx"), func(look func()) error { return asGroup(1, look) })
	if err == nil || !strings.Contains(err.Error(), m.Root+"/secret") {
		t.Errorf("the check ended with %v", err)
	}
}

// expectBehindASecret changes a file of each cache's settings, in which only a secret file includes the snippets.
func expectBehindASecret(t *testing.T, file, text string, isGap bool) {
	t.Helper()
	dropRights(t)
	for _, c := range watchedCaches {
		m := Machine{Root: t.TempDir()}
		w := &Watch{Spool: m.spool(c.name), settings: map[string][]string{c.name: {m.Root + c.settings}}}
		include := func(path string) string {
			return "include " + m.Root + path + map[string]string{"nginx": ";"}[c.name] + "\n"
		}
		open, later := include("/secret")+include("/open/*"), time.Now().Add(time.Hour)
		writeServer(t, m, open)
		_, err := spool.Keep(w.Spool, 1<<20)
		err = errors.Join(err, write(m.Root+SquidSettings, "access_log stdio:"+w.Spool+" format\n"+open),
			write(m.Root+"/secret", include("/snippets/*")+include("/sites/*/extra")),
			write(m.Root+"/snippets/old", "gzip on;"), write(m.Root+"/snippets/empty", ""), write(m.Root+"/open/empty", ""),
			accept(w.Spool, nil), m.ListSettings(c.name), os.Chmod(m.Root+"/secret", 0),
			os.Chtimes(w.Spool+acceptedSuffix, later, later.Add(-time.Second)))
		before, _ := w.Look() // it says what it cannot read
		if err := errors.Join(err, write(m.Root+file, text), os.Chtimes(m.Root+file, later, later)); err != nil || len(before) > 0 {
			t.Fatal(before, err)
		}
		if found, _ := w.Look(); (len(found) > 0) != isGap {
			t.Errorf("after a change to %s, %s's keeper found %v", file, c.name, found)
		}
	}
}

func TestAChangeBehindASecretFileIsAGap(t *testing.T) {
	expectBehindASecret(t, "/snippets/old", "access_log off;", true)
}

func TestANewFileBehindASecretOneIsAGap(t *testing.T) {
	for _, file := range []string{"/snippets/new", "/snippets/empty", "/sites/new/extra"} {
		expectBehindASecret(t, file, "access_log off;", true)
	}
}

func TestAChangeBesideASecretFileIsNoGap(t *testing.T) {
	for _, file := range []string{"/open/new", "/open/empty", "/snippets/.swap", "/sites/new/other"} {
		expectBehindASecret(t, file, "# nothing", false)
	}
}

func TestASecretFileThatIncludesNothingHidesNoOther(t *testing.T) {
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	w, later := watchOf(m), time.Now().Add(time.Hour)
	secret, snippet := m.Root+"/secret", m.Root+"/snippet"
	writeServer(t, m, "include "+secret+"; include "+snippet+";")
	_, err := spool.Keep(w.Spool, 1<<20)
	err = errors.Join(err, write(secret, "gzip on;"), write(snippet, "deny all;"), accept(w.Spool, nil), m.ListSettings("nginx"),
		os.Chmod(secret, 0), os.Chtimes(w.Spool+acceptedSuffix, later, later.Add(-time.Second)))
	writeServer(t, m, "include "+secret+";")
	if err := errors.Join(err, os.Chtimes(snippet, later, later)); err != nil {
		t.Fatal(err)
	} else if found, _ := w.Look(); len(found) > 0 {
		t.Errorf("the keeper found %v", found)
	}
}
