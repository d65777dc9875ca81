package varnish

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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

// Stop has a unit's Varnish finish its log, until ctx ends. main is the unit's main process: the manager,
// or a script that has started it. Whether or not that works, it then tells the manager to exit, so
// that the ring shows any request that was cut off. It needs the right to trace Varnish, and Linux 5.6.
func Stop(ctx context.Context, main int, spool string) (err error) {
	// A Varnish that is starting could serve at any moment, so it gets the time to be logged.
	manager := servingUnder(main)
	for ; manager == 0; manager = servingUnder(main) {
		if ctx.Err() != nil || !runs(main) {
			return fmt.Errorf("no varnishd serves under the process %d", main)
		}
		time.Sleep(stopPoll)
	}
	// A script's exit status could pass for that of a start that has failed.
	defer func() { err = errors.Join(err, NoteEnd(spool, true)) }()
	handle, err := unix.PidfdOpen(manager, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(handle)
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

// servingUnder returns the manager that has a worker, among a process and its descendants, or 0.
func servingUnder(main int) int {
	all, _ := procfs.AllProcs() // with none, nothing is found
	children := map[int][]int{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], p.PID)
		}
	}
	for left := []int{main}; len(left) > 0; left = append(left[1:], children[left[0]]...) {
		worker, alive := processIn(workdirOf(left[0]), ringFolder)
		if alive && slices.Contains(children[left[0]], worker.pid) {
			return left[0]
		}
	}
	return 0
}

// workdirOf returns a manager's working folder, whatever its flags, environment and mounts.
func workdirOf(manager int) string { return fmt.Sprintf("/proc/%d/cwd", manager) }

func statOf(pid int) (procfs.ProcStat, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return p.Stat()
}

func finishLog(ctx context.Context, manager int, spool string) error {
	workdir := workdirOf(manager)
	r, err := openRing(workdir)
	for ; r == nil && err == nil && ctx.Err() == nil; r, err = openRing(workdir) {
		time.Sleep(stopPoll) // a new worker is about to make it
	}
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
