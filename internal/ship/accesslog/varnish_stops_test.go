//go:build e2e

package accesslog

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/ship/cache/varnish"
)

// varnishHolding returns a Varnish that was pinged after it got a request, whose connection stays open
// and silent. It never sends a /download. Over HTTP/2, 7.1 logs a request only at the client's next frame.
func varnishHolding(t *testing.T, path string) *cachetest.Cache {
	t.Helper()
	cache := varnishAsked(t, path, "ping_interval=1")
	cache.AwaitPing()
	return cache
}

func varnishAsked(t *testing.T, path, pings string) *cachetest.Cache {
	t.Helper()
	cache := cachetest.New(t, "varnish")
	cache.VarnishArgs = []string{"-p", pings, "-p", "timeout_idle=3600", "-p", "between_bytes_timeout=3600", "-P", cache.Dir + "/pid"}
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
	return cache
}

// linesOfEndedRun returns the spool's lines, once the logger has copied all of a run.
func linesOfEndedRun(t *testing.T, cache *cachetest.Cache) (lines string) {
	t.Helper()
	cachetest.Eventually(t, func() error {
		log, _ := os.ReadFile(cache.Spool)
		header, _, _ := strings.Cut(string(log), "\n")
		if !strings.Contains(header, `"ended":true`) || strings.Contains(header, `"losses"`) {
			return fmt.Errorf("the logger has not reached the run's end with no loss: %.500s", header)
		}
		return nil
	})
	log, _ := os.ReadFile(cache.Spool)
	_, lines, _ = strings.Cut(string(log), "\n")
	return lines
}

func TestOnlyAStopOfVarnishThatCutsOffADownloadIsDoubted(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		requests uint64
		want     []error
	}{
		"/download": {0, []error{errCutOff}}, "/download-restarted": {0, []error{errCutOff}},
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
			lines := linesOfEndedRun(t, cache)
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
	cache := varnishAsked(t, "/download", "ping_interval=3600") // so the request has only just begun
	master := masterOf(t, cache)
	doomed := []int{master}
	statuses, _ := filepath.Glob("/proc/[0-9]*/status")
	for _, path := range statuses {
		if status, _ := os.ReadFile(path); strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", master)) {
			worker, _ := strconv.Atoi(filepath.Base(filepath.Dir(path)))
			doomed = append(doomed, worker)
		}
	}
	// A worker that saw its master's end would exit in good order.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, pid := range doomed {
			_ = syscall.Kill(pid, signal)
		}
	}
	cachetest.Eventually(t, func() error {
		if log, _ := os.ReadFile(cache.Spool); !strings.Contains(string(log), "cut_off") {
			return errors.New("the logger still holds back its line")
		}
		return nil
	})
}

func TestAStopWithNoStepMarksEvenARequestThatHasJustBegun(t *testing.T) {
	t.Parallel()
	cache := varnishAsked(t, "/download", "ping_interval=3600")
	terminate(t, cache)
	if got := countAll(t, Rules{}, linesOfEndedRun(t, cache)); !slices.Equal(got.causes, []error{errCutOff}) {
		t.Errorf("counted %+v", got)
	}
}

// Only some releases have logged such a request by then.
func TestAStopWithNoStepCountsOrMarksAnIdleRequestOfHTTP2(t *testing.T) {
	t.Parallel()
	cache := varnishHolding(t, "/idle-http2")
	terminate(t, cache)
	got := countAll(t, Rules{}, linesOfEndedRun(t, cache))
	if want := map[uint64][]error{0: {errCutOff}}[got.total()[requests]]; got.total()[requests] > 1 || !slices.Equal(got.causes, want) {
		t.Errorf("counted %+v", got)
	}
}

// stopStep stops Varnish as its unit does, with some patience.
func stopStep(t *testing.T, cache *cachetest.Cache, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	return varnish.Stop(ctx, masterOf(t, cache), cache.Spool)
}

