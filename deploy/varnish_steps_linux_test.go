//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"
)

// runStep runs one of the steps that the package adds to Varnish's unit, with systemd's variables.
func (s *shop) runStep(setting string, variables ...string) {
	s.Helper()
	line := regexp.MustCompile(`(?m)^` + setting + `=-\+treetop(.*)`).FindStringSubmatch(read(s.T, "caches/varnish-steps.conf"))[1]
	if main := s.running["varnish"]; main != nil {
		line = strings.Replace(line, "$MAINPID", fmt.Sprint(main.pid), 1)
	}
	cmd := s.command(strings.Fields(s.binary + s.rooted(line)))
	cmd.Env = append(os.Environ(), variables...)
	if said, err := cmd.CombinedOutput(); err != nil {
		s.Logf("%s: %v: %s", setting, err, said) // systemd goes on too
	}
}

func (s *shop) startUnit() {
	s.runStep("ExecStartPre")
	s.start("varnish")
}

func (s *shop) stopUnit() {
	if s.running[logger] != nil {
		s.runStep("ExecStop", "TREETOP_PATIENCE=1m") // the machine may be starved
	} else {
		s.runStep("ExecStop")
	}
	s.stop("varnish")
	s.runStep("ExecStopPost", "EXIT_CODE=exited", "EXIT_STATUS=0")
}

// wrapVarnish makes the unit's main process a shell that waits for varnishd.
func (s *shop) wrapVarnish() { s.varnishWrapper = []string{"sh", "-c", `"$@"; exit 1`, "wrapper"} }

// shopWithLogger returns a shop whose logger runs, and whose Varnish has yet to start.
func shopWithLogger(t *testing.T) (*shop, *reader) {
	s := newShop(t, "varnish")
	s.varnishFlags = " -p vsl_space=1m -p thread_pool_min=20"
	r := s.read()
	s.start(logger)
	s.awaitLogger()
	return s, r
}

// expect waits for just so many requests, and for a break that has some words, or for none.
func (r *reader) expect(requests int, loss string) {
	r.shop.Helper()
	eventually(r.shop.T, func() error {
		r.drain()
		if r.requests != requests || (len(r.breaks) == 0) != (loss == "") || !strings.Contains(fmt.Sprint(r.breaks), loss) {
			return fmt.Errorf("the spool has %d of %d requests, with the breaks %v", r.requests, requests, r.breaks)
		}
		return nil
	})
}

// beginFilm starts a download that goes no further than its first bytes.
func (s *shop) beginFilm() {
	conn, err := net.Dial("tcp", s.address())
	s.must(err)
	s.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, "GET /film HTTP/1.1\r\nHost: shop.example\r\n\r\n")
	_, err = io.CopyN(io.Discard, conn, 100_000)
	s.must(err)
}

