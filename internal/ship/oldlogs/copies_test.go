package oldlogs

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/lab/testkit/tier"
	"github.com/fernway/treetop/internal/ship/accesslog"
)

func TestFilesThatShareLinesAreRefused(t *testing.T) {
	log := func(from, to, perSecond, keys int) (text string) {
		for i := from; i < to; i++ {
			at := time.Unix(1.7e9+int64(i/perSecond), 0).UTC().Format("02/Jan/2006:15:04:05 -0700")
			text += fmt.Sprintf("192.0.2.1 - - [%s] \"GET /%d HTTP/1.1\" 200 10\n", at, i%keys)
		}
		return text
	}
	for name, c := range map[string]struct {
		a, b    string
		refused bool
	}{
		"a tail":                       {log(0, 2000, 1, 9), log(500, 2000, 1, 9), true},
		"a tail from the first second": {log(0, 2000, 5000, 999), log(500, 2000, 5000, 999), true},
		"a tail with a cut start":      {log(0, 200, 1, 9), log(50, 200, 1, 9)[1:], true},
		"a log that starts late":       {log(5, 6, 1, 9) + log(0, 200, 1, 9), log(1, 200, 1, 9), true},
		"an overlap with a blank end":  {log(0, 200, 1, 9) + "\n", log(195, 400, 1, 9), true},
		"a middle":                     {log(0, 200, 1, 9), log(50, 60, 1, 9), true},
		"an overlap":                   {log(0, 200, 1, 9), log(195, 400, 1, 9), true},
		"an overlap with a cut end":    {log(0, 200, 1, 9) + "192.0", log(195, 400, 1, 9), true},
		"a rotation among equal lines": {log(0, 150, 100, 1), log(150, 400, 100, 1), false},
		"a rotation in a cycle":        {log(0, 150, 100, 5), log(150, 160, 100, 5), false},
		"another site":                 {log(0, 200, 1, 9), log(63, 200, 1, 7), false},
	} {
		paths := []string{filepath.Join(t.TempDir(), "a"), filepath.Join(t.TempDir(), "b")}
		for i, text := range []string{c.a, c.b} {
			if err := os.WriteFile(paths[i], []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		_, err := survey(t.Context(), paths, accesslog.Rules{Counters: []string{"requests"}}, new(spill))
		if (err != nil) != c.refused || err != nil && !strings.Contains(err.Error(), "count twice") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAQuietSiteIsTheTwinOfAnExtract(t *testing.T) {
	var busy, quiet, extract string
	for second := range 60 {
		line := fmt.Sprintf("192.0.2.1 - - [14/Nov/2023:22:13:%02d +0000] \"GET /health HTTP/1.1\" 200 2\n", second)
		busy, quiet = busy+strings.Replace(line, "health", "a", 1)+line, quiet+line
	}
	for line := range strings.Lines(busy) {
		if strings.Contains(line, "health") {
			extract += line
		}
	}
	dir := t.TempDir()
	for name, text := range map[string]string{"/busy": busy, "/quiet": quiet, "/joined": busy + quiet} {
		if err := os.WriteFile(dir+name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	rules := accesslog.Rules{Counters: []string{"requests"}}
	_, apart := survey(t.Context(), []string{dir + "/busy", dir + "/quiet"}, rules, new(spill))
	_, joined := survey(t.Context(), []string{dir + "/joined"}, rules, new(spill))
	if quiet != extract || !strings.Contains(fmt.Sprint(apart), "join the two") || joined != nil {
		t.Errorf("apart they give %v, and joined %v", apart, joined)
	}
}

func TestTheSurveyOfManyFilesKeepsLittle(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	dir, paths := t.TempDir(), []string(nil)
	for hour := range 1000 {
		var text string
		for i := range 3 {
			text += fmt.Sprintf("192.0.2.1 - - [%s] \"GET /a HTTP/1.1\" 200 10\n", time.Unix(1.7e9+int64(3600*hour+i), 0).UTC().Format("02/Jan/2006:15:04:05 -0700"))
		}
		paths = append(paths, filepath.Join(dir, fmt.Sprint(hour)))
		if err := os.WriteFile(paths[hour], []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var peak uint64
	var surveying errgroup.Group
	ctx, ended := context.WithCancel(t.Context())
	surveying.Go(func() error {
		defer ended()
		_, err := survey(ctx, paths, accesslog.Rules{Counters: []string{"requests"}}, new(spill))
		return err
	})
	for live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}; ctx.Err() == nil; peak = max(peak, live[0].Value.Uint64()) {
		time.Sleep(50 * time.Millisecond)
		runtime.GC()
		metrics.Read(live)
	}
	if err := surveying.Wait(); err != nil || peak > 100<<20 {
		t.Errorf("it kept %d MiB, and ended with %v", peak>>20, err)
	}
}
