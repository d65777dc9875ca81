package setup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/spool"
)

func writeServer(t *testing.T, m Machine, server string) {
	t.Helper()
	text := strings.ReplaceAll("http { SPOOL server { "+server+" } }", "SPOOL", "access_log "+m.spool("nginx")+" format;")
	if err := errors.Join(write(m.Root+NginxSettings, text), os.MkdirAll(filepath.Dir(m.spool("nginx")), 0o755)); err != nil {
		t.Fatal(err)
	}
}

func TestAMoveRefusesEachBlockThatTheFollowedLogCounts(t *testing.T) {
	t.Parallel()
	for server, refused := range map[string]bool{
		`access_log /own.log own if=$some;`:                          true,
		`access_log off; location /a { access_log /own.log; }`:       true,
		`access_log off; location /a { access_log /own.log; SPOOL }`: false,
		`access_log /own.log own if=$some; SPOOL`:                    false,
		`access_log /other.log;`:                                     false,
	} {
		m := Machine{Root: t.TempDir()}
		writeServer(t, m, server)
		if err := (nginx{m}).beforeCut("/own.log"); (err != nil) != refused {
			t.Errorf("%s: %v", server, err)
		}
	}
}

func TestOnlyABypassThatWasNotAcceptedIsFound(t *testing.T) {
	t.Parallel()
	const health = "location /health { access_log off; }"
	m := Machine{Root: t.TempDir()}
	w := Watch{Spool: m.spool("nginx"), settings: map[string][]string{"nginx": {m.Root + NginxSettings}}}
	writeServer(t, m, health)
	known, err := Bypasses(m.Root+NginxSettings, w.Spool)
	_, unmade := spool.Keep(w.Spool, 1<<20)
	if err := errors.Join(err, unmade, accept(w.Spool, known)); err != nil {
		t.Fatal(err)
	}
	for server, want := range map[string]int{
		"\n\n" + health: 0,
		"log_subrequest off; location /a { proxy_pass http://a; }":           0,
		"log_subrequest off; location /a { slice 1m; proxy_pass http://a; }": 1,
		"log_subrequest off; location /a { log_subrequest on; slice 1m; }":   0,
		"log_subrequest on; ssi on; location /a { log_subrequest off; }":     1,
		health + " location /a { access_log /a.log; SPOOL }":                 0,
		health + " location /a { access_log /a.log; }":                       1,
		"location /health { access_log off; proxy_pass http://a; }":          1,
	} {
		writeServer(t, m, server)
		if found, err := w.Look(); err != nil || len(found) != want {
			t.Errorf("%s: found %v (%v)", server, found, err)
		}
	}
}

func TestWhatWasAlwaysLeftOutIsNoGap(t *testing.T) {
	t.Parallel()
	const health = "location /health { access_log off; proxy_pass http://a; }"
	const inner = "access_log /own.log; location / { SPOOL proxy_pass http://a; }"
	const own = "location /a { access_log /own.log; proxy_pass http://a; }"
	for _, c := range []struct {
		setUp         bool
		first, second string
		want          int
	}{
		{false, health, health, 0},
		{false, "", health, 1},
		{false, own, own, 1},
		{false, "", "access_log /own.log; location /a { SPOOL proxy_pass http://a; }", 0},
		{true, "", inner, 0},
		{true, "", inner + " location /a { proxy_pass http://a; }", 1},
		{true, "server_name a;" + health, "server_name b a c;" + health, 0},
		{true, "server_name a;" + health, "server_name b;" + health, 1},
	} {
		m := Machine{Root: t.TempDir()}
		path := m.spool("nginx")
		look := func() ([]Bypass, error) { // as a keeper that has just started
			return (&Watch{Spool: path, settings: map[string][]string{"nginx": {m.Root + NginxSettings}}}).Look()
		}
		writeServer(t, m, c.first)
		_, err := spool.Keep(path, 1<<20)
		if c.setUp {
			known, unread := Bypasses(m.Root+NginxSettings, path)
			err = errors.Join(err, unread, accept(path, known))
		}
		_, first := look()
		writeServer(t, m, c.second)
		found, second := look()
		if err := errors.Join(err, first, second); err != nil || len(found) != c.want {
			t.Errorf("%+v: found %v (%v)", c, found, err)
		}
	}
}
