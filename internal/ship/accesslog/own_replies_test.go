package accesslog

import (
	"net"
	"net/http"
	"net/http/fcgi"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
)

// beforeFastCGI starts an nginx that caches a FastCGI page of 1,000 bytes at each path, with that path's settings.
func beforeFastCGI(t *testing.T, filters map[string]string) *cachetest.Cache {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go fcgi.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "max-age=600")
		http.ServeContent(w, r, "a.html", time.Time{}, strings.NewReader(strings.Repeat("x", 1000)))
	}))
	var locations string
	for path, filter := range filters {
		locations += "location " + path + " { " + filter + " fastcgi_pass " + listener.Addr().String() + "; }\n"
	}
	return cachetest.New(t, "nginx").Start(`server { listen ADDRESS; server_name ` + cachetest.Host + `;
		fastcgi_cache php; fastcgi_cache_key $request_uri$slice_range; fastcgi_param HTTP_RANGE $slice_range if_not_empty;
		fastcgi_param REQUEST_METHOD GET; fastcgi_param SERVER_PROTOCOL HTTP/1.1; fastcgi_param REQUEST_URI $request_uri;
		` + locations + `location / { proxy_pass http://ORIGIN; } }
		fastcgi_cache_path DIR/php keys_zone=php:1m;`)
}

func TestAFetchFromFastCGICountsOnlyItsBody(t *testing.T) {
	t.Parallel()
	cache := beforeFastCGI(t, map[string]string{"/plain": ""})
	getTwice(t, cache, "/plain", "Accept-Encoding: identity")
	if missed := countAll(t, Rules{}, string(cache.Log(cache.Spool))).keys[cachetest.Host+"/plain"][bytesMissed]; missed != 1000 {
		t.Errorf("%d bytes are missed", missed)
	}
}

func TestAHitOfFastCGICountsWhateverFiltersMakeOfIt(t *testing.T) {
	t.Parallel()
	filters := map[string]string{
		"/plain":  "",
		"/zipped": "gzip on;",
		"/sliced": "slice 400;",
		"/tagged": `add_header ETag '"1-2"';`,
	}
	cache := beforeFastCGI(t, filters)
	for path := range filters {
		getTwice(t, cache, path, "Accept-Encoding: gzip")
	}
	counts := countAll(t, Rules{}, string(cache.Log(cache.Spool)))
	for path := range filters {
		if got := counts.keys[cachetest.Host+path]; got[hits] != 1 || got[bytesSaved] == 0 {
			t.Errorf("%s has %d hits, which saved %d bytes", path, got[hits], got[bytesSaved])
		}
	}
}

func TestAReplyThatNginxPutsInAHitsPlaceSavesNothing(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx")
	cache.Write("app.html", strings.Repeat("x", 1000))
	cache.Start(`gzip on; etag off; proxy_cache_valid 404 1h; proxy_intercept_errors on; error_page 404 =200 /own/app.html;`)
	getTwice(t, cache, "/absent/a", "Accept-Encoding: identity")
	getTwice(t, cache, "/absent/a", "Accept-Encoding: gzip")
	if saved := countAll(t, Rules{}, string(cache.Log(cache.Spool))).keys[cachetest.Host+"/absent/a"][bytesSaved]; saved > 0 {
		t.Errorf("%d bytes are saved", saved)
	}
}

func getTwice(t *testing.T, cache *cachetest.Cache, path, header string) {
	t.Helper()
	for range 2 {
		if status, _, err := cache.Send(cache.Request(http.MethodGet, cachetest.Host, path, header)); status != http.StatusOK {
			t.Fatal(path, status, err)
		}
	}
}
