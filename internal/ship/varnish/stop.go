package varnish

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Varnish logs a request only at its end, even after it has replied, and a worker that is told to
// exit ends none. So Stop first does to the worker's connections what its exit is about to do. Its
// threads then end their requests and fetches, and log what they have sent and received.

const (
	// replyGrace is how long replies that are under way may go on.
	replyGrace = 500 * time.Millisecond
	// exitPatience is how long Stop then waits for Varnish to exit.
	exitPatience = time.Second
	stopPoll     = 20 * time.Millisecond
)

// Stop has the Varnish whose manager has a process id finish its log, until ctx ends. Whether or not
// that works, it then tells the manager to exit, so that the ring shows any request that was cut off.
// It needs the right to trace Varnish, and Linux 5.6.
func Stop(ctx context.Context, manager int, spool string) error {
	handle, err := unix.PidfdOpen(manager, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(handle)
	if stat, err := statOf(manager); err != nil || stat.Comm != "varnishd" {
		return errors.Join(fmt.Errorf("the process %d is no varnishd", manager), err)
	}
	// Nothing that this reads may hold up the stop, even if it never returns.
	finished := make(chan error, 1)
	go func() { finished <- finishLog(ctx, manager, spool) }()
	select {
	case err = <-finished:
	case <-ctx.Done():
		err = errors.New("requests were still under way, or the logger had yet to open Varnish's log")
	}
	if err := unix.PidfdSendSignal(handle, unix.SIGTERM, nil, 0); err != nil {
		return os.NewSyscallError("pidfd_send_signal", err)
	}
	for end := time.Now().Add(exitPatience); !hasExited(handle) && time.Now().Before(end); {
		time.Sleep(stopPoll)
	}
	return err
}

func statOf(pid int) (procfs.ProcStat, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return p.Stat()
}

func finishLog(ctx context.Context, manager int, spool string) error {
	// The manager is in its working folder, whatever its flags, environment and mounts.
	workdir := fmt.Sprintf("/proc/%d/cwd", manager)
	r, err := openRing(workdir)
	if r == nil {
		return err
	}
	defer r.close()
	worker, _ := processIn(workdir, ringFolder)
	sockets, err := socketsOf(worker.pid, manager)
	if err != nil {
		return err
	}
	defer sockets.close()
	// An older request or fetch is not in this cursor's memory, but shows by its connection.
	c := newCursor(r, 0)
	if recent := r.newestSegment() - 1; recent > 0 {
		c.place, c.Since = r.startOf(recent), 0
	}
	if err := sockets.refuseClients(); err != nil {
		return err
	}
	// The worker must be found idle twice, since it hangs up just before it logs.
	repeat := func(until context.Context, isIdle func() (bool, error)) error {
		for times := 0; times < 2 && until.Err() == nil; time.Sleep(stopPoll) {
			idle, err := isIdle()
			for records := []byte{}; records != nil && err == nil; {
				_, records, err = c.next()
			}
			if err != nil {
				return err
			}
			times++
			if !idle || len(c.Begun) > 0 {
				times = 0
			}
		}
		return ctx.Err()
	}
	grace, cancel := context.WithTimeout(ctx, replyGrace)
	defer cancel()
	if err := repeat(grace, func() (bool, error) { return sockets.hangUpClients(unix.SHUT_RD) }); err != nil {
		return err
	}
	// The backends come last, so that no client is sent an error for a fetch that this cuts off.
	began := time.Now()
	return repeat(ctx, func() (bool, error) {
		noClients, err := sockets.hangUpClients(unix.SHUT_RDWR)
		noOthers, failure := sockets.hangUpAll()
		// A module of Varnish's may keep a connection open for good.
		return noClients && (noOthers || time.Since(began) > replyGrace) && !awaitsLogger(spool), errors.Join(err, failure)
	})
}

// awaitsLogger reports whether the logger has yet to open the ring of this run, which a stop deletes.
func awaitsLogger(spool string) bool {
	starts, _ := notedStarts(spool) // without a spool there is nobody to wait for
	read, _ := lastRead(spool)
	for name, isRunning := range starts {
		if isRunning && name != read {
			return true
		}
	}
	return false
}
