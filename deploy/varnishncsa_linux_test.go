//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/ship/spool"
)

func TestVarnishsLoggerCopiesAllOrSaysSo(t *testing.T) {
	t.Parallel()
	restartWorker := func(s *shop) {
		for _, verb := range []string{"stop", "start"} {
			_, err := s.run(s.Context(), "varnishadm", verb)
			s.must(err)
		}
	}
	for name, c := range map[string]struct {
		// meanwhile returns how many requests it has made. They need not count if there is a loss.
		meanwhile func(s *shop, await func(int)) int
		loss      string
	}{
		"killed while Varnish serves": {meanwhile: func(s *shop, _ func(int)) int {
			s.kill(logger)
			s.serve("b", 100)
			s.start(logger)
			return 100
		}},
		"the ring wraps": {meanwhile: func(s *shop, await func(int)) int {
			for i := range 12 {
				s.serve("b", 200)
				s.start(logger)
				await(200 * (i + 1))
			}
			return 2400
		}},
		"the worker is restarted": {meanwhile: func(s *shop, _ func(int)) int {
			s.serve("b", 100)
			restartWorker(s)
			return 100
		}},
		"paused while Varnish is restarted": {meanwhile: func(s *shop, _ func(int)) int {
			s.signal(logger, syscall.SIGSTOP)
			s.serve("b", 100)
			s.start("varnish")
			s.serve("c", 100)
			s.signal(logger, syscall.SIGCONT)
			return 200
		}},
		"Varnish is killed": {meanwhile: func(s *shop, _ func(int)) int {
			s.kill("varnish")
			s.start("varnish")
			return 0
		}},
		"killed during a request that has begun to log": {meanwhile: func(s *shop, await func(int)) int {
			arrived, release := make(chan bool), make(chan bool)
			origin := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived <- true; <-release }))
			defer origin.Close()
			defer close(release)
			s.write("/slow.vcl", fmt.Sprintf(`vcl 4.1; backend a { .host = "%s"; } backend b { .host = "%s"; }
				sub vcl_recv { if (req.url == "/slow") { set req.backend_hint = b; } }`, s.origin, origin.Listener.Addr()))
			s.must(s.shell(strings.Join(s.commandOf("varnishadm"), " ") + " vcl.load slow " + s.root + "/slow.vcl"))
			s.must(s.shell(strings.Join(s.commandOf("varnishadm"), " ") + " vcl.use slow"))
			conn, err := net.Dial("tcp", s.address())
			s.must(err)
			s.Cleanup(func() { conn.Close() })
			fmt.Fprintf(conn, "GET /slow HTTP/1.1\r\nHost: a\r\n%s\r\n", strings.Repeat("X: "+strings.Repeat("x", 5000)+"\r\n", 4))
			<-arrived
			s.serve("b", 100)
			await(100)
			s.kill(logger)
			s.start(logger)
			for i := range 12 { // until the ring has lost the request's start
				s.serve("b", 200)
				await(100 + 200*(i+1))
			}
			s.start(logger)
			return 2501
		}},
		"shown another boot id": {meanwhile: func(s *shop, _ func(int)) int {
			s.kill(logger)
			s.serve("b", 100)
			s.noteEarlierBoot()
			s.start(logger)
			return 100
		}},
		"overrun while stopped": {loss: "overwrote", meanwhile: func(s *shop, _ func(int)) int {
			s.stop(logger)
			s.serve("b", 3000)
			s.start(logger)
			return 3000
		}},
		"overrun while paused": {loss: "overwrote", meanwhile: func(s *shop, _ func(int)) int {
			s.signal(logger, syscall.SIGSTOP)
			s.serve("b", 3000)
			s.signal(logger, syscall.SIGCONT)
			return 3000
		}},
		"paused for a whole run of Varnish": {loss: "restarted", meanwhile: func(s *shop, _ func(int)) int {
			s.signal(logger, syscall.SIGSTOP)
			s.start("varnish")
			s.serve("b", 100)
			time.Sleep(10 * time.Second)
			s.start("varnish")
			s.signal(logger, syscall.SIGCONT)
			return 100
		}},
		"paused for a short run of Varnish": {loss: "restarted", meanwhile: func(s *shop, _ func(int)) int {
			s.signal(logger, syscall.SIGSTOP)
			s.start("varnish")
			s.serve("b", 10)
			s.start("varnish")
			s.signal(logger, syscall.SIGCONT)
			return 10
		}},
		"paused for a short run of the worker": {loss: "restarted", meanwhile: func(s *shop, _ func(int)) int {
			s.signal(logger, syscall.SIGSTOP)
			restartWorker(s)
			s.serve("b", 10)
			restartWorker(s)
			s.signal(logger, syscall.SIGCONT)
			return 10
		}},
		"stopped before a reboot": {loss: "restarted", meanwhile: func(s *shop, _ func(int)) int {
			s.stop(logger)
			s.serve("b", 100)
			s.noteEarlierBoot()
			s.start("varnish", logger)
			return 100
		}},
		"stopped while Varnish is restarted": {loss: "restarted", meanwhile: func(s *shop, _ func(int)) int {
			s.stop(logger)
			s.serve("b", 100)
			s.start("varnish", logger)
			return 100
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newShop(t, "varnish")
			s.varnishFlags = " -p vsl_space=1m -p thread_pool_min=20"
			r := s.read()
			await := func(more int) {
				eventually(t, func() error {
					r.drain()
					if r.requests < 100+more {
						return fmt.Errorf("the spool has %d requests, want %d, with the breaks %v", r.requests, 100+more, r.breaks)
					}
					return nil
				})
			}
			s.start(logger)
			s.awaitLogger()
			s.start("varnish")
			s.serve("a", 100)
			await(0)
			n := c.meanwhile(s, await)
			s.serve("z", 100)
			await(100)
			if c.loss == "" {
				await(n + 100)
			}
			s.stop(logger)
			r.drain()
			if r.requests > n+200 || (len(r.breaks) == 0) != (c.loss == "") || !strings.Contains(fmt.Sprint(r.breaks), c.loss) {
				t.Errorf("the spool has %d of %d requests, with the breaks %v", r.requests, n+200, r.breaks)
			}
		})
	}
}

