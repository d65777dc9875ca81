package link

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/fernway/treetop/internal/sys/durable"
	"github.com/fernway/treetop/internal/transport/link/stream"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// A dial waits lookupPatience for DNS if it has addresses to fall back on, and proxyPatience
// if it has only a proxy, which needs none. A slower answer serves the next dial.
const lookupPatience, proxyPatience = time.Second, 2 * time.Second

var errSlowDNS = errors.New("DNS has not answered yet")

// An addressBook has the addresses at which a branch has reached each coordinator and proxy, for when
// DNS is down. A wrong one can only fail, since a coordinator proves itself by its certificate.
type addressBook struct {
	// file keeps reached, as JSON, unless it is "".
	file    string
	log     *slog.Logger
	lookUp  func(ctx context.Context, hostPort string) ([]netip.AddrPort, error)
	lookups singleflight.Group
	// streams, if set, knows which names a proxy looks up.
	streams *stream.Dialer

	mu sync.Mutex
	// latest has what DNS last said of each HOST:PORT.
	latest  map[string][]netip.AddrPort
	reached map[string]addressEntry
	// saving lets one write of the file run at a time. It comes before mu.
	saving sync.Mutex
}

// An addressEntry is how a coordinator was last reached.
type addressEntry struct {
	Addresses []netip.AddrPort `json:"addresses,omitempty"`
	// Transport spares a branch without UDP the search for that at each start.
	Transport string `json:"transport"`
}

// openAddressBook reads the file. One that is missing or damaged costs only what it had.
func openAddressBook(file string, log *slog.Logger) *addressBook {
	b := &addressBook{file: file, log: log, lookUp: resolve, latest: map[string][]netip.AddrPort{}}
	text, err := os.ReadFile(file)
	if err == nil {
		err = json.Unmarshal(text, &b.reached)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read the coordinators' last addresses, so the next dial needs DNS", "error", err)
	}
	if err != nil || b.reached == nil {
		b.reached = map[string]addressEntry{}
	}
	return b
}

// unsavedAddressBook returns a book that has no file.
func unsavedAddressBook(streams *stream.Dialer) *addressBook {
	b := openAddressBook("", slog.New(slog.DiscardHandler))
	b.streams = streams
	return b
}

// resolve returns the addresses of HOST:PORT, likeliest first. There is at least one.
func resolve(ctx context.Context, hostPort string) (addrs []netip.AddrPort, err error) {
	host, service, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "udp", service)
	if err != nil {
		return nil, err
	}
	literal, err := netip.ParseAddr(cmp.Or(host, "127.0.0.1"))
	ips := []netip.Addr{literal}
	if err != nil {
		ips, err = net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	}
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip.Unmap(), uint16(port)))
	}
	return addrs, err
}

func isLiteral(hostPort string) bool {
	host, _, _ := net.SplitHostPort(hostPort)
	_, err := netip.ParseAddr(host)
	return host == "" || err == nil
}

// resolve returns what DNS says of HOST:PORT or, if that fails or is slow, the addresses that the book has. A nil book has none.
func (b *addressBook) resolve(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	if b == nil || isLiteral(hostPort) {
		return resolve(ctx, hostPort)
	}
	answer := b.lookups.DoChan(hostPort, func() (any, error) {
		addrs, err := b.lookUp(context.WithoutCancel(ctx), hostPort)
		if err == nil {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.latest[hostPort] = addrs
		}
		return addrs, err
	})
	var impatient <-chan time.Time
	known := b.known(hostPort)
	if len(known) > 0 {
		impatient = time.After(lookupPatience)
	} else if b.streams != nil && b.streams.HasProxy(hostPort) {
		impatient = time.After(proxyPatience)
	}
	select {
	case a := <-answer:
		if a.Err == nil || len(known) == 0 {
			return a.Val.([]netip.AddrPort), a.Err
		}
	case <-impatient:
		if len(known) == 0 {
			return nil, errSlowDNS
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	return known, nil
}

// known returns what DNS last said, and then any other addresses that have led to the coordinator.
func (b *addressBook) known(hostPort string) []netip.AddrPort {
	b.mu.Lock()
	defer b.mu.Unlock()
	known := slices.Clone(b.latest[hostPort])
	for _, addr := range b.reached[hostPort].Addresses {
		if addr.IsValid() && !slices.Contains(known, addr) {
			known = append(known, addr)
		}
	}
	return known
}

// transport returns that of the last connection to HOST:PORT, or else whole UDP.
func (b *addressBook) transport(hostPort string) string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if last := b.reached[hostPort].Transport; last == udp.TransportTCP || last == udp.TransportSplit {
		return last
	}
	return udp.TransportUDP
}

// remember notes that a dial of HOST:PORT has been admitted, on a route that may be a proxy's.
func (b *addressBook) remember(hostPort string, route udp.Route) {
	b.saving.Lock()
	defer b.saving.Unlock()
	text := b.update(hostPort, route)
	if text == nil || b.file == "" {
		return
	}
	if err := durable.Replace(b.file, text); err != nil {
		b.log.Warn("cannot note the coordinator's addresses, so a restart needs DNS", "error", err)
	}
}

// LastProxy returns the address at which the proxy at HOST:PORT last opened a stream.
func (b *addressBook) LastProxy(hostPort string) (_ netip.AddrPort, ok bool) {
	if known := b.known(hostPort); len(known) > 0 {
		return known[0], true
	}
	return netip.AddrPort{}, false
}

// NoteProxy notes that address.
func (b *addressBook) NoteProxy(hostPort string, addr netip.AddrPort) {
	if isLiteral(hostPort) {
		return
	}
	b.mu.Lock()
	b.latest[hostPort] = []netip.AddrPort{addr}
	b.mu.Unlock()
	b.remember(hostPort, udp.Route{Remote: addr})
}

// update returns the file's new text, or nil if the old will do.
func (b *addressBook) update(hostPort string, route udp.Route) []byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	old, latest := b.reached[hostPort], b.latest[hostPort]
	entry := addressEntry{Addresses: latest, Transport: route.Transport()}
	// DNS may give the same addresses in another order. And what it last said may be what has failed.
	isOld := func(addr netip.AddrPort) bool { return slices.Contains(old.Addresses, addr) }
	same := len(latest) == len(old.Addresses) && !slices.ContainsFunc(latest, func(addr netip.AddrPort) bool { return !isOld(addr) })
	if len(latest) == 0 || same || isOld(route.Remote) && !slices.Contains(latest, route.Remote) {
		if entry.Transport == cmp.Or(old.Transport, udp.TransportUDP) {
			return nil
		}
		entry.Addresses = old.Addresses
	}
	b.reached[hostPort] = entry
	text, _ := json.Marshal(b.reached) // it holds only text
	return text
}
