//go:build e2e

package accesslog

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/accesslog/cachetest"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// varnishHolding returns a Varnish that was pinged after it got a request, whose connection stays open
// and silent. It never sends a /download. Over HTTP/2 it logs a request only at the client's next frame.
func varnishHolding(t *testing.T, path string) *cachetest.Cache {
	t.Helper()
	cache := cachetest.New(t, "varnish")
	cache.VarnishArgs = []string{"-p", "ping_interval=1", "-p", "timeout_idle=3600", "-p", "between_bytes_timeout=3600", "-P", cache.Dir + "/pid"}
	cache.Start(`import vtc;
		sub vcl_recv { if (req.url ~ "restarted" && req.restarts == 0) { return (restart); } }
		sub vcl_backend_fetch { if (bereq.url ~ "retried" && bereq.retries == 0) { set bereq.url = "/absent" + bereq.url; } }
		sub vcl_backend_response { if (bereq.url ~ "^/absent/.*retried") { set bereq.url = regsub(bereq.url, "^/absent", ""); return (retry); } }
		sub vcl_deliver { if (req.url ~ "^/download") { vtc.sleep(1h); } }`)
	conn, err := net.Dial("tcp", cache.Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	request := cache.Request(http.MethodHead, cachetest.Host, path) + "\r\n\r\n"
	if path == "/idle-http2" {
		request = http2 + "\x00\x00\x17\x01\x05\x00\x00\x00\x01" + "\x02\x04HEAD\x86\x04\x0b/idle-http2\x01\x01a"
	}
	_, _ = io.WriteString(conn, request)
	cachetest.Eventually(t, func() error {
		if cache.Origin.Fetches()[path] == 0 {
			return errors.New("nothing was fetched")
		}
		return nil
	})
	cache.AwaitPing()
	return cache
}

func TestOnlyAStopOfVarnishThatCutsOffADownloadIsDoubted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		requests uint64
		want     []error
	}{
		"/download": {0, []error{errCutOff}}, "/download-restarted": {0, []error{errCutOff}}, "/idle-http2": {0, []error{errCutOff}},
		"/fetch.endless": {1, []error{errCutOff}}, "/retried.endless": {1, []error{errCutOff}},
		"/idle": {1, nil}, "/idle-restarted-retried": {1, nil},
	} {
		t.Run(name[1:], func(t *testing.T) {
			t.Parallel()
			cache, want := varnishHolding(t, name), c.want
			if want == nil {
				cache.AwaitEnds()
			}
			cachetest.Eventually(t, func() error {
				if log, _ := os.ReadFile(cache.Spool); countAll(t, Rules{}, string(log)).total()[requests] != c.requests {
					return fmt.Errorf("before the stop, the spool has %s", log)
				}
				return nil
			})
			terminate(t, cache)
			cachetest.Eventually(t, func() error {
				if log, _ := os.ReadFile(cache.Spool); !strings.Contains(string(log), `"ended":true`) {
					return errors.New("the logger has not reached the run's end")
				}
				return nil
			})
			log, _ := os.ReadFile(cache.Spool)
			_, lines, _ := strings.Cut(string(log), "\n")
			if got := countAll(t, Rules{}, lines); !slices.Equal(got.causes, want) || got.unreadable > 0 || got.total()[requests] != c.requests {
				t.Errorf("counted %+v", got)
			}
			doubted := false
			for r := range newParser(t, Rules{Counters: []string{"requests"}}).Records([]byte(lines)) {
				doubted = doubted || r.Cause == errCutOff && len(r.Silent) == 0
			}
			if doubted != (want != nil) {
				t.Errorf("requests is partly counted: %t", doubted)
			}
		})
	}
}

func TestAKilledVarnishsDownloadIsDoubtedBeforeItsNextStart(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, 2301, "the logger still holds back") {
		return
	}
	cache := varnishHolding(t, "/download")
	master := masterOf(t, cache)
	doomed := []int{master}
	statuses, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range statuses {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", master)) {
			worker, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			doomed = append(doomed, worker)
		}
	}
	for _, pid := range doomed {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
	time.Sleep(5 * time.Second)
	if log, _ := os.ReadFile(cache.Spool); !strings.Contains(string(log), "cut_off") {
		t.Error("the logger still holds back its line")
	}
}
