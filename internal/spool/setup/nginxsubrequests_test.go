package setup

import (
	"strings"
	"testing"
)

func TestSubrequestsAreLoggedOnlyIfNeededAndHarmless(t *testing.T) {
	t.Parallel()
	const logged = "slice 1m; log_format own '$request' '${A}'; access_log /own.log own"
	for settings, want := range map[string]string{
		"auth_request /a; map $status $a {} access_log /e.log combined if=$a;": "off",
		"ssi on; map $status $a {} access_log /e.log combined if=$a;":          "refused",
		"server { location / { slice 1m; } }":                                  "on",
		"server { access_log /own.log; location / { slice 1m; } }":             "on",
		"server { location / { mirror /next; } }":                              "on",
		"server { location / { js_content a.b; } }":                            "on",
		"server { log_subrequest off; slice 1m; }":                             "off",
		"log_subrequest on; slice 1m;":                                         "off",
		logged + "; map $uri $a {}":                                            "refused",
		logged + "; map $uri $a { volatile; }":                                 "on",
		logged + " if=$treetop_is_request; map $uri $a {}":                     "on",
		logged + "; map $remote_addr $a { ~(?<net>.*):.* $net; }":              "on",
		logged + "; map $host $a { default $args; }":                           "refused",
		logged + "; map $b $a { volatile; } map $uri $b { default $a; }":       "refused",
		"ssi on; log_format own $sent_http_etag; access_log /own.log own;":     "refused",
	} {
		n := nginx{Machine{Root: t.TempDir()}}
		if err := write(n.Root+NginxSettings, "http { access_log /a.log; "+settings+" }"); err != nil {
			t.Fatal(err)
		}
		got := "off"
		if text, err := n.fit(t.Context(), "log_subrequest on;\n"); err != nil {
			got = "refused"
		} else if strings.Contains(text, "log_subrequest") {
			got = "on"
		}
		if got != want {
			t.Errorf("%s: ours is %s, and should be %s", settings, got, want)
		}
	}
}

func TestOnlySettingsWithSubrequestsKeepTheirValues(t *testing.T) {
	t.Parallel()
	for server, want := range map[string]bool{"": false, "auth_request /a;": true, "slice 1m;": true, "access_by_lua_file a;": true} {
		settings := t.TempDir() + "/nginx.conf"
		err := write(settings, "http { log_subrequest on; log_format own $sent_http_etag; access_log /own.log own; server { "+server+" } }")
		if kept := KeptFromSubrequests(settings); err != nil || (kept != nil) != want {
			t.Errorf("%q: %v (%v)", server, kept, err)
		}
	}
}
