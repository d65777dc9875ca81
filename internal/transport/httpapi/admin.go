package httpapi

// Who may administer a node that has no tokens.

import (
	"fmt"
	"net"
	"net/http"

	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// checkRight says why a request that the user uid has made may not use a right.
func (s *Server) checkRight(r *http.Request, uid uint32, right Right) error {
	if connOf(r).onSocket() {
		if isRootOrSelf(uid) {
			return nil
		}
		return Problemf(http.StatusForbidden, "without --tokens only root and the node's own user have the right admin, or may use the node's socket: use sudo, or give the node --tokens and show one")
	}
	if right != Admin {
		return nil
	}
	if s.socket == nil {
		return Problemf(http.StatusForbidden, "on this system an administrator's call needs a token: give the node --tokens, and show one")
	}
	return referral{Problemf(http.StatusForbidden, "an administrator's call needs a token or the node's Unix socket: on its machine, use the treetop command or add --abstract-unix-socket %s to curl; or give the node --tokens, and show one",
		s.socket.Addr().String()[1:])}
}

// A referral is a refusal that names the socket, where the caller may try again.
type referral struct{ error }

func (r referral) Unwrap() error { return r.error }

// A socketListener bounds the Unix socket's connections as the port's are, with accounts of its
// own. They count as one source, and have no TLS.
type socketListener struct {
	net.Listener
	accounts *listener
}

func (l socketListener) Accept() (net.Conn, error) {
	for {
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		uid, err := adminsocket.User(inner.(*net.UnixConn))
		if err != nil {
			_ = inner.Close()
			continue
		}
		c := l.accounts.newConn(socketConn{inner, uid})
		c.user.Store(&uid)
		c.setAnonymous()
		return c, nil
	}
}

// A socketConn gives its caller's user as its address, for the logs.
type socketConn struct {
	net.Conn
	uid uint32
}

func (c socketConn) RemoteAddr() net.Addr {
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprint("uid:", c.uid)}
}

func (c *conn) onSocket() bool {
	_, ok := c.Conn.(socketConn)
	return ok
}
