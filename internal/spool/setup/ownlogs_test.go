package setup

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestASpoolHasTheRequestsOfItsOwnCachesLogs(t *testing.T) {
	m := Machine{Root: t.TempDir()}
	put := func(path, text string) {
		_ = os.MkdirAll(filepath.Dir(m.Root+path), 0o755)
		if err := os.WriteFile(m.Root+path, []byte(strings.ReplaceAll(text, "~", m.Root)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	want := func(cache string, logs ...string) {
		t.Helper()
		for _, log := range logs {
			if got := m.SpoolOf(m.Root + log); got != map[bool]string{true: m.spool(cache)}[cache != ""] {
				t.Errorf("the spool of %s is %q, want that of %q", log, got, cache)
			}
		}
	}
	const ofNginx, ofSquid, ofVarnish = "/var/log/nginx/access.log", "/logs/squid.log", "/var/log/varnish/varnishncsa.log"
	put(ofNginx, "")
	put(ofVarnish, "")
	put("/etc/nginx/nginx.conf", `http { access_log ~`+ofNginx+` combined if=$treetop_is_request; include treetop/*.conf;
		server { access_log ~/logs/blog.log; }
		server { access_log ~/logs/shop.log; include treetop/*.conf; } }`)
	put("/etc/squid/squid.conf", "access_log daemon:~"+ofSquid+" squid\ninclude ~/etc/squid/conf.d/*.conf\n")
	for _, cache := range Caches {
		put("/var/spool/treetop/"+cache+".spool", "") // as a removal leaves it
	}
	want("", ofNginx, ofSquid, ofVarnish)

	put("/etc/nginx/treetop/spool.conf", "access_log ~/var/spool/treetop/nginx.spool treetop_spool;")
	_ = os.Symlink(m.Root+ofNginx, m.Root+"/link")
	want("nginx", ofNginx, "/logs/shop.log", "/link")
	want("", "/logs/blog.log", ofSquid, ofVarnish)

	put("/etc/squid/conf.d/treetop-spool.conf", "access_log stdio:~/var/spool/treetop/squid.spool\n")
	put("/etc/tmpfiles.d/treetop-spool-varnish.conf", "")
	want("squid", ofSquid)
	want("varnish", ofVarnish)

	put("/etc/nginx/nginx.conf", "http { include missing.conf; }")
	want("nginx", ofNginx)
	put("/var/spool/treetop/nginx.spool.moving", "")
	want("", ofNginx)
}
