package fleet

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/pki"
)

// lossyRelay leads to an address. While lossy is set, it drops every other long packet on the way there, and spaces the rest.
func lossyRelay(t *testing.T, to string, lossy *atomic.Bool) string {
	front, back := must(net.ListenPacket("udp", "127.0.0.1:0")), must(net.Dial("udp", to))
	t.Cleanup(func() { front.Close(); back.Close() })
	var branch atomic.Value
	go func() {
		for buffer, long := make([]byte, 1500), 0; ; {
			n, from, err := front.ReadFrom(buffer)
			if err != nil {
				return
			}
			branch.Store(from)
			if n > 150 && lossy.Load() {
				long++
				if long%2 == 1 {
					continue
				}
				time.Sleep(10 * time.Millisecond)
			}
			_, _ = back.Write(buffer[:n])
		}
	}()
	go func() {
		for buffer := make([]byte, 1500); ; {
			n, err := back.Read(buffer)
			if err != nil {
				return
			}
			_, _ = front.WriteTo(buffer[:n], branch.Load().(net.Addr))
		}
	}()
	return front.LocalAddr().String()
}

// A hoarder says hello if it has an epoch. It holds any other call until it is released, and then replies at length.
type hoarder struct {
	callee  *wire.Callee
	hello   *wire.Hello
	epoch   uint64
	held    *atomic.Int32
	release chan struct{}
}

func (hoarder) Close() {}

func (h hoarder) Serve(ctx context.Context, body []byte, send func([]byte) error) error {
	request := &wire.Request{}
	answering := must(h.callee.Hear(body, request))
	if request.GetHello() != nil && h.epoch != 0 {
		reply := at(1)
		reply.Parts, reply.Snapshot.Epoch, reply.Hello = nil, h.epoch, h.hello
		return send(must(answering.Write(reply)))
	}
	h.held.Add(1)
	select {
	case <-h.release:
	case <-ctx.Done():
	}
	return send(make([]byte, 50_000))
}

// One certificate makes as many connections as a name may hold, and each loses part of one reply.
func TestOneIdentityCannotLowerThePortsCapacity(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	identity, release := must(pki.Load(must(r.authority.Issue(first, pki.DefaultLifetime)))), make(chan struct{})
	var (
		dialling sync.WaitGroup
		held     atomic.Int32
		lossy    atomic.Bool
	)
	t.Cleanup(dialling.Wait)
	for i := range 2 * maxSessions {
		h := hoarder{hello: r.config.Hello, held: &held, release: release}
		if i < maxSessions {
			h.epoch = uint64(1 + i)
		}
		config := link.DialConfig{Identity: identity, Coordinators: []string{lossyRelay(t, r.Addr(), &lossy)}, NewHandler: func() link.Handler {
			h := h
			h.callee = new(wire.Callee)
			return h
		}}
		dialling.Go(func() { must(0, link.Dial(t.Context(), config)) })
		time.Sleep(200 * time.Millisecond)
	}
	for deadline := time.Now().Add(10 * time.Second); held.Load() < 2*maxSessions && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	lossy.Store(true)
	close(release)
	time.Sleep(3 * time.Second)
	if packets, bytes := r.Port(); packets < protocol.DefaultPortPackets || bytes < protocol.DefaultPortBytes {
		t.Errorf("one branch has the port thought to carry %.0f packets and %.0f bytes a second", packets, bytes)
	}
}
