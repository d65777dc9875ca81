package link

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// The tests run the real code over an in-memory link on synctest's clock, so the
// times that they assert do not depend on the machine.

const (
	bytesPerKbit, shareWindow, udpOverhead = protocol.BytesPerKbit, protocol.ShareWindow, protocol.IPv4Bytes
	// The protocol's longest shard, and the time between its heartbeats.
	maxShard, beatEvery = 1169, 2600 * time.Millisecond
)

func airtime(bytes int, rate float64) time.Duration {
	return time.Duration(float64(bytes) / rate * float64(time.Second))
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// A shape is one way of a link.
type shape struct {
	kbps  int // 0: no limit
	delay time.Duration
	// queue is how much the link holds before it drops; 0 means a second.
	queue time.Duration
	// loss and twice are the chances that a packet is dropped and repeated.
	loss, twice float64
	// again, if set, is the chance of a loss after a loss.
	again float64
	// stall is the longest that the receiving host freezes, which it does half of the time.
	stall time.Duration
	// jitter is the most that a packet is held back while others pass it.
	jitter time.Duration
	// drop, if set, loses the packets that it picks.
	drop func(size int) bool
}

var (
	slowest = shape{kbps: 128, delay: 300 * time.Millisecond}
	fastest = shape{kbps: 2000, delay: 300 * time.Millisecond}
	lan     = shape{delay: 200 * time.Microsecond}
)

func (s shape) losing(loss float64) shape { s.loss = loss; return s }

type passage struct {
	at   time.Time
	size int
}

// A line is one way of a link, with a drop-tail queue.
type line struct {
	mu     sync.Mutex
	shape  shape
	random *rand.Rand
	freeAt time.Time
	last   time.Time
	losing bool
	// The receiver's next or present freeze.
	frozen, thawed time.Time
	bytes, packets int
	// log has the packets, or for a fleet only the last shareWindow of them, which have recent bytes.
	log                []passage
	recent, mostRecent int
	queue              time.Duration // the longest so far
	lost               []passage
}

func (l *line) set(s shape) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shape = s
}

func (l *line) carry(size int, deliver func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, s := time.Now(), l.shape
	l.queue = max(l.queue, l.freeAt.Sub(now))
	if l.freeAt.Sub(now) > cmp.Or(s.queue, time.Second) {
		return
	}
	l.freeAt = later(l.freeAt, now)
	if s.kbps > 0 {
		l.freeAt = l.freeAt.Add(airtime(size, float64(s.kbps)*bytesPerKbit))
	}
	l.bytes, l.packets, l.log = l.bytes+size, l.packets+1, append(l.log, passage{l.freeAt, size})
	if *simulateWaves {
		for l.recent += size; l.freeAt.Sub(l.log[0].at) > shareWindow; l.log = l.log[1:] {
			l.recent -= l.log[0].size
		}
		l.mostRecent = max(l.mostRecent, l.recent)
	}
	if s.again > 0 && l.losing {
		s.loss = s.again
	} else if s.again > 0 {
		s.loss *= (1 - s.again) / (1 - s.loss)
	}
	l.losing = l.random.Float64() < s.loss
	if l.losing || s.drop != nil && s.drop(size) {
		l.lost = append(l.lost, passage{now, size})
		return
	}
	due := l.freeAt.Add(s.delay)
	for s.stall > 0 && !l.thawed.After(due) {
		l.frozen = later(l.thawed, due.Add(-4*s.stall)).Add(time.Duration(l.random.Int64N(int64(s.stall))))
		l.thawed = l.frozen.Add(time.Duration(l.random.Int64N(int64(s.stall))))
	}
	if s.stall > 0 && due.After(l.frozen) {
		due = l.thawed
	}
	l.last = later(due, l.last.Add(time.Microsecond))
	for more := true; more; more = l.random.Float64() < s.twice {
		after(l.last.Sub(now)+time.Duration(l.random.Float64()*float64(s.jitter)), deliver)
	}
}

// busiest returns the most bytes in any window of that length since a time.
func (l *line) busiest(since time.Time, window time.Duration) (most int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	sum, first := 0, 0
	for _, p := range l.log {
		for sum += p.size; first < len(l.log) && (l.log[first].at.Before(since) || p.at.Sub(l.log[first].at) > window) && !l.log[first].at.After(p.at); first++ {
			sum -= l.log[first].size
		}
		most = max(most, sum)
	}
	return most
}

