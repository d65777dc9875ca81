//go:build e2e

package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/ship/spool"
)

const squidsLog = "/var/log/squid/access.log"

// logDaemon returns the process that writes Squid's log.
func (s *shop) logDaemon() (pid int) {
	_, err := fmt.Sscan(read(s.T, fmt.Sprintf("/proc/%d/task/%[1]d/children", s.running["squid"].pid)), &pid)
	s.must(err)
	return pid
}

// loseLinesInAReload has Squid kill its log daemon before that has written some requests.
func (s *shop) loseLinesInAReload() {
	daemon := s.logDaemon()
	s.must(syscall.Kill(daemon, syscall.SIGSTOP))
	s.serve("lost", 50)
	s.signal("squid", syscall.SIGHUP)
	eventually(s.T, func() error {
		if strings.Contains(read(s.T, fmt.Sprintf("/proc/%d/status", daemon)), "ShdPnd:\t0000000000000000") {
			return errors.New("Squid has not sent its signal")
		}
		return nil
	})
	s.must(syscall.Kill(daemon, syscall.SIGCONT))
}

// expectGap waits for an answer that has some new requests, and is incomplete.
func (s *shop) expectGap() {
	s.Helper()
	later := s.serve("later", 100)
	eventually(s.T, func() error { return s.compare(later, client.Incomplete) })
}

func TestTheEndOfSquidsLogDaemonIsAGap(t *testing.T) {
	t.Parallel()
	for name, history := range map[string]func(*shop){
		"under a running shipper": (*shop).loseLinesInAReload,
		"in place of a rotation's signal": func(s *shop) {
			s.must(os.Rename(s.root+squidsLog, s.root+squidsLog+".1"))
			s.loseLinesInAReload()
		},
		"while the shipper is stopped": func(s *shop) {
			s.stop(s.shipper)
			s.loseLinesInAReload()
			s.start(s.shipper)
		},
		"between the shipper's stop and a move": func(s *shop) {
			s.stop(s.shipper)
			s.loseLinesInAReload()
			s.must(s.machine().Setup(s.Context(), "squid"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := following(t, "squid", "daemon")
			history(s)
			s.expectGap()
		})
	}
}

func TestSquidsOrdinaryLifeIsNoGap(t *testing.T) {
	t.Parallel()
	for _, module := range []string{"daemon", "stdio"} {
		t.Run(module, func(t *testing.T) {
			t.Parallel()
			s := following(t, "squid", module)
			v := s.visit("during", 0)
			time.Sleep(300 * time.Millisecond)
			s.start(s.shipper)
			s.expectCounted(s.serve("restarted", 100))
			s.must(os.Rename(s.root+squidsLog, s.root+squidsLog+".1"))
			s.signal("squid", syscall.SIGUSR1)
			s.awaitClosed(s.root + squidsLog + ".1")
			if module == "stdio" {
				s.signal("squid", syscall.SIGHUP)
			}
			time.Sleep(300 * time.Millisecond)
			v.end()
			s.expectCounted(v, s.serve("after", 100))
		})
	}
}

// This is the twin for a shipper that came later, or that sees neither Squid's processes nor its settings.
func TestLinesThatSquidsDaemonDropsLeaveTheBytesOfAQuietReload(t *testing.T) {
	t.Parallel()
	s := following(t, "squid", "daemon")
	s.stop(s.shipper)
	left := func(reload func()) string {
		reload()
		time.Sleep(2 * time.Second) // Squid flushes each second
		return read(t, s.root+squidsLog)
	}
	quiet := left(func() { s.signal("squid", syscall.SIGHUP) })
	if lossy := left(s.loseLinesInAReload); lossy != quiet {
		t.Errorf("the lost requests left a trace:\n%s", strings.TrimPrefix(lossy, quiet))
	}
}

// The other reload comes after the settings are installed, and before the renaming. No request
// comes until just before the move's own reload, so the spool is empty for as long as can be.
func TestAMoveIsAGapIfAnotherReloadsAnIdleCache(t *testing.T) {
	t.Parallel()
	for _, cache := range []string{"nginx", "squid"} {
		for _, how := range []string{"at once", "cut short", "with a slow reload"} {
			t.Run(cache+" "+how, func(t *testing.T) {
				t.Parallel()
				s := following(t, cache, "stdio")
				var twice *visit
				goOn := func() {}
				m, dies := s.machine(), how == "cut short"
				m.Run = func(ctx context.Context, command ...string) (string, error) {
					switch line := strings.Join(command, " "); {
					case strings.HasPrefix(line, "systemctl disable treetop-ship@") && !s.hasMoved():
						if how == "with a slow reload" {
							goOn = s.stallBetweenLogAndSpool()
						}
						s.signal(cache, syscall.SIGHUP)
						time.Sleep(time.Second)
					case strings.HasPrefix(line, "systemctl try-reload-or-restart") && dies:
						dies = false
						return "", errors.New("killed")
					case strings.HasPrefix(line, "systemctl try-reload-or-restart"):
						goOn()
						time.Sleep(time.Second)
						twice = s.serve("twice", 100)
					}
					return s.run(ctx, command...)
				}
				if dies && m.Setup(t.Context(), cache) == nil {
					t.Fatal("the first try was not cut short")
				}
				s.must(m.Setup(t.Context(), cache))
				if moved := read(t, s.ownLog()+spool.MovedSuffix); !strings.Contains(moved, "/twice/") {
					t.Fatal("the requests are not in the renamed log, so the reload did not overlap the move")
				}
				s.expectGap()
				s.must(s.compare(twice, client.Incomplete))
			})
		}
	}
}

func (s *shop) ownLog() string { return s.root + "/var/log/" + s.cache + "/access.log" }

func (s *shop) hasMoved() bool {
	_, err := os.Stat(s.ownLog() + spool.MovedSuffix)
	return err == nil
}

// stallBetweenLogAndSpool has the next reload open the cache's own log, and then wait for a pipe.
func (s *shop) stallBetweenLogAndSpool() (goOn func()) {
	pipe, folder := "/var/log/"+s.cache+"/pipe", "/etc/"+s.cache+"/conf.d/"
	s.must(errors.Join(syscall.Mkfifo(s.root+pipe, 0o666), os.Chmod(s.root+pipe, 0o666)))
	s.must(os.Rename(s.root+folder+"treetop.conf", s.root+folder+"a.conf"))
	s.write(folder+"b.conf", map[string]string{
		"nginx": "access_log " + pipe + " combined if=$arg_never;",
		"squid": "access_log stdio:" + pipe + " squid !all\n",
	}[s.cache])
	return func() {
		reader, err := os.OpenFile(s.root+pipe, os.O_RDWR, 0)
		s.must(err)
		s.Cleanup(func() { reader.Close() })
	}
}

// holdOldWorker begins a request, which keeps a worker of nginx's alive through a reload until it is finished.
func (s *shop) holdOldWorker() (finish func() *visit) {
	conn, err := net.Dial("tcp", s.address())
	s.must(err)
	s.Cleanup(func() { conn.Close() })
	fmt.Fprint(conn, "GET /held/0 HTTP/1.1\r\nHost: shop.example\r\nConnection: close\r\n")
	s.serve("probe", 20) // the worker has read those lines by now
	return func() *visit {
		fmt.Fprint(conn, "\r\n")
		if reply, err := io.ReadAll(conn); err != nil || !strings.HasPrefix(string(reply), "HTTP/1.1 200") {
			s.Errorf("the held request got %q and %v", reply, err)
		}
		return &visit{prefix: "shop.example/held/", keys: map[string]*tally{"shop.example/held/0": {least: 1, most: 1}}}
	}
}

func TestAMoveWaitsForAnOldWorker(t *testing.T) {
	t.Parallel()
	for _, isInterrupted := range []bool{false, true} {
		t.Run(fmt.Sprint("interrupted ", isInterrupted), func(t *testing.T) {
			t.Parallel()
			s := following(t, "nginx", "")
			finish, held := s.holdOldWorker(), make(chan *visit, 1)
			if isInterrupted {
				s.interruptWait()
			}
			m := s.machine()
			m.Notes = whenWaiting(func() { held <- finish() })
			s.must(m.Setup(t.Context(), "nginx"))
			if len(held) == 0 {
				t.Fatal("the move did not wait")
			}
			s.expectCounted(<-held, s.serve("after", 100))
		})
	}
}

// whenWaiting is called when a move says that it waits for the cache.
type whenWaiting func()

func (do whenWaiting) Write(note []byte) (int, error) {
	if strings.HasPrefix(string(note), "Waiting") {
		do()
	}
	return len(note), nil
}

// A worker with the old settings that opens the log again writes to neither the renamed file nor the spool.
func TestAMoveIsAGapIfAnOldWorkerReopensItsLog(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"just before the reload", "and ends during the wait", "and outlasts the wait", "between two tries"} {
		t.Run(when, func(t *testing.T) {
			t.Parallel()
			s := following(t, "nginx", "")
			finish, m := s.holdOldWorker(), s.machine()
			reopen := func() {
				s.signal("nginx", syscall.SIGUSR1)
				s.awaitClosed(s.ownLog() + spool.MovedSuffix)
			}
			switch when {
			case "just before the reload":
				m.Run = func(ctx context.Context, command ...string) (string, error) {
					if command[1] == "try-reload-or-restart" {
						reopen()
						finish()
					}
					return s.run(ctx, command...)
				}
			case "and ends during the wait":
				m.Notes = whenWaiting(func() { reopen(); finish() })
			case "and outlasts the wait":
				m.Notes = whenWaiting(reopen)
			case "between two tries":
				s.interruptWait()
				reopen()
				finish()
			}
			s.must(m.Setup(t.Context(), "nginx"))
			s.start("nginx") // no worker has the old settings
			s.expectGap()
		})
	}
}

