package peeraddr

import (
	"net"
	"net/netip"
	"strings"
)

// IsLoopbackName reports whether a host, with or without a port, can only be this machine.
func IsLoopbackName(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	addr, err := netip.ParseAddr(strings.Trim(host, "[]"))
	// Browsers do not take ::ffff:127.0.0.1 for loopback, and so do not tell it which site a request is from.
	// Only HTTP/1.0 health checks send no Host, and never a browser.
	return host == "" || strings.EqualFold(host, "localhost") || err == nil && addr.IsLoopback() && !addr.Is4In6()
}
