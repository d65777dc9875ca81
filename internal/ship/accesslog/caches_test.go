//go:build e2e

package accesslog

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/ship/cache/varnish"
)

const object, page = cachetest.ObjectBytes, cachetest.PageBytes

// http2 is the preface of a client of HTTP/2, with its empty settings.
const http2 = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"

// A visit is the traffic of one test at one cache.
type visit struct {
	*cachetest.Cache
	t *testing.T
}

func (v visit) send(method, path string, headers ...string) {
	v.t.Helper()
	if _, _, err := v.Send(v.Request(method, cachetest.Host, path, headers...)); err != nil {
		v.t.Error(err)
	}
}

func get(path string, times int, headers ...string) func(visit) {
	return func(v visit) {
		for range times {
			v.send(http.MethodGet, path, headers...)
		}
	}
}

// getAsItExpires asks three times for an object that lasts a second. nginx counts whole seconds.
func getAsItExpires(path string) func(visit) {
	return func(v visit) {
		for n := range 3 {
			if n > 0 {
				time.Sleep(2500 * time.Millisecond)
			}
			v.send(http.MethodGet, path)
			cachetest.Eventually(v.t, func() error {
				if fetches := v.Origin.Fetches()[path]; fetches <= n {
					return fmt.Errorf("%d requests have made %d fetches", n+1, fetches)
				}
				return nil
			})
		}
	}
}

func getAtOnce(path string) func(visit) {
	return func(v visit) {
		var clients sync.WaitGroup
		for range 8 {
			clients.Go(func() { get(path, 1)(v) })
		}
		clients.Wait()
	}
}

func leaveEarly(v visit) {
	conn, err := net.Dial("tcp", v.Address)
	if err != nil {
		v.t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, v.Request(http.MethodGet, cachetest.Host, "/kept/a")+"\r\n\r\n")
	_, _ = bufio.NewReader(conn).ReadString('\n')
}

