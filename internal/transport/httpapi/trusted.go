package httpapi

// Routes for the machine's own services, which they can call even if their token is refused.

import (
	"errors"
	"net"
	"net/http"
	"os/user"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fernway/treetop/internal/sys/adminsocket"
	"github.com/fernway/treetop/internal/transport/peeraddr"
)

// HandleTrusted adds a route that needs no token, and is served only on the node's Unix socket: to root, the
// node's own user and the members of a group. A call on the port is referred there. Call it before Run.
func (s *Server) HandleTrusted(pattern, group string, handler Handler) {
	if s.socket == nil {
		var err error
		s.socket, err = adminsocket.Listen()
		if err != nil {
			s.log.Warn("there is no Unix socket, so a route is not served", "route", pattern, "error", err)
		}
	}
	s.Handle(pattern, Public, func(w http.ResponseWriter, r *http.Request) error {
		peer, onSocket := connOf(r).Conn.(socketConn)
		if onSocket && (isRootOrSelf(peer.uid) || peer.isIn(group)) {
			return handler(w, r)
		}
		refusal := Problemf(http.StatusForbidden, "this call is only for root, the node's own user and the group %s, on the node's Unix socket", group)
		if !onSocket && s.socket != nil && peeraddr.IsLoopbackName(r.RemoteAddr) {
			return referral{refusal}
		}
		return refusal
	})
}

// isIn reports whether the caller had a supplementary group when it connected.
func (c socketConn) isIn(name string) bool {
	group, err := user.LookupGroup(name)
	if err != nil {
		return false
	}
	ids, _ := groupsOf(c.Conn.(*net.UnixConn)) // a caller whose groups are unknown has none
	return slices.ContainsFunc(ids, func(id uint32) bool { return strconv.FormatUint(uint64(id), 10) == group.Gid })
}

func groupsOf(c *net.UnixConn) ([]uint32, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	const idBytes = 4
	var ids [256]uint32
	size := uint32(len(ids) * idBytes)
	closed := raw.Control(func(fd uintptr) {
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_PEERGROUPS, uintptr(unsafe.Pointer(&ids)), uintptr(unsafe.Pointer(&size)), 0)
		if errno != 0 {
			err = errno
		}
	})
	if err := errors.Join(closed, err); err != nil {
		return nil, err
	}
	return ids[:size/idBytes], nil
}
