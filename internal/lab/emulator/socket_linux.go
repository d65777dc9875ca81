package emulator

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Package net would cost a goroutine for each socket, a wake-up for each
// packet and a second, empty read after it. So sockets are used directly.

const (
	socketsPerTurn = 512
	packetsPerRead = 32
	socketBuffer   = 1 << 20
	interruptID    = -1
)

// bePrompt gives the calling goroutine a thread of its own, which gets a core as soon as it wakes. A question keeps
// all branches busy at once, and a thread with the usual slice of time would wait for theirs to end, some 3 ms each.
// Asking for the shortest slice takes no privilege, and gives no larger share. Before Linux 6.12 it does nothing.
func bePrompt() {
	runtime.LockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil {
		attr.Runtime = uint64(100 * time.Microsecond)
		_ = unix.SchedSetAttr(0, attr, 0) // if this is refused, the lateness shows the cost
	}
}

// A socket is a non-blocking IPv4 UDP socket.
type socket struct {
	fd      int
	dropped uint32 // by the kernel, as of the last packet read
}

// mmsghdr is the kernel's struct of that name.
type mmsghdr struct {
	unix.Msghdr
	size uint32
}

// A slot receives one packet.
type slot struct {
	data    [netmodel.MaxPayload + 1]byte // one more, so that an oversized packet shows
	iovec   unix.Iovec
	from    unix.RawSockaddrInet4
	control [8]uint64 // aligned room for a time stamp and a count of drops
}

// A poller waits for and reads many sockets, on behalf of one goroutine.
type poller struct {
	epoll, interrupter int

	events    [socketsPerTurn]unix.EpollEvent
	behind    bool // the last turn may have left packets unread
	ready     []int
	headers   [packetsPerRead]mmsghdr
	slots     [packetsPerRead]slot
	datagrams [packetsPerRead]datagram
}

func newPoller() (*poller, error) {
	p := new(poller)
	var err error
	p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("making an epoll: %w", err)
	}
	p.interrupter, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err == nil {
		err = p.watch(p.interrupter, interruptID)
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("making an eventfd: %w", err)
	}
	for i := range p.slots {
		s, h := &p.slots[i], &p.headers[i]
		s.iovec.Base = &s.data[0]
		s.iovec.SetLen(len(s.data))
		h.Name, h.Namelen = (*byte)(unsafe.Pointer(&s.from)), unix.SizeofSockaddrInet4
		h.Iov, h.Iovlen = &s.iovec, 1
		h.Control = (*byte)(unsafe.Pointer(&s.control))
		h.SetControllen(int(unsafe.Sizeof(s.control)))
	}
	return p, nil
}

func (p *poller) watch(fd, id int) error {
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id)})
}

// open makes a socket that wait will report as id.
func (p *poller) open(id int, loopbackOnly bool) (s socket, port uint16, err error) {
	s.fd, err = unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return s, 0, err
	}
	local := new(unix.SockaddrInet4)
	if loopbackOnly {
		local.Addr = [4]byte{127, 0, 0, 1}
	}
	err = errors.Join(
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1),
		unix.SetsockoptInt(s.fd, unix.SOL_SOCKET, unix.SO_RCVBUF, socketBuffer),
		unix.Bind(s.fd, local),
	)
	var bound unix.Sockaddr
	if err == nil {
		bound, err = unix.Getsockname(s.fd)
	}
	if err == nil {
		err = p.watch(s.fd, id)
	}
	if err != nil {
		s.close()
		return s, 0, err
	}
	return s, uint16(bound.(*unix.SockaddrInet4).Port), nil
}

// wait returns the ids of the sockets with packets to read, once there are
// some or its patience has run out. When patience is short it sleeps for a
// tick, and packets do not wake it.
func (p *poller) wait(patience time.Duration) []int {
	millis := int(max(patience, 0) / time.Millisecond)
	if p.behind {
		millis = 0
	} else if millis == 0 && patience > -tick {
		nap := unix.NsecToTimespec(int64(tick))
		_ = unix.Nanosleep(&nap, nil) // an interrupted sleep is only a short one
	}
	n, _ := unix.EpollWait(p.epoll, p.events[:], millis) // and so is an interrupted wait
	p.behind = n == len(p.events)
	p.ready = p.ready[:0]
	for _, event := range p.events[:max(n, 0)] {
		if event.Fd != interruptID {
			p.ready = append(p.ready, int(event.Fd))
		} else {
			var count [8]byte
			_, _ = unix.Read(p.interrupter, count[:]) // or every later wait would end at once
		}
	}
	return p.ready
}

// read returns some of the socket's packets, and how many the kernel has
// dropped for want of room since the last read.
func (p *poller) read(s *socket) (datagrams []datagram, missed int64) {
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.fd), uintptr(unsafe.Pointer(&p.headers)), packetsPerRead, 0, 0, 0)
	if errno != 0 {
		return nil, 0
	}
	p.behind = p.behind || n == packetsPerRead
	now, droppedBefore := time.Now().UnixNano(), s.dropped
	for i := range n {
		slot, h := &p.slots[i], &p.headers[i]
		port := binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&slot.from.Port))[:])
		d := datagram{data: slot.data[:h.size], from: netip.AddrPortFrom(netip.AddrFrom4(slot.from.Addr), port)}
		for control := unsafe.Slice(h.Control, h.Controllen); len(control) > 0; {
			header, value, rest, err := unix.ParseOneSocketControlMessage(control)
			if err != nil {
				break
			}
			control = rest
			switch header.Type {
			case unix.SCM_TIMESTAMPNS:
				d.age = time.Duration(max(0, now-(*unix.Timespec)(unsafe.Pointer(&value[0])).Nano()))
			case unix.SO_RXQ_OVFL:
				s.dropped = binary.NativeEndian.Uint32(value)
			}
		}
		p.datagrams[i] = d
		h.SetControllen(int(unsafe.Sizeof(slot.control)))
	}
	return p.datagrams[:n], int64(s.dropped - droppedBefore)
}

// interrupt ends the present wait and every later one.
func (p *poller) interrupt() {
	_, _ = unix.Write(p.interrupter, binary.NativeEndian.AppendUint64(nil, 1))
}

func (p *poller) close() {
	unix.Close(p.epoll)
	unix.Close(p.interrupter)
}

// send reports false if the kernel had no room for the packet. Any other
// failure, such as a host that is down, is the real network's doing.
func (s *socket) send(data []byte, to netip.AddrPort) bool {
	addr := unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: to.Addr().As4()}
	binary.BigEndian.PutUint16((*[2]byte)(unsafe.Pointer(&addr.Port))[:], to.Port())
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.fd), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)),
		0, uintptr(unsafe.Pointer(&addr)), unix.SizeofSockaddrInet4)
	return errno != unix.EAGAIN && errno != unix.ENOBUFS && errno != unix.ENOMEM
}

func (s *socket) close() { unix.Close(s.fd) }
