package link

import (
	"context"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/fernway/treetop/internal/transport/link/udp"
)

// Anyone can use up a coordinator's limit on answers, with packets of connections that it does not know.
func TestAFloodOfRubbishDoesNotStopAMove(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		c.mux.disowns.SetLimit(rate.Every(time.Hour)) // what the flood leaves
		for c.mux.disowns.Allow() {
		}
		bed.move(bed.branch, branchPort+1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		if _, err := c.Call(ctx, familiar()).Next(ctx); err != nil {
			t.Errorf("a NAT has moved the branch, and a call ends with: %v", err)
		}
	})
}

// The NAT picks another port every few seconds, or goes back to one that it had, on a link that repeats packets.
func TestANATMayMoveTheBranchAgainAndAgain(t *testing.T) {
	t.Parallel()
	simulate(t, shape{kbps: 512, delay: 300 * time.Millisecond, twice: 0.1}, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		for i := range 60 {
			bed.move(bed.branch, branchPort+1+i%3)
			if took := fetch(t, c, Request{Body: order(3000, 1, 3000)}); took > 10*time.Second || t.Failed() {
				t.Fatalf("after move %d a call took %v", i, took)
			}
			time.Sleep(time.Duration(i%5) * time.Second)
		}
	})
}

// A relay takes the branch's packets at one address, and answers from it or from another.
func TestARelayMayChangeTheAddressThatItAnswersFrom(t *testing.T) {
	simulate(t, fastest, func(t *testing.T, bed *testbed) {
		c := bed.connect(supply)
		coordinator := c.mux.socket.(*carrier).Socket.(udp.Plain).PacketConn.(*socket)
		for _, port := range []int{2, 1, 3, 2, 1} {
			bed.move(coordinator, port)
			bed.mu.Lock()
			bed.sockets[1] = coordinator
			bed.mu.Unlock()
			if took := fetch(t, c, familiar()); took > directLasts+2*time.Second {
				t.Errorf("with answers from port %d a call took %v", port, took)
			}
			time.Sleep(30 * time.Second)
		}
	})
}
