package setup

import (
	"math"
	"testing"
	"time"
)

func TestLogDelayIsThatOfTheLogsOwnBuffer(t *testing.T) {
	for options, want := range map[string]time.Duration{
		"": 0, "if=$x": 0, "buffer=64k flush=5m": 5 * time.Minute, "flush=1m500ms gzip": 60500 * time.Millisecond,
		"buffer=64k flush=3": 3 * time.Second, "buffer=64k": math.MaxInt64, "gzip=9": math.MaxInt64,
	} {
		m := Machine{Root: t.TempDir()}
		text := "http { access_log /other.log main buffer=1k; server { access_log /a.log main " + options + "; } }"
		if err := write(m.Root+"/etc/nginx/nginx.conf", text); err != nil {
			t.Fatal(err)
		}
		if got := (&Buffers{Machine: m}).Delay("/a.log"); got != want {
			t.Errorf("%q gives %v, want %v", options, got, want)
		}
	}
}
