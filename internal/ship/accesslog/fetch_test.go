//go:build e2e

package accesslog

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

func TestAFetchThatIsLeftBeforeItsStatusLeavesTheOriginsPartlyCounted(t *testing.T) {
	t.Parallel()
	const server = "server { listen ADDRESS; server_name shop.example; location / { proxy_pass http://ORIGIN; } location ~ ^/(a|part)$ { %s proxy_pass http://WEB; } }"
	for name, site := range map[string]string{
		"squid":         "",
		"nginx":         fmt.Sprintf(server, "proxy_cache off;"),
		"nginx slice":   fmt.Sprintf(server, "proxy_cache off; slice 1000; proxy_set_header Range $slice_range;"),
		"nginx update":  fmt.Sprintf(server, "proxy_cache all; proxy_cache_key $uri; proxy_cache_background_update on; limit_rate $arg_rate;"),
		"nginx mirror":  fmt.Sprintf(server, "mirror /part; limit_rate $arg_rate;"),
		"nginx include": fmt.Sprintf(server, "proxy_cache off; ssi on;"),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			asked := make(chan struct{})
			web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				hasPart := name == "nginx include" || name == "nginx mirror"
				if r.Header.Get("Range") == "bytes=0-999" || hasPart && r.URL.Path == "/a" || r.URL.RawQuery == "fill" {
					w.Header().Set("Cache-Control", "max-age=1, stale-while-revalidate=600")
					http.ServeContent(w, r, "a.html", time.Time{}, strings.NewReader(includeTag+strings.Repeat("x", object)))
					return
				}
				close(asked)
				<-r.Context().Done()
			}))
			t.Cleanup(web.Close)
			address := web.Listener.Addr().String()
			cache := cachetest.New(t, strings.Fields(name)[0])
			if name == "squid" {
				cache.RunSquid("http_access allow all\n" + cache.SquidsSpool())
			} else {
				cache.Start(strings.ReplaceAll(site, "WEB", address))
			}
			if name == "nginx update" {
				get("/a?fill", 1)(visit{cache, t})
				time.Sleep(2100 * time.Millisecond) // its life ends within two of nginx's whole seconds
			}
			var conn net.Conn
			cachetest.Eventually(t, func() (err error) {
				conn, err = net.Dial("tcp", cache.Address)
				return err
			})
			defer conn.Close()
			fmt.Fprint(conn, cache.Request(http.MethodGet, address, "/a?rate=5000")+"\r\n\r\n")
			select {
			case <-asked:
			case <-time.After(time.Minute):
				t.Fatal("the origin was not asked")
			}
			conn.Close()
			cachetest.Eventually(t, func() error {
				log, _ := os.ReadFile(cache.Spool)
				if got := countOthers(t, Rules{Counters: Measures[:requests+1]}, string(log)); !got.partial["origin"] || got.partial["status"] {
					return fmt.Errorf("the spaces %v are partly counted in\n%s", got.partial, log)
				}
				return nil
			})
		})
	}
}

func TestAPartThatIsLeftBeforeItsStatusHasOneLineWhereverItIsInThePage(t *testing.T) {
	t.Parallel()
	include := func(path string) string { return `<!--# include virtual="` + path + `" -->` }
	for name, c := range map[string]struct{ settings, page string }{
		"first":                {"", include("/waits")},
		"second":               {"", include("/fast") + "ready" + include("/waits")},
		"in the second":        {"", include("/fast") + "text" + include("/nested")},
		"redirected":           {"proxy_intercept_errors on; error_page 404 = /waits;", include("/gone")},
		"slice after includes": {"slice 1000; proxy_set_header Range $slice_range;", include("/fast") + "ready" + strings.Repeat("x", 1000)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			asked := make(chan struct{})
			pages := map[string]string{"/a": c.page, "/fast": "fast", "/nested": include("/fast") + "ready" + include("/waits")}
			web := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/waits" || r.Header.Get("Range") == "bytes=1000-1999":
					close(asked)
					<-r.Context().Done()
				case r.URL.Path == "/gone":
					http.NotFound(w, r)
				default:
					http.ServeContent(w, r, "a.html", time.Time{}, strings.NewReader(pages[r.URL.Path]))
				}
			}))
			t.Cleanup(web.Close)
			address := web.Listener.Addr().String()
			cache := cachetest.New(t, "nginx")
			cache.Start(fmt.Sprintf(`server { listen ADDRESS; server_name shop.example; proxy_cache off; ssi on; postpone_output 0;
				location / { proxy_pass http://ORIGIN; } location ~ ^/(a|gone)$ { %s proxy_pass http://%s; }
				location ~ ^/(fast|nested|waits)$ { proxy_pass http://%[2]s; } }`, c.settings, address))
			conn, err := net.Dial("tcp", cache.Address)
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Minute))
			fmt.Fprint(conn, cache.Request(http.MethodGet, address, "/a")+"\r\n\r\n")
			select {
			case <-asked:
			case <-time.After(time.Minute):
				t.Fatal("the origin was not asked")
			}
			// The part's turn has come once the text before it has been sent.
			for got := ""; name != "first" && name != "redirected" && !strings.Contains(got, "ready"); {
				piece := make([]byte, 4096)
				n, err := conn.Read(piece)
				got += string(piece[:n])
				if err != nil {
					t.Fatalf("after %q: %v", got, err)
				}
			}
			conn.Close()
			cachetest.Eventually(t, func() error {
				log, _ := os.ReadFile(cache.Spool)
				if n := strings.Count(string(log), "origin_status=000"); n != 1 {
					return fmt.Errorf("%d fetches have no status in\n%s", n, log)
				}
				return nil
			})
		})
	}
}
