//go:build e2e

package accesslog

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/fcgi"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

// A stallingOrigin sends objects of 1 MB. Once told to, it sends only the first stalledBytes of a
// reply until resume is closed, so a test knows just how much a cache can have read.
type stallingOrigin struct {
	stalls atomic.Bool
	resume chan struct{}
}

const stalledBytes, includeTag = 123_456, `<!--# include virtual="/part" -->`

func (o *stallingOrigin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	reply, body := httptest.NewRecorder(), bytes.Repeat([]byte("x"), object)
	reply.Header().Set("Cache-Control", "max-age=600")
	switch r.URL.Path {
	case "/stale":
		reply.Header().Set("Cache-Control", "max-age=1, stale-while-revalidate=600")
	case "/page":
		body = []byte(includeTag)
	case "/empty":
		body = nil
	case "/accel":
		reply.Header().Set("X-Accel-Redirect", "@own")
		body = nil
	case "/gone":
		w.WriteHeader(http.StatusNotFound)
		return
	}
	http.ServeContent(reply, r, "a.html", time.Time{}, bytes.NewReader(body))
	maps.Copy(w.Header(), reply.Header())
	if r.URL.Path == "/unsized" || r.URL.Path == "/empty" {
		w.Header().Del("Content-Length")
	}
	w.WriteHeader(reply.Code)
	if o.stalls.Load() && reply.Body.Len() > stalledBytes {
		_, _ = w.Write(reply.Body.Next(stalledBytes))
		w.(http.Flusher).Flush()
		select {
		case <-r.Context().Done():
			return
		case <-o.resume:
		}
	}
	for reply.Body.Len() > 0 {
		_, _ = w.Write(reply.Body.Next(7001))
		w.(http.Flusher).Flush()
	}
}

// A moduleSite is an nginx with one location before a stallingOrigin.
type moduleSite struct {
	visit
	*stallingOrigin
}

// newModuleSite takes the location's settings, in which WEB or GATEWAY passes a request on by HTTP or FastCGI.
func newModuleSite(t *testing.T, location string) moduleSite {
	t.Parallel()
	origin := &stallingOrigin{resume: make(chan struct{})}
	web := httptest.NewServer(origin)
	t.Cleanup(web.Close)
	gateway := listen(t)
	go fcgi.Serve(gateway, origin)
	location = strings.NewReplacer("WEB", "proxy_pass "+web.URL, "GATEWAY", "fastcgi_pass "+gateway.Addr().String()).Replace(location)
	return moduleSite{visit{cachetest.New(t, "nginx").Start(`fastcgi_cache_path DIR/php keys_zone=php:1m;
		server {
			listen ADDRESS; server_name shop.example;
			proxy_cache all; proxy_cache_key $uri$slice_range; fastcgi_cache_key $uri$slice_range;
			fastcgi_param REQUEST_METHOD $request_method; fastcgi_param SERVER_PROTOCOL HTTP/1.1; fastcgi_param REQUEST_URI $uri;
			location /absent/ { return 404; }
			location @own { max_ranges 0; return 200 own; }
			location / { ` + location + ` }
		}`), t}, origin}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// open sends a request, and reads some of its reply.
func (v visit) open(method, path string, read int64, headers ...string) net.Conn {
	v.t.Helper()
	conn, err := net.Dial("tcp", v.Address)
	if err != nil {
		v.t.Fatal(err)
	}
	v.t.Cleanup(func() { _ = conn.Close() })
	_, _ = io.WriteString(conn, v.Request(method, cachetest.Host, path, headers...)+"\r\n\r\n")
	_, _ = io.CopyN(io.Discard, conn, read)
	return conn
}

// stall makes a request whose fetch stalls, and waits until the spool has all that was fetched.
func (s moduleSite) stall(path string, read int64, fetched uint64, headers ...string) net.Conn {
	s.t.Helper()
	s.stalls.Store(true)
	conn := s.open(http.MethodGet, path, read, headers...)
	s.expectCounts(path, counted{missed: fetched})
	return conn
}

// fillStale leaves /stale in the cache, and expired.
func (s moduleSite) fillStale() {
	get("/stale", 1)(s.visit)
	time.Sleep(2100 * time.Millisecond) // its life ends within two of nginx's whole seconds
}

type counted struct {
	requests, hits, missed, saved uint64
	// savedRest stands for a saving of all that was sent and not fetched, where a client leaves at no fixed byte.
	savedRest bool
}

// expectCounts waits until the spool has just these counts for a path, and no doubt.
func (v visit) expectCounts(path string, want counted) {
	v.t.Helper()
	cachetest.Eventually(v.t, func() error {
		log, _ := os.ReadFile(v.Spool)
		all := countAll(v.t, Rules{}, string(log))
		n := all.keys[cachetest.Host+path]
		if want.savedRest {
			want.saved = less(n[bytesServed], n[bytesMissed])
		}
		if got := (counted{n[requests], n[hits], n[bytesMissed], n[bytesSaved], want.savedRest}); got != want || all.causes != nil {
			return fmt.Errorf("counted %+v, want %+v (%v) in\n%s", got, want, all.causes, log)
		}
		return nil
	})
}

const sliced = "slice 300000; proxy_set_header Range $slice_range; "

// The client leaves while the second slice is sent, and the first is cached.
func TestALeftSliceCountsIfItWasFetched(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cached, block string
		missed        uint64
	}{
		"cached":                            {"0-", "", 0},
		"fetched":                           {"0-0", "", 300_000},
		"with a proxy_no_cache of its own":  {"0-0", "proxy_no_cache $arg_a;", 300_000},
		"with a proxy_no_cache that is set": {"0-0", "proxy_no_cache $args;", 300_000},
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, sliced+c.block+"limit_rate_after $http_x_read; limit_rate 1k; WEB;")
			get("/a", 1, "Range: bytes="+c.cached, "X-Read: 9999999")(s.visit)
			conn := s.open(http.MethodGet, "/a?left", 310_000, "X-Read: 310000")
			s.expectCounts("/a?left", counted{missed: c.missed})
			conn.Close()
			s.expectCounts("/a?left", counted{requests: 1, hits: 1, missed: c.missed, savedRest: true})
		})
	}
}

