//go:build !linux

package emulator

import (
	"errors"
	"net/netip"
	"time"
)

// The lab needs Linux. This file lets the rest of the program build elsewhere.

type (
	poller struct{}
	socket struct{}
)

func newPoller() (*poller, error) { return nil, errors.New("the link emulator needs Linux") }

func (*poller) open(int, bool) (s socket, port uint16, err error) { return }
func (*poller) wait(time.Duration) []int                          { return nil }
func (*poller) read(*socket) ([]datagram, int64)                  { return nil, 0 }
func (*poller) interrupt()                                        {}
func (*poller) close()                                            {}
func (*socket) send([]byte, netip.AddrPort) bool                  { return false }
func (*socket) close()                                            {}

func bePrompt() {}
