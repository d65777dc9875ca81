//go:build !linux

package udp

import "net"

// Open returns a coordinator's port.
func Open(addr string) (Socket, error) {
	socket, err := net.ListenPacket("udp", addr)
	return Plain{socket}, err
}
