//go:build e2e

package accesslog

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/ship/spool"
)

func TestAnyChangedByteOfVarnishsLineMakesItUnreadable(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish").Start("")
	get("/kept/a", 1)(visit{cache, t})
	line := regexp.MustCompile(`\ttreetop .*rxreq.*/kept/a.*\n`).Find(cache.Log(cache.Spool))
	if got := countAll(t, Rules{}, string(line)); got.total()[requests] != 1 || got.causes != nil {
		t.Fatalf("%q counts %+v", line, got)
	}
	for at := range len(line) - 1 {
		for _, bits := range []byte{1, 2, 3, 16} {
			changed := bytes.Clone(line)
			changed[at] ^= bits
			if got := countAll(t, Rules{}, string(line)+string(changed)); got.unreadable == 0 || got.total()[requests] != 1 {
				t.Errorf("%q counts %+v", changed, got)
			}
		}
	}
}

func TestVarnishsLinesSayWhetherAReplyCouldBeCached(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish").Start(`sub vcl_backend_response { if (bereq.url ~ "^/passed") { return (pass(1m)); } }`)
	for _, path := range []string{"/kept/a", "/private/a", "/passed/a"} {
		get(path, 2)(visit{cache, t})
	}
	log := cache.Log(cache.Spool)
	for _, want := range []string{
		`"GET".*/kept/a.* fresh=\d`, `/kept/a.* ttl="[^"]* cacheable" waited=\d`,
		`/private/a.* hit_miss=\d`, `/private/a.* ttl="[^"]* uncacheable"`, `/passed/a.* hit_pass=\d`,
	} {
		if !regexp.MustCompile(want).Match(log) {
			t.Errorf("nothing matches %s in:\n%s", want, log)
		}
	}
}

func TestACutURLIsDoubtedAtAnyLimitAndInAnyRequest(t *testing.T) {
	t.Parallel()
	const site = `sub vcl_recv { if (req.url ~ "^/restarted") { set req.url = "/short"; return (restart); } }
		sub vcl_backend_fetch { if (bereq.url == "/page") { set bereq.url = "/esi/part?LONG"; } }
		sub vcl_backend_response { set beresp.do_esi = true; }`
	for _, limit := range []int{100, 777} {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			long := strings.Repeat("s", limit)
			cache := cachetest.New(t, "varnish")
			cache.VarnishArgs = []string{"-p", fmt.Sprint("vsl_reclen=", limit)}
			cache.Start(strings.Replace(site, "?LONG", long, 1))
			for _, path := range []string{("/just?" + long)[:limit], "/restarted?" + long, "/page"} {
				get(path, 1)(visit{cache, t})
			}
			var doubted []string
			for r := range newParser(t, Rules{}).Records(cache.Log(cache.Spool)) {
				if r.Cause == errCutURL {
					doubted = append(doubted, strings.TrimRight(r.Key, "s"))
				}
			}
			slices.Sort(doubted)
			if want := []string{"shop.example/just?", "shop.example/part", "shop.example/restarted?"}; !slices.Equal(slices.Compact(doubted), want) {
				t.Errorf("these are doubted: %q", doubted)
			}
		})
	}
}

// Once Varnish's memory has lost a request, as for an import, only the line survives. So no reader
// can tell a request with an odd Host header from an honest one for another object.
func TestAnOddHostLeavesTheSameBytesInVarnishsOwnLogAsAnHonestRequest(t *testing.T) {
	t.Parallel()
	var logs []string
	for _, asked := range [][2]string{{"shop.example", "/img/b.bin"}, {"shop.example/img", "/b.bin"}} {
		cache := cachetest.New(t, "varnish")
		cache.VarnishArgs = []string{"-P", cache.Dir + "/pid"}
		cache.Start(`sub vcl_backend_fetch { set bereq.http.host = "origin"; }`)
		log := cache.Dir + "/stock.log"
		cache.Varnishncsa("-w", log)
		cache.Log(log)
		if status, _, err := cache.Send(cache.Request(http.MethodGet, asked[0], asked[1])); status != http.StatusOK {
			t.Fatal(status, err)
		}
		text := cache.Log(log)
		terminate(t, cache)
		linesOfEndedRun(t, cache)
		// The logger sees the end when its ring goes, and Varnish deletes its files one at a time.
		cachetest.Eventually(t, func() error {
			if left, _ := os.ReadDir(cache.Dir + "/n/_.vsm_child"); len(left) > 0 {
				return fmt.Errorf("the memory of Varnish has survived, in %v", left)
			}
			return nil
		})
		// The two requests could have come in the same second.
		logs = append(logs, regexp.MustCompile(`\[.*?\]|.*/absent/.*\n`).ReplaceAllString(string(text), ""))
	}
	if logs[0] != logs[1] || !strings.Contains(logs[0], "GET http://shop.example/img/b.bin ") {
		t.Errorf("the logs differ: %q", logs)
	}
}

// Each fixture was written by that release's logger and keeper, for a miss and two hits of 1,000 bytes.
func TestTheLoggerGoesOnWithAnEarlierReleasesSpool(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"4b159d91", "e805e1da"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, "varnish")
			old, err := os.ReadFile("testdata/varnish-" + release + ".spool")
			if err := errors.Join(err, os.WriteFile(cache.Spool, old, 0o600)); err != nil {
				t.Fatal(err)
			}
			get("/kept/new", 2)(visit{cache.Start(""), t})
			cache.Log(cache.Spool)
			reader, err := spool.Open(cache.Spool)
			if err != nil {
				t.Fatal(err)
			}
			defer reader.Close()
			var lines []byte
			for at, more := (spool.Position{}), true; more; {
				c, err := reader.Read(at, 1<<20)
				if err != nil || c.Breaks != nil {
					t.Fatal(c.Breaks, err)
				}
				lines, at, more = append(lines, c.Lines...), c.Next, c.Unread > 0
			}
			got := countAll(t, Rules{}, string(lines))
			if got.causes != nil || got.keys["shop.example/old"] != [...]uint64{3, 2, 1, 3000, 2000, 1000} || got.requests()["shop.example/kept/new"] != 2 {
				t.Errorf("counted %+v", got)
			}
		})
	}
}
