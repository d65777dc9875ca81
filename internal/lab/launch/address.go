package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
)

// Ports are handed out from below 32768, where Linux's ephemeral ports begin,
// so no outgoing connection can take one while its node is down.
const claimPort, lastPort = 10000, 32767

// An addressBook hands out addresses that no other fleet on the machine will
// use. All of 127.0.0.0/8 is loopback, so each fleet takes an IP address of
// its own, and claims it by listening there for as long as it lives.
type addressBook struct {
	claim net.Listener

	mu   sync.Mutex
	last netip.AddrPort
}

func newAddressBook() (*addressBook, error) {
	var err error
	for range 100 {
		ip := netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), 1})
		book := &addressBook{last: netip.AddrPortFrom(ip, claimPort)}
		book.claim, err = net.Listen("tcp4", book.last.String())
		if err == nil {
			return book, nil
		}
	}
	return nil, fmt.Errorf("claiming an address in 127.0.0.0/8 (the lab needs Linux): %w", err)
}

// next returns an address that is free for both TCP and UDP. It skips the
// ports on which some other program listens at every address.
func (b *addressBook) next() (string, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	err := errors.New("all are handed out")
	for b.last.Port() < lastPort {
		b.last = netip.AddrPortFrom(b.last.Addr(), b.last.Port()+1)
		err = checkFree(b.last.String())
		if err == nil {
			return b.last.String(), nil
		}
	}
	return "", fmt.Errorf("finding a free port: %w", err)
}

func checkFree(addr string) error {
	// A child that was forked meanwhile would keep these sockets, and so the address, until it runs its program.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	tcp, err := net.Listen("tcp4", addr)
	if err != nil {
		return err
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp4", addr)
	if err != nil {
		return err
	}
	return udp.Close()
}

// isLoopback reports whether a HOST:PORT can be reached only from its own host.
func isLoopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// ListenAddress returns where a node listens that others know as addr. A host
// may not own the address by which it is known, so it listens at all of its own.
func ListenAddress(addr string) string {
	if isLoopback(addr) {
		return addr
	}
	_, port, _ := net.SplitHostPort(addr)
	return net.JoinHostPort("0.0.0.0", port)
}
