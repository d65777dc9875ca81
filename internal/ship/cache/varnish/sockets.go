package varnish

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// workerSockets reaches the sockets of one worker of Varnish's, and no other process's.
type workerSockets struct {
	worker procfs.Proc
	handle int
	// listening has the port or path of each socket at which clients arrive.
	listening map[string]bool
}

// socketsOf returns those of a worker, which must be the manager's child.
func socketsOf(worker, manager int) (*workerSockets, error) {
	handle, err := unix.PidfdOpen(worker, 0)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	s := &workerSockets{handle: handle, listening: map[string]bool{}}
	s.worker, err = procfs.NewProc(worker)
	if stat, _ := statOf(worker); err != nil || stat.PPID != manager {
		s.close()
		return nil, fmt.Errorf("the process %d is not this Varnish's worker", worker)
	}
	return s, nil
}

func (s *workerSockets) close() { unix.Close(s.handle) }

// each visits a copy of each stream socket, with its local port or path. That is "" for a Unix
// socket that has none.
func (s *workerSockets) each(visit func(fd int, local string, listens bool) error) error {
	fds, err := s.worker.FileDescriptors()
	for _, theirs := range fds {
		if theirs <= 2 { // other processes may share its standard streams
			continue
		}
		fd, failure := unix.PidfdGetfd(s.handle, int(theirs), 0)
		if errors.Is(failure, unix.EBADF) { // the worker has closed it
			continue
		} else if failure != nil {
			return os.NewSyscallError("pidfd_getfd", failure)
		}
		if kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); kind == unix.SOCK_STREAM {
			listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN) // each socket has that option
			err = errors.Join(err, visit(fd, portOrPath(unix.Getsockname(fd)), listens == 1))
		}
		unix.Close(fd)
	}
	return err
}

func portOrPath(address unix.Sockaddr, _ error) string {
	switch a := address.(type) {
	case *unix.SockaddrInet4:
		return fmt.Sprint(":", a.Port)
	case *unix.SockaddrInet6:
		return fmt.Sprint(":", a.Port)
	case *unix.SockaddrUnix:
		if a.Name != "@" {
			return a.Name
		}
	}
	return ""
}

// refuseClients lets no new connection arrive. To shut a listening socket would fail each accept at
// once, and Varnish would flood its ring with those errors.
func (s *workerSockets) refuseClients() error {
	return s.each(func(fd int, local string, listens bool) error {
		if !listens {
			return nil
		}
		s.listening[local] = true
		if domain, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN); domain == unix.AF_UNIX {
			// Such a socket heeds no filter. An accept that would block is tried again with no record.
			return errors.Join(unix.SetNonblock(fd, true), unix.Shutdown(fd, unix.SHUT_RD))
		}
		// A client whose first packet is dropped sends it again, and may reach the next Varnish.
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		return os.NewSyscallError("setsockopt", unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	})
}

// hangUpClients shuts each client's connection, and reports whether there was none.
// With SHUT_RD, Varnish finishes the present reply before it closes one.
func (s *workerSockets) hangUpClients(how int) (none bool, _ error) {
	return s.shut(how, func(_ int, local string) bool { return s.listening[local] })
}

// hangUpAll shuts the backends' too. A pair of sockets with no names, as to the manager, stays.
func (s *workerSockets) hangUpAll() (none bool, _ error) {
	return s.shut(unix.SHUT_RDWR, func(fd int, local string) bool { return local+portOrPath(unix.Getpeername(fd)) != "" })
}

func (s *workerSockets) shut(how int, chosen func(fd int, local string) bool) (none bool, err error) {
	none = true
	err = s.each(func(fd int, local string, listens bool) error {
		if !listens && chosen(fd, local) {
			none = false
			_ = unix.Shutdown(fd, how) // it fails only for a connection that has ended
		}
		return nil
	})
	return none, err
}
