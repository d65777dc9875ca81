package emulator

import (
	"cmp"
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

// Without privileges the emulator cannot see the kernel's own segments. So it ends each TCP connection,
// and passes its bytes on when a plain TCP (RFC 5681) would have delivered them over the link. Segments and
// their acknowledgements take their turn on the same lines as UDP's packets, but pass no coordinator's port.
// It errs on the slow side: every segment is acknowledged, and every loss waits for a timeout.
const (
	// tcpExtra is what TCP's header, with timestamps, has beyond UDP's.
	tcpExtra       = 24
	longestSegment = netmodel.MaxPayload - tcpExtra
	// A window begins at initialWindow segments, and does so again after a pause.
	initialWindow = 10
	// A timeout is the round trip and leastTimeout. It doubles each time, and a segment is sent at most so often.
	leastTimeout, mostTries = 200 * time.Millisecond, 12
	// tcpBuffer is what the emulator's socket holds while the window is full. Beyond that the sender has to wait.
	tcpBuffer = 4 << 10
)

// A Firewall says what a link drops without a word. The zero value drops nothing.
type Firewall struct {
	NoUDP bool
	// MTU is the longest packet that passes, with its headers. 0: netmodel.MTU.
	MTU int
}

func (f Firewall) fits(payload int) bool { return f.MTU == 0 || payload+netmodel.HeaderBytes <= f.MTU }

// SetFirewall changes the link's firewall from now on.
func (l *Link) SetFirewall(f Firewall) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.firewall = f
}

// Firewall returns the link's present one.
func (l *Link) Firewall() Firewall {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.firewall
}

// relayTCP carries the connections to a route's address over the link, until ctx ends.
func (l *Link) relayTCP(ctx context.Context, r *route) error {
	listener, err := (&net.ListenConfig{Control: limitBuffer}).Listen(ctx, "tcp4", r.addr.String())
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go l.carryTCP(ctx, near.(*net.TCPConn), r)
		}
	}()
	return nil
}

func limitBuffer(_, _ string, raw syscall.RawConn) (err error) {
	failure := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, tcpBuffer)
	})
	return cmp.Or(failure, err)
}

// segmentOf returns the longest segment that a connection's other end has asked for.
func segmentOf(conn *net.TCPConn) int {
	segment := longestSegment
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it is closed, the first read says so
			if asked, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG); err == nil {
				segment = min(segment, asked)
			}
		})
	}
	return segment
}

func (l *Link) carryTCP(ctx context.Context, near *net.TCPConn, r *route) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { near.Close() })
	ways := [2]*tcpWay{}
	for way := range ways {
		ways[way] = &tcpWay{link: l, route: r, way: way, segment: segmentOf(near), cancel: cancel, threshold: 1 << 20, freed: make(chan struct{}, 1)}
	}
	// TCP's handshake takes a round trip.
	if !ways[up].cross(ctx, up, 0) || !ways[up].cross(ctx, down, 0) {
		return
	}
	far, err := (&net.Dialer{Control: limitBuffer}).DialContext(ctx, "tcp4", r.target.String())
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { far.Close() })
	var both sync.WaitGroup
	both.Go(func() { ways[up].run(ctx, near, far.(*net.TCPConn)) })
	both.Go(func() { ways[down].run(ctx, far.(*net.TCPConn), near) })
	both.Wait()
}

// A tcpWay is the sender of one direction of a connection.
type tcpWay struct {
	link         *Link
	route        *route
	way, segment int
	// cancel ends the connection.
	cancel func()
	// freed is told when a segment has been acknowledged.
	freed chan struct{}

	mu sync.Mutex
	// Up to window segments may be in flight. It grows fast below threshold.
	window, threshold  float64
	inFlight           int
	lastSent, lastLoss time.Time
}

// run passes on all that one end sends, and then that it has closed.
func (w *tcpWay) run(ctx context.Context, from, to *net.TCPConn) {
	previous := make(chan struct{})
	close(previous)
	for ended := false; !ended && w.awaitWindow(ctx); {
		data := make([]byte, w.segment)
		n, err := from.Read(data)
		ended = err != nil
		w.noteSent()
		// The segments enter the line in their order, and only then go their own ways.
		due, ok := w.enter(w.way, n)
		before, delivered, last := previous, make(chan struct{}), ended
		previous = delivered
		go func() {
			arrived := w.retry(ctx, w.way, n, due, ok)
			<-before
			var err error
			if arrived && last {
				err = to.CloseWrite()
			} else if arrived {
				_, err = to.Write(data[:n])
			}
			close(delivered)
			if !arrived || err != nil || !w.cross(ctx, 1-w.way, 0) {
				w.cancel()
			}
			w.noteAcknowledged()
		}()
	}
	<-previous
}

func (w *tcpWay) timeout() time.Duration { return w.link.Shape().RTT + leastTimeout }

func (w *tcpWay) awaitWindow(ctx context.Context) bool {
	for {
		w.mu.Lock()
		open := w.inFlight == 0 || float64(w.inFlight) < w.window
		w.mu.Unlock()
		if open {
			return true
		}
		select {
		case <-w.freed:
		case <-ctx.Done():
			return false
		}
	}
}

func (w *tcpWay) noteSent() {
	timeout := w.timeout()
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.inFlight == 0 && time.Since(w.lastSent) > timeout {
		w.threshold = max(w.threshold, 0.75*w.window)
		w.window = min(cmp.Or(w.window, initialWindow), initialWindow)
	}
	w.inFlight, w.lastSent = w.inFlight+1, time.Now()
}

func (w *tcpWay) noteAcknowledged() {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.window < w.threshold && w.window < 2*float64(w.inFlight):
		w.window++
	case w.window <= float64(w.inFlight)+1: // a window that is not used does not grow
		w.window += 1 / w.window
	}
	w.inFlight--
	select {
	case w.freed <- struct{}{}:
	default:
	}
}

// noteLoss lowers the window as CUBIC does, once for the losses of one round trip.
func (w *tcpWay) noteLoss(timeout time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.window > 0 && time.Since(w.lastLoss) > timeout {
		w.window, w.lastLoss = max(0.7*w.window, 2), time.Now()
		w.threshold = w.window
	}
}

// enter offers a segment with so many bytes to one of the link's lines.
func (w *tcpWay) enter(way, bytes int) (due time.Duration, ok bool) {
	l := w.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.firewall.fits(bytes+tcpExtra) || w.route.cut.Load() {
		return 0, false
	}
	return l.lines[way].Enter(l.shape, time.Since(l.relay.start), bytes+tcpExtra)
}

// cross returns when a segment has crossed the link, or false if it never does.
func (w *tcpWay) cross(ctx context.Context, way, bytes int) bool {
	due, ok := w.enter(way, bytes)
	return w.retry(ctx, way, bytes, due, ok)
}

// retry is cross for a segment that has been offered once.
func (w *tcpWay) retry(ctx context.Context, way, bytes int, due time.Duration, ok bool) bool {
	sleep := func(d time.Duration) bool {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
		return ctx.Err() == nil
	}
	for try := range mostTries {
		if ok && sleep(due-time.Since(w.link.relay.start)) && w.link.leave(way) {
			return true
		}
		if !sleep(w.timeout() << try) {
			break
		}
		if way == w.way { // a later acknowledgement makes up for a lost one
			w.noteLoss(w.timeout())
		}
		due, ok = w.enter(way, bytes)
	}
	return false
}
