package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/udp"
	"github.com/fernway/treetop/internal/transport/pki"
)

// listenBehindRelay returns a listener that takes packets at one port, and answers from the next.
func (bed *testbed) listenBehindRelay(port int) *Listener {
	l := bed.listen(port + 1)
	bed.mu.Lock()
	defer bed.mu.Unlock()
	bed.sockets[port] = bed.sockets[port+1]
	return l
}

// Whichever dial first finds the coordinator must succeed, though it be in envelopes.
func TestABranchIsBackSoonThroughARelayThatAnswersFromAnotherAddress(t *testing.T) {
	t.Parallel()
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		bed.dial(1, func() Handler { return serveFunc(supply) })
		for i := range 20 {
			time.Sleep(time.Minute + time.Duration(i)*time.Second)
			l, back := bed.listenBehindRelay(1), time.Now()
			c := bed.accept(l)
			if took := time.Since(back); took > 13*time.Second {
				t.Errorf("the branch connected %v after its coordinator was back", took)
			}
			fetch(t, c, familiar())
			time.Sleep(10 * time.Second)
			l.Close()
		}
	})
}

// The stranger forges nothing. It takes each dial to the other coordinator, and passes on only the handshake.
func TestAStrangerCannotCarryOffEveryHandshake(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		if l, _, _ := bed.dialPast(meddler{to: 2, ports: 1, copies: always, passes: isHandshake}); !serves(t, l, 2*time.Minute) {
			t.Error("the link is sound, and the branch serves no calls")
		}
	})
}

// The coordinator at port 2 is dead. A stranger who forges nothing carries its dials to the live one, which keeps only the newest connection.
func TestTheDialsOfADeadCoordinatorCannotKeepABranchFromALiveOne(t *testing.T) {
	t.Parallel()
	for name, passes := range map[string]func([]byte) bool{"passing on short packets": shortOnes, "passing on only handshakes": isHandshake} {
		t.Run(name, func(t *testing.T) {
			simulate(t, fastest, func(t *testing.T, bed *testbed) {
				var running sync.WaitGroup
				defer running.Wait()
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				l, thief := bed.listen(1), bed.victim()
				bed.mu.Lock()
				bed.sockets[2] = thief
				bed.mu.Unlock()
				running.Go(func() {
					var branch net.Addr
					for {
						select {
						case p := <-thief.inbox:
							if p.from.String() != l.Addr().String() {
								branch = p.from
								must(thief.WriteTo(p.data, l.Addr()))
							} else if passes(p.data) {
								must(thief.WriteTo(p.data, branch))
							}
						case <-ctx.Done():
							return
						}
					}
				})
				var newest atomic.Pointer[Conn]
				running.Go(func() {
					for c, err := l.Accept(ctx); err == nil; c, err = l.Accept(ctx) {
						if old := newest.Swap(c); old != nil {
							old.Retire()
						}
					}
				})
				bed.dial(2, func() Handler { return serveFunc(supply) })
				time.Sleep(10 * time.Second)
				const calls = 200
				failed := 0
				for range calls {
					patience, giveUp := context.WithTimeout(ctx, 3*time.Second)
					if _, err := newest.Load().Call(patience, Request{Body: order(5000, 1, 5000)}).Next(patience); err != nil {
						failed++
					}
					<-patience.Done()
					giveUp()
				}
				if failed > calls/16 {
					t.Errorf("the link is sound, and %d of %d calls failed", failed, calls)
				}

				back := must(listen(udp.Plain{PacketConn: bed.open(2, &bed.down)}, ListenConfig{Identity: must(pki.Load(bed.authority.Path(pki.Coordinator))), Admit: bed.admit}))
				defer back.Close()
				if !serves(t, back, 2*reserveLasts+time.Minute) { // its address may be in reserve
					t.Error("the branch does not serve the coordinator that has come back")
				}
			})
		})
	}
}
