package emulator

import (
	"container/heap"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// tick is the shortest sleep between turns. Under load it gathers hundreds of
// packets into each turn, at the price of making each up to a tick late.
const tick = 500 * time.Microsecond

// A route is one socket: one link's path to one target.
type route struct {
	socket
	link *Link
	// addr stands for the target.
	addr   *net.UDPAddr
	target netip.AddrPort
	port   *port // nil: the target has no limit
	// cut means that the target's own line is.
	cut atomic.Bool
	// The branch was last heard from inner, or if that is nil from sender. Only the relay's loop uses these.
	sender netip.AddrPort
	inner  *innerSocket
}

// A datagram is a packet just read. It is valid until the next read.
type datagram struct {
	data []byte
	from netip.AddrPort
	age  time.Duration // how long it lay in the socket
}

// A packet is in flight on a route.
type packet struct {
	due    time.Duration
	order  uint64 // breaks ties, so that packets stay in order
	route  *route
	way    int
	onLink bool // or else in the port's queue
	to     netip.AddrPort
	inner  *innerSocket // takes the place of to, unless nil
	data   []byte
}

// flight is a heap of packets, the first due on top.
type flight []*packet

func (f flight) Len() int      { return len(f) }
func (f flight) Swap(i, j int) { f[i], f[j] = f[j], f[i] }
func (f flight) Less(i, j int) bool {
	return f[i].due < f[j].due || f[i].due == f[j].due && f[i].order < f[j].order
}
func (f *flight) Push(p any) { *f = append(*f, p.(*packet)) }
func (f *flight) Pop() any {
	last := (*f)[len(*f)-1]
	*f = (*f)[:len(*f)-1]
	return last
}

// A relay is one loop that moves the packets of many links. It reuses its
// packets, so once it has met its peak it allocates nothing.
type relay struct {
	poller   *poller
	start    time.Time // times are durations since this
	stopping atomic.Bool
	stopped  chan struct{}

	mail mailbox

	// Only the loop uses these.
	spare, collected []*packet
	arrivals         uint64

	mu     sync.Mutex // held for a whole turn; taken before any Link's
	flight flight
	routes []*route
	late   Lateness
}

func startRelay(start time.Time) (*relay, error) {
	p, err := newPoller()
	if err != nil {
		return nil, err
	}
	r := &relay{poller: p, start: start, stopped: make(chan struct{})}
	go r.run()
	return r, nil
}

// open adds a route.
func (r *relay) open(link *Link, target netip.AddrPort, targetPort *port) (*route, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s, port, err := r.poller.open(len(r.routes), target.Addr().IsLoopback())
	if err != nil {
		return nil, err
	}
	opened := &route{socket: s, link: link, addr: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(port)}, target: target, port: targetPort}
	r.routes = append(r.routes, opened)
	return opened, nil
}

func (r *relay) lateness() Lateness {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.late
}

func (r *relay) stop() {
	r.mail.mu.Lock()
	r.mail.stopped = true
	r.mail.mu.Unlock()
	r.stopping.Store(true)
	r.poller.interrupt()
	<-r.stopped
	r.mu.Lock()
	defer r.mu.Unlock()
	r.flight = nil // so that no later change of a link wakes the closed poller
	for _, route := range r.routes {
		route.close()
	}
	r.poller.close()
}

func (r *relay) run() {
	defer close(r.stopped)
	bePrompt()
	for patience := time.Hour; !r.stopping.Load(); {
		ready := r.poller.wait(patience)
		r.mu.Lock()
		r.deliver()
		r.collect()
		for _, id := range ready {
			r.receive(r.routes[id])
		}
		r.deliver()
		patience = time.Hour
		if len(r.flight) > 0 {
			patience = r.flight[0].due - time.Since(r.start)
		}
		r.mu.Unlock()
	}
}

// hasten gives new times to the packets on one way of a link. The caller holds mu.
func (r *relay) hasten(link *Link, way int, hastened func(due time.Duration) time.Duration) {
	moved := false
	for _, p := range r.flight {
		if p.route.link == link && p.way == way && p.onLink && hastened(p.due) < p.due {
			p.due, moved = hastened(p.due), true
		}
	}
	if moved {
		heap.Init(&r.flight)
		r.poller.interrupt()
	}
}

func (r *relay) receive(route *route) {
	datagrams, missed := r.poller.read(&route.socket)
	r.late.Missed += missed
	now := time.Since(r.start)
	for _, d := range datagrams {
		way, to, inner := down, route.sender, route.inner
		if d.from != route.target {
			if !d.from.Addr().IsLoopback() {
				continue // a link to another host must not be an open relay
			}
			way, to, inner = up, route.target, nil
			route.sender, route.inner = d.from, nil
		}
		if !to.IsValid() && inner == nil {
			continue
		}
		p := takePacket(&r.spare)
		*p = packet{due: now - d.age, route: route, way: way, onLink: way == up || route.port == nil, to: to, inner: inner, data: append(p.data[:0], d.data...)}
		r.enter(p)
	}
}

// enter puts a packet on its next hop, which it reached at p.due.
func (r *relay) enter(p *packet) {
	var ok bool
	switch {
	case p.way == down && p.route.cut.Load():
	case p.onLink:
		p.due, ok = p.route.link.enter(p.way, p.due, len(p.data))
	default:
		p.due, ok = p.route.port.enter(p.way, p.due, len(p.data))
	}
	if !ok {
		r.spare = append(r.spare, p)
		return
	}
	r.arrivals++
	p.order = r.arrivals
	heap.Push(&r.flight, p)
}

// deliver moves on the packets that were due when it was called.
func (r *relay) deliver() {
	for now := time.Since(r.start); len(r.flight) > 0 && r.flight[0].due <= now; {
		p := heap.Pop(&r.flight).(*packet)
		due := p.due
		switch {
		case p.onLink && !p.route.link.leave(p.way):
		case p.way == up && p.route.cut.Load():
		case p.route.port != nil && p.onLink == (p.way == up):
			// The way up is the link and then the port; the way down is the reverse.
			p.onLink = !p.onLink
			r.enter(p)
			continue
		case p.inner != nil && p.inner.isClosed():
		case p.inner != nil && p.inner.pass(p):
			r.late.record(time.Since(r.start) - due)
			continue
		case p.inner == nil && p.route.send(p.data, p.to):
			r.late.record(time.Since(r.start) - due)
		default:
			r.late.Missed++
		}
		r.spare = append(r.spare, p)
	}
}
