package stream

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// A kernelSocket is what lies under a TCP connection. Its methods do nothing if there is none.
type kernelSocket struct{ raw syscall.RawConn }

func kernelSocketOf(conn net.Conn) (s kernelSocket) {
	if tcp, ok := conn.(syscall.Conn); ok {
		s.raw, _ = tcp.SyscallConn()
	}
	return s
}

func (s kernelSocket) control(use func(fd int)) {
	if s.raw != nil {
		_ = s.raw.Control(func(fd uintptr) { use(int(fd)) }) // it fails only once the socket is closed
	}
}

// limitUnsent makes a write block while the kernel holds so many bytes that it has not sent.
func (s kernelSocket) limitUnsent(bytes int) {
	s.control(func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// sentBytes returns all that the socket has sent, with so many bytes of headers for each segment.
func (s kernelSocket) sentBytes(headerBytes int) (sent int) {
	s.control(func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			sent = int(info.Bytes_sent) + int(info.Segs_out)*headerBytes
		}
	})
	return sent
}
