package adminsocket

import (
	"crypto/rand"
	"errors"
	"net"
	"syscall"
)

// Listen opens a socket with a new name, which is its address.
func Listen() (net.Listener, error) { return net.Listen("unix", prefix+rand.Text()) }

// User returns the id of the user who made a connection.
func User(c *net.UnixConn) (uint32, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	var peer *syscall.Ucred
	closed := raw.Control(func(fd uintptr) {
		peer, err = syscall.GetsockoptUcred(int(fd), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err := errors.Join(closed, err); err != nil {
		return 0, err
	}
	return peer.Uid, nil
}
