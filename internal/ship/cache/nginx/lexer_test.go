package nginx

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
)

var oddSpellings = []string{
	`return 200 a}b;`, `return 200 a};`, `return 200 a}#b;`, `return 200 a"}\"\\;`, `return 200 ${host}};`,
	`return 200 "a}\"{";`, `if ($uri = ${host}) { return 204; }`, "# don't }\n",
	`content_by_lua_block { local t = {}; ngx.say(#t) }`,
	`content_by_lua_block {ngx.say("}", '{', "\"}")}`,
	"content_by_lua_block { -- don't }\n local t = {{1}} --[[ }\n { ]] ngx.say([=[ ]] } ]=]) }",
	`set_by_lua_block $a { return #ngx.var.uri }`,
}

func TestNoSpellingHidesALaterBypass(t *testing.T) {
	t.Parallel()
	for _, odd := range oddSpellings {
		settings := filepath.Join(t.TempDir(), "nginx.conf")
		if err := cache.WriteFile(settings, "http { access_log /a/b.spool; server { location /a { "+odd+" } location /b { access_log off; }\n} }"); err != nil {
			t.Fatal(err)
		}
		got, err := Bypasses(settings, "/a/b.spool")
		if err != nil || len(got) != 1 || got[0].Name != "/b" || got[0].Line != 1+strings.Count(odd, "\n") {
			t.Errorf("after %s the bypasses are %v (%v)", odd, got, err)
		}
	}
}

func TestRespellingKeepsTheLinesOfAFileThatIsCutShort(t *testing.T) {
	t.Parallel()
	for _, odd := range oddSpellings {
		for n := range len(odd) {
			if got := forCrossplane(odd[:n]); strings.Count(got, "\n") != strings.Count(odd[:n], "\n") {
				t.Errorf("%q became %q", odd[:n], got)
			}
		}
	}
}

func TestNoSpellingHidesALaterBuffer(t *testing.T) {
	t.Parallel()
	for _, odd := range oddSpellings {
		settings := filepath.Join(t.TempDir(), "nginx.conf")
		if err := cache.WriteFile(settings, "http { server { location /a { "+odd+" } access_log /log combined buffer=64k flush=5m;\n} }"); err != nil {
			t.Fatal(err)
		}
		if got := delayIn(nginxStart{settings: settings}.readable(), func(string) bool { return true }); got < 5*time.Minute {
			t.Errorf("after %s the delay is %v", odd, got)
		}
	}
}
