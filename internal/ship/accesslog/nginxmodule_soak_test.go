//go:build e2e

package accesslog

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/fcgi"
	"net/http/httptest"
	"net/http/httptrace"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

const soakSettings = `daemon off; pid DIR/pid; worker_processes 2; error_log stderr alert;
events {}
thread_pool default threads=2;
http {
	client_body_temp_path DIR/t; proxy_temp_path DIR/t; fastcgi_temp_path DIR/t; uwsgi_temp_path DIR/t; scgi_temp_path DIR/t;
	log_format own '"$request_uri" 0 0 $status $body_bytes_sent ';
	access_log DIR/own.log own;
	treetop_spool DIR/nginx.spool;
	proxy_cache_path DIR/cache keys_zone=all:4m;
	server {
		listen unix:DIR/http1; listen unix:DIR/http2 http2;
		proxy_cache all; proxy_cache_key $uri$slice_range; proxy_http_version 1.1;
		fastcgi_param REQUEST_METHOD GET; fastcgi_param SERVER_PROTOCOL HTTP/1.1; fastcgi_param REQUEST_URI $request_uri;
		location / { proxy_pass WEB; }
		location /slice/ { slice 40k; proxy_set_header Range $slice_range; proxy_pass WEB; }
		location /ssi/ { ssi on; proxy_pass WEB; }
		location /update/ { proxy_cache_background_update on; proxy_cache_lock on; proxy_pass WEB; }
		location /stream/ { proxy_cache off; proxy_buffering off; proxy_pass WEB; }
		location /slow/ { proxy_cache off; proxy_pass WEB; }
		location /threads/ { aio threads; aio_write on; proxy_pass WEB; }
		location /gzip/ { gzip on; gzip_proxied any; proxy_pass WEB; }
		location /auth/ { auth_request /plain/0; mirror /plain/1; proxy_pass WEB; }
		location /error/ { proxy_intercept_errors on; proxy_cache_valid 404 1s; error_page 404 =200 /plain/2; proxy_pass WEB; }
		location /refused/ { error_page 412 416 = /plain/3; proxy_pass WEB; }
		location /named/ { error_page 412 416 = @named; proxy_pass WEB; }
		location @named { proxy_set_header If-Match ""; proxy_pass WEB; }
		location /fcgi/ { fastcgi_pass GATEWAY; }
		location /fcgistream/ { fastcgi_buffering off; fastcgi_pass GATEWAY; }
	}
}`

var (
	soakKinds     = strings.Fields("plain slice ssi update stream threads gzip auth error refused named fcgi fcgistream chunked accel")
	uncachedKinds = strings.Fields("stream slow fcgi fcgistream")
	soakBody      = bytes.Repeat([]byte("x"), 200_000)
)

func soakOrigin(w http.ResponseWriter, r *http.Request) {
	body := soakBody
	w.Header().Set("Cache-Control", "max-age=1, stale-while-revalidate=5")
	switch strings.Split(r.URL.Path, "/")[1] {
	case "ssi":
		body = []byte(`<!--# include virtual="/plain/4" --><!--# include virtual="/stream/4" --><!--# include virtual="/error/4" -->`)
	case "error":
		w.WriteHeader(http.StatusNotFound)
		return
	case "accel":
		w.Header().Set("X-Accel-Redirect", "/plain/5")
		return
	case "chunked":
		_, _ = w.Write(body)
		return
	case "slow": // it outlasts a report of progress, and its worker's time in service
		for piece := range slices.Chunk(body, len(body)/25) {
			_, _ = w.Write(piece)
			time.Sleep(100 * time.Millisecond)
		}
		return
	}
	http.ServeContent(w, r, "a.html", time.Time{}, bytes.NewReader(body))
}

