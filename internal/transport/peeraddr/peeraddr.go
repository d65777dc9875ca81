// Package peeraddr says which addresses count as one sender, for the limits on
// peers that have shown no credentials.
package peeraddr

import (
	"net"
	"net/netip"
)

// Source returns a TCP or UDP peer's IPv4 address, or the /48 of its IPv6
// address, since one customer is commonly given that many.
func Source(addr net.Addr) netip.Prefix {
	ip := addr.(interface{ AddrPort() netip.AddrPort }).AddrPort().Addr().Unmap()
	source, _ := ip.Prefix(min(ip.BitLen(), 48)) // the length is in range
	return source
}
