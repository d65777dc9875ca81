package setup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/spool"
	"github.com/fernway/treetop/internal/testkit/knownbug"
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
		`access_log ../../../own.log;`:                               true,
		`access_log ../../../own.log own if=$some;`:                  true,
		`access_log /$site.log;`:                                     true,
		`access_log /${site}n.log;`:                                  true,
		`access_log /$site.other;`:                                   false,
		`access_log logs/own.log;`:                                   false,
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
	const part = "access_log /own.log; location /a { SPOOL proxy_pass http://a; }"
	const rest = " location / { proxy_pass http://a; }"
	const own = "location /a { access_log /own.log; proxy_pass http://a; }"
	const twins = "listen 80;" + part + "} server { listen 443; access_log /own.log;" + own
	for _, c := range []struct {
		setUp         bool
		first, second string
		want          int
	}{
		{false, health, health, 0},
		{false, "", health, 1},
		{false, own, own, 1},
		{false, "", "location /files { access_log /own.log; }", 1},
		{false, "location /files { access_log /own.log; }", "location /files { access_log /own.log; }", 0},
		{false, "", inner, 0},
		{false, "", part, 1},
		{false, part, part, 0},
		{true, "", inner, 0},
		{true, part + rest, part + rest, 0},
		{true, part + rest, "slice 1m;" + part + rest, 1},
		{true, part + rest, "access_log /own.log;" + own + rest, 1},
		{true, part + rest, "access_log /own.log; location /a { proxy_pass http://a; }" + rest, 1},
		{true, part + rest, "access_log /own.log; location /a { SPOOL location /a/b { access_log off; } }" + rest, 1},
		{true, part + rest, part + rest + " location /b { proxy_pass http://a; }", 0},
		{true, twins, twins, 0},
		{true, "", "mirror /next;", 1},
		{true, "", inner + " location /a { proxy_pass http://a; }", 1},
		{true, "server_name a;" + health, "server_name b a c;" + health, 0},
		{true, "server_name a;" + health, "server_name b;" + health, 1},
		{true, "server_name a; access_log off;" + rest, "server_name a b; access_log off;" + rest, 1},
		{true, "server_name a b; listen 80; access_log off;" + rest, "server_name a; listen 80; listen 443; access_log off;" + rest, 0},
		{true, "listen 80;" + health, "listen 443;" + health, 0},
		{true, health, health + "} server {" + health, 1},
		{true, "listen 80; access_log off;", "listen [::]:80; access_log off;", 0},
		{true, "listen 80; access_log off; } server { listen 443;", "listen 80; } server { listen 443; access_log off;", 1},
		{true, "SPOOL SPOOL", "SPOOL SPOOL", 1},
		{false, "SPOOL SPOOL", "SPOOL SPOOL", 1},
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

func TestACountedBlockThatIsDeletedFromABypassIsAGap(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2442, "the keeper finds nothing") {
		return
	}
	const rest = "access_log /own.log; location / { proxy_pass http://a; }"
	m := Machine{Root: t.TempDir()}
	w := watchOf(m)
	writeServer(t, m, rest+" location /a { SPOOL proxy_pass http://a; }")
	known, err := Bypasses(m.Root+NginxSettings, w.Spool)
	_, unmade := spool.Keep(w.Spool, 1<<20)
	err = errors.Join(err, unmade, accept(w.Spool, known))
	before, first := w.Look()
	writeServer(t, m, rest)
	if found, second := w.Look(); errors.Join(err, first, second) != nil || len(before) > 0 {
		t.Fatal(before, err, first, second)
	} else if len(found) == 0 {
		t.Error("the keeper finds nothing")
	}
}

func TestAFileThatCannotBeReadHidesNoBypass(t *testing.T) {
	dropRights(t)
	m := Machine{Root: t.TempDir()}
	w := Watch{Spool: m.spool("nginx"), settings: map[string][]string{"nginx": {m.Root + NginxSettings}}}
	secret, broken := m.Root+"/secret", m.Root+"/broken"
	includes := "include " + secret + "; include " + broken + ";"
	writeServer(t, m, includes)
	_, err := spool.Keep(w.Spool, 1<<20)
	expect := func(want int, before ...error) {
		t.Helper()
		if found, unread := w.Look(); errors.Join(before...) != nil || len(found) != want || !errors.Is(unread, os.ErrPermission) {
			t.Fatalf("found %v (%v, %v)", found, unread, before)
		}
	}
	expect(0, err, os.WriteFile(secret, nil, 0), write(broken, `a "`), accept(w.Spool, nil))
	writeServer(t, m, includes+"access_log /own.log;")
	expect(1)
	writeServer(t, m, includes)
	later := time.Now().Add(time.Minute)
	expect(0, os.Chtimes(broken, later, later))
	long := time.Now().Add(-time.Hour)
	expect(1, os.Chtimes(secret, long, long), os.Chtimes(w.Spool+acceptedSuffix, long, long)) // as if it was moved here since
	expect(0, accept(w.Spool, nil))
	expect(1, os.Chtimes(secret, later, later))
}

func TestASetUpRefusesToWriteEachLineTwice(t *testing.T) {
	t.Parallel()
	m := Machine{Root: t.TempDir(), Run: func(context.Context, ...string) (string, error) { return "", nil }}
	writeServer(t, m, "SPOOL SPOOL")
	err := errors.Join(write(m.Root+"/usr/share/treetop/spool/nginx.conf", ""), nginx{m}.install(t.Context()))
	if err == nil || !strings.Contains(err.Error(), "more than once") || exists(nginx{m}.conf()) {
		t.Errorf("the set-up gave %v", err)
	}
}

