package setup

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestWhichLogsGetSubrequests(t *testing.T) {
	for http, want := range map[string]bool{
		"ON server { LOG; location / { slice 1m; } }":                                          true,
		"ON LOG x if=$loggable; server { auth_request /a; }":                                   true,
		"ON server { LOG; }":                                                                   false,
		"server { LOG; slice 1m; }":                                                            false,
		"ON server { LOG; } server { slice 1m; }":                                              false,
		"ON server { LOG; slice 1m; log_subrequest off; }":                                     false,
		"ON LOG; access_log /logs/nginx.spool; server { slice 1m; }":                           false,
		"ON server { LOG x if=$treetop_is_request; slice 1m; }":                                false,
		"ON map $status $ok { default $treetop_is_request; } server { LOG x if=$ok; ssi on; }": false,

		"ON server { LOG; auth_request /a; location = /a { access_log off; } location ~ a { } }":    false,
		"ON server { LOG; mirror /a/b?c; location /a { log_subrequest off; } location / { } }":      false,
		"ON server { LOG; add_after_body /a; location /a { access_log off; } location ~ php$ { } }": false,
		"ON auth_request /a; server { LOG; auth_request off; }":                                     false,
		"ON server { LOG; auth_request /a; location /a { access_log off; } location ~ a$ { } }":     true,
		"ON server { LOG; mirror /b; mirror /a; location /a { access_log off; } }":                  true,
		"ON server { LOG; auth_request /a; location /a { access_log off; rewrite ^ /b last; } }":    true,
		"ON server { LOG; location = /a { } location / { auth_request /a; log_subrequest off; } }":  true,
		"ON server { LOG; mirror /a; location /a { access_log off; rewrite ^ /b break; } }":         false,
		"ON server { LOG; mirror /a; location /a { access_log off; } rewrite ^ /b break; }":         true,
		"ON server { LOG; mirror /a; location /a { access_log off; } if ($x) { rewrite ^ /b; } }":   true,
		"ON error_page 502 /b; server { LOG; mirror /a; location /a { access_log off; } }":          true,
		"ON server { LOG; mirror /a; location /a { access_log off; proxy_pass http://a; } }":        true,
		"ON server { LOG; mirror /a/; location /a { access_log off; } }":                            true,
		"ON server { location /a { LOG; } location / { ssi on; } }":                                 true,
	} {
		m := Machine{Root: t.TempDir()}
		text := strings.NewReplacer("ON", "log_subrequest on;", "LOG", "access_log /logs/a.log").Replace(http)
		if err := write(m.Root+NginxSettings, "http { "+text+" }"); err != nil {
			t.Fatal(err)
		}
		if m.LogsSubrequests("/logs/a.log") != want || m.LogsSubrequests("/logs/a.log.2.gz") != want || m.LogsSubrequests("/logs/b.log") {
			t.Errorf("%s: want %t", http, want)
		}
	}
}

func TestALogBesideASpoolHasSubrequestsOnceThatHasLines(t *testing.T) {
	m := Machine{Root: t.TempDir()}
	log, path, long := m.Root+"/a.log", m.spool("nginx"), time.Now().Add(-time.Hour)
	writeServer(t, m, "log_subrequest on; slice 1m; SPOOL access_log "+log+";")
	expect := func(log string, want bool, before ...error) {
		t.Helper()
		if err := errors.Join(before...); err != nil || m.LogsSubrequests(log) != want {
			t.Errorf("%s: want %t (%v)", log, want, err)
		}
	}
	header := strings.Repeat(" ", 4095) + "\n"
	expect(log, false, write(path, header), write(log, "a line\n"))
	expect(log, true, write(path, header+"a line\n"), write(log, "a line\n"))
	expect(log+".before-spool", false, write(log+".before-spool", "a line\n"))
	expect(log+".1", true, write(log+".1", "a line\n"))
	expect(log+".1", false, os.Chtimes(log+".1", long, long))
}

func TestALogFromBesideAnEarlierSpoolHasSubrequests(t *testing.T) {
	if knownbug.Open(t, 2440, "the log passes for clean") {
		return
	}
	m := Machine{Root: t.TempDir()}
	log, path := m.Root+"/a.log", m.spool("nginx")
	writeServer(t, m, "log_subrequest on; slice 1m; SPOOL access_log "+log+";")
	header := strings.Repeat(" ", 4095) + "\n"
	if err := errors.Join(write(path, header+"a line\n"), write(log+".1", "a line\n"), os.Remove(path), write(path, header)); err != nil {
		t.Fatal(err)
	} else if !m.LogsSubrequests(log + ".1") {
		t.Error("the log passes for clean")
	}
}

func writeServer(t *testing.T, m Machine, server string) {
	t.Helper()
	text := strings.ReplaceAll("http { SPOOL server { "+server+" } }", "SPOOL", "access_log "+m.spool("nginx")+" format;")
	if err := errors.Join(write(m.Root+NginxSettings, text), os.MkdirAll(filepath.Dir(m.spool("nginx")), 0o755)); err != nil {
		t.Fatal(err)
	}
}