func TestARunOfVarnishsUnitIsLoggedOrAGap(t *testing.T) {
	t.Parallel()
	const unseen = "has run unseen"
	for name, story := range map[string]func(*shop, *reader){
		"restarted during a download": func(s *shop, r *reader) {
			s.startUnit()
			s.serve("a", 100)
			r.expect(100, "")
			s.beginFilm()
			s.stopUnit()
			s.startUnit()
			s.serve("b", 100)
			r.expect(201, "")
			if text := read(s.T, s.spool); strings.Contains(text, "cut_off") || !regexp.MustCompile(`rxreq.*"/film"`).MatchString(text) {
				s.Errorf("the download has no line of its own in:\n%s", text)
			}
		},
		"restarted behind a wrapper during a download": func(s *shop, r *reader) {
			s.wrapVarnish()
			s.startUnit()
			s.serve("a", 100)
			r.expect(100, "")
			s.beginFilm()
			s.runStep("ExecStop", "TREETOP_PATIENCE=1m")
			s.kill("varnish") // systemd's signal reaches the worker too
			r.expect(101, "")
		},
		"run behind a wrapper with no logger": func(s *shop, r *reader) {
			s.stop(logger)
			s.wrapVarnish()
			s.startUnit()
			s.serve("unseen", 100)
			s.runStep("ExecStop")
			s.kill("varnish")
			s.runStep("ExecStopPost", "EXIT_CODE=exited", "EXIT_STATUS=1")
			s.varnishWrapper = nil
			s.startUnit()
			s.start(logger)
			r.expect(0, unseen)
		},
		"killed in a slow compile": func(s *shop, r *reader) {
			s.write("/cc", "touch /run/compiles; sleep 600")
			flags := s.varnishFlags
			s.varnishFlags += " -p cc_command=" + s.root + "/cc"
			s.runStep("ExecStartPre")
			cmd := s.command(s.commandOf("varnish"))
			cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			s.must(errors.Join(os.Chmod(s.root+"/cc", 0o755), cmd.Start()))
			kill := sync.OnceFunc(func() { _, _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL), cmd.Wait() })
			defer kill()
			eventually(s.T, func() error { _, err := os.Stat(s.root + "/run/compiles"); return err })
			time.Sleep(17 * time.Second) // the logger waits 15 s for a Varnish that is not compiling
			kill()
			s.runStep("ExecStopPost", "EXIT_CODE=killed", "EXIT_STATUS=KILL")
			s.varnishFlags = flags
			s.startUnit()
			s.serve("a", 10)
			r.expect(10, "")
		},
		"stopped as it starts": func(s *shop, r *reader) {
			s.runStep("ExecStartPre")
			cmd := s.command(s.commandOf("varnish"))
			s.must(cmd.Start())
			s.running["varnish"] = &process{cmd.Process.Pid, make(chan struct{})}
			s.runStep("ExecStop", "TREETOP_PATIENCE=1m")
			delete(s.running, "varnish")
			_ = cmd.Wait() // its status depends on the release
			s.runStep("ExecStopPost", "EXIT_CODE=killed", "EXIT_STATUS=TERM")
			s.startUnit()
			s.serve("a", 10)
			r.expect(10, "")
		},
		"started before its logger, after a failed start": func(s *shop, r *reader) {
			s.stop(logger)
			s.runStep("ExecStartPre")
			s.runStep("ExecStopPost", "EXIT_CODE=exited", "EXIT_STATUS=2")
			s.startUnit()
			s.serve("a", 100)
			s.start(logger)
			r.expect(100, "")
			s.stopUnit()
			s.stop(logger)
			r.expect(100, "")
		},
		"killed before its logger is back": func(s *shop, r *reader) {
			s.stop(logger)
			s.startUnit()
			s.serve("a", 100)
			s.awaitRing(`ReqAcct`, 100)
			s.kill("varnish")
			s.runStep("ExecStopPost", "EXIT_CODE=killed", "EXIT_STATUS=KILL")
			s.start(logger)
			r.expect(100, "")
			s.stop(logger)
			r.expect(100, "")
		},
		"run with no logger and no keeper": func(s *shop, r *reader) {
			s.stop(logger)
			s.startUnit()
			s.serve("unseen", 100)
			s.stopUnit()
			s.startUnit()
			s.start(logger)
			s.serve("seen", 10)
			r.expect(10, unseen)
		},
		"left by its logger for another folder": func(s *shop, r *reader) {
			s.startUnit()
			s.serve("a", 100)
			r.expect(100, "")
			s.stop(logger)
			s.must(os.Rename(s.root+"/var/lib/varnish/varnishd", s.root+"/var/lib/varnish/other"))
			s.start(logger)
			r.expect(100, unseen)
		},
		"running in another folder": func(s *shop, r *reader) {
			s.varnishFlags += " -n " + s.root + "/var/lib/varnish/other"
			s.startUnit()
			s.serve("unseen", 100)
			r.expect(0, unseen)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(shopWithLogger(t))
		})
	}
}

