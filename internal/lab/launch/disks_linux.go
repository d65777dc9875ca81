package launch

import (
	"fmt"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// diskCalls are the system calls that wait for a disk. A plain write waits only
// for the page cache, and a plain read cannot be told from a socket's.
var diskCalls = []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_PREAD64}

// disks can make a program's disk hang, without privileges and without the
// program's help. A seccomp filter stops each of its diskCalls and notifies the
// launcher, which lets the call go on: at once, or when the disk is mended. See
// seccomp_unotify(2).
type disks struct {
	mu sync.Mutex
	// hung has an entry for each process whose disk hangs: the calls that it is waiting in, by thread.
	hung map[int]map[uint32]diskCall
	// err says why the kernel refused a filter.
	err error
}

type diskCall struct {
	listener int
	id       uint64
}

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	notification struct {
		id            uint64
		thread, flags uint32
		data          [8]uint64
	}
	response struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
)

func newDisks() *disks { return &disks{hung: map[int]map[uint32]diskCall{}} }

// intercept puts the filter on the calling thread, which must be locked, and so
// on the programs that it starts. If the kernel refuses, they run without, and hang fails.
func (d *disks) intercept(stopped <-chan struct{}) {
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}} // loads the call's number
	for i, call := range diskCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jt: uint8(len(diskCalls) - i)})
	}
	filter = append(filter,
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF})
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}

	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if err == nil {
		// Without SPEC_ALLOW, some kernels slow a filtered program to guard it against Spectre.
		listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
			unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program)))
		if errno == 0 {
			go d.serve(int(listener), stopped)
			return
		}
		err = errno
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.err = fmt.Errorf("the kernel refused a seccomp filter with a listener: %w", err)
}

// serve answers the calls that one filter stops, until the fleet has stopped.
func (d *disks) serve(listener int, stopped <-chan struct{}) {
	defer unix.Close(listener)
	const lookUpEvery = 1000 // ms
	for poll := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}; ; {
		select {
		case <-stopped:
			return
		default:
		}
		if n, _ := unix.Poll(poll, lookUpEvery); n < 1 || poll[0].Revents&unix.POLLIN == 0 {
			continue
		}
		// This fails if a signal has interrupted the call, which is then made again.
		var n notification
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&n))); errno != 0 {
			continue
		}
		if call := (diskCall{listener, n.id}); !d.hold(n.thread, call) {
			call.proceed()
		}
	}
}

// hold keeps a call waiting if its disk hangs.
func (d *disks) hold(thread uint32, call diskCall) bool {
	// Each program leads a process group of its own.
	pid, _ := unix.Getpgid(int(thread))
	d.mu.Lock()
	defer d.mu.Unlock()
	calls, hangs := d.hung[pid]
	if hangs {
		calls[thread] = call
	}
	return hangs
}

// proceed lets the kernel carry out the call, unless its thread has since been interrupted or killed.
func (c diskCall) proceed() {
	r := response{id: c.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
	// The launcher's own signals can interrupt the answer, and the call would then wait for ever.
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall(unix.SYS_IOCTL, uintptr(c.listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&r)))
	}
}

// hang makes a process's diskCalls wait until release is called.
func (d *disks) hang(pid int) (release func(), err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.err != nil {
		return nil, d.err
	}
	d.hung[pid] = map[uint32]diskCall{}
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, call := range d.hung[pid] {
			call.proceed()
		}
		delete(d.hung, pid)
	}, nil
}
