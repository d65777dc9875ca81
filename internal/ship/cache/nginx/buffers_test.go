package nginx

import (
	"math"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestLogDelayIsThatOfTheLogsOwnBuffer(t *testing.T) {
	for options, want := range map[string]time.Duration{
		"": 0, "if=$x": 0, "buffer=64k flush=5m": 5 * time.Minute, "flush=1m500ms gzip": 60500 * time.Millisecond,
		"buffer=64k flush=3": 3 * time.Second, "buffer=64k": math.MaxInt64, "gzip=9": math.MaxInt64,
	} {
		m := cache.Machine{Root: t.TempDir()}
		text := "http { access_log /other.log main buffer=1k; server { access_log /a.log main " + options + "; } }"
		if err := cache.WriteFile(m.Root+"/etc/nginx/nginx.conf", text); err != nil {
			t.Fatal(err)
		}
		if got := (&loadedSettings{Machine: m}).Delay("/a.log"); got != want {
			t.Errorf("%q gives %v, want %v", options, got, want)
		}
	}
}

func TestLongestDelayIsOfAnyLogOfTheSameNginx(t *testing.T) {
	m := cache.Machine{Root: t.TempDir()}
	text := "http { access_log /a.spool ours; server { access_log /a.log main buffer=64k flush=5m; access_log /b.log main gzip flush=1s; } }"
	if err := cache.WriteFile(m.Root+"/etc/nginx/nginx.conf", text); err != nil {
		t.Fatal(err)
	}
	for log, want := range map[string]time.Duration{"/a.spool": 5 * time.Minute, "/squid.spool": 0} {
		if got := (nginx{Machine: m}).longestDelay(log); got != want {
			t.Errorf("%s gives %v, want %v", log, got, want)
		}
	}
}

func TestOnlyAReloadEndsABuffer(t *testing.T) {
	was := buffer{Delay: time.Minute, Workers: []string{"old"}}
	for name, c := range map[string]struct {
		now  buffer
		want time.Duration
	}{
		"a reload":                    {buffer{Workers: []string{"new"}}, 0},
		"a stop":                      {buffer{}, 0},
		"an old worker that goes on":  {buffer{Workers: []string{"new", "old"}}, time.Minute},
		"a killed worker's successor": {buffer{Workers: []string{"new"}, Killed: 1}, time.Minute},
	} {
		if got := c.now.after(was).Delay; got != c.want {
			t.Errorf("%s leaves %v, want %v", name, got, c.want)
		}
	}
}
