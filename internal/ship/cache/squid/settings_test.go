package squid

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestSquidsSettingsSayWhichLogHasADaemon(t *testing.T) {
	for settings, want := range map[string]bool{
		"# access_log stdio:~/var/log/squid/access.log\n":       true,
		"access_log \\\n daemon:~/var/log/squid/access.log\n":   true,
		"access_log daemon:~/link squid\n":                      true,
		"access_log stdio:~/var/log/squid/access.log squid\n":   false,
		"access_log daemon:~/var/log/squid/another.log squid\n": false,
		"access_log none\n": false,
	} {
		m := cache.Machine{Root: t.TempDir()}
		if err := errors.Join(
			cache.WriteFile(m.Root+"/etc/squid/squid.conf", "include "+m.Root+"/etc/squid/conf.d/*.conf\n"),
			cache.WriteFile(m.Root+"/etc/squid/conf.d/log.conf", strings.ReplaceAll(settings, "~", m.Root)),
			os.Symlink("var/log/squid/access.log", m.Root+"/link"),
		); err != nil {
			t.Fatal(err)
		}
		if seen, expected := (squid{Machine: m}).daemonsOf(m.Root + "/var/log/squid/access.log"); seen != "" || expected != want {
			t.Errorf("with %q, it sees %q, and expects a daemon: %t", settings, seen, expected)
		}
	}
}
