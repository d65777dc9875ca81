package fleet

import "net"

// ServeStream takes the TCP connection of a branch without UDP: see link.Listener.ServeStream.
func (f *Fleet) ServeStream(tcp net.Conn, secured, admitted func()) {
	f.listener.ServeStream(tcp, secured, admitted)
}
