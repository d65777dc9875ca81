//go:build !linux

package link

import "net"

func openSocket(addr string) (udpSocket, error) {
	socket, err := net.ListenPacket("udp", addr)
	return plainSocket{socket}, err
}
