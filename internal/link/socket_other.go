//go:build !linux

package link

import "net"

func openSocket(addr string) (net.PacketConn, error) { return net.ListenPacket("udp", addr) }
