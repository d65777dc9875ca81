package setup

import (
	"strings"
	"testing"
)

func TestOnlyLogsWithJustTheSameRequestsAreTwins(t *testing.T) {
	for http, want := range map[string]string{
		"A B server { access_log off; }":            "/logs/b",
		"server { A B access_log /logs/c; } A B":    "/logs/b",
		"server { A } server { B }":                 "",
		"A B server { B }":                          "",
		"A B server { access_log /logs/a x if=1; }": "",
		"A access_log /logs/b x if=1;":              "",
		"A B include absent.conf;":                  "",
		"A access_log /logs/b.spool;":               "",
	} {
		m := Machine{Root: t.TempDir()}
		text := strings.NewReplacer("A", "access_log /logs/a;", "B", "access_log /logs/b json;").Replace(http)
		if err := write(m.Root+NginxSettings, "http { "+text+" }"); err != nil {
			t.Fatal(err)
		}
		if got := strings.Join(m.TwinLogs("/logs/a"), " "); got != want {
			t.Errorf("%s gives the twins %q", http, got)
		}
	}
}
