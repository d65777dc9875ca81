package link

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/pki"
)

// These tests have a branch that takes more than its share.

// newTarget returns a branch that dials only when it is told to.
func (bed *testbed) newTarget(identity *pki.Identity, socket *socket, serve serveFunc) *target {
	config := DialConfig{Identity: identity, NewHandler: func() Handler { return serve }}
	t := &target{dialer: must(newDialer(fixed(socket), config)), addr: "127.0.0.1:1"}
	bed.t.Cleanup(func() {
		t.closeSocket()
		t.running.Wait()
	})
	return t
}

// dialRogue returns a branch's end of a connection to port 1, which serves no call to its end.
func (bed *testbed) dialRogue(socket *socket) *server {
	identity := must(pki.Load(must(bed.authority.Issue("rogue", pki.DefaultLifetime))))
	mute := func(ctx context.Context, _ []byte, _ func([]byte) error) error { <-ctx.Done(); return nil }
	return must(bed.newTarget(identity, socket, mute).connect(bed.t.Context(), nil))
}

// craft returns an untracked packet with any number and frame, which acknowledges nothing.
func (e *endpoint) craft(number uint32, frame []byte) []byte {
	return e.keys.seal(nil, protocol.Packet{Type: protocol.Untracked, Number: number, Body: append(make([]byte, 5), frame...)})
}

var injected atomic.Uint32

// inject sends any frame at once. The other end then ignores the connection's own bare acknowledgements.
func (e *endpoint) inject(frame []byte) {
	e.mux.socket.Send(e.craft(1e6+injected.Add(1), frame), e.route)
}

func TestABranchThatAcknowledgesNothingIsDropped(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		l := bed.listen(1)
		rogue, c := bed.dialRogue(bed.open(branchPort, &bed.up)), bed.accept(l)
		bed.down.set(lan.losing(1))
		for start := time.Now(); c.Err() == nil; time.Sleep(time.Second) {
			rogue.inject(nil)
			if time.Since(start) > protocol.IdleTimeout+2*beatEvery {
				t.Fatal("the connection is still open")
			}
		}
	})
}

func TestAReplyBeyondItsLimitFailsOnlyItsCall(t *testing.T) {
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for _, paged := range []bool{false, true} {
			fetch(t, c, Request{Body: order(0, 1, 5000), Paged: paged, MaxReply: 5000})
			if _, err := c.Call(t.Context(), Request{Body: order(0, 1, 5001), Paged: paged, MaxReply: 5000}).Next(t.Context()); !errors.Is(err, ErrTooLong) {
				t.Errorf("paged %t: got %v", paged, err)
			}
		}
		fetch(t, c, Request{Body: order(0, 5, 5000), Paged: true, MaxReply: 5000})
	})
}
