package fetching

import (
	"net/netip"
	"syscall"

	"github.com/vishvananda/netlink"
)

// Kernel lists the TCP sockets of this network namespace, as ss does. It needs no privilege.
func Kernel() (sockets []Socket, _ error) {
	for _, family := range []uint8{syscall.AF_INET, syscall.AF_INET6} {
		listed, err := netlink.SocketDiagTCPInfo(family)
		if err != nil && family == syscall.AF_INET { // a kernel may have no IPv6
			return nil, err
		}
		for _, one := range listed {
			if one.TCPInfo == nil { // it has been closed
				continue
			}
			about, id := one.InetDiagMsg, one.InetDiagMsg.ID
			peer, _ := netip.AddrFromSlice(id.Destination)
			sockets = append(sockets, Socket{
				ID: uint64(id.Cookie[1])<<32 | uint64(id.Cookie[0]), User: about.UID, Listens: about.State == netlink.TCP_LISTEN,
				Port: id.SourcePort, Peer: peer.Unmap(), PeerPort: id.DestinationPort, BytesReceived: one.TCPInfo.Bytes_received,
			})
		}
	}
	return sockets, nil
}