// Each case has one object. bytes_missed must be what the origin sent.
func TestRealCachesCountWhatTheyFetch(t *testing.T) {
	t.Parallel()
	const (
		all        = "nginx varnish squid"
		firstKB    = "Range: bytes=0-999"
		slices     = "slice 100000; proxy_cache_key $uri$slice_range; proxy_set_header Range $slice_range;"
		background = "proxy_cache_background_update on;"
		esi        = `sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "^/esi/"; }`
		checked    = `server { listen ADDRESS; server_name shop.example; proxy_cache all;
			location / { proxy_pass http://ORIGIN; } location /own/ { auth_request /kept/check; alias DIR/; } }`
		noGrace = `sub vcl_backend_response { set beresp.grace = 0s; set beresp.keep = 1h; }`
	)
	for _, c := range []struct {
		name, caches, site            string
		traffic                       func(visit)
		requests, hits, misses, saved uint64
	}{
		{"plain", all, "", get("/kept/a", 3), 3, 2, 1, 2 * object},
		{"chunked", all, "", get("/chunked/a", 2), 2, 1, 1, object},
		{"private", all, "", get("/private/a", 3), 3, 0, 3, 0},
		{"errors", all, "", get("/error/a", 12), 0, 0, 0, 0},
		{"expired", "nginx squid", "", getAsItExpires("/brief/a"), 3, 0, 3, 0},
		{"head", all, "", func(v visit) { v.send(http.MethodHead, "/kept/a") }, 1, 0, 1, 0},
		{"range", all, "", get("/kept/a", 1, firstKB), 1, 0, 1, 0},
		{"range of a cached object", all, "", func(v visit) { get("/kept/a", 1)(v); get("/kept/a", 1, firstKB)(v) }, 2, 1, 1, 1000},
		{"first slice cached", "nginx", slices, func(v visit) { get("/kept/a", 1, firstKB)(v); get("/kept/a", 2)(v) }, 3, 2, 1, object + 100_000},
		{"later slice cached", "nginx", slices, func(v visit) { get("/kept/a", 1, "Range: bytes=500000-500001")(v); get("/kept/a", 1)(v) }, 2, 0, 2, 100_000},
		{"later slice cached, after a check", "nginx", `server { listen ADDRESS; server_name shop.example; proxy_cache all;
			location = /check { return 204; } location / { auth_request /check; proxy_pass http://ORIGIN; ` + slices + `} }`,
			func(v visit) { get("/kept/a", 1, "Range: bytes=500000-500001")(v); get("/kept/a", 1)(v) }, 2, 0, 2, 100_000},
		{"page that is new, with a cached part, after a cached check", "nginx", `server { listen ADDRESS; server_name shop.example; proxy_cache all;
			location / { proxy_pass http://ORIGIN; } location /ssi/ { ssi on; auth_request /kept/check; proxy_pass http://ORIGIN; } }`,
			func(v visit) { get("/ssi/kept/a", 1)(v); get("/ssi/kept/a?2", 1)(v) }, 2, 0, 2, object},
		{"background update", "nginx", background, getAsItExpires("/stale/a"), 3, 2, 1, 0},
		{"grace", "varnish", "", getAsItExpires("/stale/a"), 3, 2, 1, 0},
		{"grace beside errors", "varnish", `sub vcl_backend_fetch { if (bereq.is_bgfetch) { set bereq.method = "HEAD"; } }
			sub vcl_backend_response { if (beresp.status >= 500) { return (abandon); } }`, getAsItExpires("/failing/a"), 3, 2, 1, 2 * object},
		{"revalidated", "nginx", "proxy_cache_revalidate on;", getAsItExpires("/unchanged/a"), 3, 2, 1, 2 * object},
		{"revalidated", "varnish squid", "", getAsItExpires("/unchanged/a"), 3, 2, 1, 2 * object},
		{"revalidated with no grace", "varnish", noGrace, getAsItExpires("/unchanged/a"), 3, 0, 3, 2 * object},
		{"page with a private part", "varnish", esi, get("/esi/private/a", 4), 4, 3, 1, 3 * page},
		{"page with a cached part", "varnish", esi, get("/esi/kept/a", 2), 2, 1, 1, page + object},
		{"page with a restarted part", "varnish", esi + `sub vcl_deliver { if (req.esi_level > 0 && req.restarts < 2) { return (restart); } }`,
			get("/esi/kept/a", 3), 3, 2, 1, 2 * (page + object)},
		{"page within a page", "varnish", esi, get("/esi/esi/private/a", 2), 2, 1, 1, 2 * page},
		{"page with a private part", "nginx", "ssi on;", get("/ssi/private/a", 4), 4, 3, 1, 3 * page},
		{"page with a cached part", "nginx", "ssi on;", get("/ssi/kept/a", 2), 2, 1, 1, page + object},
		{"own file", "nginx", "", get("/own/nginx.conf", 5), 5, 0, 0, 0},
		{"own reply", "varnish", `sub vcl_recv { if (req.url == "/a") { return (synth(200)); } }`, get("/a", 5), 5, 0, 0, 0},
		{"piped", "varnish", `sub vcl_recv { if (req.url ~ "kept") { return (pipe); } }`, get("/kept/a", 2), 0, 0, 0, 0},
		{"restarted", "varnish", `sub vcl_deliver { if (req.restarts == 0) { return (restart); } }`, get("/kept/a", 2), 2, 2, 0, object},
		{"restarted, unpacked", "varnish", `sub vcl_deliver { if (req.restarts == 0) { return (restart); } }
			sub vcl_backend_response { set beresp.do_stream = false; }`, get("/kept/a.gz", 1), 1, 1, 0, 0},
		{"restarted and revalidated", "varnish", noGrace + `sub vcl_recv { if (req.restarts == 0) { return (restart); } }`,
			getAsItExpires("/unchanged/a"), 3, 0, 3, 2 * object},
		{"retried and revalidated", "varnish", noGrace + `sub vcl_backend_response { if (beresp.was_304 && bereq.retries < 2) { return (retry); } }`,
			getAsItExpires("/unchanged/a"), 3, 0, 3, 2 * object},
		{"retried", "varnish", `sub vcl_backend_fetch { if (bereq.retries == 0) { set bereq.method = "HEAD"; } else { set bereq.method = "GET"; } }
			sub vcl_backend_response { if (bereq.retries == 0) { return (retry); } }`, get("/kept/a", 2), 2, 1, 1, object},
		{"purged", "varnish", `sub vcl_recv { if (req.method == "PURGE") { return (purge); } if (req.method == "BAN") { return (synth(200)); } }`,
			func(v visit) { v.send("PURGE", "/kept/a"); v.send("BAN", "/kept/b") }, 0, 0, 0, 0},
		{"purged by the site's own method", "varnish", `sub vcl_recv { if (req.method == "CLEAR") { return (purge); } }`,
			func(v visit) { v.send("CLEAR", "/kept/a") }, 0, 0, 0, 0},
		{"purged", "squid", "acl purge method PURGE", func(v visit) { get("/kept/a", 1)(v); v.send("PURGE", "/kept/a") }, 1, 0, 1, 0},
		{"many at once", "varnish", "", getAtOnce("/kept/a"), 8, 7, 1, 7 * object},
		{"many at once", "nginx", "proxy_cache_lock on; proxy_cache_lock_age 1m; proxy_cache_lock_timeout 1m;", getAtOnce("/kept/a.slow"), 8, 7, 1, 7 * object},
		{"many at once", "squid", "collapsed_forwarding on", getAtOnce("/kept/a.slow"), 8, 7, 1, 7 * object},
		{"grace, unpacked", "varnish", "", getAsItExpires("/stale/a.gz"), 3, 2, 1, 0},
		{"own file after a cached check", "nginx", checked, get("/own/nginx.conf", 3), 3, 0, 0, 0},
		{"page that is new, with a cached part", "nginx", "ssi on;", func(v visit) { get("/ssi/kept/a", 1)(v); get("/ssi/kept/a?2", 1)(v) }, 2, 0, 2, object},
		{"client that leaves", "nginx varnish", "", leaveEarly, 1, 0, 1, 0},
		{"HTTP 2", "varnish", "", func(v visit) {
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			defer transport.CloseIdleConnections()
			for range 2 {
				reply, err := (&http.Client{Transport: transport}).Get("http://" + v.Address + "/kept/a")
				if err != nil {
					v.t.Fatal(err)
				}
				_, _ = io.Copy(io.Discard, reply.Body)
				reply.Body.Close()
			}
		}, 2, 1, 1, object},
		{"invalid requests", all, "", func(v visit) {
			for _, request := range []string{"\x16\x03\x01 nonsense", "GET /a HTTP/1.1", "GET", "GET /a HTTP/1.1\r\nno colon"} {
				_, _, _ = v.Send(request)
			}
		}, 0, 0, 0, 0},
	} {
		for name := range strings.FieldsSeq(c.caches) {
			t.Run(name+"/"+c.name, func(t *testing.T) {
				t.Parallel()
				cache := cachetest.New(t, name).Start(c.site)
				c.traffic(visit{cache, t})
				text := cache.Log(cache.Spool)
				cachetest.Eventually(t, func() error {
					var sent uint64
					for _, n := range cache.Origin.Sent() {
						sent += n
					}
					counts := countAll(t, Rules{}, string(cache.Log(cache.Spool)))
					got := counts.total()
					// Caches count the framing of chunks and the headers in a pipe. The origin does not.
					var framing uint64
					if c.name == "chunked" || c.name == "piped" || strings.HasPrefix(c.name, "page") {
						framing = max(got[bytesServed], sent) / 1000
					}
					near := func(a, b uint64) bool { return max(a, b)-min(a, b) <= framing }
					if got[requests] != c.requests || got[hits] != c.hits || got[misses] != c.misses || !near(got[bytesSaved], c.saved) ||
						!near(got[bytesMissed], sent) || counts.causes != nil || counts.bytesServed {
						return fmt.Errorf("counted %+v, want %d requests, %d hits, %d misses, %d bytes saved and %d missed\n%s",
							counts, c.requests, c.hits, c.misses, c.saved, sent, regexp.MustCompile(`.*/absent/.*\n`).ReplaceAll(text, nil))
					}
					return nil
				})
			})
		}
	}
}

