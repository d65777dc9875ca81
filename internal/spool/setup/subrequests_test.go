package setup

import (
	"strings"
	"testing"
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