// lostTwice reports whether the line has lost, since some time, two packets within 0.2 s that each had just a message of some size.
func (l *line) lostTwice(since time.Time, message int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	var last time.Time
	for _, p := range l.lost {
		if fields := p.size - message - udpOverhead - protocol.SealBytes; fields > 0 && fields < 24 && !p.at.Before(since) {
			if p.at.Sub(last) < 200*time.Millisecond {
				return true
			}
			last = p.at
		}
	}
	return false
}

// longestQueue returns the longest wait in the queue since it was last asked.
func (l *line) longestQueue() (queue time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue, l.queue = l.queue, 0
	return queue
}

type packet struct {
	data []byte
	from net.Addr
}

// A socket is a net.PacketConn on a testbed.
type socket struct {
	bed    *testbed
	line   func(to int) *line
	addr   *net.UDPAddr // guarded by bed.mu
	inbox  chan packet
	wakeUp chan struct{}
	// tap, if set, sees each packet that is written. It runs under bed.mu.
	tap     func(packet []byte)
	in, out portQueue
}

func (s *socket) ReadFrom(b []byte) (int, net.Addr, error) {
	select {
	case p := <-s.inbox:
		return copy(b, p.data), p.from, nil
	case <-s.wakeUp:
		return 0, nil, os.ErrDeadlineExceeded
	}
}

func (s *socket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.bed.mu.Lock()
	defer s.bed.mu.Unlock()
	if s.bed.sockets[s.addr.Port] != s {
		return len(b), nil
	}
	p := packet{append([]byte(nil), b...), s.addr}
	if s.tap != nil {
		s.tap(bytes.Clone(b))
	}
	s.out.pass(len(b), func() {
		s.line(to.(*net.UDPAddr).Port).carry(len(b)+udpOverhead, func() {
			s.bed.mu.Lock()
			defer s.bed.mu.Unlock()
			if peer := s.bed.sockets[to.(*net.UDPAddr).Port]; peer != nil {
				peer.in.pass(len(b), func() {
					select {
					case peer.inbox <- p:
					default:
					}
				})
			}
		})
	})
	return len(b), nil
}

// A portQueue is one way of a socket's own port. It is guarded by bed.mu. The zero value has no limit.
type portQueue struct {
	*netmodel.PortQueue
	origin time.Time
}

func (q portQueue) pass(payload int, then func()) {
	if q.PortQueue == nil {
		then()
	} else if at, ok := q.Enter(time.Since(q.origin), payload); ok {
		after(time.Until(q.origin.Add(at)), then)
	}
}

// after is time.AfterFunc. In a bubble that runs a timer which is already due on the caller's
// thread, and the race detector crashes if the bubble is running another at that moment.
func after(d time.Duration, f func()) {
	if d <= 0 {
		go f()
	} else {
		time.AfterFunc(d, f)
	}
}

// limit gives the socket a new port of some shape.
func (s *socket) limit(shape netmodel.PortShape) {
	s.bed.mu.Lock()
	defer s.bed.mu.Unlock()
	port := netmodel.NewPort(shape, 1, 0)
	s.in, s.out = portQueue{&port.In, time.Now()}, portQueue{&port.Out, time.Now()}
}

// dropped returns the part of its packets that the port has dropped, in the worse direction.
func (s *socket) dropped() (part float64) {
	s.bed.mu.Lock()
	defer s.bed.mu.Unlock()
	for _, flow := range []netmodel.Flow{s.in.Flow, s.out.Flow} {
		part = max(part, float64(flow.Overflowed)/float64(max(flow.Packets+flow.Overflowed, 1)))
	}
	return part
}

func (s *socket) LocalAddr() net.Addr {
	s.bed.mu.Lock()
	defer s.bed.mu.Unlock()
	return s.addr
}

// SetReadDeadline does what QUIC uses it for: it interrupts a read.
func (s *socket) SetReadDeadline(t time.Time) error {
	if !t.IsZero() {
		select {
		case s.wakeUp <- struct{}{}:
		default:
		}
	}
	return nil
}

func (s *socket) Close() error                     { return s.SetReadDeadline(time.Now()) }
func (s *socket) SetDeadline(time.Time) error      { return nil }
func (s *socket) SetWriteDeadline(time.Time) error { return nil }
func (s *socket) SetReadBuffer(int) error          { return nil }
func (s *socket) SetWriteBuffer(int) error         { return nil }

