package link

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"
)

const (
	// DefaultPacketRate is how many packets a second a coordinator sends at most.
	DefaultPacketRate = 70_000
	// packetsAtOnce is half of the usual queue of a network interface.
	packetsAtOnce = 500
	// receiveBuffer holds a wave's replies while the reader waits for a core.
	receiveBuffer = 32 << 20
)

// A sharedSocket lets many connections send at once. Go makes the writers of a
// socket take turns, which the kernel does not ask of UDP, and a wave's
// thousands of packets would leave through one core.
//
// It also spreads them out. All at once they overflow some queue near the
// coordinator, each link takes that for chance and sends more copies, and the
// next wave is larger still.
type sharedSocket struct {
	*net.UDPConn
	raw syscall.RawConn
	v4  bool // the socket takes IPv4 addresses, not IPv6 ones
	// A connection has one packet waiting at most, so they all take turns.
	turns *rate.Limiter
}

func openSharedSocket(addr string, packetRate int) (net.PacketConn, error) {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	socket := conn.(*net.UDPConn)
	_ = socket.SetReadBuffer(receiveBuffer) // the system's limit may be lower
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return &sharedSocket{socket, raw, socket.LocalAddr().(*net.UDPAddr).IP.To4() != nil, rate.NewLimiter(rate.Limit(packetRate), packetsAtOnce)}, nil
}

// WriteMsgUDP leaves all but the plain case, such as a full buffer, to Go.
func (s *sharedSocket) WriteMsgUDP(b, oob []byte, addr *net.UDPAddr) (n, oobn int, err error) {
	time.Sleep(s.turns.Reserve().Delay())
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