// Varnish logs the size of a page after it has unpacked it, and that of its parts before.
func TestAnUnpackedPageSavesNothingOfItsFetchedPart(t *testing.T) {
	t.Parallel()
	const path = "/esi/private/a.gz"
	cache := cachetest.New(t, "varnish").Start(`sub vcl_backend_response { set beresp.do_esi = bereq.url ~ "^/esi/"; }`)
	get(path, 3)(visit{cache, t})
	got := expectRequests(t, cache, map[string]uint64{cachetest.Host + path: 3}).total()
	if got[bytesServed] != 3*(page+object) || got[bytesSaved] == 0 || got[bytesSaved] > 2*page {
		t.Errorf("counted %v", got)
	}
}

// A line that cannot be read makes answers incomplete, so no client may bring one about.
func TestOddClientsLeaveReadableLines(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"nginx", "varnish", "squid"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name).Start("")
			get("/a", 1)(visit{cache, t}) // so no later request races with its fetch
			request := func(method, path string, headers ...string) string {
				return cache.Request(method, cachetest.Host, path, headers...) + "\r\n\r\n"
			}
			const getRoot, cancel = "\x00\x00\x06\x01\x05\x00\x00\x00\x01\x82\x86\x84\x01\x01a", "\x00\x00\x04\x03\x00\x00\x00\x00\x01\x00\x00\x00\x08"
			for _, text := range []string{
				"", "GET /a\r\n", "GET /a HTTP/1.0\r\n\r\n", "GET /a HTT", "OPTIONS * HTTP/1.1\r\nHost: shop.example\r\n\r\n",
				"GET a HTTP/1.1\r\nHost:\r\n\r\n", http2, http2 + getRoot, http2 + getRoot + cancel,
				request("GET", "/a"), request("GET", "/a") + request("GET", "/b"), request(`G"T`, "/a"), request("GET", "/a b"),
				request("GET", "/a\tb ."), request("GET", "/a#b"), request("POST", "/a", "Content-Length: 9"),
				request("POST", "/a", "Content-Length: 9", "Expect: nothing"), request("POST", "/a", "Transfer-Encoding: chunked") + "zz",
				request("GET", "/a", "Range: bytes=0-1,5-6"), request("GET", "/a", "Range: bytes=9999999-"),
				request("GET", "/a", "Upgrade: websocket", "Connection: Upgrade"), request("GET", "/a", "X: "+strings.Repeat("x", 100_000)),
			} {
				conn, err := net.Dial("tcp", cache.Address)
				if err != nil {
					t.Fatal(err)
				}
				_, _ = io.WriteString(conn, text)
				_ = conn.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
				_, _ = conn.Read(make([]byte, 1))
				conn.Close()
			}
			for r := range newParser(t, Rules{}).Records(cache.Log(cache.Spool)) {
				if r.Cause != nil || r.Kind == Traffic && time.Since(r.Ended).Abs() > 2*time.Minute {
					t.Errorf("%.300q ended at %v: %v", r.Line, r.Ended, r.Cause)
				}
			}
		})
	}
}