// awaitRing waits until Varnish's memory has so many records with a tag.
func (s *shop) awaitRing(tag string, n int) {
	eventually(s.T, func() error {
		text, err := s.command([]string{"varnishlog", "-n", s.root + "/var/lib/varnish/varnishd", "-d", "-g", "raw", "-i", tag}).Output()
		if got := strings.Count(string(text), tag); got < n {
			return fmt.Errorf("the ring has %d of %s (%v)", got, tag, err)
		}
		return nil
	})
}

func TestAKilledVarnishsHeldLinesAreWrittenOnce(t *testing.T) {
	t.Parallel()
	s, r := shopWithLogger(t)
	s.start("varnish")
	s.beginFilm()
	s.awaitRing("BereqAcct", 1)
	s.serve("a", 10)
	r.expect(10, "")
	s.kill("varnish")
	fetches := func() int { return len(regexp.MustCompile(`"bereq .*"/film"`).FindAllString(read(t, s.spool), -1)) }
	eventually(t, func() error {
		if fetches() == 0 {
			return errors.New("the logger still holds back the line of the fetch")
		}
		return nil
	})
	// The next logger has to find that line in the ring again.
	s.kill(logger)
	s.must(os.Remove(s.spool + ".open"))
	s.start(logger)
	eventually(t, func() error {
		if c, err := r.Read(r.at, 1); c.Copied.IsZero() {
			return fmt.Errorf("the logger has not read the ring (%v)", err)
		}
		return nil
	})
	s.start("varnish")
	s.serve("b", 10)
	r.expect(20+strings.Count(read(t, s.spool), "cut_off"), "")
	if marks := strings.Count(read(t, s.spool), "cut_off"); fetches() != 1 || marks > 1 {
		t.Errorf("the spool has %d lines of the fetch, and %d marks", fetches(), marks)
	}
}

// The limit on a file's size refuses lines as a full disk does, and no look at the disk shows it.
func TestVarnishsLoggerRepeatsRefusedWritesOrSaysSo(t *testing.T) {
	t.Parallel()
	for requests, overruns := range map[int]bool{100: false, 3000: true} {
		t.Run(fmt.Sprint(requests), func(t *testing.T) {
			t.Parallel()
			s, r := shopWithLogger(t)
			s.start("varnish")
			s.serve("a", 100)
			r.expect(100, "")
			limit := func(size uint64) {
				s.must(unix.Prlimit(s.running[logger].pid, syscall.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: unix.RLIM_INFINITY}, nil))
			}
			limit(uint64(len(read(t, s.spool)) + 10))
			s.serve("refused", int64(requests))
			eventually(t, func() error {
				if said := read(t, s.root+"/"+logger+".out"); !strings.Contains(said, "file too large") {
					return fmt.Errorf("the logger has said only %q", said)
				}
				return nil
			})
			limit(unix.RLIM_INFINITY)
			if !overruns {
				r.expect(100+requests, "")
				return
			}
			eventually(t, func() error {
				r.drain()
				if len(r.breaks) == 0 || r.requests >= 100+requests {
					return fmt.Errorf("the spool has %d requests, with the breaks %v", r.requests, r.breaks)
				}
				return nil
			})
		})
	}
}

func TestOnlyAVarnishWithASpoolGetsOurSteps(t *testing.T) {
	t.Parallel()
	steps := read(t, "caches/varnish-steps.conf")
	for cache, want := range map[string]string{"varnish": steps, "nginx": ""} {
		root := t.TempDir()
		err := os.CopyFS(root, fstest.MapFS{
			"etc/tmpfiles.d/treetop-spool-" + cache + ".conf": {},
			"usr/share/treetop/spool/varnish-steps.conf":      {Data: []byte(steps)},
		})
		runRooted(t, root, "generator", root+"/normal", root+"/early", root+"/late")
		if got, _ := os.ReadFile(root + "/normal/varnish.service.d/zz-treetop.conf"); err != nil || string(got) != want {
			t.Errorf("with a spool of %s's, Varnish gets %q (%v)", cache, got, err)
		}
	}
}
