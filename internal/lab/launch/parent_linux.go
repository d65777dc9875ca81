package launch

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// parentThreads is how many programs can be forked at once.
const parentThreads = 4

// A parent starts programs that cannot outlive the launcher, however it ends.
//
// The kernel kills each of them when the thread that forked it ends. Go may end
// an ordinary thread at any time, so they are forked on threads that are set
// aside until the fleet stops.
type parent struct {
	jobs    chan func()
	stopped chan struct{}
}

// newParent calls prepare, unless it is nil, on each of those threads, for what programs are to inherit.
func newParent(prepare func(stopped <-chan struct{})) *parent {
	p := &parent{jobs: make(chan func()), stopped: make(chan struct{})}
	for range parentThreads {
		go func() {
			runtime.LockOSThread()
			if prepare != nil {
				prepare(p.stopped)
			}
			for {
				select {
				case job := <-p.jobs:
					job()
				case <-p.stopped:
					return
				}
			}
		}()
	}
	return p
}

// spawn starts a program whose output is appended to the log. args[0] is its name.
func (p *parent) spawn(path string, args, env []string, log string) (pid int, err error) {
	in, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer in.Close()
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	defer out.Close()
	fmt.Fprintln(out, runMarker+strings.Join(args, " "))

	done := make(chan struct{})
	job := func() {
		defer close(done)
		pid, err = syscall.ForkExec(path, args, &syscall.ProcAttr{
			Env:   env,
			Files: []uintptr{in.Fd(), out.Fd(), out.Fd()},
			// In a group of its own, so that Ctrl-C reaches only the launcher.
			Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
		})
	}
	select {
	case p.jobs <- job:
		<-done
		return pid, err
	case <-p.stopped:
		return 0, errors.New("the fleet has stopped")
	}
}

// stop refuses further programs. It must come after their deaths have been
// recorded, as it kills any that are left.
func (p *parent) stop() { close(p.stopped) }

// humble lets a program run only on cores that nothing else wants. It is done
// after the fork, not inherited through it, because Go cannot collect garbage
// during a fork: a slow one would stop the whole launcher, links and all.
func humble(pid int) {
	eachThread(pid, func(id int) {
		// If this is refused, the emulator's lateness shows the cost.
		_ = unix.SchedSetAttr(id, &unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: 19}, 0)
		// Go's monitor thread naps for 20 µs at a time while a program runs or
		// waits for a core. In a crowd those wake-ups cost more than the work.
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/timerslack_ns", id), []byte("2000000"), 0)
	})
}

// ownCores returns the numbers of the cores on which the launcher could run at first.
var ownCores = sync.OnceValue(func() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // it fails only beyond 1,024 cores, and the set is then empty
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
})

// confine holds a program to some cores. GOMAXPROCS alone would leave out its threads in system calls.
func confine(pid int, cores []int) (failure error) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	eachThread(pid, func(id int) {
		if err := unix.SchedSetaffinity(id, &set); err != nil && !errors.Is(err, unix.ESRCH) {
			failure = fmt.Errorf("holding a program to the cores %v: %w", cores, err)
		}
	})
	return failure
}

// eachThread makes a change that threads inherit to all of a program's.
func eachThread(pid int, change func(id int)) {
	// One look that finds no new thread is the last.
	for done := 0; ; {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		if len(threads) <= done {
			return
		}
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil {
				change(id)
			}
		}
		done = len(threads)
	}
}
