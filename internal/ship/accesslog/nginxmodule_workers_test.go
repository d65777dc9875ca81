//go:build e2e && linux

package accesslog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/lab/cachetest"
	"github.com/fernway/treetop/internal/ship/spool"
)

func (v visit) check(err error) {
	v.t.Helper()
	if err != nil {
		v.t.Fatal(err)
	}
}

// childrenOf returns the children of a process whose title is just this.
func childrenOf(parent int, title string) (pids []int) {
	all, _ := procfs.AllProcs() // a test waits for those that it expects
	for _, p := range all {
		stat, err := p.Stat()
		if words, _ := p.CmdLine(); err == nil && stat.PPID == parent && strings.TrimSpace(strings.Join(words, " ")) == title {
			pids = append(pids, p.PID)
		}
	}
	return pids
}

// worker waits until nginx has one worker that takes requests, which is not the earlier one.
func (v visit) worker(earlier int) (pid int) {
	v.t.Helper()
	cachetest.Eventually(v.t, func() error {
		pids := childrenOf(masterOf(v.t, v.Cache), "nginx: worker process")
		if len(pids) != 1 || pids[0] == earlier {
			return fmt.Errorf("the workers are %v", pids)
		}
		pid = pids[0]
		return nil
	})
	return pid
}

func (v visit) signal(signal syscall.Signal) { v.check(syscall.Kill(masterOf(v.t, v.Cache), signal)) }

func (v visit) awaitEnd(pid int) {
	v.t.Helper()
	cachetest.Eventually(v.t, func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("process %d still runs", pid)
		}
		return nil
	})
}

func TestWhatAStopCutsOffCounts(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]syscall.Signal{"at once": 0, "as by systemd": syscall.SIGQUIT, "after a reload": syscall.SIGHUP} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, "proxy_cache_background_update on; WEB;")
			s.fillStale()
			s.stall("/stale?served", object, stalledBytes)
			s.stall("/download", 100_000, stalledBytes)
			s.signal(first)
			cachetest.Eventually(t, func() error {
				if first != 0 && childrenOf(masterOf(t, s.Cache), "nginx: worker process is shutting down") == nil {
					return errors.New("no worker is shutting down")
				}
				return nil
			})
			s.signal(syscall.SIGTERM)
			s.expectCounts("/stale?served", counted{requests: 1, hits: 1, missed: stalledBytes, saved: object - stalledBytes})
			s.expectCounts("/download", counted{requests: 1, missed: stalledBytes})
		})
	}
}

func TestTheModulesTimersKeepNoOldWorkerAlive(t *testing.T) {
	s := newModuleSite(t, "WEB;")
	old := s.worker(0)
	s.signal(syscall.SIGHUP)
	s.awaitEnd(old)
}

// A limit on the size of files refuses writes as a full disk does, where its signal is ignored.
func init() { signal.Ignore(syscall.SIGXFSZ) }

func TestAFailedWriteIsReportedWhateverBecomesOfTheWorker(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]syscall.Signal{"it goes on": 0, "it ends": syscall.SIGQUIT, "it is killed": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := visit{cachetest.New(t, "nginx"), t}
			reader, err := spool.Open(v.Spool)
			v.check(err)
			defer reader.Close()
			reader.Reserve = 4 << 20
			var at spool.Position
			read := func() (breaks []spool.Break) {
				for {
					chunk, err := reader.Read(at, 1<<20)
					v.check(err)
					if chunk.Next == at {
						return breaks
					}
					at, breaks = chunk.Next, append(breaks, chunk.Breaks...)
				}
			}
			v.Start("")
			worker := v.worker(0)
			limit := func(bytes uint64) {
				v.check(unix.Prlimit(worker, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
			}
			if breaks := read(); breaks != nil {
				t.Fatal(breaks)
			}

			limit(1)
			for range 3 {
				v.send("GET", "/own/nginx.conf")
			}
			v.check(syscall.Kill(worker, end))
			if end != 0 {
				v.awaitEnd(worker)
			}
			if breaks := read(); len(breaks) != 1 || breaks[0].Reason != errLostLines.Error() {
				t.Fatalf("the breaks are %v", breaks)
			} else if end != 0 {
				return
			}

			// The spool tells of it too, in case that file has been deleted.
			limit(unix.RLIM_INFINITY)
			cachetest.Eventually(t, func() error {
				if log, _ := os.ReadFile(v.Spool); !slices.Contains(countAll(t, Rules{}, string(log)).causes, errLostLines) {
					return fmt.Errorf("the spool has only %q", log)
				}
				return nil
			})
			if breaks := read(); breaks != nil {
				t.Fatal(breaks)
			}
		})
	}
}

