package nginx

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestWhichLogsGetARequestTwice(t *testing.T) {
	for http, want := range map[string]bool{
		"LOG; LOG other; server { }":                       true,
		"LOG; include more.conf; server { }":               true,
		"LOG; access_log /logs//a.log; server { }":         true,
		"server { location / { LOG; LOG other; } }":        true,
		"server { LOG; LOG other if=$failed; }":            true,
		"server { LOG one if=$ok; LOG other if=$ok; }":     true,
		"server { LOG one if=$ok; LOG other if=$failed; }": false,
		"LOG; server { LOG other; location / { LOG; } }":   false,
		"LOG; LOG other; server { LOG; }":                  false,
		"server { LOG; access_log /logs/b.log; }":          false,
		"server { LOG; LOG other; access_log off; }":       false,
	} {
		m := cache.Machine{Root: t.TempDir()}
		logs := m.Root + "/etc/nginx"
		settings := strings.NewReplacer("LOG", "access_log "+logs+"/a.log", "/logs", logs).Replace(http)
		err := errors.Join(cache.WriteFile(m.Root+Settings, "http { "+settings+" }"),
			cache.WriteFile(m.Root+"/etc/nginx/more.conf", "access_log "+logs+"/a.log other;"))
		if err != nil {
			t.Fatal(err)
		}
		has := func(log string) bool { return errors.Is(ExtraLines(m, log, time.Time{}), ErrDoubled) }
		places := Doubled(m.Root+Settings, logs+"/a.log")
		if has(logs+"/a.log") != want || has(logs+"/a.log.2.gz") != want || has(logs+"/b.log") || (len(places) == 2) != want {
			t.Errorf("%s: want %t, and the lines are %v", http, want, places)
		}
	}
}