func TestASliceThatIsLeftHalfFetchedCounts(t *testing.T) {
	s := newModuleSite(t, sliced+"proxy_no_cache $args; limit_rate_after $http_x_read; limit_rate 3k; WEB;")
	get("/a", 1, "Range: bytes=0-0", "X-Read: 9999")(s.visit)
	s.stall("/a?left", 310_000, stalledBytes, "X-Read: 310000").Close()
	s.expectCounts("/a?left", counted{requests: 1, hits: 1, missed: stalledBytes, savedRest: true})
}

func TestAnIncludeThatIsLeftHalfFetchedCounts(t *testing.T) {
	s := newModuleSite(t, "ssi on; proxy_cache off; limit_rate 3k; WEB;")
	const fetched = uint64(len(includeTag) + stalledBytes)
	s.stall("/page", 100, fetched).Close()
	s.expectCounts("/page", counted{requests: 1, missed: fetched})
}

func TestAnUpdateThatItsClientLeavesCounts(t *testing.T) {
	s := newModuleSite(t, "proxy_cache_background_update on; if ($args) { limit_rate 5k; } WEB;")
	s.fillStale()
	s.stall("/stale?left", 100, stalledBytes).Close()
	s.expectCounts("/stale?left", counted{requests: 1, hits: 1, missed: stalledBytes, savedRest: true})
}

func TestRequestsThatEndBeforeTheirFetchCountAllOfIt(t *testing.T) {
	t.Parallel()
	const update = "proxy_cache_use_stale updating; proxy_cache_background_update on;"
	for name, c := range map[string]struct {
		site, method, header string
		want                 counted
	}{
		"a stale HEAD":     {update, http.MethodHead, "X-A: b", counted{requests: 1, hits: 1, missed: object}},
		"a stale hit left": {update, http.MethodGet, "X-A: b", counted{requests: 1, hits: 1, missed: object}},
		"a range left":     {"proxy_set_header Range $http_range;", http.MethodGet, "Range: bytes=0-", counted{requests: 1, missed: object}},
		"a sliced HEAD":    {sliced, http.MethodHead, "X-A: b", counted{}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, c.site+"proxy_cache_valid 206 1h; if ($args) { limit_rate 50k; } WEB;")
			if c.site == update {
				s.fillStale()
			} else if c.site == sliced {
				c.want = counted{requests: 1, missed: 300_000}
			}
			conn := s.open(c.method, "/stale?left", 50_000, c.header, "Connection: close")
			if c.method == http.MethodGet {
				s.expectCounts("/stale?left", counted{missed: object})
			}
			conn.Close()
			s.expectCounts("/stale?left", c.want)
		})
	}
}

// nginx hangs up on a reply that fails the client's range or condition. The body that it had read counts.
func TestARefusedMissCountsWhatWasRead(t *testing.T) {
	t.Parallel()
	for header, status := range map[string]int{"Range: bytes=9999999-": http.StatusRequestedRangeNotSatisfiable, `If-Match: "other"`: http.StatusPreconditionFailed} {
		t.Run(header, func(t *testing.T) {
			origin := replyAtOnce(t, "HTTP/1.1 200 OK\r\nCache-Control: max-age=600\r\nAccept-Ranges: bytes\r\nContent-Length: 5000\r\n\r\n"+strings.Repeat("x", 777))
			s := newModuleSite(t, "location = /cached { WEB; } proxy_pass http://"+origin+";")
			get("/cached", 1)(s.visit)
			for _, path := range []string{"/cached", "/a"} {
				if got, _, err := s.Send(s.Request(http.MethodGet, cachetest.Host, path, header)); got != status {
					t.Fatal(got, err)
				}
			}
			s.expectCounts("/a", counted{missed: 777})
			s.expectCounts("/cached", counted{requests: 1, missed: object})
		})
	}
}

