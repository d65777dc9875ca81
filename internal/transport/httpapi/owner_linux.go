package httpapi

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"syscall"

	"github.com/prometheus/procfs"
)

// An ownerLookup returns the user who made the TCP socket that is at one address and connected to
// another. With no second address it looks up a listening socket.
type ownerLookup func(at, to netip.AddrPort) (uid uint32, _ error)

// ownerLookups are the ways to ask the kernel, the fastest first. A sandbox may forbid either.
var ownerLookups = []ownerLookup{ownerByNetlink, ownerByProc}

// chooseOwnerLookup returns the first way that finds a listening socket.
func chooseOwnerLookup(listening netip.AddrPort) (_ ownerLookup, failures error) {
	for _, lookUp := range ownerLookups {
		_, err := lookUp(listening, netip.AddrPort{})
		if err == nil {
			return lookUp, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

// ownerByProc searches the list of all sockets. It tries again, since a list that changes while
// it is read can skip a socket.
func ownerByProc(at, to netip.AddrPort) (uid uint32, _ error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	is := func(ip net.IP, port uint64, want netip.AddrPort) bool {
		return port == uint64(want.Port()) && (!want.IsValid() || ip.Equal(want.Addr().AsSlice()))
	}
	for range 3 {
		//lint:ignore SA1019 it is only for where netlink is forbidden
		sockets, err := proc.NetTCP()
		if err != nil {
			return 0, err
		}
		//lint:ignore SA1019 the same
		more, _ := proc.NetTCP6() // a kernel may lack IPv6
		for _, s := range append(sockets, more...) {
			if s.Inode != 0 && is(s.LocalAddr, s.LocalPort, at) && is(s.RemAddr, s.RemPort, to) {
				return uint32(s.UID), nil
			}
		}
	}
	return 0, errNoOwner
}

// ownerByNetlink uses sock_diag(7), which takes the same time however many sockets a busy cache has.
func ownerByNetlink(at, to netip.AddrPort) (uid uint32, _ error) {
	const (
		sockDiagByFamily = 20
		header           = syscall.NLMSG_HDRLEN
		// The sizes of struct inet_diag_req_v2 and struct inet_diag_msg.
		requestSize, replySize = 56, 72
	)
	fd, err := syscall.Socket(syscall.AF_NETLINK, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, syscall.NETLINK_INET_DIAG)
	if err != nil {
		return 0, err
	}
	defer syscall.Close(fd)
	native := binary.NativeEndian
	message := make([]byte, header+requestSize)
	native.PutUint32(message, uint32(len(message)))
	native.PutUint16(message[4:], sockDiagByFamily)
	native.PutUint16(message[6:], syscall.NLM_F_REQUEST)
	request := message[header:]
	request[0], request[1] = syscall.AF_INET6, syscall.IPPROTO_TCP
	if at.Addr().Is4() {
		request[0] = syscall.AF_INET
	}
	native.PutUint32(request[4:], ^uint32(0)) // in any state
	binary.BigEndian.PutUint16(request[8:], at.Port())
	binary.BigEndian.PutUint16(request[10:], to.Port())
	copy(request[12:], at.Addr().AsSlice())
	copy(request[28:], to.Addr().AsSlice())
	native.PutUint64(request[48:], ^uint64(0)) // with any cookie
	if err := syscall.Sendto(fd, message, 0, &syscall.SockaddrNetlink{Family: syscall.AF_NETLINK}); err != nil {
		return 0, err
	}
	// The kernel has replied by the time that sending returns.
	message = make([]byte, 1024)
	n, _, err := syscall.Recvfrom(fd, message, syscall.MSG_DONTWAIT)
	if err != nil {
		return 0, err
	}
	reply := message[header:]
	// For a connection that is gone, the kernel offers any socket that listens at its port.
	if n < header+replySize || native.Uint16(message[4:]) != sockDiagByFamily || binary.BigEndian.Uint16(reply[6:]) != to.Port() {
		return 0, errNoOwner
	}
	// A socket that has been closed has no inode, and is reported as root's.
	if native.Uint32(reply[68:]) == 0 {
		return 0, errNoOwner
	}
	return native.Uint32(reply[64:]), nil
}
