package link

import (
	"errors"
	"net"
	"syscall"
)

// A sharedSocket lets many connections send at once. Go makes the writers of a
// socket take turns, which the kernel does not ask of UDP, and a wave's
// thousands of packets would leave through one core.
type sharedSocket struct {
	*net.UDPConn
	raw syscall.RawConn
	v4  bool // the socket takes IPv4 addresses, not IPv6 ones
}

func openSharedSocket(addr string) (net.PacketConn, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.UDPConn)
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &sharedSocket{socket, raw, socket.LocalAddr().(*net.UDPAddr).IP.To4() != nil}, nil
}

// WriteMsgUDP leaves all but the plain case, such as a full buffer, to Go.
func (s *sharedSocket) WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (n, oobn int, err error) {
	var to syscall.Sockaddr
	switch ip := addr.AddrPort().Addr().Unmap(); {
	case s.v4 && ip.Is4():
		to = &syscall.SockaddrInet4{Port: addr.Port, Addr: ip.As4()}
	case !s.v4 && addr.Zone == "":
		to = &syscall.SockaddrInet6{Port: addr.Port, Addr: ip.As16()}
	default:
		return s.UDPConn.WriteMsgUDP(b, oob, addr)
	}
	if s.raw.Control(func(fd uintptr) { n, err = syscall.SendmsgN(int(fd), b, oob, to, 0) }) != nil || err != nil {
		return s.UDPConn.WriteMsgUDP(b, oob, addr)
	}
	return n, len(oob), nil
}
