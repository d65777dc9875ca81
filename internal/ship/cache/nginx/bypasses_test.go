package nginx

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestBypasses(t *testing.T) {
	t.Parallel()
	for site, want := range map[string]string{
		`server { location / { proxy_pass http://a; } }`:                                              "",
		`upstream a { server 127.0.0.1; }`:                                                            "",
		"server { # access_log off;\n return 200 '} access_log off;'; }":                              "",
		`server { access_log /own.log; include treetop/*.conf; }`:                                     "",
		`server { access_log /own.log; access_log "/a//b.spool" format; }`:                            "",
		`server { include absent/*.conf; unknown_module on; }`:                                        "",
		"server {}\nserver { server_name a b; access_log /own.log; }":                                 "site:2 server a b",
		`server { access_log off; include treetop/*.conf; }`:                                          "site:1 server ",
		`server { access_log /a/b.spool format if=$some; }`:                                           "site:1 server ",
		`server { access_log /own.log; location /a {} }`:                                              "site:1 server ",
		`server { location /a { location /a/b { access_log off; } } }`:                                "site:1 location /a/b",
		`server { location / { if ($bot) { access_log /bots.log; } } }`:                               "site:1 if $bot",
		"server { location /a { log_by_lua_block { -- don't\n a(); } } }\nserver { access_log off; }": "site:3 server ",
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{
			"nginx.conf":         "events {} stream { server {} } http { include sites/*; include treetop/*.conf; }",
			"treetop/spool.conf": "access_log /a/b.spool format;",
			"sites/.old":         "server { access_log off; } }",
			"sites/site":         site,
		} {
			if err := cache.WriteFile(filepath.Join(dir, name), text); err != nil {
				t.Fatal(err)
			}
		}
		bypasses, err := Bypasses(filepath.Join(dir, "nginx.conf"), "/a/b.spool")
		var got []string
		for _, b := range bypasses {
			got = append(got, fmt.Sprintf("%s:%d %s %s", filepath.Base(b.File), b.Line, b.Block, b.Name))
		}
		if err != nil || strings.Join(got, ", ") != want {
			t.Errorf("%s\nhas the bypasses %q, want %q (%v)", site, got, want, err)
		}
	}
}
