package link

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

const (
	// receiveBuffer holds a wave's replies while the reader waits for a core. If the
	// system allows one socket less, up to maxSockets share the port and make it up.
	receiveBuffer = 32 << 20
	maxSockets    = 32
	// sendBuffer holds fewer packets than an interface's queue, so a sender waits
	// for room instead of overflowing that. After sendPatience it drops its packet.
	sendBuffer              = 200 << 10
	sendPatience, sendRetry = 20 * time.Millisecond, 2 * time.Millisecond
	// An idle reader looks this often whether it has been interrupted.
	pollTimeout = 50 * time.Millisecond
	maxBatch    = 8
)

// A portSocket is a coordinator's UDP port, as QUIC reads and writes it.
//
// It stays outside Go's poller, which would wake a thread for every packet and
// make the writers take turns. All of its sockets feed one reader, so it does
// not matter which of them the kernel gives a packet to, or if a NAT changes that.
type portSocket struct {
	addr        *net.UDPAddr
	interrupted atomic.Bool
	pause       atomic.Int64 // nanoseconds; see gather

	// mu is held for reading while a descriptor is in use, so that Close cannot free its number.
	mu  sync.RWMutex
	fds []unix.PollFd // nil once closed; the reader owns Revents

	batch struct { // the reader's
		headers [maxBatch]struct {
			unix.Msghdr
			length uint32
		}
		data  [maxBatch]unix.Iovec
		names [maxBatch][unix.SizeofSockaddrInet6]byte
	}
}

var _ quicSocket = (*portSocket)(nil)

func openSocket(addr string) (net.PacketConn, error) {
	return openSockets(addr, receiveBuffer, growBuffer)
}

// growBuffer asks for a receive buffer, beyond the system's limit if the process may.
func growBuffer(fd, size int) {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) != nil {
		_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, size)
	}
}

func openSockets(addr string, buffer int, grow func(fd, size int)) (*portSocket, error) {
	s := new(portSocket)
	// The first socket binds without SO_REUSEPORT, and so fails if any other process has the port.
	for config := new(net.ListenConfig); len(s.fds) < maxSockets && buffer > 0; {
		fd, bound, err := bind(config, addr)
		if err == nil {
			s.fds, s.addr = append(s.fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}), bound
			grow(fd, buffer)
			var granted int
			granted, err = unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF)
			if buffer -= granted; buffer > 0 {
				err = errors.Join(err, sharePort(fd))
			}
			err = errors.Join(err, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBuffer))
		}
		if err != nil {
			return nil, errors.Join(err, s.Close())
		}
		addr = bound.String()
		config.Control = func(_, _ string, raw syscall.RawConn) (err error) {
			failure := raw.Control(func(fd uintptr) { err = sharePort(int(fd)) })
			return errors.Join(failure, err)
		}
	}
	return s, nil
}

func sharePort(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) }

// bind returns a socket that does not block, and that Go's poller has let go of.
func bind(config *net.ListenConfig, addr string) (fd int, bound *net.UDPAddr, err error) {
	conn, err := config.ListenPacket(context.Background(), "udp", addr)
	if err != nil {
		return 0, nil, err
	}
	defer conn.Close()
	raw, err := conn.(*net.UDPConn).SyscallConn()
	if err != nil {
		return 0, nil, err
	}
	failure := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, conn.LocalAddr().(*net.UDPAddr), errors.Join(failure, err)
}

// gather sets how long the reader lets packets gather once it has read all that there were.
func (s *portSocket) gather(pause time.Duration) { s.pause.Store(int64(pause)) }

// ReadBatch waits for at least one packet. It is for one goroutine.
func (s *portSocket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	for idle, timeout := time.Duration(0), 0; ; {
		if n, err := s.read(messages, timeout); n > 0 || err != nil {
			return n, err
		}
		if pause := time.Duration(s.pause.Load()); pause >= time.Millisecond && idle < pollTimeout {
			idle += pause
			time.Sleep(pause)
		} else {
			timeout = int(pollTimeout.Milliseconds())
		}
	}
}

// read takes a batch from the next socket that is ready, waiting so many milliseconds for one.
func (s *portSocket) read(messages []ipv4.Message, timeout int) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fds == nil {
		return 0, net.ErrClosed
	} else if s.interrupted.Load() {
		return 0, os.ErrDeadlineExceeded
	}
	ready := func(fd unix.PollFd) bool { return fd.Revents != 0 }
	if !slices.ContainsFunc(s.fds, ready) {
		if _, err := unix.Poll(s.fds, timeout); err != nil && err != unix.EINTR {
			return 0, err
		}
	}
	i := slices.IndexFunc(s.fds, ready)
	if i < 0 {
		return 0, nil
	}
	s.fds[i].Revents = 0
	return s.receive(int(s.fds[i].Fd), messages[:min(len(messages), maxBatch)])
}

