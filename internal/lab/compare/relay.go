package compare

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/internal/lab/netmodel"
)

const (
	// tcpHeaderBytes is what IPv4 and TCP, with timestamps, add to each segment.
	tcpHeaderBytes = 52
	segmentBytes   = netmodel.MTU - tcpHeaderBytes
	// window is how many segments may be on their way: far more than fill any
	// of the lab's links, so that only the rate limits a transfer.
	window = 1024
)

// A relay carries TCP connections to one target over a link with a rate and a
// delay. It is TCP at its best. There is no loss, handshake or slow start, and
// acknowledgements cost nothing, so a real link would be slower.
type relay struct {
	listener net.Listener
	target   string
	// All connections share the two wires.
	up, down wire
}

// A wire is one way of a link.
type wire struct {
	shape netmodel.Shape
	bytes atomic.Int64 // with headers

	mu     sync.Mutex
	freeAt time.Time // when all that is queued has been sent
}

// enter queues a segment, and returns when it is due at the far end.
func (w *wire) enter(now time.Time, payload int) time.Time {
	size := payload + tcpHeaderBytes
	w.bytes.Add(int64(size))
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.freeAt.Before(now) {
		w.freeAt = now
	}
	w.freeAt = w.freeAt.Add(timeToSend(int64(size), w.shape.Kbps))
	return w.freeAt.Add(w.shape.RTT / 2)
}

func timeToSend(bytes int64, kbps int) time.Duration {
	if kbps == 0 {
		return 0
	}
	return time.Duration(bytes) * 8 * time.Millisecond / time.Duration(kbps)
}

// newRelay accepts connections until its listener is closed. Each lasts until one of its ends closes.
func newRelay(shape netmodel.Shape, addr, target string) (*relay, error) {
	listener, err := net.Listen("tcp4", addr)
	if err != nil {
		return nil, err
	}
	r := &relay{listener: listener, target: target, up: wire{shape: shape}, down: wire{shape: shape}}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serve(near)
		}
	}()
	return r, nil
}

func (r *relay) bytes() [2]int64 { return [2]int64{r.up.bytes.Load(), r.down.bytes.Load()} }

func (r *relay) serve(near net.Conn) {
	far, err := net.Dial("tcp4", r.target)
	if err != nil {
		near.Close()
		return
	}
	go r.down.carry(near, far)
	r.up.carry(far, near)
}

// carry delivers all that from sends, and then closes to. Times of delivery
// come from arithmetic, so that lateness on a busy machine does not add up.
func (w *wire) carry(from, to net.Conn) {
	type segment struct {
		data []byte
		due  time.Time
	}
	segments := make(chan segment, window)
	go func() {
		defer close(segments)
		for {
			data := make([]byte, segmentBytes)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			segments <- segment{data[:n], w.enter(time.Now(), n)}
		}
	}()
	for s := range segments {
		time.Sleep(time.Until(s.due))
		if _, err := to.Write(s.data); err != nil {
			from.Close()
		}
	}
	to.Close()
}
