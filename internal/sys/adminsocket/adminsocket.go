// Package adminsocket is how an administrator reaches a node that has no tokens.
//
// A loopback port proves little about a caller: any relay on the machine can pass on a stranger's
// bytes. So such a node also listens on a Unix socket, where the kernel names the caller's user
// and to which no relay points by accident. The node refuses an administrator's call on its port,
// names the socket in that refusal, and the client repeats the call there.
//
// The socket is an abstract one. Like a loopback port it belongs to the network namespace, and
// leaves no file behind. Its name is random, so nobody can take it first, and a client at the far
// end of a tunnel cannot reach another node by mistake.
package adminsocket

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
)

// Header names the socket, in a 403.
const Header = "Treetop-Admin-Socket"

// prefix keeps a server from sending a client to another program's socket.
const prefix = "@treetop-admin-"

// Follow returns a transport that repeats a request at the socket that a node on loopback names.
func Follow(inner http.RoundTripper) http.RoundTripper { return follower{inner} }

type follower struct{ inner http.RoundTripper }

func (f follower) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := f.inner.RoundTrip(request)
	if err != nil || reply.StatusCode != http.StatusForbidden {
		return reply, err
	}
	name := reply.Header.Get(Header)
	spent := request.GetBody == nil && request.Body != nil && request.Body != http.NoBody
	if spent || !strings.HasPrefix(name, prefix) || !IsLoopback(request.URL.Hostname()) {
		return reply, nil
	}
	socket, err := new(net.Dialer).DialContext(request.Context(), "unix", name)
	if err != nil {
		return reply, nil // the node is on another machine, and its refusal says what to do
	}
	reply.Body.Close()
	again := request.Clone(request.Context())
	again.URL.Scheme = "http" // the socket never has TLS
	if request.GetBody != nil {
		again.Body, err = request.GetBody()
		if err != nil {
			socket.Close()
			return nil, err
		}
	}
	once := &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(context.Context, string, string) (net.Conn, error) { return socket, nil },
	}
	reply, err = once.RoundTrip(again)
	if err != nil {
		socket.Close()
	}
	return reply, err
}

func (f follower) CloseIdleConnections() { (&http.Client{Transport: f.inner}).CloseIdleConnections() }

// IsLoopback reports whether the host of a URL is this machine.
func IsLoopback(host string) bool {
	addr, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && addr.IsLoopback()
}