// receive is recvmmsg(2), for which x/sys has no wrapper and x/net needs Go's poller.
func (s *portSocket) receive(fd int, messages []ipv4.Message) (int, error) {
	b := &s.batch
	for i, m := range messages {
		b.data[i].Base = &m.Buffers[0][0]
		b.data[i].SetLen(len(m.Buffers[0]))
		b.headers[i].Msghdr = unix.Msghdr{Name: &b.names[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.data[i], Iovlen: 1, Control: unsafe.SliceData(m.OOB)}
		b.headers[i].SetControllen(len(m.OOB))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&b.headers)), uintptr(len(messages)), 0, 0, 0)
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return 0, nil
	} else if errno != 0 {
		return 0, errno
	}
	for i := range int(n) {
		m, name := &messages[i], b.names[i][:]
		from := &net.UDPAddr{Port: int(binary.BigEndian.Uint16(name[2:]))}
		if s.addr.IP.To4() != nil {
			from.IP = slices.Clone(name[4:8])
		} else if from.IP = slices.Clone(name[8:24]); from.IP.IsLinkLocalUnicast() {
			from.Zone = strconv.Itoa(int(binary.NativeEndian.Uint32(name[24:])))
		}
		m.N, m.NN, m.Addr = int(b.headers[i].length), int(b.headers[i].Controllen), from
	}
	return int(n), nil
}

// WriteMsgUDP drops a packet for which the host has no room, as a queue further on would.
func (s *portSocket) WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (n, oobn int, err error) {
	var to unix.Sockaddr
	if ip := addr.AddrPort().Addr().Unmap(); s.addr.IP.To4() != nil && ip.Is4() {
		to = &unix.SockaddrInet4{Port: addr.Port, Addr: ip.As4()}
	} else {
		zone, _ := strconv.Atoi(addr.Zone)
		to = &unix.SockaddrInet6{Port: addr.Port, Addr: ip.As16(), ZoneId: uint32(zone)}
	}
	for waited := time.Duration(0); waited < sendPatience; waited += sendRetry {
		if err = s.send(b, oob, to); err != unix.EAGAIN && err != unix.ENOBUFS {
			return len(b), len(oob), err
		}
		time.Sleep(sendRetry)
	}
	return len(b), len(oob), nil
}

func (s *portSocket) send(b, oob []byte, to unix.Sockaddr) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.fds == nil {
		return net.ErrClosed
	}
	return unix.Sendmsg(int(s.fds[0].Fd), b, oob, to, 0)
}

func (s *portSocket) WriteTo(b []byte, addr net.Addr) (int, error) {
	n, _, err := s.WriteMsgUDP(b, nil, addr.(*net.UDPAddr))
	return n, err
}

func (s *portSocket) Close() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, fd := range s.fds {
		err = errors.Join(err, unix.Close(int(fd.Fd)))
	}
	s.fds = nil
	return err
}

func (s *portSocket) LocalAddr() net.Addr { return s.addr }

// SetReadDeadline does what QUIC uses it for: it interrupts the reader.
func (s *portSocket) SetReadDeadline(t time.Time) error {
	s.interrupted.Store(!t.IsZero())
	return nil
}

// SyscallConn lets QUIC set its options, on all of the sockets.
func (s *portSocket) SyscallConn() (syscall.RawConn, error) { return allSockets{s}, nil }

type allSockets struct{ *portSocket }

func (s allSockets) Control(f func(fd uintptr)) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for i := range s.fds {
		f(uintptr(s.fds[i].Fd))
	}
	return nil
}

// QUIC's interfaces name these methods too, but it needs none of them.

func (allSockets) Read(func(uintptr) bool) error           { return errors.ErrUnsupported }
func (allSockets) Write(func(uintptr) bool) error          { return errors.ErrUnsupported }
func (*portSocket) SetDeadline(time.Time) error            { return errors.ErrUnsupported }
func (*portSocket) SetWriteDeadline(time.Time) error       { return errors.ErrUnsupported }
func (*portSocket) SetReadBuffer(int) error                { return errors.ErrUnsupported }
func (*portSocket) ReadFrom([]byte) (int, net.Addr, error) { return 0, nil, errors.ErrUnsupported }
func (*portSocket) ReadMsgUDP(_, _ []byte) (_, _, _ int, _ *net.UDPAddr, err error) {
	return 0, 0, 0, nil, errors.ErrUnsupported
}