// replyAtOnce starts a server that answers anything with one write, and returns its address.
func replyAtOnce(t *testing.T, reply string) string {
	listener := listen(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				_, _ = conn.Read(make([]byte, 1))
				_, _ = io.WriteString(conn, reply)
				_, _ = io.Copy(io.Discard, conn)
			}()
		}
	}()
	return listener.Addr().String()
}

func TestNoFramingCountsAsFetched(t *testing.T) {
	t.Parallel()
	for name, location := range map[string]string{
		"FastCGI":                "GATEWAY;",
		"FastCGI, cached":        "fastcgi_cache php; GATEWAY;",
		"FastCGI, kept open":     "fastcgi_keep_conn on; GATEWAY;",
		"FastCGI, not buffered":  "fastcgi_buffering off; GATEWAY;",
		"chunks":                 "proxy_http_version 1.1; WEB;",
		"chunks, not buffered":   "proxy_http_version 1.1; proxy_buffering off; WEB;",
		"chunks, with no cache":  "proxy_http_version 1.1; proxy_cache off; WEB;",
		"closed at the very end": "proxy_http_version 1.0; WEB;",
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, location)
			get("/empty", 1)(s.visit)
			s.expectCounts("/empty", counted{requests: 1})

			// A line is written in the middle of this reply, when nginx holds bytes that it has not parsed.
			s.stalls.Store(true)
			conn := s.open(http.MethodGet, "/unsized", 1, "Connection: close")
			cachetest.Eventually(t, func() error {
				if log, _ := os.ReadFile(s.Spool); !bytes.Contains(log, []byte(`"/unsized"`)) {
					return fmt.Errorf("the spool has only\n%s", log)
				}
				return nil
			})
			close(s.resume)
			_, _ = io.Copy(io.Discard, conn)
			s.expectCounts("/unsized", counted{requests: 1, missed: object})
		})
	}
}

func TestFramingThatComesWithTheHeadersDoesNotCount(t *testing.T) {
	t.Parallel()
	const stdout, end = "\x01\x06\x00\x01\x00\x0f\x00\x00Status: 200\r\n\r\n", "\x01\x06\x00\x01\x00\x00\x00\x00\x01\x03\x00\x01\x00\x08\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"
	for name, pass := range map[string]string{
		"FastCGI": "fastcgi_pass " + replyAtOnce(t, stdout+end),
		"chunks":  "proxy_pass http://" + replyAtOnce(t, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, "location = /check { auth_request off; "+pass+"; } auth_request /check; WEB;")
			get("/a", 1)(s.visit)
			s.expectCounts("/a", counted{requests: 1, missed: object})
		})
	}
}

func TestAnErrorPageCountsByItsOwnSource(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		path, header, location string
		want                   counted
	}{
		"own, for a cached error":       {"/gone", "X-A: b", "proxy_cache_valid 404 1h; proxy_intercept_errors on; error_page 404 =200 @own;", counted{requests: 3}},
		"own, for a cached redirection": {"/accel", "X-A: b", "", counted{requests: 3}},
		"own, for a refused hit":        {"/a", "Range: bytes=9999999-", "error_page 416 =200 @own;", counted{requests: 3, missed: object}},
		"cached, for a refused hit": {"/a", "Range: bytes=9999999-", "error_page 416 =200 /page; location = /page { max_ranges 0; WEB; }",
			counted{requests: 3, hits: 1, missed: object + uint64(len(includeTag)), saved: uint64(len(includeTag))}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, c.location+" WEB;")
			get(c.path, 1)(s.visit)
			get(c.path, 2, c.header)(s.visit)
			s.expectCounts(c.path, c.want)
		})
	}
}

func TestABlockCountsWhateverItLogs(t *testing.T) {
	t.Parallel()
	both := counted{requests: 2, hits: 1, missed: object, saved: object}
	for name, c := range map[string]struct {
		settings string
		want     counted
	}{
		"no log":      {"access_log off;", both},
		"its own log": {"access_log DIR/own.log;", both},
		"subrequests": {"log_subrequest on;" + sliced, both},
		"left out":    {"treetop_count off;", counted{}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, c.settings+" WEB;")
			get("/a", 2)(s.visit)
			s.Log(s.Spool)
			s.expectCounts("/a", c.want)
		})
	}
}

