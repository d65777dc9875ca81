// Package emulator puts slow, lossy links between UDP programs, packet by
// packet and without privileges.
//
// A Link stands for one branch's connection to the world. It has one socket
// for each target (a coordinator). The branch sends to that socket instead of
// the target; the target's replies go to whichever local address sent last, so
// either end may restart. All of a link's sockets share one rate and one queue
// each way. A target may also have a port: a limit that all links to it share.
//
// The kernel stamps each packet as it arrives, and the packet's fate and time
// of delivery follow from that stamp by arithmetic alone (package netmodel). Reading
// late therefore costs nothing. Only sending late does, and every packet's
// lateness is recorded, so that a measurement can say whether to trust it.
package emulator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// A relay takes this many links in a row, so that a small fleet runs on one
// thread. A large one is spread over at most maxRelays.
const (
	linksInARow = 64
	maxRelays   = 8
)

// An Emulator carries any number of links. It is safe for concurrent use.
type Emulator struct {
	seed  uint64
	start time.Time // all times are durations since this
	// ctx ends when the emulator is closed.
	ctx    context.Context
	cancel func()

	mu     sync.Mutex
	relays []*relay
	ports  map[netip.AddrPort]*port
	links  int
	closed bool
}

// New returns an emulator with no links. The seed decides which of each link's
// packets are lost.
func New(seed uint64) *Emulator {
	ctx, cancel := context.WithCancel(context.Background())
	return &Emulator{ctx: ctx, cancel: cancel, seed: seed, start: time.Now(), ports: map[netip.AddrPort]*port{}}
}

// Limit gives a target a port of that shape. Only links added later pass through it.
func (e *Emulator) Limit(target string, shape netmodel.PortShape) error {
	addr, err := resolve(target)
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	model := netmodel.NewPort(shape, e.seed, len(e.ports))
	e.ports[addr] = &port{queues: [2]*netmodel.PortQueue{up: &model.In, down: &model.Out}}
	return nil
}

// PortCounts sums the totals of all ports.
func (e *Emulator) PortCounts() (sum Counts) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, p := range e.ports {
		sum = sum.Add(p.counts())
	}
	return sum
}

func resolve(target string) (netip.AddrPort, error) {
	addr, err := net.ResolveUDPAddr("udp4", target)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("a link's target must be an IPv4 HOST:PORT: %w", err)
	}
	if addr.IP == nil || addr.IP.IsUnspecified() {
		return netip.AddrPort{}, fmt.Errorf("a link's target must name a host, such as 127.0.0.1, not %q", target)
	}
	return netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), uint16(addr.Port)), nil
}

// Add makes a link to the targets, which are IPv4 HOST:PORT addresses. The
// link lasts until the emulator is closed.
func (e *Emulator) Add(shape netmodel.Shape, targets []string) (*Link, error) {
	return e.add(shape, targets, false)
}

// AddWithTCP is Add for a link that also carries TCP to the same addresses (tcp.go).
func (e *Emulator) AddWithTCP(shape netmodel.Shape, targets []string) (*Link, error) {
	return e.add(shape, targets, true)
}

func (e *Emulator) add(shape netmodel.Shape, targets []string, withTCP bool) (*Link, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	addrs := make([]netip.AddrPort, len(targets))
	for i, target := range targets {
		addr, err := resolve(target)
		if err != nil {
			return nil, err
		}
		addrs[i] = addr
	}

	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closed {
		return nil, errors.New("the emulator is closed")
	}
	n := e.links / linksInARow % min(maxRelays, (runtime.GOMAXPROCS(0)+1)/2)
	if n >= len(e.relays) {
		r, err := startRelay(e.start)
		if err != nil {
			return nil, err
		}
		n, e.relays = len(e.relays), append(e.relays, r)
	}
	model := netmodel.NewLink(e.seed, e.links)
	link := &Link{relay: e.relays[n], shape: shape, lines: [2]*netmodel.Line{up: &model.Up, down: &model.Down}}
	for _, target := range addrs {
		opened, err := e.relays[n].open(link, target, e.ports[target])
		// The kernel picks a port that is free for UDP. One that TCP has taken is left unused.
		for tries := 0; withTCP && err == nil; tries++ {
			err = link.relayTCP(e.ctx, opened)
			if err == nil || tries == 20 {
				break
			}
			opened, err = e.relays[n].open(link, target, e.ports[target])
		}
		if err != nil {
			return nil, fmt.Errorf("opening a socket for link %d: %w", e.links, err)
		}
		link.routes = append(link.routes, opened)
	}
	e.links++
	return link, nil
}

// Lateness reports how well the emulator has kept time since it started.
func (e *Emulator) Lateness() Lateness {
	e.mu.Lock()
	defer e.mu.Unlock()
	var sum Lateness
	for _, r := range e.relays {
		sum = sum.Add(r.lateness())
	}
	return sum
}

// Close drops the packets in flight and closes every link.
func (e *Emulator) Close() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.closed {
		return
	}
	e.closed = true
	e.cancel()
	for _, r := range e.relays {
		r.stop()
	}
}
