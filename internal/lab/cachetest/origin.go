package cachetest

import (
	"bytes"
	"compress/gzip"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"
)

// The sizes of the origin's bodies.
const (
	ObjectBytes = 1_000_000
	ErrorBytes  = 400_000
	PageBytes   = 100_000 // without the tag that includes its part
)

// An Origin is a web server that counts the bytes of the bodies that it sends. The first folder of
// a path says how it replies:
//
//	kept, or any other  an object that may be cached
//	chunked             the same, with no length in its headers
//	private             an object that may not be cached
//	brief               an object that expires after a second
//	stale               the same, which may be served while it is fetched again
//	unchanged           a brief object with an ETag, which a 304 confirms
//	failing             a stale object at first, and an error ever after
//	error               a 503
//	absent              a 404 with no body
//	esi/PATH, ssi/PATH  a page that may be cached, and that includes /PATH
//
// A path that ends in .gz is sent as gzip, and one that ends in .slow only after a second.
// One that ends in .endless gets its headers and the start of its body, and then nothing.
type Origin struct {
	Address string

	mu      sync.Mutex
	sent    map[string]uint64
	fetches map[string]int
}

// NewOrigin starts an origin that lasts as long as the test.
func NewOrigin(t testing.TB) *Origin {
	o := &Origin{sent: map[string]uint64{}, fetches: map[string]int{}}
	server := httptest.NewServer(o)
	t.Cleanup(server.Close)
	o.Address = server.Listener.Addr().String()
	return o
}

// Sent returns the bytes that have been sent for each path.
func (o *Origin) Sent() map[string]uint64 {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.sent)
}

// Fetches returns how often each path has been asked for.
func (o *Origin) Fetches() map[string]int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return maps.Clone(o.fetches)
}

func (o *Origin) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, ".slow") {
		time.Sleep(time.Second)
	}
	reply := httptest.NewRecorder()
	o.mu.Lock()
	serve(reply, r, o.fetches[r.URL.Path] == 0)
	o.fetches[r.URL.Path]++
	if r.Method != http.MethodHead {
		o.sent[r.URL.Path] += uint64(reply.Body.Len())
	}
	o.mu.Unlock()
	maps.Copy(w.Header(), reply.Header())
	w.WriteHeader(reply.Code)
	if strings.HasSuffix(r.URL.Path, ".endless") && reply.Code == http.StatusOK {
		_, _ = w.Write(reply.Body.Next(PageBytes))
		<-r.Context().Done()
	}
	_, _ = reply.Body.WriteTo(w)
}

// object is made once. Under the race detector, a copy for each slice of it would take 10 ms.
var object = append([]byte("<p>"), bytes.Repeat([]byte("x"), ObjectBytes-len("<p>"))...)

func serve(w http.ResponseWriter, r *http.Request, first bool) {
	kind, rest, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	filler := func(n int) []byte { return object[:n:n] }
	keep, body := "max-age=600", filler(ObjectBytes)
	switch kind {
	case "private":
		keep = "no-store"
	case "brief":
		keep = "max-age=1"
	case "stale", "failing":
		keep = "max-age=1, stale-while-revalidate=600, stale-if-error=600"
	case "unchanged":
		keep = "max-age=1"
		w.Header().Set("ETag", `"1"`)
	case "esi":
		body = append(filler(PageBytes), `<esi:include src="/`+rest+`"/>`...)
	case "ssi":
		body = append(filler(PageBytes), `<!--# include virtual="/`+rest+`" -->`...)
	}
	if strings.HasSuffix(rest, ".gz") {
		var packed bytes.Buffer
		packer := gzip.NewWriter(&packed)
		_, _ = packer.Write(body)
		_ = packer.Close()
		body = packed.Bytes()
		w.Header().Set("Content-Encoding", "gzip")
	}
	switch {
	case kind == "error", kind == "failing" && !first:
		w.Header().Set("Cache-Control", "no-store")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = w.Write(filler(ErrorBytes))
	case kind == "absent":
		w.WriteHeader(http.StatusNotFound)
	case kind == "chunked":
		w.Header().Set("Cache-Control", keep)
		_, _ = w.Write(body)
	default:
		w.Header().Set("Cache-Control", keep)
		http.ServeContent(w, r, "page.html", time.Time{}, bytes.NewReader(body))
	}
}