// A cache that hangs up on a reply logs what it has read, and cannot know what was on its way.
func TestRealCachesCountNoMoreThanTheyRead(t *testing.T) {
	t.Parallel()
	for name, site := range map[string]string{
		"squid":   "",
		"nginx":   "proxy_cache_use_stale http_503;",
		"varnish": `sub vcl_backend_response { if (beresp.status >= 500) { return (abandon); } }`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache := cachetest.New(t, name).Start(site)
			path, traffic, asked, least := "/failing/a", getAsItExpires("/failing/a"), uint64(3), uint64(object)
			if name == "squid" {
				path, traffic, asked, least = "/kept/a", leaveEarly, 1, 0
			}
			traffic(visit{cache, t})
			got := expectRequests(t, cache, map[string]uint64{cachetest.Host + path: asked}).total()
			if got[bytesMissed] < least || got[bytesMissed] > cache.Origin.Sent()[path] || got[bytesSaved]+got[bytesMissed] > asked*object {
				t.Errorf("counted %v", got)
			}
		})
	}
}

// expectRequests waits until a spool has just these requests, and no line that cannot be read.
func expectRequests(t *testing.T, cache *cachetest.Cache, want map[string]uint64) (counts tally) {
	t.Helper()
	cachetest.Eventually(t, func() error {
		counts = countAll(t, Rules{}, string(cache.Log(cache.Spool)))
		if got := counts.requests(); !maps.Equal(got, want) || counts.causes != nil {
			return fmt.Errorf("counted %v, want %v; %v", got, want, counts.causes)
		}
		return nil
	})
	return counts
}