// A testbed is one branch's link and the coordinators beyond it.
type testbed struct {
	t         *testing.T
	up, down  line
	authority *pki.Authority
	branch    *socket // the one opened last
	admit     func(name string, cert *x509.Certificate) (int, error)

	mu      sync.Mutex
	sockets map[int]*socket // by port
}

const branchPort = 1000

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// simulate runs a test on a link whose nominal rate is its true one, until the test says otherwise.
func simulate(t *testing.T, s shape, test func(*testing.T, *testbed)) {
	// QUIC counts time from the start of the process. On a clock before that, a probe of an address seems to be from the future, and QUIC spins.
	tomorrow := time.Now().Truncate(24 * time.Hour).Add(24 * time.Hour)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(tomorrow))
		bed := &testbed{t: t, authority: must(pki.Init(t.TempDir())), sockets: make(map[int]*socket)}
		bed.up.shape, bed.up.random = s, rand.New(rand.NewPCG(1, 1))
		bed.down.shape, bed.down.random = s, rand.New(rand.NewPCG(2, 2))
		bed.setNominal(cmp.Or(s.kbps, 100_000))
		test(t, bed)
	})
}

func (bed *testbed) setNominal(kbps int) {
	bed.admit = func(string, *x509.Certificate) (int, error) { return kbps, nil }
}

func (bed *testbed) set(s shape) {
	bed.up.set(s)
	bed.down.set(s)
}

// open binds a port. A socket that had it is cut off, as if its process had been killed.
func (bed *testbed) open(port int, l *line) *socket {
	s := &socket{bed: bed, line: func(int) *line { return l }, inbox: make(chan packet, 1024), wakeUp: make(chan struct{}, 1)}
	bed.move(s, port)
	return s
}

func (bed *testbed) move(s *socket, port int) {
	bed.mu.Lock()
	defer bed.mu.Unlock()
	if s.addr != nil {
		delete(bed.sockets, s.addr.Port)
	}
	s.addr, bed.sockets[port] = &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}, s
}

func (bed *testbed) listen(port int) *Listener {
	l := must(listen(udp.Plain{PacketConn: bed.open(port, &bed.down)}, ListenConfig{Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit}))
	bed.t.Cleanup(func() { l.Close() })
	return l
}

// dial starts the branch, for coordinators at ports 1 to n.
func (bed *testbed) dial(n int, newHandler func() Handler) {
	config := DialConfig{Identity: must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime)))), NewHandler: newHandler}
	for port := range n {
		config.Coordinators = append(config.Coordinators, fmt.Sprint("127.0.0.1:", port+1))
	}
	var opened atomic.Int32
	open := func() (net.PacketConn, error) {
		n := int(opened.Add(1) - 1)
		s := bed.open(branchPort+10_000*min(n, 1)+n, &bed.up)
		bed.mu.Lock()
		defer bed.mu.Unlock()
		bed.branch = s
		return s, nil
	}
	var wg sync.WaitGroup
	wg.Go(func() {
		if err := dial(bed.t.Context(), open, config); err != nil {
			bed.t.Error(err)
		}
	})
	bed.t.Cleanup(wg.Wait)
}

// fixed gives a branch the same socket for every dial.
func fixed(socket net.PacketConn) func() (net.PacketConn, error) {
	return func() (net.PacketConn, error) { return socket, nil }
}

func (bed *testbed) accept(l *Listener) *Conn {
	bed.t.Helper()
	ctx, cancel := context.WithTimeout(bed.t.Context(), 2*time.Minute)
	defer cancel()
	c, err := l.Accept(ctx)
	if err != nil {
		bed.t.Fatal("no branch connected:", err)
	}
	return c
}

// connect returns a connection that has had time to learn its link.
func (bed *testbed) connect(serve serveFunc) *Conn { return bed.connectAll(1, serve)[0] }

func (bed *testbed) connectAll(n int, serve serveFunc) (conns []*Conn) {
	var listeners []*Listener
	for port := range n {
		listeners = append(listeners, bed.listen(port+1))
	}
	bed.dial(n, func() Handler { return serve })
	for _, l := range listeners {
		conns = append(conns, bed.accept(l))
	}
	time.Sleep(30 * time.Second)
	bed.up.longestQueue()
	bed.down.longestQueue()
	return conns
}

type serveFunc func(ctx context.Context, request []byte, send func([]byte) error) error

func (f serveFunc) Serve(ctx context.Context, request []byte, send func([]byte) error) error {
	return f(ctx, request, send)
}

func (serveFunc) Close() {}
