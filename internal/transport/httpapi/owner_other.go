//go:build !linux

package httpapi

import (
	"errors"
	"net/netip"
)

func socketOwner(_, _ netip.AddrPort) (uint32, error) { return 0, errors.ErrUnsupported }