func TestRealCachesGiveOneKey(t *testing.T) {
	t.Parallel()
	signed := "/img/resize?signature=" + strings.Repeat("0123456789", 24) + "&file="
	long := "/long?" + strings.Repeat("a", 7000)
	for _, name := range []string{"nginx", "varnish", "squid"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cache, want := cachetest.New(t, name).Start(""), map[string]uint64{}
			for _, c := range []struct{ host, path, key string }{
				{"shop.example", "/absent", ""},
				{"shop.example", "/error", ""},
				{"shop.example", "/b.bin", "shop.example/b.bin"},
				{"shop.example", "/b.bin", "shop.example/b.bin"},
				{"Shop.Example:8080", "/b.bin", "shop.example/b.bin"},
				{"shop.example.", "/b.bin", "shop.example/b.bin"},
				{"blog.example", "/b.bin", "blog.example/b.bin"},
				{"shop.example", "/", "shop.example/"},
				{"shop.example", "/b.bin?", "shop.example/b.bin?"},
				{"shop.example", "/b.bin?v=2&w=a%2Fb", "shop.example/b.bin?v=2&w=a%2Fb"},
				{"shop.example", "/café", "shop.example/caf%C3%A9"},
				{"shop.example", "/caf%c3%a9", "shop.example/caf%C3%A9"},
				{"shop.example", "/~jo/[1]'a'%20{b|c}^`<d>", "shop.example/~jo/[1]'a'%20%7Bb%7Cc%7D%5E%60%3Cd%3E"},
				{"shop.example", `/"a"\b`, "shop.example/%22a%22%5Cb"},
				{"shop.example", `/a\`, "shop.example/a%5C"},
				{"shop.example", signed + "boots.jpg", "shop.example" + signed + "boots.jpg"},
				{"shop.example", signed + "tent.jpg", "shop.example" + signed + "tent.jpg"},
				{"shop.example", long, shortenTo("shop.example"+long, 2048)},
			} {
				if _, _, err := cache.Send(cache.Request(http.MethodGet, c.host, c.path)); err != nil {
					t.Fatal(err)
				} else if c.key != "" {
					want[c.key]++
				}
			}
			var fetches uint64
			for path, n := range cache.Origin.Fetches() {
				if path != "/error" && !strings.HasPrefix(path, "/absent") {
					fetches += uint64(n)
				}
			}
			_, _, _ = cache.Send("CONNECT " + cache.Origin.Address + " HTTP/1.1\r\nHost: " + cache.Origin.Address)
			if got := expectRequests(t, cache, want).total()[misses]; got != fetches {
				t.Errorf("%d misses, and %d objects were fetched", got, fetches)
			}
		})
	}
}

// twinLines returns the lines of requests that were served, without their times.
func twinLines(log []byte) (lines []string) {
	for _, m := range regexp.MustCompile(`(?m)^(.*)\[.*\](.*" 200 .*)$`).FindAllStringSubmatch(string(log), -1) {
		lines = append(lines, m[1]+m[2])
	}
	return lines
}

// Varnish takes any Host header. A spool has it in a field of its own. varnishncsa's own format
// joins it to the path, and then has the very line that an ordinary request leaves.
func TestAHostHeaderChoosesNoOtherKeyAtVarnish(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish")
	cache.Start(cache.Deployed("treetop.vcl") + `sub vcl_recv { set req.http.host = "origin"; set req.url = req.url + "?changed"; }`)
	cache.Varnishncsa("-w", cache.Dir+"/stock.log")
	cache.Log(cache.Dir + "/stock.log")
	want := map[string]uint64{}
	for _, c := range []struct{ host, path, key string }{
		{"shop.example", "/img/b.bin", "shop.example/img/b.bin"},
		{"shop.example/img", "/b.bin", "shop.example%2Fimg/b.bin"},
		{"shop.example/victim?x=", "/film.mp4", "shop.example%2Fvictim%3Fx=/film.mp4"},
		{"a\" \"/b\" \ttreetop c", "/d", "a%22%20%22%2Fb%22%20%09treetop%20c/d"},
	} {
		if _, _, err := cache.Send(cache.Request(http.MethodGet, c.host, c.path)); err != nil {
			t.Fatal(err)
		}
		cache.Log(cache.Dir + "/stock.log")
		want[c.key]++
	}
	for key, values := range expectRequests(t, cache, want).keys {
		if values[requests] != 1 || values[bytesMissed] != object {
			t.Errorf("%s has %v, so VCL has parted its bytes from its request", key, values)
		}
	}
	if lines := twinLines(cache.Log(cache.Dir + "/stock.log")); len(lines) != len(want) || lines[0] != lines[1] {
		t.Errorf("the stock format tells the first two apart: %q", lines)
	}
}

// nginx takes a question mark in a Host header, and a URL with a query and no path. A spool tells
// them apart, and so does $request. A format that joins $host to $request_uri has one line for both.
func TestAQueryWithNoPathHasOneKeyAtNginx(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start(`access_log DIR/stock.log;
		log_format joined '$remote_addr - - [$time_local] "GET $scheme://$host$request_uri HTTP/1.1" $status 0';
		access_log DIR/joined.log joined;`)
	want := map[string]uint64{}
	for _, c := range []struct{ target, host, key string }{
		{"http://shop.example?next=/cart", "shop.example", "shop.example/?next=/cart"},
		{"/cart", "shop.example?next=", "shop.example%3Fnext=/cart"},
		{"/?next=/cart", "shop.example", "shop.example/?next=/cart"},
		{"http://shop.example?v=2", "shop.example", "shop.example/?v=2"},
	} {
		if status, _, err := cache.Send(cache.Request(http.MethodGet, c.host, c.target)); err != nil {
			t.Fatal(err)
		} else if status == http.StatusOK { // some releases refuse such a host
			want[c.key]++
		}
	}
	expectRequests(t, cache, want)
	stock := countAll(t, Rules{Host: "shop.example"}, string(cache.Log(cache.Dir+"/stock.log"))).requests()
	if want["shop.example/?next=/cart"] != 2 || stock["shop.example/?next=/cart"] != 2 {
		t.Errorf("the spool has %v, and the stock format %v", want, stock)
	}
	if lines := twinLines(cache.Log(cache.Dir + "/joined.log")); len(lines) == 4 && lines[0] != lines[1] {
		t.Errorf("the joined format tells the first two apart: %q", lines)
	}
}

func TestARequestThatNginxCannotReadIsAnError(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start("access_log DIR/own.log combined;")
	_, _, _ = cache.Send(cache.Request(http.MethodGet, cachetest.Host, "/a b"))
	for _, log := range []string{cache.Spool, cache.Dir + "/own.log"} {
		// After such a request nginx lingers, and logs it only once it sees the client's close.
		cachetest.Eventually(t, func() error {
			if text := string(cache.Log(log)); !strings.Contains(text, ` 400 `) {
				return fmt.Errorf("%s has only %q", log, text)
			}
			return nil
		})
		var errors uint64
		for r := range newParser(t, Rules{Counters: []string{"errors_4xx"}}).Records(cache.Log(log)) {
			if r.Kind == Traffic && r.Status == http.StatusBadRequest {
				errors += r.Values[0]
			}
		}
		if errors != 1 {
			t.Errorf("%s has %d errors", log, errors)
		}
	}
}

func TestARetriedFetchKeepsTheURLThatWasAskedFor(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish")
	cache.Start(cache.Deployed("treetop.vcl") + `sub vcl_recv { set req.url = regsub(req.url, "[?]utm", ""); }
		sub vcl_backend_fetch { if (bereq.retries < 2) { set bereq.method = "HEAD"; } else { set bereq.method = "GET"; } }
		sub vcl_backend_response { if (bereq.retries < 2) { return (retry); } }`)
	get("/kept/a?utm", 1)(visit{cache, t})
	const key = cachetest.Host + "/kept/a?utm"
	if got := expectRequests(t, cache, map[string]uint64{key: 1}).keys; got[key][bytesMissed] != object {
		t.Errorf("counted %v", got)
	}
}

func TestSquidCountsWhatItHadReadForARangeAndDoubtsTheRest(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"range_offset_limit 10 MB", "range_offset_limit none\nquick_abort_min -1 KB"} {
		cache := cachetest.New(t, "squid").Start(site)
		get("/kept/a", 1, "Range: bytes=0-999")(visit{cache, t})
		counts := countAll(t, Rules{}, string(cache.Log(cache.Spool)))
		if got := counts.total(); got[requests] != 1 || got[bytesMissed] < 1000 || got[bytesMissed] >= object || len(counts.causes) != 1 || counts.causes[0] != errRestOfRange {
			t.Errorf("with %s, counted %+v", site, counts)
		}
	}
}

func TestSquidsOwnSettingCutsNoQueryOfTheSpool(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "squid")
	cache.RunSquid("http_access allow all\n" + cache.Deployed("squid.conf") + "strip_query_terms on\n")
	cachetest.Eventually(t, func() error {
		_, _, err := cache.Send(cache.Request(http.MethodGet, cache.Origin.Address, "/kept/a?id=1"))
		if text, _ := os.ReadFile(cache.Spool); !strings.Contains(string(text), "/kept/a?id=1 .") {
			return fmt.Errorf("the spool has %q (%v)", text, err)
		}
		return nil
	})
}

func TestAnOddHostCountsForNoOtherObjectInVarnishsOwnLog(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "varnish").Start(`sub vcl_backend_fetch { set bereq.http.host = "origin"; set bereq.url = regsub(bereq.url, "^/?", "/"); }`)
	log := cache.Dir + "/stock.log"
	cache.Varnishncsa("-w", log)
	cache.Log(log)
	parser := newParser(t, Rules{})
	parser.OddHosts = varnish.OddHosts(log, slog.New(slog.NewTextHandler(t.Output(), nil)))
	read := 0
	for range 2 {
		for _, request := range []string{
			"/img/b.bin shop.example", "/b.bin shop.example/img", "/img/b.bin shop.example", "/b.bin shop.example/img",
			"ample/img/b.bin shop.ex", `/" shop.example/é`,
		} {
			target, host, _ := strings.Cut(request, " ")
			if status, _, err := cache.Send("GET " + target + " HTTP/1.1\r\nhOST: " + host); status != http.StatusOK {
				t.Fatal(request, status, err)
			}
		}
		text, got := cache.Log(log), map[string]uint64{}
		for r := range parser.Records(text[read:]) {
			if r.Kind == Traffic {
				got[r.Key] += r.Values[requests]
			}
		}
		read = len(text)
		if want := (map[string]uint64{"shop.example/img/b.bin": 2, "shop.example%2Fimg/b.bin": 2, "shop.example%2F%C3%A9/%22": 1}); !maps.Equal(got, want) {
			t.Errorf("counted %v, want %v", got, want)
		}
	}
}

