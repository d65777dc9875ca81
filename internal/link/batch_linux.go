package link

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxBatch = 32

// A batch is the arguments of recvmmsg(2) or sendmmsg(2), for which x/sys has no
// wrapper and x/net needs Go's poller.
type batch struct {
	ipv4 bool // the socket's family; an IPv6 socket reaches both
	full bool // a socket has filled the batch since the last poll

	headers [maxBatch]struct {
		unix.Msghdr
		length uint32
	}
	data     [maxBatch]unix.Iovec
	names    [maxBatch][unix.SizeofSockaddrInet6]byte
	controls [maxBatch]control
	buffers  []byte
}

// A control is a message that names a packet's local address: IP_PKTINFO or IPV6_PKTINFO.
type control struct {
	unix.Cmsghdr
	info [unix.SizeofInet6Pktinfo]byte
}

func newBatch(socket *net.UDPAddr) *batch { return &batch{ipv4: socket.IP.To4() != nil} }

// askForLocalAddress has a socket that is bound to all of the host's addresses say which one a packet came to.
func askForLocalAddress(fd int, bound *net.UDPAddr) error {
	switch {
	case !bound.IP.IsUnspecified():
		return nil
	case bound.IP.To4() != nil:
		return unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

// call passes the messages from first up to end to a system call, and returns how many it took.
func (b *batch) call(trap uintptr, fd int32, first, end int) (int, error) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(&b.headers[first])), uintptr(end-first), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// set points a message at its packet, its address and so many bytes of control.
func (b *batch) set(i int, packet []byte, controlBytes int) {
	b.data[i].Base = unsafe.SliceData(packet)
	b.data[i].SetLen(len(packet))
	b.headers[i].Msghdr = unix.Msghdr{
		Name: &b.names[i][0], Namelen: unix.SizeofSockaddrInet6, Iov: &b.data[i], Iovlen: 1, Control: (*byte)(unsafe.Pointer(&b.controls[i])),
	}
	b.headers[i].SetControllen(controlBytes)
}

func (b *batch) prepareToReceive() {
	b.buffers = make([]byte, maxBatch*maxReceived)
	for i := range maxBatch {
		b.reuse(i)
	}
}

func (b *batch) reuse(i int) []byte {
	buffer := b.buffers[i*maxReceived:][:maxReceived]
	b.set(i, buffer, int(unsafe.Sizeof(control{})))
	return buffer
}

// received returns a message's packet, which is good until the next call.
func (b *batch) received(i int) (packet []byte, from route) {
	name, info := b.names[i][:], b.controls[i].info[:]
	remote, local := netip.AddrFrom4([4]byte(name[4:])), netip.AddrFrom4([4]byte(info[4:]))
	if !b.ipv4 {
		remote, local = netip.AddrFrom16([16]byte(name[8:])).Unmap(), netip.AddrFrom16([16]byte(info)).Unmap()
	}
	if remote.Is6() && remote.IsLinkLocalUnicast() {
		remote = remote.WithZone(strconv.Itoa(int(binary.NativeEndian.Uint32(name[24:]))))
	}
	if from.remote = netip.AddrPortFrom(remote, binary.BigEndian.Uint16(name[2:])); b.headers[i].Controllen > 0 {
		from.local = local
	}
	return b.reuse(i)[:b.headers[i].length], from
}

func (b *batch) prepareToSend(i int, packet []byte, to route) {
	b.names[i], b.controls[i] = [unix.SizeofSockaddrInet6]byte{}, control{}
	name, c := b.names[i][:], &b.controls[i]
	// The last four bytes of an IPv4 address's long form are the address.
	remote, local, infoBytes := to.remote.Addr().As16(), to.local.As16(), unix.SizeofInet6Pktinfo
	binary.BigEndian.PutUint16(name[2:], to.remote.Port())
	if b.ipv4 {
		binary.NativeEndian.PutUint16(name, unix.AF_INET)
		copy(name[4:], remote[12:])
		copy(c.info[4:], local[12:])
		c.Level, c.Type, infoBytes = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.SizeofInet4Pktinfo
	} else {
		binary.NativeEndian.PutUint16(name, unix.AF_INET6)
		copy(name[8:], remote[:])
		copy(c.info[:], local[:])
		c.Level, c.Type = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO
	}
	if zone := to.remote.Addr().Zone(); zone != "" {
		index, _ := strconv.Atoi(zone) // received wrote it
		binary.NativeEndian.PutUint32(name[24:], uint32(index))
	}
	if c.SetLen(unix.CmsgLen(infoBytes)); to.local.IsValid() {
		b.set(i, packet, unix.CmsgLen(infoBytes))
	} else {
		b.set(i, packet, 0)
	}
}
