package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// Dials are dear, so during a long outage they are far apart. Between them a branch sends pings: packets as short
// as any, with an id that no connection has. A coordinator disowns each, which shows that a dial is worth making.
const pingEvery = time.Second

// A dial that nobody answers sends its hello three times in vainDial: 7 KB, which another coordinator's questions would lack.
// So beside a connection, pings take its place. A flood can drown their answers, so one dial in helloEvery is made all the same.
const vainDial, helloEvery = 5 * time.Second, 3

var errNoPong = errors.New("the coordinator does not answer")

// isWorthAHello reports whether to dial by a route, and may first ping it.
func (t *target) isWorthAHello(ctx context.Context, to udp.Route) bool {
	t.mu.Lock()
	alone := t.held == 0
	t.mu.Unlock()
	if alone || to.Stream != nil || t.answersPings {
		return true
	}
	t.awaitAnswer(ctx, to, vainDial)
	if t.answersPings {
		return true
	}
	t.spared++
	return t.spared%helloEvery == 0
}

// awaitAnswer pings an address for some time, or until it begins to answer. One that
// answers pings and not dials gets no more dials for that, until it has missed a ping.
func (t *target) awaitAnswer(ctx context.Context, to udp.Route, most time.Duration) {
	id := connectionID(rand.Uint64() >> 8)
	t.mux.pinged.Store(uint64(id))
	select {
	case <-t.mux.pongs: // to an earlier ping
	default:
	}
	ping := append(appendID(nil, protocol.Untracked, id), make([]byte, protocol.SealBytes+1-idBytes)...)
	for end := time.Now().Add(most); time.Now().Before(end) && ctx.Err() == nil; {
		if t.dialled(len(ping)+to.HeaderBytes(), false) {
			t.mux.socket.Send(ping, to)
		}
		answered := false
		for next := time.After(min(pingEvery, time.Until(end))); next != nil; {
			select {
			case <-t.mux.pongs:
				if !t.answersPings {
					t.answersPings = true
					return
				}
				answered = true
			case <-next:
				next = nil
			case <-ctx.Done():
				return
			}
		}
		t.answersPings = answered
	}
}