func TestAFetchCountsUnderTheURLThatWasAskedFor(t *testing.T) {
	t.Parallel()
	const rewrite = `sub vcl_recv { set req.url = regsub(req.url, "[?]utm", ""); set req.http.host = "origin"; }`
	const retry = `sub vcl_backend_fetch { if (bereq.retries < 2) { set bereq.method = "HEAD"; } else { set bereq.method = "GET"; } }
		sub vcl_backend_response { if (bereq.retries < 2) { return (retry); } }`
	const restart = `sub vcl_deliver { if (req.restarts < 2) { return (restart); } }`
	const restartFirst = `sub vcl_recv { if (req.restarts == 0) { return (restart); } }`
	ours, err := os.ReadFile("../../../deploy/caches/treetop.vcl")
	if err != nil {
		t.Fatal(err)
	}
	for _, site := range []string{rewrite, rewrite + retry, rewrite + restart, string(ours) + rewrite + restartFirst + retry} {
		cache := cachetest.New(t, "varnish").Start(site)
		get("/kept/a?utm", 1)(visit{cache, t})
		visit{cache, t}.send(http.MethodHead, "/kept/b?utm") // it need not wait for its fetch
		cachetest.Eventually(t, func() error {
			got := countAll(t, Rules{}, string(cache.Log(cache.Spool))).keys
			if len(got) != 2 || got[cachetest.Host+"/kept/a?utm"][bytesMissed] != object || got[cachetest.Host+"/kept/b?utm"][bytesMissed] != object {
				return fmt.Errorf("counted %v", got)
			}
			return nil
		})
	}
}

func TestSquidDoubtsWhatItFetchedForSeveralRanges(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "squid").Start("range_offset_limit 10 MB")
	get("/kept/a", 1, "Range: bytes=0-99,500-599")(visit{cache, t})
	if got := countAll(t, Rules{}, string(cache.Log(cache.Spool))); len(got.causes) != 1 || got.causes[0] != errRestOfRange {
		t.Errorf("counted %+v", got)
	}
}