// Each run of Varnish erases the log of the run before. Without the steps of Varnish's unit, and with
// the logger and the keeper stopped throughout, one that served leaves the same as one that was idle.
func TestARunOfVarnishThatNobodySawLeavesNoTrace(t *testing.T) {
	t.Parallel()
	for _, requests := range []int64{0, 100} {
		s := newShop(t, "varnish")
		s.varnishFlags = " -p vsl_space=1m -p thread_pool_min=20"
		r := s.read()
		s.start(logger)
		s.awaitLogger()
		s.stop(logger)
		before := read(t, s.spool)
		s.start("varnish")
		if requests > 0 {
			s.serve("unseen", requests)
		}
		s.start("varnish")
		if read(t, s.spool) != before {
			t.Errorf("a run with %d requests changed the spool", requests)
		}
		s.must(filepath.WalkDir(s.root+"/var", func(path string, _ os.DirEntry, _ error) error {
			if text, _ := os.ReadFile(path); strings.Contains(string(text), "unseen") {
				t.Errorf("%s has a trace of the requests", path)
			}
			return nil
		}))
		if requests > 0 {
			continue
		}
		s.start(logger)
		s.serve("seen", 100)
		eventually(t, func() error {
			r.drain()
			if r.requests != 100 || len(r.breaks) > 0 {
				return fmt.Errorf("the spool has %d requests, with the breaks %v", r.requests, r.breaks)
			}
			return nil
		})
	}
}

func (s *shop) noteEarlierBoot() {
	header, err := spool.OpenLogger(s.spool)
	s.must(err)
	note, err := header.Note()
	s.must(err)
	note.Boot = "earlier"
	s.must(errors.Join(header.Save(*note), header.Close()))
}

// It runs alone, since it slows every varnishncsa that is started meanwhile.
func TestALoggerThatCannotKeepUpStopsWhenItIsTold(t *testing.T) {
	s := newShop(t, "varnish")
	s.varnishFlags = " -p vsl_space=16m -p thread_pool_min=20"
	slow := "#!/bin/sh\nsleep 0.5\nexec " + launchtest.Need(t, "varnishncsa") + ` "$@"`
	s.must(os.WriteFile(s.root+"/varnishncsa", []byte(slow), 0o755))
	t.Setenv("PATH", s.root+":"+os.Getenv("PATH"))
	s.read()
	s.start(logger)
	s.awaitLogger()
	s.start("varnish")
	defer s.visit(strings.Repeat("x", 4000), 0).end()
	s.serve("beside", 3000)
	s.signal(logger, syscall.SIGTERM)
	select {
	case <-s.running[logger].ended:
	case <-time.After(time.Minute):
		t.Error("it still chases the ring's end")
	}
}