// clientOf returns a client of a Unix socket that speaks one version of HTTP.
func clientOf(socket string, http2 bool) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(!http2)
	protocols.SetHTTP2(http2)
	protocols.SetUnencryptedHTTP2(http2)
	dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", socket) }
	return &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{Protocols: protocols, DisableCompression: true, DialContext: dial}}
}

// An exchange is what a client knows of one request.
type exchange struct {
	// tries counts how often it was sent. Go sends it again if a reload or a stop closes its connection.
	tries    atomic.Int64
	answered bool
	// wasFetched means that the client has had the whole object, from a location with no cache.
	wasFetched bool
}

// askAtRandom makes one request, and leaves a third of the replies unfinished.
func askAtRandom(client *http.Client, kind string, id int64) *exchange {
	e := new(exchange)
	trace := httptrace.WithClientTrace(context.Background(), &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { e.tries.Add(1) }})
	padding := strings.Repeat(`"`, max(0, rand.N(10_000)-9000)) // each takes four bytes of a line
	method := []string{http.MethodGet, http.MethodGet, http.MethodGet, http.MethodHead}[rand.N(4)]
	r, _ := http.NewRequestWithContext(trace, method, fmt.Sprintf("http://shop.example/%s/%d?%sid=%d", kind, rand.N(20), padding, id), nil)
	r.Header.Set("Accept-Encoding", "gzip")
	if h := [][2]string{{"Range", "bytes=50000-150000"}, {"Range", "bytes=9999999-"}, {"If-Match", `"other"`}, {}, {}, {}}[rand.N(6)]; h[0] != "" {
		r.Header.Set(h[0], h[1])
	}
	reply, err := client.Do(r)
	if err != nil {
		time.Sleep(10 * time.Millisecond)
		return e
	}
	defer reply.Body.Close()
	e.answered = true
	if rand.N(3) == 0 {
		_, _ = io.CopyN(io.Discard, reply.Body, rand.N[int64](100_000))
	} else if n, err := io.Copy(io.Discard, reply.Body); err == nil && n == int64(len(soakBody)) {
		e.wasFetched = slices.Contains(uncachedKinds, kind)
	}
	return e
}

// startSanitized starts an nginx whose module is checked for bad accesses and undefined behaviour.
// Both sanitizers end the worker at a find. It returns what nginx says, to be read after its end.
func startSanitized(t *testing.T, cache *cachetest.Cache) (*exec.Cmd, *bytes.Buffer) {
	module := cachetest.NginxModule(t, "-g", "-U_FORTIFY_SOURCE", "-fsanitize=address,undefined", "-fno-sanitize-recover=all")
	runtime, err := exec.Command("cc", "-print-file-name=libasan.so").Output()
	if err != nil {
		t.Fatal(err)
	}
	web, gateway := httptest.NewServer(http.HandlerFunc(soakOrigin)), listen(t)
	t.Cleanup(web.Close)
	go fcgi.Serve(gateway, http.HandlerFunc(soakOrigin))
	settings := "load_module " + module + ";" + strings.NewReplacer("WEB", web.URL, "GATEWAY", gateway.Addr().String()).Replace(soakSettings)

	said := new(bytes.Buffer)
	nginx := exec.CommandContext(t.Context(), launchtest.Need(t, "nginx"), "-p", cache.Dir, "-c", cache.Write("nginx.conf", settings))
	nginx.Env = append(os.Environ(), "LD_PRELOAD="+strings.TrimSpace(string(runtime)), "ASAN_OPTIONS=detect_leaks=0:detect_odr_violation=0")
	nginx.Stderr, nginx.Cancel = said, func() error { return nginx.Process.Signal(syscall.SIGTERM) }
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = nginx.Wait()
		if t.Failed() {
			t.Logf("nginx said:\n%.9000s", said)
		}
	})
	return nginx, said
}