func TestTheModuleChangesNoMapAndNoLog(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx").Start(`proxy_cache_background_update on;
		map $uri $private { ~^/account 1; default 0; }
		log_format own '$request private=$private'; access_log DIR/own.log own;
		server { listen unix:DIR/pages; treetop_count off; access_log off; return 200 "page of $http_x_user"; }
		server {
			listen ADDRESS; server_name shop.example;
			location = /auth { return 204; }
			location /absent/ { return 404; }
			location / {
				auth_request /auth; proxy_cache all; proxy_cache_valid 1h;
				proxy_no_cache $private; proxy_cache_bypass $private; proxy_pass http://unix:DIR/pages;
			}
		}`)
	for _, user := range []string{"ann", "bob"} {
		if _, page, err := cache.Send(cache.Request(http.MethodGet, cachetest.Host, "/account", "X-User: "+user)); string(page) != "page of "+user {
			t.Errorf("%s was served the %s (%v)", user, page, err)
		}
	}
	expectRequests(t, cache, map[string]uint64{cachetest.Host + "/account": 2})
	if log := string(cache.Log(cache.Dir + "/own.log")); strings.Count(log, "/account") != 2 || strings.Count(log, "private=1") != 2 {
		t.Errorf("nginx's own log has\n%s", log)
	}
}

func TestALongDownloadCountsWhileItIsFetched(t *testing.T) {
	s := newModuleSite(t, sliced+"WEB;")
	get("/a", 1, "Range: bytes=0-0")(s.visit)
	conn := s.stall("/a?long", 1, stalledBytes, "Connection: close")
	close(s.resume)
	_, _ = io.Copy(io.Discard, conn)
	s.expectCounts("/a?long", counted{requests: 1, hits: 1, missed: object - 300_000, saved: 300_000})
}

func TestTheModuleSaysWhyAReplyWasFetched(t *testing.T) {
	s := newModuleSite(t, "proxy_cache_bypass $arg_bypass; proxy_no_cache $arg_private; WEB;")
	s.fillStale()
	for _, c := range []struct{ method, path, want string }{
		{http.MethodGet, "/a", " miss 0 cache=MISS cacheable=1 fetch_ms="},
		{http.MethodGet, "/a?again", " hit 1000000 cache=HIT "},
		{http.MethodGet, "/a?bypass=1", " miss 0 cache=BYPASS cacheable=1 fetch_ms="},
		{http.MethodGet, "/b?private=1", " miss 0 cache=MISS cacheable=0 fetch_ms="},
		{http.MethodPost, "/c", " miss 0 cacheable=0 fetch_ms="},
		{http.MethodGet, "/stale?old", " miss 0 cache=EXPIRED cacheable=1 fetch_ms="},
	} {
		s.send(c.method, c.path)
		log := string(s.Log(s.Spool))
		if line, _, _ := strings.Cut(log[strings.LastIndex(log, `"`+c.path+`"`):], "\n"); !strings.Contains(line, c.want) {
			t.Errorf("%s lacks %q", line, c.want)
		}
	}
}

func TestAPostActionLeavesItsRequestAsItWas(t *testing.T) {
	t.Parallel()
	for name, action := range map[string]string{
		"it fails":       "proxy_pass http://" + replyAtOnce(t, "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n") + ";",
		"it is left out": "treetop_count off; return 204;",
	} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, "location = /after { "+action+" } location = /a { post_action /after; WEB; }")
			get("/a", 2)(s.visit)
			s.expectCounts("/a", counted{requests: 2, hits: 1, missed: object, saved: object})
		})
	}
}

func TestAReplyThatNginxReplacesCountsWhatWasRead(t *testing.T) {
	t.Parallel()
	const intercept = "proxy_intercept_errors on; error_page 404 =200 "
	for name, c := range map[string]struct {
		status, location string
		missed           uint64
	}{
		"by its own page":     {"404 Not Found", intercept + "/own/nginx.conf;", 777},
		"by a named block":    {"404 Not Found", intercept + "@own;", 777},
		"by another fetch":    {"404 Not Found", intercept + "/b;", 777 + object},
		"by X-Accel-Redirect": {"200 OK\r\nX-Accel-Redirect: /b", "", 777 + object},
	} {
		t.Run(name, func(t *testing.T) {
			origin := replyAtOnce(t, "HTTP/1.1 "+c.status+"\r\nContent-Length: 777\r\n\r\n"+strings.Repeat("x", 777))
			s := newModuleSite(t, "location = /b { WEB; } location /own/ { alias DIR/; } "+c.location+"proxy_pass http://"+origin+";")
			get("/a", 1)(s.visit)
			s.expectCounts("/a", counted{requests: 1, missed: c.missed})
		})
	}
}
