//go:build !linux

package httpapi

import (
	"errors"
	"net/netip"
)

func socketOwner(_, _ netip.AddrPort) (owner, error) { return owner{}, errors.ErrUnsupported }
