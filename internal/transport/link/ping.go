package link

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/link/udp"
)

// Dials are dear, so during a long outage they are far apart. Between them a branch sends pings: packets as short
// as any, with an id that no connection has. A coordinator disowns each, which shows that a dial is worth making.
const pingEvery = time.Second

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