// Clients leave at random while nginx is reloaded, reopens its logs, and at last is stopped.
func TestTheModuleUnderLoadWithSanitizers(t *testing.T) {
	t.Parallel()
	cache := cachetest.New(t, "nginx")
	nginx, said := startSanitized(t, cache)

	var lastID, answers atomic.Int64
	var exchanges sync.Map
	var clients sync.WaitGroup
	running, stop := context.WithCancel(t.Context())
	defer stop()
	for i := range 24 {
		client := clientOf(fmt.Sprint(cache.Dir, "/http", 1+i%2), i%2 == 1)
		clients.Go(func() {
			defer client.CloseIdleConnections()
			for running.Err() == nil {
				id, kind := lastID.Add(1), soakKinds[rand.N(len(soakKinds))]
				if i < 6 {
					kind = "slow"
				}
				e := askAtRandom(client, kind, id)
				exchanges.Store(id, e)
				if e.answered {
					answers.Add(1)
				}
			}
		})
	}
	for _, signal := range append(slices.Repeat([]syscall.Signal{syscall.SIGHUP, syscall.SIGUSR1}, 5), syscall.SIGTERM) {
		time.Sleep(time.Second)
		enough := answers.Load() + 200
		cachetest.Eventually(t, func() error {
			if answers.Load() < enough {
				return fmt.Errorf("nginx has stopped after %d answers", answers.Load())
			}
			return nil
		})
		_ = nginx.Process.Signal(signal)
	}
	err := nginx.Wait()
	stop()
	clients.Wait()
	if err != nil || regexp.MustCompile(`Sanitizer|runtime error|exited (on|with)|treetop:`).Match(said.Bytes()) {
		t.Fatalf("nginx ended with %v, or a worker has failed", err)
	}

	spool, _ := os.ReadFile(cache.Spool)
	ownLog, _ := os.ReadFile(cache.Dir + "/own.log")
	ours, own, fetched := repliesIn(spool), repliesIn(ownLog), fetchedIn(t, spool)
	for key, value := range exchanges.Range {
		id, e := key.(int64), value.(*exchange)
		tries := int(e.tries.Load())
		lacks := func(reply string) bool { return !slices.Contains(ours[id], reply) }
		if e.answered && len(ours[id]) == 0 || len(ours[id]) > tries || len(own[id]) > len(ours[id]) || slices.ContainsFunc(own[id], lacks) {
			t.Errorf("request %d was sent %d times. The spool has %q, and nginx's own log %q", id, tries, ours[id], own[id])
		} else if e.wasFetched && tries == 1 && fetched[id] != uint64(len(soakBody)) {
			t.Errorf("request %d has fetched %d bytes", id, fetched[id])
		}
	}
	t.Logf("%d answers, %d requests in the spool and %d in nginx's own log, and %d lines of progress",
		answers.Load(), len(ours), len(own), bytes.Count(spool, []byte("nginx2part")))
}

// repliesIn returns the status and the size in each of a request's lines.
func repliesIn(log []byte) map[int64][]string {
	replies := map[int64][]string{}
	for _, m := range regexp.MustCompile(`id=(\d+)" \d+ \d+ (\d+ \d+) `).FindAllSubmatch(log, -1) {
		id, _ := strconv.ParseInt(string(m[1]), 10, 64)
		replies[id] = append(replies[id], string(m[2]))
	}
	return replies
}

// fetchedIn returns each request's bytes_missed, and fails the test at a line that is in doubt.
func fetchedIn(t *testing.T, spool []byte) map[int64]uint64 {
	fetched, idOf := map[int64]uint64{}, regexp.MustCompile(`id=(\d+)"`)
	for r := range newParser(t, Rules{}).Records(spool) {
		if r.Cause != nil {
			t.Errorf("%q: %v", r.Line, r.Cause)
		} else if m := idOf.FindSubmatch(r.Line); m != nil && r.Kind == Traffic {
			id, _ := strconv.ParseInt(string(m[1]), 10, 64)
			fetched[id] += r.Values[bytesMissed]
		}
	}
	return fetched
}
