// Package udp has the sockets under the link: a plain one for a branch, and for a coordinator a port
// with several readers and writers. It knows nothing of what is in a packet.
package udp

import (
	"net"
	"net/netip"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/stream"
)

// A Route is a peer's address, and the one of ours that the peer sends to. A host
// with several must answer from that one, or a NAT on the way drops the answer.
type Route struct {
	Remote netip.AddrPort
	Local  netip.Addr // zero if the socket has no choice
	// Stream, if set, carries the route's packets in UDP's place. Split means that long ones go in
	// two datagrams. A Socket ignores both: package link sees to them.
	Stream *stream.Conn
	Split  bool
}

// The transports of routes, as users see them.
const TransportUDP, TransportSplit, TransportTCP = "udp", "udp-split", "tcp"

// Transport returns how the route's packets travel.
func (r Route) Transport() string {
	switch {
	case r.Stream != nil:
		return TransportTCP
	case r.Split:
		return TransportSplit
	}
	return TransportUDP
}

func RouteTo(addr net.Addr) Route {
	remote := addr.(*net.UDPAddr).AddrPort()
	return Route{Remote: netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())}
}

func (Route) Network() string            { return "udp" }
func (r Route) String() string           { return r.Remote.String() }
func (r Route) AddrPort() netip.AddrPort { return r.Remote }

// HeaderBytes returns the most that the transport adds to each packet.
func (r Route) HeaderBytes() int {
	header := protocol.IPv4Bytes
	if r.Remote.Addr().Is6() {
		header = protocol.IPv6Bytes
	}
	switch {
	case r.Stream != nil:
		return r.Stream.HeaderBytes()
	case r.Split:
		return 2 * (header + protocol.SplitBytes)
	}
	return header
}

// A Datagram is a packet, and where it comes from or goes to.
type Datagram struct {
	Data []byte
	Peer Route
}

// A Taker is given a packet, and how long that has waited in this host to be read, or 0 if that is not known.
type Taker = func(packet []byte, from Route, waited time.Duration)

// A Socket is a node's one UDP port.
type Socket interface {
	// Receive passes each packet to take, which may change it but not keep it, until the socket is closed.
	// Packets from different senders may be passed at the same time.
	Receive(take Taker) error
	// Preview, if called before Receive, may be shown a packet shortly before take gets it, to prefetch what that will need.
	Preview(func(packet []byte))
	// Send does not keep the packet. It drops one that cannot be sent, as the network might.
	Send(packet []byte, to Route)
	// Gather sets how long packets may be left to gather, so that one waking serves many.
	Gather(time.Duration)
	// Dropped counts the packets, coming or going, for which the host has had no room.
	Dropped() int64
	// Backlog returns how long packets lately wait in the socket's own queues.
	Backlog() time.Duration
	// Behind is the same for this moment alone: it is 0 as soon as the queues are empty.
	Behind() time.Duration
	LocalAddr() net.Addr
	Close() error
}

// OpenAnyPort returns a socket to dial from. Left to itself, Go would open one for IPv4 alone on a machine that has no 127.0.0.1.
func OpenAnyPort() (net.PacketConn, error) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv6unspecified})
	if err != nil {
		return net.ListenPacket("udp", ":0")
	}
	return socket, nil
}

// MaxReceived is the longest packet that a socket reads whole.
const MaxReceived = 1500

// A Plain is a Socket that takes a system call for each packet. That is enough for a branch.
type Plain struct{ net.PacketConn }

func (s Plain) Receive(take Taker) error {
	for buffer := make([]byte, MaxReceived); ; {
		n, from, err := s.ReadFrom(buffer)
		if err != nil {
			return err
		}
		take(buffer[:n], RouteTo(from), 0)
	}
}

func (s Plain) Send(packet []byte, to Route) {
	_, _ = s.WriteTo(packet, net.UDPAddrFromAddrPort(to.Remote))
}

func (Plain) Preview(func([]byte))   {}
func (Plain) Gather(time.Duration)   {}
func (Plain) Dropped() int64         { return 0 }
func (Plain) Backlog() time.Duration { return 0 }
func (Plain) Behind() time.Duration  { return 0 }
