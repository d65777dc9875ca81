package udp

import (
	"sync"
	"time"
)

// An outbox holds the packets that wait for a port's writer. The writer takes them
// all at once and leaves its last buffers in their place, so a packet needs no allocation.
type outbox struct {
	mu     sync.Mutex
	filled sync.Cond
	letters
	closed bool
}

// Letters are some packets, and the buffer that has their data.
type letters struct {
	packets []outgoing
	data    []byte
}

type outgoing struct {
	Datagram
	// queued counts from waitsBegan. Only the first packet of each batch has it.
	queued time.Duration
}

// add copies a packet, and reports whether there was room.
func (o *outbox) add(packet []byte, to Route) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.packets) >= maxQueued {
		return false
	}
	o.data = append(o.data, packet...)
	p := outgoing{Datagram: Datagram{o.data[len(o.data)-len(packet):], to}}
	if len(o.packets)%batchSize == 0 {
		p.queued = time.Since(waitsBegan)
		o.filled.Signal()
	}
	o.packets = append(o.packets, p)
	return true
}

// swap waits for packets, and gives them in exchange for some that have been sent. It reports false once the outbox is closed and empty.
func (o *outbox) swap(sent *letters) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.packets) == 0 && !o.closed {
		o.filled.Wait()
	}
	*sent, o.letters = o.letters, letters{sent.packets[:0], sent.data[:0]}
	return len(sent.packets) > 0
}

func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.filled.Signal()
}
