package doctor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// checkTransports tries the ways to a coordinator in the order in which a branch does, until one works.
func checkTransports(ctx context.Context, addr string, streams *stream.Dialer) []Finding {
	// QUIC's probe can tell a refusal from silence, and a coordinator of any release answers it.
	quic := make(chan Finding, 1)
	go func() { quic <- checkUDP(ctx, addr) }()
	transport, err := link.ProbeUDP(ctx, addr)
	ofUDP := <-quic
	if err == nil && transport == udp.TransportSplit {
		return []Finding{check("udp").warn(
			fmt.Sprintf("the path to %s drops long packets, so the branch splits them, which takes more bytes", addr),
			"Its MTU is under 1,280 bytes, as a tunnel's may be. Raise that, or let ICMP through.")}
	}
	if err == nil && ofUDP.Level == OK {
		return []Finding{ofUDP}
	} else if err == nil {
		return []Finding{check("udp").warn(addr+" answers UDP, but not QUIC's first packet, so the branch is slow to connect", "Let the firewall pass QUIC to that port.")}
	}
	way, err := link.ProbeTCP(ctx, addr, streams)
	switch {
	case err != nil && ofUDP.Level == OK:
		return []Finding{check("udp").fail(addr+" answers QUIC, but no other UDP", "Upgrade the coordinator, or let the firewall pass all UDP to that port."), judgeTCP(err)}
	case err != nil:
		return []Finding{ofUDP, judgeTCP(err)}
	case ofUDP.Level == OK:
		ofUDP.Found = addr + " answers QUIC, but no other UDP"
	}
	return []Finding{
		check("udp").warn(ofUDP.Found, "The branch uses TCP, on which a lost packet delays an answer. To spare that, let all UDP out to that port, and its replies back."),
		check("tcp").ok("%s answers", way),
	}
}

// judgeTCP names the cause of a stream's failure.
func judgeTCP(err error) Finding {
	advice := "Without UDP the branch needs TCP to the same port. Open that, here and at headquarters, or set HTTPS_PROXY for the branch."
	refusal, refused := errors.AsType[stream.ProxyRefusal](err)
	switch {
	case errors.Is(err, stream.ErrProxyURL):
		advice = "Correct HTTPS_PROXY, which the packaged branch takes from branch.env."
	case refused && refusal.StatusCode == http.StatusProxyAuthRequired:
		advice = "The proxy wants a name and a password, and takes none that it was given. Set HTTPS_PROXY=http://NAME:PASSWORD@HOST:PORT."
	case refused && refusal.StatusCode == http.StatusForbidden:
		advice = "Have the proxy allow CONNECT to that host and port. Most allow only port 443, as Squid's SSL_ports does."
	case refused:
		advice = "The proxy cannot reach the coordinator. Start that, or open its port to TCP at headquarters."
	case errors.Is(err, stream.ErrNoCoordinator):
		advice = "Check the port, and that the coordinator is of this release. A proxy or a firewall must pass its TLS without opening it."
	case errors.Is(err, stream.ErrStalled):
		advice = "The coordinator is paused, or a firewall drops TLS to that port."
	}
	return check("tcp").fail(strings.ReplaceAll(err.Error(), "\n", "; "), advice)
}

// checkOwnTCP checks that a coordinator takes branches that have no UDP.
func checkOwnTCP(ctx context.Context, listen string) Finding {
	const c = check("tcp")
	if _, err := link.ProbeTCP(ctx, local(listen), new(stream.Dialer)); err != nil {
		return c.warn("branches without UDP cannot connect: "+err.Error(), "If the coordinator is running, its log says why. Another program may have that TCP port.")
	}
	return c.ok("%s takes branches without UDP too", listen)
}
