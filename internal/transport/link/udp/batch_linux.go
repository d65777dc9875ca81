package udp

import (
	"encoding/binary"
	"net/netip"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// This file sends and receives many packets in one system call. Package x/net/ipv4 can too, but only
// through Go's poller, and it allocates an address for each packet.
//
// A call that cannot block is made without telling Go's scheduler. A batch takes up to 0.3 ms, and the scheduler would hand the
// core to another thread for each.

const batchSize = 64

// A batch is the arguments of sendmmsg(2) or recvmmsg(2).
type batch struct {
	headers [batchSize]struct {
		unix.Msghdr
		received uint32
	}
	labels [batchSize]label
}

// A label is all that one header points to, but for the data.
type label struct {
	data unix.Iovec
	// A packet that is received has a control message with the time of its arrival first.
	stamp   unix.Cmsghdr
	arrived unix.Timeval
	// info follows control, and is an IP_PKTINFO or an IPV6_PKTINFO.
	control unix.Cmsghdr
	info    [24]byte
	// peer has a RawSockaddrInet4 if the socket is for IPv4.
	peer unix.RawSockaddrInet6
}

func (l *label) peer4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&l.peer))
}

// port returns the bytes of the peer's port, which both families have in the same place.
func (l *label) port() []byte { return (*[2]byte)(unsafe.Pointer(&l.peer.Port))[:] }

// point gives a header its label, some data, and so many bytes of control message.
func (b *batch) point(i int, data []byte, control int) {
	h, l := &b.headers[i], &b.labels[i]
	l.data.Base = unsafe.SliceData(data)
	l.data.SetLen(len(data))
	h.Msghdr = unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&l.peer)), Namelen: unix.SizeofSockaddrInet6,
		Iov: &l.data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&l.control)),
	}
	h.SetControllen(control)
}

// route returns where a packet came from and, if it has that control message, where it came to.
func (l *label) route(hasControl bool) (r Route) {
	remote, local := netip.AddrFrom4(l.peer4().Addr), netip.AddrFrom4([4]byte(l.info[4:]))
	if l.peer.Family == unix.AF_INET6 {
		remote, local = netip.AddrFrom16(l.peer.Addr).Unmap(), netip.AddrFrom16([16]byte(l.info[:])).Unmap()
		if l.peer.Scope_id != 0 {
			remote = remote.WithZone(strconv.Itoa(int(l.peer.Scope_id)))
		}
	}
	r.Remote = netip.AddrPortFrom(remote, binary.BigEndian.Uint16(l.port()))
	if hasControl {
		r.Local = local
	}
	return r
}

// address is the reverse of route, and returns the length of the control message. An IPv6 socket reaches both families.
func (l *label) address(to Route, ipv4 bool) (control int) {
	remote, local, size := to.Remote.Addr(), to.Local.As16(), unix.SizeofInet6Pktinfo
	if ipv4 {
		*l.peer4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: remote.As4()}
		l.control.Level, l.control.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
		copy(l.info[4:], local[12:])
	} else {
		l.peer = unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: remote.As16()}
		if remote.Zone() != "" {
			zone, _ := strconv.Atoi(remote.Zone())
			l.peer.Scope_id = uint32(zone)
		}
		l.control.Level, l.control.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
		copy(l.info[:], local[:])
	}
	binary.BigEndian.PutUint16(l.port(), to.Remote.Port())
	if !to.Local.IsValid() {
		return 0
	}
	l.control.SetLen(unix.CmsgLen(size))
	return unix.CmsgSpace(size)
}

// send sends up to batchSize packets, and returns with how many it is done. It stops after one that it has dropped
// because the socket is full: for all of its timeout, if mayWait is set.
func (b *batch) send(fd int32, ipv4 bool, packets []outgoing, mayWait bool) (done int, full bool) {
	for i := range packets {
		b.point(i, packets[i].Data, b.labels[i].address(packets[i].Peer, ipv4))
	}
	for rest := b.headers[:len(packets)]; len(rest) > 0; {
		sent, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), unix.MSG_DONTWAIT, 0, 0)
		for waits := mayWait && errno == unix.EAGAIN; waits; waits = errno == unix.EINTR {
			sent, _, errno = unix.Syscall6(unix.SYS_SENDMMSG, uintptr(fd), uintptr(unsafe.Pointer(&rest[0])), 1, 0, 0, 0)
		}
		if errno == unix.EAGAIN {
			return len(packets) - len(rest) + 1, true
		}
		if errno != 0 {
			sent = 1 // an error is the first packet's alone
		}
		rest = rest[sent:]
	}
	return len(packets), false
}

// An inbox is one reader's room for a batch.
type inbox struct {
	batch
	data [batchSize][MaxReceived]byte
	// The last so many headers are ready, since the kernel has not used them.
	ready int
	// drained is when the reader last had no more packets to read.
	drained time.Time
}

// waitedSince returns how long ago a packet arrived. It takes the wall clock then, at some earlier time and now, and what has really elapsed between the last two.
// That clock may have been set meanwhile, before or after the arrival. So the lesser of the two possible waits is taken.
func waitedSince(arrived, earlier, now, elapsed time.Duration) time.Duration {
	return max(0, min(now-arrived, elapsed-(arrived-earlier), longestWait))
}

// receive passes on up to batchSize packets that are waiting, and returns how many.
func (in *inbox) receive(fd int32, preview func([]byte), take Taker) int {
	stampBytes := unix.CmsgSpace(int(unsafe.Sizeof(unix.Timeval{})))
	for i := range batchSize - in.ready {
		in.point(i, in.data[i][:], stampBytes+unix.CmsgSpace(unix.SizeofInet6Pktinfo))
		in.headers[i].Control = (*byte)(unsafe.Pointer(&in.labels[i].stamp))
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&in.headers)), batchSize, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		count = 0
	}
	in.ready = batchSize - int(count)
	for i := range count {
		preview(in.data[i][:in.headers[i].received])
	}
	for i := range count {
		h, l, now := &in.headers[i], &in.labels[i], time.Now()
		waited := waitedSince(time.Duration(l.arrived.Nano()), time.Duration(in.drained.UnixNano()), time.Duration(now.UnixNano()), now.Sub(in.drained))
		take(in.data[i][:h.received], l.route(int(h.Controllen) > stampBytes), waited)
	}
	return int(count)
}
