package squid

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/ship/cache"
)

// sparingLogDaemons reloads Squid with no line lost from one of its own logs.
//
// At a reload Squid sends its last lines to the daemon that writes the log, and at once kills that
// daemon. Only a tracer can hold the signal back. The daemon then writes the lines, finds its input
// closed, and exits by itself.
func sparingLogDaemons(ctx context.Context, pids []int, reload func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // a tracer is a thread, and lets go of its tracees if it ends
		err := traceThrough(ctx, pids, reload)
		if err == nil {
			runtime.UnlockOSThread()
		}
		done <- err
	}()
	return <-done
}

// logDaemons returns the processes through which a running Squid writes a log.
func logDaemons(log string) (pids []int) {
	all, _ := filepath.Glob("/proc/[0-9]*") // a longer pattern would list each folder
	for _, process := range all {
		if named, ok := strings.CutPrefix(cache.ProcFile(process, "cmdline"), "(logfile-daemon)\x00"); ok && cache.FollowLinks(strings.TrimSuffix(named, "\x00")) == cache.FollowLinks(log) {
			pids = append(pids, cache.PID(process))
		}
	}
	return pids
}

func traceThrough(ctx context.Context, pids []int, reload func() error) error {
	for _, pid := range pids {
		if err := unix.PtraceSeize(pid); err != nil {
			return fmt.Errorf("%w: %w", errCannotSpare, err)
		}
	}
	if err := reload(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for len(pids) > 0 {
		var status unix.WaitStatus
		changed, err := unix.Wait4(pids[0], &status, unix.WALL|unix.WNOHANG, nil)
		switch {
		case err != nil:
		case changed == 0:
			time.Sleep(5 * time.Millisecond)
			err = ctx.Err()
		case !status.Stopped():
			pids = pids[1:]
		case status.StopSignal() == unix.SIGTERM:
			err, pids = unix.PtraceDetach(pids[0]), pids[1:]
		default:
			err = unix.PtraceCont(pids[0], int(status.StopSignal()))
		}
		if err != nil {
			return fmt.Errorf("waiting for Squid to reload: %w", err)
		}
	}
	return nil
}