// expectLocks waits until just these processes hold their byte of the file at the spool's path.
func (v visit) expectLocks(want ...int) {
	v.t.Helper()
	cachetest.Eventually(v.t, func() error {
		file, err := os.Open(v.Spool)
		if err != nil {
			return err
		}
		defer file.Close()
		var got []int
		var search func(from, to int64)
		search = func(from, to int64) { // the kernel names any one lock of a range
			lock := unix.Flock_t{Type: unix.F_RDLCK, Start: from, Len: to - from}
			if from < to && unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK {
				search(from, lock.Start)
				got = append(got, int(lock.Start-1<<32))
				search(lock.Start+lock.Len, to)
			}
		}
		search(0, 1<<33)
		slices.Sort(want)
		if !slices.Equal(got, want) {
			return fmt.Errorf("the locks are those of %v, want %v", got, want)
		}
		return nil
	})
}

func TestEachWorkerLocksTheSpoolThatItWritesTo(t *testing.T) {
	s := newModuleSite(t, "WEB;")
	crashed := s.worker(0)
	s.expectLocks(crashed)
	s.check(syscall.Kill(crashed, syscall.SIGKILL))
	first := s.worker(crashed)
	s.expectLocks(first)

	// It opens a deleted spool again with the logs.
	s.check(os.Remove(s.Spool))
	s.signal(syscall.SIGUSR1)
	s.expectLocks(first)

	// An old worker keeps its lock, but on the file that it had.
	s.stall("/download", 1, stalledBytes)
	s.signal(syscall.SIGHUP)
	second := s.worker(first)
	s.expectLocks(first, second)
	s.check(os.Remove(s.Spool))
	s.signal(syscall.SIGHUP)
	s.expectLocks(s.worker(second))
}

// nginx upgrades its own program only if it is a daemon.
func TestTheWorkersOfBothMastersCountDuringABinaryUpgrade(t *testing.T) {
	s := newModuleSite(t, "WEB;")
	settings, err := os.ReadFile(s.Dir + "/nginx.conf")
	s.check(err)
	worker := s.worker(0)
	s.signal(syscall.SIGQUIT)
	s.awaitFile("pid", false)
	s.Run("nginx", "-p", s.Dir, "-c", s.Write("daemon.conf", "error_log DIR/error.log;"+strings.Replace(string(settings), "daemon off;", "", 1)))
	start := func() (master int) {
		s.awaitFile("pid", true)
		master = masterOf(t, s.Cache)
		process, err := os.FindProcess(master) // it stays this process, even if its id is used again
		s.check(err)
		t.Cleanup(func() { _ = process.Signal(syscall.SIGTERM) })
		return master
	}
	oldMaster := start()
	oldWorker := s.worker(worker)
	conn := s.stall("/old", 1, stalledBytes, "Connection: close")

	s.signal(syscall.SIGUSR2)
	s.awaitFile("pid.oldbin", true)
	start()
	newWorker := s.worker(oldWorker)
	s.expectLocks(oldWorker, newWorker)
	s.check(syscall.Kill(oldMaster, syscall.SIGQUIT))
	close(s.resume)
	_, _ = io.Copy(io.Discard, conn)
	s.expectLocks(newWorker)
	get("/old", 1)(s.visit)
	s.expectCounts("/old", counted{requests: 2, hits: 1, missed: object, saved: object})
}

// awaitFile waits until a file of nginx's folder has some text, or until it is gone.
func (v visit) awaitFile(name string, there bool) {
	v.t.Helper()
	cachetest.Eventually(v.t, func() error {
		if text, err := os.ReadFile(v.Dir + "/" + name); len(text) > 0 != there {
			return fmt.Errorf("%s has %q (%v)", name, text, err)
		}
		return nil
	})
}

// nginx refuses a log that it cannot open only after it has loaded the new settings' modules.
func TestAWorkerThatStartsAfterARefusedReloadCounts(t *testing.T) {
	t.Parallel()
	for name, load := range map[string]string{"an upgrade of the module": "load_module DIR/new.so;", "its removal": ""} {
		t.Run(name, func(t *testing.T) {
			s := newModuleSite(t, "WEB;")
			module, err := os.ReadFile(cachetest.NginxModule(t))
			s.check(errors.Join(err, os.WriteFile(s.Dir+"/new.so", module, 0o644)))
			old := s.worker(0)
			s.Write("nginx.conf", load+"daemon off; pid DIR/pid; error_log DIR/opened; events {} http { access_log DIR/absent/log; }")
			s.signal(syscall.SIGHUP)
			cachetest.Eventually(t, func() error {
				_, err := os.Stat(s.Dir + "/opened")
				return err
			})
			s.check(syscall.Kill(old, syscall.SIGKILL))
			s.worker(old)
			get("/a", 2)(s.visit)
			s.expectCounts("/a", counted{requests: 2, hits: 1, missed: object, saved: object})
		})
	}
}
