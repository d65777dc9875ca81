//go:build !linux

package adminsocket

import (
	"errors"
	"net"
)

// Listen fails, since only Linux has abstract sockets.
func Listen() (net.Listener, error) { return nil, errors.ErrUnsupported }

// User fails likewise.
func User(*net.UnixConn) (uint32, error) { return 0, errors.ErrUnsupported }
