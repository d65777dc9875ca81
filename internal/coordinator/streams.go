package coordinator

import (
	"net/netip"

	"github.com/fernway/treetop/internal/transport/link"
)

// acceptStreams opens the branches' port to TCP too. Another program may have that, as a relay in
// front of the HTTP server might, and branches that have UDP must be served even so.
func (n *Node) acceptStreams() {
	addr, err := netip.ParseAddrPort(n.fleet.Addr())
	if err == nil {
		err = n.http.AcceptStreams(addr, link.StreamProtocol, n.fleet.ServeStream)
	}
	if err != nil {
		n.log.Warn("cannot listen for branches on TCP, so those without UDP cannot connect", "error", err)
	}
}