func TestAWiderConditionIsANewBypassOfSquids(t *testing.T) {
	t.Parallel()
	settings := t.TempDir() + "/squid.conf"
	bypasses := func(more string) []Bypass {
		err := write(settings, "acl health urlpath_regex ^/health\n"+more+"\nacl quiet any-of health\naccess_log none quiet\naccess_log stdio:/a.spool")
		found, unread := SquidsBypasses(settings, "/a.spool")
		if err != nil || len(found) != 1 {
			t.Fatal(found, err, unread)
		}
		return found
	}
	for more, want := range map[string]bool{"acl other src 10.0.0.1": true, "acl health urlpath_regex ^/video": false} {
		list := listOf(bypasses(""))
		if bypasses(more)[0].takeFrom(&list) != want {
			t.Errorf("after %q, its being accepted should be %v", more, want)
		}
	}
}

func TestABypassThatWasNeverLoadedEndsWithItsLine(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/a.spool"
	for _, inSettings := range []bool{false, true, false} {
		if new(loads).stillBypass(path, []string{"worker"}, inSettings) {
			t.Fatal("a new keeper suspects a worker from before the bypass")
		}
	}
}

func TestASetUpEndsABypassOnlyWithAReload(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/a.spool"
	isSuspect := func(inSettings bool, present ...string) bool {
		return new(loads).stillBypass(path, present, inSettings)
	}
	if !isSuspect(true, "old") {
		t.Fatal("a worker with the bypass is not suspect")
	} else if err := accept(path, nil); err != nil || !isSuspect(false, "old") || !isSuspect(false, "old") {
		t.Errorf("a set-up whose reload failed has cleared it (%v)", err)
	} else if isSuspect(false, "old", "new") {
		t.Error("it is still suspect after the set-up's reload")
	}
}

func TestAnEarlierReleasesSetUpExcusesOnlyWhatTheFirstLookFinds(t *testing.T) {
	t.Parallel()
	const own = "location /a { access_log /own.log; proxy_pass http://a; }"
	m := Machine{Root: t.TempDir()}
	w, conf := watchOf(m), m.Root+"/conf"
	look := func(server string) []Bypass {
		writeServer(t, m, server)
		long := time.Now().Add(-time.Hour)
		err := errors.Join(write(conf, ""), os.Chtimes(m.Root+NginxSettings, long, long))
		bypasses, unread := Bypasses(m.Root+NginxSettings, w.Spool)
		if err := errors.Join(err, unread, w.noteUnlogged(w.Spool, conf, bypasses)); err != nil {
			t.Fatal(err)
		}
		found, _ := w.unaccepted(w.Spool, bypasses)
		return found
	}
	if first, later := look(own), look(own+strings.Replace(own, "/a ", "/b ", 1)); len(first) != 0 || len(later) != 1 {
		t.Errorf("found %v, and then %v", first, later)
	}
}

func TestAListWithNoPortsStillExcusesItsServer(t *testing.T) {
	t.Parallel()
	list, b := `server "a" serves`+"\n", Bypass{places: []string{`server "a" port "80" `}}
	if first := b.takeFrom(&list); !first || b.takeFrom(&list) {
		t.Error("it must excuse just one")
	}
}

func TestSquidKeepsItsImplicitLogAtEveryStepOfASetUp(t *testing.T) {
	t.Parallel()
	s := squid{Machine: Machine{Root: t.TempDir()}}
	s.Run = func(context.Context, ...string) (string, error) {
		if text, _ := os.ReadFile(s.conf()); !strings.Contains(string(text), "daemon:") {
			t.Errorf("a kill now would leave %q", text)
		}
		return "", context.Canceled
	}
	err := errors.Join(write(s.Root+SquidSettings, "include "+s.conf()),
		write(s.Root+"/usr/share/treetop/spool/squid.conf", "access_log "+s.spool("squid")+"\n"))
	if failure := s.install(t.Context()); err != nil || !errors.Is(failure, context.Canceled) {
		t.Fatal(err, failure)
	}
}

func TestOnlyAMendEndsAnAcceptance(t *testing.T) {
	t.Parallel()
	const bypass, mended, setUp = "location /a { access_log off; }", "location /a { }", "a set-up"
	m := Machine{Root: t.TempDir()}
	path := m.spool("nginx")
	writeServer(t, m, bypass)
	known, err := Bypasses(m.Root+NginxSettings, path)
	_, unmade := spool.Keep(path, 1<<20)
	for i, step := range []struct {
		server string
		want   int
	}{
		{setUp, 0}, {"", 0}, {bypass, 0}, {bypass + "} server {" + mended, 0}, {bypass, 0},
		{"location /a { include unread; }", 0}, {bypass, 0},
		{"location /a { return 503; }", 0}, {bypass, 0},
		{mended, 0}, {bypass, 1}, {bypass, 1}, {setUp, 0}, {mended, 0}, {bypass, 1},
	} {
		if step.server == setUp {
			time.Sleep(20 * time.Millisecond) // a file's times are coarse
			err = errors.Join(err, accept(path, known))
		} else {
			writeServer(t, m, step.server)
		}
		if found, failure := watchOf(m).Look(); errors.Join(err, unmade) != nil || len(found) != step.want {
			t.Fatalf("step %d found %v (%v)", i, found, errors.Join(err, unmade, failure))
		}
	}
}