func TestTheStopStepHasVarnishLogWhatIsUnderWay(t *testing.T) {
	t.Parallel()
	for path, missed := range map[string]uint64{"/fetch.endless": page, "/retried.endless": page, "/idle-http2": object, "/idle": object} {
		t.Run(path[1:], func(t *testing.T) {
			t.Parallel()
			cache := varnishHolding(t, path)
			if err := stopStep(t, cache, time.Minute); err != nil {
				t.Fatal(err)
			}
			got := countAll(t, Rules{}, linesOfEndedRun(t, cache))
			if sum := got.total(); got.causes != nil || sum[requests] != 1 || sum[bytesMissed] != missed {
				t.Errorf("counted %+v", got)
			}
		})
	}
}

func TestAStopStepThatCannotEndARequestStopsVarnishAndLeavesAMark(t *testing.T) {
	t.Parallel()
	cache := varnishAsked(t, "/download", "ping_interval=3600")
	if err := stopStep(t, cache, time.Second); err == nil {
		t.Error("it reported no failure")
	}
	if got := countAll(t, Rules{}, linesOfEndedRun(t, cache)); !slices.Equal(got.causes, []error{errCutOff}) {
		t.Errorf("counted %+v", got)
	}
}

func TestTheStopStepLosesNoReplyUnderLoadAndSparesAnotherVarnish(t *testing.T) {
	t.Parallel()
	cache, other := cachetest.New(t, "varnish"), varnishAsked(t, "/fetch.endless", "ping_interval=3")
	cache.VarnishArgs = []string{"-P", cache.Dir + "/pid", "-a", cache.Dir + "/socket", "-p", "vsl_space=80m"}
	cache.Start("")
	var asked, answered atomic.Uint64
	var clients sync.WaitGroup
	for i := range 8 {
		network, address := "tcp", cache.Address
		if i%2 == 1 {
			network, address = "unix", cache.Dir+"/socket"
		}
		dial := func(context.Context, string, string) (net.Conn, error) { return net.Dial(network, address) }
		transport := &http.Transport{DialContext: dial, DisableKeepAlives: i < 4}
		clients.Go(func() {
			defer transport.CloseIdleConnections()
			for {
				asked.Add(1)
				reply, err := (&http.Client{Transport: transport}).Head("http://" + cachetest.Host + "/a")
				if err != nil {
					return
				}
				reply.Body.Close()
				answered.Add(1)
				time.Sleep(time.Millisecond) // or a starved logger is overrun
			}
		})
	}
	cachetest.Eventually(t, func() error {
		if answered.Load() < 1000 {
			return errors.New("the load has yet to build up")
		}
		return nil
	})
	if err := stopStep(t, cache, time.Minute); err != nil {
		t.Error(err)
	}
	clients.Wait()
	got := countAll(t, Rules{}, linesOfEndedRun(t, cache))
	if n := got.total()[requests]; got.causes != nil || n < answered.Load() || n > asked.Load() {
		t.Errorf("counted %+v, of %d replies", got, answered.Load())
	}
	if status, _, err := other.Send(other.Request(http.MethodHead, cachetest.Host, "/a")); status != http.StatusOK {
		t.Errorf("the other Varnish gives %d (%v)", status, err)
	}
	if log, _ := os.ReadFile(other.Spool); countAll(t, Rules{}, string(log)).keys[cachetest.Host+"/fetch.endless"][bytesMissed] > 0 {
		t.Error("the other Varnish's fetch was cut off")
	}
}

func TestTheStopStepLeavesAloneAProcessThatIsNoVarnish(t *testing.T) {
	t.Parallel()
	other := exec.CommandContext(t.Context(), "sleep", "1h")
	if err := other.Start(); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := varnish.Stop(ctx, other.Process.Pid, ""); err == nil || !strings.Contains(err.Error(), "no varnishd") {
		t.Error(err)
	}
	if err := errors.Join(other.Process.Kill(), other.Wait()); err.Error() != "signal: killed" {
		t.Errorf("the process ended with %v", err)
	}
}
