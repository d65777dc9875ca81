package nginx

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestWhichLogsGetSubrequests(t *testing.T) {
	for http, want := range map[string]bool{
		"ON server { LOG; location / { slice 1m; } }":                                          true,
		"ON LOG x if=$loggable; server { auth_request /a; }":                                   true,
		"ON server { LOG; }":                                                                   false,
		"server { LOG; slice 1m; }":                                                            false,
		"ON server { LOG; } server { slice 1m; }":                                              false,
		"ON server { LOG; slice 1m; log_subrequest off; }":                                     false,
		"ON LOG; access_log /logs/nginx.spool; server { slice 1m; }":                           true,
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
		m := cache.Machine{Root: t.TempDir()}
		text := strings.NewReplacer("ON", "log_subrequest on;", "LOG", "access_log /logs/a.log").Replace(http)
		if err := cache.WriteFile(m.Root+Settings, "http { "+text+" }"); err != nil {
			t.Fatal(err)
		}
		has := func(log string) bool { return errors.Is(ExtraLines(m, log, time.Time{}), ErrSubrequests) }
		if has("/logs/a.log") != want || has("/logs/a.log.2.gz") != want || has("/logs/b.log") {
			t.Errorf("%s: want %t", http, want)
		}
	}
}
