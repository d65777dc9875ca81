package accesslog

import (
	"net"
	"net/http"
	"net/http/fcgi"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/accesslog/cachetest"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

func TestAReplyThatNginxPutsInAHitsPlaceSavesNothing(t *testing.T) {
	t.Parallel()
	body := strings.Repeat("x", 1000)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go fcgi.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=600")
		w.Header().Set("Content-Type", "text/html")
		for name, values := range r.URL.Query() {
			w.Header().Set(name, values[0])
		}
		_, _ = w.Write([]byte(body))
	}))
	cache := cachetest.New(t, "nginx")
	cache.Write("app.html", body)
	cache.Start(`server { listen ADDRESS; server_name ` + cachetest.Host + `; gzip on;
		proxy_cache all; proxy_cache_valid 404 1h; proxy_intercept_errors on;
		location /own/ { alias DIR/; }
		location @text { return 200 "an excuse"; }
		location /absent/file { error_page 404 =200 /own/app.html; proxy_pass http://ORIGIN; }
		location /absent/text { error_page 404 = @text; proxy_pass http://ORIGIN; }
		location /php { fastcgi_cache php; fastcgi_cache_key $request_uri; fastcgi_force_ranges on;
			fastcgi_param REQUEST_METHOD GET; fastcgi_param SERVER_PROTOCOL HTTP/1.1; fastcgi_param REQUEST_URI $request_uri;
			fastcgi_pass ` + listener.Addr().String() + `; }
		location / { proxy_pass http://ORIGIN; } }
		fastcgi_cache_path DIR/php keys_zone=php:1m;`)
	const sized = "&Content-Length=1000&ETag=%221a-2b%22"
	saves := map[string]bool{}
	for path, fromCache := range map[string]bool{
		"/absent/file?": false, "/absent/text?": false,
		"/kept/a?": true, "/php?": true, "/php?a" + sized: true,
	} {
		for form, header := range map[string]string{"&plain": "X: y", "&gzip": "Accept-Encoding: gzip", "&range": "Range: bytes=0-4"} {
			if path == "/absent/text?" && form != "&plain" {
				continue
			}
			for range 2 {
				if status, _, err := cache.Send(cache.Request(http.MethodGet, cachetest.Host, path+form, header)); status/100 != 2 {
					t.Fatal(path, status, err)
				}
			}
			saves[path+form] = fromCache
		}
	}
	var hits int
	for line := range strings.Lines(string(cache.Log(cache.Spool))) {
		if path := strings.Split(line, `"`)[5]; strings.Contains(line, `"HIT"`) {
			hits++
			if got := countAll(t, Rules{}, line).total(); got[bytesSaved] > 0 != saves[path] {
				t.Errorf("%d bytes are saved by %s", got[bytesSaved], line)
			}
		}
	}
	if hits != len(saves) {
		t.Errorf("%d of %d second requests were hits", hits, len(saves))
	}
}

func TestACompressedReplyWithNoETagInAHitsPlaceSavesNothing(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2451, "bytes are saved") {
		return
	}
	cache := cachetest.New(t, "nginx")
	cache.Write("app.html", strings.Repeat("x", 1000))
	cache.Start(`gzip on; etag off; proxy_cache_valid 404 1h; proxy_intercept_errors on; error_page 404 =200 /own/app.html;`)
	for range 2 {
		if status, _, err := cache.Send(cache.Request(http.MethodGet, cachetest.Host, "/absent/a", "Accept-Encoding: gzip")); status != http.StatusOK {
			t.Fatal(status, err)
		}
	}
	if saved := countAll(t, Rules{}, string(cache.Log(cache.Spool))).keys[cachetest.Host+"/absent/a"][bytesSaved]; saved > 0 {
		t.Errorf("%d bytes are saved", saved)
	}
}
