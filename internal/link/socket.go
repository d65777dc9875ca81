package link

import (
	"net"
	"net/netip"
	"time"

	"github.com/fernway/treetop/internal/link/protocol"
)

// A route is a peer's address, and the one of ours that the peer sends to. A host
// with several must answer from that one, or a NAT on the way drops the answer.
type route struct {
	remote netip.AddrPort
	local  netip.Addr // zero if the socket has no choice
}

func routeTo(addr net.Addr) route {
	remote := addr.(*net.UDPAddr).AddrPort()
	return route{remote: netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())}
}

func (route) Network() string            { return "udp" }
func (r route) String() string           { return r.remote.String() }
func (r route) AddrPort() netip.AddrPort { return r.remote }

// headerBytes returns what IP and UDP add to each packet.
func (r route) headerBytes() int {
	if r.remote.Addr().Is6() {
		return protocol.IPv6Bytes
	}
	return protocol.IPv4Bytes
}

type datagram struct {
	data []byte
	peer route
}

// A udpSocket is a node's one UDP port.
type udpSocket interface {
	// read passes each packet to take, which may change it but not keep it, until the socket is closed.
	// Packets from different senders may be passed at the same time.
	read(take func(packet []byte, from route)) error
	// write does not keep the packet. It drops one that cannot be sent, as the network might.
	write(packet []byte, to route)
	// gather sets how long packets may be left to gather, so that one waking serves many.
	gather(time.Duration)
	// dropped counts the packets, coming or going, for which the host has had no room.
	dropped() int64
	LocalAddr() net.Addr
	Close() error
}

// openAnyPort returns a socket to dial from. Left to itself, Go would open one for IPv4 alone on a machine that has no 127.0.0.1.
func openAnyPort() (net.PacketConn, error) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv6unspecified})
	if err != nil {
		return net.ListenPacket("udp", ":0")
	}
	return socket, nil
}

// maxReceived is the longest packet that a socket reads whole.
const maxReceived = 1500

// A plainSocket is a udpSocket that takes a system call for each packet. That is enough for a branch.
type plainSocket struct{ net.PacketConn }

func (s plainSocket) read(take func([]byte, route)) error {
	for buffer := make([]byte, maxReceived); ; {
		n, from, err := s.ReadFrom(buffer)
		if err != nil {
			return err
		}
		take(buffer[:n], routeTo(from))
	}
}

func (s plainSocket) write(packet []byte, to route) {
	_, _ = s.WriteTo(packet, net.UDPAddrFromAddrPort(to.remote))
}

func (plainSocket) gather(time.Duration) {}
func (plainSocket) dropped() int64       { return 0 }