// interruptWait stops a set-up once it says that it waits for an old worker.
func (s *shop) interruptWait() {
	ctx, cancel := context.WithCancel(s.Context())
	defer cancel()
	m := s.machine()
	m.Notes = whenWaiting(cancel)
	if err := m.Setup(ctx, s.cache); err == nil {
		s.Fatal("the set-up claims to be done")
	}
}

// Squid has listed conf.d, and waits to read a pipe that comes before the spool's settings.
func TestAMoveDeletesNoSettingsThatSquidIsAboutToRead(t *testing.T) {
	t.Parallel()
	s := following(t, "squid", "stdio")
	s.cutMoveShort("systemctl disable treetop-ship@")
	pipe := s.root + "/etc/squid/conf.d/a.conf"
	s.must(errors.Join(syscall.Mkfifo(pipe, 0o666), os.Chmod(pipe, 0o666)))
	s.signal("squid", syscall.SIGHUP)
	writer, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	s.must(errors.Join(err, os.Remove(pipe)))
	moved := make(chan error, 1)
	go func() { moved <- s.machine().Setup(t.Context(), "squid") }()
	eventually(t, func() error {
		if text, _ := os.ReadFile(s.root + "/etc/squid/conf.d/treetop-spool.conf"); len(text) > 0 {
			return errors.New("the first try has not been undone")
		}
		return nil
	})
	s.must(writer.Close())
	s.must(<-moved)
	s.expectCounted(s.serve("after", 100))
}
