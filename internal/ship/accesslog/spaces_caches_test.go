//go:build e2e

package accesslog

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

// All three caches give the same keys for the same requests, and each space has all that the objects have.
func TestRealCachesGiveTheOtherSpaces(t *testing.T) {
	t.Parallel()
	const agent = `Till/2.0 ("a b"; 100%) é`
	for _, name := range []string{"nginx", "varnish", "squid"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name).Personal().Start("")
			for _, path := range []string{"/kept/a", "/kept/a", "/private/b", "/error/c?token=1", "/error/c?token=2", "/absent/d"} {
				visit{cache, t}.send(http.MethodGet, path, "User-Agent: "+agent)
			}
			origin := cache.Origin.Address
			if name == "varnish" {
				origin = "origin" // its name in the VCL
			}
			cachetest.Eventually(t, func() error {
				got := countOthers(t, Rules{Counters: []string{"requests", "bytes_missed", "errors_5xx", "uncacheable"}}, string(cache.Log(cache.Spool)))
				for row, want := range map[string]string{
					"status 200/shop.example/":                       "[3 2000000 0 1]",
					"status 503/shop.example/error/c":                "[0 800000 2 0]",
					"type text/html":                                 "[3 2800000 2 1]",
					"origin " + origin + "/503/shop.example/error/c": "[0 800000 2 0]",
					"origin " + origin + "/200/shop.example/":        "[2 2000000 0",
					"client 127.0.0.1/shop.example/":                 "[3 2800000 2 1]",
					"agent " + agent:                                 "[3 2800000 2 1]",
				} {
					if !strings.HasPrefix(fmt.Sprint(got.rows[row]), want) || len(got.partial) > 0 {
						return fmt.Errorf("%s has %v, want %s; all are %v, and %v partly", row, got.rows[row], want, got.rows, got.partial)
					}
				}
				return nil
			})
		})
	}
}

func TestSpoolsHaveNoClientOrAgentUnlessAsked(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"nginx", "varnish", "squid"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name).Start("")
			visit{cache, t}.send(http.MethodGet, "/kept/a", "User-Agent: Till/2.0", "X-Forwarded-For: 10.1.0.23")
			cachetest.Eventually(t, func() error {
				lines := string(cache.Log(cache.Spool))
				got := countOthers(t, Rules{Counters: []string{"requests", "bytes_missed"}}, lines)
				origin := map[bool]string{false: cache.Origin.Address, true: "origin"}[name == "varnish"]
				others := fmt.Sprint(got.rows["status 200/shop.example/"], got.rows["type text/html"], got.rows["origin "+origin+"/200/shop.example/"])
				if others != "[1 1000000] [1 1000000] [1 1000000]" || len(got.partial) != 2 ||
					regexp.MustCompile(`Till|10\.1\.0\.23|client=`).MatchString(lines) {
					return fmt.Errorf("got %v, and %v partly, from\n%s", got.rows, got.partial, lines)
				}
				return nil
			})
		})
	}
}

func TestRealCachesNameAnOriginThatIsDown(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]string{
		"nginx":   `server { listen ADDRESS; server_name shop.example; location /down { proxy_pass http://127.0.0.1:1; } }`,
		"varnish": `backend dead { .host = "127.0.0.1"; .port = "1"; } sub vcl_backend_fetch { if (bereq.url ~ "down") { set bereq.backend = dead; } }`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name).Start(site)
			visit{cache, t}.send(http.MethodGet, "/down")
			row := map[string]string{"nginx": "origin 127.0.0.1:1/502/shop.example/down", "varnish": "origin dead/503/shop.example/down"}[name]
			cachetest.Eventually(t, func() error {
				if got := countOthers(t, Rules{Counters: []string{"errors_5xx"}}, string(cache.Log(cache.Spool))); fmt.Sprint(got.rows[row]) != "[1]" {
					return fmt.Errorf("got %v\n%s", got.rows, cache.Log(cache.Spool))
				}
				return nil
			})
		})
	}
}

func TestRealCachesCountExpiredMissesAndTheTimeOfFetches(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"nginx", "varnish", "squid"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name).Start("")
			get("/kept/a.slow", 2)(visit{cache, t})
			if name == "nginx" { // Squid says so only if it could revalidate, and Varnish never
				getAsItExpires("/brief/a")(visit{cache, t})
			}
			cachetest.Eventually(t, func() error {
				got := countOthers(t, Rules{Counters: []string{"misses", "expired", "fetch_ms"}}, string(cache.Log(cache.Spool)))
				slow, brief := got.rows[" shop.example/kept/a.slow"], got.rows[" shop.example/brief/a"]
				if len(slow) == 0 || slow[0] != 1 || slow[1] != 0 || slow[2] < 900 || name == "nginx" && (brief[0] != 3 || brief[1] != 2) ||
					got.unknown["expired"] != (name == "varnish") || got.unknown["fetch_ms"] {
					return fmt.Errorf("got %v, without %v", got.rows, got.unknown)
				}
				return nil
			})
		})
	}
}

// The logger saves what it has read of a page that waits for its part.
func TestVarnishsLoggerSavesNothingOfAVisitor(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish").Start(`sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "^/esi/"; }`)
	go func() { // it ends with Varnish
		_, _, _ = cache.Send(cache.Request(http.MethodGet, cachetest.Host, "/esi/kept/a.endless%3f",
			"Cookie: secret", "Authorization: secret", "User-Agent: secret", "X-Forwarded-For: secret"))
	}()
	var saved []byte
	cachetest.Eventually(t, func() error {
		_, _, _ = cache.Send(cache.Request(http.MethodGet, cachetest.Host, "/absent/")) // each line has it save
		saved, _ = os.ReadFile(cache.Spool + ".open")
		if !strings.Contains(string(saved), "/esi/kept/") {
			return fmt.Errorf("the logger has saved only %q", saved)
		}
		return nil
	})
	if strings.Contains(string(saved), "secret") {
		t.Errorf("the logger has saved %q", saved)
	}
}
