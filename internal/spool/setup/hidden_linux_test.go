package setup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/testkit/knownbug"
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

// bypassBehindASecret writes a bypass to a file that only a secret one includes.
func bypassBehindASecret(t *testing.T, file string) {
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	w, later := watchOf(m), time.Now().Add(time.Minute)
	writeServer(t, m, "include "+m.Root+"/secret;")
	_, err := spool.Keep(w.Spool, 1<<20)
	err = errors.Join(err, os.WriteFile(m.Root+"/secret", []byte("include "+m.Root+"/snippets/*;"), 0),
		write(m.Root+"/snippets/old", "gzip on;"), accept(w.Spool, nil),
		os.Chmod(m.Root+"/secret", 0o600), m.ListSettings("nginx"), os.Chmod(m.Root+"/secret", 0),
		os.Chtimes(w.Spool+acceptedSuffix, later, later.Add(-time.Second)))
	before, _ := w.Look() // it says what it cannot read
	if err := errors.Join(err, write(m.Root+file, "access_log off;"), os.Chtimes(m.Root+file, later, later)); err != nil || len(before) > 0 {
		t.Fatal(before, err)
	}
	if found, _ := w.Look(); len(found) == 0 {
		t.Error("the keeper saw no change")
	}
}

func TestAChangeBehindASecretFileIsAGap(t *testing.T) { bypassBehindASecret(t, "/snippets/old") }

func TestANewFileBehindASecretOneIsAGap(t *testing.T) {
	if knownbug.Open(t, 2227, "the keeper saw no change") {
		return
	}
	bypassBehindASecret(t, "/snippets/new")
}
